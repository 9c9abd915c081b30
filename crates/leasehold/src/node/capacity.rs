//! How many cores' work this node could do, if it had that much.
//!
//! A host takes time only from a processor that has work. So a robbed machine that is given little loses little, and looks
//! as if it had room. What lasts is the *share* that it loses of the time it asks for. journal/uneven-machines.md has the readings.

use std::time::Duration;

use leasehold_control::demand::habit;

use super::processors::Shares;

/// The most of a node's cores that count as taken by other programs. A node that loses more shows it in its delay.
const MOST_TAKEN: f32 = 0.35;
/// How much one reading of those counts.
const SMOOTHING: f32 = 0.3;
/// A machine that asks for much less of its processors' time says little of its host.
const TELLING: f32 = 0.05;
const MOST_STOLEN: f32 = 0.75;

pub struct Capacity {
    cores: f32,
    /// By the kernel's networking and other programs.
    taken: f32,
    usually_working: f32,
    usually_stolen: f32,
}

impl Capacity {
    pub fn of(cores: f32) -> Self {
        Self { cores, taken: 0.0, usually_working: 0.0, usually_stolen: 0.0 }
    }

    /// `used` is the cores that the node and its processes kept busy in that period.
    pub fn after(&mut self, period: Duration, shares: Shares, used: f32) -> f32 {
        let others = shares.processors * shares.working - used;
        self.taken += SMOOTHING * (others.max(0.0).min(MOST_TAKEN * self.cores) - self.taken);
        self.usually_working += habit(period) * (shares.working - self.usually_working);
        self.usually_stolen += habit(period) * (shares.stolen - self.usually_stolen);
        let stolen = self.usually_stolen / (self.usually_stolen + self.usually_working + TELLING);
        let given = self.cores * (1.0 - stolen.min(MOST_STOLEN));
        given - self.taken.min(MOST_TAKEN * given)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of four, in tenths, after so many seconds of the same.
    fn cores(seconds: usize, working: f32, stolen: f32, used: f32) -> f32 {
        let (mut capacity, shares) = (Capacity::of(4.0), Shares { processors: 4.0, working, stolen });
        let readings = (0..seconds).map(|_| capacity.after(Duration::from_secs(1), shares, used));
        (10.0 * readings.fold(0.0, |_, last| last)).round()
    }

    #[test]
    fn a_robbed_machine_is_as_small_with_little_work_as_with_much() {
        assert_eq!([cores(30, 0.45, 0.45, 1.8), cores(30, 0.15, 0.15, 0.6)], [21.0, 23.0]);
        assert_eq!(cores(30, 0.002, 0.002, 0.008), 39.0, "it is idle");
    }

    #[test]
    fn other_programs_leave_most_of_what_the_host_gives() {
        assert_eq!([cores(30, 0.5, 0.0, 1.0), cores(30, 1.0, 0.0, 1.0)], [30.0, 26.0]);
        assert_eq!(cores(30, 0.1, 0.9, 0.0), 7.0);
    }
}
