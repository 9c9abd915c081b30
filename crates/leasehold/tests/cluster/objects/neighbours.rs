//! One object's slowness, or one tenant's move, must not cost another's work.

use std::time::{Duration, Instant};

use futures::future::join_all;
use leasehold_testbed::{Launch, Minio, expected_failure};
use tokio::time::sleep;

use super::{
    work::{CURRENT, Shops},
    *,
};

/// The block outlasts the time for work, and the time after which a blocked object's process is killed.
#[tokio::test]
async fn a_blocked_object_does_not_have_its_process_killed_under_a_payment() {
    let shops = Shops::start().await;
    let app = shops.deploy(&["promised"], CURRENT).await.remove(0).1;
    app.get_when_served("/cart/order/promised/15000").await;
    call(&app, "/room/order/block/28000").await;
    let visit_room = async {
        loop {
            _ = tokio::time::timeout(Duration::from_millis(200), app.get("/room/state")).await;
            sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::select! {
        () = visit_room => {}
        _ = async { tokio::join!(shops.redeploy("promised"), sleep(Duration::from_secs(15))) } => {}
    }
    assert_eq!(app.get_when_served("/cart/state").await.json()["state"], "paid");
}

#[tokio::test]
async fn an_object_that_computes_for_seconds_does_not_have_its_process_killed_under_a_payment() {
    let shops = Shops::start().await;
    let app = shops.deploy(&["promised"], CURRENT).await.remove(0).1;
    app.get_when_served("/cart/order/promised/5000").await;
    let visit_report = async {
        sleep(Duration::from_millis(1500)).await;
        app.get("/report/state").await
    };
    let deploy = async {
        sleep(Duration::from_millis(200)).await;
        shops.redeploy("promised").await;
    };
    tokio::join!(app.get("/report/computeFor/6000"), deploy, visit_report);
    assert_eq!(app.get_when_served("/cart/state").await.json()["state"], "paid");
}

#[tokio::test]
async fn a_move_that_is_ordered_while_another_waits_gets_a_wait_of_its_own() {
    let fleet = Fleet::empty(Minio::start().await).with_group_width(1);
    let mut shops = Shops::of(fleet.started(1, vec![Launch::default()]).await).await;
    let apps = [shops.deploy_for("first").await, shops.deploy_for("second").await];
    let carts =
        |app, path: &'static str| join_all((0..8).map(move |cart| call(app, format!("/{cart}/{path}"))));
    join_all(apps.iter().map(|app| app.get_when_served("/0/state"))).await;
    shops.fleet.replenish(1, 3).await;
    let fleet = &shops.fleet;
    let moving = async || {
        let status = fleet.status().await;
        status["shards"].as_array().unwrap().iter().filter(|run| run["moving"] == true).count()
    };
    let orders = [("first", "order/promised/5000"), ("second", "order/promised/20000")];
    for (app, (tenant, order)) in apps.iter().zip(orders) {
        carts(app, order).await;
        let owned = async || fleet.shards_of(&fleet.nodes[0]).await.unwrap();
        let before = owned().await;
        fleet.run(&["sale", "announce", "shop", "--tenant", tenant, "--in=1m", "--rate=10000"]).await;
        // It may be over before the command has ended.
        let is_ordered = async || moving().await > 0 || owned().await < before;
        eventually("a move is ordered", async || is_ordered().await.then_some(())).await;
    }
    eventually("the moves are made", async || (moving().await == 0).then_some(())).await;
    let are_paid = async || carts(&apps[1], "state").await.iter().all(|cart| cart["state"] == "paid");
    assert_eq!(fleet.nodes.iter().map(work::cuts).sum::<usize>(), 0);
    eventually("all are paid", async || are_paid().await.then_some(())).await;
}

#[tokio::test]
async fn a_sleeping_room_is_not_logged_as_having_had_work_cut() {
    let fleet = Fleet::start(1, 1).await;
    fleet.deploy(witness()).await;
    let mut socket = fleet.deploy(things(1)).await.websocket("/room/socket").await;
    let lists = async || fleet.metric(&fleet.nodes[0], "leasehold_socket_lists_total").await;
    exchange(&mut socket).await.unwrap();
    eventually("it sleeps", async || (lists().await > 0.0).then_some(())).await;
    fleet.deploy(things(2).again()).await;
    assert_eq!(exchange(&mut socket).await.unwrap()["version"], 2);
    assert_eq!(work::cuts(&fleet.nodes[0]), 0);
}

/// The job outlasts the time that both get, so only its own work may be cut.
#[tokio::test]
async fn a_job_that_keeps_ordering_does_not_keep_a_cart_busy_up_to_its_cut() {
    let shops = Shops::start().await;
    let app = shops.deploy(&["job"], CURRENT).await.remove(0).1;
    deploy_over_a_job(&app, "120/timer", shops.redeploy("job")).await;
    eventually("all is paid", async || (call(&app, "/cart/owed").await == 0).then_some(())).await;
}

/// A cart that waits for the bank might be waiting for the job. That outlasts any deploy, so the cart has to leave before it.
#[tokio::test]
async fn a_job_that_keeps_ordering_has_its_last_orders_paid_through_a_slow_bank() {
    let shops = Shops::start().await;
    let banks = shops.open_bank().await;
    let script = || shops.script("job", CURRENT).binding(banks.clone());
    let app = shops.fleet.deploy(script()).await;
    deploy_over_a_job(&app, "6000/bank", shops.fleet.deploy(script().again())).await;
    eventually("all is paid", async || (call(&app, "/cart/owed").await == 0).then_some(())).await;
}

/// In a forced hand-over, as in a move, the cart takes the job's orders up to its cut.
/// A payment takes longer than the two hand-overs may lie apart.
#[tokio::test]
async fn a_job_that_keeps_ordering_has_its_last_orders_paid_in_an_immediate_deploy() {
    let shops = Shops::start().await;
    let banks = shops.open_bank().await;
    let script = || shops.script("job", CURRENT).binding(banks.clone());
    let app = shops.fleet.deploy(script()).await;
    deploy_over_a_job(&app, "6000/bank", shops.fleet.deploy(script().again().immediately())).await;
    let owed = call(&app, "/cart/owed").await.as_u64().unwrap();
    assert!(owed <= 50, "more than its last five seconds' orders are unpaid: {owed}");
    expected_failure("its last orders are unpaid", async {
        assert!(owed == 0, "its last orders are unpaid")
    })
    .await;
}

async fn deploy_over_a_job(app: &App, orders: &str, deploy: impl Future) {
    app.get_when_served(&format!("/job/keepOrdering/{orders}")).await;
    let visit = async |path| loop {
        app.get(path).await;
        sleep(Duration::from_millis(50)).await;
    };
    tokio::select! {
        _ = join_all(["/job/owed", "/cart/owed"].map(visit)) => {}
        _ = deploy => {}
    }
}

#[tokio::test]
async fn an_answer_that_is_left_unread_does_not_stall_a_drain() {
    let shops = Shops::of(Fleet::start(1, 2).await).await;
    let app = shops.deploy_for("dev").await;
    let path = |shop| format!("/{shop}/notify/other{shop}");
    join_all((0..12).map(async |shop| app.get_when_served(&path(shop)).await)).await;
    let notify = async |shop| loop {
        let began = Instant::now();
        call(&app, path(shop)).await;
        assert!(began.elapsed() < Duration::from_secs(6), "{:?}", began.elapsed());
        sleep(Duration::from_millis(200)).await;
    };
    tokio::select! {
        _ = join_all((0..12).map(notify)) => {}
        _ = shops.fleet.nodes[0].terminate() => {}
    }
}

#[tokio::test]
async fn work_that_waits_for_a_call_from_outside_outlasts_a_deploy() {
    let shops = Shops::start().await;
    let app = shops.deploy(&["webhook"], CURRENT).await.remove(0).1;
    let life = async || app.get_when_served("/idle/state").await.json()["life"].clone();
    let before = life().await;
    call(&app, "/cart/order/webhook/0").await;
    let bank = async {
        eventually("the new code runs", async || (life().await != before).then_some(())).await;
        app.get_when_served("/cart/webhook").await;
    };
    tokio::join!(shops.redeploy("webhook"), bank);
    assert_eq!(call(&app, "/cart/state").await["state"], "paid");
}

#[tokio::test]
async fn sockets_do_not_keep_a_looping_process_through_a_deploy() {
    let fleet = Fleet::start(1, 1).await;
    fleet.deploy(witness()).await;
    let app = fleet.deploy(things(1)).await;
    let _sockets = join_all((0..20).map(|_| app.websocket("/room/socket"))).await;
    let deploy = async {
        sleep(Duration::from_millis(300)).await;
        let began = Instant::now();
        fleet.deploy(things(2).again()).await;
        assert_eq!(app.get_when_served("/room/describe").await.json()["version"], 2);
        assert!(began.elapsed() < Duration::from_secs(15), "{:?}", began.elapsed());
    };
    tokio::join!(app.get("/looper/compute/1e15"), deploy);
}
