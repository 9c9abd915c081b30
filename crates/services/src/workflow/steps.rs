//! An instance's steps: what each does next, and how it ended.

use leasehold_native::{Cbor, Result, Turn};
use rusqlite::{Params, params};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::{
    Fault, LONGEST_MS, VALUE_BYTES,
    asks::Answer,
    instance::{Instance, Status},
    orders::EVENT_TYPE_BYTES,
    settings::WorkflowSettings,
};
use crate::countdowns::Countdown;

const DEFAULT_STEPS: u32 = 10_000;
/// A longer config is not shown, since every reader of the history parses it.
const CONFIG_BYTES: usize = 256;
/// A longer value is sent to a run only when it asks for that one.
pub(super) const SMALL_BYTES: u32 = 16 << 10;
/// How often a step looks whether a full partition has room again.
const FULL_WAIT_MS: u64 = 60_000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) enum StepKind {
    #[default]
    Do,
    Sleep,
    WaitForEvent,
    Rollback,
}

/// The `count`th step of its kind and name that `run()` reaches.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct StepName {
    #[serde(default, alias = "type")]
    pub kind: StepKind,
    pub name: String,
    #[serde(default = "first")]
    pub count: u32,
}

fn first() -> u32 {
    1
}

impl StepName {
    /// As `glue/workflows/steps.js` writes it.
    pub fn key(&self) -> String {
        format!("{}:{}:{}", json!(self.kind).as_str().unwrap_or_default(), self.count, self.name)
    }

    /// The key of the step that this one is inside.
    pub fn outer_key(&self) -> Option<&str> {
        Some(self.name.rsplit_once('\t')?.0)
    }

    /// Whether it is a rollback, or inside one. A name begins with the kind and count of each step that it is inside.
    pub fn is_of_rollback(&self) -> bool {
        let mut outer_kinds = self.name.split(':').step_by(2).take(self.name.matches('\t').count());
        self.kind == StepKind::Rollback || outer_kinds.any(|kind| kind == "rollback")
    }

    pub fn shown(&self) -> String {
        format!("{}-{}", self.name, self.count)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct Terms {
    /// JSON, only to be shown.
    pub config: String,
    pub retries: u64,
    pub has_rollback: bool,
    pub is_sensitive: bool,
}

/// How an attempt ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", rename_all_fields = "camelCase")]
pub(super) enum How {
    Returned(Option<String>),
    Streamed(u32),
    Threw { error: Fault, shown: Fault, retry_ms: Option<u64> },
}

/// How a step ended.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct Outcome {
    /// Higher for a step that ended later.
    pub order: u64,
    pub attempts: u64,
    /// Stored apart, and filled in for a run.
    pub value: Option<String>,
    pub is_large: bool,
    pub parts: Option<u32>,
    pub event: Option<Received>,
    pub error: Option<Fault>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct Received {
    r#type: String,
    sent_ms: u64,
}

/// The skipped fields are columns.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Step {
    #[serde(skip)]
    pub number: u32,
    /// The end of a sleep, a wait or a retry's delay.
    #[serde(skip)]
    due_ms: Option<u64>,
    #[serde(default)]
    countdown: Option<Countdown>,
    /// Whether it is due at a date, which no pause puts off.
    #[serde(default)]
    is_dated: bool,
    #[serde(skip)]
    awaits: Option<String>,
    pub name: StepName,
    /// How long a sleep or a wait was to last.
    span_ms: u64,
    attempts: u64,
    /// The nonce of the call that began the attempt in progress.
    attempting: Option<u64>,
    pub has_rollback: bool,
    pub is_sensitive: bool,
    pub outcome: Option<Outcome>,
}

impl Step {
    fn set_due_in(&mut self, turn: &Turn, ms: u64) {
        let (due_ms, countdown) = Countdown::begin(turn, ms);
        (self.due_ms, self.countdown) = (Some(due_ms), countdown);
    }

    /// When it is due by this node's clock, if that is still to come.
    fn waits_until(&self, turn: &Turn) -> Option<u64> {
        let saved_ms = self.due_ms?;
        Some(self.countdown.and_then(|it| it.due_ms(turn, saved_ms)).unwrap_or(saved_ms))
            .filter(|ms| *ms > turn.now_ms)
    }
}

impl Instance<'_> {
    /// After a pause, each wait goes on with the time that it had left.
    pub fn put_off_waits(&self, by_ms: u64) -> Result<()> {
        let waits = self.select_steps("AND due_ms NOT NULL", [self.number])?.into_iter();
        waits
            .filter(|it| !it.is_dated)
            .try_for_each(|it| self.save_step(&Step { due_ms: it.due_ms.map(|ms| ms + by_ms), ..it }))
    }

    /// `rest` follows `WHERE instance = ?`.
    pub fn select_steps(&self, rest: &str, params: impl Params) -> Result<Vec<Step>> {
        let select = format!("SELECT number, due_ms, awaits, body FROM steps WHERE instance = ? {rest}");
        self.turn.rows(&select, params, |row| {
            let Cbor(step) = row.get(3)?;
            Ok(Step { number: row.get(0)?, due_ms: row.get(1)?, awaits: row.get(2)?, ..step })
        })
    }

    pub fn step(&self, name: &StepName) -> Result<Option<Step>> {
        self.step_at(&name.key())
    }

    fn is_inside_an_attempt(&self, name: &StepName) -> Result<bool> {
        let Some(outer) = name.outer_key() else { return Ok(false) };
        Ok(self.step_at(outer)?.is_some_and(|outer| outer.attempting.is_some()))
    }

    fn step_at(&self, key: &str) -> Result<Option<Step>> {
        // Left to itself, SQLite would search all of the instance's steps.
        let by_key = "AND number = (SELECT number FROM steps WHERE instance = ?1 AND key = ?2)";
        Ok(self.select_steps(by_key, params![self.number, key])?.pop())
    }

    fn add_step(&mut self, mut step: Step) -> Result<Step> {
        self.steps += 1;
        step.number = self.steps;
        let insert = "INSERT INTO steps VALUES (?, ?, ?, ?, ?, ?)";
        let row = params![self.number, step.number, step.name.key(), step.due_ms, step.awaits, Cbor(&step)];
        self.turn.execute(insert, row)?;
        Ok(step)
    }

    fn save_step(&self, step: &Step) -> Result<()> {
        let update = "UPDATE steps SET due_ms = ?, awaits = ?, body = ? WHERE instance = ? AND number = ?";
        self.turn
            .execute(update, params![step.due_ms, step.awaits, Cbor(step), self.number, step.number])
            .map(drop)
    }

    fn log_step(&mut self, step: &Step, r#type: &str, mut event: Value) -> Result<()> {
        event["stepName"] = json!(step.name.shown());
        let prefix = if step.name.kind == StepKind::Rollback { "rollback_" } else { "" };
        self.log(step.number, &format!("{prefix}{type}"), event)
    }

    /// With its value, if that is small.
    pub fn outcome_of(&self, step: &Step) -> Result<Option<Outcome>> {
        let fill = |it| Ok(Outcome { value: self.get_within((step.number, 0), SMALL_BYTES)?, ..it });
        step.outcome.clone().map(fill).transpose()
    }

    fn conclude(&mut self, mut step: Step, r#type: &str, mut outcome: Outcome) -> Result<Answer> {
        let is_shown = step.name.kind == StepKind::Rollback && outcome.error.is_some();
        self.log_step(&step, r#type, if is_shown { json!({ "error": outcome.error }) } else { json!({}) })?;
        let value = outcome.value.take();
        value.iter().try_for_each(|value| self.put((step.number, 0), value))?;
        let is_large = value.as_ref().is_some_and(|value| value.len() > SMALL_BYTES as usize);
        let outcome = Outcome { order: self.entries, attempts: step.attempts, is_large, ..outcome };
        (step.due_ms, step.awaits, step.attempting, step.outcome) = (None, None, None, Some(outcome.clone()));
        self.crashes = 0;
        self.save_step(&step)?;
        // A run has what its own step returned.
        Ok(Answer::Ended(Outcome {
            value: value.filter(|_| !is_large && outcome.event.is_some()),
            ..outcome
        }))
    }

    pub fn pending(&mut self, until_ms: Option<u64>) -> Result<Answer> {
        self.settle(Status::Running, Status::Waiting)?;
        Ok(Answer::Pending { until_ms, news: self.news })
    }

    /// The answer for a step that has ended, or may not go on.
    fn stops(&mut self, name: &StepName, step: Option<&Step>) -> Result<Option<Answer>> {
        if let Some(outcome) = step.map(|step| self.outcome_of(step)).transpose()?.flatten() {
            return Ok(Some(Answer::Ended(outcome)));
        }
        // A pause waits for the attempts in progress, so it must not hold what they wait for.
        let is_awaited = self.status == Status::WaitingForPause && self.is_inside_an_attempt(name)?;
        Ok(match self.status {
            Status::Paused | Status::WaitingForPause if !is_awaited => Some(self.pending(None)?),
            status if (status == Status::RollingBack) != name.is_of_rollback() => Some(Answer::Parked),
            // What a rollback saves is bounded by its retries alone, since the limit may be why it is needed.
            _ if !self.has_room_for(0) && name.kind != StepKind::Rollback => {
                Some(Answer::Refused(too_much()))
            }
            _ if crate::capacity::is_over_quota(self.turn) || crate::capacity::is_full(self.turn)? => {
                Some(self.pending(Some(self.turn.now_ms + FULL_WAIT_MS))?)
            }
            _ => None,
        })
    }

    pub fn begin_attempt(&mut self, name: StepName, terms: Terms, nonce: u64) -> Result<Answer> {
        let step = self.step(&name)?;
        if let Some(step) = step.as_ref().filter(|step| step.attempting == Some(nonce)) {
            return Ok(Answer::Attempt(step.attempts));
        }
        if let Some(answer) = self.stops(&name, step.as_ref())? {
            return Ok(answer);
        }
        let Terms { config, retries, has_rollback, is_sensitive } = terms;
        let mut step = match step {
            Some(step) => step,
            None => {
                let settings = WorkflowSettings::in_catalog(self.turn.catalog, self.turn.key.namespace);
                let (limit, is_task) = (settings.steps.unwrap_or(DEFAULT_STEPS), name.kind == StepKind::Do);
                if is_task && self.tasks >= limit {
                    let advice = "This limit can be changed in your worker configuration.";
                    let why = format!("The limit of {limit} steps has been reached. {advice}");
                    return Ok(Answer::Refused(Fault::fatal(why)));
                }
                let has_rollback = has_rollback && !name.is_of_rollback();
                self.tasks += u32::from(is_task);
                let step = self.add_step(Step { name, has_rollback, is_sensitive, ..Step::default() })?;
                let config = Some(config).filter(|config| config.len() <= CONFIG_BYTES);
                let config = config.and_then(|config| serde_json::from_str::<Value>(&config).ok());
                self.log_step(&step, "step_started", json!({ "config": config }))?;
                step
            }
        };
        // An attempt whose run broke off may have had its effect, so it counts.
        if step.attempting.is_some() {
            let (attempt, internal) = (step.attempts, |message| Fault::new("WorkflowInternalError", message));
            let shown = internal("Attempt failed due to internal workflows error".to_owned());
            self.log_step(&step, "attempt_errored", json!({ "attempt": attempt, "error": shown }))?;
            self.drop_parts(&step)?;
            if attempt > retries {
                let error =
                    internal(format!("Attempt {attempt} of step \"{}\" did not finish", step.name.name));
                return self.conclude(
                    step,
                    "step_errored",
                    Outcome { error: Some(error), ..Outcome::default() },
                );
            }
        }
        if let until_ms @ Some(_) = step.waits_until(self.turn) {
            return self.pending(until_ms);
        }
        (step.attempts, step.attempting, step.due_ms) = (step.attempts + 1, Some(nonce), None);
        self.log_step(&step, "attempt_started", json!({ "attempt": step.attempts }))?;
        self.settle(Status::Waiting, Status::Running)?;
        self.busy += 1;
        self.save_step(&step).map(|()| Answer::Attempt(step.attempts))
    }

    fn drop_parts(&mut self, step: &Step) -> Result<()> {
        self.free("DELETE FROM payloads WHERE instance = ? AND step = ?", step.number)
    }

    /// Why a value can't be saved, if it can't.
    pub fn refusal_of(&self, what: &str, value: &str) -> Option<Answer> {
        let too_large = || format!("{what} output is too large. Maximum allowed size is 2MiB.");
        let fault = (value.len() > VALUE_BYTES).then(|| Fault::new("WorkflowInternalError", too_large()));
        fault.or_else(|| (!self.has_room_for(value.len())).then(too_much)).map(Answer::Refused)
    }

    pub fn write_part(&mut self, name: &StepName, attempt: u64, part: u32, text: &str) -> Result<Answer> {
        let Some(step) = self.step(name)?.filter(|it| it.attempting.is_some() && it.attempts == attempt)
        else {
            return Ok(Answer::Refused(Fault::fatal("The attempt has ended.")));
        };
        match self.refusal_of("A stream's", text) {
            Some(refusal) => Ok(refusal),
            None => self.put((step.number, part), text).map(|()| Answer::Saved),
        }
    }

    pub fn end_attempt(&mut self, name: &StepName, attempt: u64, how: How) -> Result<Answer> {
        let Some(mut step) = self.step(name)? else { return Ok(Answer::Parked) };
        if step.attempting.is_none() || step.attempts != attempt {
            return Ok(self.outcome_of(&step)?.map_or(Answer::Saved, Answer::Ended));
        }
        if let How::Returned(Some(value)) = &how
            && let Some(refusal) = self.refusal_of(&format!("Step {}", name.shown()), value)
        {
            return Ok(refusal);
        }
        let succeed = |this: &mut Self, step, outcome| {
            this.log_step(&step, "attempt_completed", json!({ "attempt": attempt }))?;
            this.conclude(step, "step_completed", outcome)
        };
        let answer = match how {
            How::Returned(value) => succeed(self, step, Outcome { value, ..Outcome::default() })?,
            How::Streamed(parts) => {
                succeed(self, step, Outcome { parts: Some(parts), ..Outcome::default() })?
            }
            How::Threw { error, shown, retry_ms } => {
                let (retry_ms, mut event) =
                    (retry_ms.map(|ms| ms.min(LONGEST_MS)), json!({ "attempt": attempt, "error": shown }));
                retry_ms.inspect(|ms| event["retryDelayMs"] = json!(ms));
                self.log_step(&step, "attempt_errored", event)?;
                self.drop_parts(&step)?;
                step.attempting = None;
                retry_ms.inspect(|ms| step.set_due_in(self.turn, *ms));
                match retry_ms {
                    Some(_) => self.save_step(&step).map(|()| Answer::Saved)?,
                    None => self.conclude(
                        step,
                        "step_errored",
                        Outcome { error: Some(error), ..Outcome::default() },
                    )?,
                }
            }
        };
        self.busy = self.busy.saturating_sub(1);
        self.settle(Status::WaitingForPause, Status::Paused).map(|()| answer)
    }

    /// A sleep, or with `event` a wait for one of that type. `date` is its end, if the program named that.
    pub fn wait(
        &mut self,
        name: StepName,
        ms: u64,
        date: Option<u64>,
        event: Option<String>,
    ) -> Result<Answer> {
        let step = self.step(&name)?;
        if let Some(answer) = self.stops(&name, step.as_ref())? {
            return Ok(answer);
        }
        let refuse = |why| Ok(Answer::Refused(Fault::fatal(why)));
        let step = match step {
            Some(step) => step,
            None if ms > LONGEST_MS || date > Some(self.turn.latest_ms() + 2 * LONGEST_MS) => {
                return refuse("A step may wait for 365 days at most.");
            }
            None if event.as_ref().is_some_and(|it| it.len() > EVENT_TYPE_BYTES) => {
                return refuse("An event's type has 100 bytes at most.");
            }
            None => {
                let (r#type, fields) = match &event {
                    Some(event) => ("wait_started", json!({ "eventType": event })),
                    None => ("sleep_started", json!({ "durationMs": ms })),
                };
                let mut step = Step {
                    name,
                    due_ms: date,
                    is_dated: date.is_some(),
                    awaits: event,
                    span_ms: ms,
                    ..Step::default()
                };
                if !step.is_dated {
                    step.set_due_in(self.turn, ms);
                }
                let step = self.add_step(step)?;
                self.log_step(&step, r#type, fields)?;
                step
            }
        };
        let (r#type, outcome) = match self.take_event(&step)? {
            Some(outcome) => ("wait_completed", outcome),
            None if let until_ms @ Some(_) = step.waits_until(self.turn) => return self.pending(until_ms),
            None if step.awaits.is_none() => ("sleep_completed", Outcome::default()),
            None => {
                let error = Fault::new(
                    "WorkflowTimeoutError",
                    format!("Execution timed out after {}ms", step.span_ms),
                );
                ("wait_timed_out", Outcome { error: Some(error), ..Outcome::default() })
            }
        };
        self.settle(Status::Waiting, Status::Running)?;
        self.conclude(step, r#type, outcome)
    }

    /// The oldest that came in time, however late the run is in looking.
    fn take_event(&mut self, step: &Step) -> Result<Option<Outcome>> {
        let Some(r#type) = step.awaits.clone() else { return Ok(None) };
        let take = "DELETE FROM inbox WHERE sent_ms <= ?3 AND number =
                    (SELECT min(number) FROM inbox WHERE instance = ?1 AND type = ?2) RETURNING sent_ms, body";
        let taken = self.turn.row(take, params![self.number, r#type, step.due_ms], |row| row.try_into())?;
        let Some::<(u64, String)>((sent_ms, payload)) = taken else { return Ok(None) };
        self.bytes = self.bytes.saturating_sub(payload.len() as u64);
        Ok(Some(Outcome {
            value: Some(payload),
            event: Some(Received { r#type, sent_ms }),
            ..Outcome::default()
        }))
    }
}

fn too_much() -> Fault {
    Fault::fatal("The instance has reached its limit of 1 GiB of saved state.")
}
