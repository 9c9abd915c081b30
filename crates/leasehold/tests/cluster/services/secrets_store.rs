//! Secrets Store. Wrangler's commands are in `wrangler::secrets_store`.

use leasehold_testbed::{
    Account, Cluster, Fleet, Reply, Script, api_result, client, eventually, reqwest::Method,
};
use serde_json::{Value, json};

const SECRETS: &str = "/secrets_store/stores/keys/secrets";

async fn ask(account: &Account, method: Method, path: &str, body: Value) -> Reply {
    Reply::to(account.request(&client(), method, path).json(&body)).await
}

fn secrets<'a>(named: impl IntoIterator<Item = (&'a str, &'a str)>) -> Value {
    let secret = |(name, value)| json!({ "name": name, "value": value, "scopes": ["access", " workers"] });
    named.into_iter().map(secret).collect()
}

/// Creates the store `keys`, with these names and values.
pub async fn stock(account: &Account, named: &[(&str, &str)]) {
    ask(account, Method::POST, "/secrets_store/stores", json!({ "name": "keys" })).await.ok();
    ask(account, Method::POST, SECRETS, secrets(named.iter().copied())).await.ok();
}

fn reader(secret: &str) -> Script {
    Script::new("shop", "export default { fetch: async (_, env) => new Response(await env.KEY.get()) }")
        .binding(json!({ "type": "secrets_store_secret", "name": "KEY", "store_id": "keys", "secret_name": secret }))
}

#[tokio::test(flavor = "multi_thread")]
async fn every_node_has_a_confirmed_value_at_once_and_keeps_it_while_the_store_has_no_owner() {
    let mut fleet = Fleet::start(1, 3).await;
    let account = fleet.account().await;
    stock(&account, &[("pay", "plain-to-see")]).await;
    let app = fleet.deploy(reader("pay")).await;
    let rotate = async |account: &Account, value: &str| {
        ask(account, Method::PATCH, &format!("{SECRETS}/pay"), json!({ "value": value })).await
    };
    for value in ["1", "2", "3"] {
        rotate(&account, value).await.ok();
        for node in 0..3 {
            assert_eq!(app.via(node).get("/").await.ok().text(), value);
        }
    }

    // With no coordinator there is no heir. Whichever node owns the store is frozen in its turn.
    fleet.coordinators[0].destroy();
    for (index, node) in fleet.nodes.iter().enumerate() {
        node.process.pause();
        tokio::time::sleep(std::time::Duration::from_millis(1100)).await;
        assert_eq!(app.via((index + 1) % 3).get("/").await.ok().text(), "3");
        node.process.resume();
    }
    fleet.replenish(1, 3).await;
    let is_rotated = async || rotate(&account, "4").await.status.is_success().then_some(());
    eventually("the secret can be changed again", is_rotated).await;
    for node in 0..3 {
        assert_eq!(app.via(node).get_when_served("/").await.text(), "4");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn values_are_sealed_and_a_token_for_one_function_binds_no_further_secret() {
    let fleet = Fleet::start(1, 1).await;
    let account = fleet.account().await;
    stock(&account, &[("pay", "plain-to-see"), ("payroll", "plain-to-see")]).await;
    fleet.deploy(reader("pay")).await;

    let mint = client().put(format!("{}/operator/tenants/dev/tokens/ci", account.api_url));
    let mint = mint.bearer_auth(&account.api_token).json(&json!({ "function": "shop" }));
    let api_token = api_result(mint).await.unwrap()["token"].as_str().unwrap().into();
    let pipeline = Account { api_token, ..account.clone() };
    pipeline.upload(&client(), &reader("pay")).await.unwrap();
    let refusal = pipeline.upload(&client(), &reader("payroll")).await.unwrap_err();
    assert!(format!("{refusal:#}").contains("add or widen the binding"), "{refusal:#}");
    assert_eq!(ask(&pipeline, Method::DELETE, &format!("{SECRETS}/pay"), Value::Null).await.status, 403);

    let out = leasehold_testbed::Scratch::with_files(&[]);
    let export = ["export", out.path().to_str().unwrap(), "--tenant", "dev", "--namespace", "keys"];
    leasehold_testbed::succeeds(crate::data::backups::offline(&fleet.minio, &export).await, "1 object");
    let has = |text| std::process::Command::new("grep").args(["-rq", text]).arg(out.path()).status().unwrap();
    assert_eq!(["payroll", "plain-to-see"].map(|text| has(text).code()), [Some(0), Some(1)]);
}

#[tokio::test]
async fn a_request_past_a_limit_creates_none_of_its_secrets() {
    let cluster = Cluster::start(1).await;
    let account = crate::tenants::create_tenant(&cluster, "acme").await;
    let (longest, numbers) = ("é".repeat(32 << 10), Vec::from_iter((1..1000).map(|it| it.to_string())));
    stock(&account, &[("pay", &longest)]).await;
    let many = Vec::from_iter(numbers.iter().map(|name| (&**name, "x")));
    for (named, why) in [
        (vec![("long", &*format!("{longest}!"))], "65536 bytes"),
        (vec![("two words", "x")], "no spaces"),
        (vec![("pay", "x")], "already exists"),
        (vec![("fine", "twice")], "already exists"),
        (many.clone(), "1000 secrets"),
    ] {
        let reply =
            ask(&account, Method::POST, SECRETS, secrets([("fine", "x")].into_iter().chain(named))).await;
        assert!(reply.status == 400 && reply.text().contains(why), "{}", reply.text());
    }
    ask(&account, Method::POST, SECRETS, secrets(many)).await.ok();
    let last =
        ask(&account, Method::GET, &format!("{SECRETS}?per_page=10&page=100"), Value::Null).await.ok().json();
    assert_eq!(
        [&last["result_info"]["total_count"], &last["result"][9]["name"]],
        [&json!(1000), &json!("pay")]
    );
}
