//! Takes a handler's process out of the way of a WebSocket that it only passes on from an object.
//!
//! ```text
//! relay     awaits the answer to an upgrade ─────────────── finds the ticket in it ── hands the client over
//! handler        calls the object, with a ticket ── returns the socket unread
//! entry                              offers the socket ───────────────────────────── speaks to the client itself
//! ```
//!
//! `glue/calls/tickets.js` puts the ticket in an answer only if that has the very socket. An offer ends with its request's answer.

use std::collections::HashMap;

use http::{HeaderName, Response};
use hyper::upgrade::OnUpgrade;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::{Booking, Leave, ProcessId};

pub const TICKET_HEADER: HeaderName = HeaderName::from_static("leasehold-ticket");

/// Names a socket that a handler has asked an object for.
#[derive(Clone, Copy, Debug)]
pub struct Ticket {
    pub process: ProcessId,
    pub ray: u64,
    pub number: u64,
}

/// A client whose upgrade is being answered. Nothing that the handler's process sends will reach it.
pub struct Visitor {
    pub upgrade: OnUpgrade,
    pub deflates: bool,
    /// The process's own end. It ends the socket's call when this is dropped.
    pub handler: (OnUpgrade, Booking),
    pub leave: Leave,
}

type Offers = HashMap<u64, oneshot::Sender<Visitor>>;

/// The upgrades that one process has yet to answer, by their rays.
#[derive(Default)]
pub(crate) struct Visitors(Mutex<HashMap<u64, Offers>>);

pub(crate) struct Waiting<'a>(&'a Visitors, u64);

impl Visitors {
    pub fn wait(&self, ray: u64) -> Waiting<'_> {
        self.0.lock().insert(ray, Offers::default());
        Waiting(self, ray)
    }

    pub fn offer(&self, ticket: Ticket) -> Option<oneshot::Receiver<Visitor>> {
        let (sender, receiver) = oneshot::channel();
        let mut waiting = self.0.lock();
        let offers = waiting.get_mut(&ticket.ray)?;
        if offers.len() == offers.capacity() {
            offers.retain(|_, offer| !offer.is_closed());
        }
        offers.insert(ticket.number, sender);
        Some(receiver)
    }
}

impl Waiting<'_> {
    /// Where the client can be sent, if this answer passes a socket on.
    pub fn answered(self, response: &Response<impl Sized>) -> Option<oneshot::Sender<Visitor>> {
        let number = response.headers().get(TICKET_HEADER)?.to_str().ok()?.parse().ok()?;
        self.0.0.lock().get_mut(&self.1)?.remove(&number)
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.0.lock().remove(&self.1);
    }
}
