//! An object's history as a chain of steps, wherever their patches lie.

use std::{
    collections::BTreeMap,
    ops::{Range, RangeInclusive},
    sync::Arc,
};

use futures::stream::BoxStream;

use crate::{
    Fault,
    format::{Entry, Head, Pack, Patch, Place, Step},
};

#[derive(Clone)]
pub enum Body {
    Memory(Arc<Patch>),
    Stored(Arc<Pack>, Range<u64>),
}

#[derive(Clone)]
pub struct Link {
    pub step: Step,
    pub body: Body,
}

impl Link {
    pub fn stored(pack: &Arc<Pack>, entry: &Entry) -> Self {
        Self { step: entry.step.clone(), body: Body::Stored(pack.clone(), entry.bytes.clone()) }
    }

    pub fn stored_bytes(&self) -> u64 {
        match &self.body {
            Body::Memory(_) => 0,
            Body::Stored(_, bytes) => bytes.end - bytes.start,
        }
    }
}

/// Objects in order, each with its chain.
pub type Chains<'a> = BoxStream<'a, Result<(Place, Chain), Fault>>;

/// Consecutive steps, oldest first, without those of commits that were abandoned.
#[derive(Clone, Default)]
pub struct Chain {
    links: Vec<Link>,
    /// How many links precede the unfinished commit at the end, if there is one.
    finished: usize,
}

impl Chain {
    pub fn push(&mut self, link: Link) {
        if !link.step.continues {
            self.links.truncate(self.finished);
        }
        if !link.step.unfinished {
            self.finished = self.links.len() + 1;
        }
        self.links.push(link);
    }

    pub fn finished(&self) -> &[Link] {
        &self.links[..self.finished]
    }

    pub fn unfinished(&self) -> &[Link] {
        &self.links[self.finished..]
    }

    pub fn head(&self) -> &Head {
        self.finished().last().map_or(&Head::NOTHING, |link| &link.step.after)
    }

    /// The links that make up the object's files, each checked to follow the one before. An object that has no
    /// files now needs none of them.
    pub fn to_restore(&self) -> Result<Vec<Link>, Fault> {
        let links = since_base(self.finished());
        if are_joined(links) && links.first().is_none_or(|first| first.step.is_base()) {
            Ok(links.to_vec())
        } else if self.head().checksum == Head::NOTHING.checksum {
            Ok(Vec::new())
        } else {
            Err(Fault::Damaged("part of its history is missing".into()))
        }
    }

    /// Whether no link before these could change what they amount to.
    pub fn stands_alone(&self) -> bool {
        let links = self.finished();
        links.iter().any(|link| link.step.is_base())
            || links.last().is_some_and(|last| last.step.after.checksum == Head::NOTHING.checksum)
    }

    /// Whether a restore would read this pack, or fail anyway.
    pub fn needs(&self, pack: &Arc<Pack>) -> bool {
        let is_there = |link: &Link| matches!(&link.body, Body::Stored(other, _) if Arc::ptr_eq(other, pack));
        self.to_restore().map_or(true, |links| links.iter().any(is_there))
    }

    /// Whether its files can't be restored for a missing link.
    pub fn has_gap(&self) -> bool {
        self.to_restore().is_err()
    }

    /// The same history, which needs no stored patch if it ends with the removal of all files.
    pub fn without_needless_patches(mut self) -> Self {
        if self.finished > 0 && self.head().checksum == Head::NOTHING.checksum {
            let after = self.head().clone();
            let step = Step { continues: false, unfinished: false, before: after.checksum, after };
            self.links.splice(..self.finished, [Link { step, body: Body::Memory(Arc::default()) }]);
            self.finished = 1;
        }
        self
    }

    /// The longest start of it that has no link missing.
    pub fn before_gap(&self) -> Self {
        let start = |finished| Self { links: self.links[..finished].to_vec(), finished };
        let ends = (1..=self.finished).rev().filter(|end| !self.links[end - 1].step.unfinished);
        ends.map(start).find(|chain| !chain.has_gap()).unwrap_or_default()
    }
}

impl Extend<Link> for Chain {
    fn extend<I: IntoIterator<Item = Link>>(&mut self, links: I) {
        links.into_iter().for_each(|link| self.push(link));
    }
}

/// The links whose patches still have an effect.
pub fn since_base(links: &[Link]) -> &[Link] {
    &links[links.iter().rposition(|link| link.step.is_base()).unwrap_or(0)..]
}

/// Whether no link is missing between these. To compose them otherwise would hide the gap, and make a state that never was.
pub fn are_joined(links: &[Link]) -> bool {
    links.windows(2).all(|pair| pair[0].step.after.checksum == pair[1].step.before)
}

/// Commits in memory, composed as they arrive: at most one finished step an object, and one
/// unfinished, unless a lost segment has left a gap. A hot object therefore costs its changed bytes once, not once a commit.
#[derive(Default)]
pub struct Table(BTreeMap<Place, Vec<(Step, Arc<Patch>)>>);

impl Table {
    pub fn push(&mut self, place: Place, step: Step, patch: Patch) {
        let steps = self.0.entry(place).or_insert_with(|| Vec::with_capacity(1));
        while !step.continues && steps.pop_if(|(last, _)| last.unfinished).is_some() {}
        let (mut step, mut patch) = (step, patch);
        while let Some((earlier, files)) = steps.pop_if(|(last, _)| {
            (last.unfinished || !step.unfinished) && (step.is_base() || last.after.checksum == step.before)
        }) {
            if !step.is_base() {
                let later = std::mem::replace(&mut patch, Arc::unwrap_or_clone(files));
                patch.then(later);
            }
            step = earlier.then(&step);
        }
        steps.push((step, Arc::new(patch)));
    }

    pub fn links(&self, place: &Place) -> impl Iterator<Item = Link> {
        let steps = self.0.get(place).into_iter().flatten();
        steps.map(|(step, patch)| Link { step: step.clone(), body: Body::Memory(patch.clone()) })
    }

    pub fn places(&self) -> impl Iterator<Item = &Place> {
        self.0.keys()
    }

    pub fn meets(&self, places: &RangeInclusive<Place>) -> bool {
        self.0.range(places.clone()).next().is_some()
    }

    pub fn retain(&mut self, keep: impl Fn(&Place) -> bool) {
        self.0.retain(|place, _| keep(place));
    }
}
