//! An owner dies or goes silent.

use std::time::Duration;

use leasehold_testbed::{Fleet, Launch, Process, Signal, Treatment, Trial, eventually, within};
use tokio::sync::mpsc;

use super::{OUTAGE_SECONDS, welcome_back};

#[tokio::test(flavor = "multi_thread")]
async fn an_owner_is_killed_with_its_disk() {
    kill_an_owner(Trial::start(3).await).await;
}

pub async fn kill_an_owner(trial: Trial) {
    let victim = trial.busiest();
    let owned = trial.registers_in(victim.process);
    trial.note("the owner is killed");
    victim.destroy();
    trial.run_for(8.0).await;
    let verdict = trial.finish().await;
    verdict.is_correct().answers_within(5).disturbed_only(&owned);
    assert_eq!(verdict.fleet.expiries(), 1);
}

fn proved_deaths(fleet: &Fleet) -> usize {
    let log = std::fs::read_to_string(&fleet.coordinators[0].log).unwrap();
    log.matches("its process has ended").count()
}

#[tokio::test(flavor = "multi_thread")]
async fn an_owners_process_crashes_and_its_lease_is_not_waited_out() {
    let trial = Trial::on(Fleet::steady(1, vec![Launch::default(); 3]).await, 400.0).await;
    let victim = trial.busiest();
    let (owned, family) = (trial.registers_in(victim.process), victim.family());
    trial.note("the owner's process is killed");
    victim.signal(Signal::KILL);
    trial.run_for(5.0).await;
    let verdict = trial.finish().await;
    verdict.is_correct().answers_within(5).disturbed_only(&owned);
    assert_eq!((verdict.fleet.expiries(), proved_deaths(&verdict.fleet)), (1, 1));
    assert!(family.iter().all(|process| !process.is_running()));
}

/// The copy has the original's folder, name and boot, and the lock in it is free.
#[tokio::test(flavor = "multi_thread")]
async fn neither_a_pause_nor_the_death_of_a_copy_proves_a_nodes_death() {
    let named = Launch { name: Some("original"), ..Launch::default() };
    let mut fleet = Fleet::start_with(1, vec![named.clone(), Launch::default(), Launch::default()]).await;
    let copy = fleet.scratch.join("copy");
    fleet.nodes[0].signal(Signal::STOP);
    // Its runtime processes may remove a file meanwhile, which fails the command and harms nothing.
    std::process::Command::new("cp").arg("-a").args([&fleet.nodes[0].data_dir, &copy]).status().unwrap();
    let clone = fleet.add_node(Launch { data_dir: Some(copy), ..named }).await;
    clone.ready().await;
    clone.signal(Signal::KILL);
    eventually("both are expired", async || (fleet.expiries() >= 2).then_some(())).await;
    let log = std::fs::read_to_string(&fleet.coordinators[0].log).unwrap();
    let own_log = std::fs::read_to_string(&fleet.nodes[0].log).unwrap();
    let (_, joined) = own_log.split_once("joined the cluster incarnation=").unwrap();
    let is_its_expiry = |line: &&str| line.contains("expiring a node") && line.contains(&joined[..16]);
    assert!(log.lines().find(is_its_expiry).unwrap().contains("its lease ran out"), "{log}");
}

/// The store is slow and the owner dies, so there are always commits that the bucket never gets.
async fn lose_unsaved_commits(launch: Launch) -> leasehold_testbed::Verdict {
    die_with_unsaved_commits(Trial::on(Fleet::steady(1, vec![launch; 3]).await, 400.0).await).await
}

pub async fn die_with_unsaved_commits(trial: Trial) -> leasehold_testbed::Verdict {
    trial.fleet.store.treat(|_| Treatment::Delay(Duration::from_millis(100)));
    trial.run_for(1.0).await;
    let (victim, ip) = (trial.busiest(), trial.busiest().ip);
    trial
        .fleet
        .store
        .treat(move |request| if request.sender == ip { Treatment::Reset } else { Treatment::Pass });
    trial.run_for(0.5).await;
    victim.destroy();
    trial.run_for(6.0).await;
    trial.finish().await
}

#[tokio::test(flavor = "multi_thread")]
async fn an_owner_dies_with_unsaved_commits() {
    lose_unsaved_commits(Launch::default()).await.is_correct().answers_within(5);
}

#[cfg(feature = "flaws")]
#[tokio::test(flavor = "multi_thread")]
async fn without_the_gate_the_checker_finds_lost_writes() {
    use leasehold_check::history::Breach::{ForkedState, LostWrite};

    let verdict = lose_unsaved_commits(Launch::default().env("LEASEHOLD_FLAW", "no-gate")).await;
    assert!(verdict.sale.summary.breaches.contains_key(&LostWrite));
    assert!(
        [LostWrite, ForkedState].iter().all(|breach| verdict.registers.summary.breaches.contains_key(breach))
    );
}

pub async fn pause_an_owner(trial: Trial, pause: impl FnOnce(Process)) {
    let victim = trial.busiest();
    trial.shun(victim.address).await;
    let owned = trial.registers_in(victim.process);
    trial.note("the pause begins");
    pause(victim.process);
    trial.run_for(OUTAGE_SECONDS).await;
    victim.resume();
    welcome_back(&trial, victim.address).await;
    trial.finish().await.is_correct().answers_within(5).disturbed_only(&owned);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_owner_is_paused_with_its_sockets_open() {
    pause_an_owner(Trial::start(3).await, Process::pause).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_owner_is_paused_while_its_runtimes_run_on() {
    pause_an_owner(Trial::start(3).await, |node| node.signal(Signal::STOP)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_owners_runtimes_are_paused_while_it_runs_on() {
    pause_an_owner(Trial::start(3).await, |node| node.runtimes().into_iter().for_each(Process::pause)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_heir_dies_during_its_restore_and_so_does_the_next() {
    let trial = Trial::start(6).await;
    // A pack then holds some of the state, and the log's tail the rest.
    trial.run_for(3.0).await;
    let (readers, mut reading) = mpsc::unbounded_channel();
    let (nodes, mut dead) = (trial.node_ips(), trial.busiest());
    for deaths in 1..=3 {
        trial.note(&format!("death {deaths}"));
        dead.destroy();
        while trial.fleet.expiries() < deaths {
            trial.run_for(0.01).await;
            assert!(trial.second() < 60, "death {deaths} went unnoticed");
        }
        if deaths == 3 {
            break;
        }
        // The first node to read saved state from here on is an heir. It dies before it gets its answer.
        let (readers, nodes) = (readers.clone(), nodes.clone());
        while reading.try_recv().is_ok() {}
        trial.fleet.store.treat(move |request| {
            if request.method == "GET" && request.path.contains("/state/") && nodes.contains(&request.sender)
            {
                let _ = readers.send(request.sender);
                return Treatment::Delay(Duration::from_millis(200));
            }
            Treatment::Pass
        });
        let heir = within(Duration::from_secs(10), reading.recv()).await.expect("no heir read anything");
        dead = trial.fleet.nodes.iter().find(|node| Some(node.ip) == heir).unwrap();
        trial.fleet.store.heal();
    }
    trial.run_for(5.0).await;
    trial.finish().await.is_correct().answers_within(15);
}

#[tokio::test(flavor = "multi_thread")]
async fn alarms_run_after_a_failover_with_no_request_to_wake_them() {
    let trial = Trial::start(3).await;
    // Some alarms are always pending, and the audit waits for them before it touches any register.
    trial.registers.set_rate(800.0);
    trial.run_for(1.0).await;
    let victim = trial.busiest();
    trial.registers.stop().await;
    victim.destroy();
    trial.finish().await.is_correct();
}
