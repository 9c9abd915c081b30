//! `leasehold coordinator`: leads the cluster, or stands by to.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use leasehold_console::{Registration, RosterEntry};
use leasehold_coordinator::{Coordinator, CoordinatorConfig};
use leasehold_peer::control_router;

use crate::process::{self, Announcement, Process, Role, admin_router, listen, record_metrics, stop_signal};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    process: process::Settings,
    /// Where to serve /ready and /metrics [default: nowhere]
    #[arg(long, env = "LEASEHOLD_COORDINATOR_ADMIN_LISTEN", value_name = "ADDRESS")]
    coordinator_admin_listen: Option<SocketAddr>,
    /// Keep each tenant's objects on at least this many nodes. Above 1, a request costs about twice
    /// the CPU, a node's failure stalls only part of a tenant, and a spike finds it already spread.
    /// Give every coordinator the same
    #[arg(long, env = "LEASEHOLD_GROUP_WIDTH", value_name = "NODES", default_value_t = 1)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=256))]
    group_width: u16,
    /// After an upgrade, raise the cluster's format once no process of the last release has been heard
    /// for this long. Until then the cluster can be rolled back. Give every coordinator the same
    #[arg(long, env = "LEASEHOLD_UPGRADE_WAIT", value_name = "SECONDS")]
    #[arg(default_value_t = CoordinatorConfig::UPGRADE_WAIT.as_secs() as u32)]
    #[arg(value_parser = clap::value_parser!(u32).range(3..))]
    upgrade_wait: u32,
    /// Started by `leasehold dev`, whose nodes share one machine
    #[arg(long, hide = true)]
    dev: bool,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let metrics = record_metrics()?;
    let admin = arguments.coordinator_admin_listen.map(|at| listen(at, "the operator")).transpose()?;
    let (Process { env, name, buckets, secret, address, peers, credentials, .. }, listener) =
        arguments.process.start(Role::Coordinator, None).await?;
    process::coordinators::register(&env, buckets.control(), &address).await?;
    let enrolled = RosterEntry::coordinator(name, address.clone(), arguments.process.region.clone());
    let registration = Registration::start(&env, buckets.control(), enrolled);
    let addresses = Announcement {
        peer_listen: listener.local_addr()?,
        admin_listen: admin.as_ref().map(tokio::net::TcpListener::local_addr).transpose()?,
        listen: None,
        tls_listen: None,
    };
    let stop = stop_signal()?;
    tracing::info!(%address, "coordinator started");
    let config = CoordinatorConfig {
        group_width: arguments.group_width.into(),
        shares_cores: arguments.dev,
        expects_objections: !arguments.dev,
        upgrade_wait: Duration::from_secs(arguments.upgrade_wait.into()),
        ..CoordinatorConfig::new(address)
    };
    let coordinator = Coordinator::start(env, buckets, Arc::new(peers), config);

    let hearing = coordinator.clone();
    let router = control_router(move |message| {
        let coordinator = hearing.clone();
        async move { coordinator.handle(message).await }
    });
    if let Some(admin) = admin {
        tokio::spawn(axum::serve(admin, admin_router(&secret, metrics, || Ok(()))).into_future());
    }
    tokio::spawn(leasehold_peer::serve(listener, credentials, router, drop));
    arguments.process.announce(&addresses)?;
    stop.await;
    tokio::join!(coordinator.stop(), registration.withdraw());
    Ok(())
}
