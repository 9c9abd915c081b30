//! What a process prints: that it is listening, why it won't start, and its code's logs.
//! All of it is tenant input.

mod exceptions;
mod marks;
mod reports;
mod verdicts;

use std::{sync::Arc, time::Duration};

use leasehold_model::{json::from_javascript, version::Version};
use serde::Deserialize;
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, BufReader},
    net::unix::pipe::Receiver,
};

pub(crate) use self::{exceptions::Exceptions, reports::Reports, verdicts::Verdicts};
pub use self::{
    marks::{Cause, Event},
    reports::{Collector, Point, Report},
};
use crate::tail::Tails;

/// After this much, reading rests until [`REST`] has passed. A function that prints without end then waits for its
/// pipe, rather than take the node's CPU. Each line counts as 256 bytes more than it has.
const BURST_BYTES: usize = 1 << 20;
const REST: Duration = Duration::from_millis(100);

/// A longer line is read as several.
const LONGEST_LINE: u64 = 256 << 10;
/// The most that one character takes in JSON.
const LONGEST_ESCAPE: usize = br"\ud83c\udf89".len();
const LONGEST_COMPLAINT: usize = 8 << 10;

#[derive(Default, Deserialize)]
#[serde(default)]
pub(crate) struct Line {
    pub level: String,
    pub message: String,
    /// Set if workerd itself is speaking, and not `console`.
    pub source: Option<String>,
    /// Set when workerd has begun to listen on it.
    socket: Option<String>,
    #[serde(skip)]
    pub cause: Cause,
    /// Set if the line is only the glue's word that a handler has ended.
    #[serde(skip)]
    pub event: Option<Event>,
}

impl Line {
    pub fn warning(message: String) -> Self {
        Self { level: "warn".into(), message, ..Self::default() }
    }

    pub fn publish(&self, version: &Version, tails: Option<&Tails>, reports: &Reports) {
        let Self { level, message, cause, .. } = self;
        let report = match &self.event {
            Some(event) => Report::Ended { event, cause },
            None => {
                let (tenant, function) = (version.tenant, &version.function_name);
                tracing::debug!(target: "console", %tenant, function, level, text = message);
                Report::Log { level, message, cause }
            }
        };
        if self.source.is_none() {
            tails.inspect(|tails| tails.report(version, &report));
            reports.collect(version, &report);
        }
    }

    fn read_mark(mut self) -> Self {
        if let Some((cause, event, rest)) = marks::split(&self.message) {
            (self.message, self.cause, self.event) = (rest.to_owned(), cause, event);
        }
        self
    }

    /// workerd gives what a service-worker script prints as a remark of its own, with no level.
    fn of_a_script(&self) -> Option<Self> {
        let json = self.message.strip_prefix("console.log(); message() = ").filter(|_| self.is_verbose())?;
        let values: Vec<serde_json::Value> = from_javascript(json.as_bytes()).ok()?;
        let words = values.iter().map(|it| it.as_str().map_or_else(|| it.to_string(), str::to_owned));
        Some(Self { level: "log".into(), message: Vec::from_iter(words).join(" "), ..Self::default() })
    }

    /// Whether workerd prints it only with `--verbose`, which it is given for the sake of stacks.
    fn is_verbose(&self) -> bool {
        self.source.is_some() && self.level == "info"
    }

    /// The stack of an exception that left a handler, a method or work given to `waitUntil`.
    pub fn stack(&self) -> Option<&str> {
        self.source.as_ref()?;
        let (_, rest) = self.message.strip_prefix("uncaught exception; source = ")?.split_once("; ")?;
        rest.strip_prefix("stack = ").or(rest.strip_prefix("exception = "))
    }

    /// The message of an exception that failed a request.
    pub fn exception(&self) -> Option<&str> {
        self.source.as_ref().filter(|_| !self.is_verbose())?;
        self.message.lines().next()?.split_once("jsg.").map(|(_, message)| message)
    }
}

pub(crate) struct Output {
    pipe: BufReader<Receiver>,
    /// How the next piece of a long line begins: with that line's level, and a character that was cut in two.
    carried: Vec<u8>,
}

/// A piece of a line that stops within its message, and what the next piece must begin with.
fn piece_of(json: &[u8]) -> Option<(Line, Vec<u8>)> {
    (json.len().saturating_sub(LONGEST_ESCAPE)..=json.len()).rev().find_map(|end| {
        let line: Line = from_javascript(&[&json[..end], br#""}"#].concat()).ok()?;
        // Half of a pair reads as this, and its other half may be next.
        if line.message.ends_with(char::REPLACEMENT_CHARACTER) && json.len() - end < LONGEST_ESCAPE / 2 {
            return None;
        }
        let short = |text: &str| serde_json::json!(text[..text.floor_char_boundary(200)]);
        let source = line.source.as_deref().map(short).unwrap_or_default();
        let start = format!(r#"{{"level":{},"source":{source},"message":""#, short(&line.level));
        Some((line, [start.as_bytes(), &json[end..]].concat()))
    })
}

impl Output {
    pub fn new(pipe: Receiver) -> Self {
        Self { pipe: BufReader::with_capacity(2048, pipe), carried: Vec::new() }
    }

    /// `None` once the process has gone.
    pub async fn next(&mut self) -> Option<Line> {
        let mut line = std::mem::take(&mut self.carried);
        (&mut self.pipe)
            .take(LONGEST_LINE)
            .read_until(b'\n', &mut line)
            .await
            .ok()
            .filter(|read| *read > 0)?;
        if !line.ends_with(b"\n")
            && let Some((piece, carried)) = piece_of(&line)
        {
            self.carried = carried;
            return Some(piece.read_mark());
        }
        Some(from_javascript(&line).map(Line::read_mark).unwrap_or_else(|_| Line {
            message: String::from_utf8_lossy(&line).trim_end().to_owned(),
            ..Line::default()
        }))
    }

    /// Passes every line on to the node's log, and to `tails`.
    pub async fn follow(
        mut self,
        version: Arc<Version>,
        tails: Option<Tails>,
        reports: Arc<Reports>,
        exceptions: Arc<Exceptions>,
        verdicts: Arc<Verdicts>,
    ) {
        let (mut burst, mut burst_began) = (0, tokio::time::Instant::now());
        while let Some(line) = self.next().await {
            let line = line.of_a_script().unwrap_or(line);
            exceptions.note(&line);
            if !line.is_verbose() && !verdicts.note(&line) {
                line.publish(&version, tails.as_ref(), &reports);
            }
            let thrown = line.event.as_ref().and_then(|event| event.thrown.as_ref());
            burst += line.message.len() + thrown.map_or(0, String::len) + 256;
            if burst > BURST_BYTES {
                tokio::time::sleep_until(burst_began + REST).await;
                (burst, burst_began) = (0, tokio::time::Instant::now());
            }
        }
        verdicts.all_heard.cancel();
    }

    /// Waits until the process listens on all its sockets. If it ends first, gives what it complained of.
    pub async fn ready(&mut self) -> Result<(), String> {
        // After an exception, workerd goes on to miss every export, ours among them.
        let (mut complaint, mut threw) = (String::new(), false);
        while let Some(line) = self.next().await {
            if line.socket.as_deref() == Some("debug-port") {
                return Ok(());
            }
            let from_workerd = line.source.is_some() || line.level.is_empty();
            if from_workerd && !line.is_verbose() && !threw && complaint.len() < LONGEST_COMPLAINT {
                let message = line.message.strip_prefix("service function: ").unwrap_or(&line.message);
                threw = message.starts_with("Uncaught ");
                complaint.extend(message.lines().filter(is_own).flat_map(|line| [line, "\n"]));
            }
        }
        complaint.truncate(complaint.floor_char_boundary(LONGEST_COMPLAINT));
        Err(complaint.trim().to_owned())
    }
}

/// False for workerd's own stack traces, its remark that the sandbox has no /proc,
/// and for the frames that lie in our wrappers.
fn is_own(line: &&str) -> bool {
    !(line.starts_with("stack: ")
        || line.starts_with("Unable to find and open the program executable")
        || line.trim_start().starts_with("at ") && line.contains("__leasehold"))
}
