//! What a binding or the API does to instances.

use leasehold_native::{Call, Result, Turn};
use rusqlite::params;
use serde::{Deserialize, Serialize};

use super::{
    Fault,
    instance::{Instance, Record, Status, Trigger},
    partition::Partition,
    settings::{Retention, WorkflowSettings},
    steps::{StepKind, StepName},
};

pub(super) const EVENT_TYPE_BYTES: usize = 100;
const TERMINATED_AT_ONCE: usize = 1024;
/// An expiry that comes as soon as the instance has no run.
pub(super) const BEING_DELETED: Option<u64> = Some(0);

/// In Cloudflare's words, where it has any.
#[derive(Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub(super) enum Refusal {
    #[error("instance.not_found")]
    NotFound,
    #[error("(instance.cannot_resume) Cannot resume instance with status {}", serde_json::json!(.0))]
    NotPaused(Status),
    #[error("(instance.cannot_terminate) Cannot terminate instance since its on a finite state")]
    Ended,
    #[error("(instance.cannot_restart) Step \"{0}\" not found in execution history")]
    NoSuchStep(String),
    #[error("Storage limit exceeded: the instance has 1 GiB of saved state")]
    InstanceFull,
    #[error("Storage limit exceeded: delete some of the workflow's instances, or keep them for less time")]
    Full,
    #[error("{}", leasehold_model::catalog::Tenant::OVER_QUOTA)]
    OverQuota,
}

type Outcome<T> = std::result::Result<T, Refusal>;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct New {
    pub id: String,
    pub params: String,
    pub retention: Retention,
}

/// Says of each whether its id was free.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Create {
    pub instances: Vec<New>,
    pub trigger: Trigger,
    pub nonce: u64,
}

impl Call for Create {
    type Object = Partition;
    type Reply = Outcome<Vec<bool>>;
    const NAME: &'static str = "workflow.create";
    const REPEATABLE: bool = true;

    fn weight(&self) -> usize {
        self.instances.iter().map(|new| new.params.len()).sum()
    }

    fn is_refusal(reply: &Self::Reply) -> bool {
        reply.is_err()
    }

    fn run(self, _: &mut Partition, turn: &Turn) -> Result<Self::Reply> {
        if crate::capacity::is_over_quota(turn) {
            return Ok(Err(Refusal::OverQuota));
        }
        if crate::capacity::is_full(turn)? {
            return Ok(Err(Refusal::Full));
        }
        let usual = WorkflowSettings::in_catalog(turn.catalog, turn.key.namespace).retention;
        let create = |(New { id, params, retention }, index)| {
            let (nonce, trigger, retention) =
                (self.nonce.wrapping_add(index), self.trigger.clone(), retention.or(usual));
            Instance::create(turn, Record { id, nonce, trigger, retention, ..Record::default() }, &params)
        };
        self.instances.into_iter().zip(0..).map(create).collect::<Result<_>>().map(Ok)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) enum Order {
    Pause,
    Resume,
    Terminate { rollback: bool },
    Restart { from: Option<StepName> },
    Event { r#type: String, payload: String },
    Delete,
}

/// Replies with the status that follows.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Command {
    pub id: String,
    pub order: Order,
}

impl Call for Command {
    type Object = Partition;
    type Reply = Outcome<Status>;
    const NAME: &'static str = "workflow.command";

    fn weight(&self) -> usize {
        if let Order::Event { payload, .. } = &self.order { payload.len() } else { 0 }
    }

    fn run(self, partition: &mut Partition, turn: &Turn) -> Result<Self::Reply> {
        let found = Instance::find(turn, &self.id)?.filter(|it| it.expires_ms != BEING_DELETED);
        let Some(mut instance) = found else { return Ok(Err(Refusal::NotFound)) };
        partition.stirred.extend(instance.run.map(|(by, _)| by));
        let done = match self.order {
            Order::Pause => instance.pause().map(Ok),
            Order::Resume => instance.resume(),
            Order::Terminate { rollback } => instance.terminate(rollback),
            Order::Restart { from } => instance.restart(from),
            Order::Event { r#type, payload } => instance.receive(&r#type, &payload),
            // Its id stays taken until its run has stopped.
            Order::Delete if instance.run.is_some() => {
                instance.end(Status::Terminated)?;
                instance.expires_ms = BEING_DELETED;
                Ok(Ok(()))
            }
            Order::Delete => return instance.delete().map(|()| Ok(Status::Terminated)),
        };
        let reply = done?.map(|()| instance.status);
        instance.save().map(|()| reply)
    }
}

impl Instance<'_> {
    fn pause(&mut self) -> Result<()> {
        match self.status {
            Status::Running if self.busy > 0 => self.turn_to(Status::WaitingForPause),
            Status::Queued | Status::Running | Status::Waiting => self.turn_to(Status::Paused),
            _ => Ok(()),
        }
    }

    fn resume(&mut self) -> Result<Outcome<()>> {
        let status = match self.pause {
            Some((since_ms, before)) => {
                self.put_off_waits(self.turn.latest_ms().saturating_sub(since_ms))?;
                if before == Status::WaitingForPause { Status::Running } else { before }
            }
            None if self.status == Status::WaitingForPause => Status::Running,
            None => return Ok(Err(Refusal::NotPaused(self.status))),
        };
        self.stir();
        self.turn_to(status).map(Ok)
    }

    /// Has its steps look again, in this run or a new one.
    fn stir(&mut self) {
        self.news += 1;
        self.due_ms = self.due_ms.min(self.turn.now_ms);
    }

    fn terminate(&mut self, rollback: bool) -> Result<Outcome<()>> {
        if self.status.has_ended() {
            return Ok(Err(Refusal::Ended));
        }
        if !rollback || self.status == Status::RollingBack {
            return self.end(Status::Terminated).map(Ok);
        }
        self.roll_back(Status::Terminated, Fault::new("Terminated", "Instance terminated during rollback"))?;
        self.stop_run().map(Ok)
    }

    fn restart(&mut self, from: Option<StepName>) -> Result<Outcome<()>> {
        let first = match &from {
            Some(name) if let Some(step) = self.step(name)? => step.number,
            Some(name) => return Ok(Err(Refusal::NoSuchStep(name.name.clone()))),
            None => 1,
        };
        self.free("DELETE FROM payloads WHERE instance = ? AND (step >= ? OR step = 0 AND part > 0)", first)?;
        self.free("DELETE FROM inbox WHERE instance = ? AND ?", first)?;
        let later = "DELETE FROM history WHERE instance = ? AND (step >= ?
                     OR step = 0 AND body ->> 'type' NOT IN ('workflow_queued', 'workflow_started'))";
        self.free(later, if from.is_some() { first } else { 0 })?;
        self.turn
            .execute("DELETE FROM steps WHERE instance = ? AND number >= ?", params![self.number, first])?;
        let kept = self.select_steps("", [self.number])?;
        (self.steps, self.tasks) =
            (first - 1, kept.iter().filter(|it| it.name.kind == StepKind::Do).count() as u32);
        (self.error, self.undoing, self.pause, self.expires_ms, self.crashes) = (None, None, None, None, 0);
        (self.status, self.rollback) = (Status::Queued, None);
        if from.is_none() {
            self.started_ms = None;
            self.turn_to(Status::Queued)?;
        }
        self.stop_run().map(Ok)
    }

    fn receive(&mut self, r#type: &str, payload: &str) -> Result<Outcome<()>> {
        if self.status.has_ended() || self.status == Status::RollingBack {
            return Ok(Err(Refusal::Ended));
        }
        if !self.has_room_for(payload.len()) {
            return Ok(Err(Refusal::InstanceFull));
        }
        if crate::capacity::is_over_quota(self.turn) {
            return Ok(Err(Refusal::OverQuota));
        }
        if crate::capacity::is_full(self.turn)? {
            return Ok(Err(Refusal::Full));
        }
        let insert = "INSERT INTO inbox VALUES (NULL, ?, ?, ?, ?)";
        self.turn.execute(insert, params![self.number, r#type, self.turn.now_ms, payload])?;
        self.bytes += payload.len() as u64;
        let awaited = "SELECT 1 FROM steps WHERE instance = ? AND awaits = ?";
        if self.turn.value::<u8>(awaited, params![self.number, r#type])?.is_some() {
            self.stir();
        }
        Ok(Ok(()))
    }
}

/// Terminates some of the instances that were created by a time, and says whether there were any.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct TerminateAll {
    pub status: Option<Status>,
    pub created_by_ms: u64,
}

impl Call for TerminateAll {
    type Object = Partition;
    type Reply = bool;
    const NAME: &'static str = "workflow.terminate-all";
    const REPEATABLE: bool = true;

    fn run(self, partition: &mut Partition, turn: &Turn) -> Result<bool> {
        let (some, mut found) = (format!("status = ? AND created_ms <= ? LIMIT {TERMINATED_AT_ONCE}"), false);
        for status in Status::UNENDED.into_iter().filter(|it| self.status.is_none_or(|only| only == *it)) {
            for mut instance in Instance::select(turn, &some, params![status as u8, self.created_by_ms])? {
                partition.stirred.extend(instance.run.map(|(by, _)| by));
                instance.end(Status::Terminated)?;
                instance.save()?;
                found = true;
            }
        }
        Ok(found)
    }
}
