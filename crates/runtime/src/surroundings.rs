//! What the runtime knows of the cluster around its node.

use std::sync::Arc;

use futures::FutureExt;
use leasehold_outbound::Grants;

use crate::{ClusterHosts, Collector, config::Wirings};

/// The default is a machine on its own.
pub struct Surroundings {
    /// The cluster's machines, which code may not reach even if their addresses are public. They are
    /// asked for up to once a second, while code dials out.
    pub hosts: ClusterHosts,
    pub grants: Grants,
    pub collector: Option<Arc<dyn Collector>>,
    pub logbook: Option<Arc<dyn Collector>>,
    /// Of the services that the node offers.
    pub wirings: Wirings,
}

impl Default for Surroundings {
    fn default() -> Self {
        Self {
            hosts: Box::new(|| async { Vec::new() }.boxed()),
            grants: Arc::new(|_| Vec::new()),
            collector: None,
            logbook: None,
            wirings: |_| None,
        }
    }
}
