//! The descriptors that this library stands behind, and the operations that span several calls.
//!
//! `deleteAll()` closes a database, removes it and its facets, and opens a new one. Cloning a facet
//! copies a whole tree of files. The node must take each as a whole, so such edits stay uncommitted
//! until the object next commits a transaction or workerd's event loop next polls ([`Files::settle`]),
//! and for as long as [`Removals`] waits for the writes that belong with them.

use std::{
    collections::{HashMap, HashSet, hash_map::Entry},
    ffi::c_int,
    sync::atomic::AtomicU32,
};

use crate::{
    arrivals::Arrivals,
    database::Database,
    mailbox::{Message, Notices},
    name::{ALARM_LIST, FileName, Place, Role},
    pages::Disk,
    parents::Parents,
    postponed::{Postponed, Removal},
    program::Context,
    removals::Removals,
    ring::Ring,
    sqlite,
    strain::{self, Instances},
    sums,
    sys::{self, EBADF, EIO, ENOENT, Errno, File, Result, Stat},
    transactions::{Kind, Transactions},
    wal::Wal,
    wire::{PAGE, Tag},
};

/// Descriptors from here up are unknown to the kernel.
pub const FIRST_VIRTUAL: c_int = 1 << 30;

/// One opening of a database by SQLite, which knows it by a made-up inode number.
///
/// A broken instance can keep its database open while its successor starts, or after its file is
/// removed. Only the latest connection counts. An earlier one can do nothing but close.
#[derive(Clone, Copy)]
struct Connection {
    name: FileName,
    inode: u64,
}

#[derive(Clone, Copy)]
enum Handle {
    Database(Connection),
    Wal(Connection),
    /// Takes any write and reads as empty. It may belong to a database.
    Scratch(Option<Connection>),
    /// A log's index that SQLite has yet to build. It takes the write lock for that, even if it only reads.
    NewScratch(Option<Connection>),
}

pub struct Files {
    ring: Ring,
    disk: Disk,
    folder_inodes: HashMap<c_int, u64>,
    handles: Vec<Option<Handle>>,
    free_handles: Vec<usize>,
    /// Each with the inode of its latest connection.
    databases: HashMap<FileName, (Database, u64)>,
    last_inode: u64,
    /// Databases that SQLite has closed since the last poll.
    closed: HashSet<FileName>,
    /// Objects whose edits await a commit.
    uncommitted: HashSet<FileName>,
    removals: Removals,
    postponed: Postponed,
    parents: Parents,
    transactions: Transactions,
    instances: Instances,
    /// Databases that the node believes to be open.
    announced: HashSet<FileName>,
    /// Real descriptors whose writes are published.
    watched: HashMap<c_int, (Place, Role)>,
    /// The checksums of the files that were checked whole since the last poll at which nothing was postponed. A copy must have one.
    originals: Vec<u64>,
}

impl Files {
    pub fn new() -> Self {
        Self {
            ring: Ring::attach(),
            disk: Disk::default(),
            folder_inodes: HashMap::new(),
            handles: Vec::new(),
            free_handles: Vec::new(),
            databases: HashMap::new(),
            last_inode: 0,
            closed: HashSet::new(),
            uncommitted: HashSet::new(),
            removals: Removals::default(),
            postponed: Postponed::default(),
            parents: Parents::default(),
            transactions: Transactions::default(),
            instances: Instances::default(),
            announced: HashSet::new(),
            watched: HashMap::new(),
            originals: Vec::new(),
        }
    }

    pub fn place(&mut self, folder_fd: c_int, id: [u8; 32], file: u32) -> Result<Place> {
        let folder = match self.folder_inodes.entry(folder_fd) {
            Entry::Occupied(known) => *known.get(),
            Entry::Vacant(unknown) => *unknown.insert(Stat::of(folder_fd)?.inode),
        };
        Ok(Place { folder_fd, name: FileName { folder, id, file } })
    }

    pub fn open_database(&mut self, place: Place) -> Result<c_int> {
        let name = place.name;
        self.reveal(&name);
        // First, so that a node that has put a file in place and then sees no opening knows
        // that any later one will find that file.
        if name.file != ALARM_LIST && self.announced.insert(name) {
            self.ring.publish(Tag::Opened, &name, 0, &[]);
        }
        let mut database = match self.databases.remove(&name) {
            Some((database, _)) => database,
            None => {
                let database =
                    Database::open(place, &mut self.disk).inspect_err(|_| _ = self.closed.insert(name))?;
                if name.file != ALARM_LIST {
                    self.ring.publish(Tag::Found, &name, database.length().div_ceil(PAGE as u64), &[]);
                }
                database
            }
        };
        database.wal = None;
        self.closed.remove(&name);
        // An earlier connection may be in a transaction, which it can no longer commit.
        self.abandon_transaction(name);
        self.conclude_transactions();
        self.removals.opened(name);
        self.last_inode += 1;
        if let Some(context) = Context::running() {
            self.transactions.listeners.connected(context, self.last_inode);
        }
        self.databases.insert(name, (database, self.last_inode));
        Ok(self.issue(Handle::Database(Connection { name, inode: self.last_inode })))
    }

    pub fn open_wal(&mut self, Place { folder_fd, name }: Place) -> Result<c_int> {
        let (database, inode) = self.databases.get_mut(&name).ok_or(EIO)?;
        database.wal = Some(Wal::new(folder_fd));
        let connection = Connection { name, inode: *inode };
        Ok(self.issue(Handle::Wal(connection)))
    }

    pub fn open_scratch(&mut self, of: Option<FileName>) -> c_int {
        let connection = of.and_then(|name| Some(Connection { name, inode: self.databases.get(&name)?.1 }));
        self.issue(Handle::NewScratch(connection))
    }

    /// SQLite has taken or dropped the write lock in a log's index.
    pub fn set_writing(&mut self, fd: c_int, is_writing: bool) {
        if let Ok(Handle::NewScratch(connection)) = self.handle(fd) {
            if !is_writing {
                self.handles[(fd - FIRST_VIRTUAL) as usize] = Some(Handle::Scratch(connection));
            }
            return;
        }
        let Ok(Handle::Scratch(Some(connection @ Connection { name, inode }))) = self.handle(fd) else {
            return;
        };
        let Ok(&mut Database { kind, .. }) = database(&mut self.databases, connection) else { return };
        if is_writing {
            self.conclude_transactions();
            self.transactions.begin(name, inode, kind);
        } else {
            self.transactions.unlocked(name);
        }
    }

    /// Nothing, unless this is the descriptor of a database's latest connection.
    fn connected(&mut self, fd: c_int) -> Option<&mut Database> {
        let Ok(Handle::Database(connection)) = self.handle(fd) else { return None };
        database(&mut self.databases, connection).ok()
    }

    /// It takes the write lock only once it writes.
    pub fn opening_transaction(&mut self, fd: c_int, kind: Kind) {
        let Some(database) = self.connected(fd) else { return };
        database.kind = kind;
        let name = database.place.name;
        if kind == Kind::Explicit {
            self.removals.began_explicit_transaction(name);
            Context::running().inspect(|context| self.postponed.begin(name, *context));
        }
    }

    /// It is about to be committed, or has been rolled back.
    pub fn closing_explicit_transaction(&mut self, fd: c_int) {
        if let Some(name) = self.connected(fd).map(|database| database.place.name) {
            self.stop_postponing(&name);
        }
    }

    fn stop_postponing(&mut self, database: &FileName) {
        let removals = self.postponed.end(database);
        self.publish_postponed(removals);
    }

    /// The node must know that a file has gone before it hears any more of it.
    fn reveal(&mut self, name: &FileName) {
        let removals = self.postponed.reveal(name);
        self.publish_postponed(removals);
    }

    fn publish_postponed(&mut self, removals: Vec<Removal>) {
        for removal in removals {
            self.publish_removal(removal);
            self.removals.closed_index();
        }
    }

    pub fn is_writing(&mut self, fd: c_int) -> bool {
        let name = self.connected(fd).map(|database| database.place.name);
        name.is_some_and(|name| self.transactions.writing(&name).is_some())
    }

    pub fn is_worth_finishing(&mut self, fd: c_int) -> bool {
        let name = self.connected(fd).map(|database| database.place.name);
        name.is_some_and(|name| self.transactions.is_worth_finishing(&name))
    }

    pub fn has_uncommitted_pages(&mut self, fd: c_int) -> bool {
        self.connected(fd).and_then(|database| database.wal.as_ref()).is_none_or(Wal::has_open_frames)
    }

    pub fn rolled_back(&mut self, fd: c_int) {
        if let Some(name) = self.connected(fd).map(|database| database.place.name) {
            self.abandon_removals(name);
            self.transactions.rolled_back(name);
        }
    }

    /// A transaction that never ended may have been about to write what goes with them, so it counts as lost.
    fn abandon_removals(&mut self, database: FileName) {
        let removals = self.postponed.end(&database);
        if !removals.is_empty() {
            self.publish_postponed(removals);
            self.transactions.begin(database, self.last_inode, Kind::Explicit);
        }
    }

    fn abandon_transaction(&mut self, database: FileName) {
        self.abandon_removals(database);
        if self.transactions.writing(&database).is_some() {
            self.transactions.rolled_back(database);
        }
    }

    /// This must come before whatever could carry a lost write further: output, a commit or a poll.
    fn conclude_transactions(&mut self) {
        self.transactions.conclude(&mut self.ring, |database| self.removals.lost_writes(database));
    }

    /// Returns the reply.
    pub fn hear(&mut self, message: Message, notices: &mut Notices) -> u32 {
        let transactions = &mut self.transactions;
        match (message, Context::running()) {
            (Message::Entrypoint, _) => transactions.listeners.add_entrypoints(),
            (Message::LoadedCode, _) => transactions.listeners.add_loaded_code(),
            (Message::AnyNotices, _) => {
                strain::weigh_heap(self.ring.header);
                return self.ring.take_notices(notices);
            }
            (Message::Constructed(object), Some(context)) => {
                strain::weigh_heap(self.ring.header);
                self.instances.add(context, object, self.ring.header);
            }
            (Message::Received, _) => self.ring.count_message(),
            (Message::Chunk, Some(context)) => transactions.told(context),
            (Message::HiddenSource, Some(context)) => {
                transactions.listeners.add_hidden_source(context, self.last_inode);
                transactions.told(context);
            }
            (Message::WhichTransaction, Some(context)) => return transactions.number(context).unwrap_or(0),
            (Message::Resetting, Some(context)) => transactions.resetting(context),
            (Message::AbortingFacets, Some(_)) => sqlite::count_abort(),
            (_, None) => {}
        }
        0
    }

    pub fn polls(&self) -> &'static AtomicU32 {
        self.ring.polls()
    }

    pub fn is_in_transaction(&self) -> bool {
        self.transactions.any_awaited()
    }

    /// The process is about to send bytes.
    pub fn before_output(&mut self) {
        self.conclude_transactions();
        self.transactions.hold_output(&mut self.ring);
    }

    fn issue(&mut self, handle: Handle) -> c_int {
        let index = self.free_handles.pop().unwrap_or_else(|| {
            self.handles.push(None);
            self.handles.len() - 1
        });
        self.handles[index] = Some(handle);
        FIRST_VIRTUAL + index as c_int
    }

    fn handle(&self, fd: c_int) -> Result<Handle> {
        self.handles.get((fd - FIRST_VIRTUAL) as usize).copied().flatten().ok_or(EBADF)
    }

    fn wal(&mut self, connection: Connection) -> Result<&mut Wal> {
        database(&mut self.databases, connection)?.wal.as_mut().ok_or(EIO)
    }

    pub fn close(&mut self, fd: c_int) -> Result<()> {
        let handle = self.handle(fd)?;
        let index = (fd - FIRST_VIRTUAL) as usize;
        self.handles[index] = None;
        self.free_handles.push(index);
        if let Handle::Database(connection) | Handle::Wal(connection) = handle
            && let Ok(database) = database(&mut self.databases, connection)
        {
            database.wal = None;
            if matches!(handle, Handle::Database(_)) {
                self.closed.insert(connection.name);
                self.abandon_transaction(connection.name);
            }
        }
        Ok(())
    }

    pub fn read(&mut self, fd: c_int, buffer: &mut [u8], offset: u64) -> Result<usize> {
        match self.handle(fd)? {
            Handle::Database(connection) => database(&mut self.databases, connection)?.read(
                &mut self.disk,
                &mut self.ring,
                buffer,
                offset,
            ),
            Handle::Wal(connection) => database(&mut self.databases, connection)?.read_wal(
                &mut self.disk,
                &mut self.ring,
                buffer,
                offset,
            ),
            Handle::Scratch(_) | Handle::NewScratch(_) => Ok(0),
        }
    }

    pub fn write(&mut self, fd: c_int, bytes: &[u8], offset: u64) -> Result<()> {
        match self.handle(fd)? {
            Handle::Database(connection) => {
                database(&mut self.databases, connection)?.write(&mut self.disk, bytes, offset)
            }
            Handle::Wal(connection) => {
                let written = self.wal(connection)?.write(bytes, offset);
                self.unless_half_done(Some(&connection.name), written)
            }
            Handle::Scratch(_) | Handle::NewScratch(_) => Ok(()),
        }
    }

    /// A database takes its length from commits alone.
    pub fn truncate(&mut self, fd: c_int, length: u64) -> Result<()> {
        if let Handle::Wal(connection) = self.handle(fd)? {
            self.wal(connection)?.truncate(length);
        }
        Ok(())
    }

    pub fn sync(&mut self, fd: c_int) -> Result<()> {
        let Handle::Wal(connection) = self.handle(fd)? else { return Ok(()) };
        let ends_removal = self.ring.is_over_quota() && self.uncommitted.contains(&connection.name.root());
        let published =
            database(&mut self.databases, connection)?.commit(&mut self.disk, &mut self.ring, ends_removal);
        let Some(has_edits) = self.unless_half_done(Some(&connection.name), published)? else {
            return Ok(());
        };
        // Not sooner: `deleteAll()` syncs for a checkpoint between its rollback and its removal.
        self.conclude_transactions();
        self.transactions.unlocked(connection.name);
        let object = connection.name.root();
        if has_edits && self.transactions.may_have_heard(&object) {
            self.uncommitted.insert(object);
        } else if has_edits && self.removals.finish(&object, &self.transactions) {
            self.uncommitted.remove(&object);
            self.ring.publish(Tag::Commit, &object, 0, &[]);
        }
        self.transactions.end(connection.name, &mut self.ring);
        Ok(())
    }

    /// Ends the process if there is no room to finish an object's uncommitted edits. A removal can't
    /// be undone here, and the next poll would commit it without what was to replace it.
    /// Output that was sent ahead of the commit needs no such end: see [`Transactions::conclude`].
    ///
    /// A temporary file has no `name`, and may be any object's.
    pub fn unless_half_done<T>(&self, name: Option<&FileName>, outcome: Result<T>) -> Result<T> {
        outcome.inspect_err(|error| {
            let is_affected = |object: FileName| name.is_none_or(|name| name.root() == object);
            let mut half_done = self.uncommitted.iter().copied().chain(self.postponed.objects());
            if error.is_lack_of_room() && half_done.any(is_affected) {
                sys::die("replacing an object's files", *error);
            }
        })
    }

    pub fn stat(&mut self, fd: c_int) -> Result<Stat> {
        match self.handle(fd)? {
            Handle::Database(connection) => {
                Ok(Stat::regular(connection.inode, database(&mut self.databases, connection)?.length()))
            }
            Handle::Wal(connection) => Ok(Stat::regular(0, self.wal(connection)?.length())),
            Handle::Scratch(_) | Handle::NewScratch(_) => Ok(Stat::regular(0, 0)),
        }
    }

    /// Nothing, unless the database is open.
    pub fn stat_database(&self, name: &FileName) -> Option<Stat> {
        self.databases.get(name).map(|(database, inode)| Stat::regular(*inode, database.length()))
    }

    /// Passes on the kernel's answer about whether a file is there.
    pub fn looked_for<T>(&mut self, name: &FileName, answer: Result<T>) -> Result<T> {
        answer.map_err(|error| if error == ENOENT { self.missed(name) } else { error })
    }

    /// workerd takes a facet with no file for an empty one, so the node must agree that it has none.
    fn missed(&mut self, name: &FileName) -> Errno {
        if self.postponed.has_gone(name) {
            return ENOENT;
        }
        self.reveal(name);
        if name.file != 0 && name.file != ALARM_LIST {
            self.ring.publish(Tag::Found, name, 0, &[]);
        }
        ENOENT
    }

    pub fn remove(&mut self, place: Place) -> Result<()> {
        let name = place.name;
        self.stop_postponing(&name);
        let held = self.databases.remove(&name).map(|(database, _)| database);
        if held.is_some() {
            self.closed.insert(name);
        }
        self.disk.close(&name);
        match (sys::unlink(place.folder_fd, &name.path()), held) {
            (Err(ENOENT), None) => return Err(self.missed(&name)),
            (Err(ENOENT), Some(database)) if database.is_blank() => {
                self.removals.removed(name, None);
                self.transactions.end(name, &mut self.ring);
                return Ok(());
            }
            (Ok(()) | Err(ENOENT), _) => {}
            (Err(error), _) => sys::die("removing a file", error),
        }
        self.postponed.drop_copy(&name);
        self.replace(place, None);
        Ok(())
    }

    /// The file has gone, and a `copy` may be in its place.
    fn replace(&mut self, place: Place, copy: Option<Place>) {
        let removal = self.removal_of(place, copy);
        if let Some(removal) = self.postponed.keep(removal) {
            self.publish_removal(removal);
        }
        self.transactions.end(place.name, &mut self.ring);
    }

    fn removal_of(&mut self, place: Place, copy: Option<Place>) -> Removal {
        let name = place.name;
        let mut parent_of = |name| {
            let parent = self.parents.of(Place { name, ..place });
            parent.unwrap_or_else(|error| sys::die("reading the facets' index", error))
        };
        let parent = parent_of(name);
        // A facet with no file is removed unseen, so this may be a part of its own removal.
        let (mut highest, mut above) = (parent, Vec::new());
        while highest.file != 0 && sys::File::open(place.folder_fd, &highest.path(), 0).is_err() {
            highest = parent_of(highest);
            above.push(highest);
        }
        Removal { name, parent, above, copy }
    }

    fn publish_removal(&mut self, Removal { name, parent, above, copy }: Removal) {
        above.into_iter().for_each(|ancestor| self.removals.add_author(ancestor));
        self.ring.publish(Tag::Removed, &name, 0, &[]);
        self.uncommitted.insert(name.root());
        self.removals.removed(name, Some(parent));
        if let Some(Err(error)) = copy.map(|place| self.publish_copy(place)) {
            sys::die("copying a facet", error);
        }
    }

    pub fn watch(&mut self, fd: c_int, place: Place, role: Role) {
        self.watched.insert(fd, (place, role));
    }

    pub fn is_watching(&self) -> bool {
        !self.watched.is_empty()
    }

    /// Writes to the facets' index and publishes that, in whole pages: workerd drops the zeros at
    /// its end. Returns nothing for any other real file.
    pub fn write_watched(&mut self, fd: c_int, bytes: &[u8], offset: u64) -> Option<Result<()>> {
        let (place, Role::FacetIndex) = *self.watched.get(&fd)? else { return None };
        let written = self.write_facet_index(place, bytes, offset);
        Some(self.unless_half_done(Some(&place.name), written))
    }

    fn write_facet_index(&mut self, place: Place, bytes: &[u8], offset: u64) -> Result<()> {
        let file = File::open(place.folder_fd, &place.name.path(), 0).map_err(sys::unless_lost)?;
        let (length, end) = (file.length()?, offset + bytes.len() as u64);
        let first = offset / PAGE as u64;
        let mut old = vec![0; (end.div_ceil(PAGE as u64) - first) as usize * PAGE];
        file.read(&mut old, first * PAGE as u64)?;
        // workerd only appends to this file, so its old length is enough to undo a failed write.
        file.write(bytes, offset).inspect_err(|_| {
            file.set_length(length).unwrap_or_else(|error| sys::die("undoing a write", error));
        })?;
        let mut new = old.clone();
        new[offset as usize % PAGE..][..bytes.len()].copy_from_slice(bytes);
        for (index, (old, new)) in (first..).zip(old.as_chunks().0.iter().zip(new.as_chunks().0)) {
            self.ring.publish(Tag::Changed, &place.name, index, &[old, new]);
        }
        self.uncommitted.insert(place.name.root());
        Ok(())
    }

    /// Notes that a real descriptor is being closed. If it was a copy, that is now in place or lost.
    pub fn close_watched(&mut self, fd: c_int) {
        match self.watched.remove(&fd) {
            Some((place, Role::Copy)) => match File::open(place.folder_fd, &place.name.path(), 0) {
                Ok(_) => self.replace(place, Some(place)),
                Err(ENOENT) if !self.is_half_done(&place.name.root()) => {}
                Err(error) => sys::die("copying a facet", error),
            },
            Some(_) => self.removals.closed_index(),
            None => {}
        }
    }

    fn is_half_done(&self, object: &FileName) -> bool {
        self.uncommitted.contains(object) || self.postponed.objects().any(|other| other == *object)
    }

    fn publish_copy(&mut self, place: Place) -> Result<()> {
        let file = File::open(place.folder_fd, &place.name.path(), 0)?;
        let sum = self.publish_pages(Tag::Added, &place.name, &file)?;
        if !self.originals.contains(&sum) {
            sys::die("the disk altered a facet's copy", EIO);
        }
        Ok(())
    }

    /// Has the node check a file that workerd is about to read without SQLite: the facets' index,
    /// or the source of a copy.
    pub fn check_whole(&mut self, Place { folder_fd, name }: Place) -> Result<()> {
        self.reveal(&name);
        let file = match File::open(folder_fd, &name.path(), 0) {
            Err(ENOENT) => None,
            opened => Some(opened?),
        };
        let length = file.as_ref().map_or(Ok(0), File::length)?;
        self.ring.publish(Tag::Found, &name, length.div_ceil(PAGE as u64), &[]);
        Arrivals::new(name, length).wait_for(&mut self.ring, 0..u32::MAX);
        let sum = file.map_or(Ok(0), |file| self.publish_pages(Tag::Read, &name, &file))?;
        self.originals.push(sum);
        Ok(())
    }

    /// Returns the file's checksum.
    fn publish_pages(&mut self, tag: Tag, name: &FileName, file: &File) -> Result<u64> {
        let (mut page, mut sum) = ([0; PAGE], 0);
        for index in 0..file.length()?.div_ceil(PAGE as u64) {
            file.read(&mut page, index * PAGE as u64)?;
            self.ring.publish(tag, name, index, &[&page]);
            sum = sums::add(sum, &page);
        }
        Ok(sum)
    }

    /// Finishes what the last turns of the event loop left open, and wakes the node. Returns
    /// whether it finished everything.
    pub fn settle(&mut self, is_idle: bool) -> bool {
        self.transactions.poll(is_idle, &mut self.ring);
        self.conclude_transactions();
        for object in self.removals.poll(is_idle, &self.transactions) {
            self.uncommitted.remove(&object);
            self.ring.publish(Tag::BareRemoval, &object, 0, &[]);
        }
        let is_whole = |object: &FileName| {
            !self.removals.is_pending(object) && !self.transactions.may_have_heard(object)
        };
        for object in self.uncommitted.extract_if(is_whole) {
            self.ring.publish(Tag::Commit, &object, 0, &[]);
        }
        // The node takes an object that has closed for one whose commits are whole.
        let closed = Vec::from_iter(self.closed.extract_if(|name| !self.removals.is_pending(name)));
        for name in &closed {
            if let Some((database, _)) = self.databases.remove(name)
                && name.file != ALARM_LIST
            {
                database.put_away(&mut self.disk);
            }
        }
        for name in closed.into_iter().filter(|name| self.announced.remove(name)) {
            self.ring.publish(Tag::Closed, &name, 0, &[]);
        }
        if self.postponed.objects().next().is_none() {
            self.originals.clear();
        }
        self.parents.forget();
        if let Some((object, ms)) = self.instances.take_long_turn()
            && let Some(name) = self.announced.iter().find(|name| name.id == object)
        {
            self.ring.publish(Tag::LongTurn, name, ms.into(), &[]);
        }
        self.ring.announce();
        !self.transactions.any_awaited() && self.uncommitted.is_empty()
    }
}

fn database(
    databases: &mut HashMap<FileName, (Database, u64)>,
    connection: Connection,
) -> Result<&mut Database> {
    let latest = databases.get_mut(&connection.name).filter(|(_, inode)| *inode == connection.inode);
    latest.map(|(database, _)| database).ok_or(EIO)
}
