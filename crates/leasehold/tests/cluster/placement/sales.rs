//! Announcing a sale, as an operator and as a tenant.

use super::*;

fn refused(output: std::process::Output, reason: &str) {
    assert!(!output.status.success() && printed(&output).contains(reason), "{}", printed(&output));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_announced_function_is_spread_and_warm_before_any_request() {
    let cores = cores();
    let fleet =
        with_whole_groups(cores.iter().cycle().take(3).map(|core| Launch::on_cores(&[*core])).collect())
            .await;
    let app = fleet.deploy(tallies()).await;
    succeeds(fleet.run(&["sale", "announce", "tallies", "--in=1m", "--rate=3000"]).await, "Announced");
    eventually("every node has shards, and a process each for handlers and objects", async || {
        let is_warm = fleet.nodes.iter().all(|node| node.runtimes().len() >= 2);
        (shards(&fleet).await[0] > 0 && is_warm).then_some(())
    })
    .await;
    assert_eq!(app.get_when_served("/a?count=3").await.json(), 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tenant_announces_lists_and_cancels_its_own_sales_within_its_limit() {
    let mut fleet = Fleet::start(1, 1).await;
    fleet.deploy(tallies()).await;
    let (account, binary) = (fleet.account().await, fleet.binary.clone());
    let sale = async |words: &str| {
        let mut command = tokio::process::Command::new(&binary);
        command.arg("sale").args(words.split(' ')).env("CLOUDFLARE_API_BASE_URL", &account.api_url);
        command
            .env("CLOUDFLARE_API_TOKEN", &account.api_token)
            .env("CLOUDFLARE_ACCOUNT_ID", &account.account_id);
        command.output().await.unwrap()
    };
    let listed = async || serde_json::from_str::<Value>(&succeeds(sale("list --json").await, "")).unwrap();
    let day = &(jiff::Timestamp::now() + Duration::from_hours(720)).to_string()[..10];

    for rate in [1000, 6000] {
        succeeds(sale(&format!("announce tallies --at={day}T10:00+02:00 --rate={rate}")).await, "Announced");
    }
    succeeds(sale(&format!("announce tallies --at={day}T09:00Z --rate=10000")).await, "Announced");
    let first = json!({"function": "tallies", "at": format!("{day}T08:00:00Z"), "rate": 6000});
    let overlapping = format!("announce tallies --at={day}T08:10Z --rate=5000");
    refused(sale(&overlapping).await, "11000 requests a second at one time, and it may announce 10000");
    refused(sale(&format!("announce tallies --at={day}T10:00 --rate=1")).await, "with its zone's offset");
    refused(sale("announce tallies --at=2020-01-01T10:00Z --rate=1").await, "has passed");
    refused(sale("announce tallies --in=9000h --rate=1").await, "over a year away");
    refused(sale("announce tallies --in=1h --rate=0").await, "above zero");
    refused(sale("announce nothing --in=1h --rate=1").await, "does not exist");
    succeeds(sale(&format!("cancel tallies --at={day}T11:00+02:00")).await, "10000");

    fleet.coordinators[0].kill();
    fleet.add_coordinator(Launch::default()).await.ready().await;
    fleet.status().await;
    fleet.deploy(tallies().again()).await;
    assert_eq!(listed().await, json!([first]));
    succeeds(fleet.run(&["tenant", "create", "other"]).await, "");
    assert_eq!(succeeds(fleet.run(&["sale", "list", "--json", "--tenant=other"]).await, "").trim(), "[]");
    let mut with_both = tokio::process::Command::new(&binary);
    with_both.args(["sale", "list"]).env("LEASEHOLD_CLUSTER", fleet.file());
    with_both.env("CLOUDFLARE_API_BASE_URL", &account.api_url).env("CLOUDFLARE_ACCOUNT_ID", "0".repeat(32));
    refused(with_both.output().await.unwrap(), "give --tenant NAME");

    succeeds(fleet.run(&["tenant", "limits", "dev", "--sale-rate=11000"]).await, "11000");
    succeeds(sale(&overlapping).await, "Announced");
    succeeds(sale("cancel tallies").await, "Cancelled");
    refused(sale("cancel tallies").await, "has no announced sale");
    assert_eq!(listed().await, json!([]));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_announcement_and_the_doctor_say_whether_there_is_room_at_the_measured_cost() {
    let fleet = Fleet::start(1, 1).await;
    let app = fleet.deploy(Script::new("page", "export default { fetch: () => new Response() }")).await;
    succeeds(fleet.run(&["tenant", "limits", "dev", "--sale-rate=2000000"]).await, "");
    let announce = async |when, rate| printed(&fleet.run(&["sale", "announce", "page", when, rate]).await);
    eventually("the node has said how many cores it has, and they are not full", async || {
        let said = announce("--in=1h", "--rate=1").await;
        succeeds(fleet.run(&["sale", "cancel", "page"]).await, "");
        (said.contains("There is room") && said.contains("is assumed")).then_some(())
    })
    .await;

    // Twice what one hour needs, since the hour may turn.
    for _ in 0..100 {
        join_all((0..20).map(|_| app.get_when_served("/"))).await;
    }
    assert!(announce("--in=9h", "--rate=900000").await.contains("NO ROOM"));
    eventually("the requests are counted", async || {
        succeeds(fleet.run(&["usage"]).await, "");
        let said = printed(&fleet.run(&["sale", "list"]).await);
        said.contains("as measured on").then_some(())
    })
    .await;
    let beside = announce("--in=9h 5m", "--rate=1").await;
    assert!(beside.contains("NO ROOM") && beside.contains("other sales need"), "{beside}");
    assert!(!announce("--in=5h", "--rate=1").await.contains("other sales"));
    let advice = printed(&fleet.run(&["doctor"]).await);
    assert!(advice.contains("tenant dev: There is NO ROOM") && advice.contains("add nodes"), "{advice}");
}
