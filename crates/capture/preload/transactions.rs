//! Output that is sent during a transaction is held until that transaction ends.
//!
//! workerd commits on the turn of its event loop after a write, and most output waits for that.
//! A pipe from a JavaScript stream doesn't:
//!
//! ```text
//! workerd   put ── send bytes ───────────────────────── commit
//! node                        read them, find no commit
//! ```
//!
//! So before any bytes are sent, the node is told to hold the output of each object that is in a
//! transaction. That covers every socket, whichever of workerd's paths wrote to it.
//!
//! A transaction that outlasts the loop's queue is one that the code began itself, or one that a
//! broken instance has left open. It may be awaiting the answer to what is held, so it is forgotten.

use std::{
    collections::{HashMap, HashSet},
    ffi::c_int,
    time::{Duration, Instant},
};

use crate::{name::FileName, ring::Ring, wire::Tag};

/// How long a transaction is waited for in a process that is never idle.
pub const LONGEST_PASSED_OVER: Duration = Duration::from_secs(2);

struct Open {
    object: FileName,
    /// When a poll first found it open.
    passed_over: Option<Instant>,
}

#[derive(Default)]
pub struct Transactions {
    /// The objects that are in one, by the descriptor that has the lock. Each facet has its own.
    open: HashMap<c_int, Open>,
    /// Those whose output the node has been told to hold.
    held: HashSet<FileName>,
}

impl Transactions {
    pub fn begin(&mut self, fd: c_int, object: FileName) {
        self.open.insert(fd, Open { object, passed_over: None });
    }

    pub fn end(&mut self, fd: c_int, ring: &mut Ring) {
        if let Some(Open { object, .. }) = self.open.remove(&fd)
            && !self.is_open(&object)
            && self.held.remove(&object)
        {
            ring.publish(Tag::Release, &object, 0, &[]);
        }
    }

    fn is_open(&self, object: &FileName) -> bool {
        self.open.values().any(|open| open.object == *object)
    }

    pub fn any_open(&self) -> bool {
        !self.open.is_empty()
    }

    pub fn held(&self) -> &HashSet<FileName> {
        &self.held
    }

    pub fn hold_output(&mut self, ring: &mut Ring) {
        for Open { object, .. } in self.open.values().filter(|open| self.held.insert(open.object)) {
            ring.publish(Tag::Hold, object, 0, &[]);
        }
    }

    /// Forgets the transactions whose commit can't be in the loop's queue.
    pub fn poll(&mut self, is_idle: bool, ring: &mut Ring) {
        let lasting = self.open.iter_mut().filter_map(|(fd, open)| {
            let is_overdue =
                open.passed_over.get_or_insert_with(Instant::now).elapsed() >= LONGEST_PASSED_OVER;
            (is_idle || is_overdue).then_some(*fd)
        });
        for fd in Vec::from_iter(lasting) {
            self.end(fd, ring);
        }
    }
}
