//! What is rolled back, and what `status()` says of it.

use leasehold_testbed::expected_failure;
use serde_json::json;

use super::rig::Flow;

#[tokio::test(flavor = "multi_thread")]
async fn a_status_says_how_a_rollback_ended_and_an_ended_instance_takes_no_event() {
    let run = "const rollback = async () => { if (id === 'unpaid') throw new Error('the bank refused'); };
        await step.do('charge', async () => 1, { rollback, rollbackConfig: once });
        throw new Error('sold out');";
    let flow = Flow::start(1, run).await;
    let refusal = json!({"name": "Error", "message": "the bank refused"});
    for (id, outcome, error) in [("repaid", "complete", json!(null)), ("unpaid", "failed", refusal)] {
        flow.create(id).await;
        assert_eq!(flow.ended(id).await["rollback"], json!({"outcome": outcome, "error": error}));
        let refusal = flow.try_to(id, "sendEvent", json!({"type": "paid"})).await.unwrap_err();
        assert!(refusal.contains("instance.not_running"), "{refusal}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_inner_steps_rollback_runs_after_a_replay() {
    let run = "await step.do('reserve', async () => 1, { rollback: () => tell('free') });
        await step.do('pay', () => step.do('charge', async () => 1, { rollback: () => tell('refund') }));
        if (await step.do('last', () => tell('review'))) throw new Error('refused');";
    let flow = Flow::start(1, run).await;
    flow.create("a").await;
    flow.output("a").await;
    flow.open();
    flow.replay("a").await;
    let rollback = &flow.ended("a").await["rollback"];
    assert_eq!(flow.count("free"), 1);
    expected_failure("RollbackLost", async { assert_eq!(flow.count("refund"), 1, "{rollback}") }).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_late_attempt_costs_no_inner_rollback_and_none_of_the_errors_fields() {
    let run = "const undo = (what) => ({ rollback: ({ error }) => tell(`${what} ${error.code}`) });
        const [failed, seat] = [Promise.withResolvers(), () => step.do('seat', async () => 1, undo('free'))];
        await (id === 'inner' ? step.do('book', seat) : seat());
        const pay = () => failed.promise.then(() => scheduler.wait(500)).then(() => tell('paid'));
        await step.do('pay', { ...once, timeout: 10 }, pay, undo('refund')).catch(failed.resolve);
        throw Object.assign(new Error('late'), id === 'coded' && { code: 7 });";
    let flow = Flow::start(1, run).await;
    for id in ["inner", "coded"] {
        flow.create(id).await;
        flow.ended(id).await;
    }
    assert_eq!(flow.story(), ["paid", "refund undefined", "free undefined", "paid", "refund 7", "free 7"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rollback_may_take_steps() {
    let run =
        "const rollback = () => step.do('refund', () => step.sleep('nap', 1).then(() => tell('refund')));
        await step.do('pay', async () => 1, { rollback, rollbackConfig: { ...once, timeout: 60_000 } });
        throw new Error('sold out');";
    let flow = Flow::start(1, run).await;
    flow.create("a").await;
    flow.ended("a").await;
    assert_eq!(flow.story(), ["refund"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_attempt_that_outlasts_its_rollbacks_patience_is_stopped() {
    let run = "const late = Promise.withResolvers();
        await step.do('book', { ...once, timeout: 10 }, () => late.promise.then(() => tell('book')), {
            rollback: async ({ error }) => { await tell(`free ${error.code}`); late.resolve(); await scheduler.wait(500); },
        }).catch(() => Promise.reject(Object.assign(new Error('late'), { code: 7 })));";
    let flow = Flow::start(1, run).await;
    flow.create("a").await;
    tokio::time::sleep(std::time::Duration::from_secs(30)).await;
    flow.ended("a").await;
    assert_eq!(flow.story(), ["free 7"]);
}
