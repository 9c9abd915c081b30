//! Takes gathered messages from an owner to the sockets' entries, each message once to each node.
//!
//! They travel beside a socket's line and not on it, and each says how many of the line's messages come before it. The owner
//! sends one before any of the line's that follow it, so an entry never has to wait for it.

use std::{mem::take, sync::Arc};

use foldhash::HashMap;
use leasehold_streams::websocket::Kind;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use super::{parcel::Parcel, waking};
use crate::{
    backlog::Backlog,
    line::{Inbox, LineId},
    trunk::Trunk,
};

pub struct Gathered {
    /// How many of its line's messages come before it.
    pub after: u64,
    pub message: Parcel,
}

/// What has come for a line, and its entry has yet to take.
#[derive(Default)]
pub struct Tray {
    messages: Mutex<Vec<Gathered>>,
    filled: Notify,
}

impl Tray {
    /// Says whether it was empty. Its entry must then be [woken](Self::wake).
    pub fn put(&self, gathered: Gathered) -> bool {
        let mut messages = self.messages.lock();
        messages.push(gathered);
        messages.len() == 1
    }

    pub fn wake(&self) {
        self.filled.notify_one();
    }

    pub fn take(&self) -> Vec<Gathered> {
        take(&mut self.messages.lock())
    }

    pub async fn filled(&self) {
        self.filled.notified().await;
    }
}

/// The way from an owner to a line's entry.
pub enum Outlet {
    Here(Arc<Inbox>),
    There(Arc<Trunk>, LineId),
}

/// The messages' bytes follow it on its trunk. Nodes of neighbouring versions exchange it: change nothing.
#[derive(Default, Serialize, Deserialize)]
pub struct Spread {
    /// Whether each is a text, and its length.
    messages: Vec<(bool, usize)>,
    /// A line, how many of its messages come first, and an index into `messages`.
    deliveries: Vec<(LineId, u64, usize)>,
}

impl Spread {
    pub fn lines(&self) -> impl Iterator<Item = LineId> {
        self.deliveries.iter().map(|(line, ..)| *line)
    }

    /// `inboxes` has an item for each of [`Self::lines`].
    pub fn arrive(&self, mut bytes: &[u8], inboxes: Vec<Option<Arc<Inbox>>>) -> Option<()> {
        let backlog: Backlog = inboxes.iter().flatten().next()?.backlog();
        let read = |(is_text, length): &(bool, usize)| {
            Some(Parcel::of(*is_text, bytes.split_off(..*length)?, &backlog))
        };
        let messages = self.messages.iter().map(read).collect::<Option<Vec<_>>>()?;
        self.deliveries.iter().all(|(.., index)| *index < messages.len()).then_some(())?;
        deliver(self.deliveries.iter().zip(inboxes).filter_map(|(&(_, after, index), inbox)| {
            Some((inbox?, Gathered { after, message: messages[index].clone() }))
        }));
        Some(())
    }
}

fn deliver(deliveries: impl Iterator<Item = (Arc<Inbox>, Gathered)>) {
    waking::wake(
        deliveries.filter_map(|(inbox, gathered)| inbox.tray.put(gathered).then_some(inbox)).collect(),
    );
}

/// Collects deliveries by node. Dropping it sends them.
#[derive(Default)]
pub struct Spreader {
    loads: HashMap<usize, Load>,
    /// They come last, so that other nodes are at work meanwhile.
    here: Vec<(Arc<Inbox>, Gathered)>,
}

struct Load {
    trunk: Arc<Trunk>,
    spread: Spread,
    messages: Vec<Parcel>,
    indexes: HashMap<usize, usize>,
}

impl Spreader {
    pub fn add(&mut self, outlet: &Outlet, gathered: Gathered) {
        let (trunk, line) = match outlet {
            Outlet::Here(inbox) => return self.here.push((inbox.clone(), gathered)),
            Outlet::There(trunk, line) => (trunk, *line),
        };
        let Load { spread, messages, indexes, .. } =
            self.loads.entry(Arc::as_ptr(trunk).addr()).or_insert_with(|| {
                let (spread, messages, indexes) = Default::default();
                Load { trunk: trunk.clone(), spread, messages, indexes }
            });
        let Gathered { after, message } = gathered;
        let index = *indexes.entry(message.identity()).or_insert_with(|| {
            spread.messages.push((message.kind() == Kind::Text, message.payload().len()));
            messages.push(message);
            messages.len() - 1
        });
        spread.deliveries.push((line, after, index));
    }
}

impl Drop for Spreader {
    fn drop(&mut self) {
        for (_, Load { trunk, spread, messages, .. }) in self.loads.drain() {
            trunk.spread(spread, &Vec::from_iter(messages.iter().map(|it| it.payload())).concat());
        }
        deliver(self.here.drain(..));
    }
}
