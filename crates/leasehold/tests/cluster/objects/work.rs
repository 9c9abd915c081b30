//! Work that goes on after an object has answered, and each planned end of a grant that could cut it.

use std::time::{Duration, Instant};

use axum::{Router, extract::Path as Segment, routing::get};
use futures::future::join_all;
use leasehold_testbed::{Launch, Member};
use tokio::{net::TcpListener, time::sleep};

use super::*;

const CURRENT: &str = "2026-12-01";
/// Timers keep no object alive, and the glue can't see them.
const OLD: &str = "2024-06-01";
const PROMISED: [&str; 5] = ["promised", "imported", "untagged", "facet", "outbound"];
const BACKGROUND: [&str; 3] = ["timer", "call", "block"];
const CUT: &str = "resetting an object that has unfinished work";

struct Shops {
    fleet: Fleet,
    bank: String,
}

impl Shops {
    async fn start() -> Self {
        let fleet = Fleet::start(1, 1).await;
        let listener = TcpListener::bind((fleet.outside, 0)).await.unwrap();
        let bank = format!("http://{}", listener.local_addr().unwrap());
        let pay = async |Segment(ms): Segment<u64>| sleep(Duration::from_millis(ms)).await;
        tokio::spawn(axum::serve(listener, Router::new().route("/{ms}", get(pay))).into_future());
        Self { fleet, bank }
    }

    fn script(&self, name: &str, date: &str) -> Script {
        Script::new(name, include_str!("work.js"))
            .set("compatibility_date", json!(date))
            .var("BANK", &self.bank)
            .object("SHOPS", "Shop")
    }

    /// A function for each way, so that none is saved by another's work.
    async fn deploy(&self, ways: &[&'static str], date: &str) -> Vec<(&'static str, App)> {
        let mut apps = Vec::new();
        for way in ways {
            apps.push((*way, self.fleet.deploy(self.script(&format!("{way}-{date}"), date)).await));
        }
        apps
    }

    async fn redeploy(&self, way: &str) {
        self.fleet.deploy(self.script(&format!("{way}-{CURRENT}"), CURRENT).again()).await;
    }
}

fn cuts(node: &Member) -> usize {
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
async fn a_move_that_fills_a_new_node_waits_for_work() {
    let mut shops = Shops::start().await;
    let app = shops.deploy(&["timer"], CURRENT).await.remove(0).1;
    join_all((0..16).map(async |shop| app.get_when_served(&format!("/{shop}/order/timer/14000")).await))
        .await;
    shops.fleet.add_node(Launch::default()).await.ready().await;
    let heir = &shops.fleet.nodes[1];
    eventually("shards move", async || shops.fleet.shards_of(heir).await.filter(|count| *count > 0)).await;
    for shop in 0..16 {
        assert_eq!(call(&app, format!("/{shop}/state")).await["state"], "paid");
    }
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
