//! R2's S3 API, public hosts and rules, as the AWS SDK and aws4fetch use them. The scenarios are in tests/apps/s3.

use leasehold_testbed::{Cluster, succeeds, tools};

async fn passes(scenario: &str, nodes: usize) {
    let cluster = Cluster::start(nodes).await;
    let mut command = tokio::process::Command::new(tools::node24());
    command.arg(tools::repository("crates/leasehold/tests/apps/s3").join(scenario)).arg(cluster.file());
    // The SDK would read this machine's own settings.
    command.env_clear().env("HOME", cluster.scratch.path()).env("AWS_EC2_METADATA_DISABLED", "true");
    succeeds(command.kill_on_drop(true).output().await.unwrap(), "");
}

#[tokio::test]
async fn the_aws_sdk_and_the_binding_share_objects() {
    passes("objects.js", 2).await;
}

#[tokio::test]
async fn a_key_opens_only_what_its_token_does_and_ends_with_it() {
    passes("keys.js", 2).await;
}

#[tokio::test]
async fn a_bucket_is_public_only_where_and_while_it_is_made_so() {
    passes("public.js", 2).await;
}

#[tokio::test]
async fn uploads_events_and_lifecycle_rules_outlast_a_node() {
    passes("failover.js", 3).await;
}
