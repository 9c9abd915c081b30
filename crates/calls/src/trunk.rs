//! One connection that carries every line from one node to another.
//!
//! Each record is a length (4 bytes, little-endian), a [`Record`] in postcard, and any frames.
//! Only the node that dialled opens lines. A trunk that stays silent is given up, so nothing ever
//! waits for a dead peer's socket to close.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use bytes::{Buf, BufMut, BytesMut};
use foldhash::HashMap;
use leasehold_model::{Epoch, Incarnation, Kind, NamespaceId, ObjectId, ObjectKey, ShardId, TenantId};
use leasehold_runtime::{Agent, Ticket};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::{
    backlog::Backlogs,
    credit::Credits,
    failure::Failure,
    line::{Carrier, Inbox, Line, LineId, Progress, Verdict},
    outbox::{Outbox, Urgency},
    passing::StubTranslator,
    socket::{Outlet, Rejoining, Spread},
};

const BEAT: Duration = Duration::from_secs(1);
/// Beats without a byte from the peer, after which every line on the trunk fails as retryable.
const SILENT_BEATS: u32 = 6;
/// Beats without a line, after which the node that dialled hangs up.
const IDLE_BEATS: u32 = 60;
const READ_BYTES: usize = 64 << 10;
/// A broadcast waits for no node. One that has this much yet to read loses its sockets instead.
const MOST_QUEUED_BYTES: usize = 256 << 20;
const LENGTH_BYTES: usize = 4;

/// A call to an object, as its owner needs to know it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ObjectCall {
    pub shard: ShardId,
    namespace: [u8; 16],
    id: [u8; 32],
    pub name: Option<String>,
    pub cf: Option<String>,
    /// Whether it is a [`leasehold_objects::Caller::Object`]'s.
    pub nested: bool,
    /// Who made it, if a hand-over may come to wait for that. It travels as [`Record::Due`].
    #[serde(skip)]
    pub caller: Option<Arc<Agent>>,
    /// Whether no other call waits for it to start. It travels as [`Record::OpenAlone`].
    #[serde(skip)]
    pub is_alone: bool,
    /// Present if it joins a WebSocket again. It travels as [`Record::Rejoin`].
    #[serde(skip)]
    pub rejoins: Option<Box<Rejoining>>,
    /// Present if a handler may hand the WebSocket to its client. Only the caller's node knows.
    #[serde(skip)]
    pub ticket: Option<Box<Ticket>>,
    /// That of the request whose handler made it, on that request's node.
    #[serde(skip)]
    pub ray: Option<u64>,
}

impl ObjectCall {
    pub fn new(
        shard: ShardId,
        key: ObjectKey,
        name: Option<String>,
        cf: Option<String>,
        nested: bool,
        caller: Option<Arc<Agent>>,
    ) -> Self {
        Self {
            shard,
            namespace: key.namespace.0,
            id: key.id.0,
            name,
            cf,
            nested,
            caller,
            is_alone: false,
            rejoins: None,
            ticket: None,
            ray: None,
        }
    }

    pub fn for_request(self, ray: Option<u64>, ticket: Option<Ticket>) -> Self {
        Self { ray, ticket: ticket.map(Box::new), ..self }
    }

    pub fn key(&self) -> ObjectKey {
        ObjectKey { kind: Kind::Durable, namespace: NamespaceId(self.namespace), id: ObjectId(self.id) }
    }
}

/// Nodes of neighbouring versions talk during an upgrade: add variants at the end, and change none.
#[derive(Serialize, Deserialize)]
enum Record<Call> {
    Beat,
    Open(LineId, Epoch, Call),
    Accepted(LineId),
    NotHere(LineId, Epoch),
    Frames(LineId),
    Close(LineId, Option<Failure>),
    /// A tenant, and its [credit](crate::credit) from now on. Sent from format 3.
    Credit([u8; 16], u16),
    /// As `Open`, for a call whose `Accepted` can wait a moment to travel with its answer. Sent from format 3.
    OpenAlone(LineId, Epoch, Call),
    /// As `Open`, for a WebSocket whose object has left a process. Sent from format 3.
    Rejoin(LineId, Epoch, Call, Box<Rejoining>),
    /// The line's caller is [awaited](Agent) for so many more milliseconds. Sent from format 4.
    Due(LineId, u16),
    /// A hand-over has [reserved](Agent::reserve) the line's caller, or is done, which may be after the line's end. Sent from format 4.
    Reserve(LineId, bool),
    /// Gathered messages for the sockets on some lines. Sent from format 5.
    Spread(Spread),
    /// As `NotHere`, for an object that is a straggler on that node. Sent from format 5.
    At(LineId, [u8; 8]),
}

pub struct Trunk {
    pub credits: Credits,
    lines: Mutex<Lines>,
    outbox: Outbox,
    backlogs: Arc<Backlogs>,
    silent_beats: AtomicU32,
}

#[derive(Default)]
struct Lines {
    inboxes: HashMap<LineId, Arc<Inbox>>,
    reservations: HashMap<LineId, DropGuard>,
    last: LineId,
    is_closed: bool,
}

impl Trunk {
    pub fn new(backlogs: Arc<Backlogs>) -> Arc<Self> {
        Arc::new(Self {
            credits: Credits::default(),
            // Both nodes know a call's leg by its line, so no two trunks should number theirs alike.
            lines: Mutex::new(Lines { last: rand::random::<LineId>() >> 16, ..Lines::default() }),
            outbox: Outbox::default(),
            backlogs,
            silent_beats: 0.into(),
        })
    }

    /// Sends a call with its first frames. `None` if the trunk has closed, and nothing was sent.
    pub async fn open(self: &Arc<Self>, epoch: Epoch, call: &ObjectCall, frames: &[u8]) -> Option<Line> {
        self.outbox.room().await;
        let line = self.add(None, call)?;
        let record = match &call.rejoins {
            Some(socket) => Record::Rejoin(line.id, epoch, call, socket.clone()),
            None if call.is_alone => Record::OpenAlone(line.id, epoch, call),
            None => Record::Open(line.id, epoch, call),
        };
        self.write(&record, frames);
        Some(line)
    }

    pub fn accept(&self, line: LineId, is_alone: bool) {
        self.write_with(if is_alone { Urgency::CanWait } else { Urgency::Now }, &Record::Accepted(line), &[]);
    }

    pub fn reserve(self: &Arc<Self>, line: LineId, done: CancellationToken) {
        self.write(&Record::Reserve(line, true), &[]);
        let trunk = self.clone();
        tokio::spawn(async move {
            done.cancelled().await;
            trunk.write(&Record::Reserve(line, false), &[]);
        });
    }

    pub fn refuse(&self, line: LineId, epoch: Epoch) {
        self.write(&Record::NotHere(line, epoch), &[]);
    }

    pub fn spread(&self, spread: Spread, messages: &[u8]) {
        if self.outbox.queued_bytes() > MOST_QUEUED_BYTES {
            return spread.lines().for_each(|line| self.close(line, &Failure::BACKLOG));
        }
        self.write(&Record::Spread(spread), messages);
    }

    pub fn refer(&self, line: LineId, node: Incarnation) {
        self.write(&Record::At(line, node.0), &[]);
    }

    pub fn give_credit(&self, tenant: TenantId, credit: u16) {
        self.write(&Record::Credit(tenant.0, credit), &[]);
    }

    /// Whether the peer has sent nothing for a whole beat.
    pub fn is_silent(&self) -> bool {
        self.silent_beats.load(Relaxed) > 1
    }

    fn add(self: &Arc<Self>, id: Option<LineId>, call: &ObjectCall) -> Option<Line> {
        let inbox = Inbox::new(&self.backlogs.of_namespace(call.key().namespace));
        call.caller.iter().for_each(|caller| inbox.set_caller(caller.clone()));
        let mut lines = self.lines.lock();
        if lines.is_closed {
            return None;
        }
        let id = id.unwrap_or(lines.last + 1);
        lines.last = id;
        lines.inboxes.insert(id, inbox.clone());
        Some(Line::new(id, self.clone(), inbox, None))
    }

    fn write(&self, record: &Record<&ObjectCall>, frames: &[u8]) {
        let urgency = match record {
            Record::Frames(_) => Urgency::of(frames),
            Record::Close(_, None) | Record::Credit(..) => Urgency::CanWait,
            _ => Urgency::Now,
        };
        self.write_with(urgency, record, frames);
    }

    fn write_with(&self, urgency: Urgency, record: &Record<&ObjectCall>, frames: &[u8]) {
        self.outbox.append(
            |_| urgency,
            |out| {
                let start = out.len();
                out.put_bytes(0, LENGTH_BYTES);
                postcard::to_io(record, out.writer()).expect("a record is plain data");
                out.put_slice(frames);
                let length = (out.len() - start - LENGTH_BYTES) as u32;
                out[start..start + LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
            },
        );
    }

    /// Carries lines until the connection ends. `arrive` gets those that the peer opens, and is
    /// absent on the side that dialled.
    pub async fn serve(
        self: &Arc<Self>,
        stream: impl AsyncRead + AsyncWrite,
        arrive: Option<&(dyn Fn(Line, Epoch, ObjectCall) + Sync)>,
    ) -> io::Result<()> {
        let (reader, writer) = tokio::io::split(stream);
        let ended = tokio::select! {
            biased;
            ended = self.read(reader, arrive) => ended,
            ended = self.outbox.write_to(writer) => ended,
            ended = self.beat(arrive.is_none()) => ended,
        };
        let mut lines = self.lines.lock();
        lines.is_closed = true;
        lines.reservations.clear();
        lines.inboxes.drain().for_each(|(_, inbox)| inbox.end(Failure::LOST));
        self.outbox.close();
        ended
    }

    /// Counts beats rather than time, so that a node which was itself paused gives its peer a
    /// chance to be heard.
    async fn beat(&self, hangs_up: bool) -> io::Result<()> {
        let (mut idle_beats, mut last_line) = (0, 0);
        loop {
            tokio::time::sleep(BEAT).await;
            if self.silent_beats.fetch_add(1, Relaxed) >= SILENT_BEATS {
                return Err(io::ErrorKind::TimedOut.into());
            }
            self.write(&Record::Beat, &[]);
            let mut lines = self.lines.lock();
            let is_idle = lines.inboxes.is_empty() && lines.last == last_line;
            (idle_beats, last_line) = (if is_idle { idle_beats + 1 } else { 0 }, lines.last);
            if hangs_up && idle_beats >= IDLE_BEATS {
                lines.is_closed = true;
                return Ok(());
            }
        }
    }

    async fn read(
        self: &Arc<Self>,
        mut reader: impl AsyncRead + Unpin,
        arrive: Option<&(dyn Fn(Line, Epoch, ObjectCall) + Sync)>,
    ) -> io::Result<()> {
        let mut buffer = BytesMut::with_capacity(READ_BYTES);
        while reader.read_buf(&mut buffer).await? > 0 {
            self.silent_beats.store(0, Relaxed);
            while let Some((length, rest)) = buffer.split_first_chunk()
                && let Some(bytes) = rest.get(..u32::from_le_bytes(*length) as usize)
            {
                let (record, frames) = postcard::take_from_bytes(bytes).map_err(io::Error::other)?;
                self.take(record, frames, arrive);
                buffer.advance(LENGTH_BYTES + bytes.len());
            }
            if buffer.is_empty() && buffer.capacity() > 4 * READ_BYTES {
                buffer = BytesMut::new();
            }
            buffer.reserve(READ_BYTES);
        }
        Ok(())
    }

    fn take(
        self: &Arc<Self>,
        record: Record<ObjectCall>,
        frames: &[u8],
        arrive: Option<&(dyn Fn(Line, Epoch, ObjectCall) + Sync)>,
    ) {
        let inbox = |line| self.lines.lock().inboxes.get(&line).cloned();
        let decide = |line, verdict| inbox(line).into_iter().for_each(|inbox| inbox.decide(verdict));
        let push = |line| match inbox(line).map(|inbox| inbox.push(frames, Progress::Running).map(|()| inbox))
        {
            Some(Ok(inbox)) => inbox.wake(),
            Some(Err(failure)) => self.close(line, &failure),
            None => {}
        };
        let open = |id, epoch, mut call: ObjectCall| {
            call.caller = call.nested.then(Arc::default);
            if let Some((arrive, line)) = arrive.zip(self.add(Some(id), &call)) {
                push(id);
                arrive(line, epoch, call);
            }
        };
        match record {
            Record::Beat => {}
            Record::Open(id, epoch, call) => open(id, epoch, call),
            Record::OpenAlone(id, epoch, call) => open(id, epoch, ObjectCall { is_alone: true, ..call }),
            Record::Rejoin(id, epoch, call, socket) => {
                open(id, epoch, ObjectCall { is_alone: true, rejoins: Some(socket), ..call });
            }
            Record::Accepted(line) => decide(line, Verdict::Accepted),
            Record::NotHere(line, epoch) => decide(line, Verdict::NotHere(epoch)),
            Record::At(line, node) => decide(line, Verdict::At(Incarnation(node))),
            Record::Credit(tenant, credit) => self.credits.set(TenantId(tenant), credit),
            Record::Due(line, ms) => {
                let due = Instant::now() + Duration::from_millis(ms.into());
                inbox(line).inspect(|inbox| inbox.await_caller_until(due));
            }
            Record::Reserve(line, true) => {
                if let Some(caller) = inbox(line).and_then(|inbox| inbox.caller()) {
                    let done = CancellationToken::new();
                    caller.reserve(&done);
                    self.lines.lock().reservations.insert(line, done.drop_guard());
                }
            }
            Record::Reserve(line, false) => drop(self.lines.lock().reservations.remove(&line)),
            Record::Spread(spread) => _ = spread.arrive(frames, spread.lines().map(inbox).collect()),
            Record::Frames(line) => push(line),
            Record::Close(line, failure) => drop(self.end(line, failure.unwrap_or(Failure::LOST))),
        }
    }

    fn end(&self, line: LineId, failure: Failure) -> Option<()> {
        let inbox = self.lines.lock().inboxes.remove(&line)?;
        inbox.end(failure);
        Some(())
    }
}

impl Carrier for Trunk {
    fn send(&self, line: LineId, frames: &mut [u8]) {
        self.write(&Record::Frames(line), frames);
    }

    fn close(&self, line: LineId, failure: &Failure) {
        if self.end(line, failure.clone()).is_some() {
            self.write(&Record::Close(line, Some(failure.clone()).filter(|it| *it != Failure::LOST)), &[]);
        }
    }

    fn tell_due(&self, line: LineId, due: Instant) {
        let ms = due.saturating_duration_since(Instant::now()).as_millis();
        self.write(&Record::Due(line, ms.try_into().unwrap_or(u16::MAX)), &[]);
    }

    fn outlet(self: Arc<Self>, line: LineId) -> Option<Outlet> {
        Some(Outlet::There(self, line))
    }

    fn translator(&self) -> Option<&StubTranslator> {
        None
    }

    fn outbox(&self) -> &Outbox {
        &self.outbox
    }
}
