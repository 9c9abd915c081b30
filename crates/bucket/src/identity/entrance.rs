//! How a process or a command comes to use a cluster's buckets.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use bytes::Bytes;
use leasehold_model::{Env, Tick};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    Anchors, Generation, SECRET_CHECK,
    anchor::{Anchored, FirstAnchor},
    series::{BucketId, Knowledge},
};
use crate::{Bucket, BucketError, BucketUrl, Buckets, read_named};

/// What its use of the control bucket and of each log bucket have in common.
#[derive(Clone)]
pub(crate) struct Entrance {
    pub(super) env: Env,
    pub(crate) generation: Generation,
    pub(super) knowledge: Arc<Knowledge>,
    pub(super) control: BucketId,
}

impl Entrance {
    /// The cluster's files in a bucket in which `first` has just been read. `claim` is the control bucket's record of it.
    pub(super) fn to(
        &self,
        url: &BucketUrl,
        bucket: Bucket,
        first: FirstAnchor,
        claim: &[u8],
    ) -> (Bucket, Arc<Anchored>) {
        let anchored = Anchored::new(self, bucket, xxh3_64(&[&first.content, claim].concat()), first);
        (Bucket::new(url.clone(), self.generation.of(anchored.clone())).entered_by(self.clone()), anchored)
    }
}

impl Buckets {
    /// For the leader of a cluster that has something to lose, to hand on.
    pub fn newest_anchors(&self) -> Anchors {
        self.control().entrance().map(|entrance| entrance.knowledge.newest()).unwrap_or_default()
    }

    /// From now on, a bucket that lacks its anchor is a wrong one. A leader gives none while there is nothing to lose.
    pub fn hear_of(&self, anchors: Option<Anchors>) {
        if let Some((entrance, anchors)) = self.control().entrance().zip(anchors) {
            entrance.knowledge.hear(entrance.env.now(), anchors);
        }
    }

    /// The same, for those that were read in the control bucket, and so prove nothing about it.
    pub fn read_of(&self, mut anchors: Option<Anchors>) {
        if let Some((entrance, anchors)) = self.control().entrance().zip(anchors.as_mut()) {
            anchors.0.remove(&entrance.control);
        }
        self.hear_of(anchors);
    }

    /// From now on, a bucket in which another process misses an anchor is a wrong one.
    pub fn heed_objections(&self) {
        self.control().entrance().inspect(|entrance| entrance.knowledge.heed_objections());
    }

    /// For a command that only reads. From now on no bucket answers until it is [known to be no old copy](Bucket::trusted).
    pub fn become_reader(&self) {
        self.control().entrance().inspect(|entrance| entrance.knowledge.become_reader());
    }

    pub(crate) fn expect_a_leader(&self) {
        self.control()
            .entrance()
            .inspect(|entrance| entrance.knowledge.expects_a_leader.store(true, Relaxed));
    }

    /// For a process that may lead, and so can't count on being told of anchors before it confirms anything.
    pub fn withdraw_trust(&self) {
        self.control().entrance().inspect(|it| it.knowledge.trust.withdraw(it.control));
    }

    /// Nobody had gone on without this process at that time.
    pub fn keep_trust(&self, at: Tick) {
        self.control().entrance().inspect(|it| it.knowledge.trust.keep(None, at));
    }

    /// It has heard of all the anchors that there were at that time.
    pub fn regain_trust(&self, at: Tick) {
        self.control().entrance().inspect(|it| it.knowledge.trust.regain(None, at, it.env.now()));
    }

    pub fn trusts_control(&self) -> bool {
        self.control()
            .entrance()
            .is_none_or(|it| it.knowledge.trusted_since(it.control, it.env.now()).is_some())
    }

    /// Whether others may keep or regain their trust on this process's word.
    pub fn is_in_touch(&self) -> bool {
        let entrance = self.control().entrance().filter(|it| it.knowledge.heeds_objections());
        entrance.is_none_or(|it| it.knowledge.trust.is_in_touch(it.control, it.env.now()))
    }

    /// Whether this process has yet to hear of anchors, or to hand them on.
    pub fn has_nothing_to_lose(&self) -> bool {
        self.control().entrance().is_none_or(|entrance| entrance.knowledge.is_blank())
    }

    /// Like [`Self::with`], for a simulated log bucket that has this `identity` as its first anchor.
    #[must_use]
    pub fn with_entered(self, bucket: Bucket, identity: Bytes) -> Self {
        let (url, first) = (bucket.url().clone(), FirstAnchor { key: SECRET_CHECK, content: identity });
        let entrance = self.control().entrance().expect("the control bucket has been entered");
        let (bucket, _) = entrance.to(&url, bucket, first, url.to_string().as_bytes());
        self.with(bucket)
    }
}

/// The files of the cluster that is in a control bucket now. Should its address come to lead to any other bucket, every
/// request fails as unavailable.
///
/// The error is `NotFound` if no cluster is there. To enter a bucket again changes nothing.
pub async fn enter(env: &Env, bucket: &Bucket) -> Result<Bucket, BucketError> {
    if bucket.entrance().is_some() {
        return Ok(bucket.clone());
    }
    let identity = read_named(env, 0, || bucket.get(SECRET_CHECK)).await?;
    Ok(enter_by(env, bucket, identity))
}

/// The same, for a caller that has just read the bucket's `identity`.
pub fn enter_by(env: &Env, bucket: &Bucket, identity: Bytes) -> Bucket {
    Generation::named_in(&identity).enter(env, bucket, identity)
}

impl Generation {
    /// The same, for a restore, whose `identity` must lead nobody to its files yet.
    pub fn enter(self, env: &Env, bucket: &Bucket, identity: Bytes) -> Bucket {
        let (knowledge, control) = (Arc::default(), xxh3_64(&identity));
        let entrance = Entrance { env: env.clone(), generation: self, knowledge, control };
        entrance.to(bucket.url(), bucket.clone(), FirstAnchor { key: SECRET_CHECK, content: identity }, &[]).0
    }
}
