//! A switch makes one Cap'n Proto connection to a process look like a connection for each call.
//!
//! It follows every question and export, so it knows which call each message belongs to and when
//! a call is over, and it can fail one call without disturbing the rest. The same code serves
//! callers and callees. They differ only in who opens lines: the process, through a
//! [`Reception`], or the node, through [`Switch::dial`].

mod bridge;
mod course;
mod event;
mod ledger;
mod reception;
mod sessions;
mod table;
#[cfg(test)]
mod tests;

use std::{
    cell::Cell,
    io,
    mem::take,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use bytes::{Buf, BytesMut};
use futures::{
    FutureExt,
    future::{BoxFuture, OptionFuture},
};
use leasehold_annex::Held;
use leasehold_objects::Connection;
use leasehold_runtime::{DebugPort, EventCount, Gate};
use parking_lot::Mutex;
use tokio::{
    io::AsyncRead,
    net::UnixStream,
    sync::Notify,
    time::{Instant, sleep_until},
};
use tokio_util::io::poll_read_buf;

use bridge::Bridge;
pub use reception::{Arrival, Reception};
use sessions::Purpose;
use table::Table;

use crate::{
    failure::Failure,
    line::{Carrier, Line, LineId},
    outbox::{KEPT, Outbox, Urgency, beat_after},
    passing::StubTranslator,
    wire::{self, Frames, Malformed, Message, build, workerd::Recipient},
};

const READ_BYTES: usize = 32 << 10;

pub struct Switch {
    state: Mutex<(Table, Bridge)>,
    outbox: Outbox,
    /// An object has had a plain RPC, when none had of late.
    called: Notify,
    /// A callee's process has written.
    heard: Notify,
    heard_bytes: AtomicU64,
    translator: StubTranslator,
}

impl Switch {
    /// A switch for a connection that a process made for its stubs.
    pub fn for_caller(translator: StubTranslator) -> Arc<Self> {
        let table = Table::new(translator.node.backlogs.of(translator.version.tenant));
        Arc::new(Self {
            state: Mutex::new((table, Bridge::default())),
            outbox: Outbox::default(),
            called: Notify::new(),
            heard: Notify::new(),
            heard_bytes: 0.into(),
            translator,
        })
    }

    /// A switch for a process's debug port.
    pub fn for_callee(translator: StubTranslator) -> Arc<Self> {
        let switch = Self::for_caller(translator);
        switch.edit(|_, out| build::bootstrap(out, table::DEBUG_PORT));
        switch
    }

    /// A caller's first frames, as [`Self::dial`] must be given them. They wait here, counted in their
    /// backlog, while the process is not reading.
    pub async fn import(&self, frames: &[u8]) -> Result<BytesMut, Failure> {
        let imported = self.translator.import(frames).await?;
        self.outbox.room().await;
        Ok(imported.unwrap_or_else(|| frames.into()))
    }

    /// Waits until a call could use one of its object's spare sessions, if it need only wait for the process to read.
    pub async fn wait_for_session(&self, recipient: Recipient<'_>, frames: &[u8]) {
        loop {
            let heard = self.heard.notified();
            if !self.state.lock().0.sessions.is_worth_a_wait(recipient, frames) {
                return;
            }
            heard.await;
        }
    }

    /// Starts an event in the process and queues the caller's first frames for it. Events start
    /// in the order in which they were dialled.
    pub fn dial(
        self: &Arc<Self>,
        recipient: Recipient,
        cf: Option<&str>,
        frames: &mut [u8],
        gate: Option<Arc<dyn Gate>>,
    ) -> Result<Line, Failure> {
        let (line, inbox) = self.edit(|table, out| {
            let purpose = Purpose::of(recipient, frames);
            if purpose.is_some() && table.sessions.is_empty() {
                self.called.notify_one();
            }
            let (line, inbox) = table.open_event(recipient, cf, purpose, out)?;
            table.send(line, frames, out);
            Ok::<_, Failure>((line, inbox))
        })?;
        Ok(Line::new(line, self.clone(), inbox, gate))
    }

    fn edit<T>(&self, edit: impl FnOnce(&mut Table, &mut BytesMut) -> T) -> T {
        self.edit_with_bridge(|table, _, out| edit(table, out))
    }

    fn edit_with_bridge<T>(&self, edit: impl FnOnce(&mut Table, &mut Bridge, &mut BytesMut) -> T) -> T {
        let (table, bridge) = &mut *self.state.lock();
        let (waits_long_up_to, long_wait) = (Cell::new(Urgency::Nothing), Cell::new(Urgency::Leftover));
        let urgency = |frames: &[u8]| match Urgency::of(frames) {
            urgency if urgency <= waits_long_up_to.get() => urgency.min(long_wait.get()),
            urgency => urgency,
        };
        self.outbox.append(urgency, |out| {
            let start = out.len();
            let edited = edit(table, bridge, out);
            bridge.intercept(table, out, start);
            let is_awaited = take(&mut table.is_awaited) || table.has_calling_objects;
            if take(&mut table.is_for_open_line) {
                long_wait.set(Urgency::CanWaitLong);
            }
            waits_long_up_to.set(match (take(&mut table.only_acknowledges), is_awaited) {
                (true, _) => Urgency::Now,
                (false, false) => Urgency::CanWait,
                (false, true) => Urgency::Nothing,
            });
            edited
        })
    }

    /// Carries a callee's lines until the connection ends.
    pub async fn serve_callee(self: &Arc<Self>, stream: UnixStream, port: DebugPort) {
        let (switch, events) = (Arc::downgrade(self), port.events());
        self.edit(|table, _| (table.buffers, table.has_spans) = (port.buffers(), port.has_spans()));
        port.end_answered_calls_with(move || {
            let switch = switch.upgrade().inspect(|switch| _ = switch.expire_sessions(Instant::now()));
            let switch = switch.filter(|switch| !switch.outbox.is_empty());
            OptionFuture::from(switch.map(async |switch| switch.ping().await)).map(drop).boxed()
        });
        let serve = self.serve(stream.into(), events, BytesMut::new(), |frames| {
            let before = frames.0.len();
            self.take(frames, Table::receive_from_callee)?;
            self.heard_bytes.fetch_add((before - frames.0.len()) as u64, Relaxed);
            self.heard.notify_waiters();
            Ok(())
        });
        tokio::select! {
            biased;
            () = self.end_unused_sessions() => {}
            () = serve => {}
        }
    }

    async fn end_unused_sessions(&self) {
        loop {
            self.called.notified().await;
            while !self.state.lock().0.sessions.is_empty() {
                let beat = beat_after(Instant::now());
                sleep_until(beat).await;
                if self.expire_sessions(beat - KEPT) {
                    self.outbox.hurry();
                }
            }
        }
    }

    fn expire_sessions(&self, then: Instant) -> bool {
        self.edit(|table, out| table.expire_sessions(then, out))
    }

    /// Carries a caller's lines until the connection ends, and hands each new one to `arrive`.
    /// `unread` is what has been read from the stream already.
    pub async fn serve_caller(
        self: &Arc<Self>,
        stream: Held<UnixStream>,
        unread: BytesMut,
        gate: Option<Arc<dyn Gate>>,
        events: EventCount,
        mut arrive: impl FnMut(Line, Arrival),
    ) {
        // Not every write counts, or a loop that awaits calls would never be stopped.
        self.edit(|table, _| (table.events, table.has_calling_objects) = (events, gate.is_some()));
        let mut reception = Reception::default();
        self.serve(stream, EventCount::default(), unread, |frames| {
            let taken =
                self.take(frames, |table, message, frame, out| reception.admit(table, message, frame, out));
            for (line, inbox, arrival) in reception.arrivals() {
                arrive(Line::new(line, self.clone(), inbox, gate.clone()), arrival);
            }
            taken
        })
        .await;
    }

    fn take(
        &self,
        frames: &mut Frames,
        mut take: impl FnMut(&mut Table, &Message, &mut [u8], &mut BytesMut) -> Result<(), Malformed>,
    ) -> Result<(), Malformed> {
        self.edit_with_bridge(|table, bridge, out| {
            while let Some(frame) = frames.pop()? {
                let mut shortened = wire::shorten_exception(frame);
                let frame = shortened.as_deref_mut().unwrap_or(frame);
                let mut message = Message::parse(frame)?;
                if bridge.admit(table, &mut message, frame, out)? {
                    take(table, &message, frame, out)?;
                }
            }
            table.flush(out);
            Ok(())
        })
    }

    async fn serve(
        &self,
        stream: Held<UnixStream>,
        events: EventCount,
        unread: BytesMut,
        take: impl FnMut(&mut Frames) -> Result<(), Malformed>,
    ) {
        let (reader, writer) = tokio::io::split(stream);
        let ended = tokio::select! {
            biased;
            ended = self.read(reader, unread, take) => ended,
            ended = self.outbox.write_to(events.writes_to(writer)) => ended,
        };
        if let Err(error) = ended {
            tracing::trace!(%error, "a connection to a runtime process ended");
        }
        self.disconnect();
    }

    pub fn disconnect(&self) {
        self.state.lock().0.disconnect();
        self.outbox.close();
        self.heard.notify_waiters();
    }

    async fn read(
        &self,
        mut reader: impl AsyncRead + Unpin,
        mut buffer: BytesMut,
        mut take: impl FnMut(&mut Frames) -> Result<(), Malformed>,
    ) -> io::Result<()> {
        loop {
            let mut frames = Frames(&mut buffer);
            take(&mut frames).map_err(io::Error::other)?;
            let left = frames.0.len();
            buffer.advance(buffer.len() - left);
            self.outbox.room().await;
            let frame = wire::frame_length(&buffer).map_err(io::Error::other)?.unwrap_or(0);
            let read = std::future::poll_fn(|cx| {
                buffer.reserve(frame.saturating_sub(left).max(READ_BYTES));
                let read = poll_read_buf(Pin::new(&mut reader), cx, &mut buffer);
                if buffer.is_empty() {
                    // A node holds tens of thousands of idle connections, one for each WebSocket.
                    buffer = BytesMut::new();
                }
                read
            });
            if read.await? == 0 {
                return Ok(());
            }
        }
    }
}

impl Connection for Switch {
    fn unstarted(&self) -> usize {
        self.state.lock().0.unstarted()
    }

    fn ping(&self) -> BoxFuture<'_, ()> {
        self.translator.ping().boxed()
    }

    fn heard_bytes(&self) -> u64 {
        self.heard_bytes.load(Relaxed)
    }
}

impl Carrier for Switch {
    fn owes_answer(&self, line: LineId) -> bool {
        self.state.lock().0.owes_answer(line)
    }

    fn send(&self, line: LineId, frames: &mut [u8]) {
        self.edit(|table, out| table.send(line, frames, out));
    }

    fn close(&self, line: LineId, failure: &Failure) {
        self.edit(|table, out| table.hang_up(line, failure, out));
    }

    fn translator(&self) -> Option<&StubTranslator> {
        Some(&self.translator)
    }

    fn outbox(&self) -> &Outbox {
        &self.outbox
    }
}
