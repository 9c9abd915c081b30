//! `leasehold node`: puts a node's parts together, and takes them down in order.

mod backend;
mod capacity;
mod code;
mod collector;
mod defects;
mod disk;
mod folder;
mod heirs;
pub mod herald;
mod journal;
mod machines;
mod old_code;
mod ports;
mod processors;
mod runtimes;
mod sales;
mod services;
mod settings;
mod usage;
mod workload;

use std::{sync::Arc, time::Duration};

use futures::{FutureExt, future::OptionFuture};
use leasehold_api::Api;
use leasehold_assets::Assets;
use leasehold_calls::Calls;
use leasehold_certificates::{Acme, Authority, Tls, Watch};
use leasehold_console::{Console, Registration, RosterEntry};
use leasehold_control::wire::Defect;
use leasehold_ingress::{Ingress, Listeners, Locator};
use leasehold_logbook::Logbook;
use leasehold_member::{Member, NodeConfig};
use leasehold_model::flaw;
use leasehold_objects::{Objects, handover::WORK_BEFORE_MOVE};
use leasehold_peer::control_router;
use leasehold_runtime::Runtimes;
use leasehold_services::Services;
use leasehold_usage::Usage;
pub use settings::Arguments;

use self::{backend::Bindings, herald::Herald, ports::Ports, workload::NodeWorkload};
use crate::process::{Process, Role, admin_router, follow_acceptances, record_metrics, stop_signal};

const ASSET_CACHE_BYTES: u64 = 128 << 20;
/// How long requests in progress may take once the node has handed its shards over.
const LAST_REQUESTS_PATIENCE: Duration = Duration::from_secs(30);
/// How long cron runs in progress may delay a drain.
const LAST_CRONS_PATIENCE: Duration = Duration::from_secs(30);
/// A node that has not joined after this long says what it is waiting for.
const JOIN_PATIENCE: Duration = Duration::from_secs(10);

pub async fn run(settings: Arguments) -> anyhow::Result<()> {
    let metrics = record_metrics()?;
    leasehold_tasks::share_one_queue();
    let ports = Ports::bind(&settings)?;
    let locator = Locator::new(settings.proxy_location, &settings.geoip_database, &settings.site)?;
    let _lock = folder::claim(&settings.data, settings.log_bucket.iter().chain([&settings.process.bucket]))?;
    let notes_in = (!settings.dev).then_some(&*settings.data);
    let (process, peer_listener) = settings.process.start(Role::Node, notes_in).await?;
    let addresses = ports.addresses(peer_listener.local_addr()?);

    let service_options = settings.services.options(settings.data.join("services"), &process.secret)?;
    ports.wait_for("its log bucket");
    let member = new_member(&settings, &process).await?;
    let witnessed = process.buckets.control().as_witness_of(&process.env);
    let logbook = Logbook::start(leasehold_logbook::Parts {
        env: process.env.clone(),
        witnessed: witnessed.clone(),
        member: member.clone(),
        peers: process.peers.clone(),
        buckets: process.buckets.clone(),
        bucket: process.buckets.named(member.config().log_bucket.as_ref())?,
        days: settings.log_days,
    });
    let collector = collector::start(&settings.collector, &member)?;
    ports.wait_for("workerd, which npm installs on first use");
    let workerd = runtimes::workerd().await?;
    ports.wait_for("its bucket, or its first sandboxed process");
    let (runtimes, incoming) =
        runtimes::start(workerd, &settings, &process, &member, logbook.clone(), collector.clone()).await?;
    let mut objects =
        leasehold_objects::Options::new(settings.data.join("objects"), leasehold_services::code);
    if settings.dev {
        objects.time_in_drain = WORK_BEFORE_MOVE;
    }
    let objects = Objects::start(member.clone(), runtimes.clone(), objects).await?;
    let acme = start_acme(&settings, ports.certificates.clone(), &process, &member).await;
    let herald =
        (!settings.dev).then(|| Herald::start(&settings.process, &process, addresses.peer_listen.ip()));
    let herald =
        herald.and_then(|it| it.inspect_err(|cause| tracing::warn!(%cause, "cannot start a herald")).ok());
    // Only a node that has shown that it can run code and save its writes may be given shards.
    member.join(NodeWorkload::new(&member, process.peers.clone(), runtimes.clone(), objects.clone(), herald));
    tokio::spawn(runtimes::stop_barred_tenants(member.clone(), runtimes.clone()));
    tokio::spawn(old_code::stop_while_left_behind(member.clone(), runtimes.clone()));
    tokio::spawn(sales::keep_warm(process.env.clone(), member.clone(), runtimes.clone(), objects.clone()));
    if notes_in.is_some() {
        tokio::spawn(follow_acceptances(process.env.clone(), process.buckets.clone(), member.clone()));
    }
    let registration =
        Registration::start(&process.env, process.buckets.control(), RosterEntry::node(member.config()));
    let Process { env, buckets, secret, peers, credentials, .. } = process;
    let log_bucket = buckets.named(member.config().log_bucket.as_ref())?;
    tokio::spawn(defects::watch(member.clone(), objects.clone(), log_bucket.clone()));
    let watched = member.clone();
    let is_served = move |id| watched.catalog().tenant(id).is_some_and(|tenant| !tenant.suspended);
    let assets = Assets::new(member.upload_bucket(), ASSET_CACHE_BYTES).only_for(is_served);
    let calls = Calls::new(member.clone(), peers.clone(), objects.clone(), runtimes.clone(), assets.clone());
    let services = Services::new(
        member.clone(),
        peers.clone(),
        buckets.clone(),
        runtimes.clone(),
        objects.clone(),
        service_options,
    )?;
    let usage = Usage::start(witnessed.clone(), member.clone(), peers.clone(), buckets.clone(), log_bucket);
    let asker = (member.clone(), peers.clone());
    let api = Api::new(leasehold_api::Parts {
        until_old_code_is_closed: Box::new(move |tenant, groups, awaited| {
            old_code::until_closed(asker.0.clone(), asker.1.clone(), tenant, groups, awaited).boxed()
        }),
        // It dates uploads, and shuts out old ones for good.
        env: witnessed,
        member: member.clone(),
        bucket: member.upload_bucket(),
        unpaced_bucket: buckets.control().clone(),
        runtimes: runtimes.clone(),
        logbook: logbook.clone(),
        offers: leasehold_services::offers(),
        routes: services.routes().merge(usage.routes()),
        assets: assets.clone(),
        peers: peers.clone(),
        secret: secret.clone(),
        base_domain: settings.base_domain.clone(),
    });
    let ingress = Ingress::new(leasehold_ingress::Parts {
        member: member.clone(),
        peers: peers.clone(),
        runtimes: runtimes.clone(),
        assets: assets.clone(),
        logbook: logbook.clone(),
        services: services.clone(),
        api: api.clone(),
        base_domain: settings.base_domain.clone(),
        trusted_proxies: settings.trusted_proxy.clone(),
        locator,
        acme: acme.clone(),
        is_dev: settings.dev,
    });
    tokio::spawn(incoming.serve(Arc::new(Bindings {
        assets: assets.clone(),
        calls: calls.clone(),
        ingress: ingress.clone(),
        services: services.clone(),
    })));
    let imports = crate::data::Imports {
        member: member.clone(),
        peers: peers.clone(),
        objects: objects.clone(),
        control: buckets.control().clone(),
        scratch: settings.data.join("services"),
        tickets: crate::data::Tickets::new(&env),
    };
    let scraped = metrics.clone();
    let console = Console::start(leasehold_console::Parts {
        env: env.clone(),
        member: member.clone(),
        peers: peers.clone(),
        buckets: buckets.clone(),
        runtimes: runtimes.clone(),
        objects: objects.clone(),
        data_dir: settings.data.clone(),
        certificates: ports.certificates.clone().map(|tls| Watch::start(tls, acme.clone())),
        metrics: Box::new(move || scraped.render_all_but_details()),
        export: Box::new(move |trace| collector.iter().for_each(|it| it.collect_timings(trace))),
    });

    let hearing = member.clone();
    let peer_routes = control_router(move |message| {
        let member = hearing.clone();
        async move { member.handle(message).await }
    });
    let peer_routes = peer_routes
        .merge(ingress.peer_router())
        .merge(code::peer_router(runtimes.versions().clone()))
        .merge(heirs::peer_router(objects.clone()))
        .merge(old_code::peer_router(member.clone(), objects.clone()))
        .merge(services.router())
        .merge(api.peer_router())
        .merge(acme.as_ref().map(Acme::peer_router).unwrap_or_default())
        .merge(logbook.peer_router())
        .merge(usage.peer_router())
        .merge(console.peer_router())
        .merge(imports.peer_router());
    tokio::spawn(leasehold_peer::serve(peer_listener, credentials, peer_routes, move |stream| {
        calls.serve_peer(stream)
    }));

    // A node can be ready a moment before its ports are served.
    ports.serve_while_joining(admin_router(&secret, metrics.clone(), || Err("joining")));
    while tokio::time::timeout(JOIN_PATIENCE, member.ready()).await.is_err() {
        tracing::warn!("waiting for a coordinator; `leasehold coordinator` starts one on the same bucket");
        if secret.other().is_some() {
            tracing::warn!(
                "if one is running, it may have missed the previous roll of the secret's rotation"
            );
        }
    }
    let stop = stop_signal()?;
    let watched = member.clone();
    let readiness = move || watched.readiness();
    let guarded = api.guard(api.router().merge(console.router()).merge(imports.admin_router()));
    let admin = admin_router(&secret, metrics, readiness).merge(guarded);
    let (clients, api_clients) = ports.serve(ingress.clone(), admin)?;
    settings.process.announce(&addresses)?;
    tracing::info!(listen = %settings.listen, peers = %member.address(), "serving");

    let folders = folder::EMPTIED.map(|name| settings.data.join(name));
    let disk_lost =
        disk::watch(folders, objects.library(), |is_bad| member.set_defect(Defect::BadDisk, is_bad))
            .map(Arc::new)
            .shared();
    let outcome = tokio::select! {
        () = stop => Ok(()),
        cause = disk_lost.clone() => {
            member.hurry();
            Err(anyhow::anyhow!("{cause:#}"))
        }
    };
    let is_asked = outcome.is_ok();
    let leave = async {
        tracing::info!("draining; a second signal stops at once");
        let hand_over = async {
            // Work could go on behind the move. But the heirs and the coordinators may be about to stop too.
            let waits = !settings.dev && !flaw("drains-at-once");
            let work = async {
                tokio::select! {
                    () = objects.finish_work(), if waits => {}
                    _ = disk_lost.clone(), if waits => {}
                    else => {}
                }
            };
            tokio::join!(work, finish_crons(&services, disk_lost.clone()));
            drain(&member, &ingress, &clients, &runtimes).await;
        };
        // A node that stops for a fault stays on the roster, and so shows as dead.
        tokio::join!(hand_over, OptionFuture::from(is_asked.then(|| registration.withdraw())));
        if !settings.dev {
            finish_later_work(&runtimes, &api_clients, &services).await;
        }
        tokio::join!(logbook.finish(), usage.flush());
    };
    tokio::select! {
        () = leave => outcome,
        () = stop_signal()? => outcome,
    }
}

async fn new_member(settings: &Arguments, process: &Process) -> anyhow::Result<Member> {
    let log_bucket = process.claim_log_bucket(settings.log_bucket.as_ref()).await?;
    if let Some(url) = &log_bucket {
        // The first request checks the bucket's owner, which must not be left until the control bucket is down.
        let bucket = process.buckets.open(url)?;
        leasehold_bucket::persist(&process.env, || bucket.list("probes/")).await?;
    }
    let mut config = NodeConfig::new(&process.name, process.address.clone());
    config.region.clone_from(&settings.process.region);
    config.jurisdictions.clone_from(&settings.jurisdiction);
    config.log_bucket = log_bucket;
    config.storage.puts_per_second = settings.puts_per_second;
    config.follows = settings.followers;
    config.journal = journal::open(&settings.data, &process.buckets, settings.followers)?;
    let retention = Duration::from_secs(u64::from(settings.history_days) * 86_400);
    config.storage.history =
        Some(leasehold_storage::HistoryOptions { retention, kinds: leasehold_services::has_history });
    Ok(Member::new(process.env.clone(), process.buckets.clone(), Arc::new(process.peers.clone()), config))
}

async fn start_acme(
    settings: &Arguments,
    tls: Option<Tls>,
    process: &Process,
    member: &Member,
) -> Option<Acme> {
    let parts = leasehold_certificates::Parts {
        authority: Authority { directory: settings.acme.clone()?, email: settings.acme_email.clone() },
        tls: tls?,
        env: process.env.clone(),
        member: member.clone(),
        peers: process.peers.clone(),
        bucket: process.buckets.control().clone(),
        secret: process.secret.clone(),
    };
    Some(Acme::start(parts).await)
}

/// With no disk a run's end can't be saved, and every call to the node's objects fails meanwhile.
async fn finish_crons(services: &Services, disk_lost: impl Future) {
    tokio::select! {
        biased;
        () = services.finish() => return,
        () = tokio::time::sleep(LAST_CRONS_PATIENCE) => {}
        _ = disk_lost => {}
    }
    tracing::warn!("cutting the cron runs that are still in progress; another node will repeat them");
}

/// The admin port closes last, since it tells load balancers that the node is not ready.
async fn finish_later_work(runtimes: &Runtimes, api_clients: &Listeners, services: &Services) {
    let finish = async {
        runtimes.finish_afterwork().await;
        api_clients.close().await;
        services.finish_jobs().await;
    };
    if tokio::time::timeout(LAST_REQUESTS_PATIENCE, finish).await.is_err() {
        tracing::warn!(
            "cutting the `waitUntil` work, queues' batches and API requests that are still in progress"
        );
    }
}

/// The node goes on serving clients while its shards move, which gives load balancers time to see
/// that it is not ready.
async fn drain(member: &Member, ingress: &Ingress, clients: &Listeners, runtimes: &Runtimes) {
    if let Err(error) = member.drain().await {
        tracing::warn!(%error, "stopping without a hand-over; this node's shards will fail over");
    }
    let last_requests =
        async { tokio::join!(ingress.finish_forwarded(), clients.close(), runtimes.close_sockets()) };
    if tokio::time::timeout(LAST_REQUESTS_PATIENCE, last_requests).await.is_err() {
        tracing::warn!("cutting the requests that are still in progress");
    }
}
