//! The sizes from which an object is treated differently.

/// A smaller object is restored in about the time of one read from the store.
const WORTH_KEEPING_BYTES: u64 = 1 << 20;
/// From here on a page read may wait for the store, and a transaction can take a second or more.
const LARGE_BYTES: u64 = leasehold_storage::ON_DEMAND_BYTES;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Size {
    Small,
    /// Its files outlive its process.
    WorthKeeping,
    /// It also gets a process of its own.
    Large,
}

impl Size {
    pub fn of(bytes: u64) -> Self {
        match bytes {
            ..WORTH_KEEPING_BYTES => Self::Small,
            WORTH_KEEPING_BYTES..LARGE_BYTES => Self::WorthKeeping,
            LARGE_BYTES.. => Self::Large,
        }
    }
}
