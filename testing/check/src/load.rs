//! Runs a workload at a pace, and then audits every object that it touched.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::StreamExt;
use parking_lot::Mutex;
use rand_distr::{Distribution, Exp1};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio_util::task::TaskTracker;

use crate::fleet::locate;
use crate::history::{Breach, History, Micros};
use crate::session::{Due, Session};
use crate::summary::grown;
use crate::workload::Workload;
use crate::{Balancer, Operator, Stall, Summary};

#[derive(Clone, Copy, Debug)]
pub enum Pace {
    /// Open loop: requests a second, arriving at random whether or not earlier ones were answered.
    Rate(f64),
    /// Closed loop: each client waits for its answer, and then for `pause`.
    Clients { count: usize, pause: Duration },
}

#[derive(Clone)]
pub struct Options {
    pub nodes: Vec<SocketAddr>,
    /// Each node's `/ready`, or none. A node that says no there gets requests only if all do.
    pub readiness: Vec<http::Uri>,
    /// The functions' Hosts, busiest first.
    pub hosts: Vec<String>,
    /// The nth node serves the nth host and no other, as stock workerd processes do.
    pub node_for_each_host: bool,
    pub pace: Pace,
    /// How long one attempt may take.
    pub timeout: Duration,
    /// How long a client keeps retrying.
    pub patience: Duration,
    /// How many attempts may be in flight. One that gets no connection fails unsent, and is retried.
    pub connections: usize,
    /// How many objects are audited at once.
    pub auditors: usize,
    /// How long the audit may take. Objects that it has not read by then are counted, and not checked.
    pub audit_limit: Duration,
    /// Where to save each object's history, as a line of JSON.
    pub history: Option<PathBuf>,
    /// Who to ask for the shards behind long stalls.
    pub operator: Option<Operator>,
}

impl Options {
    pub fn new(nodes: Vec<SocketAddr>, hosts: Vec<String>, pace: Pace) -> Self {
        let (timeout, patience) = (Duration::from_secs(2), Duration::from_secs(30));
        Self {
            nodes,
            readiness: Vec::new(),
            hosts,
            node_for_each_host: false,
            pace,
            timeout,
            patience,
            connections: 8_000,
            auditors: 32,
            audit_limit: Duration::MAX,
            history: None,
            operator: None,
        }
    }
}

pub struct Report {
    pub summary: Summary,
    /// Each object's longest stall.
    pub stalls: Vec<Stall>,
}

/// A workload in progress. Dropping it stops new requests.
pub struct Load<W> {
    workload: Arc<W>,
    session: Arc<Session>,
    options: Options,
    rate: Arc<Mutex<f64>>,
    requests: TaskTracker,
    warm_from: Micros,
}

impl<W: Workload> Load<W> {
    pub async fn start(options: Options, workload: W) -> anyhow::Result<Self> {
        let most = getrlimit(Resource::Nofile).maximum;
        setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most })?;
        let (session, workload) = (Arc::new(Session::new(&options)?), Arc::new(workload));
        workload.clone().begin(&session).await?;
        let load = Self {
            workload,
            session,
            options,
            rate: Arc::default(),
            requests: TaskTracker::new(),
            warm_from: 0,
        };
        match load.options.pace {
            Pace::Rate(rate) => {
                load.set_rate(rate);
                load.start_arrivals();
            }
            Pace::Clients { count, pause } => (0..count).for_each(|_| load.start_client(pause)),
        }
        Ok(load)
    }

    /// Changes an open loop's rate.
    pub fn set_rate(&self, rate: f64) {
        assert!(rate > 0.0, "a rate must be above zero");
        *self.rate.lock() = rate;
    }

    /// Calls so far are checked like any other, but count as no stall.
    pub fn end_warm_up(&mut self) {
        self.warm_from = self.session.now();
    }

    pub fn elapsed(&self) -> Duration {
        Duration::from_micros(self.session.now())
    }

    pub fn balancer(&self) -> &Balancer {
        &self.session.balancer
    }

    /// The figures so far. Nothing has been checked yet.
    pub fn summary(&self) -> Summary {
        self.session.summary.lock().clone()
    }

    /// How many requests were answered in one second of the run.
    pub fn answers_in(&self, second: usize) -> u64 {
        self.session.summary.lock().goodput.get(second).copied().unwrap_or(0)
    }

    /// Whether a closed loop's clients have all ended.
    pub fn is_done(&self) -> bool {
        self.requests.is_empty()
    }

    /// Records what share of its cores this process used in one second of the run.
    pub fn note_cpu(&self, second: usize, share: f64) {
        grown(&mut self.session.summary.lock().seconds, second).client.busiest = share;
    }

    /// The name of the workload's object with this number.
    pub fn name(&self, object: u64) -> String {
        self.workload.name(&self.session, object)
    }

    /// Arrivals come from a thread, since the runtime's timers would add up to 1 ms to every latency.
    fn start_arrivals(&self) {
        let (workload, session, rate) = (self.workload.clone(), self.session.clone(), self.rate.clone());
        let (requests, runtime, running) =
            (self.requests.clone(), tokio::runtime::Handle::current(), self.requests.token());
        std::thread::spawn(move || {
            let mut next = session.now() as f64;
            loop {
                let gap: f64 = Exp1.sample(&mut rand::rng());
                next += gap * 1e6 / *rate.lock();
                let due = Due(next as Micros);
                std::thread::sleep(Duration::from_micros(due.0.saturating_sub(session.now())));
                if session.stopping.is_cancelled() {
                    return drop(running);
                }
                let (workload, session) = (workload.clone(), session.clone());
                let request = async move {
                    session.note_start(due);
                    workload.request(&session, due).await;
                };
                requests.spawn_on(request, &runtime);
            }
        });
    }

    fn start_client(&self, pause: Duration) {
        let (workload, session) = (self.workload.clone(), self.session.clone());
        self.requests.spawn(async move {
            while !session.stopping.is_cancelled() && !workload.is_done() {
                workload.request(&session, Due(session.now())).await;
                if !pause.is_zero() {
                    tokio::time::sleep(pause).await;
                }
            }
        });
    }

    /// Waits until the load has run this long, or its clients have nothing more to do.
    pub async fn run_until(&self, elapsed: Duration) {
        self.requests.close();
        let _ = tokio::time::timeout(elapsed.saturating_sub(self.elapsed()), self.requests.wait()).await;
    }

    /// Starts no more requests, and waits for those in flight.
    pub async fn stop(&self) {
        if !self.session.stopping.is_cancelled() {
            self.session.summary.lock().length_seconds = self.elapsed().as_secs_f64();
        }
        self.session.stopping.cancel();
        self.requests.close();
        self.requests.wait().await;
        self.session.stopped.cancel();
    }

    /// Stops, reads every object's ledger, and checks the record against them.
    pub async fn finish(self) -> anyhow::Result<Report> {
        self.stop().await;
        let (workload, session) = (&*self.workload, &*self.session);
        workload.settle(session).await;
        let mut file = self.options.history.as_ref().map(File::create).transpose()?.map(BufWriter::new);
        let mut objects = Vec::from_iter(std::mem::take(&mut *session.calls.lock()));
        // The busiest take longest to read, and matter most if time runs out.
        objects.sort_by_key(|(_, calls)| std::cmp::Reverse(calls.len()));
        let (began, limit) = (Instant::now(), self.options.audit_limit);
        let audits = futures::stream::iter(objects).map(|(object, mut calls)| async move {
            let left = limit.saturating_sub(began.elapsed());
            let ledger = if workload.audits(object) && !left.is_zero() {
                tokio::time::timeout(left, workload.ledger(session, object, &mut calls)).await.ok()
            } else {
                None
            };
            (object, calls, ledger)
        });
        let (mut audits, mut stalls) = (audits.buffer_unordered(self.options.auditors), Vec::new());
        let mut long_stalls = Vec::new();
        while let Some((number, calls, ledger)) = audits.next().await {
            let object = workload.name(session, number);
            for stall in self.options.operator.iter().flat_map(|_| Stall::all_long(&object, &calls)) {
                let needed = workload.dependencies(session, number, stall.writes);
                long_stalls.extend(needed.map(|needed| (stall, needed)));
            }
            stalls.extend(Stall::longest(&object, &calls, self.warm_from));
            match ledger {
                None if workload.audits(number) => session.summary.lock().objects_unread += 1,
                None => session.summary.lock().objects_skipped += 1,
                Some(Err(error)) => {
                    session.report(Breach::Unreachable, object, format!("{error:#}"));
                    // The run has failed, and each further object could take as long to give up on.
                    break;
                }
                Some(Ok(ledger)) => {
                    let history = History { object, calls, ledger };
                    session.summary.lock().add_history(&history);
                    if let Some(file) = &mut file {
                        serde_json::to_writer(&mut *file, &history)?;
                        writeln!(file)?;
                    }
                }
            }
        }
        file.map(|mut file| file.flush()).transpose()?;
        let mut summary = self.summary();
        summary.add_stalls(&stalls);
        if let Some(operator) = &self.options.operator {
            summary.long_stalls = locate(operator, long_stalls).await?;
        }
        Ok(Report { summary, stalls })
    }
}

impl<W> Drop for Load<W> {
    fn drop(&mut self) {
        self.session.stopping.cancel();
        self.session.stopped.cancel();
    }
}
