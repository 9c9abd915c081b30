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
//! request count too, and all must be of one *stretch*, in which the anchor was neither missed nor long unseen.
//!
//! The first anchor is the file that told whose the bucket is. A process puts new ones for as long as it uses the
//! bucket, so that a copy which lacks what it wrote or read lacks its anchor too.
//!
//! Amazon's own addresses lead to one bucket for good. That can be emptied, but nothing else stands in for it and goes
//! again. There a recent look is enough, and the first anchor stays.

use std::{
    ops::Range,
    pin::pin,
    sync::{Arc, Weak},
    time::Duration,
};

use bytes::Bytes;
use leasehold_model::{Env, Tick, flaw};
use parking_lot::Mutex;

use crate::{
    Bucket, BucketError, BucketUrl, Listed, Store, first_answer,
    s3::{hang_up, on_one_connection},
    store::measured,
};

/// While there are requests. A wrong store that stays for longer is seen.
const LOOK_EVERY: Duration = Duration::from_secs(2);
/// Time for a look to be lost or slow. After that, a wrong store may have come and gone.
const LONGEST_UNSEEN: Duration = Duration::from_secs(5);
/// How long after a request the next anchor is put. A copy that is older than this is told from the store.
const NEW_ANCHOR_AFTER: Duration = Duration::from_secs(5);
/// One miss puts the requests that are under way in doubt. It takes this many to stop new ones.
const MISSES_IN_A_ROW: u32 = 3;
/// How much of a file is read to see that it is there. It covers a slot's header, which has the checksum of the rest.
const SAMPLE_BYTES: usize = 1024;

/// Answers from which a caller concludes nothing that must be true. A recent look is enough for those.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Hint {
    NotFound,
    AnyAnswer,
}

tokio::task_local! {
    static HINT: Hint;
    static ON_ANSWER: Box<dyn Fn() + Send + Sync>;
}

/// Calls `tell` when some store has carried out a request, before it is known which store that was.
pub fn on_answer<F: Future>(
    tell: impl Fn() + Send + Sync + 'static,
    request: F,
) -> impl Future<Output = F::Output> {
    ON_ANSWER.scope(Box::new(tell), request)
}

impl Hint {
    /// Spares such answers to `requests` a look of their own. An outer caller may spare more.
    pub fn of<F: Future>(self, requests: F) -> impl Future<Output = F::Output> {
        HINT.scope(HINT.try_get().map_or(self, |outer| self.max(outer)), requests)
    }
}

#[derive(Clone)]
pub(super) struct Anchor {
    pub key: String,
    pub content: Bytes,
}

struct State {
    anchor: Anchor,
    stretch: u64,
    seen_at: Tick,
    last_look: Tick,
    is_missing: bool,
    /// A request has failed since the anchor was seen, as they do while a store is replaced.
    has_failed: bool,
    is_anchor_due: bool,
    /// The process's folder has no anchor but the current one.
    is_tidy: bool,
}

pub(super) struct Anchored {
    env: Env,
    url: BucketUrl,
    store: Arc<dyn Store>,
    /// Where its own anchors go. A command that runs briefly keeps the first.
    folder: Option<String>,
    is_irreplaceable: bool,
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
    pub fn new(env: &Env, bucket: Bucket, anchor: Anchor, folder: Option<String>) -> Arc<Self> {
        let (now, url, store) = (env.now(), bucket.url().clone(), bucket.into_store());
        let is_irreplaceable = url.is_on_amazon() || flaw("look-after-failure");
        let folder = folder.filter(|_| !is_irreplaceable && !flaw("anchor-stays"));
        let (is_missing, has_failed, is_anchor_due, is_tidy) = Default::default();
        let state = State {
            anchor,
            stretch: 0,
            seen_at: now,
            last_look: now,
            is_missing,
            has_failed,
            is_anchor_due,
            is_tidy,
        };
        Arc::new_cyclic(|this| Self {
            env: env.clone(),
            url,
            store,
            folder,
            is_irreplaceable,
            state: state.into(),
            this: this.clone(),
        })
    }

    pub fn is_missing(&self) -> bool {
        self.state.lock().is_missing
    }

    fn unsure(&self) -> BucketError {
        let state = self.state.lock();
        BucketError::Unavailable(match state.is_missing {
            true => format!(
                "{} is not the bucket that this process was using: its `{}` is gone or has changed",
                self.url, state.anchor.key
            ),
            false => format!("it is not certain that the answer came from {}", self.url),
        })
    }

    /// Whether the anchor was found at the first try. The error is for a store that is wrong or down.
    async fn look(&self) -> Result<bool, BucketError> {
        for misses in 0..MISSES_IN_A_ROW {
            let (Anchor { key, content }, stretch) = {
                let mut state = self.state.lock();
                state.last_look = self.env.now();
                (state.anchor.clone(), state.stretch)
            };
            match measured("look", self.store.get(&key, None)).await {
                Ok(found) if found == content => return self.note_sight(stretch).map(|()| misses == 0),
                Err(outage @ BucketError::Unavailable(_)) => return Err(outage),
                _ => {
                    hang_up();
                    let mut state = self.state.lock();
                    // An anchor that has just been replaced is rightly gone.
                    state.stretch += u64::from(state.anchor.key == key);
                }
            }
        }
        let was_missing = std::mem::replace(&mut self.state.lock().is_missing, true);
        if !was_missing {
            tracing::error!(
                cause = %self.unsure(),
                "waiting for the right bucket to come back. If it is gone for good, restore a backup and restart this process"
            );
        }
        Err(self.unsure())
    }

    /// For a look that was sent in `stretch`.
    fn note_sight(&self, stretch: u64) -> Result<(), BucketError> {
        let (mut state, now) = (self.state.lock(), self.env.now());
        if state.is_missing && state.stretch != stretch {
            // This answer is older than the miss.
            drop(state);
            return Err(self.unsure());
        }
        if std::mem::take(&mut state.is_missing) {
            tracing::info!(bucket = %self.url, "the right bucket is back");
        }
        state.stretch += u64::from(now - state.seen_at > LONGEST_UNSEEN);
        (state.seen_at, state.has_failed) = (now, false);
        Ok(())
    }

    /// The error is for a request that failed or was never sent.
    async fn ask<T>(
        &self,
        request: impl Future<Output = Result<T, BucketError>>,
    ) -> Result<Heard<T>, BucketError> {
        let heard = on_one_connection(self.between_looks(request)).await?;
        if let Some(folder) = &self.folder {
            let mut state = self.state.lock();
            if !std::mem::replace(&mut state.is_anchor_due, true) {
                // The first is in every copy.
                let wait =
                    if state.anchor.key.starts_with(folder) { NEW_ANCHOR_AFTER } else { Duration::ZERO };
                self.env.spawn(Self::put_next_anchor(
                    self.env.clone(),
                    self.this.clone(),
                    folder.clone(),
                    wait,
                ));
            }
        }
        Ok(heard)
    }

    async fn between_looks<T>(
        &self,
        request: impl Future<Output = Result<T, BucketError>>,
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
            state.is_missing || state.has_failed || self.env.now() - state.seen_at > LONGEST_UNSEEN
        };
        if is_in_doubt {
            self.look().await?;
        }
        let stretch = self.state.lock().stretch;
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
        let is_recent = (self.is_irreplaceable || is_hint)
            && self.env.now() - self.state.lock().seen_at <= LONGEST_UNSEEN;
        let is_seen = is_recent || self.looking_meanwhile(self.look()).await == Ok(true);
        Ok(Heard { answer, is_sure: is_seen && self.state.lock().stretch == stretch })
    }

    /// Keeps the stretch going through a slow request.
    async fn looking_meanwhile<T>(&self, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        loop {
            let due = self.state.lock().last_look + LOOK_EVERY;
            if let Ok(done) = self.env.timeout(due - self.env.now(), &mut work).await {
                return done;
            }
            let mut state = self.state.lock();
            if let Some(this) = self.this.upgrade().filter(|_| state.last_look + LOOK_EVERY <= self.env.now())
            {
                state.last_look = self.env.now();
                self.env.spawn(async move { _ = this.look().await });
            }
        }
    }

    async fn surely<T>(
        &self,
        request: impl Future<Output = Result<T, BucketError>>,
    ) -> Result<T, BucketError> {
        self.ask(request).await?.if_sure(self)
    }

    /// Sees whether the right store has what was put or read, which spares sending it all again.
    async fn find(&self, key: &str, range: Option<Range<u64>>, content: &Bytes) -> Result<(), BucketError> {
        let start = range.as_ref().map_or(0, |range| range.start);
        let range =
            if content.len() > SAMPLE_BYTES { Some(start..start + SAMPLE_BYTES as u64) } else { range };
        match self.surely(measured("look", self.store.get(key, range))).await {
            Ok(sample) if sample == content[..content.len().min(SAMPLE_BYTES)] => Ok(()),
            Err(outage @ BucketError::Unavailable(_)) => Err(outage),
            _ => Err(self.unsure()),
        }
    }

    async fn write(
        &self,
        key: &str,
        content: &Bytes,
        request: impl Future<Output = Result<(), BucketError>>,
    ) -> Result<(), BucketError> {
        match self.ask(request).await? {
            Heard { answer, is_sure: true } => answer,
            Heard { answer: Ok(()), .. } => self.find(key, None, content).await,
            Heard { .. } => Err(self.unsure()),
        }
    }

    async fn put_next_anchor(env: Env, this: Weak<Self>, folder: String, mut wait: Duration) {
        let (this, next) = loop {
            env.sleep(std::mem::replace(&mut wait, NEW_ANCHOR_AFTER)).await;
            let Some(this) = this.upgrade() else { return };
            // A try that failed may have landed in a wrong store, so each has a name of its own.
            let put = || async {
                let next = Anchor { key: format!("{folder}{:016x}", env.random()), content: "\n".into() };
                let was_tidy = std::mem::take(&mut this.state.lock().is_tidy);
                let put = measured("put", this.store.put(&next.key, next.content.clone()));
                on_one_connection(this.between_looks(put)).await?.if_sure(&this)?;
                // To take one that went astray would stall this process for good.
                measured("look", this.store.get(&next.key, None)).await?;
                Ok::<_, BucketError>((next, was_tidy))
            };
            if let Ok(next) = first_answer(&env, 0, put).await {
                break (this.clone(), next);
            }
        };
        let (next, was_tidy) = next;
        let last = std::mem::replace(&mut this.state.lock().anchor, next.clone());
        let delete_others = || async {
            let mut keys = vec![last.key.clone()];
            if !was_tidy {
                keys = this.store.list(&folder).await?.into_iter().map(|file| file.key).collect();
            }
            keys.retain(|key| key.starts_with(&folder) && *key != next.key);
            if keys.is_empty() { Ok(()) } else { this.store.delete(keys).await }
        };
        let is_tidy = first_answer(&env, 0, delete_others).await.is_ok();
        let mut state = this.state.lock();
        (state.is_tidy, state.is_anchor_due) = (is_tidy, false);
    }
}

#[async_trait::async_trait]
impl Store for Anchored {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        match self.ask(self.store.get(key, range.clone())).await? {
            Heard { answer, is_sure: true } => answer,
            Heard { answer: Ok(content), .. } => self.find(key, range, &content).await.map(|()| content),
            Heard { .. } => Err(self.unsure()),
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

    async fn written_ms(&self, key: &str) -> Result<u64, BucketError> {
        self.store.written_ms(key).await
    }

    async fn delete(&self, keys: Vec<String>) -> Result<(), BucketError> {
        self.surely(self.store.delete(keys)).await
    }
}
