//! The cluster's secret is rotated as the manual says, under load.

use leasehold_testbed::{
    Account, Fleet, Launch, Reply, Script, Trial, api_result, client, fails, reqwest::Method, succeeds,
};
use serde_json::json;

use crate::{data::backups::offline, wrangler::answering};

const NEW: &str = "a secret that is new, and long enough";

fn accepting(other: &str) -> Launch {
    Launch::default().env("LEASEHOLD_OTHER_SECRET", other)
}

/// A function that answers with its name, which it has as a secret.
fn keeping(name: &str) -> Script {
    Script::new(name, &answering("env.KEY"))
        .binding(json!({ "type": "secret_text", "name": "KEY", "text": name }))
}

async fn assert_kept(fleet: &Fleet, names: &[String]) {
    for (node, name) in (0..fleet.addresses().len()).flat_map(|node| names.iter().map(move |it| (node, it))) {
        assert_eq!(fleet.app(name).via(node).get("/").await.ok().text(), *name);
    }
}

/// Each new node encrypts a function, which all must open.
async fn roll(trial: &mut Trial, own: &'static str, other: &str, names: &mut Vec<String>) {
    trial.note("a roll begins");
    trial.fleet.secret = own;
    for node in trial.fleet.nodes.len() - 3..trial.fleet.nodes.len() {
        trial.shun(trial.fleet.nodes[node].address).await;
        trial.fleet.nodes[node].terminate().await;
        trial.fleet.add_node(accepting(other)).await.ready().await;
        trial.send_to(&trial.fleet.addresses());
        trial.fleet.deploy(keeping(names.push_mut(format!("after-{node}")))).await;
        assert_kept(&trial.fleet, &names[names.len() - 1..]).await;
    }
    for coordinator in trial.fleet.coordinators.len() - 2..trial.fleet.coordinators.len() {
        trial.fleet.coordinators[coordinator].terminate().await;
        trial.fleet.add_coordinator(accepting(other)).await.ready().await;
        trial.run_for(1.0).await;
    }
}

/// What the operator's token opens, and a grant that it asks for.
async fn credentials(fleet: &Fleet) -> [String; 2] {
    let Account { api_url, api_token, .. } = fleet.account().await;
    let grant = client().post(format!("{api_url}/operator/tenants/dev/grants")).bearer_auth(&api_token);
    [api_result(grant).await.unwrap()["token"].as_str().unwrap().into(), api_token]
}

async fn assert_answered(fleet: &Fleet, tokens: &[String], status: u16) {
    for api_token in tokens.iter().cloned() {
        let account = Account { api_token, ..fleet.account().await };
        assert_eq!(
            Reply::to(account.request(&client(), Method::GET, "/workers/scripts")).await.status,
            status
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_secret_is_rotated_in_three_rolls_and_all_that_it_sealed_still_opens() {
    let fleet = Fleet::steady(2, vec![Launch::default(); 3]).await;
    let (old, place, mut names) = (fleet.secret, fleet.minio.add_bucket("backups"), vec!["first".to_owned()]);
    fleet.deploy(keeping("first")).await;
    succeeds(offline(&fleet.minio, &["backup", &place, "--secret", old]).await, "Backup 1");
    let tokens = credentials(&fleet).await;

    let mut trial = Trial::on(fleet, 200.0).await;
    let from = trial.second();
    roll(&mut trial, old, NEW, &mut names).await;
    roll(&mut trial, NEW, old, &mut names).await;
    assert_answered(&trial.fleet, &tokens, 200).await;
    roll(&mut trial, NEW, "", &mut names).await;
    assert_answered(&trial.fleet, &tokens, 401).await;

    let late = trial.fleet.add_coordinator(Launch::default().env("LEASEHOLD_SECRET", old)).await;
    late.ended().await;
    assert!(std::fs::read_to_string(&late.log).unwrap().contains("has been replaced"));

    let verdict = trial.finish().await;
    verdict.is_correct().is_flawless_from(from).kept_functions_serving();
    assert_kept(&verdict.fleet, &names).await;

    let minio = &verdict.fleet.minio;
    fails(offline(minio, &["backup", &place, "--secret", old]).await, "has been replaced");
    succeeds(offline(minio, &["verify", "--secret", NEW]).await, "Sound");
    succeeds(offline(minio, &["backup", &place, "--secret", NEW]).await, "Backup 2");
    for (number, names) in [("--number=1", &names[..1]), ("--number=2", &names[..])] {
        succeeds(offline(minio, &["verify", "--backup", &place, number, "--secret", NEW]).await, "Sound");
        let mut drill = Fleet::empty(leasehold_testbed::Minio::start().await);
        let bucket = format!("file://{}", drill.scratch.join("restored").display());
        succeeds(offline(minio, &["restore", &place, &bucket, number]).await, "Restored");
        let launch = Launch::direct().env("LEASEHOLD_BUCKET", bucket);
        drill.secret = NEW;
        drill.add_coordinator(launch.clone()).await;
        drill.add_node(launch).await.ready().await;
        assert_kept(&drill, names).await;
    }
}
