//! Lays a leg and its calls out as one line of phases, which add up to its length.
//!
//! Of calls that overlap, the one that ended last is what their caller waited for.

use std::time::{Duration, Instant};

use leasehold_model::Address;
use serde::{Deserialize, Serialize};

use crate::{Phase, Timer, saves};

/// What is left of a longer path is unseen.
const MOST_STRETCHES: usize = 256;

/// What an entry asks about a leg on another node.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Question {
    pub leg: u64,
    /// For how long the leg was waited for. What it did later delayed nobody.
    pub within_micros: u32,
    /// If so, a call that had not ended is what its caller was waiting for. Otherwise it was left to run by itself.
    pub has_failed: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stretch {
    pub phase: Phase,
    pub micros: u32,
    /// The node and the leg that it waited for.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub away: Option<(Address, u64)>,
}

/// `None` if this node has no such leg, or no longer.
pub fn answer(question: Question) -> Option<Vec<Stretch>> {
    Some(Timer::kept(question.leg)?.path(question.within_micros, question.has_failed))
}

impl Timer {
    pub(crate) fn path(&self, within_micros: u32, has_failed: bool) -> Vec<Stretch> {
        let mut path = Path { stretches: Vec::new(), has_failed };
        let length = self.0.course.lock().ended.unwrap_or_else(|| self.0.micros_at(Instant::now()));
        path.follow(self, length.min(within_micros));
        path.stretches
    }
}

struct Path {
    stretches: Vec<Stretch>,
    has_failed: bool,
}

impl Path {
    fn add(&mut self, phase: Phase, micros: u32, away: Option<(Address, u64)>) {
        let is_full = self.stretches.len() >= MOST_STRETCHES;
        let (phase, away) = if is_full { (Phase::Unseen, None) } else { (phase, away) };
        match self.stretches.last_mut() {
            Some(last) if last.phase == phase && last.away.is_none() && away.is_none() => {
                last.micros += micros
            }
            _ if micros > 0 => self.stretches.push(Stretch { phase, micros, away }),
            _ => {}
        }
    }

    /// Adds exactly `length`.
    fn follow(&mut self, timer: &Timer, length: u32) {
        let course = timer.0.course.lock().clone();
        let ends = course.stamps.iter().skip(1).map(|(at, _)| *at).chain([length]);
        for (index, (&(from, phase), until)) in course.stamps.iter().zip(ends).enumerate() {
            let (from, until) = (from.min(length), until.min(length));
            match (phase, course.departures.iter().find(|(stamp, ..)| *stamp == index)) {
                (_, Some((_, node, leg))) => self.add(phase, until - from, Some((node.clone(), *leg))),
                (Phase::Gate, _) => self.explain_gate(timer, from, until),
                (Phase::Handler | Phase::Object, _) => {
                    let mut at = from;
                    for (call, began, ended) in self.awaited(timer, &course.calls, from, until) {
                        self.add(phase, began - at, None);
                        self.follow(call, ended - began);
                        at = ended;
                    }
                    self.add(phase, until - at, None);
                }
                _ => self.add(phase, until - from, None),
            }
        }
    }

    /// The calls that a caller waited for between two times, in order, each with its start and end on the caller's leg.
    fn awaited<'a>(
        &self,
        caller: &Timer,
        calls: &'a [Timer],
        from: u32,
        until: u32,
    ) -> Vec<(&'a Timer, u32, u32)> {
        let spans = calls.iter().filter_map(|call| {
            let began = caller.0.micros_at(call.0.began);
            let ended = call.0.course.lock().ended.map_or(u32::MAX, |length| began.saturating_add(length));
            let counts = (from..until).contains(&began) && (ended <= until || self.has_failed);
            counts.then_some((call, began, ended.min(until)))
        });
        let mut spans = Vec::from_iter(spans);
        spans.sort_by_key(|(_, began, ended)| (std::cmp::Reverse(*ended), *began));
        let mut free_until = until;
        spans.retain(|&(_, began, ended)| (ended <= free_until).then(|| free_until = began).is_some());
        spans.reverse();
        spans
    }

    fn explain_gate(&mut self, timer: &Timer, from: u32, until: u32) {
        let time = |micros: u32| timer.0.began + Duration::from_micros(micros.into());
        let mut at = from;
        if let Some(save) = saves::awaited(time(from), time(until)) {
            let [sent, saved] = [save.sent, save.saved].map(|it| timer.0.micros_at(it).clamp(from, until));
            self.add(Phase::Batching, sent - from, None);
            self.add(
                if save.scribe.is_some() { Phase::Scribe } else { Phase::Put },
                saved - sent,
                save.scribe,
            );
            at = saved;
        }
        self.add(Phase::Gate, until - at, None);
    }
}
