//! The promises in docs/promises.md, each under a fault and under load, with the whole history checked.
//!
//! Trials run as a cluster does by default, on whole groups. `layouts` repeats the main faults on a split one.
//!
//! The limits are the promised ones. When one is missed, fix the system.

mod audit;
mod coordinators;
mod cuts;
mod damage;
mod deploys;
mod detours;
mod followers;
mod layouts;
pub mod local;
mod moves;
mod narrow;
mod nodes;
mod overload;
mod regions;
mod restarts;
mod rotation;
mod saturation;
pub mod scribes;
mod services;
mod stale;
mod store;
mod upgrade;

use std::net::SocketAddr;

use leasehold_testbed::{App, Trial};

/// How long an owner stays paused or cut off.
const OUTAGE_SECONDS: f64 = 20.0;

/// Waits until a node that had a fault reaches objects again, and gives it its share of the requests back.
async fn welcome_back(trial: &Trial, node: SocketAddr) {
    trial.note("the fault ends");
    // Scouts and held bytes meet the node while it still takes itself for an owner.
    trial.run_for(3.0).await;
    App::new("probes.dev.localhost", vec![node]).get_when_served("/counters/back").await;
    trial.send_to(&trial.fleet.addresses());
    trial.run_for(3.0).await;
}
