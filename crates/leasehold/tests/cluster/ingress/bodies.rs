//! Bodies that are empty, unsized or slow, and what the front door keeps for them.

use leasehold_testbed::{
    Cluster, Fleet, Launch, Reply, Script, eventually, files_under, reqwest::Method, succeeds,
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

const BODIES: &str = r#"export default { async fetch(request) {
    const [, path, coding] = new URL(request.url).pathname.split("/");
    if (path == "empty") return new Response("", { status: 201, headers: { "content-encoding": coding } });
    if (path == "echo") return new Response(`[${await request.text()}]`);
    if (path == "keep") {
        await caches.default.put(request.url, new Response("private".repeat(1e5), { headers: { "cache-control": "max-age=600" } }));
        return new Response();
    }
    return new Response(new ReadableStream({ async start(stream) {
        stream.enqueue(new Uint8Array(1000));
        while (path == "endless") stream.enqueue(await scheduler.wait(100).then(() => new Uint8Array(1)));
        stream.close();
    } }));
} }"#;

#[tokio::test]
async fn an_empty_answer_with_a_coding_arrives() {
    let cluster = Cluster::start(1).await;
    let app = cluster.deploy(Script::new("bodies", BODIES)).await;
    for coding in ["gzip", "br", "deflate", "zstd"] {
        let reply = app.post(&format!("/empty/{coding}"), "order").await;
        assert_eq!((reply.status.as_u16(), reply.text()), (201, String::new()), "{coding}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn forwarding_keeps_the_body_of_a_get_and_gives_a_head_no_length() {
    let mut fleet = Fleet::start(1, 1).await;
    fleet.deploy(Script::new("bodies", BODIES)).await.get_when_served("/").await;
    // A node outside the tenant's region forwards to one inside it.
    fleet.add_node(Launch::default().env("LEASEHOLD_REGION", "far")).await.ready().await;
    let (app, far) = (fleet.app("bodies").via(1), &fleet.nodes[1]);
    let forwarded = async || fleet.metric(far, "leasehold_requests_forwarded_total").await;
    let head = eventually("a HEAD is forwarded", async || {
        let before = forwarded().await;
        let head = Reply::to(app.request(Method::HEAD, "/")).await;
        (forwarded().await > before).then_some(head)
    });
    assert_eq!(head.await.ok().header("content-length"), None);

    let get = eventually("a GET is forwarded", async || {
        let (before, mut answer) = (forwarded().await, String::new());
        let mut stream = TcpStream::connect(far.address).await.unwrap();
        let head = "GET /echo HTTP/1.1\r\nHost: bodies.dev.localhost\r\nConnection: close\r\nTransfer-Encoding: chunked";
        stream.write_all(format!("{head}\r\n\r\n5\r\nquery\r\n0\r\n\r\n").as_bytes()).await.unwrap();
        stream.read_to_string(&mut answer).await.unwrap();
        (forwarded().await > before).then_some(answer)
    });
    let answer = get.await;
    assert!(answer.contains("[query]"), "{answer}");
}

#[tokio::test]
async fn streamed_answers_have_a_limit_of_their_own_until_they_end() {
    let cluster = Cluster::start(1).await;
    let app = cluster.deploy(Script::new("bodies", BODIES)).await;
    succeeds(cluster.run(&["tenant", "limits", "dev", "--concurrent-requests", "1"]).await, "");
    let open = async || app.request(Method::GET, "/endless").send().await.unwrap().error_for_status();
    let mut streams = Vec::new();
    for _ in 0..16 {
        streams.push(open().await.unwrap());
    }
    assert_eq!(open().await.unwrap_err().status().unwrap(), 503);
    app.get("/").await.ok();
    streams.pop();
    eventually("there is room for another", async || open().await.ok()).await;
}

#[tokio::test]
async fn a_deleted_tenants_cache_leaves_the_disk() {
    let cluster = Cluster::start(1).await;
    let app = cluster.deploy(Script::new("bodies", BODIES)).await;
    let is_on_disk = || {
        let files = files_under(&cluster.node(0).data_dir.join("services"));
        files.iter().any(|file| std::fs::read(file).is_ok_and(|bytes| bytes.starts_with(b"privateprivate")))
    };
    eventually("the entry is kept", async || (app.get("/keep").await.ok(), is_on_disk().then_some(())).1)
        .await;
    succeeds(cluster.run(&["tenant", "delete", "dev"]).await, "");
    eventually("the entry is erased", async || (!is_on_disk()).then_some(())).await;
}
