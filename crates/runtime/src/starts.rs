//! Takes process starts in turn.
//!
//! A start is all CPU. When hundreds run at once none finishes before its callers have given up,
//! and warm functions get no processor either. So only a few run at a time, and tenants alternate.
//! Starts that a visitor could get on another node, or later, stand behind the rest and may be refused.

use std::{
    collections::HashMap,
    pin::pin,
    sync::{Arc, Weak},
    time::Duration,
};

use leasehold_model::TenantId;
use parking_lot::Mutex;
use tokio::{sync::Semaphore, time::timeout};

use crate::RunError;

/// A start that takes longer is computing at its top level, and the next needn't wait for it.
const LONGEST_TURN: Duration = Duration::from_secs(1);

/// How many starts for visitors may wait for each that runs, which is about 3 s of work.
const QUEUE_A_TURN: usize = 64;
/// How long one may wait in all.
const LONGEST_WAIT: Duration = Duration::from_secs(10);

pub(crate) struct Starts {
    at_once: usize,
    turns: Semaphore,
    /// Starts for visitors queue here next, so that only a few stand ahead of any other.
    visitors: Semaphore,
    places_in_queue: Semaphore,
    /// A tenant's starts queue here first, so that only a few stand ahead of another tenant's.
    tenants: Mutex<HashMap<TenantId, Weak<Semaphore>>>,
}

impl Starts {
    pub fn new(at_once: usize) -> Self {
        let [turns, visitors, places_in_queue] =
            [at_once, at_once, at_once * QUEUE_A_TURN].map(Semaphore::new);
        Self { at_once, turns, visitors, places_in_queue, tenants: Mutex::default() }
    }

    pub async fn in_turn<T>(&self, tenant: TenantId, start: impl Future<Output = T>) -> T {
        let own_queue = self.queue_of(tenant);
        let own = own_queue.acquire().await;
        run((own, self.turns.acquire().await), start).await
    }

    pub async fn for_visitor<T>(
        &self,
        tenant: TenantId,
        start: impl Future<Output = Result<T, RunError>>,
    ) -> Result<T, RunError> {
        let own_queue = self.queue_of(tenant);
        let wait = async {
            let own = own_queue.acquire().await;
            let _place = self.places_in_queue.try_acquire().ok()?;
            Some((own, self.visitors.acquire().await, self.turns.acquire().await))
        };
        let turn = timeout(LONGEST_WAIT, wait).await.ok().flatten();
        run(turn.ok_or(RunError::not_started("too many functions are starting"))?, start).await
    }

    pub fn is_idle(&self) -> bool {
        self.turns.available_permits() == self.at_once
    }

    pub fn has_visitors_waiting(&self) -> bool {
        self.places_in_queue.available_permits() < self.at_once * QUEUE_A_TURN
    }

    fn queue_of(&self, tenant: TenantId) -> Arc<Semaphore> {
        let mut tenants = self.tenants.lock();
        tenants.get(&tenant).and_then(Weak::upgrade).unwrap_or_else(|| {
            let queue = Arc::new(Semaphore::new(self.at_once));
            tenants.retain(|_, queue| queue.strong_count() > 0);
            tenants.insert(tenant, Arc::downgrade(&queue));
            queue
        })
    }
}

async fn run<T>(turn: impl Sized, start: impl Future<Output = T>) -> T {
    let mut start = pin!(start);
    let early = timeout(LONGEST_TURN, &mut start).await;
    drop(turn);
    match early {
        Ok(started) => started,
        Err(_) => start.await,
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    #[tokio::test]
    async fn a_tenant_with_many_starts_does_not_keep_another_waiting() {
        let starts = Starts::new(2);
        let order = Mutex::new(Vec::new());
        let start = |tenant: u8| {
            let order = &order;
            starts.in_turn(TenantId([tenant; 16]), async move {
                order.lock().push(tenant);
                tokio::task::yield_now().await;
            })
        };
        join_all([1, 1, 1, 1, 1, 1, 2].map(start)).await;
        // The two of one round begin in either order.
        assert!(order.lock()[2..4].contains(&2), "it starts in the second round");
    }

    #[tokio::test(start_paused = true)]
    async fn a_storm_of_visitors_is_cut_short_and_objects_go_first() {
        let (starts, order) = (Starts::new(1), Mutex::new(Vec::new()));
        let start = async |tenant: u8| {
            order.lock().push(tenant);
            tokio::time::sleep(Duration::from_millis(1)).await;
            Ok(())
        };
        let visitors = (1..=100).map(|tenant| starts.for_visitor(TenantId([tenant; 16]), start(tenant)));
        let (visitors, object) =
            tokio::join!(biased; join_all(visitors), starts.in_turn(TenantId([0; 16]), start(0)));
        assert!(object.is_ok() && visitors[0].is_ok() && visitors[99].is_err());
        assert_eq!(order.lock().len(), 2 + QUEUE_A_TURN);
        assert!(order.lock()[..3].contains(&0));
    }
}
