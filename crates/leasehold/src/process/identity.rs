//! Keeps a process away from buckets that are not its cluster's. A coordinator needs only the bucket
//! to take the lead, and with the wrong secret no node could then talk to it.

use std::time::Duration;

use leasehold_bucket::{
    Bucket, BucketUrl, Buckets, first_answer, hedged,
    identity::{
        Generation, IdentityError, Keyring, SECRET_CHECK, claim, enter_by, first_writer_wins, is_log_bucket,
    },
    persist,
};
use leasehold_coordinator::{check_format, read_saved};
use leasehold_model::{Env, Format};
use leasehold_peer::Secret;
use tokio::sync::Notify;
use tokio_util::bytes::Bytes;

use super::Process;

const LOOK_FOR_ANOTHER_EVERY: Duration = Duration::from_secs(2);

/// Tells the program to start again from its beginning.
pub static START_OVER: Notify = Notify::const_new();

/// Returns the cluster's files and the secret that opens them all. It founds a cluster if the bucket has none.
pub async fn enter(env: &Env, bucket: &Bucket, secret: &Secret) -> anyhow::Result<(Bucket, Secret)> {
    let url = bucket.url();
    anyhow::ensure!(!hedged(env, 0, || is_log_bucket(bucket)).await?, "{url} is a cluster's log bucket");
    let test = async |files: &Bucket, generation: Generation| {
        if let Ok(found) = hedged(env, 0, || files.get(SECRET_CHECK)).await {
            return Ok(found);
        }
        if let Some(hidden) = hedged(env, 0, || generation.hidden_in(bucket)).await? {
            anyhow::bail!(
                "{url} has a restored cluster's files, but its file `{SECRET_CHECK}` is missing or damaged. That \
                 must have the one line `{hidden}`. To start afresh, empty the bucket"
            );
        }
        let offer = || first_writer_wins(files, SECRET_CHECK, secret.seal(SECRET_CHECK, &[]).into());
        Ok(hedged(env, 0, offer).await?)
    };
    let identity = test(bucket, Generation::default()).await?;
    let generation = Generation::named_in(&identity);
    let files = enter_by(env, bucket, identity.clone());
    tokio::spawn(watch_for_another(env.clone(), bucket.clone(), files.clone(), identity, secret.clone()));
    let check = test(&files, generation).await?;
    let keyring = persist(env, || Keyring::read(env, &files, check.clone())).await?;
    let secret = keyring.unlock(secret)?;
    check_format(env, &files, Format::NEWEST).await?;
    // Releases before 0.6.0 know of no keyring, so only the format can keep it from starting with the old secret.
    anyhow::ensure!(
        !keyring.is_new_to(&secret) || check_format(env, &files, Format::V0_5).await.is_err(),
        "a secret can be rotated only in a cluster that has reached format {}; start without \
         LEASEHOLD_OTHER_SECRET until `leasehold status` shows that",
        Format::V0_6
    );
    keyring.advance(env, &secret).await?;
    Ok((files, secret))
}

/// A bucket that is empty for a while looks like a new one, so a process that starts then founds a cluster there. Until that
/// has a tenant, the process leaves it for any cluster that comes to the bucket's address.
async fn watch_for_another(env: Env, bucket: Bucket, files: Bucket, identity: Bytes, secret: Secret) {
    let buckets = Buckets::new(files);
    while buckets.has_nothing_to_lose() {
        env.sleep(LOOK_FOR_ANOTHER_EVERY).await;
        if let Ok(found) = first_answer(&env, 0, || bucket.get(SECRET_CHECK)).await
            && found != identity
            && (Generation::named_in(&found) != Generation::default()
                || Keyring::read(&env, &bucket, found).await.is_ok_and(|it| it.unlock(&secret).is_ok()))
            && buckets.has_nothing_to_lose()
        {
            tracing::warn!(bucket = %bucket.url(), "the bucket holds another cluster now; starting over, to join that");
            return START_OVER.notify_one();
        }
    }
}

impl Process {
    /// Tests a node's log bucket and makes it the cluster's. It returns the URL to name it by, or
    /// `None` for the control bucket.
    pub async fn claim_log_bucket(&self, url: Option<&BucketUrl>) -> anyhow::Result<Option<BucketUrl>> {
        let (env, control) = (&self.env, self.buckets.control());
        let Some(url) = url.filter(|url| *url != control.url()) else { return Ok(None) };
        super::hazards::test_store(env, &url.open()?, false).await?;
        let named = async || match read_saved(env, control).await {
            Ok(saved) => Ok(saved.map(|saved| saved.roots.buckets).unwrap_or_default()),
            Err(cause) => Err(IdentityError::Refused(cause.to_string())),
        };
        let attempt = || async {
            match claim(env, control, self.mark, url, named).await {
                Err(IdentityError::Store(failure)) => Err(failure),
                outcome => Ok(outcome),
            }
        };
        Ok(hedged(env, 0, attempt).await??.inspect(|url| self.buckets.make_home(url)))
    }
}
