use std::num::NonZero;
use std::{os::unix::fs::FileExt, time::Duration};

use leasehold_testbed::Dev;

use super::*;

#[tokio::test]
async fn idle_objects_leave_nothing_behind_but_one_with_a_socket_stays() {
    let (cluster, app) = start(1, things(1)).await;
    let folder = &cluster.node(0).data_dir;
    let mut socket = app.websocket("/talker/socket").await;
    let first = exchange(&mut socket).await.unwrap();
    for object in 0..200 {
        // An alarm that is a day off is no reason to stay.
        let method = if object % 2 == 0 { "add" } else { "arm/86400000" };
        call(&app, format!("/{object}/{method}")).await;
    }
    let files = async |count| (databases(folder).len() == count).then_some(());
    eventually("the objects sleep in their files", async || files(201).await).await;
    eventually("only the talker's file is left", async || files(1).await).await;

    let second = exchange(&mut socket).await.expect("the socket outlived its object's hibernation");
    assert_eq!((&second["count"], &second["name"]), (&json!(2), &json!("talker")));
    assert_ne!(second["life"], first["life"]);
    for object in 0..200 {
        assert_eq!(call(&app, format!("/{object}/add")).await, 2);
    }
    assert!(call(&app, "/1/alarmTime").await.is_number());
}

#[tokio::test]
async fn an_object_whose_local_file_is_lost_as_it_sleeps_is_restored_and_never_seen_empty() {
    let (cluster, app) = start(1, things(1)).await;
    let folder = &cluster.node(0).data_dir;
    let losses: [fn(&Path) -> std::io::Result<()>; 2] =
        [|file| std::fs::remove_file(file), |file| std::fs::write(file, "")];
    for (object, lose) in losses.into_iter().enumerate() {
        let before = databases(folder);
        assert_eq!(call(&app, format!("/{object}/add")).await, 1);
        let new_file = async || databases(folder).into_iter().find(|file| !before.contains(file));
        let file = eventually("the object sleeps in its file", new_file).await;
        let is_written = async || std::fs::metadata(&file).ok().filter(|file| file.len() > 0);
        eventually("the file is written", is_written).await;
        lose(&file).unwrap();
        assert_eq!(app.get_when_served(&format!("/{object}/describe")).await.json()["count"], 1);
        call(&app, format!("/{object}/clear")).await;
    }
}

#[tokio::test]
async fn a_facet_whose_local_file_is_lost_is_restored_and_never_cloned_empty() {
    let (cluster, app) = start(1, things(1)).await;
    assert_eq!(call(&app, "/object/facet/1").await, 1);
    let is_facet = |file: &PathBuf| file.to_string_lossy().ends_with(".1.sqlite");
    std::fs::remove_file(databases(&cluster.node(0).data_dir).into_iter().find(is_facet).unwrap()).unwrap();
    app.get_when_served("/object/clone/1/2").await;
    assert_eq!(app.get_when_served("/object/facet/2").await.json(), 2);
}

#[tokio::test]
async fn bytes_altered_in_a_local_file_are_never_served_or_saved() {
    let (cluster, app) = start(1, things(1)).await;
    let folder = &cluster.node(0).data_dir;
    let alter = |ending: &'static str, old: &'static [u8]| async move {
        let alter_one = |path: PathBuf| {
            let at = std::fs::read(&path).ok()?.windows(old.len()).position(|bytes| bytes == old)?;
            let file = std::fs::File::options().write(true).open(path).ok()?;
            file.write_all_at(b"9", (at + old.len() - 1) as u64).ok()
        };
        let named =
            || files_under(folder).into_iter().filter(|path| path.to_string_lossy().ends_with(ending));
        eventually("a file has the bytes", async || named().find_map(alter_one)).await;
    };
    // What is written, where the disk alters it, and the calls that would then see it.
    let cases: [(&str, &str, &[u8], &[&str]); 4] = [
        ("word", ".sqlite", b"pristine", &["word"]),
        ("facetWord/1", ".1.sqlite", b"pristine", &["facetWord/1"]),
        ("facetWord/1", ".1.sqlite", b"pristine", &["clone/1/2", "facetWord/2"]),
        ("facetWord/1", ".facets", b"f1", &["facetWord/1"]),
    ];
    for (object, (write, ending, bytes, reads)) in cases.into_iter().enumerate() {
        assert_eq!(app.get_when_served(&format!("/{object}/{write}")).await.json(), "new");
        app.get(&format!("/{object}/reset")).await;
        if ending == ".facets" {
            // workerd keeps the index in memory through a reset, but not through a sleep.
            tokio::time::sleep(Duration::from_secs(12)).await;
        }
        alter(ending, bytes).await;
        let mut answer = Value::Null;
        for read in reads {
            answer = app.get_when_served(&format!("/{object}/{read}")).await.json();
        }
        assert_eq!(answer, "pristine", "{ending} and {reads:?}");
        app.get_when_served(&format!("/{object}/clear")).await;
    }
}

#[tokio::test]
async fn no_write_is_confirmed_and_lost_because_the_capture_library_is_damaged() {
    // With a bit flipped in this name it still loads, but doesn't see a database being removed.
    let misname: fn(&mut Vec<u8>) = |bytes| {
        for at in 0..bytes.len() {
            bytes[at] ^= u8::from(bytes[at..].starts_with(b"unlinkat"));
        }
    };
    for damage in [Vec::clear, misname] {
        let (cluster, app) = start(1, things(1)).await;
        let mut files = files_under(&cluster.node(0).data_dir).into_iter();
        let library = files.find(|file| file.ends_with("capture.so")).unwrap();
        let mut bytes = std::fs::read(&library).unwrap();
        damage(&mut bytes);
        std::fs::write(library, bytes).unwrap();
        assert_eq!(app.get_when_served("/object/add").await.json(), 1);
        call(&app, "/object/clear").await;
        assert_eq!(call(&app, "/object/add").await, 1);

        let cluster = cluster.restart().await;
        assert_eq!(cluster.app("things").get_when_served("/object/describe").await.json()["count"], 1);
    }
}

#[tokio::test]
async fn objects_and_alarms_outlive_a_neighbour_that_exhausts_the_heap() {
    let (cluster, app) = start(1, things(1)).await;
    assert_eq!(call(&app, "/neighbour/add").await, 1);
    assert!(!app.get("/greedy/exhaustHeap").await.status.is_success());
    assert_eq!(app.get_when_served("/neighbour/describe").await.json()["count"], 1);

    // This time no call follows.
    call(&app, "/sleeper/arm/5000").await;
    assert!(!app.get("/greedy/exhaustHeap").await.status.is_success());
    at_least(&cluster, 1, "alarm").await;
}

#[tokio::test]
async fn a_process_whose_last_object_exhausted_the_heap_is_replaced_before_the_next_call() {
    let (cluster, app) = start(1, things(1)).await;
    assert!(!app.get("/greedy/exhaustHeap").await.status.is_success());
    let is_reset = async || cluster.logs().contains("resetting an object process").then_some(());
    eventually("the process is reset", is_reset).await;
    assert_eq!(call(&app, "/greedy/add").await, 1);
}

/// What a request that has used up the memory budget gets from a stored object, and how many processes did not start.
async fn call_past_the_budget() -> (Value, usize) {
    let dev = Dev::nodes(1).env("LEASEHOLD_MEMORY_BUDGET_MB", "60");
    let cluster = dev.start().await;
    cluster.deploy(witness()).await;
    // Restoring this takes longer than the start takes to fail.
    call(&cluster.deploy(things(1)).await, "/stored/grow/8").await;
    let app = cluster.deploy(things(2).again()).await;

    let answer = app.get("/stored/hogging/100").await.json();
    // A thread of its own writes the log, so the line may come after the answer.
    let failed_starts =
        async || NonZero::new(cluster.logs().matches("an object process did not start").count());
    (answer, eventually("the failed start is logged", failed_starts).await.get())
}

#[tokio::test]
async fn a_stored_object_whose_process_cannot_start_is_refused_after_one_try() {
    let error = "the Durable Object is unavailable: its process did not start";
    assert_eq!(call_past_the_budget().await, (json!({ "error": error, "retryable": true }), 1));
}

/// `overload::swamped` has the limit at which calls are refused.
#[tokio::test]
async fn an_object_that_is_flooded_with_slow_calls_refuses_none_and_runs_each_once() {
    let (_cluster, app) = start(1, things(1)).await;
    let long = call(&app, "/hot/flood/1500/slowly/10000");
    let meanwhile = async {
        assert_eq!(call(&app, "/hot/flood/1/describe").await, json!({ "ran": 1 }));
        assert_eq!(call(&app, "/neighbour/add").await, 1);
    };
    assert_eq!(tokio::join!(long, meanwhile).0, json!({ "ran": 1500 }));
    assert_eq!(call(&app, "/hot/describe").await["count"], 1500);
}

#[tokio::test]
async fn a_gigabyte_object_is_saved_and_restored_without_a_copy_in_memory() {
    let (megabytes, megabytes_a_commit) = (1024, 256);
    let (cluster, app) = start(1, things(1)).await;
    let peak = std::cell::Cell::new(0);
    let watch = async |process: leasehold_testbed::Process| -> Value {
        loop {
            peak.set(peak.get().max(process.memory_bytes()));
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    let write = async {
        for _ in 0..megabytes / megabytes_a_commit {
            call(&app, format!("/large/grow/{megabytes_a_commit}")).await;
        }
        call(&app, "/large/samples").await
    };
    let written =
        tokio::select! { samples = write => samples, never = watch(cluster.node(0).process) => never };
    assert_eq!(written.as_array().unwrap().len() as u64, megabytes);

    let cluster = cluster.restart().await;
    let read = async { cluster.app("things").get_when_served("/large/samples").await.json() };
    let restored =
        tokio::select! { samples = read => samples, never = watch(cluster.node(0).process) => never };
    assert_eq!(restored, written);
    eprintln!("the node's peak memory was {} MB", peak.get() >> 20);
    assert!(peak.get() < megabytes << 20, "the node held {} MB", peak.get() >> 20);
}
