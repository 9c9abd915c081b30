//! What the nodes that log to one bucket have counted. Hours count from 1970.
//!
//! | Key below `usage/` | Content |
//! | --- | --- |
//! | `slips/<hour>-<writer>-<edition>` | One node's [`Slip`] |
//! | `slips/<hour>-probe-<random>` | Empty. A reader's proof that a listing is up to date |
//! | `sums/<hour>-<part>` | The sum of an hour's slips, for a sixteenth of the tenants |
//!
//! A sum is written once, and names its writers. A slip is deleted only when every part names it, and until then a reader
//! adds it to the parts that don't. So neither a late slip nor two nodes that sum at once can lose or repeat a count.

use std::{collections::BTreeMap, ops::Range};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use leasehold_bucket::{Bucket, BucketError, persist_for};
use leasehold_model::{Env, TenantId, record::Record};

use crate::{
    slip::Slip,
    times::{HOUR_MS, HOURS_KEPT, HOURS_OPEN, STORE_PATIENCE},
};

const SLIPS: &str = "usage/slips/";
const SUMS: &str = "usage/sums/";
/// Part of the stored format.
const PARTS: u8 = 16;
const READS_AT_ONCE: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct SlipName {
    pub hour: u64,
    pub writer: u64,
    pub edition: u64,
}

impl SlipName {
    pub fn key(&self) -> String {
        format!("{SLIPS}{}-{}-{}", self.hour, self.writer, self.edition)
    }

    fn parse(key: &str) -> Option<Self> {
        Some(Self { hour: number_in(key, 0)?, writer: number_in(key, 1)?, edition: number_in(key, 2)? })
    }
}

fn number_in(key: &str, at: usize) -> Option<u64> {
    key.rsplit('/').next()?.split('-').nth(at)?.parse().ok()
}

fn sum_key(hour: u64, part: u8) -> String {
    format!("{SUMS}{hour}-{part}")
}

fn part_of(tenant: &TenantId) -> u8 {
    tenant.0[15] % PARTS
}

/// The slips of each hour, in order.
pub type Listing = BTreeMap<u64, Vec<SlipName>>;

#[derive(Default)]
pub struct Hour {
    pub slip: Slip,
    /// The keys of files whose counts are missing.
    pub damaged: Vec<String>,
}

#[derive(Clone)]
pub struct Ledger {
    pub env: Env,
    pub bucket: Bucket,
}

impl Ledger {
    pub async fn list(&self) -> Result<Listing, BucketError> {
        let Self { env, bucket } = self;
        let hour = env.wall_ms() / HOUR_MS;
        let probe = &format!("{SLIPS}{hour}-probe-{}", env.random());
        let list = || async move {
            bucket.put(probe, Bytes::new()).await?;
            let keys = Vec::from_iter(bucket.list(SLIPS).await?.into_iter().map(|file| file.key));
            let stale = || BucketError::Unavailable("its listings are out of date".into());
            Some(keys).filter(|keys| keys.contains(probe)).ok_or_else(stale)
        };
        let (mut listing, mut probes) = (Listing::new(), Vec::new());
        for key in persist_for(env, STORE_PATIENCE, list).await? {
            match SlipName::parse(&key) {
                Some(name) => listing.entry(name.hour).or_default().push(name),
                None if key == *probe || number_in(&key, 0) < hour.checked_sub(HOURS_OPEN) => {
                    probes.push(key)
                }
                None => {}
            }
        }
        listing.values_mut().for_each(|names| names.sort());
        let bucket = bucket.clone();
        env.spawn(async move { _ = bucket.delete(probes).await });
        Ok(listing)
    }

    /// `None` if it is absent. The inner error is the key of a file that is damaged.
    async fn get(&self, key: String) -> Result<Option<Result<Slip, String>>, BucketError> {
        match persist_for(&self.env, STORE_PATIENCE, || self.bucket.get(&key)).await {
            Ok(file) => Ok(Some(self.env.offload(move || Slip::decode(&file)).await.map_err(|_| key))),
            Err(BucketError::NotFound) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// One tenant's hour, or everyone's. The sums are read last, so they have any slip that has gone since the listing.
    pub async fn read(
        &self,
        hour: u64,
        listing: &Listing,
        only: Option<TenantId>,
    ) -> Result<Hour, BucketError> {
        let latest = BTreeMap::from_iter(listing.get(&hour).into_iter().flatten().map(|it| (it.writer, *it)));
        let get = |(writer, name): (u64, SlipName)| async move {
            Ok::<_, BucketError>((writer, self.get(name.key()).await?.unwrap_or_else(|| Err(name.key()))))
        };
        let slips: Vec<_> = stream::iter(latest).map(get).buffered(READS_AT_ONCE).try_collect().await?;
        let parts: Range<u8> = only.map_or(0..PARTS, |tenant| part_of(&tenant)..part_of(&tenant) + 1);
        let sums = try_join_all(parts.clone().map(|part| self.get(sum_key(hour, part)))).await?;

        let (mut read, mut summed) = (Hour::default(), BTreeMap::new());
        let is_wanted = |tenant: &TenantId| only.is_none_or(|only| only == *tenant);
        for (part, sum) in parts.zip(sums) {
            let sum = sum.and_then(|sum| sum.map_err(|key| read.damaged.push(key)).ok()).unwrap_or_default();
            read.slip.add(sum.tenants.into_iter().filter(|(tenant, _)| is_wanted(tenant)));
            summed.insert(part, sum.writers);
        }
        for (writer, slip) in slips {
            let is_new = |tenant: &TenantId| is_wanted(tenant) && !summed[&part_of(tenant)].contains(&writer);
            match slip {
                Ok(slip) => {
                    read.slip.add(slip.tenants.into_iter().filter(|(tenant, _)| is_new(tenant)));
                    read.slip.writers.insert(writer);
                }
                Err(_) if summed.values().all(|writers| writers.contains(&writer)) => {}
                Err(key) => read.damaged.push(key),
            }
        }
        Ok(read)
    }

    /// Sums the hours that are over, and deletes those that have expired.
    pub async fn tidy(&self, now: u64) -> Result<(), BucketError> {
        let listing = self.list().await?;
        for hour in listing
            .keys()
            .copied()
            .take_while(|hour| *hour < now.saturating_sub(HOURS_OPEN))
            .collect::<Vec<_>>()
        {
            self.close(hour, &listing).await?;
            // The listing is long, so once a day is enough.
            if hour % 24 == 0 {
                let mut sums = Vec::from_iter(self.bucket.list(SUMS).await?.into_iter().map(|file| file.key));
                sums.retain(|key| number_in(key, 0).is_some_and(|of| of < now.saturating_sub(HOURS_KEPT)));
                self.bucket.delete(sums).await?;
            }
        }
        Ok(())
    }

    async fn close(&self, hour: u64, listing: &Listing) -> Result<(), BucketError> {
        let (whole, mut summed) = (self.read(hour, listing, None).await?.slip, listing[&hour].clone());
        for part in 0..PARTS {
            let tenants = whole.tenants.iter().filter(|(tenant, _)| part_of(tenant) == part);
            let tenants = tenants.map(|(tenant, used)| (*tenant, used.clone())).collect();
            let (key, sum) = (sum_key(hour, part), Slip { tenants, writers: whole.writers.clone() }.encode());
            match persist_for(&self.env, STORE_PATIENCE, || self.bucket.create(&key, sum.clone())).await {
                Ok(()) | Err(BucketError::Exists) => {}
                Err(error) => return Err(error),
            }
            let saved = self.get(key).await?.and_then(Result::ok).unwrap_or_default();
            summed.retain(|name| saved.writers.contains(&name.writer));
        }
        let keys = Vec::from_iter(summed.iter().map(SlipName::key));
        persist_for(&self.env, STORE_PATIENCE, || self.bucket.delete(keys.clone())).await
    }
}
