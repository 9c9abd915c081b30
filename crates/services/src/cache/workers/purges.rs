//! A function's latest purges, in order. A purge removes nothing: each entry says how far in that order it is known
//! to be good, and is checked against the rest when it is next asked for. So a purge costs the same however much it covers,
//! and covers an answer that was still being made, or was on its way between nodes.

use std::{collections::VecDeque, sync::Arc};

use http::HeaderValue;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// Some 2,000 purges of one tag. An entry that nobody has asked for in so many is dropped.
const KEPT_BYTES: usize = 256 << 10;
pub(super) const MOST_TAGS: usize = 1000;
pub(super) const LONGEST_TAG: usize = 1024;

/// Two tags that hash alike are purged together, which does no harm. `None` if it is no valid tag.
pub(super) fn tag(text: &[u8]) -> Option<u64> {
    let is_valid = (1..=LONGEST_TAG).contains(&text.len()) && text.iter().all(u8::is_ascii_graphic);
    is_valid.then(|| xxh3_64(&text.to_ascii_lowercase()))
}

/// What a purge knows an entry by.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Labels {
    /// Without one, every prefix covers it.
    path: Option<String>,
    /// Sorted.
    tags: Vec<u64>,
}

impl Labels {
    pub fn new<'a>(path: Option<String>, lines: impl IntoIterator<Item = &'a HeaderValue>) -> Self {
        let items = lines.into_iter().flat_map(|line| line.as_bytes().split(|byte| *byte == b','));
        let mut tags = Vec::from_iter(items.filter_map(|item| tag(item.trim_ascii())).take(MOST_TAGS));
        tags.sort_unstable();
        Self { path, tags }
    }

    pub fn weight(&self) -> usize {
        self.path.as_ref().map_or(0, String::len) + size_of_val(&self.tags[..])
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Purge {
    pub tags: Vec<u64>,
    /// An empty one covers everything.
    pub prefixes: Vec<String>,
    /// It only makes entries stale.
    pub is_soft: bool,
}

impl Purge {
    fn covers(&self, labels: &Labels) -> bool {
        self.tags.iter().any(|tag| labels.tags.binary_search(tag).is_ok())
            || self
                .prefixes
                .iter()
                .any(|prefix| labels.path.as_ref().is_none_or(|path| path.starts_with(prefix)))
    }

    fn weight(&self) -> usize {
        120 + size_of_val(&self.tags[..]) + self.prefixes.iter().map(|it| it.len() + 32).sum::<usize>()
    }
}

/// A place in the order.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Stamp {
    /// Drawn anew whenever the order is lost, which loses every entry too.
    series: u64,
    count: u64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Checked {
    up_to: Stamp,
    pub is_invalidated: bool,
}

impl Checked {
    pub fn new(up_to: Stamp) -> Self {
        Self { up_to, is_invalidated: false }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Purges {
    /// After the last.
    end: Stamp,
    latest: VecDeque<Arc<Purge>>,
}

impl Purges {
    pub fn new(random: u64) -> Self {
        Self { end: Stamp { series: random.max(1), count: 0 }, latest: VecDeque::new() }
    }

    pub fn end(&self) -> Stamp {
        self.end
    }

    pub fn weight(&self) -> usize {
        self.latest.iter().map(|purge| purge.weight()).sum()
    }

    pub fn add(&mut self, purges: impl IntoIterator<Item = Arc<Purge>>) {
        for purge in purges {
            self.latest.push_back(purge);
            self.end.count += 1;
        }
        let mut weight = self.weight();
        while weight > KEPT_BYTES {
            weight -= self.latest.pop_front().map_or(weight, |purge| purge.weight());
        }
    }

    /// `None` if some are forgotten.
    fn after(&self, stamp: Stamp) -> Option<impl Iterator<Item = &Arc<Purge>>> {
        let missed = self.end.count.saturating_sub(stamp.count).try_into().ok()?;
        let first = self.latest.len().checked_sub(missed).filter(|_| stamp.series == self.end.series)?;
        Some(self.latest.range(first..))
    }

    /// What to send a node that has those up to `stamp`.
    pub fn news_for(&self, stamp: Stamp) -> Self {
        self.after(stamp)
            .map_or_else(|| self.clone(), |news| Self { end: self.end, latest: news.cloned().collect() })
    }

    pub fn with_news(&self, news: Self) -> Self {
        let Some(missed) = news.after(self.end).map(|missed| Vec::from_iter(missed.cloned())) else {
            return news;
        };
        let mut all = self.clone();
        all.add(missed);
        all
    }

    /// Whether an entry is known to have escaped them all, but for soft ones.
    pub fn spare(&self, labels: &Labels, checked: &mut Checked) -> bool {
        let Some(purges) = self.after(checked.up_to) else { return false };
        for purge in purges.filter(|purge| purge.covers(labels)) {
            if !purge.is_soft {
                // It is before any that a node still has, so they are not gone through again.
                checked.up_to = Stamp::default();
                return false;
            }
            checked.is_invalidated = true;
        }
        checked.up_to.count = checked.up_to.count.max(self.end.count);
        true
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        /// A follower hears now and then, and the register forgets old purges or all of them.
        #[test]
        fn an_entry_is_spared_only_if_no_later_purge_covers_it(steps in prop::collection::vec((0..12u8, 0..4u64), 0..200)) {
            let (mut register, mut follower) = (Purges::new(1), Purges::new(0xff_ffff));
            // With whether a purge has covered it, and whether all since it are known.
            let mut entries: Vec<(Labels, Checked, bool, bool)> = Vec::new();
            for (step, number) in steps {
                match step {
                    0..3 => {
                        let labels = Labels { path: Some("/".into()), tags: vec![number] };
                        follower = follower.with_news(register.news_for(follower.end()));
                        entries.push((labels, Checked::new(follower.end()), false, true));
                    }
                    3..8 => {
                        let prefixes = Vec::from_iter((step == 7).then(|| "x".repeat(KEPT_BYTES / 3)));
                        register.add([Purge { tags: vec![number], prefixes, is_soft: false }.into()]);
                        for (labels, _, is_covered, is_known) in &mut entries {
                            *is_covered |= labels.tags == [number];
                            *is_known &= step != 7;
                        }
                    }
                    8 => {
                        register = Purges::new(register.end.series + 1);
                        entries.iter_mut().for_each(|entry| entry.2 = true);
                    }
                    _ => {
                        follower = follower.with_news(register.news_for(follower.end()));
                        prop_assert!(follower.end() == register.end() && follower.weight() <= KEPT_BYTES);
                        for (labels, checked, is_covered, is_known) in &mut entries {
                            let is_spared = follower.spare(labels, checked);
                            let is_right = if *is_covered { !is_spared } else { is_spared || !*is_known };
                            prop_assert!(is_right);
                        }
                    }
                }
            }
        }
    }
}
