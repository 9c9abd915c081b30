//! Clusters that share a secret, a log bucket or a bucket's files keep apart, and `dev` keeps its secret.

use std::{path::Path, process::Command};

use leasehold_check::apps;
use leasehold_testbed::{Child, Cluster, Fleet, Launch, Minio, Scratch, eventually, fails, tools};
use serde_json::Value;

fn on_folder(role: &str, bucket: &Path, secret: &str) -> Command {
    let mut command = Command::new(tools::leasehold());
    command.args([role, "--peer-listen=127.0.0.1:0", &format!("--bucket=file://{}", bucket.display())]);
    command.env("LEASEHOLD_SECRET", secret);
    if role == "node" {
        command
            .args(["--listen=127.0.0.1:0", "--admin-listen=127.0.0.1:0", "--data"])
            .arg(bucket.with_extension("data"));
    }
    command
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_on_a_copy_of_the_bucket_leaves_the_original_alone() {
    let scratch = Scratch::default();
    let mut command = Command::new(tools::leasehold());
    command.args(["dev", "--nodes=2", "--coordinators=1", "--port=0", "--data"]).arg(scratch.path());
    let secret = "0".repeat(64);
    let mut dev = Child::spawn(command.env("LEASEHOLD_SECRET", &secret), &scratch.join("dev.log"));
    let file: Value = dev.announcement(&scratch.join("cluster.json")).await;
    let account: leasehold_testbed::Account = serde_json::from_value(file.clone()).unwrap();
    account.upload(&leasehold_testbed::client(), &apps::probes("probes")).await.unwrap();
    let address = file["nodes"][0]["url"].as_str().unwrap().trim_start_matches("http://").parse().unwrap();
    let app = leasehold_testbed::App::new("probes.dev.localhost", vec![address]);

    let (copy, family) = (scratch.join("copy"), dev.process.family());
    family.iter().for_each(|process| process.pause());
    assert!(Command::new("cp").arg("-r").args([&scratch.join("bucket"), &copy]).status().unwrap().success());
    family.iter().for_each(|process| process.resume());
    let _coordinator =
        Child::spawn(&mut on_folder("coordinator", &copy, &secret), &scratch.join("drill-c.log"));
    let announced = scratch.join("drill.json");
    let _node = Child::spawn(
        on_folder("node", &copy, &secret).arg("--announce").arg(&announced),
        &scratch.join("drill-n.log"),
    );

    let mut count = 0;
    let log = |name| std::fs::read_to_string(scratch.join(name)).unwrap();
    while !announced.exists() || count < 20 {
        count += 1;
        assert!(count < 600, "the copy never served");
        assert_eq!(app.post("/counters/a", "").await.ok().text(), count.to_string());
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    }
    eventually("the original refuses the copy", async || {
        log("dev.log").contains("may be a copy").then_some(())
    })
    .await;
    assert!(!log("dev.log").contains("term=2") && !log("dev.log").contains("deposed"), "{}", log("dev.log"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_second_cluster_is_refused_a_log_bucket() {
    let mut fleet = Fleet::empty(Minio::start().await);
    let logs = fleet.minio.add_bucket("logs");
    fleet.add_coordinator(Launch::default()).await;
    fleet.add_node(Launch::default().env("LEASEHOLD_LOG_BUCKET", &logs)).await;
    fleet.ready().await;
    let scratch = Scratch::with_files(&[("staging/.keep", "")]);
    let mut node = on_folder("node", &scratch.join("staging"), &"1".repeat(64));
    fails(
        node.envs(fleet.minio.variables()).args(["--log-bucket", &logs]).output().unwrap(),
        "belongs to the cluster of",
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn dev_keeps_its_secret_out_of_a_shared_bucket() {
    let cluster = Cluster::start(1).await;
    assert!(cluster.minio.list().await.iter().all(|(key, _)| !key.contains("secret")));
    let (mut elsewhere, scratch) = (Command::new(tools::leasehold()), Scratch::default());
    elsewhere.args(["dev", "--port=0", "--bucket", &cluster.minio.url(), "--data"]).arg(scratch.path());
    fails(elsewhere.envs(cluster.minio.variables()).output().unwrap(), "set LEASEHOLD_SECRET");
    cluster.restart().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_command_whose_reader_has_gone_ends_quietly() {
    let cluster = Cluster::start(1).await;
    for arguments in [&["status"][..], &["status", "--json"], &["tenant", "list"]] {
        let (_, writer) = std::io::pipe().unwrap();
        let mut command = Command::new(tools::leasehold());
        let output =
            command.args(arguments).arg("--cluster").arg(cluster.file()).stdout(writer).output().unwrap();
        assert!(output.status.success() && output.stderr.is_empty(), "{output:?}");
    }
}
