//! The logbook's files, in the log bucket of the node that saved them.
//!
//! | Key below `logbook/` | Content |
//! | --- | --- |
//! | `pages/<tenant>/<hour>-<stream>/<last ms>-<first ms>-<random>` | A [`Page`] of that hour's entries |
//! | `hours/<tenant>/<hour>-<stream>` | Nothing. It is put before the folder's first page, and deleted after its last |
//!
//! An hour is counted from 1970. Failures have a stream of their own, so a search for them reads nothing else.

use std::ops::RangeInclusive;

use bytes::Bytes;
use leasehold_model::{Format, TenantId, record::Record};
use serde::{Deserialize, Serialize};

use crate::Entry;

pub const HOUR_MS: u64 = 3_600_000;
/// No part has more lines than this, so a longer claim is damage.
const LONGEST_PART_BYTES: usize = 4 << 20;
/// A part shorter than this compresses badly alone, and takes longer to open than to search.
const SHORT_PART_BYTES: usize = 32 << 10;
const JOINED_BYTES: usize = 1 << 20;
const HOURS: &str = "logbook/hours/";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Folder {
    pub tenant: TenantId,
    pub hour: u64,
    pub has_failures: bool,
}

impl Folder {
    fn name(&self) -> String {
        format!("{}/{}-{}", self.tenant, self.hour, if self.has_failures { "failures" } else { "rest" })
    }

    pub fn sign(&self) -> String {
        format!("{HOURS}{}", self.name())
    }

    /// Where one tenant's signs are, or everyone's.
    pub fn signs(tenant: Option<TenantId>) -> String {
        tenant.map_or(HOURS.into(), |tenant| format!("{HOURS}{tenant}/"))
    }

    pub fn from_sign(key: &str) -> Option<Self> {
        let (tenant, name) = key.strip_prefix(HOURS)?.split_once('/')?;
        let (hour, stream) = name.split_once('-')?;
        let hour = hour.parse::<u32>().ok()?.into();
        Some(Self { tenant: tenant.parse().ok()?, hour, has_failures: stream == "failures" })
    }

    pub fn pages(&self) -> String {
        format!("logbook/pages/{}/", self.name())
    }

    pub fn period_ms(&self) -> RangeInclusive<u64> {
        self.hour * HOUR_MS..=(self.hour + 1) * HOUR_MS - 1
    }
}

/// One node's entries of one second, for one folder.
#[derive(Clone, Serialize, Deserialize)]
pub struct Part {
    /// A part that was sent twice may be in two pages.
    id: u64,
    pub first_ms: u64,
    pub last_ms: u64,
    /// Before compression.
    pub length: usize,
    /// Each a JSON object, as one Zstandard frame.
    lines: Bytes,
    /// The parts that a keeper has put behind this one's own lines: where each starts, and its id.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    joined: Vec<(usize, u64)>,
}

impl Part {
    /// The id of the part that a line was sent in, and where it starts in that.
    pub fn origin(&self, start: usize) -> (u64, usize) {
        let before = &self.joined[..self.joined.partition_point(|(at, _)| *at <= start)];
        before.last().map_or((self.id, start), |(at, id)| (*id, start.saturating_sub(*at)))
    }

    pub fn compressed_bytes(&self) -> u64 {
        self.lines.len() as u64
    }

    pub fn lines(&self, decompressor: &mut zstd::bulk::Decompressor) -> Option<Vec<u8>> {
        decompressor.decompress(&self.lines, self.length.min(LONGEST_PART_BYTES)).ok()
    }
}

/// What becomes a part.
#[derive(Default)]
pub struct Lines {
    json: Vec<u8>,
    period_ms: Option<(u64, u64)>,
    pub entries: u64,
}

impl Lines {
    /// Gives how many bytes it took.
    pub fn push(&mut self, entry: &Entry) -> usize {
        let before = self.json.len();
        serde_json::to_writer(&mut self.json, entry).expect("an entry is plain data");
        self.json.push(b'\n');
        self.cover(entry.at_ms, entry.at_ms);
        self.entries += 1;
        self.json.len() - before
    }

    fn cover(&mut self, first_ms: u64, last_ms: u64) {
        let (first, last) = self.period_ms.get_or_insert((first_ms, last_ms));
        (*first, *last) = (first_ms.min(*first), last_ms.max(*last));
    }

    pub fn compress(&self, id: u64, compressor: &mut zstd::bulk::Compressor) -> Part {
        let (first_ms, last_ms) = self.period_ms.unwrap_or_default();
        let lines = compressor.compress(&self.json).expect("any bytes compress");
        Part {
            id,
            first_ms,
            last_ms,
            length: self.json.len(),
            lines: Bytes::copy_from_slice(&lines),
            joined: Vec::new(),
        }
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct Page(pub Vec<Part>);

impl Record for Page {
    const MAGIC: [u8; 4] = *b"LHlb";

    fn format(&self) -> Format {
        Format::V0_6
    }
}

impl Page {
    /// The same entries, with its short parts compressed together.
    pub fn joined(self) -> Self {
        let mut decompressor = zstd::bulk::Decompressor::default();
        let mut compressor = zstd::bulk::Compressor::new(1).expect("the level is valid");
        let (short, mut parts): (Vec<_>, _) = self.0.into_iter().partition(|it| it.length < SHORT_PART_BYTES);
        let mut short = short.into_iter().peekable();
        while let Some(&Part { id, .. }) = short.peek() {
            let (mut all, mut joined) = (Lines::default(), Vec::new());
            while let Some(part) = short.next_if(|_| all.json.len() < JOINED_BYTES) {
                let Some(lines) = part.lines(&mut decompressor) else {
                    // A search will tell of its damage.
                    parts.push(part);
                    continue;
                };
                joined.extend((!all.json.is_empty()).then_some((all.json.len(), part.id)));
                all.json.extend(lines);
                all.cover(part.first_ms, part.last_ms);
            }
            parts.push(Part { joined, ..all.compress(id, &mut compressor) });
        }
        Self(parts)
    }

    pub fn key(&self, folder: Folder, random: u64) -> String {
        let first = self.0.iter().map(|part| part.first_ms).min().unwrap_or(0);
        let last = self.0.iter().map(|part| part.last_ms).max().unwrap_or(0);
        format!("{}{last:013}-{first:013}-{random:016x}", folder.pages())
    }

    pub fn period_ms(key: &str) -> Option<RangeInclusive<u64>> {
        let mut times = key.rsplit('/').next()?.split('-').map(|time| time.parse().ok());
        let (last, first) = (times.next()??, times.next()??);
        Some(first..=last)
    }
}
