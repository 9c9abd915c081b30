//! An object with its database. Each turn is one transaction, and yields the change to commit.

use std::{fs::File, io, sync::Arc};

use leasehold_model::{Env, Format, ObjectKey, catalog::Catalog};
use leasehold_storage::{Change, OpenObject};
use parking_lot::Mutex;
use rusqlite::Connection;

use crate::{Object, Result, Turn, pages::Pages, vfs};

/// There is no journal because nothing is ever rolled back: a failed turn closes the object, and
/// its next caller gets what was committed.
const SETTINGS: &str = "
    PRAGMA page_size = 4096;
    PRAGMA journal_mode = OFF;
    PRAGMA locking_mode = EXCLUSIVE;
    PRAGMA synchronous = OFF;
    PRAGMA temp_store = MEMORY;
    PRAGMA secure_delete = OFF;
    PRAGMA cache_size = -4096;
";
/// Free pages are kept for reuse up to this many, or a quarter of the file if that is more.
const SPARE_PAGES: u32 = 2048;
/// How many entries of the list of free pages a turn may search, in about 10 ms.
const MOST_SEARCHED: u32 = 1 << 24;

#[derive(Debug, thiserror::Error)]
pub enum DatabaseError {
    #[error(transparent)]
    Sqlite(#[from] rusqlite::Error),
    #[error(transparent)]
    Disk(#[from] io::Error),
    #[error("its schema is from a newer version of Leasehold")]
    Newer,
}

/// What a turn sees of the world.
pub struct Moment<'a> {
    pub now_ms: u64,
    pub catalog: &'a Catalog,
    pub format: Format,
    pub env: &'a Env,
}

/// What a turn leaves to be done.
pub struct Effects<O: Object> {
    pub change: Change,
    pub jobs: Vec<O::Job>,
    pub wake_ms: Option<u64>,
}

pub struct Database<O> {
    key: ObjectKey,
    connection: Connection,
    pages: vfs::Shared,
    object: Option<O>,
    /// How many rows had changed at the last commit. Building the schema changes none, so reading
    /// an object that was never written stores nothing.
    rows_changed: u64,
}

impl<O: Object> Database<O> {
    /// `copy` is a scratch file into which `stored` was restored. Commit each turn's change to
    /// `stored` before the next turn.
    pub fn restored(stored: Arc<OpenObject>, copy: File) -> std::result::Result<Self, DatabaseError> {
        Self::on(stored.key(), Pages::new(copy, Some(stored))?)
    }

    /// A database with no storage behind it, for testing an [`Object`].
    pub fn open(key: ObjectKey, file: File) -> std::result::Result<Self, DatabaseError> {
        Self::on(key, Pages::new(file, None)?)
    }

    fn on(key: ObjectKey, pages: Pages) -> std::result::Result<Self, DatabaseError> {
        let pages = Arc::new(Mutex::new(pages));
        let connection = vfs::connect(pages.clone())?;
        connection.set_prepared_statement_cache_capacity(64);
        connection.execute_batch(SETTINGS)?;
        let version: u32 = connection.pragma_query_value(None, "user_version", |row| row.get(0))?;
        let steps = O::SCHEMA.get(version as usize..).ok_or(DatabaseError::Newer)?;
        if version == 0 {
            connection.pragma_update(None, "auto_vacuum", "INCREMENTAL")?;
        }
        if !steps.is_empty() {
            let (steps, version) = (steps.concat(), O::SCHEMA.len());
            connection.execute_batch(&format!("BEGIN; {steps}; PRAGMA user_version = {version}; COMMIT"))?;
        }
        Ok(Self { key, rows_changed: connection.total_changes(), connection, pages, object: None })
    }

    /// Its scratch file, which stays open for as long as this is held.
    pub fn copy(&self) -> Arc<File> {
        self.pages.lock().copy.clone()
    }

    pub fn size_bytes(&self) -> u64 {
        self.pages.lock().length()
    }

    /// Runs `calls`, and then whatever has come due. After an error, drop the database.
    pub fn turn<T>(
        &mut self,
        moment: Moment,
        calls: impl FnOnce(&mut O, &Turn) -> Result<T>,
    ) -> std::result::Result<(T, Effects<O>), DatabaseError> {
        let Moment { now_ms, catalog, format, env } = moment;
        let size_bytes = self.size_bytes();
        let turn = Turn { db: &self.connection, key: self.key, now_ms, size_bytes, catalog, format, env };
        turn.execute("BEGIN", [])?;
        let object = match &mut self.object {
            Some(object) => object,
            unopened => unopened.insert(O::open(&turn)?),
        };
        let replies = calls(object, &turn)?;
        let mut jobs = Vec::new();
        let wake_ms = object.advance(&turn, &mut jobs)?;

        let wrote = self.connection.total_changes() != self.rows_changed;
        turn.execute("COMMIT", [])?;
        let mut change = Change::new();
        if wrote {
            // A page can't be cut off before it has arrived.
            if self.pages.lock().is_whole() {
                shrink(&turn)?;
            }
            self.rows_changed = self.connection.total_changes();
            self.pages.lock().take(&mut change)?;
        }
        Ok((replies, Effects { change, jobs, wake_ms }))
    }
}

/// Gives free pages back, so that a drained queue takes no more room than one that was never long. It comes after
/// the turn's transaction, and no turn's share of it grows with the file.
fn shrink(turn: &Turn) -> Result<()> {
    let pages = (turn.size_bytes / crate::pages::PAGE_BYTES) as u32;
    // Free pages count against a quota, so deletes must give them back.
    let is_over_quota = turn.catalog.refuses_growth(turn.key.kind, turn.key.namespace);
    let spare = if is_over_quota { 0 } else { SPARE_PAGES.max(pages / 4) };
    let free = if pages > spare { turn.value("PRAGMA freelist_count", [])?.unwrap_or(0) } else { 0 };
    if free <= spare {
        return Ok(());
    }
    if free > SPARE_PAGES && pages.saturating_sub(free) < SPARE_PAGES {
        // This costs what is left. It may change rowids that are no primary key, so none may outlive its turn.
        return turn.db.execute_batch("VACUUM");
    }
    // To give one page back, SQLite may search the whole list of free ones.
    let count = (MOST_SEARCHED / free).clamp(4, if is_over_quota { SPARE_PAGES } else { 512 });
    let mut vacuum = turn.db.prepare(&format!("PRAGMA incremental_vacuum({count})"))?;
    vacuum.query_map([], |_| Ok(()))?.collect()
}
