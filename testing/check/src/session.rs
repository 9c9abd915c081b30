//! What a workload makes its calls with: retries as a real client's, one clock, and the record.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use bytes::Bytes;
use http::HeaderValue;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio_util::sync::CancellationToken;

use crate::balancer::{Attempt, Request, Upstream};
use crate::connections::Connections;
use crate::history::{Breach, Call, Micros, Outcome, Violation};
use crate::summary::grown;
use crate::{Balancer, Options, Summary, Tallies, Tally};

const FIRST_BACKOFF: Duration = Duration::from_millis(25);
const LONGEST_BACKOFF: Duration = Duration::from_millis(250);
/// An audit's requests and a scout's wait this long for each answer.
pub const LONG_TIMEOUT: Duration = Duration::from_secs(30);
const AUDIT_PATIENCE: Duration = Duration::from_secs(60);

/// A workload's own number for an object.
pub type ObjectNumber = u64;

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Read,
    Write,
    Stateless,
}

/// When a request was meant to start. Its latency counts from then, however late it was sent.
#[derive(Clone, Copy)]
pub struct Due(pub Micros);

pub struct Session {
    /// Part of every object's name, so that no run meets another's objects.
    pub run: String,
    pub hosts: Vec<HeaderValue>,
    pub balancer: Arc<Balancer>,
    /// Cancelled when the load ends.
    pub stopping: CancellationToken,
    /// Cancelled once its last request has ended too.
    pub stopped: CancellationToken,
    /// The nodes that each serve one host alone.
    homes: HashMap<HeaderValue, Arc<Upstream>>,
    began: Instant,
    pub(crate) timeout: Duration,
    pub(crate) patience: Duration,
    connections: Connections,
    pub(crate) summary: Mutex<Summary>,
    pub(crate) calls: Mutex<HashMap<ObjectNumber, Vec<Call>>>,
}

/// A request with all its attempts.
pub struct Exchange<T> {
    pub start: Micros,
    pub end: Micros,
    pub answer: Option<T>,
    /// An attempt got no answer, and may have run.
    pub in_doubt: bool,
}

impl<T> Exchange<T> {
    pub fn call(&self, outcome: Outcome) -> Call {
        Call { start: self.start, end: self.end, outcome, timed: true }
    }
}

impl Session {
    pub(crate) fn new(options: &Options) -> anyhow::Result<Self> {
        anyhow::ensure!(
            !options.nodes.is_empty() && !options.hosts.is_empty(),
            "a load needs a node and a host"
        );
        let hosts: Vec<HeaderValue> =
            options.hosts.iter().map(|host| host.parse()).collect::<Result<_, _>>()?;
        let balancer = Arc::new(Balancer::new(&options.nodes));
        balancer.follow_readiness(&options.readiness);
        let homes =
            hosts.iter().cloned().zip(balancer.nodes()).filter(|_| options.node_for_each_host).collect();
        Ok(Self {
            run: format!("{:012x}", rand::random::<u64>() >> 16),
            connections: Connections::new(options.connections, &hosts),
            hosts,
            balancer,
            homes,
            stopped: CancellationToken::new(),
            stopping: CancellationToken::new(),
            began: Instant::now(),
            timeout: options.timeout,
            patience: options.patience,
            summary: Mutex::new(Summary {
                processes: 1,
                began_unix: UNIX_EPOCH.elapsed()?.as_secs_f64(),
                ..Summary::default()
            }),
            calls: Mutex::default(),
        })
    }

    pub fn now(&self) -> Micros {
        self.began.elapsed().as_micros() as Micros
    }

    pub fn node_for(&self, host: &HeaderValue) -> Arc<Upstream> {
        self.homes.get(host).cloned().unwrap_or_else(|| self.balancer.pick())
    }

    /// Notes how long after its time a request is starting.
    pub(crate) fn note_start(&self, due: Due) {
        let late = self.now().saturating_sub(due.0);
        grown(&mut self.summary.lock().seconds, (due.0 / 1_000_000) as usize).client.add_start(late);
    }

    pub fn record(&self, object: ObjectNumber, call: Call) {
        self.calls.lock().entry(object).or_default().push(call);
    }

    pub fn report(&self, breach: Breach, object: String, evidence: String) {
        self.summary.lock().add_violation(Violation { breach, object, evidence });
    }

    /// Sends a request until it is answered or the client's patience ends, and counts it in the summary.
    ///
    /// `request` is asked for each attempt. It gets the times of the attempt before, if that may have run,
    /// so that a write with no idempotency key can be recorded as in doubt and replaced by another.
    pub async fn exchange<T: DeserializeOwned>(
        &self,
        kind: Kind,
        due: Due,
        mut request: impl FnMut(Option<(Micros, Micros)>) -> Request,
        accepted: impl FnOnce(&T) -> bool,
    ) -> Exchange<T> {
        let start = self.now();
        let deadline = due.0 + self.patience.as_micros() as Micros;
        let (mut backoff, mut failed_attempts, mut unanswered) = (FIRST_BACKOFF, 0, None);
        let mut in_doubt = false;
        let answer = loop {
            let (sent, request) = (self.now(), request(unanswered.take()));
            let attempt = match self.connections.take(&request.host) {
                Some(_connection) => {
                    self.balancer.send(&self.node_for(&request.host), &request, self.timeout).await
                }
                None => {
                    grown(&mut self.summary.lock().seconds, (sent / 1_000_000) as usize).client.unsent += 1;
                    Attempt::Unsent("the client has no connection to spare".into())
                }
            };
            let (why, retry_after) = match attempt {
                Attempt::Answered(body) => break self.parse(&request, &body),
                Attempt::Unsent(why) => (why, Duration::ZERO),
                Attempt::Failed { why, retry_after } => {
                    (in_doubt, unanswered) = (true, Some((sent, self.now())));
                    (why, retry_after)
                }
            };
            failed_attempts += 1;
            self.summary.lock().add_errors(why, 1);
            let wait = retry_after + backoff.mul_f64(rand::random_range(0.5..1.0));
            if self.now() + wait.as_micros() as Micros > deadline {
                break None;
            }
            tokio::time::sleep(wait).await;
            backoff = LONGEST_BACKOFF.min(backoff * 2);
        };
        let end = self.now();
        let accepted = answer.as_ref().map(accepted);
        self.count(kind, due, end, accepted, failed_attempts);
        Exchange { start, end, answer, in_doubt }
    }

    /// A call that touches no object.
    pub async fn stateless(&self, due: Due, host: usize) {
        let request = |_| Request::get(&self.hosts[host], "/health".into());
        self.exchange::<Healthy>(Kind::Stateless, due, request, |_| true).await;
    }

    /// Reads something once the load has ended. It is not counted in the summary.
    pub async fn audit<T: DeserializeOwned>(&self, request: &Request) -> anyhow::Result<T> {
        let start = Instant::now();
        loop {
            match self.balancer.send(&self.node_for(&request.host), request, LONG_TIMEOUT).await {
                Attempt::Answered(body) => return Ok(serde_json::from_slice(&body)?),
                Attempt::Unsent(why) | Attempt::Failed { why, .. } if start.elapsed() > AUDIT_PATIENCE => {
                    anyhow::bail!(why)
                }
                _ => tokio::time::sleep(LONGEST_BACKOFF).await,
            }
        }
    }

    pub fn parse<T: DeserializeOwned>(&self, request: &Request, body: &Bytes) -> Option<T> {
        // The one answer that isn't JSON.
        let json: &[u8] = if body == "ok" { b"\"ok\"" } else { body };
        let garbled =
            |error| self.report(Breach::GarbledAnswer, request.path.clone(), format!("{error} in {body:?}"));
        serde_json::from_slice(json).map_err(garbled).ok()
    }

    pub(crate) fn count(
        &self,
        kind: Kind,
        due: Due,
        end: Micros,
        accepted: Option<bool>,
        failed_attempts: u64,
    ) {
        let second = |time: Micros| (time / 1_000_000) as usize;
        let mut summary = self.summary.lock();
        *grown(&mut summary.goodput, second(end)) += u64::from(accepted.is_some());
        let Tallies { reads, writes, stateless, .. } = grown(&mut summary.seconds, second(due.0));
        let tally: &mut Tally = match kind {
            Kind::Read => reads,
            Kind::Write => writes,
            Kind::Stateless => stateless,
        };
        tally.failed_attempts += failed_attempts;
        match accepted {
            Some(true) => tally.accepted += 1,
            Some(false) => tally.refused += 1,
            None => return tally.failed += 1,
        }
        tally.add_latency(end.saturating_sub(due.0));
    }
}

#[derive(serde::Deserialize)]
enum Healthy {
    #[serde(rename = "ok")]
    Ok,
}
