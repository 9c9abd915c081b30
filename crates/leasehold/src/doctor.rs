//! `leasehold doctor`: examines a running cluster, or a machine that is to become a node.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use leasehold_api::{Client, ClientError};
use leasehold_bucket::{Bucket, BucketUrl};
use leasehold_console::{Finding, Verdict, examine_bucket, examine_machine};
use leasehold_model::Env;
use leasehold_peer::Secret;
use leasehold_runtime::{Options, Runtimes, StartError, Tools, Versions};
use leasehold_usage::Room;

use crate::{cluster_file::Target, table};

#[derive(clap::Args)]
#[command(after_help = "With --cluster, every node examines itself. Without, this machine is examined.")]
pub struct Arguments {
    #[command(flatten)]
    cluster: Target,
    /// Without --cluster: the bucket to try, with keys from the AWS_* variables
    #[arg(long, env = "LEASEHOLD_BUCKET", value_name = "URL")]
    bucket: Option<BucketUrl>,
    /// Without --cluster: where the node's data folder will be
    #[arg(long, default_value = ".", value_name = "DIR")]
    data: PathBuf,
    #[arg(long)]
    json: bool,
}

pub async fn run(Arguments { cluster, bucket, data, json }: Arguments) -> Result<()> {
    let mut findings = Vec::new();
    if cluster.is_given() {
        let fix = "check that a node runs, and the cluster file's api_url and api_token; \
                   if a private authority signed the node's certificate, name its file in SSL_CERT_FILE";
        let client = cluster.read()?.client()?;
        let (answer, sales) = tokio::join!(client.get(&["checkup"]), try_sales(&client));
        findings = match answer.map_err(anyhow::Error::from) {
            Ok(checkup) => [checkup, sales].concat(),
            Err(error) => vec![Finding::failure("api", format!("{error:#}"), fix)],
        };
    } else {
        findings.extend(try_bucket(bucket).await);
        findings.push(try_sandbox().await?);
        findings.extend(examine_machine(&data));
    }
    if json {
        println!("{}", serde_json::to_string_pretty(&findings)?);
    } else {
        print(&findings);
    }
    let failures = findings.iter().filter(|finding| finding.verdict == Verdict::Failure).count();
    ensure!(failures == 0, "{failures} of {} checks failed", findings.len());
    Ok(())
}

async fn try_sales(client: &Client) -> Vec<Finding> {
    let judge = |room: Room| {
        let fix = format!("add nodes to region {} before it opens", room.region);
        Finding::ok("sale", format!("tenant {}: {room}", room.tenant)).warn_unless(room.fits, &fix)
    };
    match client.get::<Vec<Room>>(&["room"]).await {
        Ok(rooms) => rooms.into_iter().map(judge).collect(),
        // A node of an earlier release.
        Err(ClientError::Refused { status, .. }) if status.is_client_error() => Vec::new(),
        Err(error) => {
            let finding =
                Finding::ok("sale", format!("cannot tell whether announced sales have room: {error}"));
            vec![finding.warn_unless(false, "mend what else is listed here, and run this again")]
        }
    }
}

async fn try_bucket(url: Option<BucketUrl>) -> Vec<Finding> {
    match url.map(|url| url.open()) {
        Some(Ok(bucket)) => examine_bucket(&Env::system(), &bucket).await,
        Some(Err(error)) => vec![Finding::failure("bucket", error, "check --bucket and the AWS_* variables")],
        None => Vec::new(),
    }
}

/// Starts a runtime process just as a node would.
async fn try_sandbox() -> Result<Finding> {
    let fix =
        "install Node.js and npm, or use the release archive, which has workerd in it; it needs glibc 2.35";
    let workerd = match Tools::new(Tools::default_cache()).workerd().await {
        Ok(workerd) => workerd,
        Err(error) => return Ok(Finding::failure("workerd", error, fix)),
    };
    let scratch = tempfile::tempdir()?;
    let versions = Versions::new(Bucket::in_memory(), &Secret::generate().parse()?);
    let options = Options::new(workerd, scratch.path().join("processes"));
    Ok(match Runtimes::start(options, versions, Default::default()).await {
        Ok(_) => Finding::sandbox(None),
        Err(StartError::NoSandbox(cause)) => Finding::sandbox(Some(cause.to_string())),
        Err(error) => Finding::failure("workerd", error, fix),
    })
}

fn print(findings: &[Finding]) {
    let rows = findings.iter().flat_map(|Finding { node, subject, verdict, detail, fix }| {
        let verdict = match verdict {
            Verdict::Ok => "ok",
            Verdict::Warning => "WARNING",
            Verdict::Failure => "FAILED",
        };
        let advice =
            fix.as_ref().map(|fix| [String::new(), String::new(), String::new(), format!("To fix: {fix}")]);
        let node = if node.is_empty() { "-" } else { node };
        [[verdict, node, subject, detail].map(str::to_owned)].into_iter().chain(advice)
    });
    table::print(["RESULT", "NODE", "CHECK", "DETAIL"], rows);
}
