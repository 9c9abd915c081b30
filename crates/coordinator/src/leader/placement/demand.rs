//! What clients ask of each group, summed over the nodes that they enter at.
//!
//! A full owner's CPU shows only what it could serve, and a rising load's only what has come so far.

use std::{collections::BTreeMap, time::Duration};

use leasehold_control::demand::{Requests, SURGE, habit};
use leasehold_model::{GroupId, Incarnation, Tick};

/// So many requests a second may come or fail by chance.
const CHANCE: f32 = 50.0;
/// A group is taken to have answered this many more a second. A cold or swamped process answers
/// next to nothing, and each further request would seem to cost as much.
const BENEFIT_OF_DOUBT: f32 = 200.0;
/// A crowd that has made a queue this soon, and is this many times the usual, has shown little of itself. It is taken to rise by
/// as many times as much again. A mere doubling is not, since a whole region's load may do that.
const SUDDEN: (Duration, f32) = (Duration::from_millis(300), 4.0);

#[derive(Default)]
pub(super) struct Demand {
    /// Each node's last report.
    reports: BTreeMap<Incarnation, Vec<(GroupId, Requests)>>,
    totals: BTreeMap<GroupId, Total>,
}

/// Requests a second. Reports are added and taken off again for months, so these need the precision.
#[derive(Default)]
struct Total {
    asked: f64,
    answered: f64,
    usual: f64,
    at: Tick,
    /// When it was last asked for no more than about the usual.
    calm_at: Tick,
}

impl Demand {
    pub fn report(&mut self, now: Tick, node: Incarnation, rates: &[(GroupId, Requests)]) {
        for (group, _) in rates {
            let total = self.totals.entry(*group).or_default();
            if total.asked as f32 <= SURGE * total.usual as f32 + CHANCE {
                total.calm_at = now;
            }
        }
        let before = self.reports.insert(node, rates.to_vec());
        let taken_back = before.iter().flatten().map(|rate| (rate, -1.0));
        for ((group, rate), sign) in taken_back.chain(rates.iter().map(|rate| (rate, 1.0))) {
            let total = self.totals.entry(*group).or_default();
            let period = now - std::mem::replace(&mut total.at, now);
            total.usual += f64::from(habit(period)) * (total.asked - total.usual);
            // What a new leader first hears is no rise.
            total.add(*rate, sign, before.is_none());
        }
    }

    pub fn forget(&mut self, node: Incarnation) {
        for (group, rate) in self.reports.remove(&node).into_iter().flatten() {
            self.totals.entry(group).or_default().add(rate, -1.0, false);
        }
    }

    pub fn asked(&self, group: GroupId) -> f32 {
        self.totals.get(&group).map_or(0.0, |total| total.asked as f32)
    }

    /// By how many times a group's requests will grow, if they go on to rise by as much as they lately have. It is at most 2.
    pub fn rise(&self, group: GroupId) -> f32 {
        self.out_of_step(group).map_or(1.0, |total| (2.0 - total.usual / total.asked).clamp(1.0, 2.0) as f32)
    }

    /// The same for a crowd that has made a queue.
    pub fn rise_with_queue(&self, now: Tick, group: GroupId, rise: f32) -> f32 {
        let is_sudden = self.totals.get(&group).is_some_and(|total| {
            now < total.calm_at + SUDDEN.0 && total.asked as f32 > SUDDEN.1 * total.usual as f32
        });
        1.0 + (rise - 1.0) * if is_sudden { SUDDEN.1 } else { 1.0 }
    }

    /// By how many times its work will, if it is to answer everyone after such a rise.
    pub fn growth(&self, group: GroupId, rise: f32) -> f32 {
        self.out_of_step(group).map_or(1.0, |total| {
            ((rise * total.asked as f32 + BENEFIT_OF_DOUBT) / (total.answered as f32 + BENEFIT_OF_DOUBT))
                .max(1.0)
        })
    }

    /// A group's rates, if it is asked for far more than usual, or than it answers.
    fn out_of_step(&self, group: GroupId) -> Option<&Total> {
        self.totals
            .get(&group)
            .filter(|it| it.asked as f32 > SURGE * it.usual.min(it.answered) as f32 + CHANCE)
    }
}

impl Total {
    fn add(&mut self, rate: Requests, sign: f64, is_usual: bool) {
        let asked = sign * f64::from(rate.asked);
        self.asked += asked;
        self.answered += sign * f64::from(rate.answered);
        self.usual += if is_usual { asked } else { 0.0 };
    }
}
