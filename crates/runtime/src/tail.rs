//! A live feed of a function's requests, logs and exceptions, in the format of `wrangler tail`.
//!
//! Tracing costs an isolate, and CPU on every request, so ordinary processes have none. While
//! someone listens, stateless work goes to processes that do. Objects would have to be reset to get
//! there, so their feed is made of what their process prints.

use std::{collections::HashMap, sync::Arc};

use bytes::Bytes;
use leasehold_model::{Env, FunctionId, json::from_javascript, version::Version};
use parking_lot::RwLock;
use serde_json::{Value, json};
use tokio::sync::broadcast::{self, error::RecvError};

use crate::{Cause, Event, Report, config::AFTERWORK_HOST};

/// A listener that falls further behind than this misses events, and is told how many.
const BACKLOG: usize = 256;
pub(crate) const LONGEST_EVENT: usize = 1 << 20;

#[derive(Clone, Default)]
pub(crate) struct Tails(Arc<RwLock<HashMap<FunctionId, broadcast::Sender<Bytes>>>>);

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
            Ok(event) => without_questions(event),
            Err(_) => notice("An event is missing here, as it was over 1 MiB or nested too deeply."),
        });
    }

    /// From a process that has no tail worker, or about any that has ended.
    pub fn report(&self, version: &Version, report: &Report) {
        self.send(version, || match *report {
            Report::Log { level, message, cause } => {
                let log =
                    json!({ "level": level, "message": [message], "timestamp": Env::system().wall_ms() });
                caused(json!({ "outcome": "ok", "logs": [log] }), cause)
            }
            Report::Ended { event: Event { handler, took_ms, thrown, .. }, cause } => {
                let mut event = thrown.as_ref().map_or(json!({ "outcome": "ok" }), |stack| exception(stack));
                let began_ms = Env::system().wall_ms().saturating_sub(*took_ms);
                // An exception that no handler threw has no start.
                if !handler.is_empty() {
                    (event["eventTimestamp"], event["wallTime"]) = (json!(began_ms), json!(took_ms));
                }
                if handler == "alarm" {
                    let began = jiff::Timestamp::from_millisecond(began_ms as i64);
                    event["event"] = json!({ "scheduledTime": began.unwrap_or_default().to_string() });
                }
                caused(event, cause)
            }
            Report::Exception { stack, is_told: false, .. } => exception(stack),
            Report::Exit(exit) => failure(exit.outcome(), "Error", &exit.to_string(), ""),
            Report::Exception { .. } | Report::Point { .. } => Value::Null,
        });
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

/// The node's questions are requests too. Of those, only what the function logged meanwhile is the tenant's.
fn without_questions(event: Value) -> Value {
    let url = event["event"]["request"]["url"].as_str().unwrap_or_default();
    let host = url.strip_prefix("http://").and_then(|rest| rest.split('/').next());
    if !matches!(host, Some("glue" | AFTERWORK_HOST)) {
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

fn caused(mut event: Value, cause: &Cause) -> Value {
    if let Some((class, name)) = cause.object.as_ref().and_then(|object| object.split_once(' ')) {
        (event["entrypoint"], event["object"]) = (json!(class), json!(name));
    }
    event
}

fn exception(stack: &str) -> Value {
    let (head, frames) = stack.split_at(stack.find("\n    at ").unwrap_or(stack.len()));
    let (name, message) =
        head.split_once(": ").filter(|(name, _)| !name.contains(' ')).unwrap_or(("Error", head));
    failure("exception", name, message, frames.trim_start_matches('\n'))
}

fn failure(outcome: &str, name: &str, message: &str, stack: &str) -> Value {
    let exception =
        json!({ "name": name, "message": message, "stack": stack, "timestamp": Env::system().wall_ms() });
    json!({ "outcome": outcome, "exceptions": [exception] })
}
