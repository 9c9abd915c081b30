//! A random number that a process leaves in its control bucket as it starts.

use leasehold_model::{Address, Env};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{PROCESSES, find};
use crate::{Bucket, BucketError};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Mark {
    /// It follows from the process's address, so that restarts there leave no more files.
    file: u64,
    number: u64,
}

impl Mark {
    pub fn new(env: &Env, address: &Address) -> Self {
        Self { file: xxh3_64(address.0.as_bytes()), number: env.random() }
    }

    fn key(self) -> String {
        format!("{PROCESSES}{:016x}", self.file)
    }

    fn content(self) -> String {
        format!("{:016x}\n", self.number)
    }

    pub async fn leave_in(self, bucket: &Bucket) -> Result<(), BucketError> {
        bucket.put(&self.key(), self.content().into()).await
    }

    pub async fn is_in(self, bucket: &Bucket) -> Result<bool, BucketError> {
        Ok(find(bucket, &self.key()).await?.is_some_and(|content| content == self.content()))
    }
}
