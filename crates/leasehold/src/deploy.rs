//! `leasehold deploy`: runs Wrangler or `cf` against the cluster. That and the project's build get a
//! short-lived token for one tenant, and never the operator's.

mod databases;
mod dev_vars;
mod tool;

use std::{
    ffi::OsString,
    path::{Path, PathBuf},
    process::Stdio,
};

use anyhow::{Context, Result, ensure};
use leasehold_api::{DEV_TENANT, Grant, LATER_ANNOTATION};
use leasehold_runtime::quiet_wrangler;
use serde_json::Value;
use tokio::process::Command;

use self::tool::{Project, Tool};
use crate::cluster_file::{ClusterFile, Target};

/// How the names begin of variables that hold other credentials or lead to them. Wrangler would
/// prefer some, and a build has no business with any.
const WITHHELD: [&str; 11] = [
    "CLOUDFLARE_API_KEY",
    "CLOUDFLARE_EMAIL",
    "CF_API_KEY",
    "CF_EMAIL",
    "CF_API_BASE_URL",
    "LEASEHOLD_",
    "AWS_ACCESS_KEY_ID",
    "AWS_SECRET_ACCESS_KEY",
    "AWS_SESSION_TOKEN",
    "AWS_CONTAINER_",
    "AWS_WEB_IDENTITY_TOKEN_FILE",
];

#[derive(clap::Args)]
pub struct Arguments {
    /// A project's folder, or its config file
    #[arg(default_value = ".")]
    project: PathBuf,
    #[command(flatten)]
    cluster: Target,
    /// The tenant to deploy to
    #[arg(long, default_value = DEV_TENANT)]
    tenant: String,
    /// The environment in the project's config to deploy, or its mode for cf
    #[arg(long, short)]
    env: Option<String>,
    /// More arguments for `wrangler deploy` or `cf deploy`
    #[arg(last = true, value_name = "ARGUMENTS")]
    more: Vec<OsString>,
}

pub async fn run(Arguments { project, cluster, tenant, env, more }: Arguments) -> Result<()> {
    let cluster = cluster.read()?;
    let project = Project::at(&project, env.as_deref(), more)?;
    let Some(host) = deploy(&cluster, project, &tenant).await?.map(|deployed| deployed.host) else {
        return Ok(());
    };
    match cluster.nodes.first().and_then(|node| node.url.trim_end_matches('/').rsplit(':').next()) {
        Some(port) => println!("Serving on every node, for example at http://{host}:{port}/"),
        None => println!("Serving on every node, as {host} unless workers_dev is off"),
    }
    Ok(())
}

/// Deploys with the project's local secrets. Returns the function's name, once its new version serves on every node.
pub async fn deploy_project(cluster: &ClusterFile, project: &Path, tenant: &str) -> Result<String> {
    let secrets = dev_vars::collect(project.parent().filter(|_| project.is_file()).unwrap_or(project))?;
    let arguments = secrets.iter().flat_map(|file| ["--secrets-file".into(), file.path().into()]).collect();
    Ok(deploy(cluster, Project::at(project, None, arguments)?, tenant)
        .await?
        .context("nothing was deployed")?
        .function)
}

/// Node, for running a project's own code.
fn node_in(folder: &Path) -> Command {
    let is_withheld =
        |name: &OsString| WITHHELD.iter().any(|start| name.to_string_lossy().starts_with(start));
    let mut node = Command::new("node");
    node.env_clear().envs(std::env::vars_os().filter(|(name, _)| !is_withheld(name)));
    node.current_dir(folder).stdin(Stdio::null()).kill_on_drop(true);
    node
}

struct Deployed {
    function: String,
    host: String,
}

/// `None` after a dry run.
async fn deploy(cluster: &ClusterFile, project: Project, tenant: &str) -> Result<Option<Deployed>> {
    let Grant { account_id, token, domain } = cluster.client()?.grant(tenant).await?;
    let script = project.script().await?;
    let Project { tool, folder, arguments } = project;
    let dry_run = arguments.iter().any(|argument| argument == "--dry-run");
    let scratch = tempfile::tempdir()?;
    let report = scratch.path().join("report.ndjson");

    let (client, account) = (cluster.client()?, account_id.to_string());
    let databases = databases::ids(&client, &account).await?;
    let invocation = [vec![script.clone().into()], arguments.clone()].concat();

    let mut command = node_in(&folder);
    command.arg(script).arg("deploy").args(arguments);
    // As under `npm run` or `npx`, a build command finds the programs of the project's packages.
    // PATH has no way to name a folder with a colon in it.
    let programs = (folder.ancestors().map(|folder| folder.join("node_modules/.bin")))
        .filter(|bin| bin.is_dir() && !bin.to_string_lossy().contains(':'));
    let inherited = std::env::var_os("PATH").unwrap_or_default();
    command.env("PATH", std::env::join_paths(programs.chain(std::env::split_paths(&inherited)))?);
    command.env("WRANGLER_OUTPUT_FILE_PATH", &report).envs(quiet_wrangler(scratch.path())?).envs([
        ("CLOUDFLARE_API_BASE_URL", cluster.api_url.as_str()),
        // For Cloudflare's SDK, which a build or OpenNext may use with the same token.
        ("CLOUDFLARE_BASE_URL", cluster.api_url.as_str()),
        ("CLOUDFLARE_API_TOKEN", &token),
        // Wrangler would prefer a global key from `.env`, which fills any variable that is unset or empty.
        ("CLOUDFLARE_API_KEY", &token),
        ("CLOUDFLARE_ACCOUNT_ID", &account_id.to_string()),
        ("CF_SEND_TELEMETRY", "false"),
    ]);
    let status = command.status().await.with_context(|| format!("cannot run node, which {tool} needs"))?;
    // A deploy that fails in a later step has created them too. `cf` names its own.
    if tool == Tool::Wrangler
        && let Err(error) = databases::name_new(&client, &account, &databases, &folder, &invocation).await
    {
        eprintln!(
            "A new D1 database is named after its Worker and binding, not its database_name: {error:#}"
        );
    }
    ensure!(status.success(), "{tool} could not deploy {}", folder.display());
    if dry_run {
        return Ok(None);
    }

    let (function, version) = (std::fs::read_to_string(report).unwrap_or_default().lines())
        .filter_map(|line| serde_json::from_str::<Value>(line).ok())
        .filter(|entry| entry["type"] == "deploy")
        .find_map(|entry| {
            Some((entry["worker_name"].as_str()?.to_owned(), entry["version_id"].as_str()?.to_owned()))
        })
        .with_context(|| format!("{tool} ended without deploying"))?;
    let path = ["workers", "scripts", &function, "versions", &version];
    match client.call_account::<Value>(reqwest::Method::GET, &account, &path, Value::Null).await {
        Ok(shown) => {
            shown["annotations"][LATER_ANNOTATION].as_str().iter().for_each(|it| println!("WARNING: {it}"))
        }
        Err(error) => eprintln!("It is deployed, but its warnings could not be read: {error}"),
    }
    Ok(Some(Deployed { host: format!("{function}.{domain}"), function }))
}
