//! `leasehold accept-copy`: says that the control bucket has gone back in time on purpose.

use anyhow::Context;
use leasehold_bucket::{
    BucketError, BucketUrl,
    identity::{accept_copy, enter},
};
use leasehold_model::Env;
use leasehold_storage::SweptBy;

#[derive(clap::Args)]
pub struct Arguments {
    /// The control bucket: s3://BUCKET/PREFIX, with keys from the AWS_* variables, or file:///FOLDER
    #[arg(long, env = "LEASEHOLD_BUCKET", value_name = "URL")]
    bucket: BucketUrl,
}

pub async fn run(Arguments { bucket }: Arguments) -> anyhow::Result<()> {
    let (env, control) = (Env::system(), bucket.open()?);
    let accept = async {
        let control = enter(&env, &control).await?;
        // Shards may have gone to a log bucket that is down, and nothing else in the copy would show it.
        SweptBy::A_LATER_MAP.write(&env, &control).await?;
        accept_copy(&env, &control).await
    };
    let outcome = accept.await;
    anyhow::ensure!(outcome != Err(BucketError::NotFound), "{bucket} is no cluster's control bucket");
    outcome.with_context(|| format!("cannot write to {bucket}"))?;
    println!("Nodes now start on {bucket} as it is. Restart any process that ran on the original.");
    Ok(())
}
