//! Traces this node's sample of requests each second, keeps the last minute's, and adds up the whole cluster's.

use std::{
    collections::{BTreeMap, HashMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use axum::{
    Json,
    extract::{Query, State},
};
use futures::future::join_all;
use leasehold_api::{Reply, ok};
use leasehold_model::{Address, Tick};
use leasehold_timing::{Breakdown, Phase, Question, Round, Sampled, Stretch, Trace};
use serde::Deserialize;
use serde_json::json;

use crate::Console;

/// It is also how long a node is given to tell of its legs.
const ROUND: Duration = Duration::from_secs(1);
const KEPT_ROUNDS: usize = 60;
/// In a large cluster, the console's figures are of fewer seconds.
const MOST_ROUNDS_GATHERED: usize = 600;
const CULPRITS: usize = 8;

/// Oldest first.
pub type Rounds = VecDeque<Arc<Round>>;
/// By address, each with when it was last in the map.
type Names = HashMap<Arc<str>, (Arc<str>, Tick)>;

impl Console {
    pub(crate) async fn trace_forever(self) {
        let (mut due, mut names) = (self.env.now(), Names::new());
        loop {
            due = (due + ROUND).max(self.env.now());
            self.env.sleep_until(due).await;
            let (unix_ms, sample) = (self.env.wall_ms(), leasehold_timing::take_sample());
            let core_wait_micros = self.runtimes.core_delay().micros;
            let mut traces = join_all(sample.iter().map(|sampled| self.trace(sampled))).await;
            self.learn_names(&mut names);
            for part in traces.iter_mut().flat_map(|trace| &mut trace.parts) {
                part.node = names.get(&part.node).map_or(&part.node, |(name, _)| name).clone();
            }
            for trace in &traces {
                record(trace);
                (self.export)(trace);
            }
            let mut rounds = self.rounds.lock();
            // The wall clock may have been set back.
            rounds.retain(|kept| kept.unix_ms < unix_ms);
            if rounds.len() == KEPT_ROUNDS {
                rounds.pop_front();
            }
            rounds.push_back(Arc::new(Round { unix_ms, core_wait_micros, traces }));
        }
    }

    async fn trace(&self, sampled: &Sampled) -> Trace {
        let deadline = self.env.now() + ROUND;
        let ask = |node: Address, Question { leg, within_micros, has_failed }| async move {
            if node == *self.member.address() {
                return leasehold_timing::answer(Question { leg, within_micros, has_failed });
            }
            let path =
                format!("/console/leg?leg={leg}&within_micros={within_micros}&has_failed={has_failed}");
            self.ask(&node, &path, deadline - self.env.now()).await.ok()?
        };
        let (mut trace, catalog) = (sampled.trace(self.member.address(), ask).await, self.member.catalog());
        trace.tenant.extend(catalog.tenant(sampled.request.tenant).map(|tenant| &*tenant.name));
        trace.function.extend(sampled.request.function.and_then(|id| Some(&*catalog.function(id)?.name)));
        trace
    }

    /// A node that has just left the cluster is the likeliest to be in a slow trace, so its name is kept for a while.
    fn learn_names(&self, names: &mut Names) {
        let now = self.env.now();
        for node in self.member.nodes() {
            names.entry(node.address.0.clone()).or_insert_with(|| (node.name.as_str().into(), now)).1 = now;
        }
        names.retain(|_, (_, seen)| now - *seen < ROUND * KEPT_ROUNDS as u32);
    }

    fn rounds_after(&self, unix_ms: u64) -> Vec<Arc<Round>> {
        self.rounds.lock().iter().filter(|round| round.unix_ms > unix_ms).cloned().collect()
    }
}

fn record(trace: &Trace) {
    let mut phases = BTreeMap::<Phase, u64>::new();
    trace.parts.iter().for_each(|part| *phases.entry(part.phase).or_default() += u64::from(part.micros));
    for (phase, micros) in phases {
        let kind = if trace.is_write { "write" } else { "read" };
        metrics::histogram!("leasehold_phase_seconds", "phase" => phase.name(), "kind" => kind)
            .record_many(Duration::from_micros(micros), trace.weight as usize);
    }
}

pub async fn leg(Query(question): Query<Question>) -> Json<Option<Vec<Stretch>>> {
    Json(leasehold_timing::answer(question))
}

#[derive(Deserialize)]
pub struct After {
    #[serde(default)]
    after_ms: u64,
}

pub async fn for_operator(State(console): State<Console>, Query(After { after_ms }): Query<After>) -> Reply {
    ok(console.rounds_after(after_ms))
}

pub async fn for_peer(
    State(console): State<Console>,
    Query(After { after_ms }): Query<After>,
) -> Json<Vec<Arc<Round>>> {
    Json(console.rounds_after(after_ms))
}

pub async fn phases(State(console): State<Console>) -> Reply {
    let seconds = (MOST_ROUNDS_GATHERED / console.member.nodes().len().max(1)).clamp(2, KEPT_ROUNDS / 2);
    let path =
        format!("/console/traces?after_ms={}", console.env.wall_ms().saturating_sub(1000 * seconds as u64));
    let answers = console.ask_all::<Vec<Round>>(&path, ROUND).await;
    let traces =
        || answers.iter().flat_map(|(_, rounds)| rounds.iter().flatten()).flat_map(|round| &round.traces);
    let [writes, reads] = [true, false].map(|is_write| {
        let mut breakdown = Breakdown::of(traces().filter(|trace| trace.is_write == is_write));
        breakdown.culprits.truncate(CULPRITS);
        breakdown
    });
    let meanings = Vec::from_iter(Phase::ALL.iter().map(|phase| (phase, phase.meaning())));
    ok(json!({ "seconds": seconds, "phases": meanings, "writes": writes, "reads": reads }))
}
