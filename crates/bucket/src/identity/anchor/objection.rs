//! How a process that can tell an old copy warns those that can't.
//!
//! One that has just started, or has been paused or cut off since the copy was made, knows no anchor that the copy lacks.
//! It may not know or reach those that do, but it shares the copy with them. So they put an *objection* there, which
//! names the anchor that they miss, and it looks for that anchor too.
//!
//! - An objection that lands in the right store stops nobody, since its anchor is there.
//! - It counts only while it is being put again, so a cluster can be restarted on the copy.
//!
//! In a copy that is too young to lack an anchor, it names a [slot](super::landmark). No other process knows of that,
//! so all that write there heed it. Slots are trimmed, so whoever finds such an objection to be false deletes it.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use leasehold_model::{Tick, flaw, record::Record};
use serde::{Deserialize, Serialize};

use super::{Anchor, Anchored, LONGEST_UNSEEN, LOOK_EVERY, Lack, Landmark};
use crate::{BucketError, identity::ANCHORS, s3::on_one_connection, store::measured};

/// The least time between one process's puts of the file, and for how long a reading that finds nothing is good.
const PERIOD: Duration = Duration::from_millis(250);
/// A process that lives meets each of its buckets twice in this time, even at rest.
const NOTICE: Duration = LONGEST_UNSEEN.saturating_mul(2);

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Objection {
    anchor: Option<Anchor>,
    #[serde(default)]
    slot: Option<Landmark>,
    /// It is from a note, which may have been made in a copy. So it only keeps a cluster from starting.
    #[serde(default)]
    is_noted: bool,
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
    /// A put has been answered since the last reading.
    pub is_wanted: bool,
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

    pub(super) fn object(&self, lack: Lack) {
        let (anchor, slot) = match lack {
            Lack::Anchor(anchor) => (Some(anchor), None),
            Lack::Slot(slot) => (None, Some(slot)),
            Lack::First | Lack::Objected => return,
        };
        let may_object = !self.knowledge.only_reads() && !flaw("no-objection") && !flaw("anchors-untold");
        let Some(this) = self.this.upgrade().filter(|_| may_object) else { return };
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
                let objection =
                    Objection { anchor, slot, is_noted: this.goes_by_note(), nonce: this.env.random() }
                        .encode();
                _ = measured("put", this.store.put(&this.objection_key(), objection)).await;
            }
        }));
    }

    /// A process that has long known the newest anchors needs no warning of one. Nor can one that went into a copy stop it.
    fn may_be_behind(&self, now: Tick) -> bool {
        let behind_at = self.known(|known| known.behind_at(now)).unwrap_or(now).max(self.opened_at);
        now - behind_at < NOTICE
            || self.trusted_since().is_none()
            || matches!(self.state.lock().missing, Some(Lack::Objected))
    }

    /// Whether it is a command, or has looked for a leader and none has spoken for the bucket.
    fn awaits_objections(&self) -> bool {
        if !self.knowledge.expects_a_leader.load(Relaxed) {
            return true;
        }
        self.trusted_since().is_none()
            && (self.watching.try_lock().is_err()
                || matches!(self.state.lock().missing, Some(Lack::Objected)))
    }

    /// Part of every look, though it seldom asks the store.
    pub(super) async fn heed_objection(&self) -> Result<Option<Lack>, BucketError> {
        if self.is_irreplaceable || !self.knowledge.heeds_objections() {
            return Ok(None);
        }
        let sent = self.env.now();
        let may_be_behind = self.may_be_behind(sent);
        {
            let objections = &self.state.lock().objections;
            if !(may_be_behind || objections.is_wanted) || sent < objections.clear_until {
                return Ok(None);
            }
        }
        let key = self.objection_key();
        if let Some(objection) =
            self.promptly(|| self.read(&key)).await?.and_then(|file| Objection::decode(&file).ok())
        {
            let is_true = match (&objection.slot, objection.anchor) {
                _ if objection.is_noted && !self.awaits_objections() => false,
                (Some(slot), _) => self.lacks(slot).await?,
                (None, Some(anchor)) if may_be_behind && !self.has_put(anchor) => {
                    self.lack_of(Some(anchor), true).await?.is_some()
                }
                (None, _) => false,
            };
            let objections = &mut self.state.lock().objections;
            if is_true && objections.uphold(self.env.now(), objection.clone()) {
                objections.read_afresh();
                return Ok(Some(Lack::Objected));
            }
            if is_true || objection.slot.is_some() {
                let store = self.store.clone();
                self.env.spawn(async move { _ = measured("delete", store.delete(vec![key])).await });
            }
        }
        let objections = &mut self.state.lock().objections;
        (objections.clear_until, objections.is_wanted) = (sent + PERIOD, false);
        Ok(None)
    }

    /// Its own looks then show whether the store is from before that anchor, or has only lost it.
    fn has_put(&self, anchor: Anchor) -> bool {
        self.state.lock().taken.is_some_and(|own| own == anchor || own.follows(anchor))
    }
}
