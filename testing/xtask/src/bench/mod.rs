//! Leasehold and its peer, in turn, on the same cores and the same kind of store, each time with fresh
//! data. Every answer is checked, and one wrong answer ends the benchmark with no figures.

mod counters;
mod deploy;
mod features;
mod fleet;
mod floor;
mod many_tenants;
mod on_sale;
pub mod one_event;
mod opening;
mod peak;
mod restore;
mod rig;
mod scaling;
mod services;
mod table;
mod tenants;

use std::num::{NonZeroUsize, ParseIntError};
use std::ops::RangeInclusive;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use leasehold_check::population::App;
use leasehold_check::workload::Counters;
use rustix::thread::{CpuSet, sched_setaffinity};

use self::rig::{Contender, Cores, System};
use self::table::{Figure, Table};
use crate::checks::release_binary;

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Measure {
    /// The most saved writes a second with write p99 within 100 ms, with 100 ticket shops a node, open loop
    ManyTenants,
    /// The same for one hot tenant
    OnSale,
    /// On-sale write latency with 20 ms added to each store request
    SlowStore,
    /// p99.9 over a minute at three quarters of the on-sale's peak, through folds and evictions
    Tail,
    /// The longest stall, and p99.9, when a node dies at the on-sale's peak
    Failover,
    /// Flat-out writes over 1,000 objects, Zipf 0.99
    Writes,
    /// Flat-out writes to one object
    Hot,
    /// Flat-out reads of 1,000 warm objects
    Reads,
    /// One read and one write on an idle cluster, and the first write to a new object
    Idle,
    /// Flat-out stateless requests
    Hello,
    /// An idle node, a resident object and a cold one
    Memory,
    /// A node with 6,000 objects of 100 functions dies, and eight others take over (only when named)
    Restore,
    /// The same with one function and two heirs (only when named)
    RestoreOnTwo,
    /// Sales open beside other tenants, in 1 and 10 s, on 5 and 20 nodes (only when named)
    Opening,
    /// Buyers, polls and waiting rooms at one event, in proportion to the nodes (only when named)
    OneEvent,
    /// A shop with 10,000 open objects gets new code at 70% load, with and without work in flight (only when named)
    Deploy,
    /// The same shop and the same work, while its busiest node is drained (only when named)
    Drain,
    /// Many tenants at rising rates on one cluster, and then a node dies (only when named)
    Climb,
    /// Many tenants, with a chat on WebSockets (only when named)
    ManyChats,
    /// Many tenants, with a function that uses KV and D1 (only when named)
    ManyOrders,
    /// Many tenants, with ticket shops in bundles of 1 MB (only when named)
    ManyBundles,
    /// A flat-out on-sale on 3 to 100 nodes (only when named)
    Scaling,
    /// Ten minutes of on-sale on 300 nodes in three regions, with a pause, a cut and a death (only when named)
    Fleet,
    /// Zipf traffic over 30,000 functions of 1,800 tenants, in a memory budget (only when named)
    Density,
    /// A tenant's p99 while another loops, hogs memory or floods (only when named)
    Neighbours,
    /// Each operation of KV, R2, Queues, D1 and the cache, small and large (only when named)
    Services,
    /// WebSockets, alarms, large rows, cold objects, assets, deploys and large bodies (only when named)
    Features,
}

impl Measure {
    /// The function that it runs in the many-tenants shape, if it has that shape.
    fn app(self) -> Option<App> {
        match self {
            Self::ManyTenants | Self::Climb => Some(App::Tickets),
            Self::ManyChats => Some(App::Chat),
            Self::ManyOrders => Some(App::Orders),
            Self::ManyBundles => Some(App::HeavyTickets),
            _ => None,
        }
    }

    fn suits(self, system: &System) -> bool {
        match system {
            System::Leasehold(_) => true,
            System::Peer => {
                self.app().is_none()
                    && !matches!(self, Self::Opening | Self::OneEvent | Self::Deploy | Self::Drain)
            }
            System::Floor => self.app().is_some_and(|app| app != App::Orders) && self != Self::Climb,
        }
    }
}

#[derive(clap::Args)]
pub struct Bench {
    /// [default: all that need not be named]
    measures: Vec<Measure>,
    /// How many times each system is measured
    #[arg(long, default_value_t = 3)]
    rounds: usize,
    /// One round and brief runs, for a first look
    #[arg(long)]
    short: bool,
    /// Measure for this long after each warm-up, as for profiling
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    seconds: Option<u64>,
    /// Run an open loop at this many requests a second in all, with no search
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    rate: Option<u32>,
    /// Take these as the first measure's peaks so far, in requests a second, one for each system in turn
    #[arg(long, value_name = "RATES", value_delimiter = ',', value_parser = clap::value_parser!(u32).range(1..))]
    peaks: Vec<u32>,
    /// Print the course of each on-sale, a line for every so many seconds
    #[arg(long, value_name = "SECONDS")]
    timeline: Option<NonZeroUsize>,
    /// Of the services, measure only this one
    #[arg(long, value_parser = services::NAMES)]
    only: Option<String>,
    /// The sizes of cluster [default: 3 for many tenants and one event, 5,20 for `opening`, and 3,10,20,30,100 for `scaling`]
    #[arg(long, value_delimiter = ',', value_parser = clap::value_parser!(u16).range(1..=1000))]
    nodes: Vec<u16>,
    /// Seat maps for each of the many tenants' shops
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..=10_000))]
    events: u64,
    #[command(flatten)]
    openings: opening::Openings,
    #[command(flatten)]
    event: one_event::Size,
    /// How many nodes `fleet` starts
    #[arg(long, default_value_t = 300, value_parser = clap::value_parser!(u16).range(6..=1000))]
    fleet_size: u16,
    /// Leave out the small clusters that `scaling` runs on the same cores as each large one
    #[arg(long)]
    no_control: bool,
    /// Leave out stock workerd: its cluster mode, or for many tenants the floor
    #[arg(long, alias = "no-floor")]
    no_peer: bool,
    /// Leave this tree's Leasehold out
    #[arg(long)]
    no_leasehold: bool,
    /// Measure this `leasehold`, and build none
    #[arg(long, value_name = "PATH")]
    binary: Option<PathBuf>,
    /// Also measure this other build of `leasehold`
    #[arg(long, value_name = "PATH")]
    baseline: Option<PathBuf>,
    /// Use these cores, such as 8-23. The nodes take the first, the store up to 4 and the clients up to 8
    #[arg(long, value_name = "LIST", value_delimiter = ',', value_parser = core_range)]
    cores: Vec<RangeInclusive<usize>>,
}

fn core_range(text: &str) -> Result<RangeInclusive<usize>, ParseIntError> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    Ok(first.parse()?..=last.parse()?)
}

impl Bench {
    pub fn run(self) -> Result<()> {
        let usual = Measure::value_variants().iter().take_while(|measure| **measure != Measure::Restore);
        let measures =
            if self.measures.is_empty() { usual.copied().collect() } else { self.measures.clone() };
        let mut cores = leasehold_testbed::cores();
        cores.retain(|core| self.cores.is_empty() || self.cores.iter().any(|range| range.contains(core)));
        let mut contenders = self.contenders(&measures)?;
        let mut table = Table::new(contenders.iter().map(|contender| contender.name).collect());
        for (turn, &measure) in measures.iter().enumerate() {
            ensure!(
                measure.app().is_none() || self.nodes.len() <= 1,
                "{measure:?} takes one number of nodes"
            );
            let nodes = usize::from(self.nodes.first().copied().unwrap_or(3));
            let node_cores = match measure {
                Measure::Opening => self.openings.node_cores.into(),
                Measure::Deploy | Measure::Drain => nodes * deploy::NODE_CORES,
                Measure::OneEvent => nodes * many_tenants::NODE_CORES,
                _ => measure.app().map_or(6, |_| nodes * many_tenants::NODE_CORES),
            };
            let cores = Cores::split(&cores, node_cores)?;
            let mut clients = CpuSet::new();
            cores.clients.iter().for_each(|core| clients.set(*core));
            sched_setaffinity(None, &clients)?;
            for contender in &mut contenders {
                contender.cores = cores.clone();
                // The hot tenant's measures share one peak, and each other measure has its own.
                if turn > 0 && measure.app() != measures[turn - 1].app() {
                    contender.peak_rate = None;
                }
            }
            tokio::runtime::Runtime::new()?.block_on(self.take_turns(
                measure,
                &mut contenders,
                &mut table,
            ))?;
        }
        println!("{table}");
        Ok(())
    }

    fn contenders(&self, measures: &[Measure]) -> Result<Vec<Contender>> {
        let mut systems = Vec::new();
        if !self.no_leasehold {
            systems.push(("leasehold", System::Leasehold(release_binary(self.binary.as_deref())?)));
        }
        if let Some(binary) = &self.baseline {
            systems.push(("baseline", System::Leasehold(release_binary(Some(binary))?)));
        }
        if !self.no_peer {
            systems.extend([("floor", System::Floor), ("peer", System::Peer)]);
        }
        systems.retain(|(_, system)| measures.iter().any(|measure| measure.suits(system)));
        let contender = |(column, (name, system)): (usize, _)| Contender {
            name,
            system,
            cores: Cores::default(),
            short: self.short,
            seconds: self.seconds,
            timeline: self.timeline.map(usize::from),
            peak_rate: self.peaks.get(column).copied().map(f64::from),
        };
        Ok(systems.into_iter().enumerate().map(contender).collect())
    }

    async fn take_turns(
        &self,
        measure: Measure,
        contenders: &mut [Contender],
        table: &mut Table,
    ) -> Result<()> {
        for round in 1..=if self.short { 1 } else { self.rounds } {
            for (column, contender) in
                contenders.iter_mut().enumerate().filter(|(_, it)| measure.suits(&it.system))
            {
                let title = format!("{measure:?}, {}, round {round}", contender.name);
                eprintln!("{title}");
                for (row, value) in self.measure(measure, contender).await.context(title)? {
                    eprintln!("  {row}: {}", table::rounded(value));
                    table.add(row, column, value);
                }
            }
        }
        Ok(())
    }

    async fn measure(&self, measure: Measure, contender: &mut Contender) -> Result<Vec<Figure>> {
        let rate = self.rate.map(f64::from);
        match measure {
            Measure::ManyTenants | Measure::ManyChats | Measure::ManyOrders | Measure::ManyBundles => {
                let shape = many_tenants::Shape { app: measure.app().expect("an app"), events: self.events };
                shape.peak(contender, rate).await
            }
            Measure::Climb => {
                many_tenants::Shape { app: App::Tickets, events: self.events }.climb(contender, rate).await
            }
            Measure::OnSale => on_sale::peak(contender, rate).await,
            Measure::Opening => {
                let mut figures = Vec::new();
                for &nodes in if self.nodes.is_empty() { &[5, 20] } else { &self.nodes[..] } {
                    figures.extend(self.openings.on(contender, nodes, rate).await?);
                }
                Ok(figures)
            }
            Measure::OneEvent => self.event.measure(contender, rate).await,
            Measure::Deploy => deploy::in_mid_sale(contender, deploy::Change::Deploy, rate).await,
            Measure::Drain => deploy::in_mid_sale(contender, deploy::Change::Drain, rate).await,
            Measure::SlowStore => on_sale::with_slow_store(contender, rate).await,
            Measure::Tail => on_sale::tail(contender, rate).await,
            Measure::Failover => on_sale::failover(contender, rate).await,
            Measure::Writes => {
                counters::flat_out(contender, "zipf writes", Counters::zipf(1000, 0.99, 1.0)).await
            }
            Measure::Hot => counters::flat_out(contender, "hot writes", Counters::zipf(1, 0.0, 1.0)).await,
            Measure::Reads => {
                counters::flat_out(contender, "warm reads", Counters::zipf(1000, 0.0, 0.0)).await
            }
            Measure::Hello => counters::flat_out(contender, "hello", Counters::stateless()).await,
            Measure::Idle => counters::idle(contender).await,
            Measure::Memory => counters::memory(contender).await,
            Measure::Restore => restore::drill(contender, 100, 8).await,
            Measure::Fleet => fleet::hold(contender, self.fleet_size.into(), rate).await,
            Measure::Scaling => {
                let sizes = if self.nodes.is_empty() { &[3, 10, 20, 30, 100] } else { &self.nodes[..] };
                scaling::series(contender, sizes, !self.no_control).await
            }
            Measure::Density => tenants::density(contender, rate).await,
            Measure::Neighbours => tenants::neighbours(contender).await,
            Measure::Features => features::each_feature(contender).await,
            Measure::Services => services::each_operation(contender, self.only.as_deref()).await,
            Measure::RestoreOnTwo => restore::drill(contender, 1, 2).await,
        }
    }
}
