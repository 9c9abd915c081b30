//! Carries out a bucket's lifecycle rules in one partition.
//!
//! A *pass* reads the rows under the rules' prefixes, a batch in a turn. Each is judged and removed in the same
//! transaction, so an object that has just been replaced is judged as the new one. A pass notes when the first of the
//! others falls due, and none runs before that. Its place is saved, so the next owner goes on from there.

use bytes::Bytes;
use leasehold_native::{Cbor, Result, Turn, cbor};
use rusqlite::params;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    duties::has_table,
    head::{Head, INFREQUENT},
    lifecycle::{Rule, Step},
    notifications::Action,
    outbox::Event,
    times::{BETWEEN_BATCHES_MS, LEAST_REST_MS, MOST_REST_MS, REST_FOR_A_ROW_MS, UPLOAD_LIFE_MS},
};
use crate::table::{Partition, past};

const BATCH_ROWS: usize = 500;

#[derive(Default)]
pub(super) struct Aging {
    /// Those that are enabled.
    rules: Vec<Rule>,
    rules_hash: u64,
    saved: Option<Progress>,
    next_batch_ms: u64,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Progress {
    rules_hash: u64,
    /// `None` between passes.
    next: Option<Cursor>,
    /// No row that the pass has left, or that was written since, is due before this.
    due_ms: Option<u64>,
    rows: u64,
    rest_until_ms: u64,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
enum Cursor {
    ObjectsFrom(Bytes),
    UploadsAfter(String),
}

impl Aging {
    pub fn load(turn: &Turn) -> Result<Self> {
        let saved =
            if has_table(turn, "aging")? { turn.value("SELECT progress FROM aging", [])? } else { None };
        Ok(Self { saved: saved.map(|Cbor(progress)| progress), ..Self::default() })
    }

    pub fn follow(&mut self, rules: Vec<Rule>) {
        self.rules = rules.into_iter().filter(|rule| rule.enabled).collect();
        self.rules_hash = xxh3_64(&cbor::encode(&self.rules));
    }

    pub fn has_rules(&self) -> bool {
        !self.rules.is_empty()
    }

    /// Gives the time of its next work. `has_grown` says that this turn added an object or an upload.
    pub fn advance(
        &mut self,
        partition: &mut Partition,
        turn: &Turn,
        has_grown: bool,
    ) -> Result<Option<u64>> {
        if !self.has_rules() {
            // If the same rules came back, it would not count the objects that were put meanwhile.
            if self.saved.take().is_some() {
                turn.execute("DELETE FROM aging", [])?;
            }
            return Ok(None);
        }
        let new_pass = Progress {
            rules_hash: self.rules_hash,
            next: Some(Cursor::ObjectsFrom(Bytes::new())),
            due_ms: None,
            rows: 0,
            rest_until_ms: 0,
        };
        let mut progress = match self.saved.clone().filter(|saved| saved.rules_hash == self.rules_hash) {
            Some(saved) if saved.next.is_some() || !saved.may_begin(turn) => saved,
            _ => new_pass,
        };
        if has_grown {
            let steps = self.rules.iter().flat_map(Rule::steps);
            progress.expect(steps.map(|step| step.condition.due_ms(turn.now_ms)).min());
        }
        // The second is a clock that was set back.
        let is_time =
            self.next_batch_ms <= turn.now_ms || self.next_batch_ms > turn.now_ms + BETWEEN_BATCHES_MS;
        if let Some(cursor) = progress.next.take_if(|_| is_time) {
            self.next_batch_ms = turn.now_ms + BETWEEN_BATCHES_MS;
            let mut pass = Pass { rules: &self.rules, progress: &mut progress, partition, turn };
            progress.next = match cursor {
                Cursor::ObjectsFrom(key) => Some(pass.objects(&key)?),
                Cursor::UploadsAfter(id) => pass.uploads(&id)?,
            };
            progress.rest_until_ms =
                turn.now_ms + (LEAST_REST_MS + progress.rows * REST_FOR_A_ROW_MS).min(MOST_REST_MS);
        }
        let wake_ms = match progress.next {
            Some(_) => Some(self.next_batch_ms),
            None => progress.due_ms.map(|due_ms| turn.deletion_ms(due_ms).max(progress.rest_until_ms)),
        };
        if self.saved.as_ref() != Some(&progress) {
            // A step of the schema would keep release 0.5.0 from opening any partition.
            turn.execute(
                "CREATE TABLE IF NOT EXISTS aging (one INTEGER PRIMARY KEY, progress BLOB NOT NULL)",
                [],
            )?;
            turn.execute("REPLACE INTO aging VALUES (1, ?)", [Cbor(&progress)])?;
            self.saved = Some(progress);
        }
        Ok(wake_ms)
    }
}

impl Progress {
    fn may_begin(&self, turn: &Turn) -> bool {
        self.rest_until_ms <= turn.now_ms && self.due_ms.is_some_and(|due_ms| due_ms <= turn.earliest_ms())
    }

    fn expect(&mut self, due_ms: Option<u64>) {
        self.due_ms = self.due_ms.into_iter().chain(due_ms).min();
    }
}

struct Pass<'a> {
    rules: &'a [Rule],
    progress: &'a mut Progress,
    partition: &'a mut Partition,
    turn: &'a Turn<'a>,
}

impl Pass<'_> {
    /// Whether one of some steps is due for a row. If none is, a later pass comes when one will be.
    fn is_due(&mut self, key: &str, made_ms: u64, steps: fn(&Rule) -> &[Step]) -> bool {
        let steps = self.rules.iter().filter(|rule| key.starts_with(&rule.conditions.prefix)).flat_map(steps);
        let due_ms = steps.map(|step| step.condition.due_ms(made_ms)).min();
        let is_due = due_ms.is_some_and(|due_ms| due_ms <= self.turn.earliest_ms());
        self.progress.expect(due_ms.filter(|_| !is_due));
        is_due
    }

    fn objects(&mut self, from: &[u8]) -> Result<Cursor> {
        let rules = self.rules.iter().filter(|rule| rule.steps_for_objects().next().is_some());
        let prefixes = rules.map(|rule| &rule.conditions.prefix);
        let Some(prefix) = prefixes.filter(|prefix| *past(prefix) > *from).min() else {
            return Ok(Cursor::UploadsAfter(String::new()));
        };
        let rows: Vec<(String, Vec<u8>)> = self.turn.rows(
            "SELECT CAST(key AS TEXT), head FROM entries WHERE key >= ? AND key < ? ORDER BY key LIMIT ?",
            params![from.max(prefix.as_bytes()), past(prefix), BATCH_ROWS],
            |row| Ok((row.get(0)?, row.get(1)?)),
        )?;
        self.progress.rows += rows.len() as u64;
        for (key, head) in &rows {
            let Ok(mut head) = Head::decode(head) else { continue };
            let made_ms = head.uploaded_at_latest.unwrap_or(head.uploaded);
            if self.is_due(key, made_ms, |rule| rule.delete_objects_transition.as_slice()) {
                self.partition.remove(self.turn, key.as_bytes())?;
                self.partition
                    .duties
                    .announce(self.turn, Event::new(Action::LifecycleDeletion, key, None))?;
            } else if head.metadata.storage_class != INFREQUENT
                && self.is_due(key, made_ms, |rule| &rule.storage_class_transitions)
            {
                head.metadata.storage_class = INFREQUENT.into();
                let row = params![&head.encode()[..], key.as_bytes()];
                self.turn.execute("UPDATE entries SET head = ? WHERE key = ?", row)?;
            }
        }
        let last = rows.get(BATCH_ROWS - 1);
        Ok(Cursor::ObjectsFrom(last.map_or_else(|| past(prefix).into(), |(key, _)| crate::table::after(key))))
    }

    fn uploads(&mut self, after: &str) -> Result<Option<Cursor>> {
        let rows: Vec<(String, String, u64)> = self.turn.rows(
            "SELECT id, key, expires_ms FROM uploads WHERE id > ? ORDER BY id LIMIT ?",
            params![after, BATCH_ROWS],
            |row| Ok((row.get(0)?, row.get(1)?, row.get(2)?)),
        )?;
        self.progress.rows += rows.len() as u64;
        for (id, key, expires_ms) in &rows {
            let begun_ms = expires_ms.saturating_sub(UPLOAD_LIFE_MS);
            if self.is_due(key, begun_ms, |rule| rule.abort_multipart_uploads_transition.as_slice()) {
                self.partition.drop_upload(self.turn, id)?;
            }
        }
        Ok(rows.get(BATCH_ROWS - 1).map(|(id, ..)| Cursor::UploadsAfter(id.clone())))
    }
}
