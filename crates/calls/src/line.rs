//! A line carries one call: the messages of one RPC session, or of one `fetch` and the body or
//! WebSocket that it leads to.
//!
//! Many lines share a connection, whose reader never waits for any one of them. A line that is
//! held, by a move or by its gate, therefore delays no other.

use std::{
    collections::VecDeque,
    future::pending,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use bytes::BytesMut;
use futures::{
    FutureExt, TryFutureExt,
    future::{MaybeDone, OptionFuture},
};
use leasehold_model::{Epoch, Incarnation};
use leasehold_runtime::{Agent, Ahead, Awaiting, Gate, Origin};
use leasehold_timing::Phase;
use parking_lot::Mutex;
use tokio::{sync::Notify, time::timeout};

use crate::{
    backlog::Backlog,
    failure::Failure,
    outbox::Outbox,
    passing::StubTranslator,
    socket::{Outlet, Tray},
    undelivered::Undelivered,
    wire::{self, workerd::is_of_stream},
};

/// How many of a line's batches wait at the gate side by side. Later ones merge.
const GATED_BATCHES: usize = 8;
/// How long a call that its caller has taken back waits for its callee's last word. With the store down that stays at
/// the gate, and a whole outage's attempts would otherwise be kept, and answered ahead of those who are still there.
const LAST_WORD: Duration = Duration::from_secs(1);

pub type LineId = u64;

/// A connection that carries lines.
pub trait Carrier: Send + Sync {
    /// Queues whole frames. Those for a line that has ended are dropped.
    fn send(&self, line: LineId, frames: &mut [u8]);
    /// Ends a line. Whatever is still unanswered on it gets `failure`.
    fn close(&self, line: LineId, failure: &Failure);
    /// Tells the other end, if that is a node, that the line's caller is awaited.
    fn tell_due(&self, _line: LineId, _due: Instant) {}
    /// Whether a callee's process owes the answer to a call on a stub that it has given out on this line.
    fn owes_answer(&self, _line: LineId) -> bool {
        false
    }
    /// Where a socket's gathered messages go, unless the connection leads to a process.
    fn outlet(self: Arc<Self>, _line: LineId) -> Option<Outlet> {
        None
    }
    /// Present if the connection leads to a process.
    fn translator(&self) -> Option<&StubTranslator>;
    fn outbox(&self) -> &Outbox;
}

/// How far a call has come, as of some batch from its callee.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Progress {
    #[default]
    Running,
    /// A response has its head, and its body may follow.
    Responding,
    /// It has its result, its whole response or its WebSocket, which may keep the line open.
    Answered,
}

/// An owner's first word on a line.
#[derive(Clone, Copy, Debug)]
pub enum Verdict {
    Accepted,
    /// Nothing ran.
    NotHere(Epoch),
    /// Nothing ran, since the object is a straggler on that node.
    At(Incarnation),
}

/// Whole frames. They count toward their tenant's backlog until dropped.
pub struct Batch {
    pub frames: BytesMut,
    pub progress: Progress,
    backlog: Backlog,
}

impl Batch {
    fn empty(backlog: Backlog) -> Self {
        Self { frames: BytesMut::new(), progress: Progress::Running, backlog }
    }

    pub fn backlog(&self) -> Backlog {
        self.backlog.clone()
    }

    fn replace(&mut self, frames: Option<BytesMut>) {
        if let Some(frames) = frames {
            self.backlog.add(frames.len());
            self.backlog.remove(std::mem::replace(&mut self.frames, frames).len());
        }
    }
}

impl Drop for Batch {
    fn drop(&mut self) {
        self.backlog.remove(self.frames.len());
    }
}

/// A call's first frames. How long they must wait at their gate depends on where they go.
pub struct Opening {
    batch: Batch,
    ahead: Ahead,
}

impl Opening {
    pub fn is_fetch(&self) -> bool {
        wire::call_of(&self.batch.frames, wire::workerd::HTTP_REQUEST).is_ok()
    }

    /// The question of its `fetch`, if that asks for a WebSocket.
    pub fn upgrade(&self) -> Option<u32> {
        wire::socket::upgrade(&self.batch.frames)
    }

    /// The frames, once they may go to the process behind `receiver`, or with no receiver, anywhere.
    pub async fn frames_for(&self, receiver: Option<&dyn Gate>) -> Result<&[u8], Failure> {
        self.ahead.pass_to(receiver).await.or(Err(Failure::RESET))?;
        Ok(&self.batch.frames)
    }
}

/// What a connection's reader has for one line.
pub struct Inbox {
    mail: Mutex<Mail>,
    changed: Notify,
    pub tray: Tray,
}

struct Mail {
    batch: Batch,
    verdict: Option<Verdict>,
    end: Option<Failure>,
    is_taken_back: bool,
    tap: Option<Arc<dyn Tap>>,
    /// On a trunk: the caller, or what stands for it on the owner's node, with the wait that its own node has last told of.
    caller: Option<(Arc<Agent>, Option<Awaiting>)>,
}

/// Sees each of a line's frames as it arrives.
pub trait Tap: Send + Sync {
    /// Says whether the frame is to be received. A refusal also drops any that came with it, but a process's come singly.
    fn see(&self, frame: &[u8]) -> bool;
}

impl Inbox {
    pub fn new(backlog: &Backlog) -> Arc<Self> {
        let batch = Batch::empty(backlog.clone());
        let mail = Mail { batch, verdict: None, end: None, is_taken_back: false, tap: None, caller: None };
        Arc::new(Self { mail: Mutex::new(mail), changed: Notify::new(), tray: Tray::default() })
    }

    pub fn backlog(&self) -> Backlog {
        self.mail.lock().batch.backlog()
    }

    /// Adds frames without waking the line, so that those of one read travel together.
    pub fn push(&self, frames: &[u8], progress: Progress) -> Result<(), Failure> {
        let Mail { batch, tap, .. } = &mut *self.mail.lock();
        if tap.as_ref().is_some_and(|tap| !wire::frames(frames).all(|frame| tap.see(frame))) {
            return Ok(());
        }
        if !batch.backlog.admits(batch.frames.len() + frames.len()) {
            return Err(Failure::BACKLOG);
        }
        batch.backlog.add(frames.len());
        batch.frames.extend_from_slice(frames);
        batch.progress = batch.progress.max(progress);
        Ok(())
    }

    pub fn wake(&self) {
        self.changed.notify_one();
    }

    pub fn decide(&self, verdict: Verdict) {
        self.mail.lock().verdict = Some(verdict);
        self.wake();
    }

    pub fn set_caller(&self, caller: Arc<Agent>) {
        self.mail.lock().caller = Some((caller, None));
    }

    pub fn caller(&self) -> Option<Arc<Agent>> {
        self.mail.lock().caller.as_ref().map(|(caller, _)| caller.clone())
    }

    pub fn await_caller_until(&self, due: Instant) {
        if let Some((caller, awaiting)) = &mut self.mail.lock().caller {
            *awaiting = Some(caller.await_until(due));
        }
    }

    pub fn end(&self, failure: Failure) {
        self.mail.lock().end = Some(failure);
        self.wake();
    }

    /// The caller can notice nothing more on this line, which now ends within [`LAST_WORD`].
    pub fn take_back(&self) {
        self.mail.lock().is_taken_back = true;
    }

    #[cfg(test)]
    pub fn waiting(&self) -> BytesMut {
        self.mail.lock().batch.frames.clone()
    }

    async fn until<T>(&self, mut find: impl FnMut(&mut Mail) -> Option<T>) -> Result<T, Failure> {
        loop {
            let is_taken_back = {
                let mut mail = self.mail.lock();
                if let Some(found) = find(&mut mail) {
                    return Ok(found);
                }
                if let Some(failure) = &mail.end {
                    return Err(failure.clone());
                }
                mail.is_taken_back
            };
            match is_taken_back {
                true => Box::pin(timeout(LAST_WORD, self.changed.notified())).await.or(Err(Failure::LOST))?,
                false => self.changed.notified().await,
            }
        }
    }

    pub(crate) async fn next(&self) -> Result<Batch, Failure> {
        self.until(|Mail { batch, .. }| {
            (!batch.frames.is_empty()).then(|| std::mem::replace(batch, Batch::empty(batch.backlog.clone())))
        })
        .await
    }
}

/// Whose frames are being forwarded.
#[derive(Clone, Copy)]
enum Side<'a> {
    Caller(&'a Undelivered),
    Callee(&'a Undelivered),
}

/// One end of a line. Dropping it ends the line.
pub struct Line {
    pub id: LineId,
    carrier: Arc<dyn Carrier>,
    inbox: Arc<Inbox>,
    /// What everything received on this line must pass, if it comes from an object's process.
    gate: Option<Arc<dyn Gate>>,
    origin: Option<Box<Origin>>,
    /// Set if all of that goes back into the same process, or nowhere.
    stays_inside: AtomicBool,
    /// Set once another has its place.
    is_taken: AtomicBool,
    failure: Failure,
}

impl Line {
    pub fn new(
        id: LineId,
        carrier: Arc<dyn Carrier>,
        inbox: Arc<Inbox>,
        gate: Option<Arc<dyn Gate>>,
    ) -> Self {
        let (stays_inside, is_taken) = Default::default();
        Self { id, carrier, inbox, gate, origin: None, stays_inside, is_taken, failure: Failure::LOST }
    }

    /// The same end of a socket's line, for another task. Dropping this one then ends nothing.
    pub fn take(&self) -> Self {
        self.is_taken.store(true, Relaxed);
        Self::new(self.id, self.carrier.clone(), self.inbox.clone(), self.gate.clone())
    }

    pub fn outlet(&self) -> Option<Outlet> {
        self.carrier.clone().outlet(self.id)
    }

    pub fn tray(&self) -> &Tray {
        &self.inbox.tray
    }

    pub fn made_by(mut self, origin: Option<Origin>) -> Self {
        self.origin = origin.map(Box::new);
        self
    }

    pub fn fail(mut self, failure: Failure) {
        self.failure = failure;
    }

    pub fn owes_answer(&self) -> bool {
        self.carrier.owes_answer(self.id)
    }

    pub fn tell_due(&self, due: Instant) {
        self.carrier.tell_due(self.id, due);
    }

    pub async fn verdict(&self) -> Result<Verdict, Failure> {
        self.inbox.until(|mail| mail.verdict).await
    }

    /// The next frames, once they may leave their node.
    pub async fn receive(&self) -> Result<Batch, Failure> {
        let mut batch = self.receive_as_sent().await?;
        self.export(&mut batch).await?;
        Ok(batch)
    }

    /// As [`Self::receive`], for a call that has yet to be routed.
    pub async fn receive_opening(&self) -> Result<Opening, Failure> {
        let mut batch = self.inbox.next().await?;
        let ahead = OptionFuture::from(self.gate.as_ref().map(|gate| gate.pass_ahead())).await;
        let ahead = ahead.transpose().or(Err(Failure::RESET))?.unwrap_or_default();
        if self.tells_of_undone_writes(&batch) {
            return Err(Failure::RESET);
        }
        self.export(&mut batch).await?;
        Ok(Opening { batch, ahead })
    }

    /// Corrects the URL of the `fetch` whose first frames are waiting to be received.
    pub fn set_url(&self, url: &str) -> Result<(), Failure> {
        let batch = &mut self.inbox.mail.lock().batch;
        batch.replace(Some(wire::workerd::with_url(&batch.frames, url)?));
        Ok(())
    }

    /// Whether the caller has given up a call that has not started, and whose `first` frames these are.
    pub fn is_given_up(&self, first: &Opening) -> bool {
        let mail = self.inbox.mail.lock();
        mail.end.is_some() || wire::cancels_event(&[&first.batch.frames, &mail.batch.frames])
    }

    /// Waits until `find` finds something in the frames that have yet to be received. It may change them.
    pub async fn peek<T>(&self, mut find: impl FnMut(&mut [u8]) -> Option<T>) -> Result<T, Failure> {
        self.inbox.until(|mail| find(&mut mail.batch.frames)).await
    }

    /// Shows `tap` all that has yet to be received.
    pub fn tap(&self, tap: Arc<dyn Tap>) {
        let mut mail = self.inbox.mail.lock();
        wire::frames(&mail.batch.frames).for_each(|frame| _ = tap.see(frame));
        mail.tap = Some(tap);
    }

    pub fn set_gate(&mut self, gate: Arc<dyn Gate>) {
        self.gate = Some(gate);
    }

    /// Ends the line. What has been read can still be received, and `failure` follows it.
    pub fn hang_up(&self, failure: &Failure) {
        self.carrier.close(self.id, failure);
    }

    /// One half of [`Self::join`].
    pub async fn forward_to_caller(&self, caller: &Self) -> Failure {
        self.forward(caller, Side::Callee(&Undelivered::default()), |_| ()).await
    }

    pub fn stay_inside(&self) {
        self.stays_inside.store(true, Relaxed);
    }

    /// As [`Self::receive`], but with the process's own tokens for any stubs.
    pub async fn receive_as_sent(&self) -> Result<Batch, Failure> {
        let batch = self.inbox.next().await?;
        self.pass_to(None).await?;
        if self.tells_of_undone_writes(&batch) { Err(Failure::RESET) } else { Ok(batch) }
    }

    pub async fn export(&self, batch: &mut Batch) -> Result<(), Failure> {
        if let Some(translator) = self.carrier.translator() {
            batch.replace(translator.export(&batch.frames).await?);
        }
        Ok(())
    }

    async fn hand_over(&self, batch: &mut Batch, to: &Self, side: Side<'_>) -> Result<(), Failure> {
        self.export(batch).await?;
        if let Some(translator) = to.carrier.translator() {
            batch.replace(translator.import(&batch.frames).await?);
        }
        let mut frames = &mut batch.frames[..];
        match side {
            Side::Callee(undelivered) => undelivered.note_callees(frames, batch.progress),
            Side::Caller(undelivered) => {
                while let Some(early) = undelivered.note_callers(frames) {
                    to.send(frames.split_off_mut(..early).unwrap_or_default()).await;
                    undelivered.delivered().await;
                }
            }
        }
        to.send(frames).await;
        Ok(())
    }

    /// Sends frames that hold no stub, or whose stubs have been imported.
    pub async fn send(&self, frames: &mut [u8]) {
        if !frames.is_empty() {
            self.carrier.outbox().room().await;
            self.carrier.send(self.id, frames);
        }
    }

    /// As [`Self::send`], for a wait that may be broken off. The frames stay in `queue` until they have been sent.
    pub async fn flush(&self, queue: &mut BytesMut) {
        self.send(queue).await;
        *queue = BytesMut::new();
    }

    fn pass_to(
        &self,
        receiver: Option<&Arc<dyn Gate>>,
    ) -> impl Future<Output = Result<(), Failure>> + Unpin + use<> {
        let gate = self.gate.as_ref().filter(|_| !self.stays_inside.load(Relaxed));
        let pass = OptionFuture::from(gate.map(|gate| match receiver.cloned() {
            Some(to) => {
                gate.pass_ahead().and_then(async move |ahead| ahead.pass_to(Some(&*to)).await).boxed()
            }
            None => gate.pass(),
        }));
        pass.map(|passed| passed.unwrap_or(Ok(())).map_err(|_| Failure::RESET))
    }

    /// workerd holds back all other output until its commit, but not a stream's chunks or its end.
    fn tells_of_undone_writes(&self, batch: &Batch) -> bool {
        let Some(gate) = &self.gate else { return false };
        let has_undone_writes = gate.has_undone_writes()
            || self.origin.as_ref().is_some_and(|origin| gate.has_undone_writes_since(origin));
        let is_chunk = |message| matches!(message, wire::Message::Call(call) if is_of_stream(call.method));
        has_undone_writes && wire::messages(&batch.frames).any(is_chunk)
    }

    /// Forwards what this line receives, in order, until it ends. `sent` hears of each batch.
    ///
    /// A batch joins the gate as soon as it is read. Were it to wait for the one before it, it
    /// would also have to wait for every commit made meanwhile.
    async fn forward(&self, to: &Self, side: Side<'_>, mut sent: impl FnMut(Progress)) -> Failure {
        let mut held: VecDeque<(Batch, MaybeDone<_>)> = VecDeque::new();
        let mut end = None;
        loop {
            let is_open = end.is_none() && held.len() < GATED_BATCHES;
            let passed = async {
                let Some((_, pass)) = held.front_mut() else { return pending().await };
                (&mut *pass).await;
                std::pin::Pin::new(pass).take_output()
            };
            tokio::select! {
                biased;
                passed = passed => {
                    let (Some((mut batch, _)), Some(Ok(()))) = (held.pop_front(), passed) else {
                        return Failure::RESET;
                    };
                    if self.tells_of_undone_writes(&batch) {
                        return Failure::RESET;
                    }
                    if batch.progress > Progress::Running && matches!(side, Side::Callee(_)) {
                        leasehold_timing::end();
                    }
                    if let Err(failure) = self.hand_over(&mut batch, to, side).await {
                        return failure;
                    }
                    sent(batch.progress);
                }
                next = self.inbox.next(), if is_open => match next {
                    Ok(batch) => {
                        if batch.progress > Progress::Running && matches!(side, Side::Callee(_)) {
                            leasehold_timing::enter(Phase::Gate);
                        }
                        let mut pass = MaybeDone::Future(self.pass_to(to.gate.as_ref()));
                        let _ = futures::poll!(&mut pass);
                        held.push_back((batch, pass));
                    }
                    Err(failure) => end = Some(failure),
                }
            }
            if let Some(failure) = end.take_if(|_| held.is_empty()) {
                return failure;
            }
        }
    }

    /// Joins a caller's line to its callee's until either ends, and says why it did.
    pub async fn join(&self, callee: &Self, answered: impl FnMut(Progress)) -> Failure {
        let undelivered = Undelivered::default();
        let inward = async {
            let failure = self.forward(callee, Side::Caller(&undelivered), |_| ()).await;
            undelivered.delivered().await;
            failure
        };
        tokio::select! {
            biased;
            failure = callee.forward(self, Side::Callee(&undelivered), answered) => failure,
            failure = inward => failure,
        }
    }
}

impl Drop for Line {
    fn drop(&mut self) {
        if !*self.is_taken.get_mut() {
            self.carrier.close(self.id, &self.failure);
        }
    }
}
