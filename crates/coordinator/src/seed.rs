//! Starts a new cluster's state from what a backup keeps of an old one.
//!
//! It writes what a first leader would have left had it resigned at once, so the coordinators that
//! start on the bucket recover it as they do any other term.

use std::collections::BTreeMap;

use leasehold_bucket::{Buckets, persist};
use leasehold_control::{
    Span, StateVersion,
    state::{Change, State},
    term::{Claim, Term},
};
use leasehold_log::Deposed;
use leasehold_model::{Env, Format, GroupId, Slot, catalog::Catalog, record::Record};
use leasehold_storage::EstateId;
use serde::{Deserialize, Serialize};

use super::{
    snapshots,
    stored::{Base, Entry, log_of},
};

/// The part of a cluster's state that doesn't depend on its nodes or its buckets' addresses.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Seed {
    pub catalog: Catalog,
    /// The open groups, each with its home region.
    pub homes: BTreeMap<GroupId, String>,
    /// Where the shards' state is. Other shards are empty.
    pub sources: Vec<(Span, EstateId)>,
}

impl Seed {
    pub fn set_sources(&mut self, sources: BTreeMap<leasehold_model::ShardId, EstateId>) {
        self.sources = Span::gather_by(sources);
    }

    fn state(&self) -> State {
        let version = StateVersion(1);
        let mut state =
            State { version, catalog: self.catalog.clone(), catalog_version: version, ..State::default() };
        let opens = self.homes.iter().map(|(group, home)| Change::Open(*group, home.clone()));
        let sources = self.sources.iter().map(|(span, source)| Change::Vacate(*span, Some(source.clone())));
        for change in [Change::raise(Format::NEWEST)].into_iter().chain(opens).chain(sources) {
            state.apply(&change).expect("only a transaction can conflict");
        }
        state
    }

    /// Writes it to a control bucket that no cluster has used. It may be repeated, and fails only
    /// if something else has written the first term's log.
    pub async fn plant(&self, env: &Env, buckets: &Buckets) -> Result<(), Deposed> {
        let (bucket, term, state) = (buckets.control(), Term(1), self.state());
        snapshots::save(env, buckets, term, &state).await;

        let base = Some(Base { version: state.version, slot: Slot(0), earlier_term: None });
        let entry = Entry { base, version: Some(state.version), resigned: true, ..Entry::default() };
        let writer = log_of(env, bucket, term).writer(1);
        // Twice, so that either may be lost.
        for _ in 0..2 {
            writer.saved(writer.append(entry.encode())).await?;
        }
        let (key, claim) =
            (term.claim_key(), Claim { term, id: 0, address: "".into(), reads: Format::NEWEST }.encode());
        persist(env, || bucket.put(&key, claim.clone())).await.map_err(|_| Deposed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restored_cluster_starts_in_the_highest_format() {
        assert_eq!(Seed::default().state().format(), Format::NEWEST);
    }
}
