//! What the guests of one stay have in common.

use std::{any::Any, sync::Arc};

use leasehold_model::ObjectKey;
use leasehold_runtime::Order;

use super::{Guests, Stage};
use crate::{Visit, host::Host};

/// Fewer sockets would gain too little to pay for one more.
pub const LEAST_FOR_A_FEED: usize = 16;

#[derive(Clone)]
pub struct Company {
    guests: Arc<Guests>,
    host: Arc<Host>,
    key: ObjectKey,
}

impl Visit {
    pub fn company(&self) -> Company {
        let placement = self.placement();
        Company { guests: placement.guests.clone(), host: placement.gate.host.clone(), key: self.grant.key }
    }
}

impl Company {
    /// One value for the length of the stay, for those who carry its sockets.
    pub fn shared<T: Any + Default + Send + Sync>(&self) -> Arc<T> {
        let shared = self.guests.shared.get_or_init(|| Arc::new(T::default()));
        shared.clone().downcast().expect("only one type is shared")
    }

    /// Whether the object should gather its broadcasts, or already does.
    pub fn needs_feed(&self) -> bool {
        let mut state = self.guests.state.lock();
        std::mem::take(&mut state.has_early_feed)
            || state.joined.len() + state.expected.len() >= LEAST_FOR_A_FEED
    }

    /// For a socket that the node opens itself.
    pub fn expect(&self, id: &str) {
        self.guests.state.lock().expected.insert(id.into(), 0);
    }

    pub fn give_up(&self, id: &str) {
        self.guests.state.lock().expected.remove(id);
    }

    /// It doesn't resolve once the object is being stopped.
    pub async fn until_none_but(&self, id: &str) {
        let is_alone = || {
            let state = self.guests.state.lock();
            state.stage == Stage::Serving
                && state.joined.keys().chain(state.expected.keys()).all(|it| it == id)
        };
        self.guests.until(is_alone).await;
    }

    /// See [`Order::CountBatches`]. Gives nothing if the glue has forgotten the object's sockets, or its process has ended.
    pub async fn count_batches(&self, ended_feed: u64) -> Option<(u64, u64)> {
        let answer = tokio::select! {
            answer = self.host.orders.ask(Order::CountBatches(self.key, ended_feed)) => answer.err()?,
            () = self.host.ended() => return None,
        };
        let (batches, seats) = answer.split_once(' ')?;
        batches.parse().ok().filter(|it| *it < u64::MAX).zip(seats.parse().ok())
    }
}
