//! Keeps a leader from following the files of a line of history that the cluster has given up.
//!
//! A copy of the control bucket that has served a shard has assigned it in a term which the other line never saw. So each
//! holding has that term, each owner saves its [`Descent`], and a trace counts only if it descends from the holding.

use leasehold_control::{
    Span,
    state::{Change, Map},
    survey::Survey,
};
use leasehold_model::{Epoch, Format, Incarnation, ShardId};
use leasehold_storage::{Descent, TermId, Trace};

use super::Leader;

/// What the claims say of the terms before this one, for a state that has no descent yet.
#[derive(Default)]
pub(crate) struct Ancestors {
    pub descent: Descent,
    /// The last that a release led which records no descent.
    pub last_of_older_release: Option<TermId>,
}

impl Ancestors {
    /// Whether a trace that is ahead of a shard's holding can have come from it.
    pub(super) fn allow(&self, map: &Map, shard: ShardId, trace: &Trace, survey: &Survey) -> bool {
        let (holding, descent) = (map.holdings.get(shard), survey.descents.get(&trace.owner()));
        if (holding.owner, holding.epoch) == (Some(trace.owner()), trace.epoch) {
            return true;
        }
        if let Some(term) = holding.term {
            return descent.is_some_and(|descent| !descent.excludes(term));
        }
        // A leader that waits for a bucket expires the owners, and settles none.
        let may_have_served =
            holding.epoch > Epoch::default() && holding.owner.is_none_or(|owner| map.is_live(owner));
        let term = self.last_of_older_release.filter(|_| may_have_served);
        !descent.zip(term).is_some_and(|(descent, term)| descent.excludes(term))
    }
}

impl Leader {
    pub fn descending(self, claim_id: u64, ancestors: Ancestors) -> Self {
        Self { claim_id, ancestors, ..self }
    }

    /// Comes before this term's first assignment. A term that makes none has served nothing, and leaves no mark.
    pub(super) fn descend(&mut self) {
        let (map, term) = (&self.state.map, TermId(self.term.0, self.claim_id));
        if map.format() >= Format::V0_6 && map.descent.last() != Some(term) {
            let earlier = if map.descent.is_empty() { &self.ancestors.descent } else { &map.descent };
            self.record(Change::Descend(earlier.clone().followed_by(term)));
        }
    }

    /// Comes before traces are followed. This line then carries on their owners' data, so a later copy of those owners'
    /// line must follow this one's files in turn.
    pub(super) fn descend_from<'a>(&mut self, owners: impl Iterator<Item = &'a Descent>) {
        let joined = owners.fold(self.state.map.descent.clone(), Descent::joined_by);
        if joined != self.state.map.descent {
            self.record(Change::Descend(joined));
        }
    }

    /// The change for an assignment that a trace shows.
    pub(super) fn reinstatement(&self, span: Span, owner: Incarnation, epoch: Epoch) -> Change {
        let change = if self.state.map.format() >= Format::V0_6 { Change::Reinstate } else { Change::Assign };
        change(span, owner, epoch)
    }
}
