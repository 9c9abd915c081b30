//! What one function may use, and what is spared when it uses more.

use super::*;

#[tokio::test]
async fn loops_and_hogs_cost_only_their_own_function_and_no_saved_write() {
    let cluster = Cluster::start(1).await;
    let (bad, good) = (cluster.deploy(unruly("bad")).await, cluster.deploy(unruly("good")).await);
    let isolate = stateless_isolate(&good).await;
    for (path, count) in ["/loop", "/hog", "/spin", "/spinAndYield"].into_iter().zip(1..) {
        assert_eq!(bad.get_when_served("/add").await.json(), count);
        assert!(bad.get(path).await.status.is_server_error());
        assert_eq!(good.get("/add").await.ok().json(), count);
    }
    assert_eq!(bad.get_when_served("/add").await.json(), 5);
    assert_eq!(good.get("/isolate").await.ok().text(), isolate);
}

#[tokio::test]
async fn an_object_may_compute_without_end_for_alarms_and_for_socket_messages() {
    let cluster = Cluster::start(1).await;
    for (name, path) in [("alarms", "/keepBusy"), ("messages", "/chat")] {
        let earlier = cluster.node(0).runtimes();
        let app = cluster.deploy(unruly(name)).await;
        let instance = app.get_when_served("/instance").await.text();
        let mut processes = cluster.node(0).runtimes();
        processes
            .retain(|process| earlier.iter().all(|other| other.pid != process.pid) && process.is_running());
        let work = async {
            app.get(path).await;
            std::future::pending::<()>().await
        };
        let used_two_limits = async || processes.iter().any(|it| it.cpu_seconds() > 2.0).then_some(());
        tokio::select! {
            () = work => {}
            () = eventually("it has used twice its limit", used_two_limits) => {}
        }
        assert_eq!(app.get("/instance").await.ok().text(), instance, "{name}");
    }
}

#[tokio::test]
async fn a_paused_machine_is_no_loop_and_processes_die_with_their_node() {
    let cluster = Cluster::start(1).await;
    let (app, node) = (cluster.deploy(unruly("app")).await, cluster.node(0));
    let isolate = stateless_isolate(&app).await;
    node.pause();
    tokio::time::sleep(Duration::from_secs(4)).await;
    node.resume();
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert_eq!(app.get_when_served("/isolate").await.text(), isolate);

    app.get_when_served("/add").await;
    let runtimes = node.runtimes();
    assert!(runtimes.len() >= 2);
    node.signal(Signal::KILL);
    eventually("they have ended", async || runtimes.iter().all(|it| !it.is_running()).then_some(())).await;
}

#[tokio::test]
async fn a_hundred_megabytes_pass_both_ways_in_flat_memory() {
    const CHUNKS: usize = 1000;
    static CHUNK: [u8; 100_000] = [7; 100_000];
    let cluster = Dev::nodes(1).start().await;
    let app = cluster.deploy(unruly("app")).await;
    app.post("/mirror", CHUNK.as_slice()).await.ok();
    let family = cluster.node(0).family();
    let peak_kb =
        || family.iter().filter(|it| it.is_running()).map(|it| it.status_number("VmHWM:")).sum::<u64>();
    let before_kb = peak_kb();

    let body = stream::repeat(CHUNK.as_slice()).take(CHUNKS).map(Ok::<_, std::io::Error>);
    let mut response =
        app.request(Method::POST, "/mirror").body(Body::wrap_stream(body)).send().await.unwrap();
    // A slow reader must slow the writer, not fill a buffer.
    tokio::time::sleep(Duration::from_secs(2)).await;
    let mut received = 0;
    while let Some(chunk) = response.chunk().await.unwrap() {
        received += chunk.iter().filter(|byte| **byte == 7).count();
    }
    assert_eq!(received, CHUNKS * CHUNK.len());
    let grown_kb = peak_kb().saturating_sub(before_kb);
    assert!(grown_kb < 30_000, "{grown_kb} KB");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_version_is_read_from_the_bucket_once_however_many_nodes_run_it() {
    let fleet = Fleet::start(1, 4).await;
    let reads = Arc::new(AtomicUsize::new(0));
    let counted = reads.clone();
    fleet.store.treat(move |request| {
        // Whoever puts a file reads its first kilobyte back.
        let is_read = request.method == Method::GET && request.range_bytes != Some(1024);
        counted.fetch_add((is_read && request.path.contains("/versions/")).into(), Relaxed);
        Treatment::Pass
    });
    let app = fleet.deploy(unruly("app")).await;
    let mut isolates = HashSet::new();
    for node in 0..4 {
        // A WebSocket runs where it comes in.
        let request = app.via(node).request(Method::GET, "/isolate").header("upgrade", "websocket");
        isolates.insert(request.send().await.unwrap().error_for_status().unwrap().text().await.unwrap());
    }
    assert_eq!(isolates.len(), 4);
    assert!(reads.load(Relaxed) <= 1, "{reads:?}");
}
