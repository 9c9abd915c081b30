//! A log bucket belongs to one cluster, and is the same store to all who read it.
//!
//! A leader seals the logs in a log bucket, and deletes the files that its own records don't lead
//! to. So a second cluster there, or a copy of the first, would destroy it. And a reader who took the
//! bucket's name to another store would find empty logs.

use std::sync::Arc;

use bytes::Bytes;
use leasehold_model::{Env, record::Record};
use serde::{
    Deserialize, Serialize,
    de::value::{Error as ValueError, StrDeserializer},
};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    CLUSTER, Generation, IdentityError,
    IdentityError::Refused,
    LOG_BUCKETS, Mark, OWNER, SECRET_CHECK,
    anchor::{Anchored, FirstAnchor},
    decode, find, first_writer_wins,
    note::accepted_in,
    read,
};
use crate::{Bucket, BucketError, BucketUrl, Store, first_answer, persist_for};

#[derive(PartialEq, Serialize, Deserialize)]
struct ClusterId([u8; 16]);

impl Record for ClusterId {
    const MAGIC: [u8; 4] = *b"LHic";
}

#[derive(Serialize, Deserialize)]
struct Owner {
    cluster: ClusterId,
    /// With its store written out.
    control: BucketUrl,
    /// The control bucket is on this bucket's store, by whatever address a reader reaches that.
    shares_store: bool,
}

impl Owner {
    /// The control bucket, for one who has read this in `bucket`.
    fn home(&self, bucket: &Bucket) -> BucketUrl {
        if self.shares_store { self.control.moved_to_store_of(bucket.url()) } else { self.control.clone() }
    }
}

impl Record for Owner {
    const MAGIC: [u8; 4] = *b"LHio";
}

/// The control bucket has this file once the log bucket has an owner. What the URL doesn't say about
/// its store is then as for the control bucket. A log bucket that only 0.2.1 has used has neither.
pub fn entry_key(url: &BucketUrl) -> String {
    format!("{LOG_BUCKETS}{:016x}", xxh3_64(url.to_string().as_bytes()))
}

fn open(url: &BucketUrl) -> Result<Bucket, IdentityError> {
    url.open().map_err(|error| Refused(error.to_string()))
}

/// The folder of a bucket that the cluster's generation would use.
fn folder_in(bucket: &Bucket, control: &Bucket) -> Bucket {
    let generation = control.entrance().map(|entrance| entrance.generation).unwrap_or_default();
    Bucket::new(bucket.url().clone(), generation.of(bucket.clone().into_store()))
}

pub async fn is_log_bucket(bucket: &Bucket) -> Result<bool, BucketError> {
    Ok(find(bucket, OWNER).await?.is_some())
}

/// Makes a bucket this cluster's, unless it is another's. It returns the URL that records must name
/// it by, or `None` if it is the control bucket under another address. It is safe to repeat.
///
/// `named` gives the log buckets that the cluster's state names. It is asked only about a bucket
/// that has files and no owner, as 0.2.1 leaves them.
pub async fn claim(
    env: &Env,
    control: &Bucket,
    mark: Mark,
    given: &BucketUrl,
    named: impl AsyncFnOnce() -> Result<Vec<BucketUrl>, IdentityError>,
) -> Result<Option<BucketUrl>, IdentityError> {
    let url = given.apart_from(control.url());
    let bucket = open(&url)?;
    if mark.is_in(&folder_in(&bucket, control)).await? {
        return Ok(None);
    }
    if find(&bucket, SECRET_CHECK).await?.is_some() {
        return Err(Refused(format!("the log bucket {url} is another cluster's control bucket")));
    }
    if find(control, &entry_key(&url)).await?.is_none() && !is_log_bucket(&bucket).await? {
        if is_unused(&bucket, control).await?
            || named().await?.iter().any(|named| [given, &url].contains(&named))
        {
            offer_owner(env, control, &bucket).await?;
        } else if !is_log_bucket(&bucket).await? {
            return Err(Refused(format!("the log bucket {url} holds another cluster's files; name another")));
        }
    }
    adopt_id(env, control, &bucket).await?;
    check_owner(control, Some(mark), &url, &bucket, true).await?;
    control.mention(env, &url).await?;
    Ok(Some(url))
}

impl Bucket {
    /// Where an operator finds a file of this control bucket.
    pub fn full_key(&self, key: &str) -> String {
        format!("{}{key}", super::Generation::entered_in(self))
    }

    /// Notes here that the cluster has this log bucket. Log buckets mention each other, for a leader whose control
    /// bucket has gone back to before it knew them all.
    pub async fn mention(&self, env: &Env, url: &BucketUrl) -> Result<(), BucketError> {
        // In the control bucket, the number tells this claim from one on a bucket that was lost.
        first_writer_wins(self, &entry_key(url), format!("{url}\n{:016x}\n", env.random()).into())
            .await
            .map(drop)
    }

    /// It leaves out a mention that is damaged.
    pub async fn mentioned(&self, env: &Env) -> Result<Vec<BucketUrl>, BucketError> {
        let listed = first_answer(env, 0, || self.list(LOG_BUCKETS)).await?;
        let entries = futures::future::join_all(listed.iter().map(|file| {
            persist_for(env, BucketError::ROT_PATIENCE / 2, || first_answer(env, 0, || self.get(&file.key)))
        }))
        .await;
        if let Some(throttled) =
            entries.iter().filter_map(|it| it.as_ref().err()).find(|it| it.is_throttling())
        {
            return Err(throttled.clone());
        }
        let urls = listed.iter().zip(entries).filter_map(|(file, entry)| {
            let line = StrDeserializer::<ValueError>::new(
                str::from_utf8(entry.as_ref().ok()?).ok()?.lines().next()?,
            );
            BucketUrl::deserialize(line).ok().filter(|url| entry_key(url) == file.key)
        });
        Ok(urls.collect())
    }
}

/// A process of the cluster that this one was restored from may have put a few files as the bucket was emptied. They are
/// outside this one's folder, and unlike a running cluster's they are not both the start of a log and what it was folded to.
async fn is_unused(bucket: &Bucket, control: &Bucket) -> Result<bool, BucketError> {
    let (logs, state) = (bucket.list("logs/").await?, bucket.list("state/").await?);
    if Generation::entered_in(control) == Generation::default() {
        return Ok(logs.is_empty() && state.is_empty());
    }
    Ok(state.is_empty() || !logs.iter().any(|file| file.key.ends_with("/0000000000000000")))
}

/// A copy from before the cluster's first claim has no id. Once it has been accepted, it takes that of a log bucket which
/// names its address. A cluster that was founded or restored there since has no code, or no files in that log bucket.
async fn adopt_id(env: &Env, control: &Bucket, bucket: &Bucket) -> Result<(), IdentityError> {
    if find(control, CLUSTER).await?.is_some() || accepted_in(env, control).await?.is_empty() {
        return Ok(());
    }
    let Some(owner) = read::<Owner>(bucket, OWNER).await? else { return Ok(()) };
    if owner.home(bucket).is_same_as(control.url())
        && !control.list("versions/").await?.is_empty()
        && !folder_in(bucket, control).list("state/").await?.is_empty()
    {
        first_writer_wins(control, CLUSTER, owner.cluster.encode()).await?;
    }
    Ok(())
}

async fn offer_owner(env: &Env, control: &Bucket, bucket: &Bucket) -> Result<(), IdentityError> {
    let id = first_writer_wins(control, CLUSTER, ClusterId(env.random_bytes()).encode()).await?;
    let owner = Owner {
        cluster: decode(control, CLUSTER, &id)?,
        control: control.url().on_store_of(control.url()),
        shares_store: control.url().shares_store_with(bucket.url()),
    };
    first_writer_wins(bucket, OWNER, owner.encode()).await?;
    Ok(())
}

pub(super) struct Located {
    pub store: Arc<dyn Store>,
    /// What the control bucket had for it.
    entry: Option<Bytes>,
    /// A bucket with no owner has no anchor.
    anchored: Option<Arc<Anchored>>,
}

impl Located {
    /// Whether a node has claimed a bucket at its address since, which takes the operator's word that this one is lost.
    pub async fn is_replaced(&self, control: &Bucket, url: &BucketUrl) -> Result<bool, BucketError> {
        if self.anchored.as_ref().is_some_and(|anchored| !anchored.is_missing())
            || control.entrance().is_none()
        {
            return Ok(false);
        }
        Ok(find(control, &entry_key(url)).await?.is_some_and(|entry| Some(entry) != self.entry))
    }
}

/// The bucket that records name by `url`, if it is this cluster's. A process
/// that may write there gives its mark.
pub(super) async fn locate(
    control: &Bucket,
    mark: Option<Mark>,
    url: &BucketUrl,
) -> Result<Located, IdentityError> {
    let entry = find(control, &entry_key(url)).await?;
    let bucket = open(&if entry.is_some() { url.on_store_of(control.url()) } else { url.clone() })?;
    let owner = check_owner(control, mark, url, &bucket, entry.is_some()).await?;
    let Some((entrance, content)) = control.entrance().zip(owner) else {
        return Ok(Located { store: folder_in(&bucket, control).into_store(), entry, anchored: None });
    };
    let claim = entry.as_deref().unwrap_or_default();
    let (bucket, anchored) = entrance.to(url, bucket, FirstAnchor { key: OWNER, content }, claim);
    Ok(Located { store: bucket.into_store(), entry, anchored: Some(anchored) })
}

/// Returns the bucket's `owner`.
async fn check_owner(
    control: &Bucket,
    mark: Option<Mark>,
    url: &BucketUrl,
    bucket: &Bucket,
    has_owner: bool,
) -> Result<Option<Bytes>, IdentityError> {
    let (file, cluster) = futures::join!(find(bucket, OWNER), read(control, CLUSTER));
    let (file, cluster) = (file?, cluster?);
    let Some(owner) = file.as_ref().map(|file| decode::<Owner>(bucket, OWNER, file)).transpose()? else {
        return (!has_owner).then_some(None).ok_or_else(|| {
            Refused(format!(
                "the log bucket {url} has no file `{OWNER}` at {}: that is another store than its nodes \
                 write to, or the file was deleted. If the bucket's files are gone for good, delete `{}` in the \
                 control bucket, start a node on the log bucket, and run `leasehold accept-loss`",
                bucket.url(),
                control.full_key(&entry_key(url))
            ))
        });
    };
    if Some(&owner.cluster) != cluster.as_ref() {
        return Err(Refused(format!("the log bucket {url} belongs to the cluster of {}", owner.control)));
    }
    let home = owner.home(bucket);
    let Some(mark) = mark.filter(|_| !home.is_same_as(control.url())) else { return Ok(file) };
    let advice = format!(
        "the log bucket {url} belongs to the control bucket {home}, and {} is a copy of that. Use `leasehold \
         restore` to run a copy. If the original is gone for good, delete `{OWNER}` in the log bucket and \
         `{}` in the copy",
        control.url(),
        control.full_key(&entry_key(url))
    );
    match mark.is_in(&folder_in(&open(&home).map_err(|_| Refused(advice.clone()))?, control)).await {
        Ok(true) => Ok(file),
        Ok(false) => Err(Refused(advice)),
        Err(cause) => Err(BucketError::Unavailable(format!("{cause}; perhaps {advice}")).into()),
    }
}
