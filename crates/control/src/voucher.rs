//! The file by which the control bucket shows a node with no lease that it has missed no change.
//!
//! The state names one voucher. Before a later change is confirmed, the leader names another and voids this one.
//! So a node that reads its state's voucher, and finds it good, has every change that was confirmed before the
//! read. Anything else shows nothing, so a store that hides files can stop a node but not mislead it.
//!
//! Each put of a good voucher has a key of its own, and only one that the store has acknowledged is named.
//! So no put that lands late can make a void one good again.

use leasehold_model::record::Record;
use serde::{Deserialize, Serialize};

use crate::StateVersion;

pub const VOUCHERS: &str = "changes/voucher-";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Voucher {
    pub key: String,
    /// The version that named it.
    pub since: StateVersion,
    /// The key of the one before, which may have yet to be voided.
    pub former: Option<String>,
}

/// What a voucher's file says.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Validity {
    Good,
    /// This version names the next.
    Void(StateVersion),
}

impl Record for Validity {
    const MAGIC: [u8; 4] = *b"LHvo";
}

/// Keys sort by age.
pub fn voucher_key(version: StateVersion, random: u64) -> String {
    format!("{VOUCHERS}{:020}-{random:016x}", version.0)
}

/// Until a cluster from 0.3.0 has its first voucher, each change leaves an empty file here, and nodes list them.
pub const MARKS: &str = "changes/";

pub fn mark_key(version: StateVersion) -> String {
    format!("{MARKS}{:020}", version.0)
}
