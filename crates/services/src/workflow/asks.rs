//! What a run asks of its instance's partition. It comes from a tenant's process, so none of it is trusted.

use leasehold_native::{Call, Result, Turn};
use rusqlite::params;
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::{
    Fault, LONGEST_MS,
    instance::{Instance, OUTPUT, Occurrence, PARAMS, Rollback, Status, Trigger},
    partition::Partition,
    steps::{How, Outcome, SMALL_BYTES, StepName, Terms},
};

const PAGE_STEPS: usize = 1024;
pub(super) const PAGE_BYTES: usize = 256 << 10;
/// An instance fails once this many of its runs have broken off, with no step's end between them.
const MOST_CRASHES: u32 = 20;
/// Each adds this to the pause before the next run.
const CRASH_PAUSE_MS: u64 = 500;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct RunId {
    pub instance: i64,
    /// Random, so that nothing late is taken for a later run's.
    pub token: u64,
}

impl RunId {
    fn instance<'a>(self, turn: &'a Turn) -> Result<Option<Instance<'a>>> {
        let found = Instance::select(turn, "number = ?", [self.instance])?.pop();
        Ok(found.filter(|it| it.run.is_some_and(|(_, token)| token == self.token)))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) enum Ask {
    Open,
    /// The steps from this number on.
    Recall(u32),
    /// With no step, the instance's parameters.
    Read {
        step: Option<StepName>,
        part: u32,
    },
    Begin {
        step: StepName,
        terms: Terms,
    },
    Write {
        step: StepName,
        attempt: u64,
        part: u32,
        text: String,
    },
    End {
        step: StepName,
        attempt: u64,
        how: How,
    },
    Wait {
        step: StepName,
        ms: u64,
        date: Option<u64>,
        event: Option<String>,
    },
    Finish(Option<String>),
    Fail {
        cause: Fault,
        shown: Fault,
    },
    /// Fails with no chance for `run()` to catch it.
    Abort(Fault),
    RolledBack(bool),
    /// For the node: the version lacks the class.
    Unfit,
    /// For the node: the run has had this many answers, and has asked nothing for a second.
    Quiet(u64),
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", rename_all_fields = "camelCase")]
pub(super) enum Answer {
    Opened {
        id: String,
        created_ms: u64,
        params: Option<String>,
        schedule: Option<Occurrence>,
        past: Past,
        undo: Option<Undo>,
    },
    Past(Past),
    Text(Option<String>),
    Attempt(u64),
    Ended(Outcome),
    Saved,
    Undo(Undo),
    Refused(Fault),
    /// The step will never go on, since the instance is rolling back.
    Parked,
    /// For the node: ask again at that time, or once there is later news.
    Pending {
        until_ms: Option<u64>,
        news: u64,
    },
    /// For the node: the run has ended.
    Over,
    /// For the node: the same, and it must cut off whatever the run still does, and then say so.
    Stop,
}

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Past {
    pub steps: Vec<(String, Option<Outcome>)>,
    pub next: Option<u32>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Undo {
    /// The newest first.
    pub steps: Vec<StepName>,
    cause: Fault,
}

impl Ask {
    /// The length of the one value in it. All else in it is small.
    pub fn value_bytes(&self) -> usize {
        match self {
            Self::Write { text, .. }
            | Self::End { how: How::Returned(Some(text)), .. }
            | Self::Finish(Some(text)) => text.len(),
            _ => 0,
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Act {
    pub run: RunId,
    /// The same each time that this is sent.
    pub nonce: u64,
    pub ask: Ask,
}

impl Call for Act {
    type Object = Partition;
    type Reply = Answer;
    const NAME: &'static str = "workflow.act";
    const REPEATABLE: bool = true;
    const URGENT: bool = true;

    fn weight(&self) -> usize {
        self.ask.value_bytes()
    }

    fn run(self, _: &mut Partition, turn: &Turn) -> Result<Answer> {
        let Some(mut instance) = self.run.instance(turn)? else { return Ok(Answer::Over) };
        if instance.is_stopping {
            return Ok(Answer::Stop);
        }
        let is_abort = matches!(self.ask, Ask::Abort(_));
        let answer = match instance.answer(self.ask, self.nonce)? {
            Answer::Over if instance.is_stopping && (instance.busy > 0 || is_abort) => Answer::Stop,
            Answer::Over => instance.end_run(turn.now_ms).map(|()| Answer::Over)?,
            answer => answer,
        };
        instance.save().map(|()| answer)
    }
}

impl Instance<'_> {
    fn answer(&mut self, ask: Ask, nonce: u64) -> Result<Answer> {
        match ask {
            Ask::Open => Ok(Answer::Opened {
                id: self.id.clone(),
                created_ms: self.created_ms,
                params: self.get_within(PARAMS, SMALL_BYTES)?,
                schedule: if let Trigger::Cron(occurrence) = &self.trigger {
                    Some(occurrence.clone())
                } else {
                    None
                },
                past: self.past(1)?,
                undo: self.undo()?,
            }),
            Ask::Recall(from) => self.past(from).map(Answer::Past),
            Ask::Read { step: None, .. } => self.get(PARAMS).map(Answer::Text),
            Ask::Read { step: Some(step), part } => match self.step(&step)? {
                Some(step) => self.get((step.number, part)).map(Answer::Text),
                None => Ok(Answer::Parked),
            },
            Ask::Begin { step, terms } => self.begin_attempt(step, terms, nonce),
            Ask::Write { step, attempt, part, text } => self.write_part(&step, attempt, part, &text),
            Ask::End { step, attempt, how } => self.end_attempt(&step, attempt, how),
            Ask::Wait { step, ms, date, event } => self.wait(step, ms, date, event),
            Ask::Finish(_) | Ask::Fail { .. }
                if matches!(self.status, Status::Paused | Status::WaitingForPause) =>
            {
                self.pending(None)
            }
            Ask::Finish(output) => {
                if let Some(refusal) = output.as_ref().and_then(|output| self.refusal_of("Workflow", output))
                {
                    return Ok(refusal);
                }
                output.iter().try_for_each(|output| self.put(OUTPUT, output))?;
                self.end(Status::Complete).map(|()| Answer::Over)
            }
            Ask::Fail { cause, shown } => {
                self.fail(cause, shown)?;
                Ok(self.undo()?.map_or(Answer::Over, Answer::Undo))
            }
            Ask::Abort(error) => {
                self.fail(error.clone(), error)?;
                self.stop_run().map(|()| Answer::Over)
            }
            Ask::RolledBack(is_whole) if let Some((status, _)) = self.undoing => {
                self.log(0, if is_whole { "rollback_completed" } else { "rollback_errored" }, json!({}))?;
                let failed = self.select_steps("AND key GLOB 'rollback:*' ORDER BY number", [self.number])?;
                let error = failed.into_iter().find_map(|step| step.outcome?.error);
                self.rollback = Some(Rollback::new(is_whole, error));
                self.end(status).map(|()| Answer::Over)
            }
            Ask::RolledBack(_) | Ask::Unfit | Ask::Quiet(_) => Ok(Answer::Parked),
        }
    }

    fn past(&self, from: u32) -> Result<Past> {
        let (mut past, mut bytes) = (Past::default(), 0);
        let page = format!("AND number >= ? ORDER BY number LIMIT {PAGE_STEPS}");
        for step in self.select_steps(&page, params![self.number, from])? {
            let outcome = self.outcome_of(&step)?;
            let texts =
                outcome.iter().flat_map(|it| it.value.iter().chain(it.error.iter().map(|it| &it.message)));
            bytes += texts.map(String::len).sum::<usize>() + step.name.name.len();
            past.steps.push((step.name.key(), outcome));
            past.next = Some(step.number + 1).filter(|next| *next <= self.steps);
            if bytes > PAGE_BYTES {
                break;
            }
        }
        Ok(past)
    }

    fn fail(&mut self, cause: Fault, shown: Fault) -> Result<()> {
        if self.undoing.is_some() {
            return Ok(());
        }
        self.error = Some(shown);
        self.roll_back(Status::Errored, cause)
    }

    /// For one whose runs keep breaking off. The step that ends them does not run in a rollback, so that is still tried.
    fn give_up(&mut self, why: Fault) -> Result<()> {
        if self.undoing.is_none() {
            self.crashes = 1;
            return self.fail(why.clone(), why);
        }
        (self.rollback, self.error) = (Some(Rollback::new(false, Some(why.clone()))), Some(why));
        self.end(Status::Errored)
    }

    /// Ends as `status`, once the steps that have rollbacks are undone.
    pub fn roll_back(&mut self, status: Status, cause: Fault) -> Result<()> {
        self.undoing = Some((status, cause));
        match self.undo()?.is_some_and(|undo| undo.steps.is_empty()) {
            true => self.end(status),
            false => self.turn_to(Status::RollingBack),
        }
    }

    fn undo(&self) -> Result<Option<Undo>> {
        let Some((_, cause)) = self.undoing.clone() else { return Ok(None) };
        let steps = self.select_steps("ORDER BY number DESC", [self.number])?.into_iter();
        Ok(Some(Undo { steps: steps.filter(|it| it.has_rollback).map(|it| it.name).collect(), cause }))
    }
}

/// Why a node ended a run whose instance goes on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Ending {
    /// Every step waits, as of this news.
    Rested {
        until_ms: u64,
        news: u64,
    },
    /// For a deploy, a drain or an order to stop, or since it could not start.
    GaveWay,
    BrokeOff(String),
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct EndRun(pub RunId, pub Ending);

impl Call for EndRun {
    type Object = Partition;
    type Reply = ();
    const NAME: &'static str = "workflow.end-run";
    const REPEATABLE: bool = true;
    const URGENT: bool = true;

    fn run(self, _: &mut Partition, turn: &Turn) -> Result<()> {
        let Some(mut instance) = self.0.instance(turn)? else { return Ok(()) };
        match self.1 {
            _ if instance.is_stopping => instance.end_run(turn.now_ms)?,
            Ending::Rested { until_ms, news } if news == instance.news => {
                instance.end_run(until_ms.min(turn.now_ms + LONGEST_MS))?;
                instance.settle(Status::Running, Status::Waiting)?;
            }
            Ending::Rested { .. } | Ending::GaveWay => instance.end_run(turn.now_ms)?,
            Ending::BrokeOff(why) if instance.crashes + 1 >= MOST_CRASHES => {
                let why = format!("The instance's run broke off {MOST_CRASHES} times in a row: {why}");
                instance.end_run(turn.now_ms)?;
                instance.give_up(Fault::new("WorkflowInternalError", why))?;
            }
            Ending::BrokeOff(_) => {
                let due_ms = turn.now_ms + u64::from(instance.crashes) * CRASH_PAUSE_MS;
                instance.crashes += 1;
                instance.end_run(due_ms)?;
            }
        }
        instance.save()
    }
}
