//! Which machines run coordinators, so that nodes can keep functions from dialling them. Nothing
//! else tells a node of a standby.
//!
//! Each leaves an empty file `coordinators/<host>` in the bucket. It stays, since the machine may
//! run several and is likely to run one again.

use leasehold_bucket::{Bucket, BucketError, persist};
use leasehold_model::{Address, Env};

const FOLDER: &str = "coordinators/";

pub async fn register(env: &Env, bucket: &Bucket, address: &Address) -> Result<(), BucketError> {
    // Stores escape brackets, and an IPv6 address is clear without them.
    let key = format!("{FOLDER}{}", host_of(address).trim_matches(['[', ']']));
    persist(env, || bucket.put(&key, Default::default())).await
}

pub async fn hosts(bucket: &Bucket) -> Result<Vec<String>, BucketError> {
    let files = bucket.list(FOLDER).await?;
    Ok(files.iter().filter_map(|file| file.key.strip_prefix(FOLDER)).map(String::from).collect())
}

pub fn host_of(address: &Address) -> &str {
    address.0.rsplit_once(':').map_or(&address.0, |(host, _port)| host)
}
