//! The account of files that no key points at. Every file of a partition is named by a row of
//! `entries`, `parts` or `loose` from before its first byte is written until after it is deleted,
//! so no crash leaks one, and only a saved record deletes one.
//!
//! ```text
//! Reserve ──> loose, claimable ──claim──> an entry or part ──release──> loose ──> deleted
//!                  └── Abandon, or the reservation lapses ──> loose ──> deleted, twice
//! ```
//!
//! A sweep first makes its files unclaimable, and starts only once that is saved. An uploader that
//! was paused past its reservation is therefore refused, and never confirms a body that is gone.
//! It may still write files after the sweep, which is what the second deletion is for.

use std::collections::BTreeSet;

use leasehold_native::{Call, Cbor, Place, Result, Turn};
use rusqlite::params;
use serde::{Deserialize, Serialize};

use super::{Files, Partition, Tables, chunk::BodyId};

/// How long files are kept after they were last reserved, pointed at or held.
pub(super) const KEEP_MS: u64 = 60_000;
const SECOND_SWEEP_MS: u64 = 24 * 3_600_000;
/// How long the files in a log bucket that is down make way for others.
const POSTPONED_MS: u64 = 10 * KEEP_MS;
const SWEEP_AT_ONCE: u32 = 64;

impl Partition {
    /// Takes reserved files out of the ledger. False if the reservation has ended.
    pub fn claim(&mut self, turn: &Turn, files: &Files) -> Result<bool> {
        Ok(turn.execute("DELETE FROM loose WHERE id = ? AND claimable", [files.id.bytes()])? == 1)
    }

    /// Records that nothing points at these files any more.
    pub fn release(&mut self, turn: &Turn, parts: &[Files]) -> Result<()> {
        self.record(turn, parts, false)
    }

    fn record(&mut self, turn: &Turn, parts: &[Files], claimable: bool) -> Result<()> {
        let Some(first) = parts.first() else { return Ok(()) };
        let due_ms = turn.latest_ms() + KEEP_MS;
        let sweeps = if claimable { 2 } else { 1 };
        self.wake_at(due_ms);
        let row = params![first.id.bytes(), due_ms, claimable, sweeps, Cbor(parts)];
        turn.execute("INSERT INTO loose VALUES (?, ?, ?, ?, ?)", row).map(drop)
    }

    pub(super) fn start_sweep(&mut self, turn: &Turn) -> Result<Option<Sweep>> {
        if turn.now_ms < self.sweep.until_ms {
            return Ok(None);
        }
        // The rows stay due, so a sweep that fails or dies with its node is done again.
        let due = turn.rows(
            "UPDATE loose SET claimable = 0
             WHERE rowid IN (SELECT rowid FROM loose WHERE due_ms <= ? ORDER BY due_ms LIMIT ?)
             RETURNING files",
            params![turn.earliest_ms(), SWEEP_AT_ONCE],
            |row| row.get(0).map(|Cbor(parts)| parts),
        )?;
        if due.is_empty() {
            return Ok(None);
        }
        self.sweep.until_ms = turn.now_ms + KEEP_MS;
        Ok(Some(Sweep(due)))
    }

    pub(super) fn next_sweep(&self, turn: &Turn) -> Result<Option<u64>> {
        let due_ms: Option<u64> = turn.value("SELECT min(due_ms) FROM loose", [])?;
        Ok(due_ms.map(|due_ms| due_ms.max(self.sweep.until_ms)))
    }
}

/// Keeps a partition to one sweep at a time.
#[derive(Default)]
pub(super) struct Sweeping {
    until_ms: u64,
}

/// The job of deleting some rows' files.
#[derive(Debug)]
pub(crate) struct Sweep(pub(super) Vec<Vec<Files>>);

pub(crate) async fn sweep(tables: Tables, place: Place, Sweep(rows): Sweep) {
    let (files, mut down) = (rows.concat(), BTreeSet::new());
    for bucket in BTreeSet::from_iter(files.iter().map(|files| files.bucket)) {
        if let Err(error) = tables.delete_files(place, &files, bucket).await {
            tracing::warn!(object = %place.key, %error, "could not delete unused bodies; will try again");
            down.insert(bucket);
        }
    }
    // Those two will be back, but another may be gone for good.
    if down.contains(&None) || down.contains(&tables.bucket_for_new(place)) {
        return;
    }
    let (stuck, swept): (Vec<_>, Vec<_>) =
        rows.iter().partition(|parts| parts.iter().any(|files| down.contains(&files.bucket)));
    let [stuck, swept] =
        [stuck, swept].map(|rows| Vec::from_iter(rows.iter().filter_map(|parts| Some(parts.first()?.id))));
    // If either is lost, the files are deleted once more.
    if !stuck.is_empty() {
        let _ = tables.partitions.call(place, Postpone(stuck)).await;
    }
    let _ = tables.partitions.call(place, Swept(swept)).await;
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Postpone(pub Vec<BodyId>);

impl Call for Postpone {
    type Object = Partition;
    type Reply = ();
    const NAME: &'static str = "table.postpone";

    fn run(self, _: &mut Partition, turn: &Turn) -> Result<()> {
        self.0.into_iter().try_for_each(|id| keep_for(turn, id, POSTPONED_MS))
    }
}

fn keep_for(turn: &Turn, id: BodyId, time_ms: u64) -> Result<()> {
    let sql = "UPDATE loose SET due_ms = max(due_ms, ?) WHERE id = ?";
    turn.execute(sql, params![turn.latest_ms() + time_ms, id.bytes()]).map(drop)
}

/// Announces an upload. `size` is the most that it may write.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Reserve(pub Files);

impl Call for Reserve {
    type Object = Partition;
    type Reply = ();
    const NAME: &'static str = "table.reserve";

    fn run(self, partition: &mut Partition, turn: &Turn) -> Result<()> {
        partition.record(turn, &[self.0], true)
    }
}

/// Puts off the deletion of files that are still being written or read.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Hold(pub BodyId);

impl Call for Hold {
    type Object = Partition;
    type Reply = ();
    const NAME: &'static str = "table.hold";
    const REPEATABLE: bool = true;

    fn run(self, _: &mut Partition, turn: &Turn) -> Result<()> {
        keep_for(turn, self.0, KEEP_MS)
    }
}

/// Ends a reservation, unless it was claimed first.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Abandon(pub BodyId);

impl Call for Abandon {
    type Object = Partition;
    type Reply = ();
    const NAME: &'static str = "table.abandon";
    const REPEATABLE: bool = true;

    fn run(self, partition: &mut Partition, turn: &Turn) -> Result<()> {
        // Leaves a moment for puts that were in flight to land.
        let due_ms = turn.now_ms + 5_000;
        partition.wake_at(due_ms);
        let sql = "UPDATE loose SET claimable = 0, due_ms = ? WHERE id = ? AND claimable";
        turn.execute(sql, params![due_ms, self.0.bytes()]).map(drop)
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Swept(pub Vec<BodyId>);

impl Call for Swept {
    type Object = Partition;
    type Reply = ();
    const NAME: &'static str = "table.swept";

    fn run(self, partition: &mut Partition, turn: &Turn) -> Result<()> {
        for id in self.0 {
            turn.execute("DELETE FROM loose WHERE id = ? AND sweeps = 1", [id.bytes()])?;
            let again = params![turn.now_ms + SECOND_SWEEP_MS, id.bytes()];
            turn.execute("UPDATE loose SET sweeps = 1, due_ms = ? WHERE id = ?", again)?;
        }
        partition.sweep.until_ms = 0;
        partition.wake_at(turn.now_ms);
        Ok(())
    }
}
