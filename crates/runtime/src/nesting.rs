//! Finds how deep a call is in a loop of functions, though workerd doesn't say which request made it.
//!
//! A call that may be in a loop runs in a process that is kept for one depth. Whatever that process
//! calls is then known to be one deeper. So a loop meets its limit exactly, and a busy function that
//! only looks like one costs a process more, and is never refused.
//!
//! An object has one process, so the glue carries a depth through it: see `glue/calls/loops.js`.

use std::{
    collections::{HashMap, HashSet},
    time::{Duration, Instant},
};

use leasehold_model::FunctionId;
use parking_lot::Mutex;

use crate::{Requester, Runtimes};

/// This many calls from one function to another are not looked into.
const FREE_CALLS: u32 = 16;
/// Their count starts again after a pause of this length, or at most twice that.
const MEMORY: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, PartialEq)]
pub enum Hop {
    /// It stays on this node, which therefore sees every step of a circle.
    Binding,
    /// It may arrive at any node.
    Fetch,
}

pub(crate) struct Nesting(Mutex<Calls>);

struct Calls {
    /// By caller and callee: how many, and whether any came since the last clean-up.
    counts: HashMap<FunctionId, HashMap<FunctionId, (u32, bool)>>,
    cleaned: Instant,
}

impl Default for Nesting {
    fn default() -> Self {
        Self(Mutex::new(Calls { counts: HashMap::new(), cleaned: Instant::now() }))
    }
}

impl Runtimes {
    /// Notes one function's call on another, and says how deep in a possible loop it is. Most get 0.
    pub fn depth_of(&self, caller: &Requester, callee: FunctionId, hop: Hop) -> u8 {
        self.pool.launcher.nesting.depth_of(caller.version.function, caller.depth, callee, hop)
    }
}

impl Nesting {
    fn depth_of(&self, caller: FunctionId, depth: u8, callee: FunctionId, hop: Hop) -> u8 {
        if depth > 0 {
            return depth.saturating_add(1);
        }
        let mut calls = self.0.lock();
        if calls.cleaned.elapsed() > MEMORY {
            calls.clean();
        }
        let (count, is_recent) = calls.counts.entry(caller).or_default().entry(callee).or_default();
        (*count, *is_recent) = (count.saturating_add(1), true);
        u8::from(*count > FREE_CALLS && (hop == Hop::Fetch || calls.lead(callee, caller)))
    }
}

impl Calls {
    fn clean(&mut self) {
        self.cleaned = Instant::now();
        self.counts.retain(|_, callees| {
            callees.retain(|_, (_, is_recent)| std::mem::take(is_recent));
            !callees.is_empty()
        });
    }

    /// Whether a chain of recent calls goes from one function to another.
    fn lead(&self, from: FunctionId, to: FunctionId) -> bool {
        let (mut seen, mut waiting, mut next) = (HashSet::new(), Vec::new(), Some(from));
        while let Some(function) = next.filter(|function| *function != to) {
            let callees = self.counts.get(&function).into_iter().flat_map(HashMap::keys);
            waiting.extend(callees.filter(|callee| seen.insert(**callee)));
            next = waiting.pop();
        }
        next.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_circle_of_bindings_is_looked_into() {
        let [a, b, c] = [1, 2, 3].map(|byte| FunctionId([byte; 16]));
        let nesting = Nesting::default();
        let call = |caller, callee| nesting.depth_of(caller, 0, callee, Hop::Binding);
        assert!((0..100).all(|_| call(a, b) + call(b, c) + call(a, c) == 0));
        assert_eq!((call(c, a), call(a, b)), (0, 1));
        assert_eq!(nesting.depth_of(b, 1, c, Hop::Binding), 2);
    }
}
