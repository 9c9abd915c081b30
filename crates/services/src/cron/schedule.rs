//! A function's schedule, as an object.
//!
//! One transaction moves an expression on to its next occurrence and records the run that is owed.
//! Its row goes only when the run has finished, so no failover skips one. The row also names the
//! one incarnation that may run it, and a [`Claim`] changes that name only from what its caller saw.

use leasehold_model::{FunctionId, Incarnation, Kind};
use leasehold_native::{Call, Object, Result, Turn};
use rusqlite::params;
use serde::{Deserialize, Serialize};

use super::expression::Expression;

/// After a long outage, an expression owes its first missed occurrence and those of this window.
const CATCH_UP_MS: u64 = 5 * 60_000;
/// A new expression waits no longer than this for a clock that is ahead. Cloudflare takes as long to apply one.
const LATEST_START_MS: u64 = 15 * 60_000;
const RETRIES: u32 = 6;
const FIRST_RETRY_MS: u64 = 2000;
/// Occurrences are skipped while this many runs of a function are unfinished.
const MOST_RUNS: u32 = 64;

/// How often an unfinished run is offered again, in case its runner has gone.
pub(super) const OFFER_EVERY_MS: u64 = 2000;

pub(super) struct Schedule;

/// One attempt at one occurrence.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Run {
    pub cron: String,
    pub time_ms: u64,
    pub failures: u32,
}

/// A run that is due and unfinished.
#[derive(Debug)]
pub(super) struct Offer {
    pub run: Run,
    pub runner: Option<Incarnation>,
    pub is_slow: bool,
}

/// As the column `lease` holds it.
fn lease(runner: Incarnation) -> i64 {
    i64::from_le_bytes(runner.0)
}

impl Object for Schedule {
    const SCHEMA: &'static [&'static str] = &["
        CREATE TABLE crons (cron TEXT PRIMARY KEY, next_ms INTEGER) WITHOUT ROWID;
        CREATE TABLE runs (cron TEXT NOT NULL, time_ms INTEGER NOT NULL, due_ms INTEGER NOT NULL,
                           failures INTEGER NOT NULL, lease INTEGER);
    "];

    type Job = Offer;

    fn kinds() -> Vec<Kind> {
        vec![Kind::CRON]
    }

    fn open(turn: &Turn) -> Result<Self> {
        // As a step of the schema, this would keep an older release from opening the object.
        let slow = "CREATE TABLE IF NOT EXISTS slow_runs (cron TEXT, time_ms INTEGER, failures INTEGER,
                    PRIMARY KEY (cron, time_ms, failures)) WITHOUT ROWID";
        turn.execute(slow, [])?;
        turn.execute("CREATE TABLE IF NOT EXISTS put_off (cron TEXT PRIMARY KEY) WITHOUT ROWID", [])?;
        Ok(Self)
    }

    fn advance(&mut self, turn: &Turn, jobs: &mut Vec<Offer>) -> Result<Option<u64>> {
        let function = FunctionId(turn.key.namespace.0);
        let runs = crate::runnable(turn.catalog, function).and(turn.catalog.function(function));
        follow(turn, runs.map_or(&[], |function| &function.crons))?;

        let due = "SELECT cron, time_ms, failures, lease, (cron, time_ms, failures) IN slow_runs
                   FROM runs WHERE due_ms <= ? ORDER BY time_ms";
        jobs.extend(turn.rows(due, [turn.now_ms], |row| {
            let (cron, time_ms, failures, lease, is_slow) = <(_, _, _, Option<i64>, _)>::try_from(row)?;
            let runner = lease.map(|lease| Incarnation(lease.to_le_bytes()));
            Ok(Offer { run: Run { cron, time_ms, failures }, runner, is_slow })
        })?);
        let next = [
            turn.value("SELECT min(next_ms) FROM crons", [])?,
            turn.value("SELECT min(due_ms) FROM runs WHERE due_ms > ?", [turn.now_ms])?,
            (!jobs.is_empty() || turn.value::<bool>("SELECT 1 FROM put_off", [])?.is_some())
                .then_some((turn.now_ms / OFFER_EVERY_MS + 1) * OFFER_EVERY_MS),
        ];
        Ok(next.into_iter().flatten().min())
    }
}

/// Brings the stored expressions in line with `crons`, and records the runs that have come due.
fn follow(turn: &Turn, crons: &[String]) -> Result<()> {
    let next_after = |cron: &str, time_ms| Expression::parse(cron).ok()?.next_after(time_ms);
    // By a clock that is behind, occurrences from before a new expression existed are still to come.
    let start_ms = turn.latest_ms().min(turn.now_ms + LATEST_START_MS);
    let is_in_doubt = crate::countdowns::is_in_doubt(turn.now_ms, start_ms);
    if !is_in_doubt {
        // It may have been the later clock that was wrong.
        for cron in turn.rows("SELECT cron FROM put_off", [], |row| row.get::<_, String>(0))? {
            let hasten = "UPDATE crons SET next_ms = ?1 WHERE cron = ?2 AND next_ms > ?1";
            turn.execute(hasten, params![next_after(&cron, start_ms), cron])?;
            turn.execute("DELETE FROM put_off WHERE cron = ?", [cron])?;
        }
    }
    let stored =
        turn.rows("SELECT cron, next_ms FROM crons", [], |row| <(String, Option<u64>)>::try_from(row))?;
    for cron in crons.iter().filter(|cron| stored.iter().all(|(stored, _)| stored != *cron)) {
        if is_in_doubt {
            turn.execute("REPLACE INTO put_off VALUES (?)", [cron])?;
        }
        turn.execute("REPLACE INTO crons VALUES (?, ?)", params![cron, next_after(cron, start_ms)])?;
    }
    for (cron, mut next_ms) in stored {
        if !crons.contains(&cron) {
            turn.execute("DELETE FROM crons WHERE cron = ?", [&cron])?;
            turn.execute("DELETE FROM runs WHERE cron = ?", [&cron])?;
            continue;
        }
        while let Some(time_ms) = next_ms.filter(|time_ms| *time_ms <= turn.now_ms) {
            let owe = "INSERT INTO runs SELECT ?1, ?2, ?2, 0, NULL WHERE (SELECT count(*) FROM runs) < ?3";
            turn.execute(owe, params![cron, time_ms, MOST_RUNS])?;
            next_ms = next_after(&cron, time_ms.max(turn.now_ms.saturating_sub(CATCH_UP_MS)));
            turn.execute("UPDATE crons SET next_ms = ? WHERE cron = ?", params![next_ms, cron])?;
        }
    }
    Ok(())
}

/// Asks for a run, and says whether it is the caller's.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Claim {
    pub run: Run,
    /// An incarnation that had the run, and has been sealed.
    pub from: Option<Incarnation>,
    pub by: Incarnation,
    /// Whether the caller knows that the run is slow. It may have become so since the offer.
    #[serde(default)]
    pub is_slow: bool,
}

impl Call for Claim {
    type Object = Schedule;
    type Reply = bool;
    const NAME: &'static str = "cron.claim";
    const REPEATABLE: bool = true;

    fn run(self, _: &mut Schedule, turn: &Turn) -> Result<bool> {
        let Run { cron, time_ms, failures } = self.run;
        let claimed = turn.execute(
            "UPDATE runs SET lease = ?5
             WHERE (cron, time_ms, failures) = (?1, ?2, ?3) AND (lease IS ?4 OR lease = ?5)
                   AND (?6 OR (?1, ?2, ?3) NOT IN slow_runs)",
            params![cron, time_ms, failures, self.from.map(lease), lease(self.by), self.is_slow],
        )?;
        Ok(claimed > 0)
    }
}

/// Makes every heir of a run wait longer, and says whether that was in time: whether the run is still the caller's.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct MarkSlow {
    pub run: Run,
    pub by: Incarnation,
}

impl Call for MarkSlow {
    type Object = Schedule;
    type Reply = bool;
    const NAME: &'static str = "cron.slow";
    const REPEATABLE: bool = true;

    fn run(self, _: &mut Schedule, turn: &Turn) -> Result<bool> {
        let Run { cron, time_ms, failures } = self.run;
        let mark = "REPLACE INTO slow_runs SELECT cron, time_ms, failures FROM runs
                    WHERE (cron, time_ms, failures, lease) = (?, ?, ?, ?)";
        Ok(turn.execute(mark, params![cron, time_ms, failures, lease(self.by)])? > 0)
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Finish {
    lease: i64,
    retry: bool,
    run: Run,
}

impl Finish {
    pub fn new(run: Run, runner: Incarnation, retry: bool) -> Self {
        Self { lease: lease(runner), retry, run }
    }
}

impl Call for Finish {
    type Object = Schedule;
    type Reply = ();
    const NAME: &'static str = "cron.finish";
    const REPEATABLE: bool = true;

    fn run(self, _: &mut Schedule, turn: &Turn) -> Result<()> {
        let held = "SELECT rowid, cron, time_ms, failures FROM runs WHERE lease = ?";
        for (row, cron, time_ms, failures) in
            turn.rows(held, [self.lease], |row| <(i64, _, _, _)>::try_from(row))?
        {
            if self.run != (Run { cron, time_ms, failures }) {
                continue;
            }
            if self.retry && failures < RETRIES {
                turn.execute(
                    "UPDATE runs SET lease = NULL, due_ms = ?, failures = failures + 1 WHERE rowid = ?",
                    params![turn.now_ms + (FIRST_RETRY_MS << failures), row],
                )?;
            } else {
                turn.execute("DELETE FROM runs WHERE rowid = ?", [row])?;
            }
        }
        let ended = "DELETE FROM slow_runs
                     WHERE (cron, time_ms, failures) NOT IN (SELECT cron, time_ms, failures FROM runs)";
        turn.execute(ended, []).map(drop)
    }
}
