//! `leasehold doctor`. Each node examines its own bucket, sandbox, limits and peers, since those
//! differ from machine to machine. Whatever is wrong comes with what to do about it.

use std::{fmt::Display, path::Path, time::Duration};

use axum::{Json, extract::State};
use futures::future::join_all;
use leasehold_api::{Reply, ok};
use leasehold_bucket::{Bucket, probe};
use leasehold_certificates::Trouble;
use leasehold_control::{Node, Standing};
use leasehold_model::Env;
use rustix::process::{Resource, getrlimit};
use serde::{Deserialize, Serialize};

use crate::{Console, outages, overview, roster};

const PROBE_PATIENCE: Duration = Duration::from_secs(20);
const PEER_PATIENCE: Duration = Duration::from_secs(3);
const NODE_PATIENCE: Duration = Duration::from_secs(30);
/// Each node tries the ones that follow it, so a large cluster makes no full mesh.
const PEERS_TRIED: usize = 16;
const HOSTS_NAMED: usize = 5;
const SLOW_STORE: Duration = Duration::from_millis(250);
const MAX_SKEW_MS: u64 = 1000;
const LEAST_DESCRIPTORS: u64 = 65_536;
const LEAST_TASKS: u64 = 4096;
const LEAST_FREE_BYTES: u64 = 1 << 30;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Verdict {
    Ok,
    Warning,
    Failure,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Finding {
    /// A node's name, or empty for the cluster as a whole.
    pub node: String,
    pub subject: String,
    pub verdict: Verdict,
    pub detail: String,
    pub fix: Option<String>,
}

impl Finding {
    pub fn ok(subject: &str, detail: impl Display) -> Self {
        Self {
            node: String::new(),
            subject: subject.into(),
            verdict: Verdict::Ok,
            detail: detail.to_string(),
            fix: None,
        }
    }

    pub fn failure(subject: &str, detail: impl Display, fix: &str) -> Self {
        Self { verdict: Verdict::Failure, fix: Some(fix.into()), ..Self::ok(subject, detail) }
    }

    pub fn warn_unless(self, fine: bool, fix: &str) -> Self {
        if fine { self } else { Self { verdict: Verdict::Warning, fix: Some(fix.into()), ..self } }
    }

    /// `trouble` is why functions can't be sandboxed, if they can't.
    pub fn sandbox(trouble: Option<String>) -> Self {
        let fix = "use Linux 5.11 or later and allow user namespaces; docs/security.md lists the settings";
        match trouble {
            None => Self::ok("sandbox", "functions run sandboxed"),
            Some(why) => Self::failure("sandbox", why, fix),
        }
    }
}

pub async fn examine_bucket(env: &Env, bucket: &Bucket) -> Vec<Finding> {
    let url = bucket.url();
    let (tried, hazards) =
        tokio::join!(try_bucket(env, bucket), env.timeout(PROBE_PATIENCE, url.hazards(env)));
    let hazards = hazards.unwrap_or_default().into_iter().map(|hazard| Finding {
        verdict: if hazard.is_grave() { Verdict::Failure } else { Verdict::Warning },
        ..Finding::failure("store", format!("{url} {hazard}"), hazard.fix())
    });
    [tried].into_iter().chain(hazards).collect()
}

async fn try_bucket(env: &Env, bucket: &Bucket) -> Finding {
    let examine = async {
        probe(env, bucket).await.map_err(|error| error.to_string())?;
        let start = env.now();
        bucket.list("probes/").await.map_err(|error| error.to_string())?;
        Ok(env.now() - start)
    };
    let fix = "check that the store is up, the AWS_* variables, that it honours If-None-Match, and that the keys may delete";
    match env
        .timeout(PROBE_PATIENCE, examine)
        .await
        .unwrap_or_else(|_| Err(format!("{} does not answer", bucket.url())))
    {
        Ok(took) => Finding::ok(
            "bucket",
            format!("{} honours conditional puts; a request took {took:.1?}", bucket.url()),
        )
        .warn_unless(
            took < SLOW_STORE,
            "every write waits for the store, so give the node a nearer --log-bucket",
        ),
        Err(why) => Finding::failure("bucket", why, fix),
    }
}

/// This process's limits, and the room in a node's data folder.
pub fn examine_machine(data_dir: &Path) -> Vec<Finding> {
    // A node raises its soft limit on descriptors to the hard one.
    let limits = [
        ("open files", getrlimit(Resource::Nofile).maximum, LEAST_DESCRIPTORS, "LimitNOFILE=1048576"),
        ("processes", getrlimit(Resource::Nproc).current, LEAST_TASKS, "LimitNPROC=infinity"),
    ];
    let mut findings = Vec::from_iter(limits.map(|(what, limit, least, setting)| {
        let detail = limit.map_or(format!("no limit on {what}"), |limit| format!("up to {limit} {what}"));
        let fix = format!("allow at least {least}: under systemd, set {setting}");
        Finding::ok("limits", detail).warn_unless(limit.is_none_or(|limit| limit >= least), &fix)
    }));
    let fix = "open objects are kept in the data folder, so free some space or move --data";
    findings.push(
        match rustix::fs::statvfs(data_dir).map(|disk| disk.f_bavail.saturating_mul(disk.f_frsize)) {
            Ok(free) => Finding::ok(
                "disk",
                format!("{:.1} GiB free in {}", free as f64 / f64::from(1 << 30), data_dir.display()),
            )
            .warn_unless(free >= LEAST_FREE_BYTES, fix),
            Err(error) => {
                Finding::failure("disk", format!("{}: {error}", data_dir.display()), "create the folder")
            }
        },
    );
    findings
}

fn examine_certificates(mut troubles: Vec<Trouble>) -> Finding {
    troubles.sort_by_key(|trouble| !trouble.has_expired);
    let Some(worst) = troubles.first() else { return Finding::ok("certificates", "all are in date") };
    let mut named =
        Vec::from_iter(troubles.iter().take(HOSTS_NAMED).map(|it| format!("{} {}", it.host, it.what)));
    named
        .extend((troubles.len() > HOSTS_NAMED).then(|| format!("and {} more", troubles.len() - HOSTS_NAMED)));
    let fix = "renew those in --certificates; for --acme, set it on every node, lead port 80 of each host to \
               the cluster, and grant the host again";
    let verdict = if worst.has_expired { Verdict::Failure } else { Verdict::Warning };
    Finding { verdict, ..Finding::failure("certificates", named.join("; "), fix) }
}

pub async fn clock(State(console): State<Console>) -> Json<u64> {
    Json(console.env.wall_ms())
}

impl Console {
    /// The least by which a peer's clock must differ from ours, in milliseconds.
    async fn skew(&self, peer: &Node) -> Result<u64, String> {
        let sent = self.env.wall_ms();
        let theirs: u64 = self.ask(&peer.address, "/console/clock", PEER_PATIENCE).await?;
        Ok(sent.saturating_sub(theirs).max(theirs.saturating_sub(self.env.wall_ms())))
    }

    async fn examine_peers(&self) -> Vec<Finding> {
        let mut peers = self.member.nodes();
        let place = peers.iter().position(|node| node.address == *self.member.address());
        peers.rotate_left(place.unwrap_or(0));
        peers.retain(|node| node.address != *self.member.address());
        peers.truncate(PEERS_TRIED);
        let (mut findings, mut reached, mut worst) = (Vec::new(), 0, 0);
        for (peer, skew) in peers.iter().zip(join_all(peers.iter().map(|peer| self.skew(peer))).await) {
            match skew {
                Ok(skew) => (reached, worst) = (reached + 1, worst.max(skew)),
                Err(why) => findings.push(Finding::failure(
                    "peers",
                    format!("can't reach {} at {}: {why}", peer.name, peer.address),
                    "check that it runs, that a firewall lets its peer port through, and its --peer-advertise",
                )),
            }
        }
        let clocks = Finding::ok(
            "peers",
            format!("reached {reached} of {} tried; clocks differ by {worst} ms", peers.len()),
        );
        findings.push(clocks.warn_unless(
            worst <= MAX_SKEW_MS,
            "run NTP: alarms, cron triggers and expiry follow the wall clock",
        ));
        findings
    }
}

pub async fn of_node(State(console): State<Console>) -> Json<Vec<Finding>> {
    let log_bucket =
        console.member.config().log_bucket.as_ref().and_then(|url| console.buckets.open(url).ok());
    let buckets = [console.buckets.control()].into_iter().chain(&log_bucket);
    let examined = join_all(buckets.map(|bucket| examine_bucket(&console.env, bucket)));
    let (findings, peers) = tokio::join!(examined, console.examine_peers());
    let mut findings = findings.concat();
    findings.push(Finding::sandbox(
        (!console.runtimes.is_sandboxed()).then(|| "functions run with no sandbox".into()),
    ));
    findings.extend(examine_machine(&console.data_dir));
    findings.extend(console.certificates.as_ref().map(|watch| examine_certificates(watch.troubles())));
    findings.extend(peers);
    Json(findings)
}

pub async fn of_cluster(State(console): State<Console>) -> Reply {
    let (status, figures, unjoined, answers) = tokio::join!(
        console.env.timeout(PROBE_PATIENCE, console.member.status()),
        overview::gather(&console, None),
        roster::unjoined(&console),
        console.ask_all::<Vec<Finding>>("/console/checkup", NODE_PATIENCE)
    );
    let mut findings = Vec::new();
    if let Ok(Ok(status)) = status {
        findings.push(Finding::ok("coordinator", format!("{} leads term {}", status.leader, status.term)));
        let outages = outages(&status, &figures);
        findings.extend(outages.is_empty().then(|| Finding::ok("shards", "all have an owner that serves")));
        findings.extend(outages);
    } else {
        let fix =
            "start `leasehold coordinator` on the same bucket; until then there is no failover and no deploy";
        findings.push(Finding::failure("coordinator", "none answers", fix));
    }
    let drills = console.member.catalog().tenants().filter(|tenant| tenant.is_drill).count();
    findings.extend((drills > 0).then(|| {
        let detail = format!("restored tenants that run no alarm, queue, Workflow or cron trigger: {drills}");
        Finding::ok("drill", detail)
            .warn_unless(false, "unless this is a drill, run `leasehold tenant go-live --all`")
    }));
    for node in unjoined {
        let fix = "read its log, and check its log bucket; if that has been replaced, restart the node";
        findings.push(Finding { node, ..Finding::failure("node", "it runs, but has not joined", fix) });
    }
    for (node, answer) in answers {
        let silent = |why| vec![Finding::failure("node", why, "check that it runs, and read its log")];
        let standing = (node.standing == Standing::Sidelined).then(|| {
            let fix = "read its log, and check its peer port and --peer-advertise";
            Finding::failure("node", "its peers can't reach it, or its disk is full or hung", fix)
        });
        let own = answer.unwrap_or_else(silent).into_iter().chain(standing);
        findings.extend(own.map(|finding| Finding { node: node.name.clone(), ..finding }));
    }
    ok(findings)
}
