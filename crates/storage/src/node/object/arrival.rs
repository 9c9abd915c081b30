//! A large file that arrives while its object runs. A page that is wanted is read at once, and the rest stream in behind.
//!
//! The holder writes to the same file, and a late page must never replace a newer one. So the holder touches a page only
//! after it has arrived, which the image enforces, and a chunk is written only while it is missing, under a lock:
//!
//! 1. A lane and a fetch both read a chunk from the bucket.
//! 2. The fetch writes it and marks it, and the holder changes one of its pages.
//! 3. The lane takes the lock, finds the chunk marked, and drops its copy.
//!
//! Commits never depend on the restore's ending. They are differences against the stored pages, as always, so an object
//! can leave or die at any point of it.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::File,
    ops::Range,
    os::unix::fs::FileExt,
    sync::{Arc, Weak},
};

use futures::future::try_join_all;
use leasehold_bucket::BucketUrl;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot, watch};

use super::State;
use crate::{
    Fault, OpenError,
    change::{ZERO_PAGE, page_hash},
    format::{FilePatch, PAGE_BYTES, Place, Suffix},
    image::{CHUNK_PAGES, offset},
    node::{
        StorageNode,
        grants::{Grant, Hold},
    },
    packs::{Body, Link, PageReader},
    restore::{AwaitedFile, OPENING_READS, UNIT_PAGES, mismatch, unwritable},
    times::{ARRIVAL_RETRY, LEAVING_PATIENCE},
};

/// How many units a node reads at once for files that stream in.
const LANES: usize = 8;

/// What a node's restores of large objects share.
pub struct LargeRestores {
    /// By the buckets that an object is read from, so that one which is down holds up no other.
    turns: Mutex<BTreeMap<BTreeSet<Option<BucketUrl>>, Arc<Turns>>>,
    /// For objects that are being saved whole, each with one piece in memory.
    pub rescue_turns: Semaphore,
    /// Objects whose file failed to arrive. Each is next restored whole, so that its caller hears why.
    pub failed: Mutex<BTreeSet<Place>>,
}

impl Default for LargeRestores {
    fn default() -> Self {
        Self { turns: Mutex::default(), rescue_turns: Semaphore::new(LANES), failed: Mutex::default() }
    }
}

/// A turn is for one unit in memory, about 9 MiB. Those that an opening waits for have their own.
pub struct Turns {
    pub opening: Semaphore,
    streaming: Semaphore,
}

impl LargeRestores {
    pub fn turns(&self, links: &[Link]) -> Arc<Turns> {
        let buckets = links.iter().filter_map(|link| match &link.body {
            Body::Stored(pack, _) => Some(pack.id.bucket.clone()),
            Body::Memory(_) => None,
        });
        let new =
            || Turns { opening: Semaphore::new(OPENING_READS), streaming: Semaphore::new(LANES) }.into();
        self.turns.lock().entry(buckets.collect()).or_insert_with(new).clone()
    }
}

/// The units that no lane has taken.
struct Untaken {
    units: BTreeSet<u32>,
    /// Where the holder last had to wait. It is likely to read on from there.
    wanted: Option<u32>,
}

impl Untaken {
    /// A lane goes straight on if it can, since it then knows where its next frames lie.
    fn take(&mut self, last: Option<u32>) -> Option<u32> {
        let near = [self.wanted.take(), last.map(|last| last + 1)];
        let unit = near.into_iter().flatten().find(|unit| self.units.contains(unit)).or_else(|| {
            let units = Vec::from_iter(self.units.iter().copied());
            let longest = units.chunk_by(|a, b| a + 1 == *b).max_by_key(|run| run.len())?;
            Some(longest[longest.len() / 2])
        })?;
        self.units.take(&unit)
    }
}

struct Arrival {
    node: Arc<StorageNode>,
    hold: Weak<Hold>,
    grant: Arc<Grant>,
    state: Arc<Mutex<State>>,
    reader: PageReader,
    turns: Arc<Turns>,
    suffix: Suffix,
    length: u64,
    file: Mutex<File>,
    untaken: Mutex<Untaken>,
    /// Announces each arrival, and holds the failure that ended them.
    news: watch::Sender<Option<OpenError>>,
}

/// The holder's end of an [`Arrival`]. Dropping it stops the stream.
pub struct Arriving {
    /// Gone once the stream has ended, which unpins its packs.
    arrival: Weak<Arrival>,
    news: watch::Receiver<Option<OpenError>>,
    _stop: oneshot::Sender<()>,
}

impl Arriving {
    pub(super) fn start(
        hold: &Arc<Hold>,
        state: &Arc<Mutex<State>>,
        awaited: AwaitedFile,
        turns: Arc<Turns>,
    ) -> Self {
        let AwaitedFile { suffix, length, file, reader } = awaited;
        let units = (0..length.div_ceil(offset(UNIT_PAGES)) as u32).collect();
        let arrival = Arc::new(Arrival {
            node: hold.node.clone(),
            hold: Arc::downgrade(hold),
            grant: hold.grant.clone(),
            state: state.clone(),
            reader,
            turns,
            suffix,
            length,
            file: Mutex::new(file),
            untaken: Mutex::new(Untaken { units, wanted: Some(0) }),
            news: watch::Sender::new(None),
        });
        metrics::gauge!("leasehold_storage_files_arriving").increment(1);
        let (stop, stopped) = oneshot::channel();
        let arriving =
            Self { arrival: Arc::downgrade(&arrival), news: arrival.news.subscribe(), _stop: stop };
        hold.node.spawn(arrival.stream(stopped));
        arriving
    }

    /// Waits until the whole file is there, or never will be.
    pub async fn ended(&self) {
        drop(self.news.clone().wait_for(Option::is_some).await);
    }

    /// Waits for pages of the file. One of them must be missing, and must stay so until this has returned its future.
    pub fn fetch(&self, pages: Range<u32>) -> impl Future<Output = Result<(), OpenError>> + Send + use<> {
        let arrival = self.arrival.upgrade().ok_or_else(|| self.news.borrow().clone());
        async move {
            // A stream that ends early with no failure has been stopped with its node.
            let it = arrival.map_err(|failure| failure.unwrap_or(OpenError::Deposed))?;
            it.node.unless_deposed(it.node.testing_the_log(it.fetch(pages))).await?
        }
    }
}

impl Drop for Arrival {
    fn drop(&mut self) {
        metrics::gauge!("leasehold_storage_files_arriving").decrement(1);
    }
}

impl Arrival {
    fn first_missing(&self, pages: Range<u32>) -> Option<u32> {
        self.state.lock().image.as_ref()?.first_missing(self.suffix.as_str(), pages)
    }

    async fn stream(self: Arc<Self>, stopped: oneshot::Receiver<()>) {
        let (env, mut news) = (self.node.env.clone(), self.news.subscribe());
        let started = env.now();
        tokio::select! {
            biased;
            _ = stopped => {}
            _ = news.wait_for(Option::is_some) => {}
            Ok(_) = try_join_all((0..LANES).map(|_| self.lane())) => {
                metrics::histogram!("leasehold_storage_arrival_seconds").record(env.now() - started);
            }
        }
        // Closing a large file that has been removed takes a while.
        env.offload(move || drop(self)).await;
    }

    async fn lane(self: &Arc<Self>) -> Result<(), OpenError> {
        let mut last = None;
        loop {
            let _turn = self.turns.streaming.acquire().await;
            last = self.untaken.lock().take(last);
            let Some(unit) = last else { return Ok(()) };
            let end = (unit + 1) * UNIT_PAGES;
            if let Some(first) = self.first_missing(unit * UNIT_PAGES..end) {
                self.bring(first..end).await?;
            }
        }
    }

    async fn fetch(self: &Arc<Self>, mut pages: Range<u32>) -> Result<(), OpenError> {
        let started = self.node.env.now();
        metrics::counter!("leasehold_storage_page_waits_total").increment(1);
        loop {
            self.news.borrow().clone().map_or(Ok(()), Err)?;
            let Some(first) = self.first_missing(pages.clone()) else { break };
            pages.start = first;
            self.untaken.lock().wanted = Some(first / UNIT_PAGES);
            let next = first..pages.end.min((first + 1).next_multiple_of(UNIT_PAGES));
            let by_a_lane = async {
                let mut news = self.news.subscribe();
                while self.first_missing(next.clone()).is_some() && news.borrow().is_none() {
                    drop(news.changed().await);
                }
            };
            let too_late = async {
                self.grant.wanted_back().await;
                self.node.env.sleep(LEAVING_PATIENCE).await;
            };
            tokio::select! {
                biased;
                () = by_a_lane => {}
                brought = self.bring(next.clone()) => brought?,
                () = too_late => return Err(OpenError::NotHere),
            }
        }
        metrics::histogram!("leasehold_storage_page_wait_seconds").record(self.node.env.now() - started);
        self.news.borrow().clone().map_or(Ok(()), Err)
    }

    /// Brings the chunks that hold these pages. It waits out an outage of the store, as a commit does.
    async fn bring(self: &Arc<Self>, pages: Range<u32>) -> Result<(), OpenError> {
        let end = pages.end.next_multiple_of(CHUNK_PAGES).min(self.length.div_ceil(offset(1)) as u32);
        let pages = pages.start / CHUNK_PAGES * CHUNK_PAGES..end;
        let mut patch = loop {
            match self.reader.read(&[(self.suffix.clone(), pages.clone())]).await {
                Ok(patch) => break patch,
                Err(Fault::Unavailable(_)) => self.node.env.sleep(ARRIVAL_RETRY).await,
                Err(damage) => return Err(self.fail(damage)),
            }
        };
        let (this, read) = (self.clone(), patch.files.remove(&self.suffix).expect("the file has a length"));
        let write =
            move || pages.step_by(CHUNK_PAGES as usize).try_for_each(|first| this.write(first, &read));
        self.node.env.offload(write).await
    }

    fn write(&self, first: u32, read: &FilePatch) -> Result<(), OpenError> {
        let mut pages = [ZERO_PAGE; CHUNK_PAGES as usize];
        for (index, diff) in read.pages.range(first..first + CHUNK_PAGES) {
            diff.paint(&mut pages[(index - first) as usize]);
        }
        let hashes = pages.each_ref().map(page_hash);
        let length = (self.length - offset(first)).min((pages.len() * PAGE_BYTES) as u64);

        let file = self.file.lock();
        // The next holder may be given this very file, so it must wait for the write.
        let hold = self.hold.upgrade().ok_or(OpenError::NotHere)?;
        if self.first_missing(first..first + 1).is_none() {
            return Ok(());
        }
        if hashes != [0; _] {
            let written = file.write_all_at(&pages.as_flattened()[..length as usize], offset(first));
            written.map_err(|error| self.fail(unwritable(error)))?;
        }
        let mut state = self.state.lock();
        if !state.image.as_mut().is_some_and(|image| image.arrive(&self.suffix, first, &hashes)) {
            // Any page may be the wrong one.
            hold.grant.diverge();
            drop(state);
            return Err(self.fail(mismatch()));
        }
        drop(state);
        self.news.send_modify(|_| {});
        Ok(())
    }

    /// Ends the restore, and asks the object back.
    fn fail(&self, fault: Fault) -> OpenError {
        let Some(hold) = self.hold.upgrade() else { return OpenError::NotHere };
        let error = fault.opening(hold.grant.place.1);
        if self.node.grants.large.failed.lock().insert(hold.grant.place) {
            tracing::warn!(object = %hold.grant.place.1, %error, "a large object failed to arrive");
        }
        self.news.send_replace(Some(error.clone()));
        hold.grant.ask_back();
        error
    }
}
