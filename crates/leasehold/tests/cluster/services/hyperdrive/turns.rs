//! MySQL sessions that take turns on few connections.

use futures::future::join_all;
use leasehold_testbed::{Launch, expected_failure};

use super::Shop;

async fn with_reuse(server: &str) -> Shop {
    let server = if server == "mysql" { "mysql, as its admin" } else { server };
    let shop = Shop::open_with(server, Launch::direct(), 1).await;
    shop.app.get("/plainLogIns").await.ok();
    shop
}

#[tokio::test(flavor = "multi_thread")]
async fn requests_that_each_want_a_second_mysql_connection_are_all_answered() {
    let shop = with_reuse("mysql").await;
    shop.limit(3).await;
    for way in ["query", "execute", "set"] {
        join_all([(); 12].map(async |()| shop.app.get(&format!("/page/{way}")).await.ok())).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_mysql_session_takes_its_statements_settings_and_last_id_to_its_next_connection() {
    for shop in [with_reuse("mariadb").await, Shop::open_with("mysql", Launch::direct(), 1).await] {
        shop.limit(1).await;
        let refusal = shop.app.get("/turns").await.ok().text();
        assert!(refusal.contains("has been lent to another client"), "{refusal}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn lastval_gives_what_a_default_drew_on_an_earlier_connection() {
    let shop = with_reuse("mariadb").await;
    shop.limit(1).await;
    let answers = shop.app.get("/drawn").await.ok().json();
    let (drawn, told) = (&answers[0], &answers[1]);
    assert!(drawn == 1 && (told == drawn || told == "refused" || told.is_null()), "{answers}");
    expected_failure("gave NULL", async { assert!(!told.is_null(), "it gave NULL") }).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_mysql_connection_is_reused_and_is_as_good_as_new() {
    for server in ["mariadb", "mysql"] {
        let shop = with_reuse(server).await;
        shop.limit(1).await;
        let first = shop.app.get("/traces").await.ok().json();
        for _ in 0..3 {
            assert_eq!(shop.app.get("/traces").await.ok().json(), first, "{server}");
        }
        shop.app.get("/state").await.ok();
    }
}
