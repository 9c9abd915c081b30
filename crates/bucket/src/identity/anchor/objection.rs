//! How a process that can tell an old copy warns those that can't.
//!
//! One that has just started, or has been paused or cut off since the copy was made, knows no anchor that the copy lacks.
//! It may not know or reach those that do, but it shares the copy with them. So they put an *objection* there, which
//! names the anchor that they miss, and it looks for that anchor too.
//!
//! - An objection that lands in the right store stops nobody, since its anchor is there.
//! - It counts only while it is being put again, so a cluster can be restarted on the copy.

use std::time::Duration;

use leasehold_model::{Tick, flaw, record::Record};
use serde::{Deserialize, Serialize};

use super::{Anchor, Anchored, LONGEST_UNSEEN, LOOK_EVERY, Lack};
use crate::{BucketError, identity::ANCHORS, s3::on_one_connection, store::measured};

/// The least time between one process's puts of the file, and for how long a reading that finds nothing is good.
const PERIOD: Duration = Duration::from_millis(250);
/// A process that lives meets each of its buckets twice in this time, even at rest.
const NOTICE: Duration = LONGEST_UNSEEN.saturating_mul(2);

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Objection {
    anchor: Anchor,
    /// Tells each put from the last.
    nonce: u64,
}

impl Record for Objection {
    const MAGIC: [u8; 4] = *b"LHim";
}

#[derive(Default)]
pub(super) struct Objections {
    next_put: Tick,
    /// After this, every look has a reading of its own. One that left it to another could pass before that is answered.
    clear_until: Tick,
    upheld: Option<Upheld>,
}

/// An objection whose anchor this process has missed too.
struct Upheld {
    objection: Objection,
    read_at: Tick,
    /// It grows only while the file is being read, since nobody can put it during an outage.
    age: Duration,
}

impl Objections {
    pub fn read_afresh(&mut self) {
        self.clear_until = Tick::default();
    }

    /// Whether its author may still be running.
    fn uphold(&mut self, now: Tick, objection: Objection) -> bool {
        let last = self.upheld.take().filter(|last| last.objection == objection);
        let age = last.map(|last| last.age + (now - last.read_at).min(LOOK_EVERY)).unwrap_or_default();
        self.upheld = Some(Upheld { objection, read_at: now, age });
        age < NOTICE
    }
}

impl Anchored {
    /// A log bucket that is claimed again has another id, so the nodes that wait for the lost one go unheard.
    fn objection_key(&self) -> String {
        format!("{ANCHORS}missed-{:016x}", self.id)
    }

    pub(super) fn object(&self, anchor: Anchor) {
        let Some(this) = self.this.upgrade().filter(|_| !flaw("no-objection") && !flaw("anchors-untold"))
        else {
            return;
        };
        {
            let (objections, now) = (&mut self.state.lock().objections, self.env.now());
            if now < objections.next_put {
                return;
            }
            objections.next_put = now + PERIOD;
        }
        self.env.spawn(on_one_connection(async move {
            // An empty bucket must stay empty, for a restore.
            if matches!(this.lack_of(None, false).await, Ok(None)) {
                let objection = Objection { anchor, nonce: this.env.random() }.encode();
                _ = measured("put", this.store.put(&this.objection_key(), objection)).await;
            }
        }));
    }

    /// A process that has long known the newest anchors needs no warning. Nor can one that went into a copy stop it.
    fn is_reading_due(&self, now: Tick) -> bool {
        let behind_at = self.known(|known| known.behind_at(now)).unwrap_or(now).max(self.opened_at);
        let may_be_behind = now - behind_at < NOTICE || self.trusted_since().is_none();
        let state = self.state.lock();
        matches!(state.missing, Some(Lack::Objected))
            || (may_be_behind && now >= state.objections.clear_until)
    }

    /// Part of every look, though it seldom asks the store.
    pub(super) async fn heed_objection(&self) -> Result<Option<Lack>, BucketError> {
        let sent = self.env.now();
        if self.is_irreplaceable || !self.knowledge.heeds_objections() || !self.is_reading_due(sent) {
            return Ok(None);
        }
        let key = self.objection_key();
        if let Some(objection) = self.read(&key).await?.and_then(|file| Objection::decode(&file).ok())
            && self.lack_of(Some(objection.anchor), true).await?.is_some()
        {
            let objections = &mut self.state.lock().objections;
            if objections.uphold(self.env.now(), objection) {
                objections.read_afresh();
                return Ok(Some(Lack::Objected));
            }
            let store = self.store.clone();
            self.env.spawn(async move { _ = measured("delete", store.delete(vec![key])).await });
        }
        self.state.lock().objections.clear_until = sent + PERIOD;
        Ok(None)
    }
}
