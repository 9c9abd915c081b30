//! An object in the hands of its one holder.

mod arrival;
mod rescue;

use std::{
    collections::BTreeMap,
    ops::Range,
    path::Path,
    sync::{Arc, OnceLock, atomic::Ordering::SeqCst},
};

use futures::future::OptionFuture;
use leasehold_model::{Epoch, ObjectKey, ShardId, flaw};
use parking_lot::Mutex;

use self::arrival::Arriving;
pub use self::arrival::LargeRestores;
use super::{Backlog, Gate, StorageNode, grants::Hold, stragglers::message::Deed};
use crate::{
    Change, CommitError, Deposed, Fault, OpenError, PastState, Sighting,
    format::{
        Checksum, Commit, Fingerprint, Head, Patch, Place, Record, Reversal, Stamp, Step, Suffix, promise,
    },
    image::Image,
    packs::{Chain, Link},
    restore::{Disk, NOTE, PROMISE, Restored, Sink, is_aside, restore, restore_large},
};

/// What a record costs in memory beyond its change.
const RECORD_BYTES: u64 = 512;
/// A holder whose last change was larger is the first to be held back.
const BULK_BYTES: u64 = 64 << 10;
/// An object with less than this, in its files and in its patches, is restored by reading those from end to end.
const LARGE_BYTES: u64 = 8 << 20;

struct State {
    head: Head,
    /// `None` until the files have been restored.
    image: Option<Image>,
    /// What a restore reads. It is let go afterwards, since it pins its packs.
    links: Vec<Link>,
    note: Option<Arc<[u8]>>,
    promise: Option<Arc<[u8]>>,
    staged: bool,
    bulk: bool,
}

/// Dropping it ends the grant. Commits already made are still saved; staged pieces never count.
pub struct OpenObject {
    hold: Arc<Hold>,
    state: Arc<Mutex<State>>,
    arriving: OnceLock<Arriving>,
    is_new: bool,
}

impl OpenObject {
    pub(super) fn new(hold: Hold, chain: &Chain) -> Result<Self, OpenError> {
        Self::sharing(Arc::new(hold), chain)
    }

    pub(super) fn sharing(hold: Arc<Hold>, chain: &Chain) -> Result<Self, OpenError> {
        let head = chain.head();
        let head = if head.exists() { head.clone() } else { Head { stamp: head.stamp, ..Head::NOTHING } };
        let is_new = head.checksum == Checksum::NOTHING;
        let links = if is_new { Ok(Vec::new()) } else { chain.to_restore() };
        let links = links.map_err(|fault| fault.opening(hold.grant.place.1))?;
        let state = State {
            head,
            image: is_new.then(Image::default),
            links,
            note: None,
            promise: None,
            staged: false,
            bulk: false,
        };
        Ok(Self { hold, state: Arc::new(Mutex::new(state)), arriving: OnceLock::new(), is_new })
    }

    fn node(&self) -> &Arc<StorageNode> {
        &self.hold.node
    }

    pub fn key(&self) -> ObjectKey {
        self.hold.grant.place.1
    }

    pub fn shard(&self) -> ShardId {
        self.hold.grant.place.0
    }

    pub fn epoch(&self) -> Epoch {
        self.hold.grant.epoch
    }

    /// Whether it had no files when it was opened, so that there is nothing to restore.
    pub fn is_new(&self) -> bool {
        self.is_new
    }

    /// The total length of its files.
    pub fn size(&self) -> u64 {
        self.state.lock().head.size
    }

    /// The suffixes of its files, once they have been restored.
    pub fn files(&self) -> Vec<String> {
        let state = self.state.lock();
        state
            .image
            .iter()
            .flat_map(Image::suffixes)
            .map(ToString::to_string)
            .filter(|it| !is_aside(it))
            .collect()
    }

    /// What a holder has left for the next, once the files have been restored. It is saved like a file, but is on no disk.
    pub fn note(&self) -> Option<Arc<[u8]>> {
        self.state.lock().note.clone()
    }

    /// Replaces or removes the note. No piece may be staged.
    pub fn commit_note(&self, note: Option<Arc<[u8]>>) -> Result<(), CommitError> {
        let mut change = Change::new();
        match &note {
            // It would be left to arrive on a disk.
            Some(note) if note.len() as u64 >= crate::ON_DEMAND_BYTES => {
                return Err(CommitError::Diverged("its note is too long"));
            }
            Some(note) => change.put_file(NOTE, note),
            None => change.remove_file(NOTE),
        }
        self.commit(change).inspect(|()| self.state.lock().note = note)
    }

    /// The [`PastState`] that it is to have before it runs again, once the files have been restored.
    pub fn promise(&self) -> Option<Arc<[u8]>> {
        self.state.lock().promise.clone()
    }

    /// Replaces the promise, and says whether it could. It can't in the middle of its holder's large commit.
    pub fn commit_promise(&self, past: &PastState) -> Result<bool, CommitError> {
        let (mut state, mut change) = (self.state.lock(), Change::new());
        if state.staged {
            return Ok(false);
        }
        // It is replaced in place, since a cut of its file is what shows history the end of a session.
        let page = promise::page(past, state.own_alarm());
        change.put_page(PROMISE, 0, &page);
        change.set_alarm(promise::DUE);
        self.log(&mut state, change, false)?;
        state.promise = Some(page.into());
        Ok(true)
    }

    /// Has it [wanted back](Self::wanted_back).
    pub fn ask_back(&self) {
        self.hold.grant.ask_back();
    }

    /// With the pieces that have been staged: its head, and all its files.
    pub(super) fn shape(&self) -> (Head, Vec<Suffix>) {
        let state = self.state.lock();
        (state.head.clone(), state.image.iter().flat_map(Image::suffixes).cloned().collect())
    }

    /// Whether what was seen in a local copy agrees with the commits and staged pieces so far.
    pub fn matches(&self, suffix: &str, sighting: Sighting) -> bool {
        self.state.lock().image.as_ref().is_some_and(|image| image.matches(suffix, sighting))
    }

    /// An object with neither files nor an alarm doesn't exist, and its name is not kept.
    pub fn name(&self) -> Option<Arc<str>> {
        self.state.lock().head.name.clone()
    }

    /// When it is to be woken, in milliseconds since 1970. One that has a promise seems due until its files are restored.
    pub fn alarm(&self) -> Option<u64> {
        self.state.lock().own_alarm()
    }

    /// Writes its files as `dir/<id><suffix>` and verifies them. After an error none is left, and
    /// the call may be repeated. After a success it may not.
    pub async fn restore_into(&self, dir: &Path) -> Result<(), OpenError> {
        self.keep(self.restore(self.disk(dir)).await?);
        Ok(())
    }

    fn keep(&self, disk: Disk) {
        let mut state = self.state.lock();
        (state.note, state.promise) = (disk.aside(NOTE), disk.aside(PROMISE));
        disk.keep();
    }

    /// Like [`restore_into`](Self::restore_into), but the largest file is left to arrive if it has
    /// [`ON_DEMAND_BYTES`](crate::ON_DEMAND_BYTES). The holder must [`fetch`](Self::fetch) each page of that
    /// before it reads, writes or cuts it. It may rename or remove the file at any time.
    ///
    /// If the file can't arrive, the object is [wanted back](Self::wanted_back), and its next restore is whole.
    pub async fn restore_on_demand(&self, dir: &Path) -> Result<(), OpenError> {
        let (links, size) = {
            let state = self.state.lock();
            (state.links.clone(), state.head.size)
        };
        if links.is_empty() || size.max(links.iter().map(Link::stored_bytes).sum()) < LARGE_BYTES {
            return self.restore_into(dir).await;
        }
        let (node, place) = (self.node(), self.hold.grant.place);
        let may_wait = !node.grants.large.failed.lock().contains(&place);
        let turns = node.grants.large.turns(&links);
        let restoring = restore_large(&node.files, &links, &turns.opening, self.disk(dir), may_wait);
        let Restored { image, disk, awaited } = self.reading(Box::pin(restoring)).await?;
        node.grants.large.failed.lock().remove(&place);
        self.keep(disk);
        let mut state = self.state.lock();
        (state.image, state.links) = (Some(image), Vec::new());
        awaited
            .map(|file| self.arriving.get_or_init(|| Arriving::start(&self.hold, &self.state, file, turns)));
        Ok(())
    }

    /// Whether its files have been restored, to the last page.
    pub fn is_whole(&self) -> bool {
        self.state.lock().image.as_ref().is_some_and(Image::is_whole)
    }

    /// How much of a file that is arriving has yet to take its room on the disk.
    pub fn missing_bytes(&self) -> u64 {
        self.state.lock().image.as_ref().map_or(0, Image::missing_bytes)
    }

    /// The first of these pages that has yet to arrive.
    pub fn first_missing(&self, suffix: &str, pages: Range<u32>) -> Option<u32> {
        self.state.lock().image.as_ref()?.first_missing(suffix, pages)
    }

    /// Waits until these pages are in the file, and reads them ahead of the rest. It waits out an outage of the
    /// store, unless the object is [wanted back](Self::wanted_back).
    pub fn fetch(
        &self,
        suffix: &str,
        pages: Range<u32>,
    ) -> impl Future<Output = Result<(), OpenError>> + Send + use<> {
        let state = self.state.lock();
        let first = state.image.as_ref().and_then(|image| image.first_missing(suffix, pages.clone()));
        let fetch = first.zip(self.arriving.get()).map(|(first, arriving)| arriving.fetch(first..pages.end));
        async move { OptionFuture::from(fetch).await.unwrap_or(Ok(())) }
    }

    fn disk(&self, dir: &Path) -> Disk {
        Disk::new(dir.join(self.key().id.to_string()), self.hold.clone())
    }

    /// Like [`restore_into`](Self::restore_into), but into memory, by suffix.
    pub async fn read_files(&self) -> Result<BTreeMap<String, Vec<u8>>, OpenError> {
        self.restore(BTreeMap::new()).await
    }

    pub(super) async fn restore<S: Sink>(&self, sink: S) -> Result<S, OpenError> {
        let links = {
            let state = self.state.lock();
            match (&state.image, state.head.checksum) {
                (None, _) => state.links.clone(),
                (Some(_), Checksum::NOTHING) => return Ok(sink),
                (Some(_), _) => return Err(OpenError::Unavailable("it was restored already".into())),
            }
        };
        let (image, sink) = self.reading(restore(&self.node().files, &links, sink)).await?;
        let mut state = self.state.lock();
        (state.image, state.links) = (Some(image), Vec::new());
        Ok(sink)
    }

    async fn reading<T>(&self, restore: impl Future<Output = Result<T, Fault>>) -> Result<T, OpenError> {
        let (node, started) = (self.node(), self.node().env.now());
        let restored = node.unless_deposed(node.testing_the_log(restore)).await?;
        let restored = node.gate_damage(restored.map_err(|fault| fault.opening(self.key()))).await?;
        metrics::histogram!("leasehold_storage_restore_seconds").record(node.env.now() - started);
        Ok(restored)
    }

    /// Queues a change, with any pieces staged before it, for the log. It counts once it is saved,
    /// which the [`gate`](Self::gate) waits for. Files must be restored before they are changed.
    pub fn commit(&self, change: Change) -> Result<(), CommitError> {
        self.log_own(change, false)
    }

    /// Queues a piece of a large commit. It counts only if a [`commit`](Self::commit) follows.
    pub fn stage(&self, change: Change) -> Result<(), CommitError> {
        self.log_own(change, true)
    }

    /// While there is a promise, the holder's alarm goes there, and the head's stays due.
    fn log_own(&self, mut change: Change, unfinished: bool) -> Result<(), CommitError> {
        let mut state = self.state.lock();
        if let (Some(own), Some(old)) = (change.alarm_ms, state.promise.clone())
            && let Some(past) = PastState::from_bytes(&old)
        {
            let page = promise::page(&past, own);
            change.write_page(PROMISE, 0, &old, &page);
            change.set_alarm(promise::DUE);
            return self.log(&mut state, change, unfinished).inspect(|()| state.promise = Some(page.into()));
        }
        self.log(&mut state, change, unfinished)
    }

    fn log(&self, state: &mut State, mut change: Change, unfinished: bool) -> Result<(), CommitError> {
        let Hold { node, grant } = &*self.hold;
        if node.is_deposed() || grant.is_void(&grant.course()) && !flaw("commit-after-release") {
            return Err(CommitError::Deposed);
        }
        if change.is_empty() && (unfinished || !state.staged) {
            return Ok(());
        }
        let bytes = RECORD_BYTES + change.size() as u64;
        let (continues, before) = (state.staged, state.head.checksum);
        let is_stamped = !unfinished && (state.head.stamp != Stamp::NONE || node.stamps(grant.place.1.kind));
        let is_recorded = is_stamped && !continues && node.recorder.is_on();
        let image = state.image.as_ref().filter(|_| is_recorded);
        let reversal = image.and_then(|image| Reversal::of(&mut change.edits, image, &state.head));
        let patch = state.advance(change).map_err(CommitError::Diverged).inspect_err(|_| grant.diverge())?;
        (state.staged, state.bulk) = (unfinished, bytes > BULK_BYTES);
        if is_stamped {
            state.head.stamp = state.head.stamp.next(node.env.wall_ms());
        }
        let mut step = Step { continues, unfinished, before, after: state.head.clone() };
        if !step.after.exists() {
            step.after.name = None;
        }
        let mut course = grant.course();
        course.checksum = course.checksum.and(Some(step.after.checksum));
        match &mut course.party {
            Some((party, through)) => {
                *through = party.push(node, Deed::Commit { key: self.key(), step, patch, bytes })
            }
            None => {
                let commit = Commit { place: grant.place, epoch: grant.epoch, step, patch, reversal };
                grant.committed(node.outbox.push(Record::Commit(commit), bytes));
            }
        }
        Ok(())
    }

    /// Lets its shard be [released at once](crate::Storage::release_at_once). The object is then not wanted back, and goes on
    /// as a straggler. An [only copy](Self::is_only_copy) is still waited for.
    pub fn allow_straggling(&self) {
        let state = self.state.lock();
        self.hold.grant.course().checksum = Some(state.head.checksum);
    }

    /// Whether its shard has left, so that its commits and its gate are the new owner's.
    pub fn is_straggler(&self) -> bool {
        self.hold.grant.course().party.is_some()
    }

    /// Completes when it has become a straggler.
    pub fn left_behind(&self) -> impl Future<Output = ()> + Send + use<> {
        let grant = self.hold.grant.clone();
        async move { grant.left_behind().await }
    }

    /// Whether it is a straggler that can commit and answer no more. It is then [wanted back](Self::wanted_back).
    pub fn is_dropped(&self) -> bool {
        self.hold.grant.course().party.as_ref().is_some_and(|(party, _)| party.is_lost())
    }

    /// Waits until the node has memory for another change. [`commit`](Self::commit) never refuses
    /// for lack of room, so a holder that doesn't wait for its gate must wait for this.
    pub fn room(&self) -> impl Future<Output = Result<(), Deposed>> + Send + use<> {
        self.node().clone().room(self.state.lock().bulk)
    }

    pub fn gate(&self) -> Gate {
        Gate { node: self.node().clone(), grant: Some(self.hold.grant.clone()) }
    }

    /// Completes when the holder must stop and drop this, because its shard is moving, it is being
    /// replaced, or the node has been deposed. But for the last, commits count until the drop.
    pub fn wanted_back(&self) -> impl Future<Output = ()> + Send + use<> {
        let (node, grant) = (self.node().clone(), self.hold.grant.clone());
        async move { node.unless_deposed(grant.wanted_back()).await.unwrap_or_default() }
    }

    /// Commits, and with that makes an object that was opened by
    /// [`Storage::open_to_replace`](crate::Storage::open_to_replace) fit to serve again.
    pub fn commit_replacement(&self, change: Change) -> Result<(), CommitError> {
        self.commit(change)?;
        let shard = [(self.shard(), self.epoch())].into();
        let record = Record::AcceptLoss(shard, Some(Fingerprint::of(&self.key())));
        self.hold.grant.committed(self.node().outbox.push(record, 0));
        Ok(())
    }
}

impl State {
    fn own_alarm(&self) -> Option<u64> {
        promise::own_alarm(&self.head, self.promise.as_deref())
    }

    fn advance(&mut self, change: Change) -> Result<Patch, &'static str> {
        change.invalid.map_or(Ok(()), Err)?;
        let mut patch = Patch::default();
        if !change.edits.is_empty() {
            let image = self.image.as_mut().ok_or("its files have not been restored")?;
            patch = image.apply(change.edits)?;
            (self.head.checksum, self.head.size) = (image.checksum(), image.size());
        }
        self.head.alarm_ms = change.alarm_ms.unwrap_or(self.head.alarm_ms);
        self.head.name = change.name.or(self.head.name.take());
        Ok(patch)
    }
}

impl StorageNode {
    pub(super) async fn chain_to_open(&self, place: Place) -> Result<Chain, OpenError> {
        let trail = {
            let holdings = self.holdings.read();
            holdings.check_loss(&place).map_err(|fault| fault.opening(place.1))?;
            holdings.trail(place)
        };
        if let Some(chain) = trail.known() {
            return Ok(chain);
        }
        let chain = self.unless_deposed(Box::pin(trail.follow_to_restore(&self.files))).await?;
        chain.map_err(|fault| fault.opening(place.1))
    }

    /// The object's history as of now, whether or not it is barred.
    pub(super) async fn chain(&self, place: Place) -> Result<Chain, Fault> {
        let trail = self.holdings.read().trail(place);
        trail.follow(&self.files).await
    }

    pub(super) async fn room(self: Arc<Self>, bulk: bool) -> Result<(), Deposed> {
        let mut backlog = self.backlog.subscribe();
        while !self.has_room(bulk) {
            drop(self.unless_deposed(backlog.changed()).await?);
        }
        Ok(())
    }

    /// Bulk writers get half of each limit, so that small writes never queue behind them for room.
    pub(super) fn has_room(&self, bulk: bool) -> bool {
        let backlog = *self.backlog.borrow();
        self.log_has_room(&backlog, self.stragglers.unsaved_bytes.load(SeqCst), bulk)
    }

    /// An heir leaves out what it has `diverted` itself, or two nodes that swap shards would wait for each other.
    pub(super) fn log_has_room(&self, backlog: &Backlog, diverted: u64, bulk: bool) -> bool {
        let (total, share) = (self.outbox.total_bytes(), if bulk { 2 } else { 1 });
        total - backlog.applied_bytes + diverted <= self.options.unsaved_bytes / share
            && total - backlog.folded_bytes <= 6 * self.options.fold_bytes / share
    }
}
