//! `leasehold status`, `object` and `doctor`, and the web console in a real browser.

mod console;
mod outages;
mod timers;

use std::time::Duration;

use leasehold_testbed::{
    App, Cluster, Fleet, Launch, Minio, Reply, Script, Trial, client, eventually, fails, printed, succeeds,
    tools,
};
use serde_json::{Value, json};
use tokio::process::Command;

const ROOMS: &str = "
import { DurableObject } from 'cloudflare:workers';
export class Room extends DurableObject {
  async say() {
    await this.ctx.storage.put('said', Date.now());
    await this.ctx.storage.setAlarm(4102444800000);
    return this.ctx.id.toString();
  }
  alarm() {}
}
export default { fetch: async (request, env) => new Response(await env.ROOMS.getByName(await request.text()).say()) };";

fn chat() -> Script {
    Script::new("chat", ROOMS).object("ROOMS", "Room")
}

async fn json_of(cluster: &Cluster, arguments: &[&str]) -> Option<Value> {
    serde_json::from_slice(&cluster.run(&[arguments, &["--json"]].concat()).await.stdout).ok()
}

#[tokio::test]
async fn status_and_object_follow_a_failover() {
    let cluster = Cluster::start(3).await;
    let id = cluster.deploy(chat()).await.post("/", "lobby").await.ok().text();
    let locate =
        async |name| json_of(&cluster, &["object", "--namespace", "chat/Room", "--name", name]).await;
    let before = locate("lobby").await.unwrap();
    assert_eq!(
        (&before["id"], &before["name"], &before["open"]),
        (&json!(id), &json!("lobby"), &json!(true))
    );
    assert_eq!(before["alarm_ms"], 4_102_444_800_000_u64);
    assert!(before["size_bytes"].as_u64() >= Some(4096));
    assert_eq!(locate("attic").await.unwrap()["stored"], false);

    let status = json_of(&cluster, &["status"]).await.unwrap();
    let nodes = status["nodes"].as_array().unwrap();
    assert_eq!(
        nodes.iter().map(|node| node["shards"].as_u64().unwrap()).sum::<u64>(),
        u64::from(leasehold_model::GroupId::SHARDS)
    );
    let owner = nodes.iter().position(|node| node["name"] == before["node"]).unwrap();
    cluster.node(owner).destroy();
    let after = eventually("it has a new owner", async || locate("lobby").await).await;
    assert!(after["node"] != before["node"] && after["epoch"].as_u64() > before["epoch"].as_u64(), "{after}");
    assert_eq!((&after["size_bytes"], &after["open"]), (&before["size_bytes"], &json!(false)));
    let table = printed(&cluster.run(&["status"]).await);
    assert_eq!(table.matches("serving").count(), 2, "{table}");
    assert!(table.contains(&format!("Dead         {},", before["node"].as_str().unwrap())), "{table}");
    assert!(table.contains(&format!("{} failed over", nodes[owner]["shards"])), "{table}");

    cluster.coordinators.iter().for_each(|coordinator| coordinator.kill());
    fails(cluster.run(&["status"]).await, "no coordinator answers");
}

#[tokio::test]
async fn the_doctor_names_what_is_wrong_and_how_to_fix_it() {
    let cluster = Cluster::start(2).await;
    let healthy = cluster.run(&["doctor"]).await;
    assert!(healthy.status.success(), "{}", printed(&healthy));
    for check in ["honours conditional puts", "run sandboxed", "open files", "reached 1 of 1"] {
        assert_eq!(printed(&healthy).matches(check).count(), 2, "{}", printed(&healthy));
    }

    // With no coordinator, nobody takes the dead node off the map.
    cluster.coordinators.iter().for_each(|coordinator| coordinator.kill());
    cluster.node(1).kill();
    let findings = json_of(&cluster, &["doctor"]).await.unwrap();
    let failed = findings
        .as_array()
        .unwrap()
        .iter()
        .filter(|finding| finding["verdict"] == "failure" && finding["fix"].is_string());
    assert_eq!(Vec::from_iter(failed.map(|finding| &finding["subject"])), ["coordinator", "peers", "node"]);
}

#[tokio::test]
async fn the_doctor_examines_a_machine_before_it_joins() {
    let minio = Minio::start().await;
    let doctor = async |bucket: &str| {
        Command::new(tools::leasehold())
            .args(["doctor", "--bucket", bucket])
            .envs(minio.variables())
            .output()
            .await
            .unwrap()
    };
    succeeds(doctor(&minio.url()).await, "run sandboxed");
    fails(doctor("s3://missing/cluster").await, "To fix:");
}

#[tokio::test]
async fn the_alerts_fire_for_what_is_sick() {
    let cases = tools::repository("crates/console/tests/alerts.yml");
    let output = Command::new(tools::promtool()).args(["test", "rules"]).arg(cases).output().await.unwrap();
    assert!(output.status.success(), "{}", printed(&output));
}

#[tokio::test]
async fn the_alerts_name_metrics_that_exist() {
    let fleet = Fleet::start(1, 1).await;
    fleet.deploy(chat()).await.post("/", "lobby").await.ok();
    let rules = std::fs::read_to_string(tools::repository("packaging/alerts.yml")).unwrap();
    let words = rules.split(|c: char| !c.is_ascii_alphanumeric() && c != '_');
    let names = Vec::from_iter(words.filter(|word| word.starts_with("leasehold_")));
    eventually("every metric in the rules is exported", async || {
        let mut exported = String::new();
        for member in fleet.nodes.iter().chain(&fleet.coordinators) {
            exported += &fleet.metrics(member).await;
        }
        names.iter().all(|name| exported.contains(name)).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_tenants_requests_and_cpu_time_are_counted_under_its_name() {
    let fleet = Fleet::start(1, 1).await;
    let code = "export default { fetch() {
        let x = 1;
        for (let i = 0; i < 3e8; i++) x = Math.imul(x, 31) + 7 | 0;
        return new Response(x);
    } }";
    let account = fleet.operator().tenant(&client(), "acme", None).await.unwrap();
    account.upload(&client(), &Script::new("busy", code)).await.unwrap();
    App::new("busy.acme.localhost", fleet.addresses()).get("/").await.ok();
    let node = &fleet.nodes[0];
    let used = node.runtimes().into_iter().map(|process| process.cpu_seconds()).sum::<f64>();
    let counted = async || {
        let text = fleet.metrics(node).await;
        let figure =
            |name: &str| text.lines().find_map(|line| line.strip_prefix(name)?.trim().parse::<f64>().ok());
        assert_eq!(figure(r#"leasehold_requests_total{tenant="acme",outcome="ok"}"#), Some(1.0));
        let seconds = figure(r#"leasehold_runtime_cpu_microseconds_total{tenant="acme"}"#)? / 1e6;
        (seconds > 0.9 * used).then_some(seconds)
    };
    // The deploy's check had a process too.
    let seconds = eventually("its CPU time is counted", counted).await;
    assert!(used > 0.1 && seconds < used + 1.0, "{seconds} s for {used} s");
}

/// Leaves screenshots in `target/tmp/console`.
#[tokio::test(flavor = "multi_thread")]
async fn the_console_shows_a_failover() {
    let launch = |region| Launch::default().env("LEASEHOLD_REGION", region);
    let regions = ["dublin", "dublin", "oregon", "oregon", "tokyo", "tokyo"];
    let fleet = Fleet::start_with(2, regions.map(launch).into()).await;
    let operator = fleet.operator();
    operator.tenant(&client(), "dev", Some("dublin")).await.unwrap();
    for (tenant, region) in [("globex", "oregon"), ("initech", "tokyo")] {
        operator
            .tenant(&client(), tenant, Some(region))
            .await
            .unwrap()
            .upload(&client(), &chat())
            .await
            .unwrap();
    }
    let trial = Trial::on(fleet, 300.0).await;
    let owner = usize::from(trial.fleet.shards_of(&trial.fleet.nodes[0]).await == Some(0));
    let (victim, watcher) = (&trial.fleet.nodes[owner], &trial.fleet.nodes[5]);
    trial.shun(victim.address).await;

    let url = format!("http://{}", watcher.admin);
    for path in
        ["status", "figures", "deployments", "deployments/dev/tickets", "known-tenants", "roster", "checkup"]
    {
        assert_eq!(Reply::to(client().get(format!("{url}/client/v4/operator/{path}"))).await.status, 401);
    }
    let markup = "<img src=x onerror=alert(1)>";
    let chatter = async {
        let app = App::new("chat.globex.localhost", vec![watcher.address]);
        loop {
            app.post("/", markup).await;
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    let settings = json!({ "victim": { "name": format!("node{owner}") }, "markup": markup });
    tokio::select! {
        () = console::browse("browser.js", &trial.fleet, watcher, settings, async |_| victim.kill()) => {}
        () = chatter => {}
    }
}
