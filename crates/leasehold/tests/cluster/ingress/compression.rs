//! Which answers the door compresses.

use std::io::Read;

use leasehold_testbed::{Cluster, Reply, Script, eventually, reqwest::Method};

const MAP: &str = r#"export default { fetch(request) {
  const { bytes = 100_000, status = 200, ...headers } = Object.fromEntries(new URL(request.url).searchParams);
  return new Response("seat ".repeat(bytes / 5), { status: Number(status), headers: { "content-type": "application/json", etag: '"a"', ...headers } });
} }"#;

#[tokio::test]
async fn only_long_text_is_compressed_and_only_for_those_who_accept_it() {
    let cluster = Cluster::start(1).await;
    let app = cluster.deploy(Script::new("map", MAP)).await;
    let get = |path, accepted| Reply::to(app.request(Method::GET, path).header("accept-encoding", accepted));

    // Nothing is compressed while work waits for the node's cores.
    let is_gzip = |reply: &Reply| reply.header("content-encoding") == Some("gzip");
    let reply =
        eventually("it is compressed", async || Some(get("/", "br, gzip").await).filter(is_gzip)).await;
    assert_eq!([reply.header("vary"), reply.header("etag")], [Some("Accept-Encoding"), Some(r#"W/"a""#)]);
    let mut text = String::new();
    flate2::read::GzDecoder::new(&reply.body[..]).read_to_string(&mut text).unwrap();
    assert!(text == "seat ".repeat(20_000) && reply.body.len() < 2000, "{} bytes", reply.body.len());

    for (path, accepted) in [
        ("/", "identity"),
        ("/", "gzip;q=0"),
        ("/?bytes=4000", "gzip"),
        ("/?status=206", "gzip"),
        ("/?content-type=image/png", "gzip"),
        ("/?content-type=text/event-stream", "gzip"),
        ("/?cache-control=public,no-transform", "gzip"),
        ("/?content-encoding=identity", "gzip"),
        ("/?digest=md5", "gzip"),
    ] {
        let reply = get(path, accepted).await;
        assert!(
            reply.body.starts_with(b"seat ") && reply.header("etag") == Some(r#""a""#),
            "{path} {accepted}"
        );
    }
}
