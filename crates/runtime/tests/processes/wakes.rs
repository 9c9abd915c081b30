//! A process is woken only for work. It hears of room in a socket only when it waits for some.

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

/// Waits until the allocator's thread is sleeping for a time, or until it waits for work.
async fn until_allocator_has_timer(pid: u32, has_timer: bool, meanwhile: impl AsyncFn()) {
    let read = |thread: &fs::DirEntry, file| fs::read_to_string(thread.path().join(file)).unwrap_or_default();
    let call = format!("{} ", if has_timer { libc::SYS_nanosleep } else { libc::SYS_futex });
    for _ in 0..3000 {
        let mut threads = fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
        if threads.any(|it| read(&it, "comm") == "tcmalloc-bg\n" && read(&it, "syscall").starts_with(&call)) {
            return;
        }
        meanwhile().await;
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    panic!("whether the allocator's thread has a timer never became {has_timer}");
}

#[tokio::test]
async fn the_allocators_thread_runs_only_after_requests() {
    let bench = Bench::new().await;
    let version = bench.deploy(bench.script("export default { fetch: () => new Response() }")).await;
    let pid = bench.process(version).await.pid();
    until_allocator_has_timer(pid, false, async || ()).await;
    until_allocator_has_timer(pid, true, async || drop(bench.get(version, "/").await)).await;
    until_allocator_has_timer(pid, false, async || ()).await;
}
