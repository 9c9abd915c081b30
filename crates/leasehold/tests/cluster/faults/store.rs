//! The store fails for everyone. Writes wait or fail as retryable, nobody is deposed, and it heals.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use leasehold_check::apps;
use leasehold_testbed::reqwest::StatusCode;
use leasehold_testbed::{
    App, Cut, Fleet, Launch, Minio, STORE, Script, StoreRequest, Treatment, Trial, eventually,
    expected_failure, within,
};

async fn break_the_store(seconds: f64, fault: impl FnOnce(&Trial)) {
    // Requests pile up for as long as the store is down, and one process makes them all.
    let trial = Trial::on(
        Fleet::steady(3, vec![Launch::default(); 3]).await,
        if seconds > 20.0 { 60.0 } else { 400.0 },
    )
    .await;
    trial.note("the fault begins");
    fault(&trial);
    trial.run_for(seconds).await;
    trial.fleet.store.heal();
    trial.fleet.network.heal();
    trial.note("the fault ends");
    let healed = trial.second() + 1 + 5;
    trial.run_for(10.0).await;
    let verdict = trial.finish().await;
    verdict.is_correct().kept_functions_serving().is_flawless_from(healed);
    assert_eq!(verdict.fleet.expiries(), 0);
    for error in verdict.sale.summary.errors.keys().chain(verdict.registers.summary.errors.keys()) {
        assert!(error.starts_with("503") || error == "timed out", "an error that is not retryable: {error}");
    }
}

/// Gives every nth request a treatment, which also gets the number of the turn.
fn every(n: usize, treatment: fn(&StoreRequest, usize) -> Treatment) -> impl FnOnce(&Trial) {
    let count = AtomicUsize::new(0);
    move |trial| {
        trial.fleet.store.treat(move |request| match count.fetch_add(1, Relaxed) {
            count if count % n == 0 => treatment(request, count / n),
            _ => Treatment::Pass,
        });
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn down_for_two_seconds() {
    break_the_store(2.0, every(1, |_, _| Treatment::Reset)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn down_for_a_minute() {
    break_the_store(60.0, every(1, |_, _| Treatment::Reset)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn silent_and_then_late_with_everything() {
    break_the_store(10.0, |trial| {
        trial.fleet.network.cut(STORE, Cut::Both, &[trial.node_ips(), trial.coordinator_ips()].concat());
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn slow() {
    break_the_store(
        12.0,
        every(1, |_, turn| Treatment::Delay(Duration::from_millis(200 + turn as u64 * 137 % 600))),
    )
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fifth_of_requests_get_409_500_or_503() {
    let error = |request: &StoreRequest, turn| match turn % 4 {
        0 if request.conditional => Treatment::Reject(StatusCode::CONFLICT),
        1 => Treatment::Reject(StatusCode::INTERNAL_SERVER_ERROR),
        2 => Treatment::LandAndReject(StatusCode::INTERNAL_SERVER_ERROR),
        _ => Treatment::Reject(StatusCode::SERVICE_UNAVAILABLE),
    };
    break_the_store(12.0, every(5, error)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn puts_land_but_time_out() {
    let lost = |request: &StoreRequest, _| {
        if request.method == "PUT" { Treatment::LandInSilence } else { Treatment::Pass }
    };
    break_the_store(12.0, every(20, lost)).await;
}

/// No request fails and no connection closes, so only the bucket's files show the swaps.
#[tokio::test(flavor = "multi_thread")]
async fn swapped_for_an_empty_one_and_back_while_an_owner_is_lost() {
    let empty = Minio::start().await;
    let trial = Trial::on(Fleet::steady(3, vec![Launch::default(); 3]).await, 400.0).await;
    let (victim, address) = (trial.busiest(), empty.address);
    for seconds in [1.0, 6.0] {
        trial.note("the store is swapped");
        trial.fleet.store.treat(move |_| Treatment::Divert(address));
        trial.run_for(seconds).await;
        if seconds > 1.0 {
            trial.note("the owner is killed");
            victim.destroy();
            trial.run_for(4.0).await;
        }
        trial.note("the store is back");
        trial.fleet.store.heal();
        trial.run_for(1.0).await;
    }
    let healed = trial.second() + 8;
    trial.run_for(11.0).await;
    let verdict = trial.finish().await;
    verdict.is_correct().is_flawless_from(healed);
    assert_eq!(verdict.fleet.expiries(), 1);
    assert_ne!(empty.list().await, [], "no put met the swap");
}

/// MinIO locks the key of a conditional put until the body has come, and the seal must go in that very slot.
async fn lose_a_machine_in_mid_put(minio: Launch) {
    let mut fleet = Fleet::empty(Minio::start_with(&minio).await).started(1, vec![Launch::default()]).await;
    fleet.deploy(apps::probes("probes")).await.get_when_served("/counters/back").await;
    fleet.coordinators[0].pause();
    fleet.nodes[0].destroy();
    let mut keys = fleet.minio.list().await.into_iter().map(|(key, _)| key);
    let last = keys.rfind(|key| key.starts_with("cluster/logs/")).expect("the node has a log");
    let (log, slot) = last.rsplit_once('/').unwrap();
    let (slot, mut puts) = (u64::from_str_radix(slot, 16).unwrap(), Vec::new());
    // More than one, since a put may have landed after the listing.
    for next in slot + 1..slot + 4 {
        puts.push(fleet.minio.begin_put(&format!("{log}/{next:016x}")).await);
    }
    fleet.coordinators[0].resume();
    let failover = async {
        fleet.add_node(Launch::default()).await;
        fleet.app("probes").get_when_served("/counters/back").await;
    };
    within(Duration::from_secs(15), failover).await.expect("an object stalled for over 15 s");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_machine_is_lost_in_mid_put() {
    lose_a_machine_in_mid_put(Launch::inside(&["env", "MINIO_IDLE_TIMEOUT=5s"])).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_machine_is_lost_in_mid_put_on_minio_with_its_default_timeout() {
    expected_failure("stalled for over 15 s", lose_a_machine_in_mid_put(Launch::default())).await;
}

/// As behind a wrong MTU. Its puts and their answers get through, so its log looks healthy.
#[tokio::test(flavor = "multi_thread")]
async fn an_heir_that_gets_no_large_answer_from_the_store_loses_its_shards() {
    const BLOBS: &str = "export class Blob {
          constructor(ctx) { this.sql = ctx.storage.sql }
          fetch() {
            this.sql.exec('CREATE TABLE IF NOT EXISTS t AS SELECT randomblob(100000)');
            return new Response();
          }
        }
        export default { fetch: (request, env) => env.BLOBS.getByName('a').fetch(request) }";
    let fleet = Fleet::start(1, 3).await;
    fleet.deploy(Script::new("blobs", BLOBS).object("BLOBS", "Blob")).await.get_when_served("/").await;
    let owner = eventually("the object is open", async || {
        fleet.app("blobs").get_when_served("/").await;
        for node in &fleet.nodes {
            if fleet.metric(node, "leasehold_objects_granted").await > 0.0 {
                return Some(node);
            }
        }
        None
    });
    let owner = owner.await;
    let (heir, others) = (Arc::new(OnceLock::new()), [owner.ip, fleet.coordinators[0].ip]);
    let chosen = heir.clone();
    fleet.store.treat(move |request| {
        let is_large = request.range_bytes > Some(1400) && !others.contains(&request.sender);
        match is_large && *chosen.get_or_init(|| request.sender) == request.sender {
            true => Treatment::LandInSilence,
            false => Treatment::Pass,
        }
    });
    owner.destroy();
    let others = fleet.nodes.iter().filter(|node| node.ip != owner.ip).map(|node| node.address);
    let app = App::new("blobs.dev.localhost", others.collect());
    let served = within(Duration::from_secs(15), app.get_when_served("/")).await.is_ok();
    assert!(served, "it stalled for over 15 s");
    let heir = fleet.nodes.iter().find(|node| Some(&node.ip) == heir.get()).expect("a large answer was lost");
    let has_defect = async || fleet.metric(heir, "leasehold_node_defects").await > 0.0;
    assert!(has_defect().await);
    fleet.store.heal();
    eventually("the heir finds that it has recovered", async || (!has_defect().await).then_some(())).await;
}
