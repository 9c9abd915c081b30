//! Bounds on the memory that large bodies take on one node, however many are under way.
//!
//! A slow client holds whatever it is given for as long as it likes. So nothing that one holds is
//! waited for by another tenant.

use std::{
    collections::HashMap,
    sync::{Arc, Weak},
    time::Duration,
};

use leasehold_model::{Share, Shares, TenantId};
use leasehold_native::Failure;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Each holds up to two chunks.
const UPLOADS_OF_A_TENANT: usize = 128;
const UPLOAD_WAIT: Duration = Duration::from_secs(30);
const PUTS: u64 = 64;
const READ_AHEAD_BYTES: u64 = 512 << 20;

pub(super) struct Budgets {
    uploads: Mutex<HashMap<TenantId, Weak<Semaphore>>>,
    puts: Shares,
    read_ahead: Shares,
}

impl Default for Budgets {
    fn default() -> Self {
        let (puts, read_ahead) = (Shares::new(PUTS), Shares::new(READ_AHEAD_BYTES));
        Self { uploads: Mutex::default(), puts, read_ahead }
    }
}

impl Budgets {
    pub async fn upload(&self, tenant: TenantId) -> Result<OwnedSemaphorePermit, Failure> {
        let places = {
            let mut uploads = self.uploads.lock();
            uploads.get(&tenant).and_then(Weak::upgrade).unwrap_or_else(|| {
                let places = Arc::new(Semaphore::new(UPLOADS_OF_A_TENANT));
                uploads.retain(|_, places| places.strong_count() > 0);
                uploads.insert(tenant, Arc::downgrade(&places));
                places
            })
        };
        let place = tokio::time::timeout(UPLOAD_WAIT, places.acquire_owned()).await;
        place.ok().and_then(Result::ok).ok_or(Failure::Overloaded)
    }

    /// Only the store can make this wait.
    pub async fn put(&self, tenant: TenantId) -> Share {
        self.puts.wait(tenant, 1).await
    }

    /// A download that is given none goes on in small reads.
    pub fn read_ahead(&self, tenant: TenantId, bytes: u64) -> Option<Share> {
        self.read_ahead.take(tenant, bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn stalled_uploads_hold_up_only_their_own_tenant() {
        let (budgets, [greedy, other]) = (Budgets::default(), [1, 2].map(|id| TenantId([id; 16])));
        let mut held =
            futures::future::join_all((0..UPLOADS_OF_A_TENANT).map(|_| budgets.upload(greedy))).await;
        assert!(budgets.upload(other).await.is_ok());
        assert_eq!(budgets.upload(greedy).await.unwrap_err(), Failure::Overloaded);
        held.pop();
        assert!(budgets.upload(greedy).await.is_ok());
    }
}
