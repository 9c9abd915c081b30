//! Terms, and the claims that say who leads each.
//!
//! A claim is a write-once file that is never deleted, and terms have no gaps. So of any number of
//! candidates one wins a term, however late the others wake, and anyone who can read the bucket
//! can find the leader.

mod finder;

use std::fmt;

use leasehold_bucket::{Bucket, BucketError, Hint};
use leasehold_model::{Address, Format};
use serde::{Deserialize, Serialize};

use leasehold_model::record::Record;

pub use self::finder::LeaderFinder;

const CLAIMS: &str = "control/terms/";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Term(pub u64);

impl Term {
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }

    pub fn claim_key(self) -> String {
        format!("{CLAIMS}{self}")
    }
}

impl fmt::Display for Term {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:010}", self.0)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Claim {
    pub term: Term,
    /// Random, so that a candidate whose put timed out can tell whether it won.
    pub id: u64,
    pub address: Address,
    /// The highest format that the candidate reads.
    #[serde(default = "Format::unsaid")]
    pub reads: Format,
}

impl Record for Claim {
    const MAGIC: [u8; 4] = *b"LHct";
}

/// The newest term, if it is later than `known`, with its claim unless that is unreadable.
/// While nothing changes this costs one read.
pub async fn newer_than(bucket: &Bucket, known: Term) -> Result<Option<(Term, Option<Claim>)>, BucketError> {
    let mut term = known.next();
    if known == Term::default() {
        let listed = bucket.list(CLAIMS).await?;
        let terms = listed.iter().filter_map(|file| file.key.rsplit('/').next()?.parse().ok());
        term = terms.max().map_or(term, Term);
    }
    let mut newest = None;
    loop {
        match Hint::NotFound.of(bucket.get(&term.claim_key())).await {
            Ok(bytes) => newest = Some((term, Claim::decode(&bytes).ok())),
            Err(BucketError::NotFound) => return Ok(newest),
            Err(error) => return Err(error),
        }
        term = term.next();
    }
}
