//! Which shard an object belongs to. The answer is part of the stored format and never changes.

use std::fmt;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Format, Kind, NamespaceId, ObjectId};

/// The shards of one tenant or a few, which keeps a quiet tenant on one node. A node that owns
/// any of a group's shards may have to run all of its functions, so groups are small.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GroupId(pub u16);

impl GroupId {
    pub const COUNT: u16 = 8192;
    /// Control format 1 has only this many, and the jurisdictions' are the last of them.
    pub const FIRST: u16 = 512;
    pub const SHARDS: u32 = 256;

    /// How many a cluster may open. Release 0.3.0 takes a higher number for damage.
    pub fn count_in(format: Format) -> u16 {
        if format >= Format::V0_4 { Self::COUNT } else { 4096 }
    }

    pub fn all() -> impl Iterator<Item = Self> {
        (0..Self::COUNT).map(Self)
    }

    pub fn shards(self) -> impl Iterator<Item = ShardId> {
        let first = u32::from(self.0) * Self::SHARDS;
        (first..first + Self::SHARDS).map(ShardId)
    }

    /// The jurisdiction that this group is reserved for. No tenant is given such a group.
    pub fn jurisdiction(self) -> Option<Jurisdiction> {
        Jurisdiction::ALL.into_iter().find(|j| j.group() == self)
    }
}

/// The unit of ownership.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShardId(pub u32);

impl ShardId {
    pub const COUNT: u32 = GroupId::COUNT as u32 * GroupId::SHARDS;

    pub fn group(self) -> GroupId {
        GroupId((self.0 / GroupId::SHARDS) as u16)
    }
}

impl fmt::Display for ShardId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// A legal area that an object must stay in. Only nodes that declare it own its group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Jurisdiction {
    Eu,
    Fedramp,
    Us,
}

impl Jurisdiction {
    pub const ALL: [Self; 3] = [Self::Eu, Self::Fedramp, Self::Us];

    pub fn name(self) -> &'static str {
        match self {
            Self::Eu => "eu",
            Self::Fedramp => "fedramp",
            Self::Us => "us",
        }
    }

    pub fn group(self) -> GroupId {
        GroupId(GroupId::FIRST - 1 - self as u16)
    }

    /// The bytes that start the id of every object in this jurisdiction.
    pub fn id_prefix(self) -> [u8; 6] {
        [0x4a, 0xd1, 0x5c, 0x7e, 0x93, self as u8]
    }

    pub fn of(id: &ObjectId) -> Option<Self> {
        Self::ALL.into_iter().find(|j| id.0.starts_with(&j.id_prefix()))
    }
}

/// The cluster-wide name of an object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ObjectKey {
    pub kind: Kind,
    pub namespace: NamespaceId,
    pub id: ObjectId,
}

impl ObjectKey {
    /// The object's shard, given its tenant's group. A jurisdiction overrides that group.
    pub fn shard(&self, tenant_group: GroupId) -> ShardId {
        let group = Jurisdiction::of(&self.id).map_or(tenant_group, Jurisdiction::group);
        let hash = xxh3_64_with_seed(&self.id.0, xxh3_64_with_seed(&self.namespace.0, 0));
        let within = (hash % u64::from(GroupId::SHARDS)) as u32;
        ShardId(u32::from(group.0) * GroupId::SHARDS + within)
    }

    /// A number from 0 to 1 that picks its version in a gradual deployment. Like its shard, it must never change.
    pub fn draw(&self) -> f64 {
        xxh3_64_with_seed(&self.id.0, xxh3_64_with_seed(&self.namespace.0, 1)) as f64 / u64::MAX as f64
    }
}

impl fmt::Display for ObjectKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.namespace, self.id)
    }
}
