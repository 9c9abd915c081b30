//! What functions did, kept in the bucket for some days so that their tenants can search it.
//!
//! A node gathers entries in memory, and each second sends them to their tenant's *keeper*, a node in its home region.
//! That puts all nodes' entries in one page every few seconds, so a tenant's files don't multiply with the nodes.
//! The sender holds on to them until they are saved, so a node's death loses only the last of its own.
//!
//! Nothing here is waited for by a request. Past each bound, entries are dropped and counted.

mod entry;
#[doc(hidden)]
pub mod fuzz;
mod gather;
mod keeper;
mod page;
mod ray;
mod search;
mod send;
mod sources;
mod sweep;

use std::sync::Arc;

use leasehold_bucket::{Bucket, Buckets};
use leasehold_member::Member;
use leasehold_model::{Env, Shares};
use leasehold_peer::Peers;

pub use crate::{
    entry::{Entry, Kind},
    ray::Ray,
    search::{Found, Query, Statuses},
    sources::Visit,
};
use crate::{gather::Gathered, keeper::Keeper, search::Searches, send::Outbox};

/// A ray tells its time only within 45 days.
pub const MOST_DAYS: u8 = 30;

pub struct Parts {
    pub env: Env,
    /// With a clock that is checked, to delete by.
    pub witnessed: Env,
    pub member: Member,
    pub peers: Peers,
    pub buckets: Buckets,
    /// This node's log bucket.
    pub bucket: Bucket,
    /// How long entries are kept. With 0, none are.
    pub days: u8,
}

pub struct Logbook {
    env: Env,
    witnessed: Env,
    member: Member,
    peers: Peers,
    buckets: Buckets,
    days: u8,
    gathered: Gathered,
    outbox: Outbox,
    keeper: Arc<Keeper>,
    searches: Searches,
    /// Searches in progress.
    search_places: Shares,
}

impl Logbook {
    pub fn start(Parts { env, witnessed, member, peers, buckets, bucket, days }: Parts) -> Arc<Self> {
        let (keeper, watched) = (Arc::new(Keeper::new(env.clone(), bucket)), member.clone());
        tokio::spawn(keeper.clone().save_forever(move |tenant| watched.catalog().has_deleted_tenant(tenant)));
        let logbook = Arc::new(Self {
            env,
            witnessed,
            member,
            peers,
            buckets,
            days,
            gathered: Gathered::default(),
            outbox: Outbox::default(),
            keeper,
            searches: Searches::default(),
            search_places: Shares::new(search::MOST_AT_ONCE),
        });
        tokio::spawn(logbook.clone().send_forever());
        tokio::spawn(logbook.clone().sweep_forever());
        logbook
    }

    /// For the peer port.
    pub fn peer_router(&self) -> axum::Router {
        self.keeper.router()
    }

    /// Each that a keeper may have used.
    fn all_buckets(&self) -> Vec<Bucket> {
        let control = self.buckets.control();
        let urls = self.member.log_buckets().into_iter().filter(|url| url != control.url());
        urls.filter_map(|url| self.buckets.open(&url).ok()).chain([control.clone()]).collect()
    }

    fn earliest_now_ms(&self) -> u64 {
        self.witnessed.at_earliest_ms(self.witnessed.wall_ms())
    }

    /// Entries from before this have expired.
    fn oldest_ms(&self) -> u64 {
        self.earliest_now_ms().saturating_sub(u64::from(self.days) * 24 * page::HOUR_MS)
    }
}

fn count_dropped(entries: u64) {
    metrics::counter!("leasehold_logbook_dropped_total").increment(entries);
}
