//! What is stored and sent when scribes save many nodes' batches in one put.
//!
//! An incarnation numbers its batches from 0, and a number is never given other records. So any copy
//! of a batch is as good as another, wherever it lies and whenever it came.

use bytes::Bytes;
use leasehold_model::{Incarnation, Slot};

use crate::format::{Decoded, Framed, Segment, Touched, Wire, ensure, wire_struct};

pub const SHARED_PREFIX: &str = "shared/";
pub const RELEASED: &str = "-released";

/// A scribe starts its next log when one is sealed. A follower's stream is named in the same way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SharedLogId {
    pub scribe: Incarnation,
    pub number: u64,
}

wire_struct!(SharedLogId { scribe, number });

impl SharedLogId {
    pub fn folder(&self) -> String {
        format!("{SHARED_PREFIX}{}/{:016x}", self.scribe, self.number)
    }

    /// Where the log's [`Released`] lies: beside its folder, so that emptying that leaves it.
    pub fn released_key(&self) -> String {
        format!("{}{RELEASED}", self.folder())
    }

    /// The log that a slot or a mark belongs to.
    pub fn of(key: &str) -> Option<Self> {
        let number = key.strip_prefix(SHARED_PREFIX)?.split_once('/')?.1.get(..16)?;
        Some(Self { scribe: Self::scribe_of(key)?, number: u64::from_str_radix(number, 16).ok()? })
    }

    pub fn scribe_of(key: &str) -> Option<Incarnation> {
        key.strip_prefix(SHARED_PREFIX)?.split_once('/')?.0.parse().ok()
    }
}

/// What all the members of a roster are.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Saver {
    #[default]
    Scribe,
    /// From format 5.
    Follower,
}

impl Saver {
    pub fn receipts_needed(self) -> usize {
        match self {
            Self::Scribe => 1,
            Self::Follower => 2,
        }
    }
}

/// The shared logs or the streams in which an owner's later batches count.
#[derive(Clone, Debug, PartialEq)]
pub struct Roster {
    /// The first batch that the owner's own log doesn't hold.
    pub next_batch: Slot,
    /// Each with how far its scribe or its follower has said that it is saved.
    pub logs: Vec<(SharedLogId, Slot)>,
    /// It is stored as the bundle's magic.
    pub saver: Saver,
}

impl Wire for Roster {
    fn put(&self, out: &mut Vec<u8>) {
        self.next_batch.put(out);
        self.logs.put(out);
    }

    fn take(input: &mut Bytes) -> Decoded<Self> {
        Ok(Self { next_batch: Wire::take(input)?, logs: Wire::take(input)?, saver: Saver::Scribe })
    }
}

/// What an owner that has scribes puts in its own log in place of a [`Segment`].
#[derive(Clone, Debug, PartialEq)]
pub struct Bundle {
    pub checkpoint: Option<u64>,
    pub previous: Vec<Touched>,
    pub roster: Roster,
    /// Every batch since the slot before, each as the frame of a segment with only records.
    pub batches: Vec<Bytes>,
}

wire_struct!(Bundle { checkpoint, previous, roster, batches });

impl Framed for Bundle {
    const MAGIC: [u8; 3] = *b"LHR";
}

/// A bundle whose roster is of followers.
#[derive(Clone, Debug, PartialEq)]
pub struct Followed(pub Bundle);

wire_struct!(Followed { 0 });

impl Framed for Followed {
    const MAGIC: [u8; 3] = *b"LHy";
}

impl Bundle {
    pub fn into_payload(self) -> Bytes {
        match self.roster.saver {
            Saver::Scribe => self.to_frame(),
            Saver::Follower => Followed(self).to_frame(),
        }
    }

    /// Reads any kind of payload from a node's own log.
    pub fn open(frame: &[u8]) -> Decoded<(Segment, Option<Roster>)> {
        let (Self { checkpoint, previous, roster, batches }, saver) = match frame.first_chunk() {
            Some(&Self::MAGIC) => (Self::from_frame(frame)?, Saver::Scribe),
            Some(&Followed::MAGIC) => (Followed::from_frame(frame)?.0, Saver::Follower),
            _ => return Ok((Segment::from_frame(frame)?, None)),
        };
        let mut records = Vec::new();
        for batch in batches {
            records.extend(Segment::from_frame(&batch)?.records);
        }
        Ok((Segment { checkpoint, previous, records }, Some(Roster { saver, ..roster })))
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct SharedBatch {
    pub owner: Incarnation,
    pub number: Slot,
    pub frame: Bytes,
}

wire_struct!(SharedBatch { owner, number, frame });

/// What a shared log holds of one owner, up to and including the slot that says so.
#[derive(Clone, Debug, PartialEq)]
pub struct Account {
    pub owner: Incarnation,
    /// The owner has said that its own log holds every batch below this one.
    pub logged: Slot,
    /// This log has none from this one on.
    pub next_batch: Slot,
    /// The first and the last slot with a batch that is not yet in the owner's log.
    pub slots: Option<(Slot, Slot)>,
}

wire_struct!(Account { owner, logged, next_batch, slots });

/// The payload of one slot of a shared log.
#[derive(Clone, Debug, PartialEq)]
pub struct SharedSlot {
    pub accounts: Vec<Account>,
    pub batches: Vec<SharedBatch>,
}

wire_struct!(SharedSlot { accounts, batches });

impl Framed for SharedSlot {
    const MAGIC: [u8; 3] = *b"LHM";
}

/// Stands for a sealed log that has been emptied, since its owners' logs or estates hold all that it did.
/// It keeps each unsettled owner's [`Account::logged`], which may be the only sign of a put that the store has lost.
#[derive(Clone, Debug, PartialEq)]
pub struct Released(pub Vec<(Incarnation, Slot)>);

wire_struct!(Released { 0 });

impl Framed for Released {
    const MAGIC: [u8; 3] = *b"LHF";
}

/// From an owner to a scribe. It is safe to repeat, delay and reorder.
#[derive(Clone, Debug, PartialEq)]
pub struct Delivery {
    pub log: SharedLogId,
    pub owner: Incarnation,
    pub logged: Slot,
    /// The owner's [`needed_slots`](crate::Storage::needed_slots).
    pub needed_slots: Slot,
    pub batch: Option<Parcel>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Parcel {
    pub number: Slot,
    pub frame: Bytes,
    /// The scribe is the second in the roster, and should put halfway between the puts of the first.
    pub is_second: bool,
}

wire_struct!(Parcel { number, frame, is_second });

wire_struct!(Delivery { log, owner, logged, needed_slots, batch });

/// The scribe's present log, and how far that is saved. If it is the log that the delivery named, it
/// holds the batch.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Receipt {
    pub number: u64,
    pub saved: Slot,
}

wire_struct!(Receipt { number, saved });

/// Sent as it is: TLS guards it, and a batch is compressed already.
pub trait Message: Wire {
    const MAGIC: [u8; 4];

    fn encode(&self, capacity: usize) -> Bytes {
        let mut out = Vec::with_capacity(capacity + 64);
        Self::MAGIC.put(&mut out);
        self.put(&mut out);
        out.into()
    }

    fn decode(mut bytes: Bytes) -> Decoded<Self> {
        ensure(<[u8; 4]>::take(&mut bytes)? == Self::MAGIC, "it is another kind of message")?;
        Self::take(&mut bytes)
    }
}

impl Message for Delivery {
    const MAGIC: [u8; 4] = *b"LHd1";
}

impl Message for Receipt {
    const MAGIC: [u8; 4] = *b"LHr1";
}
