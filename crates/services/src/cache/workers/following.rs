//! What a node knows of a function's purges, and whether that is all of them.
//!
//! A loan counts from when it was asked for, so a slow answer or a pause can only shorten it. A recall may overtake the answer
//! that it voids, so it voids whatever was asked for before it came.

use std::{sync::Arc, time::Duration};

use axum::Router;
use leasehold_model::{FunctionId, TenantId, pause_point};
use leasehold_native::NativeNode;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::{
    Micros, Scope, UNSURE_PACE, WorkersCache, micros,
    purges::{Purges, Stamp},
    register::{Errand, LOAN},
};
use crate::cache::PATIENCE;

pub(super) const RECALL: &str = "cache.recall";
/// A loan is renewed when so much of it is left, and requests wait for a renewal no longer than this.
const MARGIN: Duration = LOAN.checked_div(2).unwrap();

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Recall {
    pub tenant: TenantId,
    pub function: FunctionId,
}

#[derive(Default)]
pub(super) struct Following(watch::Sender<State>);

#[derive(Default)]
struct State {
    /// With when they were asked for.
    heard: Option<(Arc<Purges>, Micros)>,
    recalled: Option<Micros>,
    is_asking: bool,
    /// When the first question was sent that has had no answer since.
    unanswered: Option<Micros>,
}

impl State {
    /// With when their loan ends.
    fn purges_until(&self, arrived: Micros) -> Option<(Arc<Purges>, Micros)> {
        let (purges, asked) = self.heard.as_ref()?;
        let end = asked + micros(LOAN);
        let is_lent = arrived < end && self.recalled.is_none_or(|recalled| recalled < *asked);
        (is_lent || arrived < *asked).then(|| (purges.clone(), end))
    }
}

impl Following {
    pub fn stamp(&self) -> Stamp {
        self.0.borrow().heard.as_ref().map(|(purges, _)| purges.end()).unwrap_or_default()
    }
}

impl WorkersCache {
    pub(super) fn following(&self, scope: &Scope) -> Arc<Following> {
        self.followed.get_or_insert(scope.tenant, &scope.function, Arc::default, 0)
    }

    /// All that had returned when a request arrived. `None` if the register doesn't answer.
    pub(super) async fn purges_until(
        &self,
        arrived: Micros,
        scope: &Scope,
        following: &Arc<Following>,
    ) -> Option<Arc<Purges>> {
        let known = following.0.borrow().purges_until(arrived);
        if let Some((purges, end)) = known {
            if end - arrived < micros(MARGIN) {
                self.renew(scope, following);
            }
            return Some(purges);
        }
        Box::pin(self.wait_for_purges(arrived, scope, following)).await
    }

    async fn wait_for_purges(
        &self,
        arrived: Micros,
        scope: &Scope,
        following: &Arc<Following>,
    ) -> Option<Arc<Purges>> {
        let mut state = following.0.subscribe();
        loop {
            if let Some((purges, _)) = state.borrow_and_update().purges_until(arrived) {
                return Some(purges);
            }
            self.renew(scope, following);
            let Some(since) = state.borrow().unanswered else { continue };
            let left = u64::try_from(since + micros(MARGIN) - self.now()).ok()?;
            tokio::time::timeout(Duration::from_micros(left), state.changed()).await.ok()?.ok()?;
        }
    }

    fn renew(&self, scope: &Scope, following: &Arc<Following>) {
        let mut is_first = false;
        // It wakes nobody.
        following.0.send_if_modified(|state| {
            is_first = !std::mem::replace(&mut state.is_asking, true);
            state.unanswered.get_or_insert_with(|| self.now());
            false
        });
        if is_first {
            self.node.env.spawn(self.clone().ask(*scope, following.clone()));
        }
    }

    async fn ask(self, scope: Scope, following: Arc<Following>) {
        let (env, asked) = (&self.node.env, self.now());
        let errand = Errand::Hear { node: self.node.member.address().clone(), after: following.stamp() };
        let Ok(Ok(Some(news))) = env.timeout(PATIENCE, self.ask_register(scope, errand)).await else {
            env.sleep(UNSURE_PACE).await;
            return following.0.send_modify(|state| state.is_asking = false);
        };
        let old = following.0.borrow().heard.clone();
        let purges = match old {
            Some((old, _)) if old.end() == news.end() => old,
            Some((old, _)) => old.with_news(news).into(),
            None => news.into(),
        };
        self.followed.update(scope.tenant, scope.function, |kept| {
            kept.filter(|kept| Arc::ptr_eq(kept, &following)).map(|kept| (kept.clone(), purges.weight()))
        });
        following.0.send_modify(|state| {
            (state.heard, state.is_asking, state.unanswered) = (Some((purges, asked)), false, None);
        });
    }

    /// A loan that this node has forgotten serves only requests that had arrived before.
    pub(super) fn recall(&self, Recall { tenant, function }: Recall) {
        if let Some(following) = self.followed.get(tenant, &function) {
            following.0.send_modify(|state| state.recalled = Some(self.now()));
        }
    }

    pub(super) fn recall_calls(&self) -> Router {
        let cache = self.clone();
        NativeNode::receiver(RECALL, move |recall| {
            let cache = cache.clone();
            async move {
                pause_point("cache-recalled").await;
                cache.recall(recall);
            }
        })
    }
}
