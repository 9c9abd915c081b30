//! Networks that the operator has opened to one tenant.

use std::{net::IpAddr, sync::Arc};

use ipnet::IpNet;
use leasehold_model::TenantId;
use leasehold_streams::{Brake, Hold};

use crate::{
    failures::lasting,
    guard::{Refusal, destination},
};

/// A tenant's grants as they are now.
pub type Grants = Arc<dyn Fn(TenantId) -> Vec<IpNet> + Send + Sync>;

/// A way to an address that the guard refuses. A connection in use never closes by itself, so each write asks again.
pub(super) struct Exception {
    pub grants: Grants,
    pub tenant: TenantId,
    pub address: IpAddr,
    pub refusal: Refusal,
    /// The one that the connection would have had anyway.
    pub brake: Option<Arc<dyn Brake>>,
}

impl Exception {
    /// A machine of the cluster may lie in any private network, so only a grant of its very address opens it.
    pub fn is_granted(&self) -> bool {
        let address = destination(self.address);
        (self.grants)(self.tenant).iter().any(|network| match self.refusal {
            Refusal::Cluster => *network == IpNet::from(address),
            Refusal::NotPublic => network.contains(&address),
        })
    }
}

impl Brake for Exception {
    fn hold(&self) -> Option<Hold> {
        if self.is_granted() {
            return self.brake.as_ref()?.hold();
        }
        Some(Box::pin(std::future::ready(Err(lasting(self.refusal)))))
    }
}
