//! R2's durations.

/// How long a multipart upload may stay unfinished, as under Cloudflare's default rule.
pub const UPLOAD_LIFE_MS: u64 = 7 * 86_400_000;
/// Leaves a partition's turns to its callers during a lifecycle pass. It reads 25,000 rows a second at most.
pub const BETWEEN_BATCHES_MS: u64 = 20;
/// A partition whose objects fall due one after another takes them in groups.
pub const LEAST_REST_MS: u64 = 1000;
/// Keeps passes to about a thousandth of a large partition's time.
pub const REST_FOR_A_ROW_MS: u64 = 40;
/// Well within the day that Cloudflare allows itself.
pub const MOST_REST_MS: u64 = 6 * 3_600_000;
/// When events that no queue has confirmed are sent again. It outlasts most failovers, since a copy is a duplicate.
pub const RESEND_MS: u64 = 10_000;
/// The longest life of a presigned URL, as on S3 and R2.
pub const PRESIGNED_SECONDS: u64 = 7 * 86_400;
