//! A store that answers wrongly for a while, as a gateway, a lagging index or a broken release does.

use std::{collections::BTreeMap, time::Duration};

use leasehold_bucket::{BucketError, Listed};

use crate::{Cluster, ProcessId, dice::Dice};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Lie {
    /// So many reads in a thousand are answered "not found".
    NotFound(u64),
    BlankListings,
    /// A listing leaves out the files that are younger than this.
    LateListings(Duration),
    /// A node's segment replaces whatever is in its slot.
    IgnoresConditions,
    /// So does a seal in a node's log.
    SealsOverwrite,
    /// So many reads in a thousand of the slots of nodes' logs are answered "not found".
    DeniesSlots(u64),
    /// So are all of one process's reads of the marks beside them.
    DeniesMarks(ProcessId),
}

impl Cluster {
    pub const WAYS_TO_HIDE: [Lie; 3] =
        [Lie::BlankListings, Lie::LateListings(Duration::from_secs(600)), Lie::NotFound(1000)];

    /// Every store tells it for so long.
    pub fn lie(&self, lie: Lie, time: Duration) {
        self.stores.iter().for_each(|store| store.lies.lock().tell(lie, self.sim.now() + time));
    }
}

fn is_slot(key: &str) -> bool {
    key.starts_with("logs/") && !key.contains('-')
}

#[derive(Default)]
pub struct Lies {
    /// Each is told until its time.
    told: Vec<(Lie, Duration)>,
    written: BTreeMap<String, Duration>,
}

impl Lies {
    pub fn tell(&mut self, lie: Lie, until: Duration) {
        if lie != Lie::IgnoresConditions || !leasehold_model::flaw("first-fence-alone") {
            self.told.push((lie, until));
        }
    }

    fn current(&self, now: Duration) -> impl Iterator<Item = Lie> {
        self.told.iter().filter(move |(_, until)| now < *until).map(|(lie, _)| *lie)
    }

    pub fn is_told(&self, lie: Lie, now: Duration) -> bool {
        self.current(now).any(|told| told == lie)
    }

    pub fn note_write(&mut self, key: &str, now: Duration) {
        self.written.entry(key.to_owned()).or_insert(now);
    }

    pub fn allow_read(
        &self,
        reader: ProcessId,
        key: &str,
        dice: &Dice,
        now: Duration,
    ) -> Result<(), BucketError> {
        let hides = |lie| match lie {
            Lie::NotFound(share) => dice.per_mille(share),
            Lie::DeniesSlots(share) => is_slot(key) && dice.per_mille(share),
            Lie::DeniesMarks(to) => to == reader && key.starts_with("logs/") && !is_slot(key),
            _ => false,
        };
        if self.current(now).any(hides) { Err(BucketError::NotFound) } else { Ok(()) }
    }

    pub fn censor(&self, mut listing: Vec<Listed>, now: Duration) -> Vec<Listed> {
        for lie in self.current(now) {
            match lie {
                Lie::BlankListings => listing.clear(),
                Lie::LateListings(lag) => {
                    listing.retain(|file| self.written.get(&file.key).is_none_or(|at| *at + lag <= now));
                }
                _ => {}
            }
        }
        listing
    }
}
