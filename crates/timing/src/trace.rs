//! One request's phases on all its nodes.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::SystemTime,
};

use futures::future::{BoxFuture, join_all};
use leasehold_model::Address;
use serde::{Deserialize, Serialize};

use crate::{Outcome, Phase, Question, Sampled, Stretch, timer::NO_LEG};

/// A request's further legs are unseen.
const MOST_QUESTIONS: u32 = 16;
/// A shorter part is no wait, and joins the one before.
const LEAST_MICROS: u32 = 20;

/// One sample of a node's requests.
#[derive(Clone, Serialize, Deserialize)]
pub struct Round {
    pub unix_ms: u64,
    /// How long the node's work was waiting for a core just then.
    pub core_wait_micros: u32,
    pub traces: Vec<Trace>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Trace {
    pub ray: String,
    pub tenant: String,
    pub function: String,
    pub is_write: bool,
    pub outcome: Outcome,
    pub began_unix_micros: u64,
    /// How many requests it stands for.
    pub weight: f64,
    /// In order, from its arrival until its answer began.
    pub parts: Vec<Part>,
}

/// The way to another node and back counts as that node's.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Part {
    pub phase: Phase,
    pub node: Arc<str>,
    pub micros: u32,
}

impl Trace {
    pub fn micros(&self) -> u64 {
        self.parts.iter().map(|part| u64::from(part.micros)).sum()
    }
}

impl Sampled {
    /// `ask` gets a node's [answer](crate::answer), if it gives one. Nodes are named by their addresses, and the tenant
    /// and the function not at all.
    pub async fn trace<A, F>(&self, own: &Address, ask: A) -> Trace
    where
        A: Fn(Address, Question) -> F + Sync,
        F: Future<Output = Option<Vec<Stretch>>> + Send,
    {
        let has_failed = self.request.outcome != Outcome::Ok;
        let inquiry = Inquiry { ask, has_failed, asked: AtomicU32::new(0) };
        let mut parts = inquiry.fill_in(own.clone(), self.timer.path(u32::MAX, has_failed)).await;
        parts.dedup_by(|next, last| {
            let joins = next.node == last.node && (next.phase == last.phase || next.micros < LEAST_MICROS);
            last.micros += if joins { next.micros } else { 0 };
            joins
        });
        let began =
            SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(self.timer.0.began.elapsed());
        Trace {
            ray: format!("{:016x}", self.request.ray),
            tenant: String::new(),
            function: String::new(),
            is_write: self.request.is_write,
            outcome: self.request.outcome,
            began_unix_micros: began.as_micros() as u64,
            weight: self.weight.into(),
            parts,
        }
    }
}

struct Inquiry<A> {
    ask: A,
    has_failed: bool,
    asked: AtomicU32,
}

impl<A, F> Inquiry<A>
where
    A: Fn(Address, Question) -> F + Sync,
    F: Future<Output = Option<Vec<Stretch>>> + Send,
{
    fn fill_in<'a>(&'a self, node: Address, path: Vec<Stretch>) -> BoxFuture<'a, Vec<Part>>
    where
        F: 'a,
    {
        let stretches = Vec::from_iter(path.into_iter().map(|stretch| self.explain(node.clone(), stretch)));
        Box::pin(async { join_all(stretches).await.concat() })
    }

    async fn explain(&self, node: Address, Stretch { phase, micros, away }: Stretch) -> Vec<Part> {
        let Some((far, leg)) = away else { return vec![Part { phase, node: node.0, micros }] };
        let part = |phase, micros| (micros > 0).then(|| Part { phase, node: far.0.clone(), micros });
        if leg == NO_LEG {
            return part(phase, micros).into_iter().collect();
        }
        let path = match self.asked.fetch_add(1, Relaxed) < MOST_QUESTIONS {
            true => {
                (self.ask)(far.clone(), Question { leg, within_micros: micros, has_failed: self.has_failed })
                    .await
            }
            false => None,
        };
        let unexplained =
            |path: &Vec<Stretch>| path.iter().try_fold(micros, |left, it| left.checked_sub(it.micros));
        let Some((travel, path)) = path.and_then(|path| Some((unexplained(&path)?, path))) else {
            return part(Phase::Unseen, micros).into_iter().collect();
        };
        // The way there and the way back can't be told apart without one clock.
        let (there, back) = (part(phase, travel / 2), part(phase, travel - travel / 2));
        there.into_iter().chain(self.fill_in(far.clone(), path).await).chain(back).collect()
    }
}
