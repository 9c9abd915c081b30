//! A value for every shard, stored as runs of neighbours that share one.
//!
//! Objects hash evenly, so a range of shards is as fair a share as any other set. Handing out
//! ranges keeps the map at a few runs a node, where a table would have a million rows.

use std::ops::Range;

use imbl::OrdMap;
use leasehold_model::{GroupId, ShardId};
use serde::{Deserialize, Serialize};

/// Consecutive shards: at least one, and all in one group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "(u32, u32)", into = "(u32, u32)")]
pub struct Span {
    start: u32,
    end: u32,
}

impl Span {
    /// Panics unless the shards are a span. Decoders use `try_from`.
    pub fn new(shards: Range<u32>) -> Self {
        Self::try_from((shards.start, shards.end)).expect("a span is a part of one group")
    }

    pub fn of_group(group: GroupId) -> Self {
        let start = u32::from(group.0) * GroupId::SHARDS;
        Self::new(start..start + GroupId::SHARDS)
    }

    pub fn first(self) -> ShardId {
        ShardId(self.start)
    }

    pub fn count(self) -> u32 {
        self.end - self.start
    }

    pub fn group(self) -> GroupId {
        self.first().group()
    }

    pub fn shards(self) -> impl DoubleEndedIterator<Item = ShardId> {
        (self.start..self.end).map(ShardId)
    }

    /// The fewest spans that hold these shards, if they come in rising order.
    pub fn gather(shards: impl IntoIterator<Item = ShardId>) -> Vec<Self> {
        Self::gather_by(shards.into_iter().map(|shard| (shard, ()))).into_iter().map(|run| run.0).collect()
    }

    /// Like [`Self::gather`], but neighbours share a span only if they share a value.
    pub fn gather_by<T: PartialEq>(shards: impl IntoIterator<Item = (ShardId, T)>) -> Vec<(Self, T)> {
        let mut runs: Vec<(Self, T)> = Vec::new();
        for (ShardId(shard), value) in shards {
            match runs.last_mut() {
                Some((span, last)) if span.end == shard && shard % GroupId::SHARDS != 0 && *last == value => {
                    span.end += 1;
                }
                _ => runs.push((Self::new(shard..shard + 1), value)),
            }
        }
        runs
    }
}

impl TryFrom<(u32, u32)> for Span {
    type Error = &'static str;

    fn try_from((start, end): (u32, u32)) -> Result<Self, Self::Error> {
        let sound =
            start < end && end <= ShardId::COUNT && ShardId(start).group() == ShardId(end - 1).group();
        sound.then_some(Self { start, end }).ok_or("not a span of one group's shards")
    }
}

impl From<Span> for (u32, u32) {
    fn from(span: Span) -> Self {
        (span.start, span.end)
    }
}

/// A clone is a cheap snapshot. Shards that were never set have the default value.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct RangeMap<T: Clone> {
    /// Each value holds from its key up to the next key.
    starts: OrdMap<u32, T>,
}

impl<T: Clone> Default for RangeMap<T> {
    fn default() -> Self {
        Self { starts: OrdMap::new() }
    }
}

impl<T: Clone + Default + PartialEq> RangeMap<T> {
    pub fn get(&self, shard: ShardId) -> T {
        self.starts.get_prev(&shard.0).map(|(_, value)| value.clone()).unwrap_or_default()
    }

    /// The runs that make up `span`, in order.
    pub fn runs(&self, span: Span) -> impl Iterator<Item = (Span, T)> {
        let mut later =
            self.starts.range(span.start + 1..span.end).map(|(start, value)| (*start, value.clone()));
        let mut current = Some((span.start, self.get(span.first())));
        std::iter::from_fn(move || {
            let (start, value) = current.take()?;
            current = later.next();
            Some((Span { start, end: current.as_ref().map_or(span.end, |next| next.0) }, value))
        })
    }

    /// The groups as far as the last that may have another value than the default.
    pub(super) fn groups_set(&self) -> impl Iterator<Item = GroupId> + use<T> {
        let end = self
            .starts
            .get_max()
            .map_or(0, |(start, value)| if *value == T::default() { *start } else { u32::MAX });
        GroupId::all().take(end.div_ceil(GroupId::SHARDS) as usize)
    }

    pub fn update(&mut self, span: Span, mut change: impl FnMut(T) -> T) {
        let runs: Vec<_> = self.runs(span).map(|(run, value)| (run.start, change(value))).collect();
        let after = (span.end, self.get(ShardId(span.end)));
        let mut before = span.start.checked_sub(1).map(|shard| self.get(ShardId(shard))).unwrap_or_default();
        for (start, value) in runs.into_iter().chain([after]) {
            match value == before {
                true => self.starts.remove(&start),
                false => self.starts.insert(start, value.clone()),
            };
            before = value;
        }
    }

    pub fn set(&mut self, span: Span, value: T) {
        self.update(span, |_| value.clone());
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn matches_a_plain_table_with_the_fewest_runs(
            writes in prop::collection::vec((0..64u32, 1..20u32, 0..3u8), 0..40),
        ) {
            let (mut map, mut table) = (RangeMap::default(), [0; 100]);
            for (start, count, value) in writes {
                map.set(Span::new(start..start + count), value);
                table[start as usize..(start + count) as usize].fill(value);
            }
            let expected = Span::gather_by((0..).map(ShardId).zip(table));
            prop_assert_eq!(map.runs(Span::new(0..100)).collect::<Vec<_>>(), expected);
        }
    }

    #[test]
    fn a_span_ends_with_its_group() {
        assert_eq!(Span::gather((254..258).map(ShardId)), [Span::new(254..256), Span::new(256..258)]);
        assert!(Span::try_from((2046, 2050)).is_err());
    }
}
