//! A live feed of a function's requests, logs and exceptions, in the format of `wrangler tail`.
//!
//! Tracing costs an isolate, and CPU on every request, so ordinary processes have none. While
//! someone listens, stateless work goes to processes that do. Objects are reset to get there, as on
//! Cloudflare. Until then, their feed is what their process prints.

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use leasehold_model::{Env, FunctionId, json::from_javascript, version::Version};
use parking_lot::RwLock;
use serde_json::{Value, json};
use tokio::sync::broadcast::{self, error::RecvError};

use crate::{Exit, config::AFTERWORK_HOST, life::Life, output::Line};

/// A listener that falls further behind than this misses events, and is told how many.
const BACKLOG: usize = 256;
pub(crate) const LONGEST_EVENT: usize = 1 << 20;

/// Objects stay traced this long after the last listener, so that one who returns resets nothing.
const LINGER: Duration = Duration::from_secs(600);

#[derive(Clone, Default)]
pub(crate) struct Tails(Arc<RwLock<HashMap<FunctionId, broadcast::Sender<Bytes>>>>);

/// When each function that was tailed lately was last seen to be.
#[derive(Default)]
pub(crate) struct Tailed(HashMap<FunctionId, Instant>);

impl Tailed {
    /// Has the object processes replaced that lack tracing, or have long had no use for it.
    pub fn review(&mut self, tails: &Tails, lives: &[Arc<Life>]) {
        let now = Instant::now();
        self.0.extend(tails.0.read().keys().map(|function| (*function, now)));
        self.0.retain(|_, seen| now - *seen < LINGER);
        for life in lives.iter().filter(|life| life.hosts_objects()) {
            let seen = self.0.get(&life.version.function);
            if seen == Some(&now) && !life.is_traced || seen.is_none() && life.is_traced {
                life.superseded.cancel();
            }
        }
    }
}

/// One listener's feed.
pub struct Tail {
    tails: Tails,
    function: FunctionId,
    events: broadcast::Receiver<Bytes>,
}

impl Tail {
    /// The next event, as a JSON object on one line. It is safe to cancel.
    pub async fn next(&mut self) -> Bytes {
        match self.events.recv().await {
            Ok(event) => event,
            Err(RecvError::Lagged(count)) => {
                notice(&format!("{count} events are missing here, as this tail fell behind."))
                    .to_string()
                    .into()
            }
            Err(RecvError::Closed) => unreachable!("the sender stays while anyone listens"),
        }
    }
}

impl Drop for Tail {
    fn drop(&mut self) {
        let mut tails = self.tails.0.write();
        // Let go under the lock, or two listeners that leave together would each count the other.
        self.events = broadcast::channel(1).1;
        if tails.get(&self.function).is_some_and(|sender| sender.receiver_count() == 0) {
            tails.remove(&self.function);
        }
    }
}

impl Tails {
    pub fn subscribe(&self, function: FunctionId) -> Tail {
        let events =
            self.0.write().entry(function).or_insert_with(|| broadcast::Sender::new(BACKLOG)).subscribe();
        Tail { tails: self.clone(), function, events }
    }

    pub fn any(&self) -> bool {
        !self.0.read().is_empty()
    }

    pub fn follows(&self, function: FunctionId) -> bool {
        self.0.read().contains_key(&function)
    }

    /// An event from `glue/tail.js`.
    pub fn trace(&self, version: &Version, event: &[u8]) {
        self.send(version, || match from_javascript(event) {
            Ok(event) => without_orders(event),
            Err(_) => notice("An event is missing here, as it was over 1 MiB or nested too deeply."),
        });
    }

    pub fn line(&self, version: &Version, line: &Line) {
        self.send(version, || match line.exception() {
            Some(message) => failure("exception", message),
            None if line.source.is_some() => Value::Null,
            None => {
                let timestamp = Env::system().wall_ms();
                let log = json!({ "level": line.level, "message": [line.message], "timestamp": timestamp });
                json!({ "outcome": "ok", "logs": [log] })
            }
        });
    }

    pub fn exit(&self, version: &Version, exit: &Exit) {
        self.send(version, || failure(exit.outcome(), &exit.to_string()));
    }

    fn send(&self, version: &Version, event: impl FnOnce() -> Value) {
        let Some(listeners) = self.0.read().get(&version.function).cloned() else { return };
        let Value::Object(mut event) = event() else { return };
        let now = json!(Env::system().wall_ms());
        let defaults =
            [("event", Value::Null), ("eventTimestamp", now), ("exceptions", json!([])), ("logs", json!([]))];
        for (field, value) in defaults {
            event.entry(field).or_insert(value);
        }
        event.insert("scriptName".into(), json!(version.function_name));
        event.insert(
            "scriptVersion".into(),
            json!({ "id": uuid::Uuid::from_bytes(version.id.0).to_string() }),
        );
        // The last listener may have just left.
        let _ = listeners.send(Value::Object(event).to_string().into());
    }
}

/// The node's orders and questions are requests too, and some carry a secret. Of those, only what
/// a constructor logged on being woken is the tenant's.
fn without_orders(event: Value) -> Value {
    let url = event["event"]["request"]["url"].as_str().unwrap_or_default();
    let host = url.strip_prefix("http://").and_then(|rest| rest.split('/').next());
    if !matches!(host, Some("glue" | "wake" | "abort" | AFTERWORK_HOST)) {
        return event;
    }
    match event["logs"].as_array() {
        Some(logs) if !logs.is_empty() => json!({ "outcome": "ok", "logs": logs }),
        _ => Value::Null,
    }
}

/// An event that stands in for what a listener can't be given.
fn notice(message: &str) -> Value {
    let now = Env::system().wall_ms();
    let log = json!({ "level": "warn", "message": [message], "timestamp": now });
    json!({ "outcome": "ok", "event": null, "eventTimestamp": now, "exceptions": [], "logs": [log] })
}

fn failure(outcome: &str, message: &str) -> Value {
    let exception = json!({ "name": "Error", "message": message, "timestamp": Env::system().wall_ms() });
    json!({ "outcome": outcome, "exceptions": [exception] })
}
