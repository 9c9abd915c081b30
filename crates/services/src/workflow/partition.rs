//! The object that holds a share of a workflow's instances. It hands out those that are due, starts those
//! of a schedule, and deletes those whose retention is over.

use std::collections::BTreeSet;

use leasehold_model::{Incarnation, Kind, ObjectId};
use leasehold_native::{Call, Object, Result, Turn};
use rusqlite::params;
use serde::{Deserialize, Serialize};

use super::{
    KIND,
    asks::RunId,
    instance::{Instance, Occurrence, Record, Trigger},
    settings::{WorkflowSettings, runnable},
};
use crate::cron::Expression;

/// How often a partition with runs out, or with instances due, has its node look at them.
const LOOK_EVERY_MS: u64 = 2000;
/// The same while nothing may run, as when the tenant is suspended.
const BARRED_LOOK_EVERY_MS: u64 = 10_000;
/// How many instances one turn hands out, or deletes.
const AT_ONCE: usize = 256;
const DELETED_BYTES: u64 = 64 << 20;

#[derive(Default)]
pub(super) struct Partition {
    /// Whether a node knows that instances are due, and so will ask for them.
    is_known_due: bool,
    /// The nodes with a run that has news, or has been ended from outside.
    pub stirred: BTreeSet<Incarnation>,
    last_look: u64,
}

/// Asks the node to get instances run, and to bring the nodes that have runs up to date.
#[derive(Debug, PartialEq)]
pub(super) struct Look {
    pub due: usize,
    pub runners: BTreeSet<Incarnation>,
}

impl Object for Partition {
    const SCHEMA: &'static [&'static str] = &["
        CREATE TABLE instances (
            number INTEGER PRIMARY KEY, id TEXT NOT NULL UNIQUE, created_ms INTEGER NOT NULL,
            status INTEGER NOT NULL, due_ms INTEGER, expires_ms INTEGER, runner BLOB, record BLOB NOT NULL
        );
        CREATE INDEX listed ON instances (status, created_ms, id);
        CREATE INDEX due ON instances (due_ms) WHERE due_ms NOT NULL;
        CREATE INDEX expiring ON instances (expires_ms) WHERE expires_ms NOT NULL;
        CREATE INDEX running ON instances (runner) WHERE runner NOT NULL;
        CREATE TABLE steps (
            instance INTEGER, number INTEGER, key TEXT NOT NULL, due_ms INTEGER, awaits TEXT, body BLOB NOT NULL,
            PRIMARY KEY (instance, number), UNIQUE (instance, key)
        ) WITHOUT ROWID;
        CREATE INDEX awaiting ON steps (instance, awaits) WHERE awaits NOT NULL;
        CREATE TABLE payloads (
            instance INTEGER, step INTEGER, part INTEGER, body TEXT NOT NULL, PRIMARY KEY (instance, step, part)
        );
        CREATE TABLE inbox (
            number INTEGER PRIMARY KEY, instance INTEGER NOT NULL, type TEXT NOT NULL,
            sent_ms INTEGER NOT NULL, body TEXT NOT NULL
        );
        CREATE INDEX addressed ON inbox (instance, type);
        CREATE TABLE history (
            instance INTEGER, number INTEGER, step INTEGER NOT NULL, body TEXT NOT NULL,
            PRIMARY KEY (instance, number)
        ) WITHOUT ROWID;
        CREATE TABLE schedules (cron TEXT PRIMARY KEY, next_ms INTEGER) WITHOUT ROWID;
    "];

    type Job = Look;

    fn kinds() -> Vec<Kind> {
        vec![KIND]
    }

    fn open(turn: &Turn) -> Result<Self> {
        // It is no step of the schema, or release 0.4 would refuse the partition during an upgrade.
        turn.db.execute_batch(
            "CREATE TABLE IF NOT EXISTS deleted (
                id TEXT, nonce INTEGER, until_ms INTEGER NOT NULL, PRIMARY KEY (id, nonce)
            ) WITHOUT ROWID;
            CREATE INDEX IF NOT EXISTS forgotten ON deleted (until_ms);",
        )?;
        Ok(Self::default())
    }

    fn advance(&mut self, turn: &Turn, jobs: &mut Vec<Look>) -> Result<Option<u64>> {
        let workflow = runnable(turn.catalog, turn.key.namespace);
        let mut scheduled_ms = None;
        if turn.key.id == ObjectId([0; 32]) {
            let settings = workflow.as_ref().map(|(it, _)| WorkflowSettings::of(&it.namespace));
            scheduled_ms = follow_schedules(turn, &settings.unwrap_or_default())?;
        }
        let expiry_ms = expire(turn)?;

        let due_ms: Option<u64> =
            turn.value("SELECT min(due_ms) FROM instances WHERE due_ms NOT NULL", [])?;
        let is_due = due_ms.is_some_and(|due_ms| due_ms <= turn.now_ms);
        let has_runs =
            turn.value::<u8>("SELECT 1 FROM instances WHERE runner NOT NULL LIMIT 1", [])?.is_some();
        let every_ms = if workflow.is_some() { LOOK_EVERY_MS } else { BARRED_LOOK_EVERY_MS };
        let (look, is_watched) = (turn.now_ms / every_ms, is_due || has_runs);
        if !self.stirred.is_empty() || is_due && !self.is_known_due || is_watched && look != self.last_look {
            let mut runners = std::mem::take(&mut self.stirred);
            if look != self.last_look {
                let all = "SELECT DISTINCT runner FROM instances WHERE runner NOT NULL";
                runners.extend(turn.rows(all, [], |row| row.get(0).map(Incarnation))?);
            }
            jobs.push(Look { due: count_due(turn)?, runners });
            (self.is_known_due, self.last_look) = (is_due, look);
        }
        self.is_known_due &= is_due;
        let look_ms = is_watched.then_some((look + 1) * every_ms);
        Ok([scheduled_ms, expiry_ms, due_ms.filter(|_| !is_due), look_ms].into_iter().flatten().min())
    }
}

fn count_due(turn: &Turn) -> Result<usize> {
    let count = format!("SELECT count(*) FROM (SELECT 1 FROM instances WHERE due_ms <= ? LIMIT {AT_ONCE})");
    match runnable(turn.catalog, turn.key.namespace) {
        Some(_) => Ok(turn.value(&count, [turn.now_ms])?.unwrap_or(0)),
        None => Ok(0),
    }
}

/// Returns when there is more to delete.
fn expire(turn: &Turn) -> Result<Option<u64>> {
    let (expired, mut bytes) = (format!("expires_ms <= ? LIMIT {AT_ONCE}"), 0);
    for instance in Instance::select(turn, &expired, [turn.earliest_ms()])? {
        if bytes < DELETED_BYTES {
            bytes += instance.bytes;
            instance.delete()?;
        }
    }
    let next_ms = turn.value("SELECT min(expires_ms) FROM instances WHERE expires_ms NOT NULL", [])?;
    Ok(next_ms.map(|ms| turn.deletion_ms(ms)))
}

/// Starts an instance for each schedule that has come due, and returns when the next does. Of the occurrences
/// that an outage has passed over, only the first is made up for.
fn follow_schedules(turn: &Turn, settings: &WorkflowSettings) -> Result<Option<u64>> {
    let stored = turn.rows("SELECT * FROM schedules", [], |row| <(String, Option<u64>)>::try_from(row))?;
    for (cron, _) in stored.iter().filter(|(cron, _)| !settings.schedules.contains(cron)) {
        turn.execute("DELETE FROM schedules WHERE cron = ?", [cron])?;
    }
    for cron in &settings.schedules {
        if let Some((_, next_ms)) = stored.iter().find(|(known, _)| known == cron) {
            let Some(scheduled_time) = next_ms.filter(|ms| *ms <= turn.now_ms) else { continue };
            let trigger = Trigger::Cron(Occurrence { cron: cron.clone(), scheduled_time });
            let id = format!("{}-{scheduled_time}", Vec::from_iter(cron.split_whitespace()).join(" "));
            if !crate::capacity::is_over_quota(turn) && !crate::capacity::is_full(turn)? {
                Instance::create(
                    turn,
                    Record { id, trigger, retention: settings.retention, ..Record::default() },
                    "{}",
                )?;
            }
        }
        let next_ms = Expression::parse(cron).ok().and_then(|it| it.next_after(turn.now_ms));
        turn.execute("REPLACE INTO schedules VALUES (?, ?)", params![cron, next_ms])?;
    }
    turn.value("SELECT min(next_ms) FROM schedules", [])
}

/// Gives a node up to `room` more runs, and lists all that it has. So a reply that is lost is made good by the next.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Attend {
    pub by: Incarnation,
    pub room: usize,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Duties {
    pub runs: Vec<Duty>,
    pub still_due: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Duty {
    pub run: RunId,
    pub news: u64,
    /// With any, it is suspected of ending its process.
    pub crashes: u32,
    #[serde(default)]
    pub is_stopping: bool,
}

impl Call for Attend {
    type Object = Partition;
    type Reply = Duties;
    const NAME: &'static str = "workflow.attend";
    const URGENT: bool = true;

    fn run(self, partition: &mut Partition, turn: &Turn) -> Result<Duties> {
        if let Some((_, version)) = runnable(turn.catalog, turn.key.namespace) {
            // A limit that is a parameter would have SQLite prepare the statement anew each time.
            for _ in 0..self.room {
                let first =
                    Instance::select(turn, "due_ms <= ? ORDER BY due_ms LIMIT 1", [turn.now_ms])?.pop();
                let Some(mut instance) = first else { break };
                instance.start_run(self.by, version)?;
                instance.save()?;
            }
        }
        let duty = |it: Instance| {
            let run = RunId { instance: it.number, token: it.run?.1 };
            Some(Duty { run, news: it.news, crashes: it.crashes, is_stopping: it.is_stopping })
        };
        let runs = Instance::select(turn, "runner = ?", [self.by.0])?.into_iter().filter_map(duty).collect();
        let still_due = count_due(turn)?;
        partition.is_known_due = still_due > 0;
        Ok(Duties { runs, still_due })
    }
}

/// Ends the runs of an incarnation that can send nothing more.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Relieve(pub Incarnation);

impl Call for Relieve {
    type Object = Partition;
    type Reply = ();
    const NAME: &'static str = "workflow.relieve";
    const REPEATABLE: bool = true;
    const URGENT: bool = true;

    fn run(self, _: &mut Partition, turn: &Turn) -> Result<()> {
        Instance::select(turn, "runner = ?", [self.0.0])?.into_iter().try_for_each(|mut instance| {
            // It keeps its place ahead of those that have been queued since.
            let due_ms = instance.due_ms.min(turn.now_ms);
            instance.end_run(due_ms)?;
            instance.save()
        })
    }
}
