//! Random chains of promised work, through deploys, drains and a sale. Every confirmed order must be paid exactly once.
//!
//! `LEASEHOLD_SEED` draws other chains.

use std::{
    cell::Cell,
    time::{Duration, Instant},
};

use axum::http::Method;
use futures::{future::join_all, stream::FuturesUnordered};
use leasehold_testbed::{Launch, api_result, client, expected_failure};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use tokio::time::{interval, sleep, timeout};

use super::*;

const CARTS: u32 = 12;
const ORDER_EVERY: Duration = Duration::from_millis(60);
/// Of those that an open bug cuts.
const LONGEST_PAYMENT: Duration = Duration::from_secs(8);
const BY_DEPLOY: &str = "its code was updated";
const BY_MOVE: &str = "it is moving to another node";

struct Shop {
    fleet: Fleet,
    bindings: Vec<Value>,
}

#[derive(Debug)]
struct Order {
    id: u32,
    cart: u32,
    /// The object through which it reaches its cart.
    via: Option<String>,
    chain: Value,
}

/// An object that passes orders on to carts, and that their payments call too.
fn lobby(number: u32) -> String {
    format!("lobby{}", number % 4)
}

impl Order {
    fn draw(id: u32, dice: &mut StdRng) -> Self {
        let cart = dice.random_range(0..CARTS);
        let mut chain = vec![json!(["wait", dice.random_range(0..600)])];
        for _ in 0..dice.random_range(1..6) {
            let kinds =
                ["rpc", "fetch", "ledger", "service", "self", "session", "wait", "d1", "kv", "r2", "queue"];
            let kind = *kinds.choose(dice).unwrap();
            let value = match (kind, dice.random_range(0..5)) {
                ("wait", _) => json!(dice.random_range(0..600)),
                (_, 0) => json!(lobby(dice.random())),
                (_, 1 | 2) => json!(cart),
                _ => json!(dice.random_range(0..2 * CARTS)),
            };
            chain.push(json!([kind, value]));
        }
        Self { id, cart, via: dice.random::<bool>().then(|| lobby(id)), chain: chain.into() }
    }

    async fn place(self, app: &App) -> Self {
        let Self { id, cart, chain, .. } = &self;
        let (path, values) = match &self.via {
            Some(via) => (format!("/orderAt/{via}"), json!([cart, id, chain])),
            None => (format!("/order/{cart}"), json!([id, chain])),
        };
        app.post(&path, values.to_string()).await.ok();
        self
    }

    async fn confirm(&self, app: &App) {
        let at = self.chain[0][1].as_str().unwrap();
        app.post(&format!("/confirm/{at}"), json!([self.id]).to_string()).await.ok();
    }

    /// Also sends the webhook that it may wait for.
    async fn see_through(self, app: &App) -> Self {
        let order = self.place(app).await;
        if order.chain[0][0] == "outsideWebhook" {
            sleep(Duration::from_secs(3)).await;
            order.confirm(app).await;
        }
        order
    }
}

impl Shop {
    async fn on(fleet: Fleet) -> Self {
        let account = fleet.account().await;
        let create = async |path, body: Value| {
            api_result(account.request(&client(), Method::POST, path).json(&body)).await.unwrap()
        };
        let kv = create("/storage/kv/namespaces", json!({"title": "orders"})).await;
        let database = create("/d1/database", json!({"name": "orders"})).await;
        create("/r2/buckets", json!({"name": "orders"})).await;
        create("/queues", json!({"queue_name": "orders"})).await;
        let objects = |name, script| json!({"type": "durable_object_namespace", "name": name, "class_name": "Cart", "script_name": script});
        let bindings = vec![
            json!({"type": "kv_namespace", "name": "KV", "namespace_id": kv["id"]}),
            json!({"type": "d1", "name": "DB", "id": database["uuid"]}),
            json!({"type": "r2_bucket", "name": "R2", "bucket_name": "orders"}),
            json!({"type": "queue", "name": "QUEUE", "queue_name": "orders"}),
            json!({"type": "service", "name": "SHOP", "service": "shop"}),
            json!({"type": "service", "name": "BOOKS", "service": "books"}),
            objects("CARTS", "shop"),
            objects("LEDGERS", "books"),
        ];
        let shop = Self { fleet, bindings };
        for name in ["shop", "books"] {
            shop.fleet.deploy(Self::script(name).object("OWN", "Cart")).await;
        }
        for name in ["shop", "books"] {
            shop.deploy(name, 0).await;
        }
        shop
    }

    fn script(name: &str) -> Script {
        Script::new(name, include_str!("chains.js")).set("compatibility_date", json!("2026-12-01"))
    }

    fn bound(&self, name: &str, version: u32) -> Script {
        self.bindings.iter().cloned().fold(Self::script(name).var("VERSION", version), Script::binding)
    }

    async fn deploy(&self, name: &str, version: u32) {
        self.fleet.deploy(self.bound(name, version)).await;
    }

    /// Orders come in at the last node, from a while before `change` until it has ended.
    async fn sell_through(&self, change: impl Future) {
        self.sell_these_through(Order::draw, change).await;
    }

    fn app(&self) -> App {
        App::new(&self.fleet.app("shop").host, vec![*self.fleet.addresses().last().unwrap()])
    }

    /// Gives the orders, all of which were confirmed.
    async fn take_orders(&self, draw: impl Fn(u32, &mut StdRng) -> Order, change: impl Future) -> Vec<Order> {
        let app = self.app();
        let seed = std::env::var("LEASEHOLD_SEED").map_or(1, |seed| seed.parse().unwrap());
        app.get_when_served("/outcomes/0").await;
        let (confirmed, has_ended) = (Cell::new(0), Cell::new(false));
        let buy = async {
            let (mut dice, mut ticks, mut ids) = (StdRng::seed_from_u64(seed), interval(ORDER_EVERY), 0..);
            let (mut placing, mut orders) = (FuturesUnordered::new(), Vec::new());
            loop {
                tokio::select! {
                    _ = ticks.tick(), if !has_ended.get() => placing.push(draw(ids.next().unwrap(), &mut dice).see_through(&app)),
                    Some(order) = placing.next() => orders.push(order),
                    else => break orders,
                }
                confirmed.set(orders.len());
            }
        };
        let change = async {
            eventually("orders are confirmed", async || (confirmed.get() >= 30).then_some(())).await;
            change.await;
            has_ended.set(true);
        };
        tokio::join!(buy, change).0
    }

    fn cuts(&self) -> Vec<String> {
        let logs = self.fleet.nodes.iter().map(|node| std::fs::read_to_string(&node.log).unwrap());
        let logs = logs.collect::<String>();
        // On a starved machine, the tidying after a call can outlast the 0.4 s for background work. No payment is that.
        let cuts = logs.lines().filter(|line| line.contains("resetting an object"));
        cuts.filter(|line| !line.contains("work=Background calls=0")).map(Into::into).collect()
    }

    async fn sell_these_through(&self, draw: impl Fn(u32, &mut StdRng) -> Order, change: impl Future) {
        self.check_paid(&self.take_orders(draw, change).await).await;
    }

    async fn check_paid(&self, orders: &[Order]) {
        let (app, cuts) = (self.app(), self.cuts());
        assert!(cuts.is_empty(), "work was cut: {cuts:#?}");
        for cart in 0..CARTS {
            let orders = || orders.iter().filter(|order| order.cart == cart);
            let outcomes = eventually("every payment has ended", async || {
                let outcomes = call(&app, format!("/outcomes/{cart}")).await;
                orders().all(|order| outcomes[order.id.to_string()] != json!([])).then_some(outcomes)
            });
            let outcomes = outcomes.await;
            orders()
                .for_each(|order| assert_eq!(outcomes[order.id.to_string()], json!(["paid"]), "{order:?}"));
        }
    }

    /// For an open bug that leaves orders unpaid, and logs that with this `cause`. Anything else still fails the test: an order
    /// that is lost, paid twice or refused otherwise than by a reset, a cut that is not logged, or one with another cause.
    async fn expect_unpaid(&self, orders: &[Order], cause: &str) {
        sleep(LONGEST_PAYMENT).await;
        let app = self.app();
        let outcomes = join_all((0..CARTS).map(|cart| call(&app, format!("/outcomes/{cart}")))).await;
        let is_unpaid = |order: &&Order| {
            let outcome = &outcomes[order.cart as usize][order.id.to_string()];
            let is_reset = |error: &Value| error.as_str().unwrap().contains("Durable Object reset because");
            match outcome.as_array().map(Vec::as_slice) {
                Some([paid]) if paid == "paid" => false,
                Some([]) => true,
                Some([error]) if is_reset(error) => true,
                _ => panic!("{order:?} ended as {outcome}"),
            }
        };
        let (unpaid, cuts) = (orders.iter().filter(is_unpaid).count(), self.cuts());
        assert!(cuts.iter().all(|cut| cut.contains(cause)), "work was cut for another cause: {cuts:#?}");
        assert!(unpaid == 0 || !cuts.is_empty(), "{unpaid} payments were dropped with no line in the log");
        assert!(unpaid < orders.len(), "no order was paid");
        expected_failure("payments were cut", async { assert!(unpaid == 0, "{unpaid} payments were cut") })
            .await;
    }
}

#[tokio::test]
async fn every_order_is_paid_through_deploys() {
    let shop = Shop::on(Fleet::start(1, 2).await).await;
    let deploys = async {
        for (version, name) in (1..).zip(["shop", "books", "shop", "shop"]) {
            shop.deploy(name, version).await;
            sleep(ORDER_EVERY * 10).await;
        }
    };
    shop.sell_through(deploys).await;
}

#[tokio::test]
async fn every_order_is_paid_through_two_drains_at_once() {
    let shop = Shop::on(Fleet::start(1, 3).await).await;
    shop.sell_through(join_all(shop.fleet.nodes[..2].iter().map(|node| node.terminate()))).await;
}

#[tokio::test]
async fn every_order_is_paid_through_two_drains_that_hold_calls() {
    let shop = Shop::on(Fleet::start_with(1, vec![Launch::holding_calls_in_moves(); 3]).await).await;
    shop.sell_through(join_all(shop.fleet.nodes[..2].iter().map(|node| node.terminate()))).await;
}

#[tokio::test]
async fn every_order_is_paid_through_deploys_during_a_drain() {
    let shop = Shop::on(Fleet::start(1, 2).await).await;
    let leaver = &shop.fleet.nodes[0];
    let deploys = async {
        for version in (1..).take_while(|_| leaver.is_running()) {
            sleep(ORDER_EVERY * 15).await;
            shop.deploy("shop", version).await;
        }
    };
    shop.sell_through(async { tokio::join!(leaver.terminate(), deploys) }).await;
}

async fn spread(fleet: &Fleet) {
    let announced = fleet.run(&["sale", "announce", "shop", "--in=1m", "--rate=10000"]).await;
    assert!(announced.status.success(), "{announced:?}");
    for node in &fleet.nodes {
        let opens = async || fleet.metric(node, "leasehold_object_opens_total").await;
        eventually("every node has objects", async || (opens().await > 1.0).then_some(())).await;
    }
}

#[tokio::test]
async fn every_order_is_paid_while_a_sale_spreads() {
    let shop = Shop::on(Fleet::steady(1, vec![Launch::default(); 3]).await).await;
    shop.sell_through(spread(&shop.fleet)).await;
}

#[tokio::test]
async fn payments_that_keep_coming_do_not_put_off_a_sale() {
    let shop = Shop::on(Fleet::steady(1, vec![Launch::default(); 3]).await).await;
    let draw = |id, _: &mut _| Order { id, cart: id % CARTS, via: None, chain: json!([["wait", 2000]]) };
    let sale = async {
        let began = Instant::now();
        spread(&shop.fleet).await;
        eprintln!("it spread in {:?}", began.elapsed());
        assert!(began.elapsed() < Duration::from_secs(15));
    };
    shop.sell_these_through(draw, sale).await;
}

#[tokio::test]
async fn a_drain_lets_an_alarm_run_that_a_payment_waits_for() {
    let shop = Shop::on(Fleet::start(1, 2).await).await;
    let chain = |id| json!([["wait", 500], ["batch", CARTS + id % 7]]);
    let draw = |id, _: &mut _| Order { id, cart: id % CARTS, via: None, chain: chain(id) };
    shop.sell_these_through(draw, shop.fleet.nodes[0].terminate()).await;
}

/// Each payment waits at its cart, or at the lobby that has brought it, for a call that no object makes. That comes from outside, which
/// a hand-over always holds, or from a service's own `waitUntil`, which passes while that service answers an awaited call.
fn confirmed_by_webhook(id: u32, dice: &mut StdRng) -> Order {
    let (cart, via) = (id % CARTS, dice.random::<bool>().then(|| lobby(id)));
    let at = via.clone().unwrap_or(cart.to_string());
    let kind = ["webhook", "outsideWebhook"].choose(dice).unwrap();
    Order { id, cart, via, chain: json!([[kind, at]]) }
}

/// The desk is of another function, and stays. It brings the cart new orders, so a hold would reserve it.
#[tokio::test]
async fn payments_that_wait_for_webhooks_at_an_object_that_brings_orders_outlast_a_deploy() {
    let shop = Shop::on(Fleet::start(1, 1).await).await;
    let app = shop.app();
    let order = |id, chain| Order { id, cart: 0, via: Some("desk".into()), chain }.place(&app);
    app.get_when_served("/outcomes/0").await;
    let mut orders = vec![order(0, json!([])).await];
    // The cut ends the reservation. A payment with nothing left to do could then finish before its cart is reset.
    let waiting = order(1, json!([["outsideWebhook", "desk"], ["wait", 2000]])).await;
    let order_then_confirm = async {
        let began = Instant::now();
        for id in 2..200 {
            let confirmed = timeout(Duration::from_secs(1), order(id, json!([]))).await.ok();
            let is_held = confirmed.is_none();
            orders.extend(confirmed);
            // A hand-over's first 2 s reserve nobody.
            if is_held && began.elapsed() > Duration::from_secs(4) {
                break;
            }
            sleep(ORDER_EVERY).await;
        }
        waiting.confirm(&app).await;
    };
    let bank = async {
        eventually("the new code runs", async || (app.get("/version").await.text() == "1").then_some(()))
            .await;
        // A call from outside begins the cart's hand-over.
        tokio::join!(call(&app, "/outcomes/0"), order_then_confirm);
    };
    tokio::join!(shop.deploy("shop", 1), bank);
    orders.push(waiting);
    shop.check_paid(&orders).await;
}

#[tokio::test]
async fn payments_that_wait_for_webhooks_outlast_a_deploy_while_orders_keep_coming() {
    let shop = Shop::on(Fleet::start(1, 2).await).await;
    shop.expect_unpaid(&shop.take_orders(confirmed_by_webhook, shop.deploy("shop", 1)).await, BY_DEPLOY)
        .await;
}

#[tokio::test]
async fn payments_that_wait_for_webhooks_outlast_a_drain_while_orders_keep_coming() {
    let shop = Shop::on(Fleet::start(1, 2).await).await;
    shop.expect_unpaid(
        &shop.take_orders(confirmed_by_webhook, shop.fleet.nodes[0].terminate()).await,
        BY_MOVE,
    )
    .await;
}

fn paid_at_a_slow_ledger(id: u32, _: &mut StdRng) -> Order {
    Order { id, cart: id % CARTS, via: None, chain: json!([["ledger", id % 3], ["wait", 6500]]) }
}

#[tokio::test]
async fn long_payments_outlast_hand_overs_that_follow_each_other() {
    let shop = Shop::on(Fleet::start(1, 2).await).await;
    let deploys = async {
        shop.deploy("shop", 1).await;
        shop.deploy("books", 1).await;
    };
    shop.sell_these_through(paid_at_a_slow_ledger, deploys).await;
}

/// The carts' time runs while the ledgers' hand-over holds their calls. Only forced ones begin at known times.
#[tokio::test]
async fn long_payments_outlast_hand_overs_that_overlap() {
    let shop = Shop::on(Fleet::start(1, 2).await).await;
    let deploy_after = async |seconds, name| {
        sleep(Duration::from_secs(seconds)).await;
        shop.fleet.deploy(shop.bound(name, 1).immediately()).await;
    };
    let deploys = join_all([deploy_after(0, "books"), deploy_after(3, "shop")]);
    shop.expect_unpaid(&shop.take_orders(paid_at_a_slow_ledger, deploys).await, BY_DEPLOY).await;
}

/// Each payment calls an object that calls another, and neither has work of its own.
#[tokio::test]
async fn a_drain_cuts_no_chain_through_objects_that_only_pass_calls_on() {
    let shop = Shop::on(Fleet::start(1, 2).await).await;
    let chain = |id| json!([["rpc", CARTS + id % 6], ["rpc", "bank"], ["wait", 1000]]);
    let draw = |id, _: &mut _| Order { id, cart: id % 6, via: None, chain: chain(id) };
    shop.sell_these_through(draw, shop.fleet.nodes[0].terminate()).await;
}
