//! Reads the claims of the terms before a cluster's state began to record its descent.

use futures::future::join_all;
use leasehold_bucket::Bucket;
use leasehold_control::term::{Claim, Term};
use leasehold_log::first_answer;
use leasehold_model::{Env, Format, record::Record};
use leasehold_storage::{Descent, TermId};

use crate::leader::Ancestors;

/// They are read at once, so a takeover during an upgrade waits for one round trip.
const TERMS: u64 = 64;

/// It goes back only as far as every claim can be read. A term that it lacks is never held against a trace.
pub(super) async fn read(env: &Env, bucket: &Bucket, before: Term) -> Ancestors {
    let claim = async |term| {
        let key = Term(term).claim_key();
        Claim::decode(&first_answer(env, 0, || bucket.get(&key)).await.ok()?).ok()
    };
    let claims = join_all((before.0.saturating_sub(TERMS).max(1)..before.0).rev().map(claim)).await;
    let latest_first = Vec::from_iter(claims.into_iter().map_while(|claim| claim));
    let id = |claim: &Claim| TermId(claim.term.0, claim.id);
    let unknown = Descent::since(before.0 - latest_first.len() as u64);
    Ancestors {
        descent: latest_first.iter().rev().map(id).fold(unknown, Descent::followed_by),
        last_of_older_release: latest_first.iter().find(|claim| claim.reads < Format::V0_6).map(id),
    }
}
