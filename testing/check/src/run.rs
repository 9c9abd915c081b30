//! One process's part in a load: its nodes and hosts, its schedule of rates, and its summary.

use std::net::{SocketAddr, ToSocketAddrs};
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::PathBuf;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use leasehold_check::fleet::{Machines, Role};
use leasehold_check::workload::{Share, Workload};
use leasehold_check::{Load, Options, Pace, Summary};
use rustix::process::{Resource, getrlimit};
use rustix::time::{ClockId, clock_gettime};

use crate::files;

const CONNECTIONS: usize = 8000;

#[derive(clap::Args)]
pub struct Run<W: clap::Args> {
    /// The nodes, as HOST:PORT, or @FILE with one a line
    #[arg(long, value_delimiter = ',', required_unless_present = "machines")]
    nodes: Vec<String>,
    /// A fleet's machines. This client then takes its region's nodes and hosts, and its share of each rate
    #[arg(long, value_name = "FILE", value_parser = Machines::read, conflicts_with = "nodes", requires = "host")]
    machines: Option<Machines>,
    /// This client's HOST in that file
    #[arg(long = "as", requires = "machines")]
    host: Option<String>,
    /// The functions' Hosts, busiest first, or @FILE with one a line
    #[arg(long, value_delimiter = ',', default_value = "localhost")]
    pub hosts: Vec<String>,
    /// Requests a second, sent whether or not earlier ones were answered
    #[arg(long, default_value_t = 300, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// Take this many seconds to climb to the rate
    #[arg(long, value_name = "SECONDS", default_value_t = 0)]
    ramp: u32,
    /// Change to these rates at these seconds
    #[arg(long, value_name = "SECOND=RATE", value_delimiter = ',', value_parser = step)]
    steps: Vec<(u32, u32)>,
    /// In place of a rate, this many clients that each wait for their answer
    #[arg(long, conflicts_with_all = ["rate", "ramp", "steps"])]
    clients: Option<usize>,
    #[arg(long, default_value_t = 30)]
    pub seconds: u32,
    /// Begin at this Unix time, so that the seconds of several processes line up
    #[arg(long, value_name = "SECONDS")]
    pub start_at: Option<u64>,
    /// How long one attempt may take
    #[arg(long, default_value_t = 2000)]
    timeout_ms: u64,
    /// How long a client keeps retrying
    #[arg(long, default_value_t = 30_000)]
    patience_ms: u64,
    /// How many attempts may be in flight. More than the default takes 2.5 open files each, since idle connections stay open too
    #[arg(long, default_value_t = CONNECTIONS, value_parser = connections)]
    connections: usize,
    /// How many objects are audited at once
    #[arg(long, default_value = "64")]
    auditors: NonZeroUsize,
    /// End the audit after this long, and count the objects that it has not read
    #[arg(long, value_name = "SECONDS")]
    audit_seconds: Option<u64>,
    /// With the operator's cluster file, look up the shards behind long stalls, for `merge --watched`
    #[arg(long, value_name = "FILE")]
    cluster: Option<PathBuf>,
    /// Save the summary here, for `merge`. A name that ends in .zst is compressed
    #[arg(long, value_name = "FILE")]
    summary: Option<PathBuf>,
    /// Save every call and answer here, for `verify`
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    #[command(flatten)]
    pub workload: W,
}

fn step(text: &str) -> Result<(u32, u32)> {
    let (second, rate) = text.split_once('=').context("it must be SECOND=RATE")?;
    Ok((second.parse()?, rate.parse::<NonZeroU32>()?.get()))
}

impl<W: Workload + clap::Args> Run<W> {
    /// The seconds at which its rate changes.
    pub fn changes(&self) -> Vec<u32> {
        self.steps.iter().map(|(second, _)| *second).chain([self.ramp]).collect()
    }

    fn part(&self) -> Result<(Vec<SocketAddr>, Vec<String>, Share)> {
        let alone = Share { start_at: self.start_at, ..Share::alone(self.seconds) };
        let hosts = files::expand(&self.hosts)?;
        let Some((machines, host)) = self.machines.as_ref().zip(self.host.as_ref()) else {
            let resolve = |node: &String| {
                let address = node.trim_start_matches("http://").trim_end_matches('/').to_socket_addrs();
                address
                    .ok()
                    .and_then(|mut found| found.next())
                    .with_context(|| format!("{node} is no HOST:PORT"))
            };
            return Ok((
                files::expand(&self.nodes)?.iter().map(resolve).collect::<Result<_>>()?,
                hosts,
                alone,
            ));
        };
        let client = machines.find(Role::Client, host)?;
        let nodes = machines
            .in_region(Role::Node, &client.region)
            .map(|node| node.address())
            .collect::<Result<_>>()?;
        let peers = machines.in_region(Role::Client, &client.region);
        let (index, processes) = (peers.clone().take_while(|peer| *peer != client).count(), peers.count());
        let share = Share {
            index: index as u64,
            processes: processes as u64,
            fraction: machines.share_of(client),
            ..alone
        };
        Ok((nodes, machines.hosts_for(client, hosts)?, share))
    }

    /// In the order of [`Self::part`]'s nodes.
    fn readiness(&self) -> Result<Vec<http::Uri>> {
        let Some((machines, host)) = self.machines.as_ref().zip(self.host.as_ref()) else {
            return Ok(Vec::new());
        };
        let nodes = machines.in_region(Role::Node, &machines.find(Role::Client, host)?.region);
        nodes.map(|node| Ok(format!("{}/ready", node.admin_url()).parse()?)).collect()
    }

    pub async fn run(mut self) -> Result<Summary> {
        let (nodes, hosts, share) = self.part()?;
        self.workload.share(share)?;
        let rate_in = |second: u32| {
            let step = self.steps.iter().filter(|(from, _)| *from <= second).max();
            let climbed = (f64::from(second + 1) / (f64::from(self.ramp) + 1.0)).min(1.0);
            share.fraction * step.map_or(f64::from(self.rate) * climbed, |(_, rate)| f64::from(*rate))
        };
        let pace = self
            .clients
            .map_or(Pace::Rate(rate_in(0)), |count| Pace::Clients { count, pause: Duration::ZERO });
        let options = Options {
            timeout: Duration::from_millis(self.timeout_ms),
            patience: Duration::from_millis(self.patience_ms),
            connections: self.connections,
            auditors: self.auditors.get(),
            audit_limit: self.audit_seconds.map_or(Duration::MAX, Duration::from_secs),
            readiness: self.readiness()?,
            history: self.history,
            operator: self.cluster.as_deref().map(files::first_value).transpose()?,
            ..Options::new(nodes, hosts, pace)
        };
        if let Some(time) = self.start_at {
            let wait = (UNIX_EPOCH + Duration::from_secs(time)).duration_since(SystemTime::now());
            tokio::time::sleep(wait.context("--start-at has passed")?).await;
        }

        let load = Load::start(options, self.workload).await?;
        let (cores, mut used) = (std::thread::available_parallelism()?.get() as f64, cpu_seconds());
        for second in 1..=self.seconds {
            load.run_until(Duration::from_secs(second.into())).await;
            if load.is_done() {
                break;
            }
            load.set_rate(rate_in(second));
            let (before, last) = (std::mem::replace(&mut used, cpu_seconds()), second as usize - 1);
            load.note_cpu(last, (used - before) / cores);
            if second % 5 == 0 {
                eprintln!("{second:>5} s: {} answers in the last second", load.answers_in(last));
            }
        }
        load.stop().await;
        eprintln!("{}Auditing", load.summary().timeline((self.seconds as usize / 30).max(1)));
        let summary = load.finish().await?.summary;
        self.summary.map(|path| files::save(&path, &summary)).transpose()?;
        Ok(summary)
    }
}

/// A process that runs out of files can't save its results.
fn connections(text: &str) -> Result<usize> {
    let (count, files) = (text.parse()?, getrlimit(Resource::Nofile).maximum.unwrap_or(u64::MAX));
    let most = CONNECTIONS.max((files / 5 * 2) as usize);
    ensure!(count <= most, "a client that may open {files} files has at most {most} attempts in flight");
    Ok(count)
}

fn cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}
