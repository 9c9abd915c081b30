//! What a writer has learnt about its store: when a put is late, and how far apart puts should be.
//!
//! One slow put holds up every slot after it, so a late one is sent again beside itself. That adds
//! load just when the store may have too much, so such copies are rationed. A store that is slow, or
//! refuses puts, gets fewer and larger ones.
//!
//! A store that is far has room for several puts at once, and one that is short of CPU or disks has not. They differ in
//! whether a put that is sent beside others takes longer than one that is sent alone.

use std::time::Duration;

use leasehold_model::Tick;

use super::samples::Samples;

const LONE_SAMPLES: u32 = 16;
/// So many puts are in flight at a store that has room.
const MOST_AT_ONCE: f64 = 4.0;
/// With fewer timed puts than this, none counts as late.
const FEWEST_SAMPLES: usize = 10;
/// Timers and schedulers are no more exact than this.
const SOONEST_COPY: Duration = Duration::from_millis(5);
/// Each put earns one credit, and an early copy costs this many.
const COPY_COST: u32 = 10;
const MOST_CREDIT: u32 = 8 * COPY_COST;
/// Kept for puts that are very late. A tenth of all puts pass the p90, and would use up everything.
const RESERVE: u32 = 3 * COPY_COST;
const QUICK_PUT: Duration = Duration::from_millis(100);
const FIRST_GAP: Duration = Duration::from_millis(10);
pub(super) const LONGEST_GAP: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Pace {
    puts: Samples<64>,
    /// A moving average of the puts that had the log to themselves.
    lone_put: Option<Duration>,
    credit: u32,
    /// No put is late before this, if it is longer than [`SOONEST_COPY`].
    pub harmless_delay: Duration,
    /// The gap that refusals have forced, and when it last grew.
    forced_gap: Duration,
    grown_at: Tick,
}

impl Pace {
    pub fn answered(&mut self, took: Duration, was_alone: bool) {
        if was_alone {
            self.lone_put =
                Some(self.lone_put.map_or(took, |usual| (usual * (LONE_SAMPLES - 1) + took) / LONE_SAMPLES));
        }
        self.puts.push(took);
    }

    pub fn saved(&mut self) {
        self.credit = (self.credit + 1).min(MOST_CREDIT);
        self.forced_gap =
            if self.forced_gap > FIRST_GAP / 2 { self.forced_gap * 24 / 25 } else { Duration::ZERO };
    }

    /// Only a slot that was first sent at the present pace counts against it, so an outage counts once.
    pub fn refused(&mut self, first_sent: Tick, now: Tick) {
        if first_sent > self.grown_at {
            (self.forced_gap, self.grown_at) = ((self.forced_gap * 3 / 2).clamp(FIRST_GAP, LONGEST_GAP), now);
        }
    }

    pub fn median(&self) -> Duration {
        self.puts.median
    }

    pub fn is_quick(&self) -> bool {
        self.puts.count() >= FEWEST_SAMPLES && self.puts.median < QUICK_PUT
    }

    /// A quarter of a put's time adds little to it. Once puts take twice as long as a lone one, they go one at a time.
    pub fn gap(&self) -> Duration {
        let put = self.puts.at_best();
        let crowding =
            self.lone_put.filter(|lone| *lone < put).map_or(1.0, |lone| put.div_duration_f64(lone));
        let share = (crowding.powi(leasehold_model::knob!("CROWD", 2) as i32) / f64::from(leasehold_model::knob!("PUTS", 4))).min(1.0);
        self.forced_gap.max(put.mul_f64(share)).min(LONGEST_GAP)
    }

    pub fn late_after(&self) -> Option<Duration> {
        let soonest = SOONEST_COPY.max(self.harmless_delay);
        (self.puts.count() >= FEWEST_SAMPLES)
            .then(|| self.puts.p90.max(self.puts.median * 5 / 4).max(soonest))
    }

    /// Whether an early copy may be sent, in which case it is paid for.
    pub fn allows_copy(&mut self, is_very_late: bool) -> bool {
        let allows =
            self.forced_gap <= FIRST_GAP && self.credit >= COPY_COST + if is_very_late { 0 } else { RESERVE };
        self.credit -= if allows { COPY_COST } else { 0 };
        allows
    }
}
