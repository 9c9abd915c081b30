//! Hyperdrive with real servers and drivers. The scenarios are in `postgres` and `mysql` of tests/apps.

mod changes;
mod keepers;
mod turns;

use std::time::{Duration, Instant};

use futures::{FutureExt, future::join_all};
use leasehold_testbed::{
    App, Database, Fleet, Launch, Reply, Script, Treatment, client, eventually, own_ip, reqwest::Method,
    succeeds, tools,
};
use serde_json::{Value, json};

const CONFIGS: &str = "/hyperdrive/configs";

struct Shop {
    fleet: Fleet,
    app: App,
    database: Database,
}

fn config(scheme: &str, host: impl ToString) -> Value {
    let (host, password) = (host.to_string(), Database::PASSWORD);
    let origin =
        json!({ "scheme": scheme, "host": host, "database": "shop", "user": "shop", "password": password });
    json!({ "name": "shop", "origin": origin })
}

async fn ask(fleet: &Fleet, method: Method, path: &str, body: &Value) -> Reply {
    Reply::to(fleet.account().await.request(&client(), method, path).json(body)).await
}

impl Shop {
    /// Three nodes that trust the database, and a config with the usual limit.
    async fn open(scheme: &str) -> Self {
        Self::open_with(scheme, Launch::direct(), 3).await
    }

    async fn open_with(server: &str, launch: Launch, nodes: usize) -> Self {
        let host = own_ip();
        let (scheme, database) = match server {
            "mysql" => ("mysql", Database::mysql(host, 100, false).await),
            "mysql, as its admin" => ("mysql", Database::mysql(host, 100, true).await),
            "mariadb" => ("mysql", Database::mariadb(host, 100).await),
            _ => ("postgres", Database::postgres(host, 100).await),
        };
        let launch = Launch { outside: Some(host), ..launch };
        let launch = launch.env("LEASEHOLD_OUTBOUND_CA", database.certificate().display());
        let fleet = Fleet::start_with(1, vec![launch; nodes]).await;
        ask(&fleet, Method::POST, CONFIGS, &config(scheme, host)).await.ok();
        let project = tools::repository("crates/leasehold/tests/apps").join(scheme);
        succeeds(fleet.run(&["deploy", project.to_str().unwrap()]).await, "");
        let app = fleet.app(scheme);
        app.get("/setUp").await.ok();
        Self { fleet, app, database }
    }

    async fn limit(&self, connections: u32) {
        let change = json!({ "origin_connection_limit": connections });
        ask(&self.fleet, Method::PATCH, &format!("{CONFIGS}/shop"), &change).await.ok();
    }

    async fn until_locked(&self) {
        let is_locked = async || (self.app.get("/locks").await.ok().json() == 1).then_some(());
        eventually("a session holds its lock", is_locked).await;
    }

    async fn sell(&self, seats: std::ops::Range<usize>) -> Vec<Value> {
        let sold = seats.end / 10 * 9;
        let answers = join_all(
            seats.map(async |seat| self.app.via(seat % 3).get(&format!("/buy/{seat}")).await.ok().json()),
        )
        .await;
        assert_eq!(self.app.get("/sold").await.ok().json(), sold);
        answers
    }

    /// With one connection, every session gets the one that the last has left.
    async fn run_on_one_connection(&self, scenarios: &[&str]) {
        self.limit(1).await;
        for node in 0..2 {
            for scenario in scenarios {
                self.app.via(node).get(&format!("/{scenario}")).await.ok();
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_thousand_buyers_share_the_connections_of_postgres_and_go_on_when_its_keeper_dies() {
    let shop = Shop::open("postgres").await;
    shop.sell(0..1000).await;
    let connections = shop.app.get("/connections").await.ok().json().as_u64().unwrap();
    assert!((2..=60).contains(&connections), "{connections}");
    // More than the database allows.
    shop.limit(500).await;
    shop.sell(1000..1300).await;

    // Unless the last node is the keeper, one of these is.
    shop.fleet.nodes[..2].iter().for_each(|node| node.destroy());
    assert_eq!(shop.app.via(2).get_when_served("/sold").await.json(), 1170);
    shop.app.via(2).get("/buy/2000").await.ok();
}

#[tokio::test(flavor = "multi_thread")]
async fn no_session_waits_for_a_frozen_keeper_and_no_frozen_caller_keeps_its_locks() {
    let shop = Shop::open("postgres").await;
    let hold =
        |node| tokio::spawn(Reply::try_to(shop.app.via(node).request(Method::GET, &format!("/hold/{node}"))));
    let [_, _, survivor] = [0, 1, 2].map(hold);
    let has_locks =
        async |count: u32| (shop.app.via(2).get_when_served("/locks").await.json() == count).then_some(());
    eventually("each node holds a lock", async || has_locks(3).await).await;
    shop.fleet.nodes[..2].iter().for_each(|node| node.pause());
    let began = Instant::now();
    // Which of these comes depends on where the pool is.
    tokio::select! {
        cut = survivor => assert!(cut.unwrap().unwrap().text().contains("Connection terminated")),
        () = eventually("the frozen nodes' locks are free", async || has_locks(1).await) => println!("The keeper lives"),
    }
    println!("It took {:?}", began.elapsed());
}

#[tokio::test(flavor = "multi_thread")]
async fn no_postgres_session_meets_what_another_left() {
    let shop = Shop::open("postgres").await;
    shop.run_on_one_connection(&[
        "state",
        "seed",
        "leaving",
        "pipelines",
        "large",
        "copy",
        "cancel",
        "credentials",
    ])
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_query_whose_client_has_left_counts_until_it_ends() {
    let shop = Shop::open("postgres").await;
    shop.limit(1).await;
    shop.app.get("/abandon").await.ok();
    assert!(shop.app.get("/locks").await.text().contains("none of the 1 connections"));
    let locks = async || Some(shop.app.get("/locks").await).filter(|reply| reply.status == 200);
    assert_eq!(eventually("the connection is free", locks).await.json(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_thousand_buyers_share_the_connections_of_mysql_and_none_meets_what_another_left() {
    let shop = Shop::open("mysql").await;
    let connections = shop.sell(0..1000).await.iter().filter_map(Value::as_u64).max().unwrap();
    assert!((2..=60).contains(&connections), "{connections}");
    shop.run_on_one_connection(&["state", "large"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_config_is_saved_only_if_the_tenant_may_reach_its_database_and_can_log_in() {
    let fleet = Fleet::start(1, 1).await;
    let _database = Database::postgres(fleet.outside, 10).await;
    let private = tokio::net::TcpListener::bind((own_ip(), 5432)).await.unwrap();
    let checked = config("postgres", fleet.outside);
    let mut good = checked.clone();
    good["mtls"] = json!({ "sslmode": "require" });
    let with = |field: &str, value: Value| {
        let mut config = good.clone();
        config["origin"][field] = value;
        config
    };
    for (config, why) in [
        (checked, "--outbound-ca"),
        (with("host", json!(private.local_addr().unwrap().ip())), "--allow-outbound"),
        (with("password", json!("guess")), "password authentication failed"),
        (with("database", json!("none")), "does not exist"),
        (with("user", json!("shop\0options")), "no NUL"),
        (with("password", Value::Null), "needs a password"),
        (with("service_id", json!("a")), "Workers VPC"),
    ] {
        let refusal = ask(&fleet, Method::POST, CONFIGS, &config).await;
        assert!(refusal.status == 400 && refusal.text().contains(why), "{}", refusal.text());
    }
    assert!(private.accept().now_or_never().is_none());
    assert_eq!(ask(&fleet, Method::GET, CONFIGS, &Value::Null).await.json()["result"], json!([]));
    assert!(!ask(&fleet, Method::POST, CONFIGS, &good).await.ok().text().contains("sesame"));

    // What an object says to its database waits for the object's writes.
    let code = "import { read, write } from './probe.js';
        export class Till {
          constructor(ctx, env) { Object.assign(this, { ctx, env }); }
          async fetch({ url }) {
            const mark = url.split('/').pop();
            this.ctx.storage.kv.put(mark, true);
            return new Response(await write(this.env, mark));
          }
        }
        export default { fetch: async (request, env) => request.method === 'POST'
          ? env.TILLS.getByName('a').fetch(request) : Response.json(await read(env, 'late')) }";
    let probe = include_str!("../../../../services/src/hyperdrive/conformance.js");
    let script = Script::new("till", code).module("probe.js", probe).object("TILLS", "Till");
    let app = fleet.deploy(script.binding(json!({ "type": "hyperdrive", "name": "IT", "id": "shop" }))).await;
    app.post("/early", "").await.ok();
    let (delay, began) = (Duration::from_millis(700), Instant::now());
    let node = fleet.nodes[0].ip;
    fleet
        .store
        .treat(move |it| if it.sender == node { Treatment::DelayRequest(delay) } else { Treatment::Pass });
    let is_seen = async || (app.get("/").await.ok().json() == true).then(|| began.elapsed());
    let (_, waited) = tokio::join!(app.post("/late", ""), eventually("the database has it", is_seen));
    assert!(waited >= delay, "{waited:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_driver_reads_and_writes_json_on_mariadb_and_on_mysql() {
    for server in ["mariadb", "mysql"] {
        let shop = Shop::open(server).await;
        for node in 0..3 {
            let carts = shop.app.via(node).get("/carts").await.ok().json();
            assert_eq!(carts, json!([{"seats": 2}, {"seats": 3}]), "{server}");
        }
    }
}

/// Servers put a length before that text, which a driver expects only if it is offered session tracking.
#[tokio::test(flavor = "multi_thread")]
async fn a_mysql_result_has_its_info_unchanged() {
    for server in ["mariadb", "mysql"] {
        let shop = Shop::open_with(server, Launch::direct(), 1).await;
        let info = shop.app.get("/info").await.ok().json();
        assert_eq!(info, "Rows matched: 0  Changed: 0  Warnings: 0", "{server}");
    }
}
