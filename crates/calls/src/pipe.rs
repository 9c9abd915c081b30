//! A line whose two ends are both in this node.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use leasehold_runtime::Gate;

use crate::{
    backlog::Backlog,
    failure::Failure,
    line::{Carrier, Inbox, Line, LineId, Progress},
    outbox::Outbox,
    passing::StubTranslator,
    socket::Outlet,
};

/// Each line receives what is sent on the other. What the first receives must pass `gate`.
pub fn pipe(backlog: &Backlog, gate: Option<Arc<dyn Gate>>) -> (Line, Line) {
    let [first, second] = [(); 2].map(|()| Inbox::new(backlog));
    let line = |own: &Arc<Inbox>, other: &Arc<Inbox>, gate| {
        let pipe = Pipe { other: other.clone(), is_closed: false.into(), outbox: Outbox::default() };
        Line::new(0, Arc::new(pipe), own.clone(), gate)
    };
    (line(&first, &second, gate), line(&second, &first, None))
}

struct Pipe {
    other: Arc<Inbox>,
    is_closed: AtomicBool,
    /// It stays empty. The backlog is what bounds a pipe.
    outbox: Outbox,
}

impl Carrier for Pipe {
    fn send(&self, line: LineId, frames: &mut [u8]) {
        if !self.is_closed.load(Relaxed) {
            match self.other.push(frames, Progress::Running) {
                Ok(()) => self.other.wake(),
                Err(failure) => self.close(line, &failure),
            }
        }
    }

    fn close(&self, _: LineId, failure: &Failure) {
        if !self.is_closed.swap(true, Relaxed) {
            self.other.end(failure.clone());
        }
    }

    fn outlet(self: Arc<Self>, _: LineId) -> Option<Outlet> {
        Some(Outlet::Here(self.other.clone()))
    }

    fn translator(&self) -> Option<&StubTranslator> {
        None
    }

    fn outbox(&self) -> &Outbox {
        &self.outbox
    }
}
