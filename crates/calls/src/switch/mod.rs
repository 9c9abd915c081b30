//! A switch makes one Cap'n Proto connection to a process look like a connection for each call.
//!
//! It follows every question and export, so it knows which call each message belongs to and when
//! a call is over, and it can fail one call without disturbing the rest. The same code serves
//! callers and callees. They differ only in who opens lines: the process, through a
//! [`Reception`], or the node, through [`Switch::dial`].

mod bridge;
mod course;
mod ledger;
mod reception;
mod table;
#[cfg(test)]
mod tests;

use std::{cell::Cell, io, pin::Pin, sync::Arc};

use bytes::{Buf, BytesMut};
use futures::{FutureExt, future::OptionFuture};
use leasehold_annex::Held;
use leasehold_runtime::{DebugPort, EventCount, Gate};
use parking_lot::Mutex;
use tokio::{io::AsyncRead, net::UnixStream};
use tokio_util::io::poll_read_buf;

use bridge::Bridge;
pub use reception::{Arrival, Reception};
use table::Table;

use crate::{
    failure::Failure,
    line::{Carrier, Line, LineId},
    outbox::{Outbox, Urgency},
    passing::StubTranslator,
    wire::{self, Frames, Malformed, Message, build, workerd::Recipient},
};

const READ_BYTES: usize = 32 << 10;

pub struct Switch {
    state: Mutex<(Table, Bridge)>,
    outbox: Outbox,
    translator: StubTranslator,
}

impl Switch {
    /// A switch for a connection that a process made for its stubs.
    pub fn for_caller(translator: StubTranslator) -> Arc<Self> {
        let table = Table::new(translator.node.backlogs.of(translator.version.tenant));
        Arc::new(Self {
            state: Mutex::new((table, Bridge::default())),
            outbox: Outbox::default(),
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

    pub async fn ping(&self) {
        self.translator.ping().await;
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
            let (line, inbox) = table.open_event(recipient, cf, out)?;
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
        let is_awaited = Cell::new(false);
        let urgency = |frames: &[u8]| match Urgency::of(frames) {
            Urgency::CanWait if !is_awaited.get() => Urgency::CanWaitLong,
            urgency => urgency,
        };
        self.outbox.append(urgency, |out| {
            let start = out.len();
            let edited = edit(table, bridge, out);
            bridge.intercept(table, out, start);
            is_awaited.set(std::mem::take(&mut table.is_awaited));
            edited
        })
    }

    /// Carries a callee's lines until the connection ends.
    pub async fn serve_callee(self: &Arc<Self>, stream: UnixStream, port: DebugPort) {
        let (switch, events) = (Arc::downgrade(self), port.events());
        self.edit(|table, _| {
            (table.buffers, table.events_may_end_late) = (port.buffers(), !port.is_traced())
        });
        port.end_answered_calls_with(move || {
            let switch = switch.upgrade().filter(|switch| !switch.outbox.is_empty());
            OptionFuture::from(switch.map(async |switch| switch.ping().await)).map(drop).boxed()
        });
        self.serve(stream.into(), events, BytesMut::new(), |frames| {
            self.take(frames, |table, message, frame, out| {
                table.receive(table.line_of(message), false, message, frame, out)
            })
        })
        .await;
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
        self.state.lock().0.events = events;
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

impl Carrier for Switch {
    fn send(&self, line: LineId, frames: &mut [u8]) {
        self.edit(|table, out| table.send(line, frames, out));
    }

    fn close(&self, line: LineId, failure: &Failure) {
        self.edit(|table, out| table.close(line, failure, out));
    }

    fn translator(&self) -> Option<&StubTranslator> {
        Some(&self.translator)
    }

    fn outbox(&self) -> &Outbox {
        &self.outbox
    }
}
