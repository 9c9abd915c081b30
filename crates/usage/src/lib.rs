//! What each tenant uses in each hour, and whether it is over its storage quota.
//!
//! Requests only add to a [`Tally`](leasehold_model::Tally) in memory. A fault can lose counts, but none is counted twice.
//!
//! | Module | What happens |
//! | --- | --- |
//! | `writer` | Each node keeps putting its *slip* of the hour's totals so far |
//! | `ledger` | One node of each bucket sums an old hour's slips. A reader takes those sums, and the slips that they lack |
//! | `report` | The API |
//! | `room` | Whether announced sales fit their regions, at what their tenants' requests have cost |
//! | `sizes`, `folders` | What a group's objects hold, and what large values and assets do |
//! | `quota` | One node for each group adds those up, and tells the catalog who is over the quota |

mod folders;
#[doc(hidden)]
pub mod fuzz;
mod ledger;
#[cfg(test)]
mod measure;
mod quota;
mod report;
mod room;
mod sizes;
mod slip;
#[cfg(test)]
mod tests;
mod times;
mod writer;

use std::{sync::Arc, time::Duration};

use leasehold_bucket::{Bucket, Buckets};
use leasehold_member::Member;
use leasehold_model::{Env, Format, Shares, Tally};
use leasehold_peer::Peers;

use crate::{
    ledger::Ledger,
    times::{CLOSE_EVERY, HOUR_MS, LAST_PATIENCE, SAVE_EVERY},
    writer::Writer,
};
pub use crate::{
    report::{Period, Query, Report, Row},
    room::Room,
    slip::Use,
};

pub struct Usage {
    env: Env,
    member: Member,
    peers: Peers,
    buckets: Buckets,
    ledger: Ledger,
    writer: Writer,
    sizes: sizes::Known,
    folders: folders::Known,
    /// Reports in progress.
    reports: Shares,
}

impl Usage {
    /// `env` must have a clock that is checked, since old hours are deleted by it. `bucket` is this node's log bucket.
    pub fn start(env: Env, member: Member, peers: Peers, buckets: Buckets, bucket: Bucket) -> Arc<Self> {
        let ledger = Ledger { env: env.clone(), bucket };
        let (writer, reports) = (Writer::new(ledger.clone()), Shares::new(report::MOST_AT_ONCE));
        let (sizes, folders) = Default::default();
        let usage = Arc::new(Self { env, member, peers, buckets, ledger, writer, sizes, folders, reports });
        usage.env.spawn(usage.clone().turn_hours_forever());
        usage.env.spawn(usage.clone().save_forever());
        usage.env.spawn(usage.clone().close_forever());
        usage.env.spawn(usage.clone().measure_forever());
        usage
    }

    /// Saves what this node has counted, unless the store is slow.
    pub async fn flush(&self) {
        _ = self.env.timeout(LAST_PATIENCE, self.save()).await;
    }

    fn is_kept(&self) -> bool {
        self.member.format() >= Format::V0_6
    }

    fn gather(&self) {
        let catalog = self.member.catalog();
        // The node's checks of itself run as a tenant that there has never been.
        let is_counted =
            |id| self.is_kept() && (catalog.tenant(id).is_some() || catalog.has_deleted_tenant(id));
        let taken = Tally::take_all().into_iter().filter(|(id, _)| is_counted(*id)).map(|(id, counts)| {
            let tenant = catalog.tenant(id).map(|it| it.name.clone()).unwrap_or_default();
            (id, Use { tenant, counts, ..Use::default() })
        });
        self.writer.add(taken);
        self.writer.turn_to(self.env.wall_ms() / HOUR_MS);
    }

    async fn save(&self) {
        self.gather();
        if let Err(error) = self.writer.save().await {
            tracing::debug!(%error, "usage is not saved yet");
        }
    }

    async fn save_forever(self: Arc<Self>) {
        loop {
            self.env.sleep(SAVE_EVERY).await;
            self.save().await;
        }
    }

    /// Apart from the saves, so that a slow store moves no count to another hour.
    async fn turn_hours_forever(self: Arc<Self>) {
        loop {
            self.env
                .sleep(Duration::from_millis(HOUR_MS - self.env.wall_ms() % HOUR_MS).min(SAVE_EVERY))
                .await;
            self.gather();
        }
    }

    async fn close_forever(self: Arc<Self>) {
        loop {
            self.env.sleep(self.env.jitter(CLOSE_EVERY)).await;
            let first =
                self.member.nodes().into_iter().find(|it| it.log_bucket == self.member.config().log_bucket);
            let is_first = first.is_some_and(|it| it.address == *self.member.address());
            let hour = self.env.at_earliest_ms(self.env.wall_ms()) / HOUR_MS;
            if is_first
                && self.is_kept()
                && let Err(error) = self.ledger.tidy(hour).await
            {
                tracing::warn!(%error, "the summing of old hours' usage is put off");
            }
        }
    }
}
