//! What is stored and sent when followers confirm batches.

use std::collections::BTreeMap;

use bytes::Bytes;
use leasehold_bucket::BucketUrl;
use leasehold_model::{Incarnation, Slot};

use crate::{
    format::{Framed, wire_struct},
    node::scribes::format::{Delivery, Message},
};

/// The highest numbers of an incarnation's files are its streams', so the sweep keeps deposits until it is settled.
pub const STREAM_NUMBERS: u64 = 0xffff << 48;

/// Its log's number is a stream's, or 0 to open one. The answer is a receipt, which counts the journal's entries.
#[derive(Clone, Debug, PartialEq)]
pub struct ToFollower(pub Delivery);

wire_struct!(ToFollower { 0 });

impl Message for ToFollower {
    const MAGIC: [u8; 4] = *b"LHf1";
}

/// Some or all of a stream: one owner's batches on one follower.
#[derive(Clone, Debug, PartialEq)]
pub struct Stream {
    pub owner: Incarnation,
    pub number: u64,
    /// The owner has said that its own log holds every batch below this one.
    pub logged: Slot,
    pub batches: BTreeMap<Slot, Bytes>,
}

impl Stream {
    /// Parts may be added in any order, and twice.
    pub fn add(&mut self, part: Self) {
        self.logged = self.logged.max(part.logged);
        self.batches.extend(part.batches);
        while self.batches.first_entry().filter(|it| *it.key() < self.logged).map(|it| it.remove()).is_some()
        {
        }
    }

    pub fn bytes(&self) -> usize {
        self.batches.values().map(Bytes::len).sum()
    }
}

impl crate::format::Wire for Stream {
    fn put(&self, out: &mut Vec<u8>) {
        ((self.owner, self.number), (self.logged, Vec::from_iter(self.batches.clone()))).put(out);
    }

    fn take(input: &mut Bytes) -> crate::format::Decoded<Self> {
        let ((owner, number), (logged, batches)): (_, (_, Vec<_>)) = crate::format::Wire::take(input)?;
        Ok(Self { owner, number, logged, batches: batches.into_iter().collect() })
    }
}

/// One write to a file of the journal. The first in each has every stream whole.
#[derive(Clone, Debug, PartialEq)]
pub struct Entry {
    /// So that neither a tenant's data nor an old block of the disk can pass for an entry.
    pub file: u64,
    /// How many entries its process has made, with this one.
    pub reach: Slot,
    pub bucket: Option<BucketUrl>,
    pub parts: Vec<Stream>,
}

wire_struct!(Entry { file, reach, bucket, parts });

impl Framed for Entry {
    const MAGIC: [u8; 3] = *b"LHj";
}

/// A stream that has ended, in the bucket.
#[derive(Clone, Debug, PartialEq)]
pub struct Deposit {
    pub stream: Stream,
    /// How far the journal went that it was read from, or 0 if that is damaged. `None` if it is from the memory of the
    /// process that opened it, and so can't be old.
    pub reach: Option<Slot>,
}

wire_struct!(Deposit { stream, reach });

impl Framed for Deposit {
    const MAGIC: [u8; 3] = *b"LHx";
}

impl Deposit {
    pub fn reaches(&self, point: Slot) -> bool {
        self.reach.is_none_or(|reach| reach >= point)
    }

    /// A stream has a second deposit if an old copy of its disk made the first.
    pub fn part(earlier: u64) -> String {
        format!("deposit-{earlier}")
    }
}
