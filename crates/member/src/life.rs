//! A node's incarnations, one after another: join, serve until deposed, and join again.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use leasehold_bucket::{Backoff, Bucket, persist};
use leasehold_control::{
    LEASE, Node, Standing, test_write,
    timing::{HEARTBEAT, LONG_POLL, OWN_ANCHOR_AGE, RENEW_EVERY},
    watch::{until, update},
    wire::{Intent, Reply, Request},
};
use leasehold_model::{Env, Incarnation};
use leasehold_storage::{Storage, erase_log};

use super::{Shared, Workload, renew, shards};

/// How long a node that is leaving waits to take its log with it.
const LAST_ERASURE: Duration = Duration::from_secs(2);
/// The seals of incarnations before these are left behind.
const MOST_ERASURES: usize = 16;

pub(super) async fn run(shared: Arc<Shared>, workload: Box<dyn Workload>) {
    let bucket = match shared.buckets.named(shared.config.log_bucket.as_ref()) {
        Ok(bucket) => bucket,
        Err(cause) => return tracing::error!(%cause, "can't open the log bucket, so this node won't join"),
    };
    let keep =
        |bucket: &Bucket| shared.env.task(bucket.clone().keep_anchored(shared.env.clone(), OWN_ANCHOR_AGE));
    let _anchorers =
        (keep(&bucket), shared.config.log_bucket.as_ref().map(|_| keep(shared.buckets.control())));
    let mut erasing = VecDeque::new();
    while *shared.wish.borrow() == Intent::Serve {
        if let Some(ended) = live(&shared, &bucket, &*workload).await {
            erasing.push_front(shared.env.task(erase_once_settled(shared.clone(), bucket.clone(), ended)));
            erasing.truncate(MOST_ERASURES);
        }
    }
    if let Some(erasing) = erasing.pop_front() {
        let _ = shared.env.timeout(LAST_ERASURE, erasing).await;
    }
    shared.has_left.send_replace(true);
    // With no renewals to send, nothing else would tell the link that its leader is well.
    loop {
        if shared.link.ask(&Request::Ping, LEASE).await.is_ok() {
            shared.link.answered();
        }
        shared.link.pause(RENEW_EVERY).await;
    }
}

struct Ended {
    incarnation: Incarnation,
    held_shards: bool,
}

/// A seal must stay for as long as its log's writer might wake, and only the writer can tell that
/// it won't. So a node that outlives an incarnation clears up after it.
async fn erase_once_settled(shared: Arc<Shared>, bucket: Bucket, ended: Ended) {
    until(&shared.view, |view| !view.map.nodes.contains_key(&ended.incarnation)).await;
    erase_log(&shared.env, &bucket, ended.incarnation, ended.held_shards).await;
}

/// Returns the incarnation once it has stopped, if this node's map has ever shown it.
async fn live(shared: &Arc<Shared>, bucket: &Bucket, workload: &dyn Workload) -> Option<Ended> {
    let incarnation = join(shared, bucket).await?;
    tracing::info!(%incarnation, "joined the cluster");
    let options = shared.config.storage.clone();
    let storage =
        Storage::start(shared.env.clone(), shared.buckets.clone(), bucket.clone(), incarnation, options);
    let _stop = Stop(shared, &storage);
    let mut was_seen = false;
    let serve = async {
        // Renewals start at once, as the state may be large and slow to come.
        until(&shared.view, |view| view.map.nodes.contains_key(&incarnation)).await;
        was_seen = true;
        shared.set_holder(Some(shards::Holder::new(incarnation, storage.clone())));
        tokio::select! {
            biased;
            () = until(&shared.view, |view| !view.map.is_live(incarnation)) => {}
            () = shards::release_recalled(shared, incarnation, &storage, workload) => {}
        }
    };
    tokio::select! {
        biased;
        _ = storage.deposed() => {}
        () = renew::run(shared, incarnation, &storage, workload) => {}
        () = serve => {}
    }
    if *shared.wish.borrow() == Intent::Serve {
        tracing::warn!(%incarnation, "deposed; dropping every object");
        metrics::counter!("leasehold_node_deposed_total").increment(1);
    }
    let held_shards = shared.holder.lock().as_ref().is_none_or(shards::Holder::holds_shards);
    was_seen.then_some(Ended { incarnation, held_shards })
}

/// Ends an incarnation, also when the member is dropped.
struct Stop<'a>(&'a Shared, &'a Storage);

impl Drop for Stop<'_> {
    fn drop(&mut self) {
        self.1.stop();
        self.0.set_holder(None);
        update(&self.0.inheriting, Default::default());
    }
}

/// A request that was lost in a cut must not keep the node out for long after it has healed.
async fn takes_writes(env: &Env, bucket: &Bucket) {
    while env.timeout(LONG_POLL, persist(env, || test_write(env, bucket))).await.is_err() {}
}

async fn join(shared: &Shared, bucket: &Bucket) -> Option<Incarnation> {
    let Shared { env, config, link, .. } = shared;
    // A node that gave up because it couldn't write must not be handed shards until it can.
    tokio::select! {
        biased;
        () = until(&shared.wish, |wish| *wish != Intent::Serve) => return None,
        () = takes_writes(env, bucket) => {}
    }
    until(&link.leader, Option::is_some).await;
    // Nor one that only surfaces between pauses. Its leader may have forgotten that, or never have known.
    while shared.pauses.read(env.now()).count > 0 {
        env.sleep(HEARTBEAT).await;
    }
    let incarnation = Incarnation::random(env);
    let node = Node {
        incarnation,
        name: config.name.clone(),
        address: config.address.clone(),
        region: config.region.clone(),
        jurisdictions: config.jurisdictions.clone(),
        log_bucket: config.log_bucket.clone(),
        release: env!("CARGO_PKG_VERSION").to_owned(),
        reads: config.reads,
        knows_scribes: true,
        follows: config.follows,
        standing: Standing::Serving,
    };
    let term = link.term();
    let request = Request::Join(term, node);
    let mut backoff = Backoff::new(Duration::from_millis(20), RENEW_EVERY);
    loop {
        match link.ask(&request, LEASE).await {
            Ok(Reply::Done) => {
                link.first_term.get_or_init(|| term);
                return Some(incarnation);
            }
            Ok(_) => return None,
            Err(_) if *shared.wish.borrow() != Intent::Serve => return None,
            Err(_) => link.pause(backoff.next_pause()).await,
        }
    }
}
