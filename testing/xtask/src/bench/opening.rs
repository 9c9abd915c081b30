//! A sale opens: beside other tenants, one cold function is soon asked for several times what a node can do.
//!
//! The sales take turns on one cluster, each with a seller of its own.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, ensure};
use leasehold_check::population::{App, Population};
use leasehold_check::workload::OnSale;
use leasehold_check::{Load, Options, Pace};
use leasehold_testbed::{Fleet, printed};
use tokio::time::sleep;

use super::rig::{Contender, checked};
use super::table::Figure;

/// For each of the nodes' cores. Rates are in requests a second.
const CORE_TENANTS: u64 = 6;
const CORE_FUNCTIONS: u64 = 25;
const CORE_BUDGET_MB: usize = 3000;
const CORE_RATE_OF_OTHERS: f64 = 75.0;
const CORE_RATE_OF_CROWD: f64 = 150.0;

const WARM_UP_SECONDS: u64 = 30;
/// The other tenants are measured alone for this long before each sale. An announcement gives as much notice.
const CALM_SECONDS: usize = 8;
/// The opening lasts until this long after the crowd is whole.
const SETTLING_SECONDS: usize = 10;
const SETTLED_SECONDS: u64 = 30;
/// A dead node's own tenants are to be back within this long.
const FAILOVER_SECONDS: usize = 5;
const RAMP_STEP: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
enum Sale {
    Unannounced,
    Announced,
    /// Unannounced, and the busiest node is killed once the crowd is whole
    Killed,
}

#[derive(clap::Args)]
pub struct Openings {
    /// For `opening`: the seconds that each crowd takes to arrive
    #[arg(long, value_delimiter = ',', default_value = "1,10", value_parser = clap::value_parser!(u16).range(1..=600))]
    ramps: Vec<u16>,
    /// For `opening`: the kinds of sale
    #[arg(long, value_delimiter = ',', default_value = "unannounced,announced,killed")]
    sales: Vec<Sale>,
    /// For `opening`: the cores that the nodes share out
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u16).range(2..))]
    pub node_cores: u16,
}

struct Market<'a> {
    contender: &'a Contender,
    fleet: Fleet,
    others: Load<OnSale>,
    crowd_rate: f64,
}

impl Openings {
    pub async fn on(&self, contender: &Contender, nodes: u16, rate: Option<f64>) -> Result<Vec<Figure>> {
        let cores = self.node_cores;
        ensure!(cores.is_multiple_of(nodes), "{nodes} nodes can't share {cores} cores out; set --node-cores");
        let sales = self.sales.iter().flat_map(|sale| self.ramps.iter().map(|ramp| (*sale, *ramp)));
        let (sales, tenants) = (Vec::from_iter(sales), CORE_TENANTS * u64::from(cores));
        ensure!(sales.len() < tenants as usize, "there are only {tenants} tenants to hold the sales");

        let fleet = start_fleet(contender, usize::from(cores / nodes)).await;
        let api_urls = fleet.nodes.iter().map(|node| format!("http://{}/client/v4", node.admin)).collect();
        let population = Population::new(App::Tickets, tenants, CORE_FUNCTIONS * u64::from(cores), api_urls);
        population.create(&fleet.operator()).await?;
        let mut hosts = population.hosts();
        let sellers = hosts[..sales.len()].to_vec();
        hosts.retain(|host| sellers.iter().all(|seller| names(seller).1 != names(host).1));

        let mut shops = OnSale::default();
        (shops.events, shops.host_skew) = (1, 0.6);
        let warm_up = contender.window(WARM_UP_SECONDS, 0).start;
        let others = arrive(&fleet, hosts, shops, CORE_RATE_OF_OTHERS * f64::from(cores), warm_up).await?;
        let crowd_rate = rate.unwrap_or(CORE_RATE_OF_CROWD * f64::from(cores));
        let (mut market, mut figures) = (Market { contender, fleet, others, crowd_rate }, Vec::new());
        let mut spans = Vec::new();
        for ((sale, ramp), seller) in sales.into_iter().zip(&sellers) {
            let title = format!("{nodes} nodes, {sale:?} in {ramp} s").to_lowercase();
            eprintln!("  {:.0?}: {title}", market.others.elapsed());
            let (rows, seconds, death) = market.hold(sale, ramp.into(), seller).await?;
            figures.extend(rows.into_iter().map(|(row, value)| (format!("{title}: {row}"), value)));
            spans.push((title, seconds, death));
        }

        let others = checked(market.others).await?;
        contender.show(&others);
        for (title, seconds, death) in spans {
            let later = death.map(|death| others.during(death + FAILOVER_SECONDS..seconds.end));
            let later =
                later.map(|it| ("others' write p99 ms from 5 s after the kill", it.writes.quantile_ms(0.99)));
            let (before, during) =
                (others.during(seconds.start - CALM_SECONDS..seconds.start), others.during(seconds));
            let rows = [
                ("others' write p99 ms before", before.writes.quantile_ms(0.99)),
                ("others' write p99 ms during", during.writes.quantile_ms(0.99)),
                ("others gave up", during.all().failed as f64),
            ];
            figures
                .extend(rows.into_iter().chain(later).map(|(row, value)| (format!("{title}: {row}"), value)));
        }
        figures.sort_by(|a, b| a.0.split(':').next().cmp(&b.0.split(':').next()));
        Ok(figures)
    }
}

impl Market<'_> {
    /// Gives the seller's figures, the seconds of the others' load in which the sale was open, and the first after a kill.
    async fn hold(
        &mut self,
        sale: Sale,
        ramp: usize,
        seller: &str,
    ) -> Result<(Vec<(&'static str, f64)>, Range<usize>, Option<usize>)> {
        if sale == Sale::Announced {
            self.announce(seller).await?;
        }
        sleep(Duration::from_secs(CALM_SECONDS as u64)).await;
        let expiries = self.fleet.expiries() + usize::from(sale == Sale::Killed);
        let (opens, settles) = (self.others.elapsed().as_secs() as usize, ramp + SETTLING_SECONDS);
        let closes = settles + self.contender.window(0, SETTLED_SECONDS).end;

        let mut shop = OnSale::default();
        (shop.events, shop.event_skew) = (8, 0.6);
        let opened = UNIX_EPOCH.elapsed()?;
        let crowd = arrive(&self.fleet, vec![seller.into()], shop, self.crowd_rate, ramp).await?;
        let victim = if sale == Sale::Killed { self.busiest().await } else { None };
        victim.inspect(|victim| self.fleet.nodes[*victim].kill());
        let death = victim.map(|_| self.others.elapsed().as_secs_f64().ceil() as usize);
        victim.inspect(|victim| eprintln!("    node{victim} is killed after {:.1?}", crowd.elapsed()));
        crowd.run_until(Duration::from_secs(closes as u64)).await;
        let summary = checked(crowd).await?;
        self.contender.show(&summary);
        self.contender.timeline.inspect(|_| self.show_moves(opened));
        let rows = vec![
            ("write p99 ms in the opening", summary.during(..settles).writes.quantile_ms(0.99)),
            ("write p99 ms afterwards", summary.during(settles..).writes.quantile_ms(0.99)),
            ("gave up", summary.during(..).all().failed as f64),
            ("healthy nodes expired", self.fleet.expiries().saturating_sub(expiries) as f64),
        ];
        if let Some(victim) = victim {
            self.fleet.nodes[victim].restart();
            self.fleet.ready().await;
        }
        Ok((rows, opens..opens + closes, death))
    }

    async fn announce(&self, seller: &str) -> Result<()> {
        let (function, tenant) = names(seller);
        let (rate, notice) = (format!("--rate={:.0}", self.crowd_rate), format!("--in={CALM_SECONDS}s"));
        let output =
            self.fleet.run(&["sale", "announce", function, "--tenant", tenant, &rate, &notice]).await;
        ensure!(output.status.success(), "announcing the sale: {}", printed(&output));
        Ok(())
    }

    /// Prints the leader's moves, and how long each took its donor, in seconds since a time.
    fn show_moves(&self, since: Duration) {
        let logs = self.fleet.coordinators.iter().chain(&self.fleet.nodes);
        let logs: String = logs.filter_map(|member| std::fs::read_to_string(&member.log).ok()).collect();
        let moves = logs.lines().filter_map(|line| {
            let start = ["moving shards", "handed shards over", "expiring a node", "sealed a node"]
                .iter()
                .find_map(|it| line.find(it))?;
            let at: jiff::Timestamp = line.split(' ').next()?.parse().ok()?;
            Some((at.as_duration().unsigned_abs().checked_sub(since)?, &line[start..]))
        });
        for (at, text) in BTreeSet::from_iter(moves) {
            eprintln!("{:>6.2} {text}", at.as_secs_f64());
        }
    }

    /// By the CPU that it uses in a moment.
    async fn busiest(&self) -> Option<usize> {
        let used = || Vec::from_iter(self.fleet.nodes.iter().map(|node| node.cpu_seconds()));
        let before = used();
        sleep(4 * RAMP_STEP).await;
        let after = used();
        (0..after.len()).max_by(|a, b| (after[*a] - before[*a]).total_cmp(&(after[*b] - before[*b])))
    }
}

async fn start_fleet(contender: &Contender, cores_each: usize) -> Fleet {
    let mut fleet = contender.empty_fleet().await;
    fleet.add_coordinator(Contender::launch(&contender.cores.store)).await;
    for cores in contender.cores.nodes.chunks(cores_each) {
        let budget = CORE_BUDGET_MB * cores_each;
        fleet.add_node(Contender::launch(cores).env("LEASEHOLD_MEMORY_BUDGET_MB", budget)).await;
    }
    fleet.ready().await;
    fleet
}

/// Starts buyers who give up after 15 s, and returns once they have climbed to the rate.
async fn arrive(
    fleet: &Fleet,
    hosts: Vec<String>,
    mut buyers: OnSale,
    rate: f64,
    seconds: usize,
) -> Result<Load<OnSale>> {
    let steps = (seconds as u128 * 1000 / RAMP_STEP.as_millis()) as u32;
    let rate_in = |step: u32| rate * f64::from(step + 1) / f64::from(steps);
    let options = Options::new(fleet.addresses(), hosts, Pace::Rate(rate_in(0)));
    buyers.audit_every = 20;
    let load = Load::start(Options { patience: Duration::from_secs(15), ..options }, buyers).await?;
    for step in 1..steps {
        load.run_until(RAMP_STEP * step).await;
        load.set_rate(rate_in(step));
    }
    Ok(load)
}

/// A host's function and tenant.
fn names(host: &str) -> (&str, &str) {
    let mut labels = host.split('.');
    (labels.next().unwrap_or_default(), labels.next().unwrap_or_default())
}
