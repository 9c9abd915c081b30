//! Where a function's requests wait while the process for its new version starts.
//!
//! No request may reach the old version by then. Inside admission they would use up the tenant's limit and the
//! node's patience, though they cost nothing yet, and a deploy of a busy function would refuse some.
//!
//! They then run beside new requests, so the tenant may meet its limit through no doing of its own. Until all have
//! caught up, a request that finds no place waits for one.

use std::{
    collections::HashMap,
    sync::{Arc, Weak},
    time::Duration,
};

use leasehold_model::{TenantId, catalog::Tenant};
use parking_lot::Mutex;
use tokio::{
    sync::Semaphore,
    time::{sleep, timeout},
};

/// Further requests go straight on to admission.
const MOST_WAITING: usize = 16_384;
/// Those that have waited take this part of their tenant's limit at once. New ones need the rest.
const PARTS_OF_LIMIT: u32 = 4;
/// A request that is slower than this, such as a long poll, no longer keeps the next one waiting.
const LONGEST_TURN: Duration = Duration::from_secs(1);
/// A tenant that frees no place for this long is not catching up.
const LONGEST_WAIT_FOR_PLACE: Duration = Duration::from_secs(4);
const LOOK_FOR_PLACE_EVERY: Duration = Duration::from_millis(5);

pub(crate) struct Lobby {
    room: Semaphore,
    exits: Mutex<HashMap<TenantId, Weak<Exit>>>,
}

/// One tenant's. It lasts while a request that waited is unanswered, or any waits for a place.
struct Exit {
    turns: Semaphore,
    /// Room for those that wait for a place.
    line: Semaphore,
    front: Semaphore,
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
        let turn = exit.turns.acquire().await;
        drop(place);
        let early = timeout(LONGEST_TURN, &mut work).await;
        drop(turn);
        match early {
            Ok(answer) => answer,
            Err(_) => work.await,
        }
    }

    /// Waits until `take` finds a place within the tenant's limit, if the tenant is catching up after a deploy.
    pub async fn place<T>(&self, tenant: &Tenant, mut take: impl FnMut() -> Option<T>) -> Option<T> {
        let exit = self.exits.lock().get(&tenant.id)?.upgrade()?;
        let wait = async {
            let _in_line = exit.line.try_acquire().ok()?;
            let _front = exit.front.acquire().await;
            loop {
                match take() {
                    None => sleep(LOOK_FOR_PLACE_EVERY).await,
                    place => break place,
                }
            }
        };
        let place = Box::pin(timeout(LONGEST_WAIT_FOR_PLACE, wait)).await.ok().flatten();
        if place.is_none() {
            // It is over its limit, and would otherwise keep this line for as long as it stays so.
            exit.line.close();
        }
        place
    }

    fn exit(&self, tenant: &Tenant) -> Arc<Exit> {
        let mut exits = self.exits.lock();
        exits.retain(|_, exit| exit.strong_count() > 0);
        exits.get(&tenant.id).and_then(Weak::upgrade).unwrap_or_else(|| {
            let limit = tenant.limits.concurrent_requests;
            let [turns, line, front] =
                [limit.div_ceil(PARTS_OF_LIMIT).max(1), limit, 1].map(|count| Semaphore::new(count as usize));
            let exit = Arc::new(Exit { turns, line, front });
            exits.insert(tenant.id, Arc::downgrade(&exit));
            exit
        })
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use leasehold_model::GroupId;
    use tokio::time::Instant;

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

    #[tokio::test(start_paused = true)]
    async fn a_request_waits_for_a_place_only_while_its_tenant_catches_up() {
        let tenant = Tenant::new(TenantId([0; 16]), "shop", GroupId(0));
        let lobby = Lobby::default();
        let place_in = async |seconds| {
            let free = Instant::now() + Duration::from_secs(seconds);
            lobby.place(&tenant, || (Instant::now() >= free).then_some(())).await.is_some()
        };
        assert!(!place_in(1).await);
        let meanwhile = Box::pin(async { [place_in(1).await, place_in(5).await, place_in(1).await] });
        assert_eq!(lobby.after(async {}, &tenant, meanwhile).await, [true, false, false]);
        assert!(!place_in(1).await);
    }
}
