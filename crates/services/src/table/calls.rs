//! Reading and writing keys.

use leasehold_native::{Call, Result, Turn};
use serde::{Deserialize, Serialize};

use super::{Entry, Partition, Refusal};

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Get {
    pub key: String,
    /// False if the head is enough.
    pub content: bool,
}

impl Call for Get {
    type Object = Partition;
    type Reply = Option<Entry>;
    const NAME: &'static str = "table.get";
    const REPEATABLE: bool = true;

    fn run(self, partition: &mut Partition, turn: &Turn) -> Result<Self::Reply> {
        partition.get(turn, &self.key, self.content)
    }
}

/// Sets or removes keys in order, and stops at the first refusal.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Write(pub Vec<(String, Option<Entry>)>);

pub(super) fn weight(key: &str, entry: Option<&Entry>) -> usize {
    key.len() + entry.map_or(0, |entry| entry.head.len() + entry.content.weight())
}

impl Call for Write {
    type Object = Partition;
    type Reply = std::result::Result<(), Refusal>;
    const NAME: &'static str = "table.write";

    fn weight(&self) -> usize {
        self.0.iter().map(|(key, entry)| weight(key, entry.as_ref())).sum()
    }

    fn run(self, partition: &mut Partition, turn: &Turn) -> Result<Self::Reply> {
        self.apply(partition, turn, |partition, key| partition.duties.announce_deletion(turn, key))
    }
}

impl Write {
    /// `removed` is told of each key that was there and is removed.
    pub(super) fn apply(
        self,
        partition: &mut Partition,
        turn: &Turn,
        removed: impl Fn(&mut Partition, &str) -> Result<()>,
    ) -> Result<<Self as Call>::Reply> {
        for (key, entry) in self.0 {
            let Some(entry) = entry else {
                if partition.remove(turn, key.as_bytes())? {
                    removed(partition, &key)?;
                }
                continue;
            };
            // Only R2's partitions are ever closed.
            if let (Some(_), Err(refusal)) = (partition.closed_at, partition.check_open(turn)) {
                return Ok(Err(refusal));
            }
            if let Err(refusal) = partition.put(turn, &key, &entry)? {
                return Ok(Err(refusal));
            }
        }
        Ok(Ok(()))
    }
}

/// Sets a key unless it is set, and says whether it then has this entry's head. Format 4 brought it.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Claim(pub String, pub Entry);

impl Call for Claim {
    type Object = Partition;
    type Reply = std::result::Result<bool, Refusal>;
    const NAME: &'static str = "table.claim";
    const REPEATABLE: bool = true;

    fn run(self, partition: &mut Partition, turn: &Turn) -> Result<Self::Reply> {
        let Self(key, entry) = self;
        Ok(match partition.get(turn, &key, false)? {
            Some(first) => Ok(first.head == entry.head),
            None => partition.put(turn, &key, &entry)?.map(|()| true),
        })
    }
}
