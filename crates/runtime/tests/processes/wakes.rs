//! A process hears of room in a socket only when it waits for some.

use std::{collections::BTreeSet, fs, time::Duration};

use crate::bench::{Bench, text};

const ROOM: u32 = 4;
const LARGE: usize = 20 << 20;

/// Waits until some connection of the process is watched for room, or until none is.
async fn until_room_is_awaited(pid: u32, is_awaited: bool) {
    let read = |entry: fs::DirEntry| fs::read_to_string(entry.path()).unwrap_or_default();
    let kinds = |line: &str| u32::from_str_radix(line.split_whitespace().nth(3).unwrap(), 16).unwrap();
    // They never have room, and so stay watched.
    let listeners =
        fs::read_to_string(format!("/proc/{pid}/net/unix")).unwrap().matches(" 00010000 ").count();
    for _ in 0..3000 {
        let all = String::from_iter(fs::read_dir(format!("/proc/{pid}/fdinfo")).unwrap().flatten().map(read));
        let watched = all.lines().filter(|line| line.starts_with("tfd:") && kinds(line) & ROOM != 0);
        if (BTreeSet::from_iter(watched).len() > listeners) == is_awaited {
            return;
        }
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    panic!("whether room is awaited never became {is_awaited}");
}

#[tokio::test]
async fn room_is_awaited_only_while_a_reader_is_behind() {
    let bench = Bench::new().await;
    let code = format!("export default {{ fetch: () => new Response('x'.repeat({LARGE})) }}");
    let version = bench.deploy(bench.script(&code)).await;
    let pid = bench.process(version).await.pid();
    for _ in 0..3 {
        let unread = bench.try_get(version, "/").await.unwrap();
        until_room_is_awaited(pid, true).await;
        assert_eq!(text(unread).await.len(), LARGE);
        until_room_is_awaited(pid, false).await;
    }
}
