//! Takes out the entry that a failed put was to replace. workerd takes any answer to a put for a success, so the put waits for this.

use std::time::Duration;

use axum::response::Response;
use http::{HeaderValue, Method, StatusCode};
use leasehold_member::Owner;
use leasehold_model::{Epoch, ObjectId, ShardId, TenantId};

use super::{Cache, PATIENCE, bodiless, path_of, unanswered};

/// Asks a node that is not the owner to take a delete there.
pub const PASS_ON: &str = "leasehold-pass-on";
/// Of each kind that goes on after its put has returned. Further ones are given up.
pub const MOST_UNFINISHED: u64 = 4096;
/// Longer than a failover. A stateless function must go on serving, whatever becomes of the entry.
const LONGEST_WAIT: Duration = Duration::from_secs(5);
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(1);

fn is_gone(answer: Option<Response>) -> bool {
    answer.is_some_and(|it| matches!(it.status(), StatusCode::OK | StatusCode::NOT_FOUND))
}

impl Cache {
    pub(super) async fn remove_surely(&self, tenant: TenantId, shard: ShardId, id: ObjectId) {
        let mut removal = Box::pin(self.clone().until_gone(tenant, shard, id));
        if self.node.env.timeout(LONGEST_WAIT, &mut removal).await.is_err()
            && let Some(share) = self.removals.take(tenant, 1)
        {
            leasehold_tasks::spawn(async move { (removal.await, drop(share)) });
        }
    }

    /// A node that is out of touch may have given its put to a former owner. It learns that later, so the put doesn't wait.
    pub(super) fn remove_from_heir(&self, tenant: TenantId, shard: ShardId, id: ObjectId, epoch: Epoch) {
        let member = &self.node.member;
        if member.is_caught_up() && member.epoch(shard) == epoch {
            return;
        }
        let (cache, Some(share)) = (self.clone(), self.unsure_puts.take(tenant, 1)) else { return };
        leasehold_tasks::spawn(async move {
            while !cache.node.member.is_caught_up() {
                cache.node.env.sleep(ASK_AGAIN_AFTER).await;
            }
            if cache.node.member.epoch(shard) != epoch {
                cache.until_gone(tenant, shard, id).await;
            }
            drop(share);
        });
    }

    /// A shard that has no owner has no entries. But a node that is out of touch doesn't know its own heir.
    async fn until_gone(self, tenant: TenantId, shard: ShardId, id: ObjectId) {
        while !self.node.member.is_caught_up() || self.node.member.owner(shard).is_some() {
            if is_gone(self.ask_owner(tenant, shard, id, bodiless("PURGE")).await)
                || is_gone(self.ask_through_another(shard, id).await)
            {
                return;
            }
            self.node.env.sleep(ASK_AGAIN_AFTER).await;
        }
    }

    async fn ask_through_another(&self, shard: ShardId, id: ObjectId) -> Option<Response> {
        let (member, env) = (&self.node.member, &self.node.env);
        let Owner::Remote { address: owner, .. } = member.owner(shard)? else { return None };
        let mut others = member.nodes();
        others.retain(|it| {
            ![&owner, member.address()].contains(&&it.address) && member.is_answering(&it.address)
        });
        let other = &others[env.random().checked_rem(others.len() as u64)? as usize];
        let mut request = bodiless("PURGE");
        *request.uri_mut() = path_of(shard, id);
        request.headers_mut().insert(PASS_ON, HeaderValue::from_static("1"));
        env.timeout(PATIENCE, self.node.peers.request(&other.address, request)).await.ok()?.ok()
    }

    /// A delete takes nothing from a tenant's share, so it names none.
    pub(super) async fn pass_on(&self, shard: ShardId, id: ObjectId) -> Response {
        let answer = self.ask_owner(TenantId([0; 16]), shard, id, bodiless("PURGE")).await;
        answer.unwrap_or_else(|| unanswered(&Method::DELETE))
    }
}
