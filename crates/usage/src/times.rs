//! How often usage is saved and measured, and how long it is kept.

use std::time::Duration;

pub const HOUR_MS: u64 = 3_600_000;

/// What a node's death can lose.
pub const SAVE_EVERY: Duration = Duration::from_secs(10);
pub const STORE_PATIENCE: Duration = Duration::from_secs(20);
/// For a listing of another log bucket. One that has been retired may never answer.
pub const OTHER_BUCKET_PATIENCE: Duration = Duration::from_secs(5);
/// How long the last counts may keep a node from stopping, or they or nodes' sizes a report from being read.
pub const LAST_PATIENCE: Duration = Duration::from_secs(2);
/// A slip can still be added to for this long after its hour, as when the store was down.
pub const HOURS_OPEN: u64 = 2;
pub const CLOSE_EVERY: Duration = Duration::from_secs(900);
/// A year, and time to look back on it.
pub const HOURS_KEPT: u64 = 400 * 24;

pub const MEASURE_WITH_QUOTA_EVERY: Duration = Duration::from_secs(10);
pub const MEASURE_EVERY: Duration = Duration::from_secs(60);
pub const MEASURE_PATIENCE: Duration = Duration::from_secs(1200);
/// A group's size is not taken again for this long for each of its objects, which bounds what measuring costs a node.
pub const REST_FOR_AN_OBJECT: Duration = Duration::from_millis(1);
/// The same for a folder and its files.
pub const REST_FOR_A_FILE: Duration = Duration::from_millis(10);
pub const LONGEST_REST: Duration = Duration::from_secs(1800);
/// A folder that should not have changed is listed again after this, since a listing may be wrong.
pub const LIST_AGAIN_AFTER: Duration = Duration::from_secs(1800);

pub fn rest(each: Duration, count: u64) -> Duration {
    each.saturating_mul(count.try_into().unwrap_or(u32::MAX)).min(LONGEST_REST)
}
