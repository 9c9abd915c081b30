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
use leasehold_model::Address;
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

impl Console {
    pub(crate) async fn trace_forever(self) {
        let mut due = self.env.now();
        loop {
            due = (due + ROUND).max(self.env.now());
            self.env.sleep_until(due).await;
            let (unix_ms, sample) = (self.env.wall_ms(), leasehold_timing::take_sample());
            let core_wait_micros = self.runtimes.core_delay().micros;
            let mut traces = join_all(sample.iter().map(|sampled| self.trace(sampled))).await;
            self.name_nodes(&mut traces);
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

    /// One that has left the cluster keeps its address.
    fn name_nodes(&self, traces: &mut [Trace]) {
        if traces.is_empty() {
            return;
        }
        let (nodes, own) = (self.member.nodes(), self.member.config());
        let names = nodes.iter().map(|node| (&*node.address.0, &*node.name));
        let names: HashMap<_, _> = names.chain([(&*self.member.address().0, &*own.name)]).collect();
        for part in traces.iter_mut().flat_map(|trace| &mut trace.parts) {
            if let Some(name) = names.get(&*part.node) {
                part.node = (*name).into();
            }
        }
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
