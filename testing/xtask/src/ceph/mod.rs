//! A checked on-sale on a replicated store, while the store's servers and the cluster's own nodes fail.

mod servers;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use anyhow::{Result, ensure};
use leasehold_testbed::{Fleet, Launch, Minio, Treatment, Trial};

use self::servers::Ceph;
use crate::checks::release_binary;

const FAULT_SECONDS: f64 = 10.0;
/// Longer than Ceph takes to give up on a silent OSD.
const LONG_FAULT_SECONDS: f64 = 40.0;
const CALM_SECONDS: f64 = 20.0;

#[derive(clap::Args)]
pub struct Arguments {
    /// The `leasehold` to run [default: a release build]
    #[arg(long)]
    binary: Option<PathBuf>,
    /// Requests a second
    #[arg(long, default_value_t = 200.0)]
    rate: f64,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Fault {
    None,
    GatewayKilled,
    GatewayFrozenAndOwnerKilled,
    OsdKilled,
    OsdFrozen,
    OwnerFrozen,
    CoordinatorsKilled,
    MonitorAndOsdsKilled,
}

/// Each request goes to the next gateway, so two puts of one key seldom meet at the same one.
fn balance(fleet: &Fleet, gateways: &[SocketAddr]) {
    let (gateways, turn) = (gateways.to_vec(), AtomicUsize::new(0));
    fleet.store.treat(move |_| Treatment::Divert(gateways[turn.fetch_add(1, Relaxed) % gateways.len()]));
}

impl Fault {
    async fn strike(self, trial: &mut Trial, ceph: &mut Ceph) {
        match self {
            Self::None => {}
            Self::GatewayKilled => {
                ceph.gateways[0].process().kill();
                trial.run_for(FAULT_SECONDS).await;
                ceph.gateways[0].restart().await;
            }
            // The dead owner's last puts reach the OSDs after its log has been sealed.
            Self::GatewayFrozenAndOwnerKilled => {
                ceph.gateways[0].process().pause();
                trial.run_for(1.0).await;
                trial.busiest().destroy();
                balance(&trial.fleet, &ceph.addresses[1..]);
                trial.run_for(FAULT_SECONDS).await;
                ceph.gateways[0].process().resume();
                balance(&trial.fleet, &ceph.addresses);
            }
            Self::OsdKilled => {
                ceph.osds[0].process().kill();
                trial.run_for(FAULT_SECONDS).await;
                ceph.osds[0].restart().await;
            }
            Self::OsdFrozen => {
                ceph.osds[1].process().pause();
                trial.run_for(LONG_FAULT_SECONDS).await;
                ceph.osds[1].process().resume();
            }
            Self::OwnerFrozen => {
                let owner = trial.busiest();
                owner.pause();
                trial.run_for(FAULT_SECONDS).await;
                owner.resume();
            }
            Self::CoordinatorsKilled => {
                for coordinator in &mut trial.fleet.coordinators {
                    coordinator.kill();
                    coordinator.ended().await;
                    coordinator.restart();
                }
            }
            Self::MonitorAndOsdsKilled => {
                ceph.osds.iter().chain([&ceph.monitor]).for_each(|server| server.process().kill());
                for server in ceph.osds.iter_mut().chain([&mut ceph.monitor]) {
                    server.restart().await;
                }
                trial.run_for(CALM_SECONDS).await;
            }
        }
    }
}

impl Arguments {
    pub fn run(self) -> Result<()> {
        let binary = release_binary(self.binary.as_deref())?;
        tokio::runtime::Runtime::new()?.block_on(self.try_faults(binary))
    }

    async fn try_faults(self, binary: PathBuf) -> Result<()> {
        eprintln!("Starting Ceph");
        let mut ceph = Ceph::start().await?;
        let mut fleet = Fleet::empty(Minio::start_with(&Launch::default()).await);
        fleet.binary = binary;
        balance(&fleet, &ceph.addresses);
        let mut trial = Trial::on(fleet.started(3, vec![Launch::default(); 4]).await, self.rate).await;

        let mut spans = Vec::new();
        for fault in <Fault as clap::ValueEnum>::value_variants() {
            trial.note(&format!("{fault:?}"));
            let start = trial.second();
            fault.strike(&mut trial, &mut ceph).await;
            trial.run_for(CALM_SECONDS).await;
            spans.push((fault, start..trial.second() - 1));
        }
        // The ledgers that the record is checked against must come from the store.
        trial.note("Every node is replaced");
        Vec::from_iter(trial.fleet.living_nodes()).iter().for_each(|node| node.destroy());
        trial.fleet.replenish(3, 3).await;
        trial.send_to(&trial.fleet.addresses());
        trial.run_for(CALM_SECONDS).await;

        let verdict = trial.finish().await;
        println!(
            "{:28} {:>12} {:>12} {:>12} {:>8}",
            "Fault", "Write p50 ms", "p99 ms", "Slowest ms", "Gave up"
        );
        for (fault, seconds) in spans {
            let (name, during) = (format!("{fault:?}"), verdict.sale.summary.during(seconds));
            let [p50, p99, slowest] = [0.5, 0.99, 1.0].map(|share| during.writes.quantile_ms(share));
            println!("{name:28} {p50:12.0} {p99:12.0} {slowest:12.0} {:8}", during.all().failed);
        }
        println!("Nodes expired: {}, of 5 that were lost or frozen", verdict.fleet.expiries());
        verdict.is_correct();
        ensure!(verdict.fleet.minio.list().await.is_empty(), "some puts did not go to Ceph");
        Ok(())
    }
}
