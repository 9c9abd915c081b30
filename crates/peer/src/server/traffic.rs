//! Control messages have connections of their own, whose tasks are not in the queue of tenants' work. So no
//! renewal, ping or batch for a scribe waits behind that work, in a socket or on either node.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use hyper::rt::Executor;

use crate::CONTROL_PATH;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Traffic {
    Control,
    Requests,
}

impl<F: Future<Output: Send> + Send + 'static> Executor<F> for Traffic {
    fn execute(&self, future: F) {
        match self {
            Self::Control => drop(tokio::spawn(future)),
            Self::Requests => leasehold_tasks::spawn(future),
        }
    }
}

/// What a peer has sent on a connection. It counts as control until anything else comes.
#[derive(Clone, Default)]
pub(crate) struct Heard(Arc<AtomicBool>);

impl Heard {
    pub fn note(&self, path: &str) {
        self.0.fetch_or(path != CONTROL_PATH, Relaxed);
    }

    pub fn traffic(&self) -> Traffic {
        if self.0.load(Relaxed) { Traffic::Requests } else { Traffic::Control }
    }
}

impl<F: Future<Output: Send> + Send + 'static> Executor<F> for Heard {
    fn execute(&self, future: F) {
        self.traffic().execute(future);
    }
}
