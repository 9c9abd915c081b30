//! Shards leave at once, and the objects that are at work serve on where they are.

use std::{cell::Cell, time::Duration};

use futures::future::join_all;
use leasehold_testbed::{Launch, Member, Reply, Signal, api_result, client, reqwest::Method};
use tokio::time::{sleep, timeout};

use super::{work::cuts, *};

const DESKS: usize = 12;
/// A call to anything but a straggler is given up sooner after its shard has moved.
const PAST_LAST_ANSWERS: Duration = Duration::from_millis(2500);

fn desks(version: u32) -> Script {
    let script = Script::new("desks", include_str!("stragglers.js"))
        .set("compatibility_date", json!("2026-12-01"))
        .var("VERSION", version)
        .object("DESKS", "Desk");
    if version > 1 { script.again() } else { script }
}

/// The tenant is whole on one node.
struct Office {
    fleet: Fleet,
}

impl Office {
    async fn with(nodes: usize) -> Self {
        // A drain stands in for any move, so it does not wait for work first.
        Self::on(vec![Launch::default().env("LEASEHOLD_FLAW", "drains-at-once"); nodes]).await
    }

    async fn on(nodes: Vec<Launch>) -> Self {
        let fleet = Fleet::steady(1, nodes).await;
        fleet.deploy(desks(1)).await.get_when_served("/first/add").await;
        Self { fleet }
    }

    fn through(&self, node: &Member) -> App {
        App::new(&self.fleet.app("desks").host, vec![node.address])
    }

    /// The node that has the tenant's shards, which is none of the `earlier`.
    async fn owner_after(&self, earlier: &[&Member]) -> &Member {
        let app = self.through(self.other_than(earlier));
        eventually("a node has opened an object", async || {
            app.get_when_served("/first/state").await;
            for node in self.fleet.nodes.iter().filter(|node| !is_among(node, earlier)) {
                if self.fleet.metric(node, "leasehold_objects_granted").await > 0.0 {
                    return Some(node);
                }
            }
            None
        })
        .await
    }

    fn other_than(&self, nodes: &[&Member]) -> &Member {
        self.fleet.nodes.iter().find(|node| !is_among(node, nodes)).unwrap()
    }

    /// Begins a drain, and returns once the node has no shard.
    async fn empty(&self, node: &Member) {
        node.process.signal(Signal::TERM);
        let is_empty = async || (self.fleet.shards_of(node).await.unwrap_or(0) == 0).then_some(());
        tokio::select! {
            () = eventually("its shards have left", is_empty) => {}
            () = node.process.ended() => {}
        }
    }

    fn assert_nothing_was_cut(&self) {
        for node in &self.fleet.nodes {
            assert_eq!(cuts(node), 0);
            assert!(!std::fs::read_to_string(&node.log).unwrap().contains("resetting an object process"));
        }
    }
}

fn is_among(node: &Member, nodes: &[&Member]) -> bool {
    nodes.iter().any(|it| it.address == node.address)
}

/// Gives the life of the instance that has the job.
async fn until_begun(app: &App, desk: &str) -> Value {
    let has_begun = async || Some(call(app, format!("/{desk}/state")).await).filter(|it| it["begun"] == 1);
    eventually("its job has begun", has_begun).await["life"].take()
}

async fn begin_payments(app: &App) -> Vec<Value> {
    join_all((0..DESKS).map(async |desk| {
        call(app, format!("/{desk}/payment")).await;
        until_begun(app, &desk.to_string()).await
    }))
    .await
}

async fn confirm_payments(app: &App, lives: &[Value]) {
    for (desk, life) in lives.iter().enumerate() {
        assert_eq!(call(app, format!("/{desk}/confirm")).await["life"], *life);
    }
}

async fn assert_all_paid(app: &App) {
    for desk in 0..DESKS {
        assert_eq!(call(app, format!("/{desk}/state")).await["paid"], 1);
    }
    assert_eq!(call(app, "/ledger/state").await["count"], DESKS);
}

/// No job can end before it is confirmed, which is after its shard has moved.
#[tokio::test]
async fn calls_payments_alarms_and_streams_outlast_the_move_of_their_shards() {
    const JOBS: [&str; 5] = ["call", "payment", "ring", "stream", "fetch"];
    let office = Office::with(2).await;
    let leaver = office.owner_after(&[]).await;
    let app = office.through(office.other_than(&[leaver]));
    let mut socket = app.websocket("/talker/socket").await;
    call(&app, "/talker/payment").await;
    let see_through = async {
        let lives = join_all(JOBS.map(|job| until_begun(&app, job))).await;
        office.empty(leaver).await;
        assert_eq!(call(&app, "/first/add").await["count"], 2);
        sleep(PAST_LAST_ANSWERS).await;
        for (job, life) in JOBS.iter().zip(lives) {
            assert_eq!(call(&app, format!("/{job}/confirm")).await["life"], life, "{job}");
        }
        assert_eq!(exchange(&mut socket).await.unwrap()["count"], 1);
    };
    tokio::join!(join_all(JOBS.map(|job| call(&app, format!("/{job}/{job}")))), see_through);
    leaver.process.ended().await;

    for job in JOBS.iter().chain(&["talker"]) {
        let state = call(&app, format!("/{job}/state")).await;
        assert_eq!([&state["begun"], &state["paid"]], [1, 1], "{job}");
    }
    assert_eq!(exchange(&mut socket).await.unwrap()["count"], 2);
    assert_eq!(call(&app, "/ledger/state").await["count"], JOBS.len() + 1);
    office.assert_nothing_was_cut();
}

#[tokio::test]
async fn an_heir_answers_while_the_old_owners_process_is_in_a_loop() {
    let office = Office::with(2).await;
    let leaver = office.owner_after(&[]).await;
    let app = office.through(office.other_than(&[leaver]));
    let open_another = async {
        office.empty(leaver).await;
        assert_eq!(call(&app, "/new/add").await["count"], 1);
    };
    while_it_loops(leaver, app.get("/first/spin"), open_another).await;
    assert_eq!(call(&app, "/first/add").await["count"], 2);
}

#[tokio::test]
async fn a_databases_long_query_holds_up_no_shard() {
    let office = Office::with(2).await;
    let leaver = office.owner_after(&[]).await;
    let (account, heir) = (office.fleet.account().await, office.other_than(&[leaver]));
    let create = account.request(&client(), Method::POST, "/d1/database").json(&json!({"name": "db"}));
    let id = api_result(create).await.unwrap()["uuid"].take();
    let code = "export default { fetch: async (request, env) => Response.json(await env.DB.prepare(await request.text()).first()) }";
    let writer = Script::new("writer", code).binding(json!({"type": "d1", "name": "DB", "id": id}));
    let app = App::new(&office.fleet.deploy(writer).await.host, vec![heir.address]);
    app.post("/", "CREATE TABLE sold AS SELECT 1 AS seat").await.ok();

    let endless =
        "INSERT INTO sold WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT count(*) FROM n";
    while_it_loops(leaver, app.post("/", endless), office.empty(leaver)).await;
    assert_eq!(app.post("/", "SELECT count(*) AS n FROM sold").await.ok().json()["n"], 1);
}

/// Checks that `meanwhile` ends before the node gives up on the process that the request has put in a loop.
async fn while_it_loops(node: &Member, request: impl Future<Output = Reply>, meanwhile: impl Future) {
    let runtimes = node.process.runtimes();
    let before = Vec::from_iter(runtimes.iter().map(|it| it.cpu_seconds()));
    let meanwhile = async {
        let busy =
            async || runtimes.iter().zip(&before).find(|(it, before)| it.cpu_seconds() > **before + 0.5);
        let (process, _) = eventually("it loops", busy).await;
        meanwhile.await;
        assert!(process.is_running(), "the move waited for the loop");
    };
    assert!(!tokio::join!(request, meanwhile).0.status.is_success());
}

#[tokio::test]
async fn a_straggler_takes_a_bookmark_and_goes_back_to_it() {
    let office = Office::with(2).await;
    let leaver = office.owner_after(&[]).await;
    let app = office.through(office.other_than(&[leaver]));
    let see_through = async {
        let life = until_begun(&app, "desk").await;
        office.empty(leaver).await;
        assert_eq!(call(&app, "/desk/confirm").await["life"], life);
    };
    let (undo, ()) = tokio::join!(call(&app, "/desk/regret"), see_through);
    let state = call(&app, "/desk/state").await;
    assert_eq!([&state["count"], &state["paid"]], [1, 1]);
    call(&app, format!("/desk/restore/{}", undo.as_str().unwrap())).await;
    assert_eq!(call(&app, "/desk/state").await["count"], 3);
}

#[tokio::test]
async fn work_outlasts_a_second_move() {
    let office = Office::with(3).await;
    let first = office.owner_after(&[]).await;
    let lives = begin_payments(&office.through(first)).await;
    office.empty(first).await;
    let second = office.owner_after(&[first]).await;
    let app = office.through(office.other_than(&[first, second]));
    join_all((0..DESKS).map(|desk| call(&app, format!("/{desk}/add")))).await;
    office.empty(second).await;

    confirm_payments(&app, &lives).await;
    tokio::join!(first.process.ended(), second.process.ended());
    assert_all_paid(&app).await;
    for desk in 0..DESKS {
        assert_eq!(call(&app, format!("/{desk}/state")).await["count"], 2);
    }
    office.assert_nothing_was_cut();
}

#[tokio::test]
async fn a_drain_that_loses_its_leader_waits_for_its_stragglers() {
    let office = Office::with(2).await;
    let leaver = office.owner_after(&[]).await;
    let app = office.through(office.other_than(&[leaver]));
    let lives = begin_payments(&app).await;
    office.empty(leaver).await;
    // Its heir has adopted every shard that has a straggler.
    join_all((0..DESKS).map(|desk| call(&app, format!("/{desk}/add")))).await;
    call(&app, "/ledger/state").await;
    let leader = &office.fleet.coordinators[0].process;
    leader.pause();
    // A drain with no stragglers gives up after 3.6 s.
    let has_ended = timeout(Duration::from_secs(6), leaver.process.ended()).await.is_ok();
    assert!(!has_ended, "it stopped with payments unfinished");
    confirm_payments(&app, &lives).await;
    leaver.process.ended().await;
    leader.resume();
    assert_all_paid(&app).await;
    office.assert_nothing_was_cut();
}

#[tokio::test]
async fn a_deploy_waits_for_old_code_that_has_stayed_behind_a_move() {
    let office = Office::with(2).await;
    let leaver = office.owner_after(&[]).await;
    let heir = office.other_than(&[leaver]);
    let app = office.through(heir);
    let lives = begin_payments(&app).await;
    office.empty(leaver).await;
    let is_confirmed = Cell::new(false);
    let deploy = async {
        office.fleet.deploy(desks(2)).await;
        assert!(is_confirmed.get(), "it returned while a call could reach the old code");
        for desk in 0..DESKS {
            assert_eq!(call(&app, format!("/{desk}/state")).await["version"], 2);
        }
    };
    let confirm = async {
        let is_new = async || (call(&app, "/first/state").await["version"] == 2).then_some(());
        eventually("the heir has the new code", is_new).await;
        sleep(Duration::from_millis(500)).await;
        is_confirmed.set(true);
        confirm_payments(&app, &lives).await;
    };
    tokio::join!(deploy, confirm);
    leaver.process.ended().await;
    assert_all_paid(&app).await;
    office.assert_nothing_was_cut();
}

#[tokio::test]
async fn hundreds_of_idle_objects_follow_their_shards_with_all_their_writes() {
    const CARTS: usize = 300;
    let office = Office::with(2).await;
    let leaver = office.owner_after(&[]).await;
    let app = office.through(office.other_than(&[leaver]));
    let add_all = async |step, count| {
        let add = async |cart| assert_eq!(call(&app, format!("/{cart}/add")).await["count"], count);
        futures::stream::iter((0..CARTS).step_by(step)).for_each_concurrent(16, add).await;
    };
    add_all(1, 1).await;
    office.empty(leaver).await;
    add_all(10, 2).await;
    leaver.process.ended().await;
    add_all(10, 3).await;
    assert_eq!(call(&app, "/1/add").await["count"], 2);
    office.assert_nothing_was_cut();
}

/// Stragglers are written to and read through `fault`, which is given their node and the heir, until each has a new instance.
/// If they `outlive` it, that is once they have finished their payments.
async fn count_through(outlive: bool, fault: impl AsyncFnOnce(&Office, &Member, &Member)) {
    let office = Office::with(3).await;
    let leaver = office.owner_after(&[]).await;
    let lives = begin_payments(&office.through(leaver)).await;
    office.empty(leaver).await;
    let heir = office.owner_after(&[leaver]).await;
    // A stale answer is likeliest from the straggler's own node.
    let apps = [office.other_than(&[leaver, heir]), leaver].map(|node| office.through(node));
    // A confirmation adds one too.
    let (answers, confirmations, is_over) = (Cell::new(0), Cell::new(0), Cell::new(false));
    let count = async |(desk, life): (usize, &Value)| {
        let (confirmed, sent, has_new_life) = (Cell::new(0), Cell::new(0), Cell::new(false));
        let client = async |app: &App, method| {
            while !(is_over.get() && has_new_life.get()) {
                let (least, was_replaced) =
                    (confirmed.get() + u64::from(method == "add"), has_new_life.get());
                sent.set(sent.get() + u64::from(method == "add"));
                let reply =
                    Reply::try_to(app.request(Default::default(), &format!("/{desk}/{method}"))).await;
                if let Some(state) = reply.ok().filter(|it| it.status.is_success()).map(|it| it.json()) {
                    let count = state["count"].as_u64().unwrap();
                    assert!(
                        (least..=sent.get() + confirmations.get()).contains(&count),
                        "{method} gave {count}, and not {least}"
                    );
                    assert!(!was_replaced || state["life"] != *life, "an old instance answered");
                    confirmed.set(confirmed.get().max(count));
                    has_new_life.set(has_new_life.get() || state["life"] != *life);
                    answers.set(answers.get() + 1);
                }
                sleep(Duration::from_millis(50)).await;
            }
        };
        tokio::join!(client(&apps[0], "add"), client(&apps[1], "state"));
        let last = apps[0].get_when_served(&format!("/{desk}/state")).await.json();
        assert!(last["count"].as_u64() >= Some(confirmed.get()), "a write was lost: {last}");
    };
    let strike = async {
        eventually("stragglers answer", async || (answers.get() > 6 * DESKS).then_some(())).await;
        fault(&office, leaver, heir).await;
        if outlive {
            join_all((0..DESKS).map(async |desk| apps[0].get_when_served(&format!("/{desk}/state")).await))
                .await;
            confirmations.set(1);
            confirm_payments(&apps[0], &lives).await;
        }
        is_over.set(true);
    };
    let all = async { tokio::join!(join_all(lives.iter().enumerate().map(count)), strike) };
    timeout(Duration::from_secs(90), all).await.expect("some object never came back");
    if outlive {
        assert_all_paid(&apps[0]).await;
        assert!(!std::fs::read_to_string(&leaver.log).unwrap().contains("resetting an object process"));
    }
}

async fn pause_until_expired(office: &Office, node: &Member) {
    node.process.pause();
    eventually("it is expired", async || (office.fleet.expiries() > 0).then_some(())).await;
    // Others serve meanwhile.
    sleep(Duration::from_secs(2)).await;
    node.process.resume();
}

#[tokio::test]
async fn no_write_is_lost_when_a_stragglers_node_dies() {
    count_through(false, async |_, leaver, _| leaver.kill()).await;
}

#[tokio::test]
async fn no_write_or_work_is_lost_when_a_stragglers_heir_dies() {
    count_through(true, async |_, _, heir| heir.kill()).await;
}

#[tokio::test]
async fn no_answer_is_stale_when_a_stragglers_node_is_paused() {
    count_through(false, async |office, leaver, _| pause_until_expired(office, leaver).await).await;
}

#[tokio::test]
async fn no_answer_is_stale_when_a_stragglers_heir_is_paused() {
    count_through(true, async |office, _, heir| pause_until_expired(office, heir).await).await;
}

/// Each timer lasts until its desk is confirmed. A call in flight hides it from the node.
#[tokio::test]
async fn timers_outlast_a_move_though_their_objects_have_sockets_or_are_never_without_a_call() {
    const KINDS: [&str; 3] = ["quiet", "talker", "busy"];
    let office = Office::with(2).await;
    let leaver = office.owner_after(&[]).await;
    let app = office.through(office.other_than(&[leaver]));
    let mut socket = app.websocket("/talker/socket").await;
    join_all(KINDS.map(|desk| call(&app, format!("/{desk}/timer")))).await;
    let keep_calling = async |_| loop {
        call(&app, "/busy/dawdle").await;
    };
    let see_through = async {
        office.empty(leaver).await;
        // A hand-over that doesn't spare a timer cuts it after 0.4 s.
        sleep(Duration::from_millis(1500)).await;
        join_all(KINDS.map(|desk| call(&app, format!("/{desk}/confirm")))).await;
        leaver.process.ended().await;
    };
    tokio::select! {
        _ = join_all((0..3).map(keep_calling)) => {}
        () = see_through => {}
    }
    for desk in KINDS {
        assert_eq!(call(&app, format!("/{desk}/state")).await["paid"], 1, "{desk}");
    }
    assert!(exchange(&mut socket).await.is_some());
}

#[tokio::test]
async fn work_is_finished_when_the_whole_cluster_is_told_to_stop_at_once() {
    let mut office = Office::on(vec![Launch::default(); 2]).await;
    // It outlasts a drain's wait for a coordinator.
    call(&office.fleet.app("desks"), "/first/slowPayment").await;
    join_all(office.fleet.nodes.iter().chain(&office.fleet.coordinators).map(|it| it.terminate())).await;
    office.fleet.replenish(1, 1).await;
    assert_eq!(office.fleet.app("desks").get_when_served("/first/state").await.json()["paid"], 1);
}

#[tokio::test]
async fn a_stream_in_a_result_outlasts_a_move_in_a_long_pause() {
    let office = Office::with(2).await;
    let leaver = office.owner_after(&[]).await;
    let app = office.through(office.other_than(&[leaver]));
    let drain = async {
        until_begun(&app, "a").await;
        office.empty(leaver).await;
    };
    assert_eq!(tokio::join!(call(&app, "/a/pausing"), drain).0, 2);
}
