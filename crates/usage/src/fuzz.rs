//! A target for `cargo xtask fuzz`.

use leasehold_model::record::{Record, wrap};

use crate::slip::Slip;

pub fn slip(input: &[u8]) {
    if let Ok(mut slip) = Slip::decode(&wrap(Slip::MAGIC, input)) {
        slip.add(slip.tenants.clone());
    }
}
