//! Admits only peers that use the same live bucket as this process.
//!
//! A copy of the bucket holds the original's addresses, and needs the same secret. So two processes
//! each look for the other's [`Mark`] in their own bucket. The copy may have the original's marks,
//! but the original never has those that were left in the copy, and both must agree.
//!
//! Two processes that have each agreed with a third need not look. Every node agrees with the
//! leader, so nodes meet each other without the store.

#[cfg(test)]
mod tests;

use std::{
    collections::{HashSet, VecDeque},
    net::IpAddr,
    sync::Arc,
    time::Duration,
};

use leasehold_bucket::{Bucket, BucketError, identity::Mark};
use leasehold_control::term::LeaderFinder;
use leasehold_model::{Env, Tick, record::Record};
use leasehold_peer::{Admission, Credentials, Peers, Secret};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// How many coordinators a greeting names.
const WITNESSES: usize = 8;
const GREET_LEADER_EVERY: Duration = Duration::from_secs(1);
/// Refused peers call again many times a second.
const QUIET_TIME: Duration = Duration::from_secs(10);

#[derive(Serialize, Deserialize)]
struct Greeting {
    mark: Mark,
    is_coordinator: bool,
    /// The last coordinators that the sender has agreed with.
    witnesses: VecDeque<Mark>,
    /// Always zero. Release 0.3.0 can't read a greeting without it.
    upgrade_left: Duration,
}

impl Record for Greeting {
    const MAGIC: [u8; 4] = *b"LHpg";
}

#[derive(Default)]
struct Known {
    /// Marks that are in this bucket, which doesn't make it their processes' bucket.
    found: HashSet<Mark>,
    agreed: HashSet<Mark>,
    witnesses: VecDeque<Mark>,
    next_complaint: Tick,
    next_repair: Tick,
}

#[derive(Clone)]
pub struct SameBucket {
    env: Env,
    bucket: Bucket,
    mark: Mark,
    is_coordinator: bool,
    known: Arc<Mutex<Known>>,
}

impl SameBucket {
    /// The mark must be in the bucket already.
    pub fn new(env: Env, bucket: Bucket, mark: Mark, is_coordinator: bool) -> Self {
        let known = Known { agreed: [mark].into(), ..Known::default() };
        Self { env, bucket, mark, is_coordinator, known: Arc::new(known.into()) }
    }

    /// What the process shows to its peers, and its way to them.
    pub fn guard(&self, secret: Secret, listening_on: Option<IpAddr>) -> (Credentials, Peers) {
        let credentials = Credentials { secret, admission: Some(Arc::new(self.clone())) };
        (credentials.clone(), Peers::new(credentials, listening_on))
    }

    /// Has a standby agree with each leader, so that its own takeover needs no look at any mark.
    pub async fn greet_leaders(self, peers: Peers) {
        let (mut finder, mut greeted) = (LeaderFinder::default(), None);
        loop {
            if let Ok(Some(leader)) = finder.leader(&self.bucket).await
                && greeted.as_ref() != Some(&leader)
                && peers.reach(&leader).await.is_ok()
            {
                greeted = Some(leader);
            }
            self.env.sleep(GREET_LEADER_EVERY).await;
        }
    }

    /// A look runs on by itself, so that on a slow store the peer's next attempt finds it done.
    async fn finds(&self, mark: Mark) -> Result<bool, BucketError> {
        let Self { bucket, known, .. } = self.clone();
        let look = tokio::spawn(async move {
            let is_there = mark.is_in(&bucket).await?;
            known.lock().found.extend(is_there.then_some(mark));
            Ok(is_there)
        });
        look.await.unwrap_or_else(|ended| Err(BucketError::Unavailable(ended.to_string())))
    }

    async fn examine(&self, greeting: Option<&[u8]>) -> Result<(), String> {
        let url = self.bucket.url();
        let greeting =
            greeting.ok_or("it is of a release before 0.3.0, and only 0.3.0 can run beside this one")?;
        let Greeting { mark, witnesses, .. } =
            Greeting::decode(greeting).map_err(|cause| format!("its greeting can't be read: {cause}"))?;
        let is_known = {
            let known = self.known.lock();
            known.found.contains(&mark)
                || witnesses.iter().chain([&mark]).any(|mark| known.agreed.contains(mark))
        };
        if is_known || self.finds(mark).await.map_err(|cause| format!("it can't be checked: {cause}"))? {
            return Ok(());
        }
        Err(format!("it does not use the bucket {url}; one of the two may be a copy of the other"))
    }

    fn is_due(&self, next: &mut Tick) -> bool {
        let now = self.env.now();
        let is_due = *next <= now;
        if is_due {
            *next = now + QUIET_TIME;
        }
        is_due
    }
}

#[async_trait::async_trait]
impl Admission for SameBucket {
    fn greeting(&self) -> Vec<u8> {
        let (witnesses, upgrade_left) = (self.known.lock().witnesses.clone(), Duration::ZERO);
        Greeting { mark: self.mark, is_coordinator: self.is_coordinator, witnesses, upgrade_left }
            .encode()
            .into()
    }

    async fn judge(&self, greeting: Option<&[u8]>) -> Result<(), String> {
        self.examine(greeting).await.inspect_err(|reason| {
            if self.is_due(&mut self.known.lock().next_complaint) {
                tracing::warn!(reason, "refused a process that has the cluster's secret");
            }
        })
    }

    fn answered(&self, greeting: &[u8], is_accepted: bool) {
        let Ok(Greeting { mark, is_coordinator, .. }) = Greeting::decode(greeting) else {
            return;
        };
        let mut known = self.known.lock();
        if is_accepted {
            if known.agreed.insert(mark) && is_coordinator {
                known.witnesses.push_front(mark);
                known.witnesses.truncate(WITNESSES);
            }
        } else if self.is_due(&mut known.next_repair) {
            tracing::warn!("a peer can't find this process's mark in its bucket; is this bucket a copy?");
            // The other cause is that the mark was deleted.
            let Self { mark, bucket, .. } = self.clone();
            tokio::spawn(async move { mark.leave_in(&bucket).await });
        }
    }
}
