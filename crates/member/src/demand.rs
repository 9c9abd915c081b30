//! Counts the requests that enter at this node, by group, so that the leader knows what a full owner can't show.
//! It also says when a report can't wait for its usual time: a crowd is arriving, or a queue has formed.

use std::{collections::BTreeMap, time::Duration};

use leasehold_control::{
    demand::{Requests, STANDING, SURGE, habit},
    watch::{until, update},
};
use leasehold_model::{Delay, GroupId, Tick};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::{Member, Shared, Workload};

/// How often a node reports while a crowd is arriving. One that outgrows even the last report waits only [`STANDING`].
const QUICK_REPORT: Duration = Duration::from_millis(250);
/// Fewer unexpected requests than this may be chance.
const CROWD: f32 = 5.0;
/// A group with fewer requests a second is forgotten.
const TRICKLE: f32 = 0.5;

#[derive(Default)]
pub(super) struct Arrivals {
    counts: Mutex<Counts>,
    /// How long after the last report the next is due, if there is a crowd.
    haste: watch::Sender<Option<Duration>>,
}

#[derive(Default)]
struct Counts {
    since: Tick,
    groups: BTreeMap<GroupId, Count>,
    /// The longest waits in the last two reports.
    waits: [Duration; 2],
}

#[derive(Default)]
struct Count {
    asked: u64,
    answered: u64,
    usual_rate: f32,
    last_rate: f32,
    /// When the first of them came.
    first_at: Tick,
    is_crowd: bool,
}

impl Member {
    /// Counts a client's request to one of a group's functions.
    pub fn count_request(&self, group: GroupId) {
        let Arrivals { counts, haste } = &self.shared.arrivals;
        let Counts { since, groups, .. } = &mut *counts.lock();
        let (now, count) = (self.shared.env.now(), groups.entry(group).or_default());
        count.first_at = if count.asked == 0 { now } else { count.first_at };
        count.asked += 1;
        let is_over = |rate: f32, least: Duration| {
            count.asked as f32 > CROWD + SURGE * rate * (now - *since).max(least).as_secs_f32()
        };
        let has_outgrown = is_over(count.usual_rate.max(count.last_rate), STANDING);
        if has_outgrown || is_over(count.usual_rate, QUICK_REPORT) {
            count.is_crowd = true;
            let gap = if has_outgrown { STANDING } else { haste.borrow().unwrap_or(QUICK_REPORT) };
            update(haste, Some(gap));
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
        let (haste, since) = (&self.arrivals.haste, self.arrivals.counts.lock().since);
        until(haste, Option::is_some).await;
        self.env.sleep_until(since + STANDING).await;
        let has_outgrown = until(haste, |gap| *gap == Some(STANDING));
        _ = self.env.timeout(since + QUICK_REPORT - self.env.now(), has_outgrown).await;
    }

    /// A wait that has doubled is reported at once, and again if it has [stood](STANDING). The second report is of
    /// the time with the queue alone.
    pub(super) async fn until_queue_is_news(&self, workload: &dyn Workload) {
        let Counts { since, waits: [older, last], .. } = *self.arrivals.counts.lock();
        let bar = Delay::TARGET.max(2 * older.min(last));
        workload.until_objects_wait(bar).await;
        self.env.sleep_until(since + STANDING).await;
    }

    /// Such a node reports with every renewal.
    pub(super) fn has_told_of_queue(&self) -> bool {
        self.arrivals.counts.lock().waits[1] > Delay::TARGET
    }

    /// The rates since this was last called, for a report that has this wait.
    pub(super) fn take_requests(&self, wait: Duration) -> Vec<(GroupId, Requests)> {
        let (now, Counts { since, groups, waits }) = (self.env.now(), &mut *self.arrivals.counts.lock());
        let period = (now - std::mem::replace(since, now)).max(STANDING);
        *waits = [waits[1], wait];
        update(&self.arrivals.haste, None);
        let mut rates = Vec::new();
        groups.retain(|group, count| {
            count.usual_rate +=
                habit(period) * (count.asked as f32 / period.as_secs_f32() - count.usual_rate);
            // A crowd's rate leaves out the calm before it.
            let is_crowd = std::mem::take(&mut count.is_crowd);
            let span =
                |asked: f32| (now - count.first_at).mul_f32(asked / (asked - 1.0)).clamp(STANDING, period);
            let period = if is_crowd { span(count.asked as f32) } else { period };
            let rate = |count: &mut u64| std::mem::take(count) as f32 / period.as_secs_f32();
            let (asked, answered) = (rate(&mut count.asked), rate(&mut count.answered));
            rates.extend((asked + answered > 0.0).then_some((*group, Requests { asked, answered })));
            count.last_rate = asked;
            count.usual_rate > TRICKLE
        });
        rates
    }
}
