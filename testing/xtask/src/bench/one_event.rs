//! One event, at a part of its full size. The clients are processes of their own, since one can't open sockets enough.

use std::net::SocketAddr;
use std::process::Stdio;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use leasehold_check::workload::{EventFigures, OneEvent, Share};
use leasehold_check::{Options, Pace, Summary, apps};
use serde::{Deserialize, Serialize};

use super::many_tenants::{NODE_CORES, ramp_up, start_cluster};
use super::peak::SECONDS;
use super::rig::Contender;
use super::table::Figure;

/// With 4% of them writes, and 3% of those refused, these make 2,000 saved writes and 50,000 polls a second.
const FULL_RATE: f64 = 52_200.0;
const FULL_CROWD: f64 = 1e6;
/// The fleet that the full size is meant for.
const FULL_NODES: f64 = 30.0;
/// The crowd arrives in the first five sixths of it, at 444 a second for each node.
const WARM_UP_SECONDS: u64 = 90;
/// For the clients to start.
const NOTICE_SECONDS: u64 = 3;

#[derive(clap::Args)]
pub struct Size {
    /// How many people wait at `one-event` [default: a million for 30 nodes, in proportion]
    #[arg(long)]
    waiting: Option<u64>,
}

/// One client's orders.
#[derive(Serialize, Deserialize)]
struct Client {
    nodes: Vec<SocketAddr>,
    host: String,
    rate: f64,
    waiting: u64,
    warm_up: usize,
    share: Share,
}

impl Size {
    pub async fn measure(&self, contender: &Contender, rate: Option<f64>) -> Result<Vec<Figure>> {
        let nodes = (contender.cores.nodes.len() / NODE_CORES) as f64;
        let rate = rate.unwrap_or(FULL_RATE * nodes / FULL_NODES);
        let waiting = self.waiting.unwrap_or((FULL_CROWD * nodes / FULL_NODES) as u64);
        let fleet = start_cluster(contender).await;
        let host = fleet.deploy(apps::big_sale("sale")).await.host;

        let window = contender.window(WARM_UP_SECONDS, SECONDS);
        let (processes, start) = (
            waiting.div_ceil(OneEvent::most_people()).max(1),
            UNIX_EPOCH.elapsed()?.as_secs() + NOTICE_SECONDS,
        );
        let clients = try_join_all((0..processes).map(|index| {
            let (fraction, seconds) = (1.0 / processes as f64, window.end as u32);
            let share = Share { index, processes, fraction, start_at: Some(start), seconds };
            Client {
                nodes: fleet.addresses(),
                host: host.clone(),
                rate,
                waiting,
                warm_up: window.start,
                share,
            }
            .spawn()
        }));
        let used = async {
            let cpu_seconds = || fleet.nodes.iter().map(|node| node.cpu_seconds()).sum::<f64>();
            sleep_until(start + window.start as u64).await;
            let before = cpu_seconds();
            sleep_until(start + window.end as u64).await;
            let cores = (cpu_seconds() - before) / window.len() as f64;
            let memory = fleet.nodes.iter().map(|node| node.process.memory_bytes()).sum::<u64>() as f64;
            Ok([("cores that the nodes used", cores), ("MB a node", memory / nodes / 1e6)])
        };
        let (summaries, used) = tokio::try_join!(clients, used)?;

        let mut summary = Summary::default();
        summaries.into_iter().for_each(|part| summary.merge(part));
        ensure!(summary.is_correct(), "wrong answers, so no figures:\n{summary}");
        summary.errors.iter().for_each(|(error, count)| eprintln!("    {count} x {error}"));
        contender.show(&summary);
        let figures = [("requests offered/s", rate)].into_iter().chain(EventFigures::of(&summary, window).0);
        Ok(figures.chain(used).map(|(row, value)| (format!("one event {row}"), value)).collect())
    }
}

impl Client {
    async fn spawn(self) -> Result<Summary> {
        let mut command = tokio::process::Command::new(std::env::current_exe()?);
        command
            .arg("event-client")
            .arg(serde_json::to_string(&self)?)
            .stdout(Stdio::piped())
            .kill_on_drop(true);
        let output = command.spawn()?.wait_with_output().await?;
        ensure!(output.status.success(), "a client ended with {}", output.status);
        Ok(serde_json::from_slice(&output.stdout)?)
    }
}

/// Runs one client, and prints its summary.
#[tokio::main]
pub async fn client(orders: &str) -> Result<()> {
    let Client { nodes, host, rate, waiting, warm_up, share } = serde_json::from_str(orders)?;
    let mut event = OneEvent::new(share)?;
    (event.waiting, event.join_seconds) = (waiting, warm_up as u32 * 5 / 6);
    let options =
        Options { patience: Duration::from_secs(15), ..Options::new(nodes, vec![host], Pace::Rate(1.0)) };
    sleep_until(share.start_at.unwrap_or_default()).await;
    let load = ramp_up(options, event, rate * share.fraction, &(warm_up..share.seconds as usize)).await?;
    load.run_until(Duration::from_secs(share.seconds.into())).await;
    eprintln!("    client {} is auditing", share.index);
    println!("{}", serde_json::to_string(&load.finish().await?.summary)?);
    Ok(())
}

async fn sleep_until(unix_second: u64) {
    let now = UNIX_EPOCH.elapsed().unwrap_or_default();
    tokio::time::sleep(Duration::from_secs(unix_second).saturating_sub(now)).await;
}
