//! Pairs the exceptions that one process prints with the requests that they failed.
//!
//! workerd prints a stack with no sign of its request, and answers that request with a bare 500. The
//! glue can't wrap every handler, as a service-worker script's, so the two are paired by time. Where
//! different exceptions fail requests at the same moment, the report says that it is not sure.
//!
//! For an exception that is retryable it closes the connection instead, as a crash would, but says so.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use http::{
    HeaderValue, StatusCode,
    header::{CONNECTION, CONTENT_TYPE},
};
use leasehold_model::version::Version;
use parking_lot::Mutex;
use tokio::{sync::Notify, time::timeout};

use super::{Line, Report, Reports};
use crate::tail::Tails;

/// How long exceptions are gathered, and their requests' answers waited for.
const GATHERING: Duration = Duration::from_millis(100);
/// An answer that no exception has followed in this time had none.
const STALE: Duration = Duration::from_secs(1);
const LONGEST_STACK: usize = 4096;
/// For each gathering. Further stacks are counted under [`OTHERS`], and further rays are left out.
const MOST_STACKS: usize = 32;
const MOST_RAYS: usize = 32;
const OTHERS: &str = "(too many different exceptions to keep)";
const UNANSWERED: &str = "HTTP connection failed: the handler sent no response";

pub(crate) struct Exceptions {
    tenant: String,
    version: Arc<Version>,
    reports: Arc<Reports>,
    tails: Option<Tails>,
    gathered: Mutex<Gathered>,
    /// The message of the last exception that was retryable.
    retryable: Mutex<String>,
    /// When it last closed connections for such exceptions, less those that a request has put down to one.
    closings: Mutex<Vec<Instant>>,
    has_closed: Notify,
}

#[derive(Default)]
struct Gathered {
    /// Each with its count.
    stacks: Vec<(String, u32)>,
    /// The different messages that requests failed with.
    failures: Vec<String>,
    rays: Vec<(Instant, String)>,
    /// Stacks that the glue has told of, each with its cause.
    told: Vec<String>,
}

impl Exceptions {
    pub fn new(
        tenant: &str,
        version: Arc<Version>,
        reports: Arc<Reports>,
        tails: Option<Tails>,
    ) -> Arc<Self> {
        let (gathered, retryable, closings, has_closed) = Default::default();
        Arc::new(Self {
            tenant: tenant.to_owned(),
            version,
            reports,
            tails,
            gathered,
            retryable,
            closings,
            has_closed,
        })
    }

    /// Whether it is workerd's answer for a handler that threw, and not the handler's own.
    pub fn is_failure<B>(response: &http::Response<B>) -> bool {
        response.status() == StatusCode::INTERNAL_SERVER_ERROR
            && response.headers().contains_key(CONNECTION)
            && !response.headers().contains_key(CONTENT_TYPE)
    }

    /// Whether an exception explains a connection that has just closed with no answer.
    pub async fn explain_closing(&self) -> bool {
        let explained = async {
            loop {
                let has_closed = self.has_closed.notified();
                if self.closings.lock().pop().is_some_and(|at| at.elapsed() < STALE) {
                    return;
                }
                has_closed.await;
            }
        };
        timeout(STALE, explained).await.is_ok()
    }

    /// The message of the exception for which this line says that a connection was closed.
    fn note_closing(&self, line: &Line) -> Option<String> {
        let first = line.source.as_ref().and(line.message.lines().next())?;
        if let Some((_, message)) =
            first.split_once(": disconnected: ").and_then(|(_, it)| it.split_once("jsg."))
        {
            shortened(message).clone_into(&mut self.retryable.lock());
        }
        if first != UNANSWERED {
            return None;
        }
        let mut closings = self.closings.lock();
        let stale = closings.partition_point(|at| at.elapsed() >= STALE);
        closings.drain(..stale);
        closings.push(Instant::now());
        self.has_closed.notify_waiters();
        Some(std::mem::take(&mut *self.retryable.lock())).filter(|message| !message.is_empty())
    }

    pub fn failed(&self, ray: &HeaderValue) {
        let rays = &mut self.gathered.lock().rays;
        rays.retain(|(at, _)| at.elapsed() < STALE);
        let ray = ray.to_str().ok().filter(|ray| ray.len() <= 32 && rays.len() < MOST_RAYS);
        rays.extend(ray.map(|ray| (Instant::now(), ray.to_owned())));
    }

    pub fn note(self: &Arc<Self>, line: &Line) {
        if let Some(stack) = line.event.as_ref().and_then(|event| event.thrown.as_deref()).map(shortened) {
            let told = &mut self.gathered.lock().told;
            if told.len() <= MOST_STACKS && !told.iter().any(|known| known == stack) {
                told.push(stack.to_owned());
            }
        }
        let closing = self.note_closing(line);
        let stack = line.stack().filter(|it| !is_ours(it)).map(shortened);
        let failure = line.exception().map(shortened).or(closing.as_deref());
        let Some(text) = stack.or(failure) else { return };
        let mut gathered = self.gathered.lock();
        if gathered.stacks.is_empty() {
            tokio::spawn(self.clone().report_soon());
        }
        let Gathered { stacks, failures, .. } = &mut *gathered;
        if stack.is_none() && failures.len() < MOST_STACKS && !failures.iter().any(|known| known == text) {
            failures.push(text.to_owned());
        }
        // A failure follows its stack, unless it is the runtime's own and has none.
        if stack.is_some() || !stacks.iter().any(|(stack, _)| is_stack_of(stack, text)) {
            let is_kept = stacks.len() < MOST_STACKS || stacks.iter().any(|(known, _)| known == text);
            let text = if is_kept { text } else { OTHERS };
            match stacks.iter_mut().find(|(known, _)| known == text) {
                Some((_, count)) => *count += 1,
                None => stacks.push((text.to_owned(), 1)),
            }
        }
    }

    async fn report_soon(self: Arc<Self>) {
        tokio::time::sleep(GATHERING).await;
        let Gathered { stacks, failures, mut rays, told } = std::mem::take(&mut *self.gathered.lock());
        rays.retain(|(at, _)| at.elapsed() < STALE);
        let rays = Vec::from_iter(rays.into_iter().map(|(_, ray)| ray));
        for (stack, count) in &stacks {
            let has_failed = failures.iter().any(|failure| is_stack_of(stack, failure));
            let rays = if has_failed { &rays[..] } else { &[] };
            // workerd prints no causes, and of an object that is no error only its class.
            let is_vague = stack == OTHERS || stack.starts_with("#<");
            let is_told = told.iter().any(|told| is_vague || told.starts_with(stack));
            let report =
                Report::Exception { stack, count: *count, rays, is_sure: failures.len() <= 1, is_told };
            self.tails.as_ref().inspect(|tails| tails.report(&self.version, &report));
            self.reports.exception(&self.tenant, &self.version, &report);
        }
    }
}

/// The glue throws to turn a call away, as when its object has moved. No code of the tenant's is at fault.
fn is_ours(stack: &str) -> bool {
    let mut frames = stack.lines().filter(|line| line.starts_with("    at ")).peekable();
    frames.peek().is_some() && frames.all(|frame| frame.contains("leasehold:"))
}

fn shortened(text: &str) -> &str {
    &text[..text.floor_char_boundary(LONGEST_STACK)]
}

/// A failure names a built-in type in place of the error's own, or of a thrown value that has none.
fn is_stack_of(stack: &str, failure: &str) -> bool {
    let message = failure.split_once(": ").map_or("", |(_, message)| message);
    stack.lines().next().is_some_and(|first| first.ends_with(message) || message.ends_with(first))
}

#[cfg(test)]
mod tests {
    use super::is_ours;

    #[test]
    fn only_a_stack_with_no_frame_of_the_tenants_is_ours() {
        let refusal = "Error: moved\n    at Object.refuse (leasehold:objects:79:11)";
        assert!(is_ours(refusal));
        assert!(!is_ours(&format!("{refusal}\n    at fetch (index.js:1:9)")) && !is_ours("a thrown string"));
    }
}
