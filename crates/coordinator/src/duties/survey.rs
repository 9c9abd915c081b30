//! Reads a bucket's traces for a leader that doubts its state, and lets each log bucket lead to the others.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use leasehold_bucket::{Backoff, Bucket, BucketError, BucketUrl, identity::SECRET_CHECK, persist_for};
use leasehold_control::{
    survey::Survey,
    timing::{HEARTBEAT, SUSPICION},
    wire::{Reply, Request},
};
use leasehold_log::{Deposed, first_answer};
use leasehold_model::{Address, Transport, record::Record};
use leasehold_storage::Trace;

use crate::leadership::Leadership;

/// Other buckets' shards wait this long for one that is down. Most of it passes while the old leases run out.
const PATIENCE: Duration = Duration::from_secs(3);
/// A bucket that no node logs to may have been removed for good.
const UNUSED_RETRY: Duration = Duration::from_secs(30);
/// How many of a bucket's nodes are asked whether it is up.
const PROBED: usize = 16;

struct Surveyor {
    leadership: Arc<Leadership>,
    transport: Arc<dyn Transport>,
    url: Option<BucketUrl>,
}

pub(super) async fn survey(
    leadership: Arc<Leadership>,
    transport: Arc<dyn Transport>,
    url: Option<BucketUrl>,
) {
    let surveyor = Surveyor { leadership: leadership.clone(), transport, url: url.clone() };
    let bucket = match leadership.buckets.named(url.as_ref()) {
        Ok(bucket) => bucket,
        Err(cause) => return surveyor.give_up_waiting(cause.to_string()).await,
    };
    let survey = tokio::select! {
        biased;
        survey = surveyor.read() => survey,
        survey = surveyor.by_node(), if url.is_some() => survey,
        never = surveyor.watch_for_silence(&bucket) => never,
    };
    let (late, _) = leadership.decide(|leader, now| leader.surveyed(now, url, &survey));
    surveyor.pass_over(late).await;
}

impl Surveyor {
    /// A survey has only each shard's latest trace, and leaves out those that are passed over. So the next may show an
    /// earlier one, which is just as far from this state.
    async fn pass_over(&self, mut late: Vec<Trace>) {
        let Leadership { env, buckets, core, .. } = &*self.leadership;
        if late.is_empty() {
            return;
        }
        // The next leader leaves out a whole file, whose other shards this one may have yet to follow.
        while !core.lock().leader.trusts_state() {
            env.sleep(HEARTBEAT).await;
        }
        let ((), followed) = self.leadership.decide(|_, _| ());
        if self.leadership.saved(followed).await.is_err() {
            return;
        }
        while !late.is_empty() {
            for trace in &late {
                _ = trace.pass_over(env, buckets).await;
            }
            let survey = Survey::of(env, buckets, self.url.as_ref()).await;
            match survey.map(|survey| core.lock().leader.still_ahead(&survey)) {
                Ok(ahead) if ahead != late => late = ahead,
                // The store is down, or its listing lags.
                _ => env.sleep(SUSPICION).await,
            }
        }
    }

    async fn read(&self) -> Survey {
        let Self { leadership, url, .. } = self;
        let (env, began, mut backoff) = (&leadership.env, leadership.env.now(), Backoff::default());
        while leadership.core.lock().leader.unsurveyed().contains(url) {
            match Survey::of(env, &leadership.buckets, url.as_ref()).await {
                Ok(survey) => return self.with_claims(survey).await,
                Err(_) if env.now() - began < PATIENCE => {}
                Err(cause) => {
                    self.give_up_waiting(cause.to_string()).await;
                    let nodes = leadership.core.lock().leader.state().map.nodes.clone();
                    if url.is_some() && nodes.values().all(|node| node.log_bucket != *url) {
                        env.sleep(UNUSED_RETRY).await;
                    }
                }
            }
            backoff.wait(env).await;
        }
        Survey::default()
    }

    /// For a leader that is cut from the bucket.
    async fn by_node(&self) -> Survey {
        let env = &self.leadership.env;
        loop {
            env.sleep(SUSPICION).await;
            let writers = self.writers();
            let Some(index) = (env.random() as usize).checked_rem(writers.len()) else { continue };
            let is_lost = async {
                while self.writers().contains(&writers[index]) {
                    env.sleep(HEARTBEAT).await;
                }
            };
            let reply = tokio::select! {
                biased;
                reply = self.ask(&writers[index], Request::Survey) => reply,
                () = is_lost => None,
            };
            if let Some(Reply::Surveyed(survey)) = reply {
                return self.with_claims(survey).await;
            }
        }
    }

    /// A log bucket's URL leads to its store only while the control bucket has its claim, which an old copy lacks.
    async fn with_claims(&self, survey: Survey) -> Survey {
        let Leadership { env, buckets, core, .. } = &*self.leadership;
        let known = core.lock().leader.state().map.log_buckets.clone();
        for url in survey.mentioned.iter().filter(|url| self.url.is_some() && !known.contains(*url)) {
            _ = leasehold_log::hedged(env, 0, || buckets.control().mention(env, url)).await;
        }
        survey
    }

    /// A large bucket takes long to read, so only a small request can tell one that is down.
    async fn watch_for_silence(&self, bucket: &Bucket) -> ! {
        let env = &self.leadership.env;
        loop {
            env.sleep(SUSPICION).await;
            let ask = || first_answer(env, 0, || bucket.get(SECRET_CHECK));
            if let Err(BucketError::Unavailable(cause)) = persist_for(env, PATIENCE - SUSPICION, ask).await {
                self.give_up_waiting(cause).await;
            }
        }
    }

    /// Unless a node reaches the bucket, and so can read it. Nothing can be done without the control bucket anyway.
    async fn give_up_waiting(&self, cause: String) {
        let Some(url) = &self.url else { return };
        let writers = self.writers();
        let probes = FuturesUnordered::new();
        writers.iter().take(PROBED).for_each(|node| probes.push(self.ask(node, Request::Probe)));
        let is_up = probes.any(|reply| std::future::ready(matches!(reply, Some(Reply::Done))));
        if !self.leadership.env.timeout(PATIENCE, is_up).await.unwrap_or(false)
            && self.leadership.core.lock().leader.survey_is_stuck(&self.url)
        {
            tracing::warn!(%url, %cause, "can't check that a log bucket has no later files than the control bucket");
        }
    }

    fn writers(&self) -> Vec<Address> {
        self.leadership.core.lock().leader.surveyors_of(self.leadership.env.now(), &self.url)
    }

    async fn ask(&self, node: &Address, request: Request) -> Option<Reply> {
        Reply::decode(&self.transport.call(node, request.encode()).await.ok()?).ok()
    }
}

/// Has every log bucket mention every other.
pub(super) async fn introduce_buckets(leadership: Arc<Leadership>) -> Result<(), Deposed> {
    let (env, mut tasks) = (&leadership.env, BTreeMap::new());
    loop {
        env.sleep(HEARTBEAT).await;
        let count = leadership.core.lock().leader.state().map.log_buckets.len();
        if count > tasks.len().max(1) {
            let (all, slot) = leadership.decide(|leader, _| leader.state().map.log_buckets.clone());
            leadership.saved(slot).await?;
            for url in &all {
                let others = all.without(url).into_iter().collect();
                tasks.insert(url.clone(), env.task(mention_in(leadership.clone(), url.clone(), others)));
            }
        }
    }
}

async fn mention_in(leadership: Arc<Leadership>, url: BucketUrl, others: Vec<BucketUrl>) {
    let (env, mut backoff) = (&leadership.env, Backoff::new(HEARTBEAT, UNUSED_RETRY));
    let Ok(bucket) = leadership.buckets.open(&url) else { return };
    for other in &others {
        while first_answer(env, 0, || bucket.mention(env, other)).await.is_err() {
            backoff.wait(env).await;
        }
    }
}
