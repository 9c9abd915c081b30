//! In which order a request's sites are asked, and what may be asked of each.
//!
//! A site is *obliged* to start the function only once all better ones have proved unable. Before that it can be asked for a [`Favour`].

use std::time::Duration;

use leasehold_model::Delay;
use serde::{Deserialize, Serialize};

use super::delays::Lag;

/// Any machine stalls now and then. A shorter lag moves requests only to processes that are already running.
const WORTH_A_START: Duration = Duration::from_millis(500);

/// The terms on which a node takes a request that could run at a better-ranked one. It never does while it is crowded.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Favour {
    /// It declines unless its own delay is less.
    pub under_ms: u64,
    /// Whether it should start the function, if it has cores and memory to spare.
    pub may_start: bool,
}

impl Favour {
    pub const IF_WARM: Self = Self { under_ms: u64::MAX, may_start: false };
    pub const IF_IDLE: Self = Self { under_ms: u64::MAX, may_start: true };
}

/// What a node knows of itself when it is asked for a favour.
pub(super) struct Means {
    pub delay: Delay,
    pub is_busy: bool,
    pub is_crowded: bool,
    pub is_warm: bool,
    pub is_starting: bool,
    /// It has the memory for one, and is starting no other.
    pub can_spare_a_start: bool,
}

impl Favour {
    pub fn is_within(self, means: &Means) -> bool {
        // A node that is nearly full has many moments of calm, and no cores for a start. journal/the-lower-peak.md has the trace.
        let is_nearly_full = means.is_busy && means.delay.is_high;
        let is_idle = means.can_spare_a_start && means.delay.wait() < Delay::TARGET && !is_nearly_full;
        !means.is_crowded
            && means.delay.wait() < Duration::from_millis(self.under_ms)
            && (means.is_warm || self.may_start && (means.is_starting || is_idle))
    }
}

/// `sites` has the best first. If that lags, the others that don't are asked before it.
pub(super) fn arrange<S: Clone>(
    sites: Vec<S>,
    lag_of: impl Fn(&S) -> Option<Lag>,
    does_favours: impl Fn(&S) -> bool,
) -> Vec<(S, Option<Favour>)> {
    let mut stops = Vec::new();
    if let Some(Lag { wait, lasted }) = sites.first().and_then(&lag_of) {
        let favour = Favour { under_ms: wait.as_millis() as u64 / 2, may_start: lasted >= WORTH_A_START };
        let spares = sites[1..].iter().filter(|site| does_favours(site) && lag_of(site).is_none());
        stops.extend(spares.map(|site| (site.clone(), Some(favour))));
    }
    stops.extend(sites.into_iter().map(|site| (site, None)));
    stops
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Capitals lag, and `o` is of an older release. A favour is `?`, or `+` if it may start.
    fn order(sites: &str, lasted_ms: u64) -> String {
        let lag = Lag { wait: Duration::from_millis(30), lasted: Duration::from_millis(lasted_ms) };
        let stops = arrange(sites.chars().collect(), |it| it.is_uppercase().then_some(lag), |it| *it != 'o');
        let mark = |favour: Option<Favour>| favour.map_or("", |it| if it.may_start { "+" } else { "?" });
        stops.into_iter().map(|(site, favour)| format!("{site}{}", mark(favour))).collect()
    }

    #[test]
    fn only_a_lag_that_lasts_has_another_node_start_the_function() {
        assert_eq!([order("aBc", 900), order("Abc", 100), order("Abc", 900)], ["aBc", "b?c?Abc", "b+c+Abc"]);
        assert_eq!([order("ABc", 900), order("AoC", 900), order("", 0)], ["c+ABc", "AoC", ""]);
    }

    #[test]
    fn a_favour_is_done_only_by_a_node_that_is_better_off() {
        let delay = Delay { micros: 2000, is_high: false };
        let idle = || Means {
            delay,
            is_busy: false,
            is_crowded: false,
            is_warm: false,
            is_starting: false,
            can_spare_a_start: true,
        };
        let all = [
            idle(),
            Means { can_spare_a_start: false, ..idle() },
            Means { can_spare_a_start: false, is_starting: true, ..idle() },
            Means { can_spare_a_start: false, is_warm: true, ..idle() },
            Means { is_warm: true, is_crowded: true, ..idle() },
            Means { is_warm: true, delay: Delay { micros: 20_000, is_high: true }, ..idle() },
        ];
        let done = |favour: Favour| all.each_ref().map(|means| u8::from(favour.is_within(means)));
        assert_eq!(done(Favour { under_ms: 15, may_start: true }), [1, 0, 1, 1, 0, 0]);
        assert_eq!(done(Favour::IF_WARM), [0, 0, 0, 1, 0, 1]);
    }

    #[test]
    fn a_node_that_is_nearly_full_starts_nothing_in_a_moment_of_calm() {
        let does_it = |(millis, is_high, is_busy, is_warm): (u32, _, _, _)| {
            let delay = Delay { micros: millis * 1000, is_high };
            let (is_crowded, is_starting, can_spare_a_start) = (false, false, true);
            let means = Means { delay, is_busy, is_crowded, is_warm, is_starting, can_spare_a_start };
            Favour::IF_IDLE.is_within(&means)
        };
        assert!(!does_it((4, true, true, false)));
        assert!(!does_it((12, true, false, false)));
        assert!(does_it((4, true, true, true)), "it has the process");
        assert!(does_it((4, true, false, false)), "its machine is only uneven");
        assert!(does_it((4, false, true, false)), "it keeps up");
    }
}
