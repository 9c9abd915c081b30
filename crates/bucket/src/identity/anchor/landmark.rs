//! Knows a store by the slots that this process has saved there, which are newer than any anchor.
//!
//! A copy that is a moment old, such as a replica that lags, has every anchor. It lacks the last slot, so looks ask for
//! that too until a later anchor comes. A slot that only one store was sent also stands in for the anchors before it, so
//! a busy process makes no more requests for this, and doesn't notice if the store loses those.

use std::time::Duration;

use bytes::Bytes;
use leasehold_model::{Tick, flaw};
use serde::{Deserialize, Serialize};

use super::{Anchor, Anchored, Lack};
use crate::{BucketError, s3::on_one_connection};

/// An anchor that is heard of this long after a slot was saved was put after it.
pub(crate) const ANCHORS_DELAY: Duration = Duration::from_millis(2500);
/// A store that has every anchor, and lacks a slot for this long, is taken to have lost that put. Nothing tells it from a
/// young copy, and otherwise one lost put would stop everyone who writes there for good.
const LONGEST_LACK: Duration = Duration::from_secs(60);

/// A saved slot. It is in the bucket until its writer saves another, or its log is over.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Landmark {
    pub key: String,
    /// Another store may have a seal under that key, or another cluster's slot.
    pub header: Vec<u8>,
    /// The log is over once this file is gone.
    pub first_key: String,
    /// Or once this one says [`Self::SEALED`].
    pub mark_key: String,
}

impl Landmark {
    pub const SEALED: Bytes = Bytes::from_static(b"\n");
}

/// A slot whose put has succeeded.
pub struct LandedSlot {
    pub landmark: Landmark,
    pub content: Bytes,
    pub first_sent: Tick,
    /// If not, a wrong store may have it too.
    pub was_sent_once: bool,
}

#[derive(Default)]
pub(super) struct Landmarks {
    pub latest: Option<Landmark>,
    saved_at: Tick,
    /// A second put of the latest may have landed in a wrong store, which then seems to lack nothing.
    is_repeated: bool,
    lacked_since: Option<Tick>,
    /// The latest that was sent once, and after the newest anchor was seen.
    pub stand_in: Option<Landmark>,
    anchored_at: Tick,
}

impl Landmarks {
    pub fn note_anchor(&mut self, now: Tick) {
        (self.stand_in, self.anchored_at) = (None, now);
    }

    /// It may only have been trimmed, so the look's next try goes by the anchor and the latest slot. If that slot proves
    /// nothing, this one takes its place.
    fn miss_stand_in(&mut self, missed: &Landmark, is_absent: bool) {
        if self.stand_in.take_if(|now| now == missed).is_some() && is_absent && self.is_repeated {
            (self.latest, self.is_repeated) = (Some(missed.clone()), false);
        }
    }
}

impl Anchored {
    pub(super) fn note_saved(&self, slot: LandedSlot) {
        let is_needless = self.is_irreplaceable || self.knowledge.is_blank() || flaw("last-slot-unasked");
        self.knowledge.last_slot.send_modify(|last| {
            if self.is_control && !is_needless {
                *last = Some((slot.landmark.clone(), self.env.now()));
            }
        });
        if is_needless {
            return;
        }
        let landmarks = &mut self.state.lock().landmarks;
        if slot.was_sent_once && slot.first_sent > landmarks.anchored_at {
            landmarks.stand_in = Some(slot.landmark.clone());
        }
        (landmarks.latest, landmarks.saved_at) = (Some(slot.landmark), self.env.now());
        (landmarks.lacked_since, landmarks.is_repeated) = (None, !slot.was_sent_once);
    }

    pub(super) fn note_deleted(&self, keys: &[String]) {
        // A log that is erased whole still shows a copy's age to the next process.
        let is_cut_short = |it: &Landmark| keys.contains(&it.key) && !keys.contains(&it.first_key);
        self.knowledge.last_slot.send_if_modified(|last| last.take_if(|(it, _)| is_cut_short(it)).is_some());
        let landmarks = &mut self.state.lock().landmarks;
        for landmark in [&mut landmarks.latest, &mut landmarks.stand_in] {
            landmark.take_if(|landmark| keys.contains(&landmark.key));
        }
    }

    async fn header_at(&self, Landmark { key, header, .. }: &Landmark) -> Result<Option<Bytes>, BucketError> {
        self.read_part(key, Some(0..header.len() as u64)).await
    }

    pub(super) async fn lacks(&self, landmark: &Landmark) -> Result<bool, BucketError> {
        if self.header_at(landmark).await?.is_some_and(|found| found == landmark.header) {
            return Ok(false);
        }
        Ok(self.read(&landmark.mark_key).await? != Some(Landmark::SEALED)
            && self.read_part(&landmark.first_key, Some(0..1)).await?.is_some())
    }

    async fn lack_of_latest(&self, latest: Landmark) -> Result<Option<Lack>, BucketError> {
        let is_lacking = Box::pin(self.promptly(|| self.lacks(&latest))).await?;
        let (landmarks, now) = (&mut self.state.lock().landmarks, self.env.now());
        landmarks.lacked_since = is_lacking.then(|| landmarks.lacked_since.unwrap_or(now));
        if landmarks.lacked_since.take_if(|since| now - *since > LONGEST_LACK).is_some() {
            tracing::error!(bucket = %self.url, key = latest.key, "the store has lost a put; going on without it");
            landmarks.latest = None;
        }
        Ok(is_lacking.then_some(Lack::Slot(latest)))
    }

    /// What the store lacks of all that it was seen to have. `last` is the last anchor among that.
    pub(super) async fn lack_of_seen(
        &self,
        last: Option<Anchor>,
        is_newest: bool,
    ) -> Result<Option<Lack>, BucketError> {
        let heard_at = self.known(|known| known.since).unwrap_or_default();
        let (latest, stand_in) = {
            let state = &mut *self.state.lock();
            let is_outdated = heard_at > state.landmarks.saved_at + ANCHORS_DELAY && state.missing.is_none();
            state.landmarks.latest.take_if(|_| is_outdated);
            (state.landmarks.latest.clone(), state.landmarks.stand_in.clone().filter(|_| !is_outdated))
        };
        let anchors = async {
            let Some(stand_in) = &stand_in else { return self.lack_of(last, is_newest).await };
            let found = self.header_at(stand_in).await?;
            if found.as_ref().is_some_and(|found| *found == stand_in.header) {
                return Ok(None);
            }
            self.state.lock().landmarks.miss_stand_in(stand_in, found.is_none());
            Ok(Some(Lack::Slot(stand_in.clone())))
        };
        let slot = on_one_connection(async {
            let Some(latest) = latest.filter(|it| Some(it) != stand_in.as_ref()) else { return Ok(None) };
            self.lack_of_latest(latest).await
        });
        let (anchors, slot) = futures::join!(anchors, slot);
        slot.and_then(|slot| Ok(anchors?.or(slot)))
    }
}
