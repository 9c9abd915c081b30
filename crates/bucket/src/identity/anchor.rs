//! Believes a store only between two sights of a file that this process knows to be there: its *anchor*.
//!
//! An address may come to lead to an empty bucket, a restored one or an old copy, and back again, with no request
//! failing. `If-None-Match` succeeds on any of those, and nothing in the answer says which it was. So each answer is
//! followed by a look for the anchor, on the same connection. A look that is sent beside the request won't do:
//!
//! 1. The look reaches the right store.
//! 2. The stores are swapped.
//! 3. The put lands in the wrong one.
//!
//! Nor will that look alone, since the right store may come back between a put and its look. So the looks before the
//! request count too, and all must be of one *stretch*, in which the anchor was neither missed nor long unseen. A visit
//! can fall between two looks, so a put is also [read back](read_back).
//!
//! The first anchor is the file that told whose the bucket is. Every copy has that, so [newer ones](super::series) follow.
//!
//! Amazon's own addresses lead to one bucket for good. That can be emptied or wound back, but nothing else stands in
//! for it and goes again. There a recent look is enough.

mod landmark;
mod noted;
mod objection;
mod read_back;
mod watch;

use std::{
    ops::Range,
    pin::pin,
    sync::{Arc, Weak},
    time::Duration,
};

use bytes::Bytes;
use futures::future::try_join_all;
use leasehold_model::{Env, Tick, flaw};
use parking_lot::Mutex;

pub(super) use self::landmark::ANCHORS_DELAY;
pub use self::landmark::{LandedSlot, Landmark};
use self::{landmark::Landmarks, objection::Objections, read_back::Sample};
use super::{
    Entrance, Hint,
    manner::{HINT, LOOKS_OWED, ON_ANSWER, OWN_PUT, is_proven},
    series::{Anchor, BucketId, Knowledge, Known},
};
use crate::{
    Bucket, BucketError, BucketUrl, Listed, Store, first_answer,
    s3::{hang_up, on_one_connection, on_this_connection},
    store::measured,
};

/// While there are requests. A wrong store that stays for longer is seen.
const LOOK_EVERY: Duration = Duration::from_secs(2);
/// Time for a look to be lost or slow. After that, a wrong store may have come and gone.
pub(super) const LONGEST_UNSEEN: Duration = Duration::from_secs(5);
/// One miss puts the requests that are under way in doubt. It takes this many to stop new ones.
const MISSES_IN_A_ROW: u32 = 3;
/// For a look that can stand by itself, at a store that has just answered another.
const TRIES: u32 = 4;
const LEAST_PATIENCE: Duration = Duration::from_millis(150);
/// A look that its caller runs ahead of gets this long, and so many times as long as its request took.
const OWED_LOOK_WAIT: Duration = Duration::from_secs(1);
const OWED_LOOK_ROUND_TRIPS: u32 = 4;

/// The file that says whose a bucket is.
pub(super) struct FirstAnchor {
    pub key: &'static str,
    pub content: Bytes,
}

/// What shows that a store is a wrong one.
#[derive(Clone)]
enum Lack {
    First,
    Anchor(Anchor),
    Slot(Landmark),
    /// An anchor or a slot that another process knows of.
    Objected,
}

struct State {
    stretch: u64,
    seen_at: Tick,
    last_look: Tick,
    /// How long the last of a look's reads took.
    round_trip: Duration,
    missing: Option<Lack>,
    /// A request has failed since the anchor was seen, as they do while a store is replaced.
    has_failed: bool,
    /// The last that this process has put, if its series can go on.
    own: Option<Anchor>,
    /// The same, even if it can't.
    taken: Option<Anchor>,
    /// The one that it put as it watched the bucket. A coordinator that has just started knows no other.
    watched: Option<Anchor>,
    /// Looks in a row that have failed while it goes by a note.
    note_failures: u32,
    objections: Objections,
    landmarks: Landmarks,
}

pub(super) struct Anchored {
    env: Env,
    url: BucketUrl,
    store: Arc<dyn Store>,
    id: BucketId,
    first: FirstAnchor,
    knowledge: Arc<Knowledge>,
    is_irreplaceable: bool,
    is_control: bool,
    opened_at: Tick,
    /// One watch serves all who wait.
    watching: tokio::sync::Mutex<()>,
    state: Mutex<State>,
    this: Weak<Self>,
}

/// An answer, and whether it is known to be the right store's.
struct Heard<T> {
    answer: Result<T, BucketError>,
    is_sure: bool,
}

impl<T> Heard<T> {
    fn if_sure(self, from: &Anchored) -> Result<T, BucketError> {
        if self.is_sure { self.answer } else { Err(from.unsure()) }
    }
}

impl Anchored {
    /// The anchor has just been read from the bucket.
    pub fn new(entrance: &Entrance, bucket: Bucket, id: BucketId, first: FirstAnchor) -> Arc<Self> {
        let (now, url, store) = (entrance.env.now(), bucket.url().clone(), bucket.into_store());
        let state = State {
            stretch: 0,
            seen_at: now,
            last_look: now,
            round_trip: Duration::ZERO,
            missing: None,
            has_failed: false,
            own: None,
            taken: None,
            watched: None,
            note_failures: 0,
            objections: Objections::default(),
            landmarks: Landmarks::default(),
        };
        let is_irreplaceable = url.is_on_amazon() || flaw("look-after-failure");
        if !is_irreplaceable {
            entrance.knowledge.trust.open(id, now);
        }
        Arc::new_cyclic(|this| Self {
            env: entrance.env.clone(),
            is_irreplaceable,
            url,
            store,
            id,
            first,
            knowledge: entrance.knowledge.clone(),
            opened_at: now,
            is_control: id == entrance.control,
            watching: Default::default(),
            state: state.into(),
            this: this.clone(),
        })
    }

    pub fn is_missing(&self) -> bool {
        self.state.lock().missing.is_some()
    }

    fn known<T>(&self, edit: impl FnOnce(&mut Known) -> T) -> Option<T> {
        self.knowledge.of(self.id, self.env.now(), edit)
    }

    fn unsure(&self) -> BucketError {
        let url = &self.url;
        let gone = |key: &str| {
            format!("{url} is not the bucket that this process was using: its `{key}` is gone or has changed")
        };
        BucketError::Unavailable(match &self.state.lock().missing {
            Some(Lack::First) => gone(self.first.key),
            Some(Lack::Anchor(anchor)) => gone(&anchor.key()),
            Some(Lack::Slot(landmark)) => gone(&landmark.key),
            Some(Lack::Objected) => format!("{url} is not the bucket that other processes were using"),
            None => format!("it is not certain that the answer came from {url}"),
        })
    }

    async fn read(&self, key: &str) -> Result<Option<Bytes>, BucketError> {
        self.read_part(key, None).await
    }

    async fn read_part(&self, key: &str, range: Option<Range<u64>>) -> Result<Option<Bytes>, BucketError> {
        let sent = self.env.now();
        match measured("look", self.store.get(key, range)).await {
            Err(outage @ BucketError::Unavailable(_)) => Err(outage),
            answer => {
                self.state.lock().round_trip = self.env.now() - sent;
                Ok(answer.ok())
            }
        }
    }

    async fn lead_of(&self, anchor: Anchor) -> Result<Option<u64>, BucketError> {
        Ok(self.read(&anchor.key()).await?.and_then(|file| anchor.lead_of(&file)))
    }

    /// Whether the store is from before an anchor, whose file doesn't show it.
    ///
    /// Once a series has come round, a copy that has the two anchors before this one has its file too, with an older
    /// number. If there is none, the store has only lost it. It takes two, since one may have gone astray.
    async fn predates(&self, anchor: Anchor, has_file: bool) -> Result<bool, BucketError> {
        let Some([one, other]) = anchor.two_before().filter(|_| !has_file) else { return Ok(true) };
        Ok(self.lead_of(one).await?.is_none() || self.lead_of(other).await?.is_none())
    }

    /// `None` stands for the first. Only the newest must show the bucket's age.
    async fn lack_of(&self, anchor: Option<Anchor>, is_newest: bool) -> Result<Option<Lack>, BucketError> {
        let Some(anchor) = anchor else {
            let FirstAnchor { key, content } = &self.first;
            return Ok((self.read(key).await?.as_ref() != Some(content)).then_some(Lack::First));
        };
        for wanted in [anchor, anchor.next()] {
            let file = self.read(&wanted.key()).await?;
            match file.as_ref().and_then(|file| wanted.lead_of(file)) {
                None if self.predates(wanted, file.is_some()).await? => {
                    return Ok(Some(Lack::Anchor(anchor)));
                }
                // That may be the one put of its series that went astray.
                Some(1..) if is_newest => {}
                _ => break,
            }
        }
        Ok(None)
    }

    /// A file that this process knows the store should have, and that it doesn't.
    async fn lack(&self) -> Result<Option<Lack>, BucketError> {
        if let Some(lack) = Box::pin(self.lack_of_recalled()).await? {
            return Ok(Some(lack));
        }
        let Known { seen, unseen, .. } = self.known(|known| known.clone()).unwrap_or_default();
        let last = seen.or(self.state.lock().watched);
        let Some((newest, earlier)) = unseen.split_last() else { return self.lack_of_seen(last, true).await };
        let is_followed = |old: Anchor| unseen.iter().any(|new| new.follows(old));
        let others =
            earlier.iter().map(|old| on_one_connection(self.lack_of(Some(*old), !is_followed(*old))));
        let old = on_one_connection(self.lack_of_seen(last, !last.is_some_and(is_followed)));
        let (new, others, old) = futures::join!(self.lack_of(Some(*newest), true), try_join_all(others), old);
        let lack = new?.or(others?.into_iter().flatten().next()).or(old?);
        if lack.is_none() {
            self.state.lock().landmarks.note_anchor(self.env.now());
        }
        self.known(|known| {
            if lack.is_none() && known.seen == seen {
                (known.seen, known.is_noted) = (Some(*newest), false);
                known.unseen.retain(|anchor| !unseen.contains(anchor));
            }
        });
        Ok(lack)
    }

    /// Whether the anchor was found at the first try. The error is for a store that is wrong or down.
    async fn look(&self) -> Result<bool, BucketError> {
        let mut lack = None;
        for misses in 0..MISSES_IN_A_ROW {
            let stretch = {
                let mut state = self.state.lock();
                state.last_look = self.env.now();
                state.stretch
            };
            let (own, others) = futures::join!(
                Box::pin(self.lack_of_readable()),
                on_one_connection(Box::pin(self.heed_objection()))
            );
            lack = own?.or(others?);
            if lack.is_none() {
                return self.note_sight(stretch).map(|()| misses == 0);
            }
            hang_up();
            self.state.lock().stretch += 1;
        }
        let was_missing = std::mem::replace(&mut self.state.lock().missing, lack.clone()).is_some();
        lack.into_iter().for_each(|lack| self.object(lack));
        if !was_missing {
            tracing::error!(
                cause = %self.unsure(),
                "waiting for the right bucket to come back. If it is gone for good, restore a backup and \
                 restart this process. To go on with the bucket that is there now, see docs/buckets.md"
            );
        }
        Err(self.unsure())
    }

    /// Keeps looks from multiplying the failures of a store that drops some requests. It is not for the look after a
    /// request, whose failure may be the only sign of a swap.
    async fn past_blips<T, F>(&self, look: impl Fn() -> F) -> Result<T, BucketError>
    where
        F: Future<Output = Result<T, BucketError>>,
    {
        let mut tries = 1;
        loop {
            let answer = look().await;
            let was_just_seen = self.env.now() - self.state.lock().seen_at < LOOK_EVERY / 2;
            let may_pass = matches!(answer, Err(BucketError::Unavailable(_))) && !self.is_missing();
            if !(may_pass && was_just_seen && tries < TRIES) {
                return answer;
            }
            tries += 1;
        }
    }

    /// For a check that any connection will do for. Every write waits for several, so one that is late is soon sent again.
    async fn promptly<T, F>(&self, check: impl Fn() -> F) -> Result<T, BucketError>
    where
        F: Future<Output = Result<T, BucketError>>,
    {
        let patience = (2 * self.state.lock().round_trip).max(LEAST_PATIENCE);
        let again = async {
            self.env.sleep(patience).await;
            Box::pin(first_answer(&self.env, 0, || on_one_connection(self.past_blips(&check)))).await
        };
        tokio::select! {
            biased;
            answer = self.past_blips(&check) => answer,
            answer = again => answer,
        }
    }

    /// For a look that was sent in `stretch`.
    fn note_sight(&self, stretch: u64) -> Result<(), BucketError> {
        let (mut state, now) = (self.state.lock(), self.env.now());
        if state.missing.is_some() && state.stretch != stretch {
            // This answer is older than the miss.
            drop(state);
            return Err(self.unsure());
        }
        if state.missing.take().is_some() {
            // Its last objection may have landed here.
            state.objections.is_wanted = true;
            tracing::info!(bucket = %self.url, "the right bucket is back");
        }
        state.stretch += u64::from(now - state.seen_at > LONGEST_UNSEEN);
        (state.seen_at, state.has_failed) = (now, false);
        self.knowledge.trust.keep(Some(self.id), now);
        Ok(())
    }

    /// The error is for a request that failed or was never sent.
    async fn ask<T>(
        &self,
        request: impl Future<Output = Result<T, BucketError>>,
    ) -> Result<Heard<T>, BucketError> {
        on_one_connection(self.between_looks(request, None)).await
    }

    /// `written` is what the request puts.
    async fn between_looks<T>(
        &self,
        request: impl Future<Output = Result<T, BucketError>>,
        written: Option<&Sample>,
    ) -> Result<Heard<T>, BucketError> {
        if flaw("no-look") {
            return Ok(Heard { answer: request.await, is_sure: true });
        }
        if flaw("look-beside") {
            let (answer, look) = futures::join!(request, self.look());
            return Ok(Heard { answer, is_sure: look == Ok(true) });
        }
        let is_in_doubt = {
            let state = self.state.lock();
            state.missing.is_some() || state.has_failed || self.env.now() - state.seen_at > LONGEST_UNSEEN
        };
        if is_in_doubt {
            self.past_blips(|| self.look()).await?;
        }
        let (stretch, sent) = (self.state.lock().stretch, self.env.now());
        let answer = self.looking_meanwhile(request).await;
        if let Err(outage @ BucketError::Unavailable(_)) = answer {
            self.state.lock().has_failed = true;
            return Err(outage);
        }
        _ = ON_ANSWER.try_with(|tell| answer.is_ok().then(tell));
        let is_hint = match &answer {
            // Its caller reads the file next.
            Err(BucketError::Exists) => true,
            Err(_) => HINT.try_get().is_ok(),
            Ok(_) => matches!(HINT.try_get(), Ok(Hint::AnyAnswer)),
        };
        let is_recent = self.env.now() - self.state.lock().seen_at <= LONGEST_UNSEEN;
        let is_spared =
            is_recent && (self.is_irreplaceable || is_hint || (answer.is_ok() && self.is_proven().await));
        if is_spared {
            // An answer that comes before a timer can ring has had no look meanwhile.
            self.look_aside(|state| state.last_look + LOOK_EVERY < sent);
        }
        let written = written.filter(|_| answer.is_ok() && !is_spared);
        self.state.lock().objections.is_wanted |= written.is_some();
        let is_sure = match is_spared {
            true => self.state.lock().stretch == stretch,
            false => {
                self.owe_look(stretch, sent, written).is_some() || self.look_after(stretch, written).await
            }
        };
        Ok(Heard { answer, is_sure })
    }

    async fn is_proven(&self) -> bool {
        let is_proven = self.looking_meanwhile(is_proven()).await;
        if is_proven {
            self.knowledge.trust.keep(Some(self.id), self.env.now());
        }
        is_proven
    }

    /// A listing shows a writer only that its own slots are there. A look would also ask for what others know: an anchor
    /// that has just been heard of, and their objections. So that is done beside the listing, and seldom needs a request.
    async fn fits_news(&self) -> Result<bool, BucketError> {
        self.state.lock().objections.is_wanted = true;
        match self.known(|known| known.unseen.is_empty()) {
            Some(false) => self.look().await,
            _ => Ok(self.heed_objection().await?.is_none()),
        }
    }

    /// Whether the answer that has just come, to a request that was sent in `stretch`, is the right store's.
    async fn look_after(&self, stretch: u64, written: Option<&Sample>) -> bool {
        let check = async {
            match (self.look().await?, written) {
                (true, Some(sample)) => self.reads_back(sample).await,
                (is_seen, _) => Ok(is_seen),
            }
        };
        self.looking_meanwhile(check).await == Ok(true) && self.state.lock().stretch == stretch
    }

    /// Leaves the wait for that look to a caller that [has asked to](super::ahead_of_looks).
    ///
    /// The caller's hedging doesn't cover it there, and a copy would be on another connection. So a late one has failed.
    fn owe_look(&self, stretch: u64, sent: Tick, written: Option<&Sample>) -> Option<()> {
        LOOKS_OWED.try_with(|_| ()).ok()?;
        let (this, written) = (self.this.upgrade()?, written.cloned());
        let limit = OWED_LOOK_WAIT + OWED_LOOK_ROUND_TRIPS * (self.env.now() - sent);
        let look = async move {
            this.env.timeout(limit, this.look_after(stretch, written.as_ref())).await.unwrap_or(false)
        };
        let look = self.env.task(on_this_connection(look));
        LOOKS_OWED.try_with(|looks| looks.lock().push(look)).ok()
    }

    /// Keeps the stretch going through a slow request. Looks may then be slow too, so more are sent.
    async fn looking_meanwhile<T>(&self, work: impl Future<Output = T>) -> T {
        let (mut work, began) = (pin!(work), self.env.now());
        let due =
            |state: &State| (state.last_look + LOOK_EVERY).min(state.last_look.max(began) + LOOK_EVERY / 4);
        loop {
            let next = due(&self.state.lock());
            if let Ok(done) = self.env.timeout(next - self.env.now(), &mut work).await {
                return done;
            }
            self.look_aside(|state| due(state) <= self.env.now());
        }
    }

    fn look_aside(&self, is_due: impl FnOnce(&State) -> bool) {
        let mut state = self.state.lock();
        if let Some(this) = self.this.upgrade().filter(|_| is_due(&state)) {
            state.last_look = self.env.now();
            self.env.spawn(async move { _ = this.look().await });
        }
    }

    async fn surely<T>(
        &self,
        request: impl Future<Output = Result<T, BucketError>>,
    ) -> Result<T, BucketError> {
        self.ask(request).await?.if_sure(self)
    }

    async fn put_anchor(&self) -> Result<(), BucketError> {
        // It is taken, so that its series ends if this fails or is given up.
        let next = self.state.lock().own.take().map_or_else(|| Anchor::first(&self.env), Anchor::next);
        self.plant(next).await?;
        if self.is_irreplaceable {
            // That put had no look, and would hide that the bucket has just been wound back.
            self.look().await?;
        }
        self.take(next);
        Ok(())
    }

    async fn plant(&self, anchor: Anchor) -> Result<Anchor, BucketError> {
        let (key, content) = (anchor.key(), anchor.content());
        self.write(&key, &content, measured("put", self.store.put(&key, content.clone()))).await?;
        Ok(anchor)
    }

    fn take(&self, own: Anchor) {
        {
            let mut state = self.state.lock();
            (state.own, state.taken) = (Some(own), Some(own));
            state.landmarks.note_anchor(self.env.now());
        }
        self.known(|known| known.note_own(self.env.now(), own));
        self.knowledge.trust.note_anchor(self.id, self.env.now());
    }
}

#[async_trait::async_trait]
impl Store for Anchored {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        match self.ask(self.store.get(key, range.clone())).await? {
            Heard { answer: Ok(content), is_sure } if !is_sure || OWN_PUT.try_get().is_ok() => {
                let sample = Sample::of(key, range, &content);
                if !is_sure || !self.reads_back(&sample).await? {
                    self.find(&sample).await?;
                }
                Ok(content)
            }
            heard => heard.if_sure(self),
        }
    }

    async fn get_named(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        match self.store.get(key, range.clone()).await {
            Err(BucketError::NotFound) => self.get(key, range).await,
            answer => answer,
        }
    }

    async fn put(&self, key: &str, content: Bytes) -> Result<(), BucketError> {
        self.write(key, &content, self.store.put(key, content.clone())).await
    }

    async fn create(&self, key: &str, content: Bytes) -> Result<(), BucketError> {
        self.write(key, &content, self.store.create(key, content.clone())).await
    }

    async fn list(&self, prefix: &str) -> Result<Vec<Listed>, BucketError> {
        self.surely(self.store.list(prefix)).await
    }

    async fn glance(&self, prefix: &str, after: &str) -> Result<Vec<Listed>, BucketError> {
        let (files, is_clear) = futures::join!(self.store.glance(prefix, after), Box::pin(self.fits_news()));
        if is_clear? { files } else { Err(self.unsure()) }
    }

    async fn written_ms(&self, key: &str) -> Result<u64, BucketError> {
        self.store.written_ms(key).await
    }

    async fn renew_anchor(&self, age: Duration) -> Result<(), BucketError> {
        if flaw("anchor-stays") {
            return std::future::pending().await;
        }
        loop {
            let due = self.known(|known| known.since).unwrap_or(self.env.now()) + age;
            if due > self.env.now() {
                // A process at rest would otherwise need the files of every earlier leader, which nobody puts again.
                if self.known(|known| known.has_several_series()) == Some(true) {
                    self.look_aside(|state| state.last_look + LOOK_EVERY < self.env.now());
                }
                self.env.sleep_until(due).await;
            } else if self.trusted_since().is_none() {
                self.until_trusted().await?;
            } else {
                return first_answer(&self.env, 0, || self.put_anchor()).await;
            }
        }
    }

    async fn trusted(&self) -> Result<(), BucketError> {
        self.until_trusted().await
    }

    async fn confirm(&self, slot: LandedSlot) -> Result<(), BucketError> {
        self.confirm_put(&Sample::of(&slot.landmark.key, None, &slot.content), slot.first_sent).await?;
        self.note_saved(slot);
        Ok(())
    }

    async fn delete(&self, keys: Vec<String>) -> Result<(), BucketError> {
        self.note_deleted(&keys);
        self.surely(self.store.delete(keys)).await
    }
}
