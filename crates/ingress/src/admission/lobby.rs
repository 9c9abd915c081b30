//! Where a function's requests wait while the process for its new version starts.
//!
//! No request may reach the old version by then. Inside admission they would use up the tenant's limit and the
//! node's patience, though they cost nothing yet, and a deploy of a busy function would refuse some.

use std::{
    collections::HashMap,
    sync::{Arc, Weak},
    time::Duration,
};

use leasehold_model::{TenantId, catalog::Tenant};
use parking_lot::Mutex;
use tokio::{sync::Semaphore, time::timeout};

/// Further requests go straight on to admission.
const MOST_WAITING: usize = 16_384;
/// Those that have waited take this part of their tenant's limit at once. New ones need the rest.
const PARTS_OF_LIMIT: u32 = 4;
/// A request that is slower than this, such as a long poll, no longer keeps the next one waiting.
const LONGEST_TURN: Duration = Duration::from_secs(1);

pub(crate) struct Lobby {
    room: Semaphore,
    exits: Mutex<HashMap<TenantId, Weak<Semaphore>>>,
}

impl Default for Lobby {
    fn default() -> Self {
        Self { room: Semaphore::new(MOST_WAITING), exits: Mutex::default() }
    }
}

impl Lobby {
    /// Runs `work` after `start`, a few at a time and in order.
    pub async fn after<T>(
        &self,
        start: impl Future<Output = ()>,
        tenant: &Tenant,
        mut work: impl Future<Output = T> + Unpin,
    ) -> T {
        let Ok(place) = self.room.try_acquire() else { return work.await };
        start.await;
        let exit = self.exit(tenant);
        let turn = exit.acquire().await;
        drop(place);
        let early = timeout(LONGEST_TURN, &mut work).await;
        drop(turn);
        match early {
            Ok(answer) => answer,
            Err(_) => work.await,
        }
    }

    fn exit(&self, tenant: &Tenant) -> Arc<Semaphore> {
        let mut exits = self.exits.lock();
        exits.retain(|_, exit| exit.strong_count() > 0);
        exits.get(&tenant.id).and_then(Weak::upgrade).unwrap_or_else(|| {
            let turns = tenant.limits.concurrent_requests.div_ceil(PARTS_OF_LIMIT).max(1);
            let exit = Arc::new(Semaphore::new(turns as usize));
            exits.insert(tenant.id, Arc::downgrade(&exit));
            exit
        })
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use leasehold_model::GroupId;
    use tokio::time::{Instant, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn those_that_waited_leave_a_few_at_a_time_however_slow_they_are() {
        let mut tenant = Tenant::new(TenantId([0; 16]), "shop", GroupId(0));
        tenant.limits.concurrent_requests = 8;
        let (lobby, began) = (Lobby::default(), Instant::now());
        let request = |_| {
            let work = Box::pin(async {
                let let_in = began.elapsed().as_secs();
                sleep(Duration::from_secs(60)).await;
                let_in
            });
            lobby.after(sleep(Duration::from_secs(2)), &tenant, work)
        };
        assert_eq!(join_all((0..5).map(request)).await, [2, 2, 3, 3, 4]);
    }
}
