//! The lightest checked workload: one RPC a request, to an object that holds a number.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use super::{Workload, read, request_for, up_to, write_afresh, zipf};
use crate::balancer::Request;
use crate::history::{Breach, Call, Entry, Outcome, Seen};
use crate::session::{Due, ObjectNumber, Session};

#[derive(clap::Args)]
pub struct Counters {
    /// How many counters. With 0, requests touch no object
    #[arg(long, default_value_t = 1000)]
    pub objects: u64,
    /// The exponent of the Zipf distribution over counters; 0 is uniform
    #[arg(long, default_value_t = 0.99, value_parser = up_to::<10>)]
    skew: f64,
    /// The share of requests that write
    #[arg(long, default_value_t = 1.0, value_parser = up_to::<1>)]
    writes: f64,
    /// Write to each counter once, in turn
    #[arg(long)]
    once_each: bool,
    #[arg(skip)]
    next: AtomicU64,
}

impl Counters {
    /// Each counter's first request is a write, so that reads find something stored.
    pub fn zipf(objects: u64, skew: f64, writes: f64) -> Self {
        Self { objects, skew, writes, once_each: false, next: 0.into() }
    }

    pub fn once_each(objects: u64) -> Self {
        Self { once_each: true, ..Self::zipf(objects, 0.0, 1.0) }
    }

    pub fn stateless() -> Self {
        Self::zipf(0, 0.0, 0.0)
    }

    fn call(&self, session: &Session, object: ObjectNumber, write: bool) -> Request {
        request_for(
            session,
            object,
            format!("/counters/{}", self.name(session, object)),
            write.then(String::new),
        )
    }
}

/// The count is the version, and there is no other state.
fn seen(&count: &u64) -> Seen {
    Seen { version: count, part: 0, value: 0 }
}

impl Workload for Counters {
    async fn request(&self, session: &Arc<Session>, due: Due) {
        if self.objects == 0 {
            return session.stateless(due, zipf(session.hosts.len() as u64, self.skew) as usize).await;
        }
        let turn = self.next.fetch_add(1, Relaxed);
        let first = turn < self.objects;
        let object = if first { turn } else { zipf(self.objects, self.skew) };
        if first || !self.once_each && rand::random_bool(self.writes) {
            write_afresh(session, due, object, |_| self.call(session, object, true), seen).await;
        } else {
            read(session, due, object, || self.call(session, object, false), seen).await;
        }
    }

    fn is_done(&self) -> bool {
        self.once_each && self.next.load(Relaxed) >= self.objects
    }

    /// A counter keeps no ledger. Its final count says how long one would be, confirmed writes fill their
    /// places, and writes in doubt must account for the rest.
    async fn ledger(
        &self,
        session: &Session,
        object: ObjectNumber,
        calls: &mut Vec<Call>,
    ) -> anyhow::Result<Vec<Entry>> {
        let count: usize = session.audit(&self.call(session, object, false)).await?;
        let writes = calls.iter().filter(|call| call.outcome.is_write()).count();
        if count > writes {
            session.report(
                Breach::RepeatedWrite,
                self.name(session, object),
                format!("{writes} writes made {count}"),
            );
        }
        let mut ledger = vec![Entry { key: None, sets: Vec::new() }; count.min(writes)];
        for call in calls {
            if let Outcome::Wrote(key, seen) = call.outcome
                && let Some(entry) = ledger.get_mut((seen.version as usize).wrapping_sub(1))
            {
                entry.key = Some(key);
            }
        }
        Ok(ledger)
    }
}
