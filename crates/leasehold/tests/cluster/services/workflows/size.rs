//! Instances that are wide or long, within the limits.

use leasehold_testbed::{Fleet, Launch, api_result, client, eventually, expected_failure, reqwest::Method};
use serde_json::json;

use super::rig::Flow;

#[tokio::test(flavor = "multi_thread")]
async fn steps_side_by_side_leave_the_program_its_timers() {
    let run = "const all = Promise.withResolvers();
        let begun = 0;
        for (let it = 0; it < 9900; it++) setTimeout(() => {}, 600_000);
        const meet = () => (++begun === 200 && all.resolve(), all.promise);
        await Promise.all(Array.from({ length: 200 }, () => step.do('meet', once, meet)));";
    let flow = Flow::start(1, run).await;
    flow.create("a").await;
    flow.output("a").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn rollbacks_keep_no_results_in_memory_and_are_still_given_them() {
    let run = "const rollback = ({ output, ctx }) => tell(`${output.length} ${parseInt(output) === ctx.step.count}`);
        for (let it = 1; it <= 200; it++) await step.do('page', async () => `${it} `.padEnd(1_000_000, crypto.randomUUID()), { rollback });
        throw new Error('undo');";
    // Runs share four heaps.
    let flow = with_heap("32", run).await;
    flow.create("a").await;
    flow.hears("1000000 true", 1).await;
    flow.ended("a").await;
    assert_eq!((flow.count("1000000 true"), flow.story().len()), (200, 1));
    assert_eq!(flow.fleet.metric(&flow.fleet.nodes[0], "leasehold_workflow_runs_broken_total").await, 0.0);
}

/// A pause holds each as it ends. Their outputs come to more than the node holds for a tenant, as 130,000 sleeps would.
#[tokio::test(flavor = "multi_thread")]
async fn questions_that_wait_leave_room_for_those_of_other_instances() {
    let run = "await new Promise((paused) => step.do('pause', async () => {
            paused(await (await env.FLOW.get(id)).pause());
            await scheduler.wait(500_000);
        }));
        void scheduler.wait(0).then(() => tell(id));
        return (globalThis.output ??= 'é'.repeat(2_000_000));";
    let flow = Flow::start(1, run).await;
    for id in (0..36).map(|id| id.to_string()) {
        flow.create(&id).await;
        flow.hears(&id, 1).await;
    }
}

/// Thirty instances each hold 8 MB in a step with no retries.
const HOLDING: &str = "await step.do('hold', once, async () => {
        const held = Array.from({ length: 1 << 20 }, Math.random);
        await untilOpen(id);
        return held.length;
    });";

async fn with_heap(mb: &str, run: &str) -> Flow {
    let fleet = Fleet::start(1, 1).await;
    fleet.account().await;
    assert!(fleet.run(&["tenant", "limits", "dev", "--memory-mb", mb]).await.status.success());
    Flow::on(fleet, run).await
}

async fn all_complete(flow: Flow) {
    let ids = Vec::from_iter((0..30).map(|id| id.to_string()));
    for id in &ids {
        flow.create(id).await;
        let has_failed = async || flow.call(id, "status", ().into()).await["status"] == "errored";
        eventually("it has its memory", async || (flow.count(id) > 0 || has_failed().await).then_some(()))
            .await;
    }
    flow.open();
    for id in &ids {
        flow.output(id).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn steps_with_no_retries_that_are_too_much_for_one_heap_together_all_complete() {
    all_complete(Flow::start(1, HOLDING).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn steps_with_no_retries_that_are_too_much_for_a_process_together_all_complete() {
    expected_failure("did not finish", all_complete(with_heap("32", HOLDING).await)).await;
}

/// The node kills a frozen process, as it does one whose memory it needs.
#[tokio::test(flavor = "multi_thread")]
async fn the_nodes_own_kills_stop_counting_against_an_instance() {
    let run = "await tell('began'); await untilOpen('waiting');";
    let flow = Flow::on(Fleet::start_with(1, vec![Launch::direct()]).await, run).await;
    flow.create("a").await;
    for kills in 1..=5 {
        flow.hears("began", kills).await;
        flow.fleet.nodes[0].runtimes().into_iter().for_each(|runtime| runtime.pause());
    }
    flow.hears("began", 6).await;
    assert_eq!(flow.fleet.metric(&flow.fleet.nodes[0], "leasehold_workflow_runs_broken_total").await, 4.0);
    flow.open();
    flow.output("a").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_name_may_have_64_characters() {
    let flow = Flow::start(1, "").await;
    for (length, is_taken) in [(64, true), (65, false)] {
        let path = format!("/workflows/{}", "n".repeat(length));
        let request = flow.fleet.account().await.request(&client(), Method::PUT, &path);
        let answer = api_result(request.json(&json!({"script_name": "flow", "class_name": "Flow"}))).await;
        assert_eq!(answer.is_ok(), is_taken, "{answer:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_step_whose_date_has_no_stream_constructors_can_return_a_stream() {
    let run = "const download = (text) => step.do('download', once, async () => new Response(text).body);
        const text = Array.from({ length: 400_000 }, (_, it) => it).join();
        await download('never read');
        return await new Response(await download(text)).text() === text;";
    assert_eq!(output_with_no_stream_constructors(run).await, true);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_steps_stream_can_be_given_a_fixed_length_at_such_a_date() {
    let run = "const saved = await step.do('download', once, async () => new Response('text').body);
        return new Response(saved.pipeThrough(new FixedLengthStream(4))).text();";
    let is_read = async { assert_eq!(output_with_no_stream_constructors(run).await, "text") };
    expected_failure("Inter-TransformStream", is_read).await;
}

async fn output_with_no_stream_constructors(run: &str) -> serde_json::Value {
    let flow = Flow::start(1, "").await;
    let script = flow.script(run).set("migrations", json!(null));
    flow.fleet.deploy(script.set("compatibility_date", json!("2022-11-01"))).await;
    flow.create("a").await;
    flow.output("a").await
}
