//! Turns one process's ring into commits of its objects.
//!
//! Every whole commit of a granted object reaches storage, in order, and none is discarded while
//! the process lives. Anything else breaks the intake for good, which closes the process's gates:
//! output that may follow a lost commit never leaves.

mod notes;
mod paging;
mod unfinished;

use std::{
    collections::HashMap,
    sync::{Arc, Weak},
    time::Instant,
};

use leasehold_capture::{Edit, Event, FileId, Malformed, Noticeboard, Record, Ring};
use leasehold_model::{NamespaceId, ObjectId, ObjectKey};
use leasehold_storage::{Change, CommitError, JointGate, OpenObject, Sighting};
use tokio::sync::watch;

pub use self::notes::Occasion;
use self::{
    notes::Note,
    paging::Paging,
    unfinished::{Ticket, Unfinished},
};
use crate::{
    grant::{Grant, Size},
    room::Place,
    timers::{Timers, now_ms},
};

/// A larger commit goes to storage in pieces.
const PIECE_BYTES: usize = 1 << 20;
/// Far more instances than a process is ever granted.
const MAX_RESIDENTS: usize = 1 << 20;

/// Why a process can't go on.
#[derive(Debug, thiserror::Error)]
pub enum Breach {
    #[error(transparent)]
    Malformed(#[from] Malformed),
    #[error("it used an object that it was not granted")]
    NoGrant,
    #[error("an object's local file is missing or damaged")]
    DamagedFile,
    #[error(transparent)]
    Refused(#[from] CommitError),
}

pub struct Intake {
    /// Gone once the intake is closed.
    ring: Option<Ring>,
    /// Whether it was closed by a breach, and not after the process's last record.
    is_breached: bool,
    /// `None` until its growth has been limited.
    refusals_at_limit: Option<u32>,
    /// [`Ring::resized_bytes`], before the disk was last measured.
    resized_at_count: u64,
    residents: Residents,
}

struct Residents {
    /// Waits for every commit that has come through.
    saved: JointGate,
    namespaces_by_folder: HashMap<u64, NamespaceId>,
    by_key: HashMap<(NamespaceId, ObjectId), Resident>,
    instances: usize,
    /// Whether there has been an instance since [`Intake::take_has_run`] was last called.
    has_run: bool,
    alarm_signs: u64,
    unfinished: Unfinished,
    bulk_writer: Weak<OpenObject>,
    timers: Timers<(NamespaceId, ObjectId)>,
    paging: Paging,
    /// How many bare removals there have been.
    bare_removals: watch::Sender<u64>,
    /// When any instance last lost changes.
    undone_at_ms: Option<u64>,
}

/// An object that the process has open, or may open.
#[derive(Default)]
struct Resident {
    /// Its own instance and its facets'. Without a grant, these run no user code.
    instances: u32,
    holding: Option<Box<Holding>>,
}

impl Resident {
    fn has_place(&self) -> bool {
        self.instances > 0 || self.holding.as_ref().is_some_and(|holding| holding.place.is_some())
    }
}

struct Holding {
    object: Arc<OpenObject>,
    grant: Weak<Grant>,
    name: Option<Arc<str>>,
    /// The edits since its last commit, or since the last piece of this one.
    change: Option<Change>,
    /// Whether output was sent during a transaction that is still open.
    is_held: bool,
    /// How many of its turns have been lost with their instance, and when the last was, by its process's clock.
    undone_turns: u64,
    undone_at_ms: Option<u64>,
    /// While it is part-way through a commit.
    ticket: Option<Ticket>,
    /// The number of the bare removal that `change` ends with, if it does.
    bare_removal: Option<u64>,
    armed: bool,
    note: Note,
    size: Size,
    /// Until its first instance has been seen.
    place: Option<Place>,
    /// When it last started or committed.
    worked: Instant,
}

impl Intake {
    pub fn new(ring: Ring, namespaces_by_folder: HashMap<u64, NamespaceId>, saved: JointGate) -> Self {
        let residents = Residents {
            saved,
            namespaces_by_folder,
            by_key: HashMap::new(),
            instances: 0,
            has_run: false,
            alarm_signs: 0,
            unfinished: Unfinished::default(),
            bulk_writer: Weak::new(),
            timers: Timers::default(),
            paging: Paging::new(ring.answerer()),
            bare_removals: watch::Sender::new(0),
            undone_at_ms: None,
        };
        Self { ring: Some(ring), is_breached: false, refusals_at_limit: None, resized_at_count: 0, residents }
    }

    /// Takes in all that the process has published.
    pub fn drain(&mut self) -> Result<(), Breach> {
        let Some(ring) = &mut self.ring else { return Ok(()) };
        ring.drain(|record| self.residents.apply(record)).inspect_err(|_| self.breach())
    }

    /// Counts the removals that wait for [`Self::confirm_removals`].
    pub fn bare_removals(&self) -> watch::Receiver<u64> {
        self.residents.bare_removals.subscribe()
    }

    /// Commits the first `count` bare removals, since the process has shown after them that it still has its isolate.
    pub fn confirm_removals(&mut self, count: u64) -> Result<(), Breach> {
        if self.is_closed() {
            return Ok(());
        }
        let is_due = |it: &Resident| {
            it.holding.as_ref().and_then(|it| it.bare_removal).is_some_and(|number| number <= count)
        };
        let keys =
            Vec::from_iter(self.residents.by_key.iter().filter(|(_, it)| is_due(it)).map(|(key, _)| *key));
        keys.into_iter()
            .try_for_each(|key| self.residents.change(key, Event::Commit))
            .inspect_err(|_| self.breach())
    }

    fn breach(&mut self) {
        self.is_breached = true;
        self.close();
    }

    pub fn close(&mut self) {
        self.ring = None;
        self.residents.unfinished.close();
    }

    pub fn is_attached(&self) -> bool {
        self.ring.as_ref().is_some_and(Ring::is_attached)
    }

    /// Nothing while the process has no instance. That is all that shows of an isolate which has been replaced.
    pub fn noticeboard(&self) -> Option<Noticeboard> {
        self.ring.as_ref().filter(|_| self.instances() > 0).map(Ring::noticeboard)
    }

    /// Comes before each measure of the disk.
    pub fn begin_count(&mut self) {
        self.resized_at_count = self.ring.as_ref().map_or(0, Ring::resized_bytes);
    }

    /// See [`Ring::limit_growth`]. Says whether the last limit refused any commit.
    pub fn limit_growth(&mut self, bytes: Option<u64>, leeway: u64) -> bool {
        self.ring.as_ref().inspect(|ring| ring.limit_growth(bytes, leeway, self.resized_at_count));
        let refusals = self.refusals();
        self.refusals_at_limit.replace(refusals).unwrap_or(0) != refusals
    }

    pub fn temporary_bytes(&self) -> u64 {
        self.ring.as_ref().map_or(0, Ring::temporary_bytes)
    }

    pub fn is_limited(&self) -> bool {
        self.refusals_at_limit.is_some()
    }

    /// See [`Ring::refusals`]. Once the ring has gone, it is the count at the last limit.
    pub fn refusals(&self) -> u32 {
        self.ring.as_ref().map(Ring::refusals).or(self.refusals_at_limit).unwrap_or(0)
    }

    pub fn is_closed(&self) -> bool {
        self.ring.is_none()
    }

    /// Accepts the object's commits from now on.
    pub fn hold(
        &mut self,
        object: Arc<OpenObject>,
        grant: Weak<Grant>,
        name: Option<Arc<str>>,
        place: Place,
    ) {
        let resident = self.residents.by_key.entry(local(&object.key())).or_default();
        let holding = Holding {
            size: Size::of(object.size()),
            note: if object.note().is_some() { Note::Standing } else { Note::Absent },
            object,
            grant,
            name,
            change: None,
            is_held: false,
            undone_turns: 0,
            undone_at_ms: None,
            ticket: None,
            bare_removal: None,
            armed: false,
            place: Some(place),
            worked: Instant::now(),
        };
        assert!(resident.holding.replace(holding.into()).is_none(), "an object is granted twice");
    }

    /// Stops accepting them. The object has no instance left, so it can't be part-way through one.
    pub fn let_go(&mut self, key: &ObjectKey) -> Result<(), Breach> {
        let Some(resident) = self.residents.by_key.get_mut(&local(key)) else { return Ok(()) };
        let unfinished = resident.holding.take().is_some_and(|holding| holding.is_unfinished());
        if resident.instances == 0 {
            self.residents.by_key.remove(&local(key));
        }
        if unfinished && !self.is_closed() {
            self.breach();
            return Err(Breach::NoGrant);
        }
        Ok(())
    }

    /// The object that last sent part of a large commit, if one has since this was last asked.
    pub fn take_bulk_writer(&mut self) -> Option<Arc<OpenObject>> {
        std::mem::take(&mut self.residents.bulk_writer).upgrade()
    }

    pub fn set_name(&mut self, key: &ObjectKey, name: Arc<str>) {
        if let Some(holding) = self.residents.by_key.get_mut(&local(key)).and_then(|r| r.holding.as_mut()) {
            holding.name = Some(name);
        }
    }

    /// Whether the object or a facet of it has an instance.
    pub fn is_running(&self, key: &ObjectKey) -> bool {
        self.residents.by_key.get(&local(key)).is_some_and(|resident| resident.instances > 0)
    }

    /// Whether storage has taken, in whole commits, all that the process has published for the object.
    pub fn is_whole(&self, key: &ObjectKey) -> bool {
        !self.is_breached && !self.holding(key).is_some_and(Holding::is_unfinished)
    }

    pub fn undone_turns(&self, key: &ObjectKey) -> Option<u64> {
        self.holding(key).map(|holding| holding.undone_turns)
    }

    /// When the object last lost changes. For one that is unknown, when any instance did.
    pub fn undone_at_ms(&self, key: Option<&ObjectKey>) -> Option<u64> {
        key.and_then(|key| self.holding(key)).map_or(self.residents.undone_at_ms, |it| it.undone_at_ms)
    }

    /// When the object last started or committed.
    pub fn worked(&self, key: &ObjectKey) -> Option<Instant> {
        self.holding(key).map(|holding| holding.worked)
    }

    /// The granted objects that have a place and no alarm due by `now_ms`, with when each last worked.
    pub fn resting(&self, now_ms: u64) -> Vec<(Weak<Grant>, Instant)> {
        let placed = self.residents.by_key.values().filter(|resident| resident.has_place());
        (placed.filter_map(|resident| resident.holding.as_deref()))
            .filter(|holding| holding.object.alarm().is_none_or(|at_ms| at_ms > now_ms))
            .map(|holding| (holding.grant.clone(), holding.worked))
            .collect()
    }

    /// All its objects, running or not.
    pub fn granted(&self) -> Vec<Arc<Grant>> {
        self.residents
            .by_key
            .values()
            .filter_map(|resident| resident.holding.as_ref()?.grant.upgrade())
            .collect()
    }

    pub fn awaits_pages(&self) -> bool {
        self.residents.paging.is_fetching()
    }

    pub fn timers(&mut self) -> &mut Timers<(NamespaceId, ObjectId)> {
        &mut self.residents.timers
    }

    pub fn instances(&self) -> usize {
        self.residents.instances
    }

    /// Whether the process has had an instance at any time since this was last asked.
    pub fn take_has_run(&mut self) -> bool {
        std::mem::replace(&mut self.residents.has_run, self.residents.instances > 0)
    }

    pub fn alarm_signs(&self) -> u64 {
        self.residents.alarm_signs
    }

    /// Whether the object has set its alarm under this grant, so that workerd has a timer for it.
    pub fn is_armed(&self, key: &ObjectKey) -> bool {
        self.holding(key).is_some_and(|holding| holding.armed)
    }

    /// As of the object's last commit.
    pub fn alarm(&self, key: &ObjectKey) -> Option<u64> {
        self.holding(key)?.object.alarm()
    }

    /// If the object (or any object) is part-way through a commit, what to wait on for its end.
    pub fn unfinished(&self, key: Option<&ObjectKey>) -> Option<impl Future<Output = ()> + use<>> {
        let unfinished = &self.residents.unfinished;
        let ticket = key.map_or_else(|| unfinished.latest(), |key| self.holding(key)?.ticket);
        ticket.map(|ticket| unfinished.through(ticket))
    }

    fn holding(&self, key: &ObjectKey) -> Option<&Holding> {
        self.residents.by_key.get(&local(key))?.holding.as_deref()
    }
}

fn local(key: &ObjectKey) -> (NamespaceId, ObjectId) {
    (key.namespace, key.id)
}

impl Residents {
    fn apply(&mut self, record: Record) -> Result<(), Breach> {
        let key = (*self.namespaces_by_folder.get(&record.folder).ok_or(Malformed)?, record.object);
        match record.event {
            Event::Opened(_) if self.instances >= MAX_RESIDENTS => return Err(Malformed.into()),
            Event::Opened(file) => {
                let resident = self.by_key.entry(key).or_default();
                resident.instances += 1;
                self.instances += 1;
                self.has_run = true;
                self.alarm_signs += u64::from(file == FileId::DATABASE);
                if let Some(holding) = &mut resident.holding {
                    (holding.place, holding.worked) = (None, Instant::now());
                    self.timers.set(key, holding.object.alarm(), now_ms());
                    holding.stir(&self.saved)?;
                }
                // The glue can make an object inert, but not a facet.
                if file != FileId::DATABASE && resident.holding.is_none() {
                    return Err(Breach::NoGrant);
                }
            }
            Event::Found { file, pages } => self.check(&key, file, Sighting::pages(pages))?,
            Event::Read { file, index, page } => self.check(&key, file, Sighting::page(index, page))?,
            Event::Wanted { file, pages } => {
                let holding = self.by_key.get(&key).and_then(|resident| resident.holding.as_ref());
                self.paging.want(holding.map(|holding| &holding.object), file, pages);
            }
            Event::Closed => {
                let resident = self.by_key.get_mut(&key).ok_or(Malformed)?;
                resident.instances = resident.instances.checked_sub(1).ok_or(Malformed)?;
                self.instances -= 1;
                if resident.instances == 0 && resident.holding.is_none() {
                    self.by_key.remove(&key);
                }
            }
            Event::Undone { file, at_ms } => {
                self.undone_at_ms = Some(at_ms);
                // Had a facet told a stream of them, its process would have ended.
                let holding = self.by_key.get_mut(&key).and_then(|r| r.holding.as_mut());
                if let Some(holding) = holding.filter(|_| file == FileId::DATABASE) {
                    holding.undone_turns += 1;
                    holding.undone_at_ms = Some(at_ms);
                }
            }
            Event::LongTurn(turn) => {
                let holding = self.by_key.get(&key).and_then(|resident| resident.holding.as_ref());
                holding.and_then(|it| it.grant.upgrade()).inspect(|grant| grant.note_long_turn(turn));
            }
            event => self.change(key, event)?,
        }
        Ok(())
    }

    fn change(&mut self, key: (NamespaceId, ObjectId), event: Event) -> Result<(), Breach> {
        let holding = self.by_key.get_mut(&key).and_then(|r| r.holding.as_mut()).ok_or(Breach::NoGrant)?;
        if let Event::Alarm(at_ms) = event {
            self.alarm_signs += 1;
            self.timers.set(key, at_ms, now_ms());
        }
        match event {
            Event::Held(_) => {}
            Event::BareRemoval => {
                self.bare_removals.send_modify(|count| *count += 1);
                holding.bare_removal = Some(*self.bare_removals.borrow());
            }
            // Any further edit is followed by its own commit, which takes in those before it.
            _ => holding.bare_removal = None,
        }
        if matches!(event, Event::Edit(..)) {
            holding.stir_for_edit(&self.saved)?;
        }
        let is_commit = matches!(event, Event::Commit);
        holding.apply(event)?;
        if is_commit {
            holding.worked = Instant::now();
            self.saved.include(&holding.object.gate());
        }
        if let Some(piece) = holding.change.as_mut().filter(|change| change.size() >= PIECE_BYTES) {
            holding.object.stage(std::mem::take(piece))?;
            self.bulk_writer = Arc::downgrade(&holding.object);
        }
        match (holding.is_unfinished(), holding.ticket) {
            (true, None) => holding.ticket = Some(self.unfinished.begin()),
            (false, Some(ticket)) => {
                holding.ticket = None;
                self.unfinished.finish(ticket);
            }
            _ => {}
        }
        Ok(())
    }

    /// Without this, an object would answer from whatever the disk gave it. One with no grant runs
    /// no user code.
    fn check(&mut self, key: &(NamespaceId, ObjectId), file: FileId, seen: Sighting) -> Result<(), Breach> {
        let Some(holding) = self.by_key.get_mut(key).and_then(|r| r.holding.as_mut()) else { return Ok(()) };
        match &mut holding.change {
            // The disk is rightly ahead of storage, and output waits for the commit.
            Some(change) => {
                change.expect(&file.suffix(), seen);
                if change.size() >= PIECE_BYTES {
                    holding.object.stage(std::mem::take(change))?;
                }
            }
            None if holding.object.matches(&file.suffix(), seen) => {}
            None => return Err(Breach::DamagedFile),
        }
        Ok(())
    }
}

impl Holding {
    fn is_unfinished(&self) -> bool {
        self.change.is_some() || self.is_held
    }

    fn apply(&mut self, event: Event) -> Result<(), CommitError> {
        if let Event::Held(is_held) = event {
            self.is_held = is_held;
            return Ok(());
        }
        let change = self.change.get_or_insert_default();
        match event {
            Event::Edit(file, Edit::Page { index, old, new }) => {
                change.write_page(&file.suffix(), index, old, new);
            }
            Event::Edit(file, Edit::Resize { pages }) => change.set_pages(&file.suffix(), pages),
            Event::Edit(file, Edit::Remove) => {
                change.remove_file(&file.suffix());
                if file == FileId::DATABASE {
                    change.set_alarm(None);
                }
            }
            Event::Alarm(at_ms) => {
                change.set_alarm(at_ms);
                self.armed |= at_ms != self.object.alarm();
            }
            Event::Commit => {
                if let Some(name) = self.name.as_ref().filter(|_| self.object.name().is_none()) {
                    change.set_name(name);
                }
                self.object.commit(self.change.take().unwrap_or_default())?;
                let size = Size::of(self.object.size());
                if std::mem::replace(&mut self.size, size) != size {
                    self.grant.upgrade().inspect(|grant| grant.grew.notify_one());
                }
            }
            Event::Opened(_) | Event::Found { .. } | Event::Read { .. } | Event::Wanted { .. } => {}
            Event::Closed
            | Event::Held(_)
            | Event::Undone { .. }
            | Event::BareRemoval
            | Event::LongTurn(_) => {}
        }
        Ok(())
    }
}
