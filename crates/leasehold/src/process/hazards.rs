//! Keeps a cluster from beginning to use a store that is set up to lose data, or to grow for ever.

use leasehold_bucket::{
    Bucket, hedged,
    identity::{SECRET_CHECK, is_log_bucket},
    probe,
};
use leasehold_model::Env;

/// For a process that starts.
pub async fn test_store(env: &Env, bucket: &Bucket, is_trial: bool) -> anyhow::Result<()> {
    let (probed, warnings) = (async { Ok(probe(env, bucket).await?) }, hazards_of(env, bucket, is_trial));
    let ((), warnings) = futures::try_join!(probed, warnings)?;
    warnings.iter().for_each(|warning| tracing::warn!("{warning}"));
    Ok(())
}

/// Gives what to warn of. A bucket that is in use is never refused, which would turn a restart or an upgrade into an outage.
pub async fn hazards_of(env: &Env, bucket: &Bucket, is_trial: bool) -> anyhow::Result<Vec<String>> {
    let (url, mut warnings) = (bucket.url(), Vec::new());
    for hazard in url.hazards(env).await {
        let problem = format!("{url} {hazard}; {}", hazard.fix());
        anyhow::ensure!(!hazard.is_grave() || is_trial || is_in_use(env, bucket).await?, problem);
        warnings.push(problem);
    }
    Ok(warnings)
}

async fn is_in_use(env: &Env, bucket: &Bucket) -> anyhow::Result<bool> {
    Ok(hedged(env, 0, || bucket.get(SECRET_CHECK)).await.is_ok()
        || hedged(env, 0, || is_log_bucket(bucket)).await?
        // Release 0.2.1 gave a log bucket no owner.
        || !hedged(env, 0, || bucket.list("state/")).await?.is_empty())
}
