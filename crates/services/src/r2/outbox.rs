//! Brings a bucket's events to their queues, at least once.
//!
//! An event is a row that is saved with the change that it tells of, so neither survives without the other. It is sent
//! only once it is saved, and removed only once its queue has saved it.

use std::collections::BTreeMap;

use leasehold_api::service::time;
use leasehold_model::{NamespaceId, catalog::Namespace};
use leasehold_native::{Call, Place, Result, Turn};
use rusqlite::params;
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::{
    duties::has_table,
    head::Head,
    notifications::{Action, Rule},
    times::RESEND_MS,
};
use crate::{
    queue::{BATCH_BYTES, BATCH_MESSAGES, Queues},
    service::Resource,
    table::{Job, Partition, Tables},
};

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct CopySource {
    pub bucket: String,
    pub object: String,
}

pub(super) struct Event<'a> {
    action: Action,
    key: &'a str,
    /// `None` for a deletion.
    head: Option<&'a Head>,
    pub source: Option<CopySource>,
}

impl<'a> Event<'a> {
    pub fn new(action: Action, key: &'a str, head: Option<&'a Head>) -> Self {
        Self { action, key, head, source: None }
    }

    /// As Cloudflare words it.
    fn message(&self, bucket: &Namespace, now_ms: u64) -> String {
        let object = match self.head {
            Some(head) => json!({ "key": self.key, "size": head.size, "eTag": head.etag }),
            None => json!({ "key": self.key }),
        };
        let mut message = json!({
            "account": bucket.tenant,
            "action": self.action,
            "bucket": bucket.name,
            "object": object,
            "eventTime": time(now_ms),
        });
        if let Some(source) = &self.source {
            message["copySource"] = json!(source);
        }
        message.to_string()
    }
}

#[derive(Default)]
pub(super) struct Outbox {
    pub rules: Vec<Rule>,
    /// The queues that have events waiting, each with the time of its next batch. A full one holds up no other.
    waiting: BTreeMap<NamespaceId, u64>,
}

impl Outbox {
    pub fn load(turn: &Turn) -> Result<Self> {
        let mut waiting = BTreeMap::new();
        if has_table(turn, "events")? {
            let mut after = Vec::new();
            while let Some(queue) = turn.value("SELECT min(queue) FROM events WHERE queue > ?", [after])? {
                waiting.insert(NamespaceId(queue), 0);
                after = queue.to_vec();
            }
        }
        Ok(Self { rules: Vec::new(), waiting })
    }

    pub fn add(&mut self, turn: &Turn, bucket: &Namespace, event: &Event) -> Result<()> {
        for Rule { queue, .. } in self.rules.iter().filter(|rule| rule.covers(event.action, event.key)) {
            // A step of the schema would keep release 0.5.0 from opening any partition. Numbers are never
            // used again, so a late `Sent` removes nothing newer.
            turn.execute(
                "CREATE TABLE IF NOT EXISTS events
                 (number INTEGER PRIMARY KEY AUTOINCREMENT, queue BLOB NOT NULL, message TEXT NOT NULL)",
                [],
            )?;
            turn.execute("CREATE INDEX IF NOT EXISTS events_by_queue ON events (queue)", [])?;
            let row = params![queue.0, event.message(bucket, turn.now_ms)];
            turn.execute("INSERT INTO events (queue, message) VALUES (?, ?)", row)?;
            self.waiting.entry(*queue).or_default();
        }
        Ok(())
    }

    pub fn advance(&mut self, turn: &Turn, jobs: &mut Vec<Job>) -> Result<Option<u64>> {
        let mut emptied = Vec::new();
        for (&queue, next_ms) in self.waiting.iter_mut().filter(|(_, next_ms)| **next_ms <= turn.now_ms) {
            let sql = "SELECT number, message FROM events WHERE queue = ? ORDER BY number LIMIT ?";
            let mut rows: Vec<(u64, String)> =
                turn.rows(sql, params![queue.0, BATCH_MESSAGES], |row| Ok((row.get(0)?, row.get(1)?)))?;
            let mut bytes = 0;
            rows.retain(|(_, message)| {
                bytes += message.len();
                bytes <= BATCH_BYTES
            });
            let Some(&(through, _)) = rows.last() else {
                emptied.push(queue);
                continue;
            };
            let messages = rows.into_iter().map(|(_, message)| message).collect();
            let to = Resource::find(turn.catalog, queue);
            jobs.push(Job::Notify(Batch { to, messages, sent: Sent { queue, through } }));
            *next_ms = turn.now_ms + RESEND_MS;
        }
        self.waiting.retain(|queue, _| !emptied.contains(queue));
        Ok(self.waiting.values().min().copied())
    }
}

/// The job of sending one queue its oldest events.
pub(crate) struct Batch {
    /// `None` if the queue has been deleted.
    to: Option<Resource>,
    pub(super) messages: Vec<String>,
    pub(super) sent: Sent,
}

impl Batch {
    pub async fn send(self, tables: &Tables, queues: &Queues, place: Place) {
        if let Some(queue) = self.to
            && let Err(error) = queues.send_json(&queue, self.messages).await
        {
            let (queue, error) = (&queue.namespace.name, error.message);
            tracing::warn!(object = %place.key, queue, error, "could not send a bucket's events; will try again");
            return;
        }
        // If this is lost, they are sent once more.
        let _ = tables.partitions.call(place, self.sent).await;
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Sent {
    queue: NamespaceId,
    through: u64,
}

impl Call for Sent {
    type Object = Partition;
    type Reply = ();
    const NAME: &'static str = "r2.sent";
    const REPEATABLE: bool = true;
    const URGENT: bool = true;

    fn run(self, partition: &mut Partition, turn: &Turn) -> Result<()> {
        let sql = "DELETE FROM events WHERE queue = ? AND number <= ?";
        if let Some(next_ms) = partition.duties.outbox().waiting.get_mut(&self.queue)
            && turn.execute(sql, params![self.queue.0, self.through])? > 0
        {
            *next_ms = 0;
        }
        Ok(())
    }
}
