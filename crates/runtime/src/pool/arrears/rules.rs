//! Which kinds of request must wait for the work that one process has yet to do. It has no clock and no I/O.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use serde::Deserialize;

use super::{
    kinds::{Kind, Vocabulary, Words},
    memory::Room,
};

/// How many calls one kind may owe before anything is known of their pace, and however slow that is.
const FIRST_WINDOW: f32 = 128.0;
const LEAST_WINDOW: f32 = 16.0;
/// So many requests of any kind may be at work. One that leaves thousands of calls keeps nobody out.
pub(super) const LEAST_REQUESTS: f32 = 8.0;
/// The window changes this often. It grows while calls wait for less than this, and shrinks while they wait for over four times as long.
pub(super) const STEP: Duration = Duration::from_millis(250);

/// What the glue says of an answered request that is still at work, and of others like it.
#[derive(Deserialize)]
pub(super) struct Row {
    pub target: String,
    pub requests: f32,
    /// That each is waiting for.
    pub calls: f32,
    pub age_ms: f32,
}

/// One kind of request.
#[derive(Default)]
struct Line {
    vocabulary: Vocabulary,
    /// As last reported: the requests at work, those of them that owe calls, and their calls.
    working: f32,
    owing: f32,
    calls: f32,
    /// The mean time for which those have owed calls.
    age: Duration,
    /// The calls that one request leaves.
    cost: f32,
    /// How many have been let in. Of those, how many had been answered when the process was last asked, and at the last question that it has answered.
    passed: u64,
    asked_after: u64,
    reported: u64,
    /// Each has a clone for every request: one that has been let in and not answered, and one that waits.
    open: Arc<()>,
    waiting: Arc<()>,
}

impl Line {
    /// Those that have been let in, and that the last report can't have counted.
    fn expected(&self) -> f32 {
        (self.passed - self.reported) as f32
    }

    fn load(&self) -> f32 {
        let is_crowd = self.owing + self.expected() >= LEAST_REQUESTS;
        if is_crowd { self.calls + self.expected() * self.cost } else { 0.0 }
    }

    fn has_waiters(&self) -> bool {
        Arc::strong_count(&self.waiting) > 1
    }
}

pub(super) enum Verdict {
    /// Keep this until the request is answered.
    Pass(Option<Arc<()>>),
    /// Keep this while it waits.
    Wait(Kind, Arc<()>),
}

pub(super) struct Rules {
    lines: BTreeMap<Kind, Line>,
    /// How many calls each kind may owe.
    window: f32,
    stepped: Instant,
    /// The greatest load of any kind since then.
    peak: f32,
    is_queueing: bool,
    room: Room,
}

impl Rules {
    pub fn new(now: Instant) -> Self {
        Self {
            lines: BTreeMap::new(),
            window: FIRST_WINDOW,
            stepped: now,
            peak: 0.0,
            is_queueing: false,
            room: Room::default(),
        }
    }

    pub fn has_lines(&self) -> bool {
        !self.lines.is_empty()
    }

    pub fn has_waiters(&self) -> bool {
        self.lines.values().any(Line::has_waiters)
    }

    pub fn arrive(&mut self, words: &Words) -> Verdict {
        // A word sorts after "any word", so the last that matches is the closest.
        let Some((&kind, line)) =
            self.lines.iter().rev().find(|(kind, line)| kind.matches(words) && line.vocabulary.has(words))
        else {
            return Verdict::Pass(None);
        };
        // Handlers that are merely slow have many requests open, so those count only beside some sign of a backlog.
        let is_watched = line.calls >= self.window / 2.0 || self.is_queueing || line.has_waiters();
        let owes_too_much = is_watched && line.load() >= self.window;
        let is_past = |bound| self.lines.values().map(|it| it.working + it.expected()).sum::<f32>() >= bound;
        let fills_memory =
            line.working + line.expected() >= LEAST_REQUESTS && self.room.bound.is_some_and(is_past);
        self.peak = self.peak.max(line.load());
        if owes_too_much || fills_memory {
            return Verdict::Wait(kind, line.waiting.clone());
        }
        let line = self.lines.get_mut(&kind).expect("it was just found");
        line.passed += 1;
        Verdict::Pass(Some(line.open.clone()))
    }

    /// Call it just before the process is asked.
    pub fn ask(&mut self) {
        for line in self.lines.values_mut() {
            line.asked_after = line.passed - (Arc::strong_count(&line.open) as u64 - 1);
        }
    }

    /// `queued` is how long the function's work has lately waited for a process. Without that, a long wait may be for a
    /// timer, the store or a callback, and keeping requests out would not shorten it.
    pub fn hear(&mut self, rows: Vec<Row>, queued: Duration, is_short_of_memory: bool, now: Instant) {
        self.lines.retain(|_, line| {
            (line.working, line.owing, line.calls, line.reported) = (0.0, 0.0, 0.0, line.asked_after);
            line.has_waiters() || line.expected() > 0.0
        });
        let sample = rows.into_iter().map(|row| (Words::of_target(&row.target), row)).collect();
        for (kind, rows) in Kind::sort(sample, |row| row.calls > 0.0) {
            let sum =
                |each: fn(&Row) -> f32| rows.iter().map(|(_, row)| row.requests * each(row)).sum::<f32>();
            let line = self.lines.entry(kind).or_default();
            line.vocabulary = Vocabulary::of(rows.iter().map(|(words, _)| words));
            (line.working, line.owing) = (sum(|_| 1.0), sum(|row| row.calls.min(1.0)));
            line.calls = sum(|row| row.calls);
            line.cost = line.calls / line.working.max(1.0);
            let age_ms = sum(|row| row.age_ms) / line.owing.max(1.0);
            line.age = Duration::try_from_secs_f32(age_ms / 1000.0).unwrap_or_default();
        }

        self.room.hear(self.lines.values().map(|line| line.working).sum(), is_short_of_memory);
        if now - self.stepped >= STEP {
            self.step(queued, now);
        }
    }

    fn step(&mut self, queued: Duration, now: Instant) {
        let heaviest =
            self.lines.values().filter(|it| it.load() > 0.0).max_by(|a, b| a.load().total_cmp(&b.load()));
        // The queue may be of someone else's making, and hold up none of these calls.
        let wait = heaviest.map_or(Duration::ZERO, |line| line.age.min(queued));
        let peak = std::mem::take(&mut self.peak);
        if wait < STEP {
            self.window = (2.0 * peak).max(FIRST_WINDOW).min(1.5 * self.window);
        } else if wait > 4 * STEP {
            self.window = (0.75 * self.window.min(heaviest.map_or(0.0, Line::load))).max(LEAST_WINDOW);
        }
        (self.stepped, self.is_queueing) = (now, wait >= STEP);
    }
}

#[cfg(test)]
mod tests;
