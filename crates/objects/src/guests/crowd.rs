//! Ends a process whose objects all leave with a crowd of sockets, since aborting them takes 0.2 ms for each socket.

use std::{sync::Arc, time::Duration};

use leasehold_runtime::Runner;
use tokio::time::{sleep, timeout};

/// For the process's other objects to be frozen or to leave. One that takes longer has calls or work to finish.
const PATIENCE: Duration = Duration::from_millis(1500);
const PAUSE: Duration = Duration::from_millis(20);

/// Each thing that is counted holds its count once more.
#[derive(Default)]
pub struct Crowd {
    pub(super) guests: Arc<()>,
    leaving: Arc<()>,
    staying: Arc<()>,
    frozen: Arc<()>,
    idle_stragglers: Arc<()>,
}

fn count(holders: &Arc<()>) -> usize {
    Arc::strong_count(holders) - 1
}

impl Crowd {
    /// Dropping this many takes several times as long as starting another process.
    pub const LARGE: usize = 1000;

    pub fn guests(&self) -> usize {
        count(&self.guests)
    }

    pub fn is_large(&self) -> bool {
        self.guests() >= Self::LARGE
    }

    /// Keep the result for the length of an object's hand-over.
    pub fn count_leaving(&self) -> Arc<()> {
        self.leaving.clone()
    }

    /// Keep the result while an object works on in a process that it has to leave.
    pub fn count_staying(&self) -> Arc<()> {
        self.staying.clone()
    }

    /// Keep the result until the object has given up its seat.
    pub fn count_idle_straggler(&self) -> Arc<()> {
        self.idle_stragglers.clone()
    }

    pub fn idle_stragglers(&self) -> usize {
        count(&self.idle_stragglers)
    }

    /// For an object that is frozen. Returns if the process has to stay.
    pub async fn await_end_of(&self, runner: &Runner) {
        let _frozen = self.frozen.clone();
        let stays = async {
            loop {
                // Its neighbours' hand-overs may be just about to begin.
                sleep(PAUSE).await;
                if count(&self.frozen) == runner.seats() {
                    runner.retire();
                } else if count(&self.staying) > 0
                    || count(&self.frozen) == count(&self.leaving) && !runner.is_retired()
                {
                    return;
                }
            }
        };
        _ = timeout(PATIENCE, stays).await;
    }
}
