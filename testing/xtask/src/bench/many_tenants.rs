//! The shape that users have: for each node of 4 cores, 6 tenants and 100 functions, most of them quiet.

mod climb;

use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use leasehold_check::population::{App, Population};
use leasehold_check::workload::{Chat, Counters, OnSale, Workload};
use leasehold_check::{Load, Options, Pace, Summary, apps};
use leasehold_runtime::Tools;
use leasehold_testbed::{Child, Fleet, Process, Scratch};

use super::floor;
use super::peak::{self, LIMIT_MS, SECONDS, WARM_UP_SECONDS};
use super::rig::{Contender, System, checked};
use super::table::Figure;

pub const NODE_CORES: usize = 4;
const NODE_TENANTS: u64 = 6;
const NODE_FUNCTIONS: u64 = 100;
/// The rate that a node is designed for, where the search begins.
const NODE_RATE: f64 = 500.0;
/// What a node of 16 GB gives its runtimes.
const NODE_BUDGET_MB: u64 = 11_000;
const SKEW: f64 = 0.99;

type Rows = Vec<(&'static str, f64)>;

pub struct Shape {
    pub app: App,
    /// Seat maps for each shop.
    pub events: u64,
}

enum Servers {
    Cluster(Box<Fleet>),
    Floor { processes: Vec<Child>, _folder: Scratch },
}

/// Running totals.
#[derive(Default)]
struct Usage {
    node_seconds: f64,
    runtime_seconds: f64,
    coordinator_seconds: f64,
    puts: f64,
}

impl Servers {
    async fn start(contender: &Contender, app: App) -> Result<(Self, Options)> {
        let machines: Vec<_> = contender.cores.nodes.chunks(NODE_CORES).collect();
        let (tenants, functions) =
            (NODE_TENANTS * machines.len() as u64, NODE_FUNCTIONS * machines.len() as u64);
        if let System::Floor = contender.system {
            return Self::start_floor(&machines, app, functions as usize).await;
        }
        let fleet = start_cluster(contender).await;
        let api_urls = fleet.nodes.iter().map(|node| format!("http://{}/client/v4", node.admin)).collect();
        let population = Population::new(app, tenants, functions, api_urls);
        population.create(&fleet.operator()).await?;
        let options = Options::new(fleet.addresses(), population.hosts(), Pace::Rate(1.0));
        Ok((Self::Cluster(fleet.into()), options))
    }

    async fn start_floor(machines: &[&[usize]], app: App, functions: usize) -> Result<(Self, Options)> {
        let (workerd, folder) = (Tools::new(Tools::default_cache()).workerd().await?, Scratch::default());
        let hosts: Vec<_> = (0..functions).map(|number| format!("f{number}")).collect();
        let script = match app {
            App::Chat => apps::chat,
            App::HeavyTickets => apps::heavy_tickets,
            _ => apps::tickets,
        };
        let start =
            |(host, cores): (&String, &&[usize])| floor::start(&workerd, &folder, &script(host), cores);
        let (processes, addresses): (Vec<_>, Vec<_>) =
            hosts.iter().zip(machines.iter().cycle()).map(start).collect::<Result<_>>()?;
        for &address in &addresses {
            leasehold_testbed::App::new("localhost", vec![address]).get_when_served("/health").await;
        }
        let options = Options { node_for_each_host: true, ..Options::new(addresses, hosts, Pace::Rate(1.0)) };
        Ok((Self::Floor { processes, _folder: folder }, options))
    }

    /// Each with its descendants.
    fn processes(&self) -> Vec<Process> {
        match self {
            Self::Cluster(fleet) => fleet.nodes.iter().map(|node| node.process).collect(),
            Self::Floor { processes, .. } => processes.iter().map(|child| child.process).collect(),
        }
    }

    fn size(&self, contender: &Contender) -> Rows {
        let (processes, nodes) = (self.processes(), (contender.cores.nodes.len() / NODE_CORES) as f64);
        let memory = processes.iter().map(|process| process.memory_bytes()).sum::<u64>() as f64;
        let runtimes = processes.iter().map(|process| process.runtimes().len()).sum::<usize>() as f64;
        vec![("MB a node", memory / nodes / 1e6), ("workerds a node", runtimes / nodes)]
    }

    async fn watch(&self, load: &Load<impl Workload>, window: Range<usize>) -> Spell {
        let usage_at = async |second: usize| {
            load.run_until(Duration::from_secs(second as u64)).await;
            self.usage().await
        };
        let (before, after) = (usage_at(window.start).await, usage_at(window.end).await);
        let answers = window.clone().map(|second| load.answers_in(second)).sum::<u64>() as f64;
        Spell { window, before, after, answers }
    }

    async fn usage(&self) -> Usage {
        let Self::Cluster(fleet) = self else {
            let runtime_seconds = self.processes().into_iter().map(Process::own_cpu_seconds).sum();
            return Usage { runtime_seconds, ..Usage::default() };
        };
        let node_seconds = fleet.nodes.iter().map(|node| node.cpu_seconds_outside_runtimes()).sum();
        Usage {
            node_seconds,
            runtime_seconds: fleet.nodes.iter().map(|node| node.cpu_seconds()).sum::<f64>() - node_seconds,
            coordinator_seconds: fleet.coordinators.iter().map(|member| member.own_cpu_seconds()).sum(),
            puts: puts(fleet).await,
        }
    }
}

pub async fn start_cluster(contender: &Contender) -> Fleet {
    let mut fleet = contender.empty_fleet().await;
    for _ in 0..3 {
        fleet.add_coordinator(Contender::launch(&contender.cores.nodes)).await;
    }
    for cores in contender.cores.nodes.chunks(NODE_CORES) {
        fleet.add_node(Contender::launch(cores).env("LEASEHOLD_MEMORY_BUDGET_MB", NODE_BUDGET_MB)).await;
    }
    fleet.ready().await;
    fleet
}

fn designed_rate(contender: &Contender) -> f64 {
    NODE_RATE * (contender.cores.nodes.len() / NODE_CORES) as f64
}

/// By the processes' own counts.
async fn puts(fleet: &Fleet) -> f64 {
    let mut puts = 0.0;
    for member in fleet.nodes.iter().chain(&fleet.coordinators) {
        let metrics = fleet.metrics(member).await;
        let is_put = |line: &&str| line.contains(r#""put""#) || line.contains(r#""create""#);
        let lines =
            metrics.lines().filter(|line| line.starts_with("leasehold_store_requests_total{")).filter(is_put);
        puts += lines.filter_map(|line| line.rsplit(' ').next()?.parse::<f64>().ok()).sum::<f64>();
    }
    puts
}

impl Shape {
    /// The figures of the highest rate that passed, or of the fixed rate.
    pub async fn peak(&self, contender: &mut Contender, fixed_rate: Option<f64>) -> Result<Vec<Figure>> {
        if let Some(rate) = fixed_rate {
            return Ok(self.attempt(contender, rate).await?.0);
        }
        let guess = contender.peak_rate.map_or((designed_rate(contender), 8), |rate| (rate, 1));
        let found = peak::search(guess, async |rate| self.attempt(contender, rate).await).await?;
        contender.peak_rate = found.as_ref().map(|(rate, _)| *rate);
        Ok(found.map_or(vec![(self.row("saved writes/s"), 0.0)], |(_, figures)| figures))
    }

    fn on_sale(&self) -> OnSale {
        let mut on_sale = OnSale::default();
        (on_sale.events, on_sale.host_skew) = (self.events, SKEW);
        on_sale
    }

    fn row(&self, figure: &str) -> String {
        let name = match self.app {
            App::Chat => "chats",
            App::Orders => "orders",
            App::HeavyTickets => "bundles",
            _ => "tenants",
        };
        format!("many {name} {figure}")
    }

    /// One run on a new cluster, and whether it kept within the limit.
    async fn attempt(&self, contender: &Contender, rate: f64) -> Result<(Vec<Figure>, bool)> {
        let (servers, options) = Servers::start(contender, self.app).await?;
        let functions = options.hosts.len() as u64;
        // Clients give up soon, so that a rate that is too high doesn't take long to fail.
        let options = Options { patience: Duration::from_secs(3), auditors: 64, ..options };
        let run =
            Run { contender, servers, options, rate, window: contender.window(WARM_UP_SECONDS, SECONDS) };
        let (figures, p99) = match self.app {
            App::Chat => run.measure(Chat::new(SKEW)).await?,
            App::Orders => run.measure(Counters::zipf(functions, SKEW, 1.0 / 6.0)).await?,
            _ => run.measure(self.on_sale()).await?,
        };
        Ok((figures.into_iter().map(|(row, value)| (self.row(row), value)).collect(), p99 <= LIMIT_MS))
    }
}

struct Run<'a> {
    contender: &'a Contender,
    servers: Servers,
    options: Options,
    rate: f64,
    window: Range<usize>,
}

impl Run<'_> {
    /// Gives the figures, and among them the write p99.
    async fn measure(self, workload: impl Workload) -> Result<(Rows, f64)> {
        let Self { contender, servers, options, rate, window } = self;
        let load = ramp_up(options, workload, rate, &window).await?;
        let spell = servers.watch(&load, window).await;
        load.stop().await;
        let size = servers.size(contender);
        let summary = checked(load).await?;
        contender.show(&summary);
        let (figures, p99) = spell.figures(&summary, rate);
        Ok(([figures, size].concat(), p99))
    }
}

/// Every function is cold, so the rate climbs through the first third of the warm-up.
pub async fn ramp_up<W: Workload>(
    options: Options,
    workload: W,
    rate: f64,
    window: &Range<usize>,
) -> Result<Load<W>> {
    let ramp = window.start.div_ceil(3);
    let load = Load::start(Options { pace: Pace::Rate(rate / ramp as f64), ..options }, workload).await?;
    for second in 1..ramp {
        load.run_until(Duration::from_secs(second as u64)).await;
        load.set_rate(rate * (second + 1) as f64 / ramp as f64);
    }
    Ok(load)
}

/// Some seconds of a load, and what the servers used in them.
struct Spell {
    window: Range<usize>,
    before: Usage,
    after: Usage,
    answers: f64,
}

impl Spell {
    /// Gives the figures, and among them the write p99.
    fn figures(&self, summary: &Summary, rate: f64) -> (Rows, f64) {
        let Self { window, before, after, answers } = self;
        let (tallies, seconds) = (summary.during(window.clone()), window.len() as f64);
        let (saved, p99) = (tallies.writes.accepted as f64 / seconds, tallies.writes.quantile_ms(0.99));
        eprintln!("    at {rate:.0} requests/s: {saved:.0} saved writes/s, write p99 {p99:.1} ms");
        let micros = |part: fn(&Usage) -> f64| (part(after) - part(before)) * 1e6 / answers;
        let figures = vec![
            ("requests/s", answers / seconds),
            ("saved writes/s", saved),
            ("write p50 ms", tallies.writes.quantile_ms(0.5)),
            ("write p99 ms", p99),
            ("read p50 ms", tallies.reads.quantile_ms(0.5)),
            ("read p99 ms", tallies.reads.quantile_ms(0.99)),
            ("gave up", tallies.all().failed as f64),
            ("CPU us/request", micros(|it| it.node_seconds + it.runtime_seconds + it.coordinator_seconds)),
            ("CPU us in the node", micros(|it| it.node_seconds)),
            ("CPU us in workerd", micros(|it| it.runtime_seconds)),
            ("CPU us in coordinators", micros(|it| it.coordinator_seconds)),
            ("puts/s", (after.puts - before.puts) / seconds),
            ("% sent late by the clients", tallies.client.late_percent()),
        ];
        (figures, p99)
    }
}
