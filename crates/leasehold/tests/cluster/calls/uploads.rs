//! Large bodies on their way to an object.

use leasehold_testbed::Reply;

use super::*;

/// From this compatibility date on, a generator can be a body.
const GENERATORS: &str = "2026-02-19";
/// One before all the others, and then each at which workerd changes how a body is read, made or cancelled.
const DATES: [&str; 7] =
    ["2021-11-01", "2021-11-10", "2022-11-30", "2024-05-13", "2024-06-03", GENERATORS, "2026-11-17"];

async fn sinks_on(cluster: &Cluster) -> App {
    sinks_at("2026-09-01", cluster).await
}

async fn sinks_at(date: &str, cluster: &Cluster) -> App {
    let script = Script::new(&format!("sinks-{date}"), include_str!("uploads.js"));
    let app = cluster.deploy(script.set("compatibility_date", json!(date)).object("SINKS", "Sink")).await;
    app.get_when_served("/waiting").await;
    app
}

#[tokio::test]
async fn a_body_arrives_whole_or_fails_at_every_date() {
    let cluster = Cluster::start(1).await;
    for date in DATES {
        let app = sinks_at(date, &cluster).await;
        let generators = ["/generator", "/asyncGenerator"].into_iter().filter(|_| date >= GENERATORS);
        for source in ["/pipe", "/sizedPipe"].into_iter().chain(generators) {
            assert_eq!(app.get(source).await.ok().json(), json!(["3000000", "threw"]), "{source} at {date}");
        }
    }
}

#[tokio::test]
async fn a_large_request_is_sent_again_if_it_is_in_memory_and_streamed_if_it_is_not() {
    let cluster = Cluster::start(1).await;
    for date in DATES.into_iter().chain(["2026-09-01"]) {
        let app = sinks_at(date, &cluster).await;
        for case in ["/bytes", "/blob", "/late"] {
            assert_eq!(app.get(case).await.ok().text(), "3000000", "{case} at {date}");
        }
        assert_eq!(app.get("/broken").await.ok().text(), "threw", "at {date}");
    }
}

#[tokio::test]
async fn a_large_request_keeps_its_place_on_a_passed_stub_and_on_a_facet() {
    let cluster = Cluster::start(1).await;
    let in_turn = ["/0", "/1", "/paths"];
    assert_eq!(sinks_on(&cluster).await.get("/order").await.ok().json(), json!([in_turn, in_turn]));
}

#[tokio::test(flavor = "multi_thread")]
async fn uploads_that_wait_for_their_object_are_not_taken_for_their_functions_memory() {
    const UPLOADS: usize = 600;
    let cluster = Cluster::start(1).await;
    assert!(cluster.run(&["tenant", "limits", "dev", "--memory-mb", "48"]).await.status.success());
    let app = sinks_on(&cluster).await;
    let (body, mut replies) = (axum::body::Bytes::from(vec![0; 1_000_000]), Vec::new());
    // A few at a time, so that none is shed however slow the machine is.
    while replies.len() < UPLOADS {
        for path in ["/held", "/heldAnew"].repeat(5) {
            replies.push(tokio::spawn(Reply::to(app.request(Method::PUT, path).body(body.clone()))));
        }
        let have_come = async || {
            assert!(!replies.iter().any(|reply| reply.is_finished()), "an upload has failed");
            (app.get("/waiting").await.ok().json() == replies.len()).then_some(())
        };
        eventually("they wait", have_come).await;
    }
    app.get("/release").await.ok();
    for reply in replies {
        assert_eq!(reply.await.unwrap().ok().text(), "1000000");
    }
}
