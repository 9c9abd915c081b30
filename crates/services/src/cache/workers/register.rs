//! The node that puts a function's purges in order: the owner of the shard that the function hashes to. It saves nothing.
//!
//! A node that hears the purges from it may trust them for a [`LOAN`]. A purge returns once each node with a loan has been
//! told, or its loan has run out. A new register doesn't know who had loans from the last, so it waits one out:
//!
//! ```text
//! node        asks ├──────── trusts ────────┤
//! old owner      answers, with its lease     lost
//! heir                                        new register ├── a loan's time ──┤ its first purge returns
//! ```
//!
//! No node hears of a purge before it has returned in that way. Otherwise one that had heard could fill an entry from an entrypoint
//! on one that had not, and that entry would seem to be from after the purge.

use std::{collections::HashMap, sync::Arc, time::Duration};

use axum::Router;
use futures::future::join_all;
use leasehold_member::Patience;
use leasehold_model::{Address, Epoch, NamespaceId, ObjectId, ObjectKey, Tick};
use leasehold_native::{Failure, Place, Unserved};
use leasehold_storage::Storage;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tokio_util::sync::CancellationToken;

use super::{
    Scope, WorkersCache,
    following::{RECALL, Recall},
    purges::{Purge, Purges, Stamp},
};
use crate::cache::{is_still_owner, outlasting};

pub(super) const LOAN: Duration = Duration::from_secs(1);
const CALL: &str = "cache.purges";

pub(super) struct Register {
    epoch: Epoch,
    /// No loan of an earlier register lasts past this.
    alone_from: Tick,
    state: Mutex<State>,
}

struct State {
    purges: Purges,
    /// When each node's is over by any clock.
    loans: HashMap<Address, Tick>,
    /// One for each purge, which is cancelled once no loan from before it is left.
    spreading: Vec<CancellationToken>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Errand {
    Hear { node: Address, after: Stamp },
    Purge(Purge),
}

impl WorkersCache {
    /// It is safe to repeat. Only [`Errand::Hear`] gives purges.
    pub(super) async fn ask_register(&self, scope: Scope, errand: Errand) -> Result<Option<Purges>, Failure> {
        let id = ObjectId(Sha256::digest(scope.function.0).into());
        let key = ObjectKey { kind: crate::kv::KIND, namespace: NamespaceId(scope.tenant.0), id };
        let (place, call) = (Place { shard: key.shard(scope.group), key }, (scope, errand));
        let here = |storage| self.clone().run(storage, place, call.clone());
        self.node.on_owner(CALL, Patience::LastAnswers, place, &call, here).await
    }

    pub(super) fn register_calls(&self) -> Router {
        let cache = self.clone();
        self.node.as_owner(CALL, move |storage, place, call| cache.clone().run(storage, place, call))
    }

    async fn run(
        self,
        storage: Storage,
        place: Place,
        (scope, errand): (Scope, Errand),
    ) -> Result<Option<Purges>, Unserved> {
        let (env, epoch) = (&self.node.env, self.node.member.epoch(place.shard));
        let mut found = None;
        self.registers.update(scope.tenant, scope.function, |old| {
            let register = old.filter(|old| old.epoch == epoch).cloned().unwrap_or_else(|| {
                let state = Mutex::new(State {
                    purges: Purges::new(env.random()),
                    loans: HashMap::new(),
                    spreading: Vec::new(),
                });
                Arc::new(Register { epoch, alone_from: env.now() + outlasting(LOAN), state })
            });
            // Under the lock that evicts, so that a register which has been replaced gives no loan and takes no purge.
            let (mut state, now) = (register.state.lock(), env.now());
            state.loans.retain(|_, end| *end > now);
            state.spreading.retain(|spread| !spread.is_cancelled());
            let (news, awaited) = match errand {
                Errand::Hear { node, after } => {
                    state.loans.insert(node, now + outlasting(LOAN));
                    (Some(state.purges.news_for(after)), state.spreading.clone())
                }
                Errand::Purge(purge) => {
                    state.purges.add([purge.into()]);
                    let spread = CancellationToken::new();
                    state.spreading.push(spread.clone());
                    // On a task of its own, since others wait for it though its caller leaves.
                    env.spawn(self.clone().spread(
                        scope,
                        register.clone(),
                        state.loans.clone(),
                        spread.clone(),
                    ));
                    (None, vec![spread])
                }
            };
            let weight = state.purges.weight() + state.loans.len() * 128;
            drop(state);
            found = Some((news, awaited));
            Some((register, weight))
        });
        let (news, awaited) = found.expect("the update ran");
        if !is_still_owner(&self.node, &storage, place.shard).await
            || self.node.member.epoch(place.shard) != epoch
        {
            return Err(Unserved::NotHere);
        }
        for spread in awaited {
            spread.cancelled().await;
        }
        Ok(news)
    }

    async fn spread(
        self,
        scope: Scope,
        register: Arc<Register>,
        loans: HashMap<Address, Tick>,
        spread: CancellationToken,
    ) {
        let env = &self.node.env;
        join_all(loans.into_iter().map(|(node, end)| self.end_loan(scope, &register, node, end))).await;
        // A timer for a time that has passed would still take up to a millisecond.
        if env.now() < register.alone_from {
            env.sleep_until(register.alone_from).await;
        }
        spread.cancel();
    }

    async fn end_loan(&self, scope: Scope, register: &Register, node: Address, end: Tick) {
        let recall = Recall { tenant: scope.tenant, function: scope.function };
        let told = async {
            if node == *self.node.member.address() {
                self.recall(recall);
            } else if self.node.send::<()>(&node, RECALL, &recall).await.is_err() {
                std::future::pending::<()>().await;
            }
        };
        tokio::select! {
            () = told => {}
            () = self.node.env.sleep_until(end) => {}
        }
        // It may have taken a new loan meanwhile.
        let loans = &mut register.state.lock().loans;
        if loans.get(&node) == Some(&end) {
            loans.remove(&node);
        }
    }
}
