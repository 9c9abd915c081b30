//! Lets restored objects begin to serve in waves, with one wave running for each core.
//!
//! An object's first call takes its process a millisecond or two. After a failover, a hundred
//! processes would all have such work at once. They would finish no sooner, and each step of a call
//! to an object that was open already would wait for the kernel to give every one of them a turn.
//!
//! A wave is of one process, which then finds several grants and calls each time that it wakes.

use std::{sync::Arc, time::Duration};

use leasehold_model::TenantId;
use leasehold_runtime::Turns;
use parking_lot::Mutex;
use tokio::time::timeout;
use tokio_util::{
    sync::CancellationToken,
    task::{TaskTracker, task_tracker::TaskTrackerToken},
};

const MAX_MEMBERS: usize = 16;
/// About three times the processor time that an object's first call takes.
const FIRST_CALL_TIME: Duration = Duration::from_millis(5);
/// A wave that takes this much longer than its first calls should is running its tenant's code. The
/// next needn't wait for it.
const GRACE: Duration = Duration::from_millis(20);
/// How often a wave's process is looked at. Once it is asleep, its objects are waiting for something
/// other than a core.
const LOOK_EVERY: Duration = Duration::from_millis(10);

pub struct Waves(Arc<Turns>);

/// A process's latest wave.
#[derive(Default)]
pub struct Gathering(Mutex<Option<Wave>>);

#[derive(Clone, Default)]
struct Wave {
    members: TaskTracker,
    begun: CancellationToken,
}

/// An object's part in a wave. Drop it once the process has dealt with the object's first call.
pub type Part = TaskTrackerToken;

impl Waves {
    pub fn new(cores: usize) -> Self {
        Self(Arc::new(Turns::new(cores)))
    }

    /// Waits until a process's next wave begins. `wants_core` says whether that process has work.
    pub async fn join(
        &self,
        tenant: TenantId,
        gathering: &Gathering,
        wants_core: impl Fn() -> bool + Send + 'static,
    ) -> Part {
        let (part, begun) = {
            let mut latest = gathering.0.lock();
            latest.take_if(|wave| wave.begun.is_cancelled() || wave.members.len() >= MAX_MEMBERS);
            let is_first = latest.is_none();
            let wave = latest.get_or_insert_default();
            let part = wave.members.token();
            if is_first {
                tokio::spawn(wave.clone().run(self.0.clone(), tenant, wants_core));
            }
            (part, wave.begun.clone())
        };
        begun.cancelled().await;
        part
    }
}

impl Wave {
    async fn run(self, turns: Arc<Turns>, tenant: TenantId, wants_core: impl Fn() -> bool) {
        let _turn = turns.take(tenant).await;
        self.members.close();
        self.begun.cancel();
        let longest = FIRST_CALL_TIME * self.members.len() as u32 + GRACE;
        let work =
            async move { while timeout(LOOK_EVERY, self.members.wait()).await.is_err() && wants_core() {} };
        _ = timeout(longest, work).await;
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::{Instant, sleep};

    use super::*;

    /// When each object began on one core, in milliseconds. Each is its tenant and its process.
    async fn beginnings(objects: &[(u8, usize)], first_call_ms: u64, wants_core: bool) -> Vec<u128> {
        let (waves, start, processes) = (Waves::new(1), Instant::now(), <[Gathering; 4]>::default());
        join_all(objects.iter().map(async |&(tenant, process)| {
            let _part = waves.join(TenantId([tenant; 16]), &processes[process], move || wants_core).await;
            let began = start.elapsed().as_millis();
            sleep(Duration::from_millis(first_call_ms)).await;
            began
        }))
        .await
    }

    #[tokio::test(start_paused = true)]
    async fn a_wave_is_of_one_process_and_follows_the_last() {
        assert_eq!(beginnings(&[(1, 0), (1, 1), (1, 0), (1, 1)], 3, true).await, [0, 3, 0, 3]);
        assert_eq!(beginnings(&[(1, 0); MAX_MEMBERS + 1], 3, true).await[MAX_MEMBERS - 1..], [0, 3]);
    }

    #[tokio::test(start_paused = true)]
    async fn another_tenant_waits_for_one_wave_only() {
        assert_eq!(beginnings(&[(1, 0), (1, 1), (1, 2), (2, 3)], 3, true).await, [0, 6, 9, 3]);
    }

    #[tokio::test(start_paused = true)]
    async fn an_object_that_waits_or_loops_does_not_keep_the_turn() {
        assert_eq!(beginnings(&[(1, 0), (2, 1)], 30_000, false).await, [0, 10]);
        assert_eq!(beginnings(&[(1, 0), (2, 1)], 30_000, true).await, [0, 25]);
    }
}
