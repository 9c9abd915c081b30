//! A store that answers wrongly for a while, as a gateway, a lagging index or a broken release does.

use std::{collections::BTreeMap, time::Duration};

use leasehold_bucket::{BucketError, Listed};

use crate::{Cluster, dice::Dice};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Lie {
    /// So many reads in a thousand are answered "not found".
    NotFound(u64),
    BlankListings,
    /// A listing leaves out the files that are younger than this.
    LateListings(Duration),
    /// A node's segment replaces whatever is in its slot.
    IgnoresConditions,
}

impl Cluster {
    pub const WAYS_TO_HIDE: [Lie; 3] =
        [Lie::BlankListings, Lie::LateListings(Duration::from_secs(600)), Lie::NotFound(1000)];

    /// Every store tells it for so long.
    pub fn lie(&self, lie: Lie, time: Duration) {
        self.stores.iter().for_each(|store| store.lies.lock().tell(lie, self.sim.now() + time));
    }
}

#[derive(Default)]
pub struct Lies {
    /// Each is told until its time.
    told: Vec<(Lie, Duration)>,
    written: BTreeMap<String, Duration>,
}

impl Lies {
    /// Only a read stands in for a condition that is ignored, so the two never fail in one run.
    pub fn tell(&mut self, lie: Lie, until: Duration) {
        let clashes = |(other, _): &(Lie, _)| {
            matches!(
                (lie, *other),
                (Lie::NotFound(_), Lie::IgnoresConditions) | (Lie::IgnoresConditions, Lie::NotFound(_))
            )
        };
        let is_unfair = lie == Lie::IgnoresConditions && leasehold_model::flaw("first-fence-alone");
        if !is_unfair && !self.told.iter().any(clashes) {
            self.told.push((lie, until));
        }
    }

    fn current(&self, now: Duration) -> impl Iterator<Item = Lie> {
        self.told.iter().filter(move |(_, until)| now < *until).map(|(lie, _)| *lie)
    }

    pub fn ignores_conditions(&self, now: Duration) -> bool {
        self.current(now).any(|lie| lie == Lie::IgnoresConditions)
    }

    pub fn note_write(&mut self, key: &str, now: Duration) {
        self.written.entry(key.to_owned()).or_insert(now);
    }

    pub fn allow_read(&self, dice: &Dice, now: Duration) -> Result<(), BucketError> {
        let hides = |lie| matches!(lie, Lie::NotFound(share) if dice.per_mille(share));
        if self.current(now).any(hides) { Err(BucketError::NotFound) } else { Ok(()) }
    }

    pub fn censor(&self, mut listing: Vec<Listed>, now: Duration) -> Vec<Listed> {
        for lie in self.current(now) {
            match lie {
                Lie::BlankListings => listing.clear(),
                Lie::LateListings(lag) => {
                    listing.retain(|file| self.written.get(&file.key).is_none_or(|at| *at + lag <= now));
                }
                Lie::NotFound(_) | Lie::IgnoresConditions => {}
            }
        }
        listing
    }
}
