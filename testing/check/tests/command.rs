//! The `leasehold-check` command, used as docs/internals/load-testing.md describes.

use std::process::Output;

use leasehold_testbed::{Cluster, Scratch};

async fn check(folder: &Scratch, arguments: &str) -> (Option<i32>, String) {
    let mut command = tokio::process::Command::new(std::env::var("CARGO_BIN_EXE_leasehold-check").unwrap());
    let Output { status, stdout, stderr } =
        command.args(arguments.split(' ')).current_dir(folder).output().await.unwrap();
    eprint!("{}", String::from_utf8_lossy(&stderr));
    (status.code(), String::from_utf8(stdout).unwrap())
}

#[tokio::test]
async fn two_processes_load_many_tenants_and_their_summaries_merge() {
    let cluster = Cluster::start(2).await;
    let folder = &cluster.scratch;
    let populate = "populate --cluster dev/cluster.json --tenants 3 --functions 5";
    let (code, hosts) = check(folder, populate).await;
    assert_eq!((code, hosts.lines().count()), (Some(0), 5));
    assert_eq!(check(folder, populate).await, (code, hosts.clone()));
    folder.write("hosts", hosts);

    let [first, second] = [0, 1].map(|node| {
        let address = cluster.node(node).address;
        format!("on-sale --nodes {address} --hosts @hosts --rate 100 --seconds 3 --summary {node}.json --history {node}.jsonl")
    });
    let (first, second) = tokio::join!(check(folder, &first), check(folder, &second));
    let merged = check(folder, "merge 0.json 1.json").await;
    let verified = check(folder, "verify 0.jsonl").await;
    let [first, second, merged, verified] = [first, second, merged, verified].map(|(code, text)| {
        assert_eq!(code, Some(0), "{text}");
        text.split_once("Checked ").unwrap().1.split(' ').next().unwrap().parse::<u64>().unwrap()
    });
    assert!(first > 100);
    assert_eq!((merged, verified), (first + second, first));
}

#[tokio::test]
async fn a_wrong_history_exits_with_1_and_an_unusable_one_with_2() {
    let lost = r#"{"object": "cart", "ledger": [], "calls": [
        {"start": 0, "end": 1, "timed": true, "outcome": {"Wrote": [7, {"version": 1, "part": 0, "value": 0}]}}]}"#;
    let folder = Scratch::with_files(&[("lost", lost), ("cut", &lost[..40]), ("empty", "")]);
    let (code, text) = check(&folder, "verify lost").await;
    assert!(code == Some(1) && text.contains("LostWrite at cart"), "{text}");
    for file in ["cut", "empty", "absent"] {
        assert_eq!(check(&folder, &format!("verify {file}")).await.0, Some(2));
    }
}

#[tokio::test]
async fn a_share_or_a_skew_that_is_out_of_range_is_refused() {
    let folder = Scratch::default();
    for flag in ["counters --writes=2", "counters --skew=NaN", "on-sale --event-skew=-1"] {
        assert_eq!(check(&folder, &format!("{flag} --nodes 127.0.0.1:1")).await.0, Some(2), "{flag}");
    }
}

#[tokio::test]
async fn more_connections_than_its_files_allow_are_refused_before_the_load() {
    let mut command = tokio::process::Command::new(std::env::var("CARGO_BIN_EXE_leasehold-check").unwrap());
    let arguments = "on-sale --nodes 127.0.0.1:1 --connections 4000000000".split(' ');
    let Output { status, stderr, .. } = command.args(arguments).output().await.unwrap();
    assert_eq!(status.code(), Some(2));
    assert!(String::from_utf8_lossy(&stderr).contains("attempts in flight"));
}

#[tokio::test]
async fn an_audit_that_runs_out_of_time_keeps_its_summary_and_does_not_pass() {
    let cluster = Cluster::start(1).await;
    let folder = &cluster.scratch;
    folder.write("hosts", check(folder, "populate --cluster dev/cluster.json").await.1);
    let sale = format!("on-sale --nodes {} --hosts @hosts --clients 1 --fill 3", cluster.node(0).address);
    for (seconds, code, checked) in [(0, 2, "on 0 objects"), (600, 0, "on 4 objects")] {
        let run = format!("{sale} --audit-seconds {seconds} --summary summary.json");
        for command in [&run, "merge summary.json"] {
            let (exit, text) = check(folder, command).await;
            assert!(exit == Some(code) && text.contains(checked), "{command}: {exit:?} {text}");
        }
    }
}
