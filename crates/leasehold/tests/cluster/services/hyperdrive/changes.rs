//! Sessions that stay open while their database's tables or their config change.

use leasehold_testbed::{Launch, Reply, eventually, reqwest::Method};
use serde_json::{Value, json};

use super::{CONFIGS, Shop, ask};

impl Shop {
    async fn move_to(&self, database: &str) {
        let change = json!({ "origin": { "database": database } });
        ask(&self.fleet, Method::PATCH, &format!("{CONFIGS}/shop"), &change).await.ok();
    }

    /// Runs queries in one of an object's MySQL sessions.
    async fn till(&self, session: &str, queries: &[&str]) -> Reply {
        self.app.get(&format!("/till/{session}/{}", queries.join("/").replace('?', "%3F"))).await
    }

    async fn shown(&self, session: &str, what: &str) -> Value {
        let rows = self.till(session, &[&format!("select {what}")]).await.ok().json();
        serde_json::from_str::<Value>(rows.as_str().unwrap()).unwrap()[0][0].take()
    }
}

/// One for each form of answer.
const ALL_FORMS: [&str; 5] =
    ["do 1", "select 1; do 2; select ''", "select ?", "do ?", "select 1 where false"];

#[tokio::test(flavor = "multi_thread")]
async fn after_a_migration_prepared_statements_give_what_a_direct_connection_gives() {
    let shop = Shop::open("postgres").await;
    let url = shop.database.plain_url().replace('%', "%25").replace('/', "%2F");
    shop.app.get(&format!("/migrations/{url}")).await.ok();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_named_fetch_has_the_columns_of_its_cursor() {
    let shop = Shop::open_with("postgres", Launch::direct(), 1).await;
    assert_eq!(shop.app.get("/pages").await.ok().json(), json!([{"seat": 7}, {"guest": "Ann", "nights": 2}]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_statement_whose_parse_failed_does_not_exist() {
    let shop = Shop::open("postgres").await;
    assert_eq!(shop.app.get("/failedParse").await.ok().json(), json!(["42P01", "26000", "1", 1]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_postgres_session_that_is_never_idle_follows_its_config() {
    let shop = Shop::open("postgres").await;
    let change = async {
        shop.until_locked().await;
        shop.move_to("postgres").await;
    };
    tokio::join!(shop.app.get("/busy"), change).0.ok();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_mysql_session_ends_its_transaction_and_begins_none_in_the_old_database() {
    let shop = Shop::open("mysql").await;
    shop.till("open", &["begin", "insert into sold values (1, 'Ann')"]).await.ok();
    shop.till("idle", &ALL_FORMS).await.ok();
    shop.limit(10).await;
    assert_eq!(shop.shown("idle", "database()").await, "shop");

    shop.move_to("information_schema").await;
    assert_eq!(shop.till("idle", &["insert into sold values (2, 'Bob')"]).await.status, 500);
    shop.till("open", &ALL_FORMS).await.ok();
    assert_eq!(shop.till("open", &["commit", "insert into sold values (3, 'Cy')"]).await.status, 500);
    assert_eq!(shop.shown("new", "database()").await, "information_schema");
    assert_eq!(shop.shown("new", "group_concat(buyer) from shop.sold").await, "Ann");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_postgres_session_that_chains_its_transactions_follows_its_config() {
    let shop = Shop::open("postgres").await;
    let chain = async |link: &str, database: &str| {
        shop.move_to("shop").await;
        eventually("no lock is left", async || (shop.app.get("/locks").await.ok().json() == 0).then_some(()))
            .await;
        let change = async {
            shop.until_locked().await;
            shop.move_to(database).await;
        };
        let path = format!("/chain/{link}");
        tokio::join!(shop.app.get(&path), change).0.ok().json()
    };
    assert_eq!(chain("commit and chain", "shop").await, "shop");
    assert_eq!(chain("rollback to a", "postgres").await, "shop");
    for link in ["commit and chain", "rollback and chain", "end; begin", "rollback; begin"] {
        assert_eq!(chain(link, "postgres").await, "closed", "{link}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_mysql_session_that_chains_its_transactions_follows_its_config() {
    let shop = Shop::open("mysql").await;
    let links = ["commit and chain", "rollback and chain", "begin", "start transaction", "commit"];
    for link in links {
        shop.till(link, &["set completion_type = 'chain'", "begin"]).await.ok();
    }
    shop.limit(10).await;
    for link in links {
        shop.till(link, &[link, "do 1"]).await.ok();
    }
    shop.move_to("information_schema").await;
    for link in links {
        shop.till(link, &["do 1", link]).await.ok();
        assert_eq!(shop.till(link, &["do 1"]).await.status, 500, "{link}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_postgres_message_runs_no_second_transaction_in_the_old_database() {
    let shop = Shop::open("postgres").await;
    for form in ["simple", "batch"] {
        for (database, told) in [("shop", "shop"), ("postgres", "closed")] {
            shop.move_to("shop").await;
            eventually("no lock is left", async || {
                (shop.app.get("/locks").await.ok().json() == 0).then_some(())
            })
            .await;
            let change = async {
                shop.until_locked().await;
                shop.move_to(database).await;
            };
            let path = format!("/twoAtOnce/{form}");
            assert_eq!(tokio::join!(shop.app.get(&path), change).0.ok().json(), told, "{form}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_mysql_message_runs_no_second_transaction_in_the_old_database() {
    let shop = Shop::open("mysql").await;
    let messages = ["commit; insert into sold values (1, 'Ann'); commit", "truncate sold"];
    for message in messages {
        shop.till(message, &["begin"]).await.ok();
    }
    shop.limit(10).await;
    for message in messages {
        shop.till(message, &[message, "begin"]).await.ok();
    }
    shop.till("other", &["insert into sold values (2, 'Bob')"]).await.ok();
    shop.move_to("information_schema").await;
    for message in messages {
        assert_eq!(shop.till(message, &[message]).await.status, 500, "{message}");
    }
    assert_eq!(shop.shown("new", "group_concat(buyer) from shop.sold").await, "Bob");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_forgotten_mysql_session_gives_way_unless_it_holds_a_transaction_or_a_lock() {
    let shop = Shop::open("mysql").await;
    shop.till("open", &["begin", "insert into sold values (1, 'Ann')"]).await.ok();
    shop.till("locking", &["do get_lock('it', 0)"]).await.ok();
    shop.till("forgotten", &ALL_FORMS).await.ok();
    shop.till("forgotten", &["create temporary table mine (n int)"]).await.ok();
    // The sessions from before the change count toward the new limit.
    shop.limit(3).await;
    assert_eq!(shop.shown("new", "is_free_lock('it')").await, 0);
    assert_eq!(shop.till("forgotten", &["do 1"]).await.status, 500);
    shop.till("open", &["commit"]).await.ok();
}
