//! The feed behind `wrangler tail`.

use serde_json::{Value, json};

use crate::bench::Bench;

#[tokio::test]
async fn a_listener_hears_requests_logs_and_exceptions() {
    let bench = Bench::new().await;
    let version = bench.script(
        "export default {
           fetch(request) {
             console.warn('seat', { row: 7 });
             if (request.url.endsWith('/throw')) throw new RangeError('sold out');
             return new Response('', { status: 201 });
           },
           scheduled() {} }",
    );
    let (function, version) = (version.function, bench.deploy(version).await);
    bench.get(version, "/unheard").await;
    let untraced = bench.process(version).await.id();

    let mut tail = bench.runtimes.tail(function);
    // The untraced process's last line may still be on its way, as an event with no request.
    let mut next = async || loop {
        let event: Value = serde_json::from_slice(&tail.next().await).unwrap();
        if !event["event"].is_null() {
            break event;
        }
    };
    bench.get(version, "/heard").await;
    let event = next().await;
    assert_eq!(event["event"]["request"]["url"], "https://example.com/heard");
    assert_eq!((&event["outcome"], &event["event"]["response"]["status"]), (&json!("ok"), &json!(201)));
    assert_eq!(event["logs"][0]["message"], json!(["seat", { "row": 7 }]));
    assert_eq!(event["scriptName"], "function");

    bench.get(version, "/throw").await;
    let event = next().await;
    assert_eq!(
        (&event["outcome"], &event["exceptions"][0]["message"]),
        (&json!("exception"), &json!("sold out"))
    );

    bench.runtimes.scheduled(&bench.tenant, version, "0 0 * * *", 0, None, || async { true }).await.unwrap();
    assert_eq!(next().await["event"]["cron"], "0 0 * * *");

    drop(tail);
    assert_eq!(bench.process(version).await.id(), untraced);
}

#[tokio::test]
async fn an_event_says_how_long_it_took_and_makes_up_no_cpu_time() {
    let bench = Bench::new().await;
    let version =
        bench.script("export default { fetch: () => scheduler.wait(300).then(() => new Response()) }");
    let (mut tail, version) = (bench.runtimes.tail(version.function), bench.deploy(version).await);
    let began = std::time::Instant::now();
    bench.get(version, "/slow").await;
    let event: Value = serde_json::from_slice(&tail.next().await).unwrap();
    let bounds = 290..=began.elapsed().as_millis() as u64 + 2;
    assert!(bounds.contains(&event["wallTime"].as_u64().unwrap()), "{event}");
    assert_eq!(event.get("cpuTime"), None);
}
