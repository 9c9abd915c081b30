//! `leasehold coordinator`: leads the cluster, or stands by to.

use std::{net::SocketAddr, sync::Arc};

use leasehold_control::{Coordinator, CoordinatorConfig};
use leasehold_peer::control_router;

use crate::process::{self, Announcement, Process, admin_router, listen, record_metrics, stop_signal};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    process: process::Settings,
    /// Where to serve /ready and /metrics [default: nowhere]
    #[arg(long, env = "LEASEHOLD_COORDINATOR_ADMIN_LISTEN", value_name = "ADDRESS")]
    coordinator_admin_listen: Option<SocketAddr>,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let metrics = record_metrics()?;
    let admin = arguments.coordinator_admin_listen.map(|at| listen(at, "the operator")).transpose()?;
    let (Process { env, buckets, secret, address, peers, .. }, listener) = arguments.process.start().await?;
    process::coordinators::register(&env, buckets.control(), &address).await?;
    let addresses = Announcement {
        peer_listen: listener.local_addr()?,
        admin_listen: admin.as_ref().map(tokio::net::TcpListener::local_addr).transpose()?,
        listen: None,
        tls_listen: None,
    };
    let stop = stop_signal()?;
    tracing::info!(%address, "coordinator started");
    let coordinator = Coordinator::start(env, buckets, Arc::new(peers), CoordinatorConfig::new(address));

    let hearing = coordinator.clone();
    let router = control_router(move |message| {
        let coordinator = hearing.clone();
        async move { coordinator.handle(message).await }
    });
    if let Some(admin) = admin {
        tokio::spawn(axum::serve(admin, admin_router(&secret, metrics, || Ok(()))).into_future());
    }
    tokio::spawn(leasehold_peer::serve(listener, secret, router, drop));
    arguments.process.announce(&addresses)?;
    stop.await;
    coordinator.stop().await;
    Ok(())
}
