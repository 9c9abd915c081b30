//! Replaces the state's [`Voucher`] whenever a change waits to be confirmed.
//!
//! ```text
//! put the next ── name it in the log ── every node with a lease has that ── void the former ── confirm
//! ```
//!
//! So wherever the leader stops, those nodes hold one that is good. Changes that wait together share a round.

use std::sync::Arc;

use bytes::Bytes;
use leasehold_bucket::{Bucket, BucketError};
use leasehold_control::{
    StateVersion,
    timing::HEARTBEAT,
    voucher::{MARKS, VOUCHERS, Validity, Voucher, mark_key, voucher_key},
    watch::until,
};
use leasehold_log::{Deposed, hedged};
use leasehold_model::{Format, record::Record};
use tokio::sync::watch;

use super::leadership::Leadership;

#[derive(Default)]
pub(super) struct Vouching {
    /// The last change that waits to be confirmed.
    wanted: watch::Sender<StateVersion>,
    /// Every voucher from before this version is void.
    void_before: watch::Sender<StateVersion>,
}

impl Leadership {
    /// Waits until no node that lacks the changes up to `version` holds a good voucher.
    pub async fn void_vouchers_before(&self, version: StateVersion) {
        let change = {
            let core = self.core.lock();
            let state = core.leader.state();
            (state.map.format() >= Format::V0_4).then(|| version.min(state.catalog_version))
        };
        let Some(change) = change else { return };
        self.vouching.wanted.send_modify(|wanted| *wanted = change.max(*wanted));
        until(&self.vouching.void_before, |void_before| *void_before >= change).await;
    }
}

pub(super) async fn run(leadership: Arc<Leadership>) -> Result<(), Deposed> {
    let Leadership { env, buckets, core, everywhere, vouching, .. } = &*leadership;
    let bucket = buckets.control();
    while core.lock().leader.state().map.format() < Format::V0_4 {
        env.sleep(HEARTBEAT).await;
    }
    let mut _clearing = None;
    // An earlier leader may have stopped in the middle of a round, or its voucher may have been lost since.
    let mut is_inherited = true;
    loop {
        let (voucher, slot) = leadership.decide(|leader, _| leader.state().voucher.clone());
        leadership.saved(slot).await?;
        if let Some(Voucher { key, since, former }) = voucher {
            until(everywhere, |applied| *applied >= since).await;
            let (old, content) = match &former {
                Some(former) => (former.clone(), Validity::Void(since).encode()),
                // A node that has yet to hear of vouchers must not go on trusting its listing.
                None => (mark_key(since), Bytes::new()),
            };
            while hedged(env, 0, || bucket.put(&old, content.clone())).await.is_err() {
                env.sleep(HEARTBEAT).await;
            }
            vouching.void_before.send_replace(since);
            _clearing = former.map(|former| env.task(delete_before(bucket.clone(), former)));
            if !is_inherited || hedged(env, 0, || bucket.get(&key)).await == Ok(Validity::Good.encode()) {
                until(&vouching.wanted, |wanted| *wanted > since).await;
            }
        }
        is_inherited = false;
        let version = core.lock().leader.state().version;
        let put = || async move {
            let key = voucher_key(version, env.random());
            bucket.put(&key, Validity::Good.encode()).await.map(|()| key)
        };
        match hedged(env, 0, put).await {
            Ok(key) => core.lock().leader.vouch(key),
            Err(error) => {
                tracing::error!(%error, "can't write a voucher, so no change is confirmed");
                env.sleep(HEARTBEAT).await;
            }
        }
    }
}

/// What this misses is left to the next round.
async fn delete_before(bucket: Bucket, former: String) -> Result<(), BucketError> {
    let keys = bucket.list(MARKS).await?.into_iter().map(|file| file.key);
    let old = Vec::from_iter(keys.filter(|key| key.starts_with(VOUCHERS) && *key < former));
    if old.is_empty() { Ok(()) } else { bucket.delete(old).await }
}
