//! `leasehold accept-copy`: says that the control bucket has gone back in time on purpose.

use anyhow::Context;
use leasehold_bucket::{BucketError, BucketUrl, identity::accept_copy};
use leasehold_model::Env;

#[derive(clap::Args)]
pub struct Arguments {
    /// The control bucket: s3://BUCKET/PREFIX, with keys from the AWS_* variables, or file:///FOLDER
    #[arg(long, env = "LEASEHOLD_BUCKET", value_name = "URL")]
    bucket: BucketUrl,
}

pub async fn run(Arguments { bucket }: Arguments) -> anyhow::Result<()> {
    let outcome = accept_copy(&Env::system(), &bucket.open()?).await;
    anyhow::ensure!(outcome != Err(BucketError::NotFound), "{bucket} is no cluster's control bucket");
    outcome.with_context(|| format!("cannot write to {bucket}"))?;
    println!("Nodes now start on {bucket} as it is. Restart any process that ran on the original.");
    Ok(())
}
