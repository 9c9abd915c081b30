//! The mark that `glue/calls/logs.js` puts at the start of a line. The function's own code could print one too.

use leasehold_model::json::from_javascript;
use serde::Deserialize;

const MARK: char = '\x1e';

/// What was running.
#[derive(Clone, Default, Deserialize)]
pub struct Cause {
    pub ray: Option<String>,
    /// Its class, and its name or id.
    pub object: Option<String>,
}

/// A run of a handler that has ended. One of `fetch` is told of only if it threw.
#[derive(Deserialize)]
pub struct Event {
    /// Empty for other work that threw, such as that given to `waitUntil`.
    pub handler: String,
    pub detail: String,
    pub took_ms: u64,
    /// The exception's stack, then those of its causes.
    pub thrown: Option<String>,
}

#[derive(Deserialize)]
struct Mark {
    #[serde(flatten)]
    cause: Cause,
    event: Option<Event>,
}

/// What a line's mark says, and the rest of the line.
pub(crate) fn split(line: &str) -> Option<(Cause, Option<Event>, &str)> {
    let (json, rest) = line.strip_prefix(MARK)?.split_once(MARK)?;
    let Mark { cause, event } = from_javascript(json.as_bytes()).ok()?;
    Some((cause, event, rest.strip_prefix(' ').unwrap_or(rest)))
}
