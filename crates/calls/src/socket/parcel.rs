//! A socket's message while it waits in a node.

use std::{ops::Deref, sync::Arc};

use leasehold_streams::websocket::{Kind, Message};

use crate::backlog::Backlog;

/// What a message's place in one socket's queue is taken to cost.
pub const PLACE_BYTES: usize = 64;

/// It counts once toward its tenant's backlog, however many sockets it waits for.
#[derive(Clone)]
pub struct Parcel(Arc<Counted>);

struct Counted(Message, Backlog);

impl Parcel {
    pub fn new(message: Message, backlog: &Backlog) -> Self {
        backlog.add(message.payload().len());
        Self(Arc::new(Counted(message, backlog.clone())))
    }

    /// A text or some bytes.
    pub fn of(is_text: bool, payload: &[u8], backlog: &Backlog) -> Self {
        Self::new(Message::new(if is_text { Kind::Text } else { Kind::Binary }, payload), backlog)
    }

    /// How far it puts a socket behind.
    pub fn weight(&self) -> usize {
        self.payload().len() + PLACE_BYTES
    }

    /// The same for all its clones.
    pub fn identity(&self) -> usize {
        Arc::as_ptr(&self.0).addr()
    }
}

impl Deref for Parcel {
    type Target = Message;

    fn deref(&self) -> &Message {
        &self.0.0
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        self.1.remove(self.0.payload().len());
    }
}

/// Memory of one socket's own, which counts toward its tenant's backlog until this is dropped.
#[derive(Default)]
pub struct Charge(Backlog, usize);

impl Charge {
    pub fn new(backlog: Backlog) -> Self {
        Self(backlog, 0)
    }

    pub fn set(&mut self, bytes: usize) {
        if bytes != self.1 {
            self.0.add(bytes);
            self.0.remove(std::mem::replace(&mut self.1, bytes));
        }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.set(0);
    }
}

/// How far one socket is behind with gathered messages. Its largest doesn't count, since even a prompt reader takes time over that.
#[derive(Default)]
pub struct Lag {
    bytes: usize,
    /// Since it last had none.
    largest: usize,
}

impl Lag {
    /// A socket is closed if a broadcast finds more than this waiting for it.
    const MOST_BYTES: usize = 16 << 20;

    pub fn add(&mut self, weight: usize) {
        self.largest = if self.bytes == 0 { weight } else { self.largest.max(weight) };
        self.bytes += weight;
    }

    pub fn remove(&mut self, weight: usize) {
        self.bytes -= weight;
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn is_too_much(&self) -> bool {
        self.bytes > Self::MOST_BYTES + self.largest
    }
}
