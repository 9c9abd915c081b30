//! `leasehold dev`: a whole cluster on loopback, made of the processes that an operator would run.

mod children;
mod front;
mod secret;

use std::{
    net::{Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
};

use anyhow::{Context, bail, ensure};
use children::{Children, Launch};
use leasehold_api::DEV_TENANT;
use leasehold_backup::{Progress, Source, verify};
use leasehold_bucket::{
    BucketUrl,
    identity::{SECRET_CHECK, enter_by},
    persist, probe,
};
use leasehold_coordinator::read_saved;
use leasehold_model::{Env, Jurisdiction};
use leasehold_runtime::Tools;

use crate::{
    cluster_file::{ClusterFile, CoordinatorEntry, NodeEntry},
    deploy::deploy_project,
    process::{listen, lock_folder, parse_secret, stop_signal, write_json},
};

#[derive(clap::Args)]
pub struct Arguments {
    /// A project, which is deployed to the tenant `dev` and answers for any unclaimed host
    project: Option<PathBuf>,
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..=1000))]
    nodes: u16,
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..=9))]
    coordinators: u16,
    /// The first node's port; the others follow it. With 0 the system chooses them all
    #[arg(long, default_value_t = 8787)]
    port: u16,
    /// Where cluster.json, the nodes' folders and the default bucket go
    #[arg(long, default_value = ".leasehold", value_name = "DIR")]
    data: PathBuf,
    /// s3://BUCKET/PREFIX, reached with the AWS_* variables [default: a folder in DIR]
    #[arg(long, value_name = "URL")]
    bucket: Option<BucketUrl>,
    /// Let functions reach this private or loopback network; may be repeated
    #[arg(long, value_name = "CIDR")]
    allow_outbound: Vec<leasehold_ingress::IpNet>,
    /// The cluster's shared secret [default: one that is kept in DIR]
    #[arg(long, env = "LEASEHOLD_SECRET", hide_env_values = true)]
    secret: Option<String>,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    if let Some(project) = &arguments.project {
        ensure!(project.exists(), "there is no project at {}", project.display());
    }
    let data = std::path::absolute(&arguments.data)?;
    let _lock = lock_folder(&data)?;
    let cluster_file = data.join("cluster.json");
    // Scripts wait for this file, so one from an earlier run must not be there.
    let _ = std::fs::remove_file(&cluster_file);

    let mut children = Children::default();
    let stop = stop_signal()?;
    let serve = async {
        let cluster = start(&arguments, &data, &mut children).await?;
        write_json(&cluster_file, &cluster)?;
        let urls: Vec<_> = cluster.nodes.iter().map(|node| node.url.as_str()).collect();
        println!("Serving on {}", urls.join(" "));
        println!("The API, its token and the process ids are in {}. Ctrl-C stops.", cluster_file.display());
        std::future::pending().await
    };
    let outcome = tokio::select! {
        failure = serve => failure,
        () = stop => Ok(()),
    };
    children.stop().await;
    outcome
}

async fn start(arguments: &Arguments, data: &Path, children: &mut Children) -> anyhow::Result<ClusterFile> {
    let ports = free_ports(arguments.port, arguments.nodes)?;
    let (bucket, secret) = prepare_bucket(arguments, data).await?;
    Tools::new(Tools::default_cache()).workerd().await?;
    let front = listen((Ipv4Addr::LOCALHOST, 0).into(), "the API")?;
    let mut cluster = ClusterFile::new(&format!("http://{}", front.local_addr()?), &parse_secret(&secret)?);

    let launch = |role, index| Launch::new(role, index, data, &bucket, &secret);
    let mut launches = Vec::new();
    for index in 0..arguments.coordinators {
        let mut coordinator = launch("coordinator", index)?;
        // Its processes are all of one release.
        coordinator.command.args(["--upgrade-wait=3", "--dev"]);
        launches.push(coordinator);
    }
    for (index, address) in (0..).zip(&ports) {
        let mut node = launch("node", index)?;
        let folder = node.folder.clone();
        node.command.arg("--data").arg(folder).arg("--dev");
        node.command.args(["--listen", &address.to_string(), "--admin-listen", "127.0.0.1:0"]);
        node.command.args(Jurisdiction::ALL.map(|area| format!("--jurisdiction={}", area.name())));
        node.command
            .args(arguments.allow_outbound.iter().map(|network| format!("--allow-outbound={network}")));
        if index > 0 {
            // Only one can have the address.
            node.command.env_remove("LEASEHOLD_MAIL_LISTEN");
        }
        launches.push(node);
    }

    let started = children.start(launches).await?;
    let mut admins = Vec::new();
    for child in started {
        match (child.addresses.listen, child.addresses.admin_listen) {
            (Some(listen), Some(admin)) => {
                let (url, admin_url) = (format!("http://{listen}"), format!("http://{admin}"));
                cluster.nodes.push(NodeEntry { url, admin_url, pid: child.pid, data_dir: child.folder });
                admins.push(admin);
            }
            _ => cluster.coordinators.push(CoordinatorEntry { pid: child.pid }),
        }
    }
    tokio::spawn(front::serve(front, admins));

    let api = leasehold_api::Client::new(&cluster.api_url, &cluster.api_token)?;
    let set_up = async {
        let tenant = api.ensure_tenant(DEV_TENANT, None).await?;
        api.grant_domain(DEV_TENANT, leasehold_model::catalog::Hosts::UNCLAIMED.0, None).await?;
        anyhow::Ok(tenant)
    };
    cluster.account_id = match set_up.await {
        Ok(tenant) => tenant.to_string(),
        Err(error) => return require_sound(&bucket).await.and(Err(error)),
    };
    if let Some(project) = &arguments.project {
        let function = deploy_project(&cluster, project, DEV_TENANT).await?;
        api.set_fallback(DEV_TENANT, &function).await?;
    }
    Ok(cluster)
}

/// A cluster on a damaged bucket takes no change, and its API can't say why.
async fn require_sound(url: &BucketUrl) -> anyhow::Result<()> {
    eprintln!("The cluster takes no change. Checking {url}...");
    let problems = verify(Source::cluster(url.open()?).await?, None, &Progress::default()).await?.problems;
    let Some(first) = problems.first() else { return Ok(()) };
    bail!("{}: {first}", damaged(url))
}

fn damaged(url: &BucketUrl) -> String {
    format!("the bucket {url} is damaged, or was copied while its cluster ran (`leasehold verify` says more)")
}

/// Fails before anything has started if a port is in use.
fn free_ports(first: u16, count: u16) -> anyhow::Result<Vec<SocketAddr>> {
    let address = |index| {
        let port = if first == 0 { Some(0) } else { first.checked_add(index) };
        let address = (Ipv4Addr::LOCALHOST, port.context("the nodes' ports would pass 65535")?).into();
        listen(address, "clients").map(|_| address)
    };
    (0..count).map(address).collect()
}

async fn prepare_bucket(arguments: &Arguments, data: &Path) -> anyhow::Result<(BucketUrl, String)> {
    let url = match &arguments.bucket {
        Some(url) => url.clone(),
        None => {
            let folder = data.join("bucket");
            std::fs::create_dir_all(&folder)
                .with_context(|| format!("cannot create {}", folder.display()))?;
            BucketUrl::folder(&folder)?
        }
    };
    let (env, bucket) = (Env::system(), url.open()?);
    probe(&env, &bucket).await?;
    // No coordinator would lead, and the nodes would wait for one for ever.
    let identity = persist(&env, || bucket.get(SECRET_CHECK)).await;
    let files = identity.map_or(bucket.clone(), |identity| enter_by(&env, &bucket, identity));
    read_saved(&env, &files).await.with_context(|| damaged(&url))?;
    let secret = match (&arguments.bucket, arguments.secret.as_deref()) {
        (Some(_), given) => secret::beside_shared_bucket(&env, &bucket, data, given).await?,
        (None, Some(given)) => given.into(),
        (None, None) => secret::in_own_bucket(&env, &bucket).await?,
    };
    Ok((url, secret))
}
