//! Counts the requests that enter at this node, by group, so that the leader knows what a full owner can't show.

use std::{collections::BTreeMap, time::Duration};

use leasehold_control::{
    demand::{Requests, SURGE, habit},
    watch::{until, update},
};
use leasehold_model::{GroupId, Tick};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::{Member, Shared};

/// How often a node reports while a crowd is arriving.
const QUICK_REPORT: Duration = Duration::from_millis(250);
/// Fewer unexpected requests than this may be chance, or one page's parts.
const CROWD: f32 = 16.0;
/// A group with fewer requests a second is forgotten.
const TRICKLE: f32 = 0.5;

#[derive(Default)]
pub(super) struct Arrivals {
    counts: Mutex<Counts>,
    has_crowd: watch::Sender<bool>,
}

#[derive(Default)]
struct Counts {
    since: Tick,
    groups: BTreeMap<GroupId, Count>,
}

#[derive(Default)]
struct Count {
    asked: u64,
    answered: u64,
    usual_rate: f32,
}

impl Member {
    /// Counts a client's request to one of a group's functions.
    pub fn count_request(&self, group: GroupId) {
        let Arrivals { counts, has_crowd } = &self.shared.arrivals;
        let Counts { since, groups } = &mut *counts.lock();
        let period = (self.shared.env.now() - *since).max(QUICK_REPORT);
        let count = groups.entry(group).or_default();
        count.asked += 1;
        if count.asked as f32 > CROWD + SURGE * count.usual_rate * period.as_secs_f32() {
            update(has_crowd, true);
        }
    }

    /// Counts the answer to such a request, if its client has no cause to ask again.
    pub fn count_answer(&self, group: GroupId) {
        self.shared.arrivals.counts.lock().groups.entry(group).or_default().answered += 1;
    }
}

impl Shared {
    /// Ends when the next report should not wait for its usual time.
    pub(super) async fn until_crowd_is_news(&self) {
        until(&self.arrivals.has_crowd, |has_crowd| *has_crowd).await;
        let since = self.arrivals.counts.lock().since;
        self.env.sleep(QUICK_REPORT.saturating_sub(self.env.now() - since)).await;
    }

    /// The rates since this was last called.
    pub(super) fn take_requests(&self) -> Vec<(GroupId, Requests)> {
        let (now, Counts { since, groups }) = (self.env.now(), &mut *self.arrivals.counts.lock());
        let period = (now - std::mem::replace(since, now)).max(QUICK_REPORT);
        update(&self.arrivals.has_crowd, false);
        let mut rates = Vec::new();
        groups.retain(|group, count| {
            let rate = |count: &mut u64| std::mem::take(count) as f32 / period.as_secs_f32();
            let (asked, answered) = (rate(&mut count.asked), rate(&mut count.answered));
            rates.extend((asked + answered > 0.0).then_some((*group, Requests { asked, answered })));
            count.usual_rate += habit(period) * (asked - count.usual_rate);
            count.usual_rate > TRICKLE
        });
        rates
    }
}
