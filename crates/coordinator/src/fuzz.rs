//! Targets for `cargo xtask fuzz`.

use leasehold_control::{
    state::{Batch, State},
    term::Claim,
    voucher::Validity,
    wire::{Reply, Request},
};
use leasehold_model::record::{Record, wrap};

use crate::{reached::Reached, stamp::Stamp, stored::Entry};

/// Takes the input as a record, and as the body of a sound one. What is read must survive being stored.
fn read<T: Record>(input: &[u8]) -> Option<T> {
    let value = T::decode(input).or_else(|_| T::decode(&wrap(T::MAGIC, input))).ok()?;
    assert!(T::decode(&value.encode()).is_ok());
    Some(value)
}

pub fn records(input: &[u8]) {
    read::<State>(input);
    read::<Entry>(input);
    read::<Claim>(input);
    read::<Reached>(input);
    // One that names a later format is stored in that format, which this build refuses.
    let _ = Stamp::decode(&wrap(Stamp::MAGIC, input));
    read::<Validity>(input);
    read::<Request>(input);
    read::<Reply>(input);
    if let Some(batch) = read::<Batch>(input) {
        let _ = State::default().follow(&batch);
    }
}
