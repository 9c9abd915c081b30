//! What producers, deliveries and operators ask of a queue's object.

use leasehold_native::{Call, Result, Turn};
use serde::{Deserialize, Serialize};

use super::{Message, Metrics, Verdict, backlog::Backlog, lease::LeaseId};

/// Messages, each with its delay in seconds. With none, this only reads the metrics.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Push(pub Vec<(Message, u32)>);

#[derive(Debug, Serialize, Deserialize, thiserror::Error)]
#[error("Storage limit exceeded: the queue's backlog is full")]
pub(super) struct Full;

impl Call for Push {
    type Object = Backlog;
    type Reply = std::result::Result<Metrics, Full>;
    const NAME: &'static str = "queue.push";

    fn weight(&self) -> usize {
        self.0.iter().map(|(message, _)| size_of::<Message>() + message.body.len()).sum()
    }

    fn run(self, backlog: &mut Backlog, turn: &Turn) -> Result<Self::Reply> {
        if !self.0.is_empty() && crate::capacity::is_full(turn)? {
            return Ok(Err(Full));
        }
        self.0.iter().try_for_each(|(message, delay_seconds)| backlog.push(turn, message, *delay_seconds))?;
        backlog.metrics(turn).map(Ok)
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Settle {
    pub lease: LeaseId,
    /// One for each message, in the order delivered.
    pub verdicts: Vec<Verdict>,
    pub succeeded: bool,
}

impl Call for Settle {
    type Object = Backlog;
    type Reply = ();
    const NAME: &'static str = "queue.settle";
    const REPEATABLE: bool = true;
    const URGENT: bool = true;

    fn run(self, backlog: &mut Backlog, turn: &Turn) -> Result<()> {
        let verdict =
            |index| self.verdicts.get(index).copied().unwrap_or(Verdict::Release { delay_seconds: 0 });
        if backlog.settle(turn, self.lease, verdict)? {
            backlog.adjust_window(self.succeeded);
        }
        Ok(())
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Purge;

impl Call for Purge {
    type Object = Backlog;
    type Reply = ();
    const NAME: &'static str = "queue.purge";

    fn run(self, backlog: &mut Backlog, turn: &Turn) -> Result<()> {
        backlog.purge(turn)
    }
}
