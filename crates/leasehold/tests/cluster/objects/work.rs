//! Work that goes on after an object has answered, and each planned end of a grant that could cut it.

use std::time::{Duration, Instant};

use axum::{Router, extract::Path as Segment, routing::get};
use futures::future::join_all;
use leasehold_testbed::{Launch, Member, Reply, Signal, client, expected_failure};
use tokio::{net::TcpListener, time::sleep};

use super::*;

pub(super) const CURRENT: &str = "2026-12-01";
/// Timers keep no object alive, and the glue can't see them.
const OLD: &str = "2024-06-01";
const PROMISED: [&str; 5] = ["promised", "imported", "untagged", "facet", "outbound"];
const BACKGROUND: [&str; 3] = ["timer", "call", "block"];
const CUT: &str = "resetting an object that has unfinished work";

pub(super) struct Shops {
    pub(super) fleet: Fleet,
    bank: String,
}

impl Shops {
    pub(super) async fn start() -> Self {
        Self::on(vec![Launch::default()]).await
    }

    async fn with_budget(megabytes: u32) -> Self {
        Self::on(vec![Launch::default().env("LEASEHOLD_MEMORY_BUDGET_MB", megabytes)]).await
    }

    async fn on(nodes: Vec<Launch>) -> Self {
        Self::of(Fleet::start_with(1, nodes).await).await
    }

    pub(super) async fn of(fleet: Fleet) -> Self {
        let listener = TcpListener::bind((fleet.outside, 0)).await.unwrap();
        let bank = format!("http://{}", listener.local_addr().unwrap());
        let pay = async |Segment(ms): Segment<u64>| sleep(Duration::from_millis(ms)).await;
        tokio::spawn(axum::serve(listener, Router::new().route("/{ms}", get(pay))).into_future());
        Self { fleet, bank }
    }

    pub(super) fn script(&self, name: &str, date: &str) -> Script {
        Script::new(name, include_str!("work.js"))
            .set("compatibility_date", json!(date))
            .var("BANK", &self.bank)
            .object("SHOPS", "Shop")
    }

    /// A function for each way, so that none is saved by another's work.
    pub(super) async fn deploy(&self, ways: &[&'static str], date: &str) -> Vec<(&'static str, App)> {
        let mut apps = Vec::new();
        for way in ways {
            apps.push((*way, self.fleet.deploy(self.script(&format!("{way}-{date}"), date)).await));
        }
        apps
    }

    pub(super) async fn deploy_for(&self, tenant: &str) -> App {
        let account = self.fleet.operator().tenant(&client(), tenant, None).await.unwrap();
        account.upload(&client(), &self.script("shop", CURRENT)).await.unwrap();
        App::new(&format!("shop.{tenant}.localhost"), vec![*self.fleet.addresses().last().unwrap()])
    }

    /// Deploys a function of its own for the object "bank", which other functions' deploys leave alone. Gives a binding to it.
    pub(super) async fn open_bank(&self) -> Value {
        self.fleet.deploy(self.script("bank", CURRENT)).await.get_when_served("/bank/state").await;
        json!({"type": "durable_object_namespace", "name": "BANKS", "class_name": "Shop", "script_name": "bank"})
    }

    pub(super) async fn redeploy(&self, way: &str) {
        self.fleet.deploy(self.script(&format!("{way}-{CURRENT}"), CURRENT).again()).await;
    }
}

pub(super) fn cuts(node: &Member) -> usize {
    std::fs::read_to_string(&node.log).unwrap().matches(CUT).count()
}

/// The life of the instance that took the order.
async fn order(app: &App, way: &str, rest: &str) -> Value {
    app.get_when_served(&format!("/a/order/{way}/{rest}")).await.json()
}

async fn state(app: &App) -> Value {
    app.get_when_served("/a/state").await.json()
}

#[tokio::test]
async fn an_object_that_grows_gets_its_own_process_once_its_work_is_done() {
    let shops = Shops::start().await;
    let mut apps = shops.deploy(&["promised", "timer", "call", "block"], CURRENT).await;
    apps.extend(shops.deploy(&["timer"], OLD).await);
    let grow = async |(way, app): &(&str, App)| {
        app.get_when_served("/bank/state").await;
        // The neighbour keeps the process from becoming the large object's own.
        app.get_when_served("/neighbour/order/ticking/1000").await;
        let life = order(app, way, "5000/33").await;
        sleep(Duration::from_secs(if app.host.contains(OLD) { 18 } else { 8 })).await;
        let after =
            eventually("it moves", async || Some(state(app).await).filter(|it| it["life"] != life)).await;
        assert_eq!(after["state"], "paid", "{}", app.host);
    };
    join_all(apps.iter().map(grow)).await;
    assert_eq!(cuts(&shops.fleet.nodes[0]), 0);
}

#[tokio::test]
async fn callers_wait_after_a_deploy_for_work_that_was_promised() {
    let shops = Shops::start().await;
    for (way, app) in shops.deploy(&PROMISED, CURRENT).await {
        let life = order(&app, way, "2500").await;
        shops.redeploy(way).await;
        let after = state(&app).await;
        assert_eq!(after["state"], "paid", "{way}");
        assert_ne!(after["life"], life);
    }
    assert_eq!(cuts(&shops.fleet.nodes[0]), 0);
}

/// The work outlasts the time for which any caller may be held.
#[tokio::test]
async fn a_deploy_lets_any_work_finish_that_no_caller_waits_for() {
    let shops = Shops::start().await;
    let apps = shops.deploy(&["promised", "timer", "block"], CURRENT).await;
    for (way, app) in &apps {
        order(app, way, "14000").await;
        shops.redeploy(way).await;
    }
    sleep(Duration::from_secs(15)).await;
    for (way, app) in &apps {
        assert_eq!(state(app).await["state"], "paid", "{way}");
    }
    assert_eq!(cuts(&shops.fleet.nodes[0]), 0);
}

#[tokio::test]
async fn a_deploy_lets_timers_finish_in_a_facet_and_at_an_old_date() {
    let shops = Shops::start().await;
    let check = async |way: &str, date| {
        let script = || shops.script(&way.to_lowercase(), date);
        let app = shops.fleet.deploy(script()).await;
        order(&app, way, "5000").await;
        shops.fleet.deploy(script().again()).await;
        sleep(Duration::from_secs(7)).await;
        assert_eq!(state(&app).await["state"], "paid", "{way}");
    };
    tokio::join!(check("facetTimer", CURRENT), check("timer", OLD));
    assert_eq!(cuts(&shops.fleet.nodes[0]), 0);
}

/// The glue wraps the class of a facet only if that has a namespace.
fn with_clerks(script: Script) -> Script {
    script.object("CLERKS", "Clerk")
}

/// Whether a payment outlasts a deploy. It is a call that nothing awaits.
async fn pays_through_bank(shops: &Shops, way: &str, ms: &str, script: impl Fn() -> Script) -> bool {
    let banks = shops.open_bank().await;
    let app = shops.fleet.deploy(script().binding(banks.clone())).await;
    order(&app, way, ms).await;
    shops.fleet.deploy(script().binding(banks).again()).await;
    sleep(Duration::from_secs(7)).await;
    state(&app).await["state"] == "paid"
}

#[tokio::test]
async fn a_deploy_lets_a_facets_unawaited_call_finish() {
    let shops = Shops::start().await;
    assert!(
        pays_through_bank(&shops, "facetCall", "5000", || with_clerks(shops.script("shop", CURRENT))).await
    );
    assert_eq!(cuts(&shops.fleet.nodes[0]), 0);
}

/// The call outlasts any deploy, however slow.
#[tokio::test]
async fn a_deploy_sees_an_unawaited_call_at_an_old_date_and_in_any_facet() {
    let check = async |(way, date)| {
        let shops = Shops::start().await;
        assert!(!pays_through_bank(&shops, way, "600000", || shops.script("shop", date)).await);
        let is_seen = cuts(&shops.fleet.nodes[0]) > 0;
        expected_failure("with no line", async { assert!(is_seen, "it was cut with no line in the log") })
            .await;
    };
    join_all([("bankCall", OLD), ("facetCall", CURRENT)].map(check)).await;
}

/// Of three objects with facets, only the first has work. Gives how many a deploy takes to have had work cut.
async fn cuts_among_facets(declare: fn(Script) -> Script, third: &str) -> usize {
    let shops = Shops::start().await;
    let script = || declare(shops.script("shop", CURRENT));
    let (app, ways) = (shops.fleet.deploy(script()).await, ["facetTimer", "facetIdle", third]);
    for (shop, way) in ways.iter().enumerate() {
        app.get_when_served(&format!("/{shop}/order/{way}/600000")).await;
    }
    shops.fleet.deploy(script().again()).await;
    for shop in (0..ways.len()).rev() {
        call(&app, format!("/{shop}/state")).await;
    }
    let log = std::fs::read_to_string(&shops.fleet.nodes[0].log).unwrap();
    assert!(!log.contains("request context"), "a look at a facet that has gone was noticed: {log}");
    cuts(&shops.fleet.nodes[0])
}

#[tokio::test]
async fn a_deploy_takes_a_facets_work_for_that_of_its_own_object_alone() {
    assert_eq!(cuts_among_facets(with_clerks, "facetAborted").await, 1);
}

#[tokio::test]
async fn a_deploy_logs_each_cut_of_a_facets_work() {
    let shops = Shops::start().await;
    let app = shops.deploy(&["facet"], CURRENT).await.remove(0).1;
    join_all(
        (0..20).map(async |shop| app.get_when_served(&format!("/{shop}/order/facetTimer/600000")).await),
    )
    .await;
    shops.redeploy("facet").await;
    join_all((0..20).map(|shop| call(&app, format!("/{shop}/state")))).await;
    assert_eq!(cuts(&shops.fleet.nodes[0]), 20);
}

#[tokio::test]
async fn a_deploy_tells_apart_the_facets_of_a_class_with_no_namespace() {
    let cuts = cuts_among_facets(|script| script, "facetIdle").await;
    assert!(cuts > 0, "the timer was cut with no line in the log");
    expected_failure("idle objects", async { assert!(cuts == 1, "idle objects were taken to have work") })
        .await;
}

/// Its instance has not been called for long, and is yet to fall asleep.
#[tokio::test]
async fn a_drain_logs_no_cut_of_a_facets_work_that_has_just_ended() {
    let mut shops = Shops::start().await;
    let app = shops.deploy(&["facet"], CURRENT).await.remove(0).1;
    shops.fleet.add_node(Launch::default()).await.ready().await;
    let heir = &shops.fleet.nodes[1];
    eventually("shards move", async || shops.fleet.shards_of(heir).await.filter(|count| *count > 0)).await;
    join_all((0..16).map(async |shop| app.get_when_served(&format!("/{shop}/order/facet/14000")).await))
        .await;
    shops.fleet.nodes[0].terminate().await;
    assert_eq!(cuts(&shops.fleet.nodes[0]), 0);
}

/// The visits have the object's hand-over begin at once.
async fn redeploy_while_visited(shops: &Shops, way: &str, app: &App) {
    let visit = async {
        loop {
            state(app).await;
            sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::select! {
        () = visit => {}
        () = shops.redeploy(way) => {}
    }
}

#[tokio::test]
async fn a_deploy_lets_work_finish_that_waits_for_its_objects_own_alarm() {
    let shops = Shops::start().await;
    let app = shops.deploy(&["batch"], CURRENT).await.remove(0).1;
    for due_ms in ["2000", "5000"] {
        order(&app, "batch", due_ms).await;
        redeploy_while_visited(&shops, "batch", &app).await;
        assert_eq!(state(&app).await["state"], "paid", "{due_ms}");
    }
    assert_eq!(cuts(&shops.fleet.nodes[0]), 0);
}

#[tokio::test]
async fn a_deploy_lets_work_finish_that_waits_for_two_of_its_objects_alarms() {
    let shops = Shops::start().await;
    let app = shops.deploy(&["batches"], CURRENT).await.remove(0).1;
    order(&app, "batches", "0").await;
    redeploy_while_visited(&shops, "batches", &app).await;
    assert_eq!(state(&app).await["state"], "paid");
    assert_eq!(cuts(&shops.fleet.nodes[0]), 0);
}

/// A forced hand-over, as in a move, starts only one more alarm.
#[tokio::test]
async fn a_deploy_that_is_immediate_lets_work_finish_that_waits_for_two_alarms() {
    let shops = Shops::start().await;
    let script = || shops.script("batches", CURRENT);
    let app = shops.fleet.deploy(script()).await;
    order(&app, "batches", "0").await;
    shops.fleet.deploy(script().again().immediately()).await;
    let is_paid = state(&app).await["state"] == "paid";
    assert_eq!(cuts(&shops.fleet.nodes[0]), usize::from(!is_paid));
    expected_failure("the order is unpaid", async { assert!(is_paid, "the order is unpaid") }).await;
}

/// Each alarm leaves promised work behind, so the object has some whenever the next is due.
#[tokio::test]
async fn a_deploy_cuts_no_work_that_alarms_keep_leaving() {
    let shops = Shops::start().await;
    let app = shops.deploy(&["billing"], CURRENT).await.remove(0).1;
    for (way, ms) in [("billing", "2500"), ("billing", "5500"), ("outboundBilling", "5500")] {
        order(&app, way, ms).await;
        sleep(Duration::from_millis(500)).await;
        redeploy_while_visited(&shops, "billing", &app).await;
        state(&app).await;
        assert_eq!(cuts(&shops.fleet.nodes[0]), 0, "{way}, {ms}");
    }
}

#[tokio::test]
async fn a_deploy_ends_though_work_is_promised_for_ever() {
    let shops = Shops::start().await;
    let app = shops.deploy(&["endless"], CURRENT).await.remove(0).1;
    let life = order(&app, "endless", "300").await;
    sleep(Duration::from_secs(1)).await;
    let visit = async {
        loop {
            let began = Instant::now();
            state(&app).await;
            assert!(began.elapsed() < Duration::from_secs(15), "{:?}", began.elapsed());
        }
    };
    tokio::select! {
        () = visit => {}
        () = shops.redeploy("endless") => {}
    }
    assert_ne!(state(&app).await["life"], life);
    assert_eq!(cuts(&shops.fleet.nodes[0]), 1);
}

/// Each object is asked about its work for its own sake and for its process's. Among so many, those often meet.
#[tokio::test]
async fn a_deploy_lets_the_timers_of_many_objects_finish() {
    let shops = Shops::start().await;
    let app = shops.deploy(&["timer"], CURRENT).await.remove(0).1;
    join_all((0..100).map(async |shop| app.get_when_served(&format!("/{shop}/order/timer/4000")).await))
        .await;
    shops.redeploy("timer").await;
    sleep(Duration::from_secs(5)).await;
    let states = join_all((0..100).map(|shop| call(&app, format!("/{shop}/state")))).await;
    assert_eq!(states.iter().filter(|it| it["state"] != "paid").count(), 0);
}

#[tokio::test]
async fn work_that_must_be_cut_is_logged_and_an_endless_timer_stalls_no_caller() {
    let shops = Shops::start().await;
    let apps = shops.deploy(&["none", "ticking", "promised"], CURRENT).await;
    for ((way, app), (most_seconds, logged)) in apps.iter().zip([(6, 0), (6, 1), (15, 2)]) {
        order(app, way, "600000").await;
        shops.redeploy(way).await;
        let began = Instant::now();
        call(app, "/a/state").await;
        assert!(began.elapsed().as_secs() < most_seconds, "{way}: {:?}", began.elapsed());
        assert_eq!(cuts(&shops.fleet.nodes[0]), logged, "{way}");
    }
}

#[tokio::test]
async fn a_move_that_fills_a_new_node_lets_timers_finish() {
    let mut shops = Shops::start().await;
    let app = shops.deploy(&["timer"], CURRENT).await.remove(0).1;
    join_all((0..16).map(async |shop| app.get_when_served(&format!("/{shop}/order/timer/14000")).await))
        .await;
    shops.fleet.add_node(Launch::default()).await.ready().await;
    let heir = &shops.fleet.nodes[1];
    eventually("shards move", async || shops.fleet.shards_of(heir).await.filter(|count| *count > 0)).await;
    for shop in 0..16 {
        let is_paid = async || (call(&app, format!("/{shop}/state")).await["state"] == "paid").then_some(());
        eventually("its timer has run", is_paid).await;
    }
    assert_eq!(cuts(&shops.fleet.nodes[0]), 0);
}

#[tokio::test]
async fn a_drain_waits_for_work() {
    let mut shops = Shops::start().await;
    let apps = shops.deploy(&[&PROMISED[..], &BACKGROUND].concat(), CURRENT).await;
    shops.fleet.add_node(Launch::default()).await.ready().await;
    let heir = &shops.fleet.nodes[1];
    eventually("shards move", async || shops.fleet.shards_of(heir).await.filter(|count| *count > 0)).await;
    join_all(apps.iter().map(|(way, app)| order(app, way, "14000"))).await;
    shops.fleet.nodes[0].terminate().await;
    for (way, app) in &apps {
        let app = App::new(&app.host, vec![shops.fleet.addresses()[0]]);
        assert_eq!(state(&app).await["state"], "paid", "{way}");
    }
    assert_eq!(cuts(&shops.fleet.nodes[0]), 0);
}

#[tokio::test]
async fn an_objects_own_call_that_has_its_answer_is_no_work() {
    let shops = Shops::on(vec![Launch::default(); 2]).await;
    let app = shops.deploy_for("dev").await;
    let ask = async |shop| loop {
        app.get_when_served(&format!("/{shop}/ask")).await;
        sleep(Duration::from_millis(20)).await;
    };
    join_all((0..8).map(async |shop| app.get_when_served(&format!("/{shop}/ask")).await)).await;
    tokio::select! {
        _ = join_all((0..8).map(ask)) => {}
        _ = shops.fleet.nodes[0].terminate() => {}
    }
    assert_eq!(cuts(&shops.fleet.nodes[0]), 0);
}

/// Orders keep coming, so only a hold on them lets the payments end. Those are calls to an object that moves too.
#[tokio::test]
async fn a_move_of_busy_objects_loses_no_payment() {
    let mut shops = Shops::start().await;
    let app = shops.deploy(&["busy"], CURRENT).await.remove(0).1;
    shops.fleet.add_node(Launch::default()).await.ready().await;
    let app = App::new(&app.host, vec![shops.fleet.addresses()[1]]);
    let has_moved = std::cell::Cell::new(false);
    let buy = async |shop| {
        let mut orders = 0;
        while !has_moved.get() {
            call(&app, format!("/{shop}/buy/1500")).await;
            orders += 1;
            sleep(Duration::from_millis(100)).await;
        }
        let is_paid = async || (call(&app, format!("/{shop}/payments")).await == orders).then_some(());
        eventually("every order is paid", is_paid).await;
    };
    let drain = async {
        sleep(Duration::from_secs(1)).await;
        shops.fleet.nodes[0].terminate().await;
        has_moved.set(true);
    };
    tokio::join!(join_all((0..8).map(buy)), drain);
}

/// No object has a crowd, but together they keep many seconds of calls queued in their process.
#[tokio::test]
async fn a_move_out_of_a_process_with_a_backlog_cuts_no_work() {
    let mut shops = Shops::start().await;
    let app = shops.deploy_for("dev").await;
    join_all((0..32).map(async |shop| app.get_when_served(&format!("/{shop}/ask")).await)).await;
    let buyer = async |buyer: u32| loop {
        let path = format!("/{}/computeAndBuy/5000000", buyer % 32);
        _ = Reply::try_to(app.request(axum::http::Method::GET, &path)).await;
        sleep(Duration::from_millis(100)).await;
    };
    let fill_a_node = async {
        shops.fleet.add_node(Launch::default()).await.ready().await;
        let heir = &shops.fleet.nodes[1];
        eventually("shards move", async || shops.fleet.shards_of(heir).await.filter(|it| *it > 0)).await;
        let stragglers = async || shops.fleet.metric(&shops.fleet.nodes[0], "leasehold_stragglers").await;
        eventually("their objects follow", async || (stragglers().await == 0.0).then_some(())).await;
    };
    tokio::select! {
        _ = join_all((0..256).map(buyer)) => {}
        () = fill_a_node => {}
    }
    let was_cut = std::fs::read_to_string(&shops.fleet.nodes[0].log).unwrap().contains("resetting an object");
    assert!(!was_cut, "work was cut");
}

/// workerd alone would end each of these within 140 s.
#[tokio::test]
async fn an_object_stays_alive_for_the_work_that_cloudflare_keeps_it_for() {
    let shops = Shops::start().await;
    let mut kept = shops.deploy(&["promised", "timer", "facet"], CURRENT).await;
    kept.extend(shops.deploy(&["outbound"], OLD).await);
    let unkept = shops.deploy(&["ticking"], "2026-09-30").await.remove(0).1;
    let life = order(&unkept, "ticking", "1000").await;
    join_all(kept.iter().map(|(way, app)| order(app, way, "145000"))).await;
    sleep(Duration::from_secs(146)).await;
    for (way, app) in &kept {
        eventually(way, async || (state(app).await["state"] == "paid").then_some(())).await;
    }
    eventually("the other is ended", async || (cuts(&shops.fleet.nodes[0]) == 1).then_some(())).await;
    assert_ne!(state(&unkept).await["life"], life);
}

/// At this date a timer alone would not keep it.
#[tokio::test]
async fn an_object_stays_alive_for_an_alarm_that_has_set_its_next() {
    let shops = Shops::start().await;
    let app = shops.deploy(&["alarm"], "2026-09-30").await.remove(0).1;
    order(&app, "alarm", "200000").await;
    sleep(Duration::from_secs(200)).await;
    assert_eq!(cuts(&shops.fleet.nodes[0]), 0);
    eventually("it is paid", async || (state(&app).await["state"] == "paid").then_some(())).await;
}

/// Each call's `fetch` is promised work, behind which its timer is no easier to see.
#[tokio::test]
async fn growth_waits_for_unseen_work_of_an_object_that_is_being_called() {
    let shops = Shops::start().await;
    let app = shops.deploy(&["busy"], OLD).await.remove(0).1;
    app.get_when_served("/neighbour/order/ticking/1000").await;
    order(&app, "none", "0/33").await;
    let (began, mut orders) = (Instant::now(), 0);
    while began.elapsed() < Duration::from_secs(6) {
        call(&app, "/a/authorize/60/2000").await;
        orders += 1;
    }
    sleep(Duration::from_secs(3)).await;
    assert_eq!(call(&app, "/a/payments").await, orders);
}

/// An object that is in a block can't answer a look.
#[tokio::test]
async fn a_deploy_waits_for_any_block() {
    let shops = Shops::start().await;
    let banks = shops.open_bank().await;
    let check = async |way: &str| {
        let script = || shops.script(&way.to_lowercase(), CURRENT).binding(banks.clone());
        let app = shops.fleet.deploy(script()).await;
        order(&app, way, "5000").await;
        sleep(Duration::from_millis(200)).await;
        shops.fleet.deploy(script().again()).await;
        sleep(Duration::from_secs(7)).await;
        assert_eq!(state(&app).await["state"], "paid", "{way}");
    };
    tokio::join!(check("callInBlock"), check("untaggedBlock"));
}

#[tokio::test]
async fn a_cut_is_logged_though_a_long_poll_hides_the_work() {
    let shops = Shops::start().await;
    let app = shops.deploy(&["timer"], CURRENT).await.remove(0).1;
    order(&app, "timer", "600000").await;
    let deploy = async {
        sleep(Duration::from_millis(500)).await;
        shops.redeploy("timer").await;
    };
    let (poll, ()) = tokio::join!(app.get("/a/wait/600000"), deploy);
    assert!(!poll.status.is_success());
    state(&app).await;
    assert_eq!(cuts(&shops.fleet.nodes[0]), 1);
}

/// Calls objects that have no work. Each is as likely to be on either node, so there are many.
async fn longest_stall(app: &App, has_moved: &std::cell::Cell<bool>) -> Duration {
    let of = async |shop| {
        let (path, mut longest) = (format!("/idle{shop}/state"), Duration::ZERO);
        app.get_when_served(&path).await;
        while !has_moved.get() {
            let began = Instant::now();
            call(app, &path).await;
            longest = longest.max(began.elapsed());
            sleep(Duration::from_millis(100)).await;
        }
        longest
    };
    join_all((0..20).map(of)).await.into_iter().max().unwrap()
}

/// One tenant always has a `fetch` with seconds to go, so its own callers wait for that.
#[tokio::test]
async fn one_tenants_work_stalls_no_other_in_a_drain() {
    let shops = Shops::on(vec![Launch::default(); 2]).await;
    let (slow, quick) = (shops.deploy_for("slow").await, shops.deploy_for("quick").await);
    let has_moved = std::cell::Cell::new(false);
    let keep_ordering = async |shop| {
        while !has_moved.get() {
            slow.get_when_served(&format!("/{shop}/order/outbound/7000")).await;
            sleep(Duration::from_millis(300)).await;
        }
    };
    let drain = async {
        sleep(Duration::from_secs(2)).await;
        shops.fleet.nodes[0].terminate().await;
        has_moved.set(true);
    };
    let (stall, ..) =
        tokio::join!(longest_stall(&quick, &has_moved), join_all((0..8).map(keep_ordering)), drain);
    assert!(stall < Duration::from_secs(3), "{stall:?}");
    assert_eq!(cuts(&shops.fleet.nodes[0]), 0);
}

/// Two nodes, with shops that are always inside an alarm. Calls come in at the second.
async fn among_alarms(each_ms: u32) -> (Shops, App) {
    among_alarms_on(Launch::default(), each_ms).await
}

async fn among_alarms_on(leaver: Launch, each_ms: u32) -> (Shops, App) {
    let mut shops = Shops::on(vec![leaver]).await;
    let app = shops.deploy(&["alarms"], CURRENT).await.remove(0).1;
    shops.fleet.add_node(Launch::default()).await.ready().await;
    let heir = &shops.fleet.nodes[1];
    eventually("shards move", async || shops.fleet.shards_of(heir).await.filter(|count| *count > 0)).await;
    let app = App::new(&app.host, vec![heir.address]);
    for shop in 0..16 {
        app.get_when_served(&format!("/{shop}/order/alarms/{each_ms}")).await;
    }
    (shops, app)
}

async fn stall_in_a_drain(shops: &Shops, app: &App) -> Duration {
    let has_moved = std::cell::Cell::new(false);
    let drain = async {
        shops.fleet.nodes[0].terminate().await;
        has_moved.set(true);
    };
    tokio::join!(longest_stall(app, &has_moved), drain).0
}

#[tokio::test]
async fn a_move_stalls_nobody_for_long_alarms_that_follow_each_other() {
    let (shops, app) = among_alarms(14_000).await;
    let stall = stall_in_a_drain(&shops, &app).await;
    assert!(stall < Duration::from_secs(3), "{stall:?}");
    for shop in 0..16 {
        let payments = async || call(&app, format!("/{shop}/payments")).await.as_u64();
        eventually("its alarms go on", async || (payments().await >= Some(2)).then_some(())).await;
    }
}

#[tokio::test]
async fn a_move_that_meets_a_deploy_stalls_nobody_for_long_alarms() {
    let (shops, app) = among_alarms(14_000).await;
    let (stall, ()) = tokio::join!(stall_in_a_drain(&shops, &app), shops.redeploy("alarms"));
    assert!(stall < Duration::from_secs(3), "{stall:?}");
}

/// Some have short alarms, and the others have work that could be waiting for the next.
#[tokio::test]
async fn a_move_that_waits_for_long_alarms_lets_its_other_objects_alarms_run() {
    let (shops, app) = among_alarms_on(Launch::holding_calls_in_moves(), 14_000).await;
    for shop in 0..8 {
        call(&app, format!("/short{shop}/order/alarms/700")).await;
        call(&app, format!("/busy{shop}/order/alarms/1800")).await;
        call(&app, format!("/busy{shop}/order/promised/600000")).await;
    }
    shops.fleet.nodes[0].terminate().await;
    for shop in (0..8).flat_map(|shop| [format!("short{shop}"), format!("busy{shop}")]) {
        let paid = call(&app, format!("/{shop}/payments")).await;
        eventually("it rings again", async || {
            (call(&app, format!("/{shop}/payments")).await != paid).then_some(())
        })
        .await;
        let gap = call(&app, format!("/{shop}/gap")).await.as_u64().unwrap();
        assert!(gap < 6000, "{shop} had no alarm for {gap} ms");
    }
}

const BRIEF_SHOPS: usize = 24;

/// A drain that holds calls pauses alarms of 2.5 s while it waits for longer ones. Each shop whose alarm is found paused gets one `change`, whose
/// promised work lifts the pause. Gives what those shops said then, by name.
async fn change_paused_alarms(changes: &[&str]) -> (Shops, App, Vec<(String, Value)>) {
    let (shops, app) = among_alarms_on(Launch::holding_calls_in_moves(), 14_000).await;
    let names = Vec::from_iter((0..BRIEF_SHOPS).map(|shop| format!("brief{shop}")));
    join_all(names.iter().map(|name| call(&app, format!("/{name}/order/alarms/2500")))).await;
    let next = std::cell::Cell::new(0);
    let change_once_paused = async |name: String| {
        while shops.fleet.nodes[0].is_running() {
            if call(&app, format!("/{name}/overdue")).await == true {
                let change = changes[next.replace(next.get() + 1) % changes.len()];
                let said = call(&app, format!("/{name}/changeOverdue/{change}")).await;
                return (!said.is_null()).then_some((name, said));
            }
            sleep(Duration::from_millis(330)).await;
        }
        None
    };
    let (changed, _) =
        tokio::join!(join_all(names.into_iter().map(change_once_paused)), shops.fleet.nodes[0].terminate());
    let changed = Vec::from_iter(changed.into_iter().flatten());
    assert!(!changed.is_empty(), "no alarm was paused");
    (shops, app, changed)
}

#[tokio::test]
async fn a_move_that_pauses_an_alarm_uses_none_of_its_retries() {
    let (_shops, app, _) = change_paused_alarms(&["nothing"]).await;
    let retries = join_all((0..BRIEF_SHOPS).map(|shop| call(&app, format!("/brief{shop}/retries")))).await;
    assert_eq!(retries, [0; BRIEF_SHOPS]);
}

#[tokio::test]
async fn a_move_that_pauses_an_alarm_lets_it_be_read_deleted_and_put_off() {
    let (_shops, app, changed) = change_paused_alarms(&["delete", "putOff", "transaction"]).await;
    for (name, said) in changed {
        assert_eq!(call(&app, format!("/{name}/runs")).await, said["runs"], "it ran after {said}");
        assert!(said["alarm"].is_u64(), "it seemed to have no alarm: {said}");
    }
}

#[tokio::test]
async fn a_move_that_pauses_an_alarm_runs_it_if_its_deletion_is_rolled_back() {
    let (_shops, app, changed) = change_paused_alarms(&["rollBack"]).await;
    for (name, said) in changed {
        let has_run = async || (call(&app, format!("/{name}/runs")).await != said["runs"]).then_some(());
        eventually("it runs", has_run).await;
    }
}

/// The drain's first wait, of 30 s, makes the alarms that old. The hold cuts such a job, so a second wait would save nothing.
#[tokio::test]
async fn a_drain_does_not_wait_again_for_alarms_that_have_run_for_30_s() {
    let (shops, app) = among_alarms_on(Launch::holding_calls_in_moves(), 600_000).await;
    let leaver = &shops.fleet.nodes[0];
    for shop in 0..16 {
        let has_begun = async || (call(&app, format!("/{shop}/owed")).await == 1).then_some(());
        eventually("its alarm runs", has_begun).await;
    }
    let earlier = std::fs::read_to_string(&leaver.log).unwrap().len();
    leaver.terminate().await;
    assert!(cuts(leaver) > 0);
    let log = std::fs::read_to_string(&leaver.log).unwrap();
    let waits = Vec::from_iter(log[earlier..].split(' ').filter_map(|word| word.strip_prefix("served_for=")));
    let is_brief =
        |wait: &&str| wait.ends_with("ms") || wait.trim_end_matches('s').parse::<f32>().unwrap() < 8.0;
    assert!(!waits.is_empty() && waits.iter().all(is_brief), "{waits:?}");
}

#[tokio::test]
async fn a_move_keeps_no_tenants_alarms_paused_for_those_of_another() {
    let shops = Shops::on(vec![Launch::default(); 2]).await;
    let (slow, brief) = (shops.deploy_for("slow").await, shops.deploy_for("brief").await);
    for shop in 0..16 {
        slow.get_when_served(&format!("/{shop}/order/alarms/14000")).await;
        brief.get_when_served(&format!("/{shop}/order/alarms/2500")).await;
    }
    shops.fleet.nodes[0].terminate().await;
    let gap = async |shop| {
        let payments = async || call(&brief, format!("/{shop}/payments")).await;
        let paid = payments().await;
        eventually("it rings again", async || (payments().await != paid).then_some(())).await;
        call(&brief, format!("/{shop}/gap")).await.as_u64().unwrap()
    };
    let gap = join_all((0..16).map(gap)).await.into_iter().max().unwrap();
    assert!(gap < 5000, "a shop had no alarm for {gap} ms");
}

/// The move waits for the first alarms to end, and then for 8 s of the next.
#[tokio::test]
async fn a_move_that_loses_its_leader_while_it_waits_for_alarms_gives_up_no_shard() {
    let mut shops = Shops::on(vec![Launch::holding_calls_in_moves()]).await;
    let app = shops.deploy(&["alarms"], CURRENT).await.remove(0).1;
    join_all((0..16).map(async |shop| app.get_when_served(&format!("/{shop}/order/alarms/12000")).await))
        .await;
    let began = tokio::time::Instant::now();
    shops.fleet.add_node(Launch::default()).await.ready().await;
    tokio::time::sleep_until(began + Duration::from_secs(17)).await;
    shops.fleet.coordinators[0].process.kill();
    sleep(Duration::from_secs(10)).await;
    join_all((0..16).map(|shop| call(&app, format!("/{shop}/state")))).await;
}

/// A call that is open might be waiting for the next alarm, so that is not stopped.
#[tokio::test]
async fn a_move_stalls_nobody_for_the_alarms_of_objects_with_long_polls() {
    let (shops, app) = among_alarms(7000).await;
    let poll = |shop| Reply::try_to(app.request(Default::default(), &format!("/{shop}/wait/45000")));
    let (stall, _) = tokio::join!(stall_in_a_drain(&shops, &app), join_all((0..16).map(poll)));
    assert!(stall < Duration::from_secs(3), "{stall:?}");
}

#[tokio::test]
async fn a_move_lets_alarms_of_some_seconds_finish_while_their_neighbours_serve() {
    let (shops, app) = among_alarms(7000).await;
    let stall = stall_in_a_drain(&shops, &app).await;
    assert!(stall < Duration::from_secs(3), "{stall:?}");
    for shop in 0..16 {
        assert!(call(&app, format!("/{shop}/owed")).await.as_u64() <= Some(1), "an alarm was cut");
    }
    assert_eq!(cuts(&shops.fleet.nodes[0]), 0);
}

/// Of the function's 64 places few are free, so the node keeps trying to evict these, and keeps finding them at work.
#[tokio::test]
async fn an_object_stays_alive_while_memory_is_short() {
    let shops = Shops::with_budget(400).await;
    let (app, node) = (shops.deploy(&["promised"], CURRENT).await.remove(0).1, &shops.fleet.nodes[0]);
    let hoarders = shops.deploy(&["first", "second", "third"], CURRENT).await;
    for shop in 0..60 {
        app.get_when_served(&format!("/{shop}/order/promised/145000")).await;
    }
    for (_, hoarder) in &hoarders {
        order(hoarder, "ticking", "1000").await;
        call(hoarder, "/a/hoard/50").await;
    }
    let (began, mut tries) = (Instant::now(), 0.0);
    for (_, hoarder) in hoarders.iter().cycle().take_while(|_| began.elapsed().as_secs() < 146) {
        let before =
            std::mem::replace(&mut tries, shops.fleet.metric(node, "leasehold_object_evictions_total").await);
        let needs_more = tries <= before && began.elapsed().as_secs() < 45;
        call(hoarder, format!("/a/hoard/{}", if needs_more { 4 } else { 0 })).await;
        sleep(Duration::from_millis(700)).await;
    }
    assert!(tries > 300.0, "memory was not short: {tries}");
    for shop in 0..60 {
        assert_eq!(call(&app, format!("/{shop}/state")).await["state"], "paid");
    }
}

#[tokio::test]
async fn endless_timers_give_way_once_no_function_can_start() {
    let shops = Shops::with_budget(200).await;
    let late = shops.deploy_for("late").await;
    // None has a quarter of the budget, past which it would give way as greedy.
    for tenant in 0..10 {
        let app = shops.deploy_for(&format!("t{tenant}")).await;
        if !app.get("/a/order/ticking/1000").await.status.is_success() {
            break;
        }
        app.get("/a/hoard/16").await;
    }
    sleep(Duration::from_secs(30)).await;
    assert_eq!(late.get("/a/state").await.status, 503, "the budget is not used up");
    late.get_when_served("/a/state").await;
    assert!(cuts(&shops.fleet.nodes[0]) > 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_drain_that_is_deposed_while_it_holds_calls_ends() {
    let mut shops = Shops::on(vec![Launch::holding_calls_in_moves()]).await;
    let app = shops.deploy(&["promised"], CURRENT).await.remove(0).1;
    shops.fleet.add_node(Launch::holding_calls_in_moves()).await.ready().await;
    app.get_when_served("/a/order/promised/2000").await;
    let mut owners = Vec::new();
    for node in &shops.fleet.nodes {
        owners.push((shops.fleet.metric(node, "leasehold_objects_granted").await as u64, node));
    }
    let (_, owner) = owners.into_iter().max_by_key(|(objects, _)| *objects).unwrap();
    let app = App::new(&app.host, vec![owner.address]);
    owner.process.signal(Signal::TERM);
    let order = || Reply::try_to(app.request(Default::default(), "/a/order/promised/7000"));
    while tokio::time::timeout(Duration::from_millis(500), order()).await.is_ok() {
        sleep(Duration::from_millis(100)).await;
    }

    // More than the node has threads.
    let held = tokio::spawn(join_all((0..64).map(|_| order())));
    sleep(Duration::from_millis(500)).await;
    owner.process.pause();
    eventually("it is expired", async || (shops.fleet.expiries() > 0).then_some(())).await;
    owner.process.resume();
    eventually("it ends", async || (!owner.process.is_running()).then_some(())).await;
    held.await.unwrap();
}
