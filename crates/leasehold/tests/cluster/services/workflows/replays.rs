//! A replay takes the turns that its run took.

use leasehold_testbed::expected_failure;

use super::rig::Flow;

/// `winner` is an async function that races against a wait, which ends once it has lost.
async fn wins_in_a_replay_too(winner: &str) {
    let run = format!(
        "const late = step.waitForEvent('late', {{ type: 'go' }});
        const first = await Promise.race([late, ({winner})()]);
        await step.do('send', async () => (await env.FLOW.get(id)).sendEvent({{ type: 'go' }}));
        await late;
        return step.do('last', async () => first.type ?? 'won');"
    );
    let flow = Flow::start(1, &run).await;
    flow.create("a").await;
    assert_eq!(flow.output("a").await, "won");
    flow.replay("a").await;
    assert_eq!(flow.output("a").await, "won");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_step_behind_helpers_wins_its_race_again() {
    wins_in_a_replay_too("async () => await (async () => await step.do('quick', async () => 1))()").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_step_that_is_reached_after_other_work_wins_its_race_again() {
    wins_in_a_replay_too("async () => (await scheduler.wait(200), step.do('quick', async () => 1))").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_step_that_is_reached_after_slow_work_wins_its_race_again() {
    wins_in_a_replay_too("async () => (await scheduler.wait(6000), step.do('quick', async () => 1))").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_race_that_is_made_by_hand_has_its_winner_again_after_slow_work() {
    let run = "const late = step.waitForEvent('late', { type: 'go' });
        const quick = scheduler.wait((await tell('is slow')) ? 600_000 : 0).then(() => step.do('quick', async () => 1));
        const first = await new Promise((resolve) => [late, quick].forEach((it) => it.then(resolve)));
        await step.do('send', async () => (await env.FLOW.get(id)).sendEvent({ type: 'go' }));
        await late;
        return step.do('last', async () => first.type ?? 'won');";
    let flow = Flow::start(1, run).await;
    flow.create("a").await;
    assert_eq!(flow.output("a").await, "won");
    flow.open();
    flow.replay("a").await;
    let again = flow.output("a").await;
    expected_failure("another winner", async { assert_eq!(again, "won", "it has another winner") }).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn steps_over_many_pages_of_the_past_win_their_race_again() {
    let winner = "async () => {
        for (let it = 0; it < 100; it++) {
            const page = await step.do('page', async () => `${it}`.padEnd(16_000));
            if (parseInt(page) !== it) throw new Error('the wrong page');
        }
        return 1;
    }";
    wins_in_a_replay_too(winner).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn new_code_goes_on_past_saved_steps_that_it_never_reaches() {
    let run = |names| format!("for (const name of {names}) await step.do(name, () => tell(name));");
    let flow = Flow::start(1, &run("['a', 'b', 'c', 'last']")).await;
    flow.create("a").await;
    flow.output("a").await;
    flow.deploy(&run("['c', 'a', 'last']")).await;
    flow.replay("a").await;
    flow.output("a").await;
    assert_eq!(["a", "c", "last"].map(|name| flow.count(name)), [1, 1, 2]);
}

/// The known fault is exactly one more run.
async fn has_created_once(flow: &Flow) {
    let runs = flow.count("created");
    expected_failure("it ran 2 times", async { assert_eq!(runs, 1, "it ran {runs} times") }).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_inner_step_that_two_steps_share_runs_once() {
    let run = "let made;
        const customer = () => (made ??= step.do('customer', () => tell('created')));
        for (const name of ['deposit', 'last']) await step.do(name, customer);";
    let flow = Flow::start(1, run).await;
    flow.create("a").await;
    flow.output("a").await;
    assert_eq!(flow.count("created"), 1);
    flow.replay("a").await;
    flow.output("a").await;
    has_created_once(&flow).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_helper_that_two_steps_use_is_not_taken_for_a_shared_step() {
    let run = "const take = (name, options) => step.do(name, () => tell(name), options);
        const timed = (work) => new Promise((resolve, reject) => (setTimeout(() => reject(), 60_000), work.then(resolve)));
        const helpers = [
            () => take('returned'),
            async () => { const taken = take('held'); await tell('between'); return await taken; },
            () => Promise.all([1, 2].map((it) => take(`all ${it}`, { rollback: () => tell('undone') }))),
            () => Promise.race([take('raced'), scheduler.wait(60_000)]),
            () => timed(take('timed')),
            async () => { const seat = take('seat', { rollback: () => seat }); await step.do('pay', () => seat); },
        ];
        for (const name of ['first', 'last']) for (const helper of helpers) await step.do(name, helper);";
    let flow = Flow::start(1, run).await;
    flow.create("a").await;
    flow.output("a").await;
    flow.replay("a").await;
    flow.output("a").await;
    assert_eq!(["returned", "held", "all 2", "raced", "timed", "seat"].map(|name| flow.count(name)), [3; 6]);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_inner_step_whose_result_two_steps_share_runs_once() {
    let run = "let made;
        const customer = async () => (made ??= await step.do('customer', () => tell('created')));
        for (const name of ['deposit', 'last']) await step.do(name, customer);";
    let flow = Flow::start(1, run).await;
    flow.create("a").await;
    flow.output("a").await;
    flow.replay("a").await;
    flow.ended("a").await;
    has_created_once(&flow).await;
}
