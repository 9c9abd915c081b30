//! A sheet: what a node keeps in memory of a run of index blocks, in place of their entries.
//!
//! It says nothing that the index doesn't, so one that can't be read costs only time and memory.

use std::ops::Range;

use bytes::Bytes;
use leasehold_model::{Incarnation, Kind, NamespaceId, ShardId};

use super::{Decoded, Entry, Fingerprint, Framed, IndexSpan, Place, Wire, wire_struct};

/// Readers work out each sheet's name from it, so it is part of the format.
pub const SHEET_BLOCKS: usize = 128;

/// The entries of one block that share a shard and a namespace.
#[derive(Clone, Debug, PartialEq)]
pub struct Run {
    pub shard: ShardId,
    pub kind: Kind,
    pub namespace: NamespaceId,
    /// Where their patches lie.
    pub bytes: Range<u64>,
    /// One for each entry, in order.
    pub objects: Box<[Fingerprint]>,
}

wire_struct!(Run { shard, kind, namespace, bytes, objects });

impl Wire for Box<[Fingerprint]> {
    fn put(&self, out: &mut Vec<u8>) {
        self.len().put(out);
        self.iter().for_each(|object| object.put(out));
    }

    fn take(input: &mut Bytes) -> Decoded<Self> {
        // A copy, since a vector that has been doubled and is then shrunk leaves a hole in the heap.
        Vec::take(input).map(|objects| objects[..].into())
    }
}

/// Which objects an index block has.
#[derive(Clone, Debug, PartialEq)]
pub struct Summary {
    pub last: Place,
    pub runs: Vec<Run>,
    /// The objects of which it has only an unfinished commit.
    pub unfinished: Vec<Fingerprint>,
}

wire_struct!(Summary { last, runs, unfinished });

impl Summary {
    /// `None` if there are no entries.
    pub fn of(entries: &[Entry]) -> Option<Self> {
        let class = |Entry { place: (shard, key), .. }: &Entry| (*shard, key.kind, key.namespace);
        let runs = entries.chunk_by(|a, b| class(a) == class(b)).map(|run| {
            let (shard, kind, namespace) = class(&run[0]);
            let objects = run.iter().map(|entry| Fingerprint::of(&entry.place.1)).collect();
            let end = run[run.len() - 1].bytes.end.max(run[0].bytes.end);
            Run { shard, kind, namespace, bytes: run[0].bytes.start..end, objects }
        });
        let unfinished = by_object(entries).filter(|steps| steps.iter().all(|entry| entry.step.unfinished));
        let unfinished = unfinished.map(|steps| Fingerprint::of(&steps[0].place.1)).collect();
        Some(Self { last: entries.last()?.place, runs: runs.collect(), unfinished })
    }

    /// If the block has the object, where its patch would lie were all in its run of one size.
    pub fn find(&self, (shard, key): &Place) -> Option<Range<u64>> {
        let is_its = |run: &&Run| (run.shard, run.kind, run.namespace) == (*shard, key.kind, key.namespace);
        let (Run { bytes, objects, .. }, object) = (self.runs.iter().find(is_its)?, Fingerprint::of(key));
        let rank = objects.iter().position(|other| *other == object)? as u128;
        let way = |rank| (u128::from(bytes.end - bytes.start) * rank / objects.len() as u128) as u64;
        Some(bytes.start + way(rank)..bytes.start + way(rank + 1))
    }
}

fn by_object(entries: &[Entry]) -> impl Iterator<Item = &[Entry]> {
    entries.chunk_by(|a, b| a.place == b.place)
}

/// When an object is to be woken, in milliseconds since 1970.
pub type Alarm = (u64, Place);

/// The alarms as of each object's last finished step among these.
pub fn alarms_of(entries: &[Entry]) -> impl Iterator<Item = Alarm> {
    let heads = by_object(entries).filter_map(|steps| steps.iter().rfind(|entry| !entry.step.unfinished));
    heads.filter_map(|entry| Some((entry.step.after.alarm_ms?, entry.place)))
}

/// Some of a sheet's alarms. Those are in order of time, in a file of their own.
#[derive(Debug, PartialEq)]
pub struct AlarmBlock(pub Vec<Alarm>);

wire_struct!(AlarmBlock { 0 });

impl Framed for AlarmBlock {
    const MAGIC: [u8; 3] = *b"LHA";
}

#[derive(Clone, Debug, PartialEq)]
pub struct AlarmSpan {
    pub first_ms: u64,
    pub last_ms: u64,
    pub bytes: Range<u64>,
}

wire_struct!(AlarmSpan { first_ms, last_ms, bytes });

#[derive(Clone, Debug, PartialEq)]
pub struct Sheet {
    /// Its pack, without the bucket, which changes in a backup.
    pub pack: (Incarnation, u64),
    pub first_block: usize,
    pub summaries: Vec<Summary>,
    pub alarms: Vec<AlarmSpan>,
}

wire_struct!(Sheet { pack, first_block, summaries, alarms });

impl Framed for Sheet {
    const MAGIC: [u8; 3] = *b"LHT";
}

impl Sheet {
    /// The blocks that each sheet of a pack stands for. A sheet names objects, so it has one jurisdiction's.
    pub fn ranges(spans: &[IndexSpan]) -> Vec<Range<usize>> {
        let zones = spans.chunk_by(|a, b| a.first.group().jurisdiction() == b.first.group().jurisdiction());
        let mut end = 0;
        let range = |sheet: &[IndexSpan]| {
            end += sheet.len();
            end - sheet.len()..end
        };
        zones.flat_map(|zone| zone.chunks(SHEET_BLOCKS)).map(range).collect()
    }

    /// What follows the pack's own name in that of a sheet.
    pub fn part(first_block: usize) -> String {
        format!("sheet-{first_block}")
    }

    pub fn alarms_part(first_block: usize) -> String {
        format!("alarms-{first_block}")
    }
}
