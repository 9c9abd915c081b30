//! `leasehold node`: puts a node's parts together, and takes them down in order.

mod backend;
mod code;
mod disk;
mod machines;
mod ports;
mod runtimes;
mod settings;

use std::{sync::Arc, time::Duration};

use futures::FutureExt;
use leasehold_api::Api;
use leasehold_assets::Assets;
use leasehold_bucket::probe;
use leasehold_calls::Calls;
use leasehold_console::Console;
use leasehold_control::{Member, NodeConfig, Usage};
use leasehold_ingress::{Ingress, Listeners, Locator};
use leasehold_objects::Objects;
use leasehold_peer::control_router;
use leasehold_services::Services;
pub use settings::Arguments;

use self::{backend::Bindings, ports::Ports};
use crate::process::{Process, admin_router, lock_folder, record_metrics, stop_signal};

const ASSET_CACHE_BYTES: u64 = 128 << 20;
/// How long requests in progress may take once the node has handed its shards over.
const LAST_REQUESTS_PATIENCE: Duration = Duration::from_secs(30);
/// How long cron runs in progress may delay a drain.
const LAST_CRONS_PATIENCE: Duration = Duration::from_secs(30);
/// A node that has not joined after this long says what it is waiting for.
const JOIN_PATIENCE: Duration = Duration::from_secs(10);

pub async fn run(settings: Arguments) -> anyhow::Result<()> {
    let metrics = record_metrics()?;
    let ports = Ports::bind(&settings)?;
    let locator = Locator::new(settings.proxy_location, &settings.geoip_database, &settings.site)?;
    let _lock = lock_folder(&settings.data)?;
    let (process, peer_listener) = settings.process.start().await?;
    let addresses = ports.addresses(peer_listener.local_addr()?)?;

    let runtimes = runtimes::start(&settings, &process).await?;
    let member = join(&settings, &process).await?;
    runtimes.set_cluster(machines::source(member.clone(), process.buckets.control().clone()).await);
    tokio::spawn(runtimes::stop_barred_tenants(member.clone(), runtimes.clone()));
    let versions = runtimes.versions().clone();
    versions.set_neighbours(code::Keepers::new(member.clone(), process.peers.clone()));
    let Process { env, buckets, secret, peers, .. } = process;
    let objects = leasehold_objects::Options::new(settings.data.join("objects"));
    let objects = Objects::start(member.clone(), runtimes.clone(), objects).await?;
    member.report_usage({
        let (runtimes, objects) = (runtimes.clone(), objects.clone());
        move || Usage { memory: runtimes.memory_pressure(), sockets: objects.sockets_by_shard() }
    });
    let assets = Assets::new(buckets.control().clone(), ASSET_CACHE_BYTES);
    let calls = Calls::new(member.clone(), peers.clone(), objects.clone(), runtimes.clone(), assets.clone());
    let services = Services::new(
        member.clone(),
        peers.clone(),
        buckets.clone(),
        runtimes.clone(),
        objects.clone(),
        settings.data.join("services"),
    )?;
    runtimes.set_backend(Arc::new(Bindings {
        assets: assets.clone(),
        calls: calls.clone(),
        services: services.clone(),
    }));
    let ingress = Ingress::new(leasehold_ingress::Parts {
        member: member.clone(),
        peers: peers.clone(),
        runtimes: runtimes.clone(),
        assets: assets.clone(),
        kv_writes: services.kv_writes(),
        base_domain: settings.base_domain.clone(),
        trusted_proxies: settings.trusted_proxy.clone(),
        locator,
    });
    let imports = crate::data::Imports { member: member.clone(), peers: peers.clone() };
    let scraped = metrics.clone();
    let console = Console::start(leasehold_console::Parts {
        env: env.clone(),
        member: member.clone(),
        peers: peers.clone(),
        buckets: buckets.clone(),
        runtimes: runtimes.clone(),
        objects: objects.clone(),
        data_dir: settings.data.clone(),
        metrics: Box::new(move || scraped.render()),
    });
    let api = Api::new(leasehold_api::Parts {
        env,
        member: member.clone(),
        bucket: buckets.control().clone(),
        runtimes: runtimes.clone(),
        services: services.clone(),
        assets,
        peers,
        secret: secret.clone(),
        base_domain: settings.base_domain.clone(),
    });

    let hearing = member.clone();
    let peer_routes = control_router(move |message| {
        let member = hearing.clone();
        async move { member.handle(message).await }
    });
    let peer_routes = peer_routes
        .merge(ingress.peer_router())
        .merge(code::peer_router(versions))
        .merge(services.router())
        .merge(api.peer_router())
        .merge(console.peer_router())
        .merge(imports.peer_router());
    tokio::spawn(leasehold_peer::serve(peer_listener, secret.clone(), peer_routes, move |stream| {
        calls.serve_peer(stream)
    }));

    while tokio::time::timeout(JOIN_PATIENCE, member.ready()).await.is_err() {
        tracing::warn!("waiting for a coordinator; `leasehold coordinator` starts one on the same bucket");
    }
    let stop = stop_signal()?;
    let watched = member.clone();
    let readiness = move || watched.is_ready().then_some(()).ok_or("joining or draining");
    let admin = admin_router(&secret, metrics, readiness)
        .merge(api.router())
        .merge(console.router(&secret))
        .merge(imports.admin_router(&secret));
    let clients = ports.serve(ingress.clone(), admin);
    settings.process.announce(&addresses)?;
    tracing::info!(listen = %settings.listen, peers = %member.address(), "serving");

    let folders = ["objects", "services", "processes"].map(|name| settings.data.join(name));
    let disk_lost =
        disk::watch(folders, objects.library(), |is_bad| member.set_bad_disk(is_bad)).map(Arc::new).shared();
    let outcome = tokio::select! {
        () = stop => Ok(()),
        cause = disk_lost.clone() => {
            member.hurry();
            Err(anyhow::anyhow!("{cause:#}"))
        }
    };
    let leave = async {
        tracing::info!("draining; a second signal stops at once");
        finish_crons(&services, disk_lost).await;
        drain(&member, &ingress, &clients).await;
        if !settings.dev {
            _ = tokio::time::timeout(LAST_REQUESTS_PATIENCE, runtimes.finish_afterwork()).await;
        }
    };
    tokio::select! {
        () = leave => outcome,
        () = stop_signal()? => outcome,
    }
}

async fn join(settings: &Arguments, process: &Process) -> anyhow::Result<Member> {
    let log_bucket = settings.log_bucket.clone().filter(|url| url != process.buckets.control().url());
    if let Some(url) = &log_bucket {
        probe(&process.env, &process.buckets.open(url)?).await?;
    }
    let mut config = NodeConfig::new(&process.name, process.address.clone());
    config.region.clone_from(&settings.process.region);
    config.jurisdictions.clone_from(&settings.jurisdiction);
    config.log_bucket = log_bucket;
    config.storage.puts_per_second = settings.puts_per_second;
    Ok(Member::start(process.env.clone(), process.buckets.clone(), Arc::new(process.peers.clone()), config))
}

/// With no disk a run's end can't be saved, and every call to the node's objects fails meanwhile.
async fn finish_crons(services: &Services, disk_lost: impl Future) {
    tokio::select! {
        biased;
        () = services.finish_crons() => return,
        () = tokio::time::sleep(LAST_CRONS_PATIENCE) => {}
        _ = disk_lost => {}
    }
    tracing::warn!("cutting the cron runs that are still in progress; another node will repeat them");
}

/// The node goes on serving clients while its shards move, which gives load balancers time to see
/// that it is not ready.
async fn drain(member: &Member, ingress: &Ingress, clients: &Listeners) {
    if let Err(error) = member.drain().await {
        tracing::warn!(%error, "stopping without a hand-over; this node's shards will fail over");
    }
    let last_requests = async { tokio::join!(ingress.finish_forwarded(), clients.close()) };
    if tokio::time::timeout(LAST_REQUESTS_PATIENCE, last_requests).await.is_err() {
        tracing::warn!("cutting the requests that are still in progress");
    }
}
