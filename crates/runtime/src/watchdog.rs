//! Decides when a process has broken a limit. Stock workerd stops nothing that loops.
//!
//! The judgement rests on CPU time and on counted ticks, never on the wall clock. So a machine or
//! node that was paused, or is merely short of CPU, is not mistaken for a loop.
//!
//! The limit on CPU time is for one request or object, and we see only whole processes. So a process
//! is over it only if it has used more than all that are in it could have used between them.

use std::time::Duration;

pub(crate) const TICK: Duration = Duration::from_millis(200);

/// How often a process with a limit under [`STALL`] is looked at while it has requests.
pub(crate) const GLANCE: Duration = Duration::from_millis(20);

/// A process that computes this long without serving anyone else is given no more requests. It is
/// also the least limit on work that yields, of which some is workerd's own copying of streams.
pub(crate) const STALL: Duration = Duration::from_secs(1);

/// For the top-level code. Cloudflare allows 1 s, on machines that may be faster.
const START_LIMIT: Duration = Duration::from_secs(5);

/// This much of a tick is never counted, so that housekeeping, a slow timer or a trickle through a
/// socket doesn't add up to a limit.
const BUSY: Duration = Duration::from_millis(4);

/// What V8's compiler and collector may add to a request, on their own threads.
const LENIENCE: Duration = Duration::from_millis(50);

/// What a request may hold outside the heap. A WebSocket that is passed on to an object takes 87 KB.
pub(crate) const REQUEST_BYTES: u64 = 128 << 10;

const FROZEN_TICKS: u32 = 6;

/// How long `waitUntil` may go on after a response.
const AFTERWORK_TICKS: u32 = 150;

#[derive(PartialEq)]
pub(crate) struct Limits {
    pub cpu: Duration,
    pub memory_bytes: u64,
}

/// What a tick sees of a process.
#[derive(Clone, Copy, Default)]
pub(crate) struct Sample {
    pub started: bool,
    pub frozen: bool,
    pub cpu: Duration,
    pub memory_bytes: u64,
    /// How often its event loop has been seen to turn: responses, answers to probes, and its own count of polls.
    pub turns: u64,
    /// Whether a probe awaits its answer.
    pub is_probed: bool,
    /// How many requests, calls, socket messages and alarms it has been given.
    pub events: u64,
    pub in_flight: u32,
    /// What is allowed for its [`Buffers`](crate::Buffers).
    pub buffer_bytes: u64,
    pub objects: u32,
    /// How many requests it has been given that may work on after their response.
    pub lingering: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    Fine,
    /// It computes, and has shown no sign of its event loop. Ask for one.
    Probe,
    Stalled,
    OverCpu,
    OverMemory,
    Frozen,
}

#[derive(Default)]
pub(crate) struct Watchdog {
    last_tick: Sample,
    ticks: u32,
    frozen_ticks: u32,
    /// [`Sample::lingering`] as of the last two multiples of [`AFTERWORK_TICKS`], the earlier first.
    lingering: [u64; 2],
    since_event: Duration,
    /// The look at which the event loop was last found to have turned.
    at_turn: Sample,
    /// The CPU time at the first look that found a probe unanswered, and the most sharers since the turn.
    cpu_at_silence: Option<Duration>,
    most_sharers: u32,
}

impl Watchdog {
    /// Call it every [`TICK`].
    pub fn judge(&mut self, sample: Sample, limits: &Limits) -> Verdict {
        let last = std::mem::replace(&mut self.last_tick, sample);
        self.ticks = (self.ticks + 1) % AFTERWORK_TICKS;
        if self.ticks == 0 {
            self.lingering = [self.lingering[1], sample.lingering];
        }
        self.frozen_ticks = if sample.frozen { self.frozen_ticks + 1 } else { 0 };
        let news = |sample: Sample| (sample.started, sample.events, sample.in_flight);
        self.since_event = match sample.started && news(sample) == news(last) {
            true => (self.since_event + sample.cpu.saturating_sub(last.cpu)).saturating_sub(BUSY),
            false => Duration::ZERO,
        };

        let for_requests = u64::from(sample.in_flight) * REQUEST_BYTES + sample.buffer_bytes;
        if self.frozen_ticks >= FROZEN_TICKS {
            Verdict::Frozen
        } else if sample.memory_bytes > limits.memory_bytes + for_requests {
            Verdict::OverMemory
        } else if self.since_event > limits.cpu.max(STALL) * self.sharers(sample) {
            // A loop that yields keeps the event loop turning.
            Verdict::OverCpu
        } else {
            self.glance(sample, limits)
        }
    }

    /// Judges only computing that doesn't yield. It may be called at any time.
    pub fn glance(&mut self, sample: Sample, limits: &Limits) -> Verdict {
        if (sample.turns, sample.started) != (self.at_turn.turns, self.at_turn.started) {
            (self.at_turn, self.cpu_at_silence, self.most_sharers) = (sample, None, 0);
        }
        // A request whose client has left may still be computing.
        self.most_sharers = self.most_sharers.max(self.sharers(sample));
        let without_turn = sample.cpu.saturating_sub(self.at_turn.cpu);
        if !sample.started {
            return if without_turn > START_LIMIT { Verdict::OverCpu } else { Verdict::Fine };
        }
        // An object's WebSocket messages each have the limit, and we can't count those that wait.
        let is_over_short_limit = sample.is_probed && sample.objects == 0 && {
            let silent = sample.cpu.saturating_sub(*self.cpu_at_silence.get_or_insert(sample.cpu));
            silent > limits.cpu * self.most_sharers + LENIENCE
        };
        if is_over_short_limit || without_turn > limits.cpu.max(STALL) {
            Verdict::OverCpu
        } else if without_turn < BUSY {
            Verdict::Fine
        } else if without_turn > STALL {
            Verdict::Stalled
        } else {
            Verdict::Probe
        }
    }

    /// How many requests and objects may be using the process's CPU time.
    fn sharers(&self, sample: Sample) -> u32 {
        let lingering = u32::try_from(sample.lingering - self.lingering[0]).unwrap_or(u32::MAX);
        sample.in_flight.max(sample.objects).saturating_add(lingering).max(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMITS: Limits = Limits { cpu: Duration::from_secs(3), memory_bytes: 100 };

    /// The distinct verdicts in 25 s of ticks, up to the first fatal one.
    fn verdicts(change: impl Fn(&mut Sample)) -> Vec<Verdict> {
        let mut watchdog = Watchdog::default();
        let mut sample = Sample { started: true, in_flight: 1, ..Sample::default() };
        let mut seen = vec![watchdog.judge(sample, &LIMITS)];
        for _ in 0..125 {
            change(&mut sample);
            seen.push(watchdog.judge(sample, &LIMITS));
            if !matches!(seen.last(), Some(Verdict::Fine | Verdict::Probe | Verdict::Stalled)) {
                break;
            }
        }
        seen.dedup();
        seen
    }

    fn yielding(sample: &mut Sample, cpu: Duration) {
        (sample.cpu, sample.turns) = (sample.cpu + cpu, sample.turns + 1);
    }

    #[test]
    fn a_loop_is_probed_then_shunned_then_killed() {
        let expected = [Verdict::Fine, Verdict::Probe, Verdict::Stalled, Verdict::OverCpu];
        assert_eq!(verdicts(|sample| sample.cpu += TICK), expected);
    }

    #[test]
    fn memory_may_grow_with_open_sockets_but_no_faster() {
        let holding = |bytes: u64| {
            verdicts(|sample| (sample.in_flight, sample.memory_bytes) = (20_000, 20_000 * bytes))
        };
        assert_eq!(holding(90_000), [Verdict::Fine]);
        assert_eq!(holding(200_000), [Verdict::Fine, Verdict::OverMemory]);
    }

    #[test]
    fn a_loop_that_yields_is_killed() {
        assert_eq!(verdicts(|sample| yielding(sample, TICK)), [Verdict::Fine, Verdict::OverCpu]);
    }

    #[test]
    fn each_object_and_each_background_task_has_a_limit_of_its_own() {
        for (objects, lingering, last) in [
            (2, 0, Verdict::OverCpu),
            (10, 0, Verdict::Fine),
            (0, 2, Verdict::OverCpu),
            (0, 10, Verdict::Fine),
        ] {
            let seen = verdicts(|sample| {
                yielding(sample, TICK);
                (sample.in_flight, sample.objects, sample.lingering) = (0, objects, lingering);
            });
            assert_eq!(seen.last(), Some(&last), "{objects} objects, {lingering} tasks");
        }
    }

    #[test]
    fn a_trickle_never_adds_up() {
        let (mut watchdog, mut sample) = (Watchdog::default(), Sample { started: true, ..Sample::default() });
        for _ in 0..100_000 {
            yielding(&mut sample, BUSY);
            assert_eq!(watchdog.judge(sample, &LIMITS), Verdict::Fine);
        }
    }

    #[test]
    fn a_short_limit_counts_for_each_request_from_an_unanswered_probe() {
        let limits = Limits { cpu: Duration::from_millis(50), ..LIMITS };
        let killed_at_ms = |in_flight, is_probed| {
            let mut watchdog = Watchdog::default();
            (0..).step_by(20).find(|ms| {
                let cpu = Duration::from_millis(*ms);
                // The clients have left by the second look.
                let in_flight = if *ms == 0 { in_flight } else { 0 };
                let sample = Sample { started: true, cpu, is_probed, in_flight, ..Sample::default() };
                watchdog.glance(sample, &limits) == Verdict::OverCpu
            })
        };
        let killed = [killed_at_ms(1, true), killed_at_ms(10, true), killed_at_ms(1, false)];
        assert_eq!(killed, [Some(120), Some(560), Some(1020)]);
    }

    #[test]
    fn a_saturated_process_is_left_alone() {
        let serving = |sample: &mut Sample| {
            yielding(sample, TICK);
            sample.events += 1;
        };
        assert_eq!(verdicts(serving), [Verdict::Fine]);
    }

    #[test]
    fn time_without_cpu_is_no_offence() {
        assert_eq!(verdicts(|_| {}), [Verdict::Fine]);
    }

    #[test]
    fn only_a_lasting_freeze_counts() {
        assert_eq!(verdicts(|sample| sample.frozen = !sample.frozen), [Verdict::Fine]);
        assert_eq!(verdicts(|sample| sample.frozen = true), [Verdict::Fine, Verdict::Frozen]);
    }

    #[test]
    fn memory_has_a_ceiling() {
        let ceiling = LIMITS.memory_bytes + REQUEST_BYTES;
        assert_eq!(verdicts(|sample| sample.memory_bytes = ceiling), [Verdict::Fine]);
        assert_eq!(
            verdicts(|sample| sample.memory_bytes = ceiling + 1),
            [Verdict::Fine, Verdict::OverMemory]
        );
    }
}
