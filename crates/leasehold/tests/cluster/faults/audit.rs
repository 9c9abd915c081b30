//! A short pass of the audit: its Worker, its recorder and all its rules, under a few of its faults.

use std::time::Duration;

use leasehold_testbed::{Audit, tools};

#[tokio::test(flavor = "multi_thread")]
async fn a_short_audit_finds_no_breach_and_catches_forged_ones() {
    let faults = [
        "puts land after their sender died",
        "wakes from a pause cut off",
        "changes meet a drain and a death",
    ];
    // Those for which so short a record always has material.
    let forgeries = "^sql: |a call runs twice|an R2 body is torn|a message is lost|out of reach for 16 s";
    let audit = Audit {
        faults: faults.map(Into::into).into(),
        forgeries: Some(forgeries.into()),
        rate: 60,
        calm_at_first: Duration::ZERO,
        ..Audit::of(tools::leasehold())
    };
    audit.run().await;
}
