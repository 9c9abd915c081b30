//! Lets a node answer matches of a hot entry from a copy, which its owner lends it for a moment.
//!
//! No message takes a copy back. A change waits until the entry's loans are over, and so does a match of what it put:
//!
//! ```text
//! reader   asks ├──── answers from its copy ────┤
//! owner       lends     a delete takes it out ······┤ the delete returns
//! ```
//!
//! A loan counts from when it was asked for, so a slow answer or a pause can only shorten it. An heir doesn't know
//! what the last owner lent, so it changes nothing for the time of one.

use std::{sync::Arc, time::Duration};

use axum::{extract::Request, response::Response};
use http::{HeaderValue, Method};
use leasehold_member::{Epochs, Owner};
use leasehold_model::{Env, Epoch, FairLru, Format, ObjectId, ShardId, TenantId, Tick};
use parking_lot::Mutex;

use super::{
    Cache, PATIENCE, outlasting,
    store::{Entry, IN_MEMORY_BYTES},
};
use crate::wire;

/// A longer one would save little more, and changes of a hot entry would wait longer.
pub(super) const LOAN: Duration = Duration::from_millis(50);
/// On a match, asks for a loan. On its answer, the loan's length in microseconds.
pub(super) const LENT: &str = "leasehold-lent";
const BUDGET_BYTES: usize = 32 << 20;

#[derive(Clone)]
struct Seen {
    /// When the owner was last asked.
    asked: Tick,
    copy: Option<(Arc<Entry>, Tick)>,
}

pub(super) struct Copies {
    seen: FairLru<ObjectId, Seen>,
    /// The shards' epochs at some time, and that time.
    epochs: Mutex<Option<(Epochs, Tick)>>,
}

impl Copies {
    pub fn new() -> Self {
        Self { seen: FairLru::new(BUDGET_BYTES), epochs: Mutex::default() }
    }

    /// A hot entry is soon borrowed again.
    pub fn clear(&self) {
        self.seen.retain(|_| false);
    }
}

impl Cache {
    /// As [`Self::ask_owner`], for any request.
    pub(super) async fn ask_nearest(
        &self,
        tenant: TenantId,
        shard: ShardId,
        id: ObjectId,
        mut request: Request,
    ) -> Option<Response> {
        let (member, seen) = (&self.node.member, &self.copies.seen);
        request.headers_mut().remove(LENT);
        if request.method() != Method::GET || !matches!(member.owner(shard), Some(Owner::Remote { .. })) {
            return self.ask_owner(tenant, shard, id, request).await;
        }
        let (asked, last) = (self.node.env.lease_now(), seen.get(tenant, &id));
        let copy = last.as_ref().and_then(|last| last.copy.as_ref()).filter(|(_, end)| asked < *end);
        if let Some((copy, _)) = copy {
            metrics::counter!("leasehold_cache_matches_from_copies_total").increment(1);
            return copy.answer(&request.into_parts().0.headers).await;
        }
        seen.update(tenant, id, |_| Some((Seen { asked, copy: None }, 0)));
        // An heir of an earlier release would not wait for loans.
        if last.is_none_or(|last| asked - last.asked > 2 * LOAN) || member.format() < Format::V0_6 {
            return self.ask_owner(tenant, shard, id, request).await;
        }
        let headers = request.headers().clone();
        request.headers_mut().insert(LENT, HeaderValue::from_static("wanted"));
        let mut answer = self.ask_owner(tenant, shard, id, request).await?;
        let Some(micros) = wire::header(answer.headers(), LENT).and_then(|it| it.parse().ok()) else {
            return Some(answer);
        };
        answer.headers_mut().remove(LENT);
        let (head, body) = answer.into_parts();
        let body =
            self.node.env.timeout(PATIENCE, axum::body::to_bytes(body, IN_MEMORY_BYTES)).await.ok()?.ok()?;
        let (copy, weight) = Entry::copy(tenant, &headers, &head, &body);
        let end = asked + LOAN.min(Duration::from_micros(micros));
        seen.update(tenant, id, |_| Some((Seen { asked, copy: Some((copy.into(), end)) }, weight)));
        Some(Response::from_parts(head, body.into()))
    }

    /// For the shard's owner at `epoch`, before it changes an entry.
    pub(super) async fn outlast_earlier_owners(&self, shard: ShardId, epoch: Epoch) {
        let env = &self.node.env;
        let since = {
            let mut known = self.copies.epochs.lock();
            known.take_if(|(epochs, _)| epochs.of(shard) < epoch);
            known.get_or_insert_with(|| (self.node.member.epochs(), env.now())).1
        };
        wait_until(env, since + outlasting(LOAN)).await;
    }
}

/// A timer for a time that has passed would still take up to a millisecond.
pub(super) async fn wait_until(env: &Env, time: Tick) {
    if env.now() < time {
        env.sleep_until(time).await;
    }
}
