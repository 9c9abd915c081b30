//! Finds out whether a bucket takes writes, by overwriting a file that nothing reads.

use bytes::Bytes;
use leasehold_bucket::{Bucket, BucketError, Hint};
use leasehold_log::first_answer;
use leasehold_model::Env;

/// R2 takes one write a second to a key, so the writes are spread, and a refusal is tried elsewhere.
const KEYS: u64 = 64;
const TRIES: u32 = 3;

pub async fn test_write(env: &Env, bucket: &Bucket) -> Result<(), BucketError> {
    let put = || async {
        Hint::AnyAnswer
            .of(bucket.put(&format!("control/write-test-{}", env.random() % KEYS), Bytes::from_static(b"\n")))
            .await
    };
    for _ in 1..TRIES {
        if first_answer(env, 0, put).await.is_ok() {
            return Ok(());
        }
    }
    first_answer(env, 0, put).await
}
