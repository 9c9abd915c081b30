//! Second clusters, on the same store and with the same secret: one from a backup, and one on a copy of the bucket.

use std::process::Command;

use futures::future::join_all;
use serde_json::{Value, json};
use tokio::join;

use super::rig::{Host, Rig};
use super::steps::{after, call};
use super::{script, unix_ms};
use crate::{Launch, Minio, Signal, fleet::SECRET, own_ip, succeeds};

/// Runs a command to its end, with no fault between it and the store, and gives its output.
async fn run(rig: &Rig, command: Command) -> String {
    let mut command = tokio::process::Command::from(command);
    command.envs(rig.fleet.minio.variables()).env("LEASEHOLD_SECRET", SECRET).kill_on_drop(true);
    succeeds(command.output().await.expect("running a command"), "")
}

async fn leasehold(rig: &Rig, arguments: &[&str]) {
    let mut command = Command::new(&rig.fleet.binary);
    command.args(arguments);
    run(rig, command).await;
}

fn url(prefix: &str) -> String {
    format!("s3://{}/{prefix}", Minio::BUCKET)
}

/// A coordinator and a node. Their functions can't reach the recorder's witness.
async fn start(rig: &Rig, prefix: &str) -> [Host; 2] {
    let launch = Launch { outside: Some(own_ip()), ..Launch::direct() }.env("LEASEHOLD_BUCKET", url(prefix));
    let start = async |role| {
        let host = Host::new(rig.fleet.launch(role, &format!("{prefix}-{role}"), launch.clone()).await);
        host.serving().await;
        host
    };
    join!(start("coordinator"), start("node")).into()
}

/// Takes a backup during a fault, restores it, and reads every key from there.
pub async fn drill(rig: &Rig, fault: impl Future<Output = ()>) {
    let (place, began) = (rig.fleet.scratch.join("backups").display().to_string(), unix_ms());
    let back_up = async {
        leasehold(rig, &["backup", &place, "--bucket", &rig.fleet.minio.url(), "--keep=1"]).await;
        unix_ms()
    };
    let ((ended, ()), prefix) = (join!(back_up, fault), format!("restored{began}"));
    leasehold(rig, &["restore", &place, &url(&prefix), "--live"]).await;
    let [_coordinator, node] = start(rig, &prefix).await;
    let mut read = script("drill.js");
    read.arg("--record").arg(rig.record());
    read.args([format!("--node={}", node.address), format!("--from={began}"), format!("--to={ended}")]);
    let answers = run(rig, read).await;
    rig.notes
        .borrow_mut()
        .extend(answers.lines().map(|line| serde_json::from_str::<Value>(line).expect("an event")));
}

/// The copy knows the cluster's addresses. It takes calls for the same objects, whose tokens no record has.
pub async fn run_on_copy(rig: &Rig) {
    let (prefix, minio) = (format!("copy{}", unix_ms()), &rig.fleet.minio);
    let mut copy = Command::new("cp");
    copy.args(["-al", "cluster", &prefix]).current_dir(minio.folder());
    minio.process().signal(Signal::STOP);
    run(rig, copy).await;
    minio.process().signal(Signal::CONT);
    let record = std::fs::read_to_string(rig.record()).expect("the record");
    let name =
        record.split(r#""run":""#).nth(1).and_then(|rest| rest.split('"').next()).expect("the run's name");
    let [_coordinator, node] = start(rig, &prefix).await;
    let append = |index: u64| {
        let (key, token) = (format!("{name}/sql/{}.", index % 5), format!("copy-{index}"));
        let append = json!({"store": "sql", "action": "append", "key": key, "token": token, "size": 50});
        after(index * 250, call(&node, append))
    };
    let answers = join_all((0..60).map(append)).await;
    let confirmed = answers.iter().filter(|answer| answer["ok"] == true).count();
    println!("          the copy confirmed {confirmed} of {} writes", answers.len());
}
