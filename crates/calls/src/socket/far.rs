//! The far end of a socket, as its entry has it: the process that called the object, or the client itself once that process has
//! [handed it over](leasehold_runtime::Visitor).

use std::{
    future::poll_fn,
    pin::{Pin, pin},
    sync::Arc,
    task::{Context, Poll},
};

use futures::{
    FutureExt, Stream, StreamExt,
    future::{BoxFuture, OptionFuture},
    stream,
};
use leasehold_runtime::{Leave, Visitor};
use leasehold_streams::websocket::{Client, Dismissal, Message};
use tokio::{sync::oneshot, time::timeout};

use super::{DELIVERY_PATIENCE, SERVICE_RESTART, junction::Junction, parcel::Charge};
use crate::{
    failure::Failure,
    line::{Batch, Line},
};

const STOPPING: Dismissal = Dismissal(SERVICE_RESTART, "This node is stopping.");
const STOPPED: Dismissal = Dismissal(SERVICE_RESTART, "The Worker was stopped.");
const NO_ROOM: Dismissal = Dismissal(SERVICE_RESTART, "Too much data is queued.");

pub enum Far {
    Process(Box<Process>),
    /// The answer to its upgrade is being written.
    Arriving(Box<Visitor>),
    Client(Held),
    Gone,
}

pub struct Process {
    line: Arc<Line>,
    /// What has been received may be waiting at the caller's gate, so that is never broken off.
    batches: Pin<Box<dyn Stream<Item = Result<Batch, Failure>> + Send>>,
    offer: Option<oneshot::Receiver<Visitor>>,
}

pub struct Held {
    client: Client,
    /// Why the node closes it. Absent once that has come.
    notice: Option<BoxFuture<'static, Dismissal>>,
    _leave: Arc<Leave>,
    is_writable: bool,
    /// For the message that is arriving.
    charge: Charge,
}

impl Far {
    pub fn new(line: Line, offer: Option<oneshot::Receiver<Visitor>>) -> Self {
        let line = Arc::new(line);
        let batches = stream::repeat(line.clone()).then(async |line| line.receive_as_sent().await).boxed();
        Self::Process(Box::new(Process { line, batches, offer }))
    }

    /// Passes on what the junction has for it, and returns once it has told the junction something. It can be broken off at any point.
    pub async fn exchange(&mut self, junction: &mut Junction) {
        loop {
            match self {
                Self::Process(process) => match process.exchange(junction).await {
                    Some(visitor) => self.hand_over(visitor, junction),
                    None => return,
                },
                Self::Arriving(_) => return self.arrive(junction).await,
                Self::Client(held) => return poll_fn(|cx| held.poll_exchange(cx, junction)).await,
                Self::Gone => return std::future::pending().await,
            }
        }
    }

    fn hand_over(&mut self, visitor: Visitor, junction: &mut Junction) {
        junction.begin_again();
        *self = Self::Arriving(Box::new(visitor));
    }

    async fn arrive(&mut self, junction: &mut Junction) {
        let Self::Arriving(visitor) = self else { return };
        let connection = (&mut visitor.upgrade).await;
        let (Self::Arriving(visitor), Ok(connection)) = (std::mem::replace(self, Self::Gone), connection)
        else {
            return junction.caller.has_left = true;
        };
        metrics::counter!("leasehold_sockets_handed_over_total").increment(1);
        let leave = Arc::new(visitor.leave);
        *self = Self::Client(Held {
            client: Client::new(connection, visitor.deflates),
            _leave: leave.clone(),
            notice: Some(notice(leave).boxed()),
            is_writable: true,
            charge: Charge::new(junction.backlog.clone()),
        });
    }

    /// Gives it what is left, and ends it.
    pub async fn finish(mut self, junction: &mut Junction) {
        if let Self::Process(process) = self {
            let Process { line, batches, offer } = *process;
            line.send(&mut junction.finish().unwrap_or_default()).await;
            drop((line, batches));
            // The handler may have yet to answer, and its client would then get all this from here.
            let Some(Ok(visitor)) = OptionFuture::from(offer).await else { return };
            self = Self::Gone;
            self.hand_over(visitor, junction);
        }
        self.arrive(junction).await;
        if let Self::Client(held) = &mut self {
            junction.hush();
            let written = poll_fn(|cx| {
                while held.poll_write(cx, junction).is_ready() {}
                if held.is_writable { Poll::Pending } else { Poll::Ready(()) }
            });
            _ = timeout(DELIVERY_PATIENCE, pin!(written)).await;
        }
    }
}

impl Process {
    async fn exchange(&mut self, junction: &mut Junction) -> Option<Visitor> {
        junction.show_caller();
        self.line.flush(&mut junction.caller.out).await;
        if let Some(offer) = self.offer.as_mut().filter(|_| !junction.can_begin_again()) {
            offer.close();
        }
        tokio::select! {
            biased;
            Some(visitor) = OptionFuture::from(self.offer.as_mut()) => {
                self.offer = None;
                return visitor.inspect_err(|_| junction.forget_shown()).ok();
            }
            batch = self.batches.next(), if !junction.caller.has_left => {
                if !matches!(batch, Some(Ok(batch)) if junction.hear_caller(&batch.frames).is_ok()) {
                    junction.caller.has_left = true;
                }
            }
            else => std::future::pending().await,
        }
        None
    }
}

impl Held {
    fn poll_exchange(&mut self, cx: &mut Context, junction: &mut Junction) -> Poll<()> {
        let mut has_news = false;
        if let Some(Poll::Ready(notice)) = self.notice.as_mut().map(|it| it.poll_unpin(cx)) {
            // The client of a stopping node may still answer, and its object then hears that.
            if notice == STOPPING {
                dismiss(junction, notice)
            } else {
                refuse(junction, notice)
            }
            (self.notice, has_news) = (None, true);
        }
        has_news |= self.poll_write(cx, junction).is_ready();
        while junction.has_room_for_client()
            && let Poll::Ready(next) = self.client.poll_receive(cx)
        {
            has_news = true;
            match next {
                Some(Ok(message)) => junction.hear_client(message),
                Some(Err(dismissal)) => refuse(junction, dismissal),
                None => junction.caller.has_left = true,
            }
        }
        let held = self.client.held_bytes();
        self.charge.set(held);
        if !junction.caller.has_left && !junction.backlog.admits(held) {
            refuse(junction, NO_ROOM);
            has_news = true;
        }
        if has_news { Poll::Ready(()) } else { Poll::Pending }
    }

    /// It is ready if any messages have been taken.
    fn poll_write(&mut self, cx: &mut Context, junction: &mut Junction) -> Poll<()> {
        let mut taken = false;
        // A client that can't be written to may still have messages on their way in.
        while self.is_writable {
            match self.client.poll_send(cx, junction.unsent()) {
                Poll::Ready(Ok(0)) => {
                    self.is_writable = !(junction.is_hushed() && self.client.poll_shutdown(cx).is_ready());
                    break;
                }
                Poll::Ready(Ok(count)) => taken |= junction.client_took(count),
                Poll::Ready(Err(_)) => self.is_writable = false,
                Poll::Pending => break,
            }
        }
        if !self.is_writable {
            taken |= junction.client_took(usize::MAX);
        }
        if taken { Poll::Ready(()) } else { Poll::Pending }
    }
}

async fn notice(leave: Arc<Leave>) -> Dismissal {
    tokio::select! {
        biased;
        () = leave.stopped() => STOPPED,
        () = leave.turn() => STOPPING,
    }
}

fn dismiss(junction: &mut Junction, Dismissal(code, reason): Dismissal) {
    junction.send_close(Message::close(code, reason.as_bytes()));
    junction.hush();
}

fn refuse(junction: &mut Junction, dismissal: Dismissal) {
    dismiss(junction, dismissal);
    junction.caller.has_left = true;
}
