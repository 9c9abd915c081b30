//! An alarm that ends its process is given up after six retries, and no other alarm is.
//!
//! The node can't see which object ended a process. So those whose alarms were due are *suspects*,
//! and are next opened in up to [`WAYS`] processes that take no other objects. The innocent run their
//! alarms there. Whichever process ends again is split again, until the culprit is alone, and only
//! an end that finds it alone uses a retry.

use std::{
    collections::HashMap,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use leasehold_model::{ObjectKey, VersionId};
use leasehold_runtime::ProcessId;
use parking_lot::Mutex;
use tokio::time::Instant;

/// As on Cloudflare, the pause before each retry is twice the one before.
const MOST_RETRIES: u32 = 6;
const FIRST_PAUSE: Duration = Duration::from_secs(2);
const WAYS: usize = 8;
/// Longer than any pause and run together. It clears out objects that have left the node.
pub const REMEMBERED: Duration = Duration::from_secs(3600);

/// Names a process for suspects: the one that they were in, and which share of its suspects.
pub type Share = (ProcessId, usize);

/// The end of a process that its code brought about.
pub struct Fault {
    process: ProcessId,
    was_shared: bool,
    /// Whether its objects may have run out of memory between them.
    pub is_for_shared_memory: bool,
    suspects: AtomicUsize,
    others: AtomicUsize,
}

impl Fault {
    pub fn new(process: ProcessId, objects: usize, is_for_memory: bool) -> Self {
        let (was_shared, (suspects, others)) = (objects > 1, Default::default());
        Self { process, was_shared, is_for_shared_memory: was_shared && is_for_memory, suspects, others }
    }

    /// It is none of those for alarms.
    pub fn next_share_for_memory(&self) -> Share {
        (self.process, WAYS + self.others.fetch_add(1, Relaxed) % (WAYS / 2))
    }
}

#[derive(Clone, Copy)]
pub struct Suspect {
    version: VersionId,
    pub alarm_ms: u64,
    /// The runs that ended a process in which it was alone.
    pub failures: u32,
    pub share: Share,
    next_run: Instant,
}

impl Suspect {
    pub fn is_given_up(&self) -> bool {
        self.failures > MOST_RETRIES
    }
}

#[derive(Default)]
pub struct Suspects(Mutex<HashMap<ObjectKey, Suspect>>);

impl Suspects {
    /// Notes that the object's alarm was due when its process ended.
    pub fn add(&self, key: ObjectKey, version: VersionId, alarm_ms: u64, fault: &Fault) {
        let earlier = self.get(&key, version, Some(alarm_ms)).map_or(0, |suspect| suspect.failures);
        let is_retried = !fault.was_shared && earlier < MOST_RETRIES;
        let suspect = Suspect {
            version,
            alarm_ms,
            failures: earlier + u32::from(!fault.was_shared),
            share: (fault.process, fault.suspects.fetch_add(1, Relaxed) % WAYS),
            next_run: Instant::now() + if is_retried { FIRST_PAUSE * (1 << earlier) } else { Duration::ZERO },
        };
        self.0.lock().insert(key, suspect);
    }

    /// New code, or a new alarm, is not suspected.
    pub fn get(&self, key: &ObjectKey, version: VersionId, alarm_ms: Option<u64>) -> Option<Suspect> {
        self.0.lock().get(key).filter(|it| it.version == version && Some(it.alarm_ms) == alarm_ms).copied()
    }

    pub fn is_pausing(&self, key: &ObjectKey, version: VersionId, alarm_ms: u64) -> bool {
        self.get(key, version, Some(alarm_ms)).is_some_and(|suspect| suspect.next_run > Instant::now())
    }

    pub fn forget_old(&self) {
        self.0.lock().retain(|_, suspect| suspect.next_run.elapsed() < REMEMBERED);
    }
}
