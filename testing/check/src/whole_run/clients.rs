//! The clients' part of a whole run: the shops, the on-sale, and an opening beside it.

use std::collections::BTreeSet;
use std::num::NonZeroUsize;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use futures::StreamExt;
use futures::future::OptionFuture;
use futures::stream::FuturesUnordered;
use leasehold_check::fleet::{Machine, Machines, Role, watch};
use leasehold_check::population::{App, Population};
use leasehold_check::workload::{OnSale, OneEvent, Workload};
use tokio::time::timeout;

use super::results::{OPENING, SALE, WATCHED};
use super::{CLUSTER, MACHINES, Site, sleep_until_unix};
use crate::files;
use crate::run::Run;

/// What a load gets unless `--load` says otherwise. The audit is bounded, since every machine waits for it.
const USUAL_FLAGS: &str = "--patience-ms 15000 --audit-every 10 --audit-seconds 60";
/// If no further node is ready for this long, and at most this share of them are left, the run begins.
const STRAGGLER_PATIENCE: Duration = Duration::from_secs(30);
const MISSING_PERCENT: usize = 3;
const NOWHERE: &[&str] = &["--nodes=none"];

#[derive(clap::Args)]
pub struct Sale {
    #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(u64).range(1..))]
    tenants: u64,
    /// Ticket shops in all
    #[arg(long, default_value_t = 60)]
    functions: u64,
    /// Deploys in flight
    #[arg(long, default_value = "200")]
    parallel: NonZeroUsize,
    /// How long the load lasts
    #[arg(long, default_value_t = 90)]
    pub seconds: u32,
    /// Flags for `on-sale`, such as "--rate 150000 --ramp 30 --steps 90=225000". Rates are the whole fleet's
    #[arg(long, value_name = "FLAGS", default_value = "", allow_hyphen_values = true)]
    load: String,
    /// Run `one-event` in place of `on-sale`, with --load as its flags. Each region has one shop, whose event its clients share
    #[arg(long, conflicts_with_all = ["tenants", "functions", "opening_at"])]
    one_event: bool,
    /// At this second, a second on-sale opens on each region's quietest shop
    #[arg(long, value_name = "SECOND")]
    opening_at: Option<u32>,
    /// Its flags
    #[arg(long, value_name = "FLAGS", allow_hyphen_values = true, requires = "opening_at")]
    #[arg(default_value = "--rate 1000 --ramp 1 --seconds 30 --events 4")]
    opening: String,
}

#[derive(Parser)]
#[command(name = "load", no_binary_name = true, args_override_self = true)]
struct Flags<W: clap::Args> {
    #[command(flatten)]
    run: Run<W>,
}

fn on_sale(given: &str, own: &[&str]) -> Result<Run<OnSale>> {
    parse(&format!("--events 1 {given}"), own)
}

fn parse<W: clap::Args>(given: &str, own: &[&str]) -> Result<Run<W>> {
    let words = USUAL_FLAGS.split(' ').chain(given.split_whitespace()).chain(own.iter().copied());
    Ok(Flags::try_parse_from(words).with_context(|| format!("in {given:?}"))?.run)
}

impl Sale {
    /// The seconds at which the main load changes, and the opening, with nowhere to go.
    fn rehearse(&self) -> Result<(Vec<u32>, Run<OnSale>)> {
        let changes = match self.one_event {
            true => parse::<OneEvent>(&self.load, NOWHERE)?.changes(),
            false => on_sale(&self.load, NOWHERE)?.changes(),
        };
        Ok((changes, on_sale(&self.opening, NOWHERE)?))
    }

    /// So that a mistake ends every machine's part at once, and not only after the set-up.
    pub fn check(&self, machines: &Machines) -> Result<()> {
        let (_, opening) = self.rehearse()?;
        let ends = self.opening_at.map_or(0, |second| second.saturating_add(opening.seconds));
        ensure!(ends <= self.seconds, "the opening would end after --seconds");
        let regions = machines.regions();
        ensure!(
            self.one_event || self.functions > 0 && self.functions.is_multiple_of(regions.len() as u64),
            "--functions must be a multiple of the regions"
        );
        for region in &regions {
            ensure!(machines.in_region(Role::Client, region).count() > 0, "{region} has no client");
        }
        machines
            .with(Role::Client)
            .try_for_each(|client| machines.hosts_for(client, Vec::new()).map(drop))?;
        for client in machines.with(Role::Client).filter(|_| self.one_event) {
            parse::<OneEvent>(&self.load, NOWHERE)?.workload.spare_files(machines.share_of(client))?;
        }
        self.population(machines).map(drop)
    }

    fn population(&self, machines: &Machines) -> Result<Population> {
        let regions = machines.regions().len() as u64;
        let mut population = match self.one_event {
            true => Population::new(App::BigSale, regions, regions, Vec::new()),
            false => Population::new(App::Tickets, self.tenants, self.functions, Vec::new()),
        };
        population.parallel = self.parallel;
        population.spread_over(machines).map(|()| population)
    }

    /// The seconds at which the load changes.
    pub fn changes(&self) -> Vec<usize> {
        let (changes, opening) = self.rehearse().expect("the flags were checked");
        let opening = self.opening_at.into_iter().flat_map(|second| [second, second + opening.seconds]);
        changes.into_iter().chain(opening).map(|it| it as usize).collect()
    }

    /// Among hundreds of machines one may never come up, and the run goes on without it.
    pub async fn set_up(&self, site: &Site<'_>) -> Result<()> {
        let mut late = BTreeSet::from_iter(site.machines.with(Role::Node).map(Machine::admin_url));
        let (nodes, mut population) = (late.len(), self.population(&site.machines)?);
        let mut waits = FuturesUnordered::from_iter(late.clone().into_iter().map(async |url| {
            site.until_ready(&format!("{url}/ready")).await;
            url
        }));
        while !late.is_empty() {
            match timeout(STRAGGLER_PATIENCE, waits.next()).await {
                Ok(url) => drop(url.map(|url| late.remove(&url))),
                Err(_) => {
                    eprintln!(
                        "{} nodes are not ready, such as {:?}",
                        late.len(),
                        Vec::from_iter(late.iter().take(10))
                    );
                    if late.len() * 100 <= nodes * MISSING_PERCENT {
                        break;
                    }
                }
            }
        }
        eprintln!("{} of {nodes} nodes are ready", nodes - late.len());
        population.api_urls.retain(|url| !late.contains(url.trim_end_matches("/client/v4")));
        population.create(&site.operator).await
    }

    /// Does nothing unless this machine is a client. Says whether every answer was right.
    pub async fn send(&self, site: &Site<'_>, start: u64) -> Result<bool> {
        match self.one_event {
            true => self.send_with(parse::<OneEvent>, site, start).await,
            false => self.send_with(on_sale, site, start).await,
        }
    }

    async fn send_with<W: Workload + clap::Args>(
        &self,
        parse_main: fn(&str, &[&str]) -> Result<Run<W>>,
        site: &Site<'_>,
        start: u64,
    ) -> Result<bool> {
        let Some(client) = site.own(Role::Client) else { return Ok(true) };
        let path = |name: &str| site.folder.path().join(name).display().to_string();
        let result = |kind: &str| site.run.out.join(format!("{}.{kind}", client.host));
        let (machines, cluster) = (path(MACHINES), path(CLUSTER));
        let [sale, opened] = [SALE, OPENING].map(|kind| result(kind).display().to_string());
        let own = |summary| {
            ["--machines", &machines, "--as", &client.host, "--cluster", &cluster, "--summary", summary]
        };
        let (mut main, mut opening) =
            (parse_main(&self.load, &own(&sale))?, on_sale(&self.opening, &own(&opened))?);
        (main.hosts, main.seconds, main.start_at) =
            (self.population(&site.machines)?.hosts(), self.seconds, Some(start));
        opening.hosts = main.hosts[main.hosts.len() - site.machines.regions().len()..].to_vec();
        opening.start_at = self.opening_at.map(|second| start + u64::from(second));

        let watching = async {
            sleep_until_unix(start - 1).await;
            let until = start + u64::from(self.seconds) + 1;
            watch(&site.machines, &site.operator, until, |seen| files::save(&result(WATCHED), seen)).await
        };
        let watching = OptionFuture::from((site.first_client() == client).then_some(watching));
        let opening = OptionFuture::from(self.opening_at.map(|_| opening.run()));
        let (main, opening, watched) = tokio::join!(main.run(), opening, watching);
        let summaries = [Some(main?), opening.transpose()?];
        summaries.iter().flatten().for_each(|summary| println!("{summary}"));
        watched.transpose()?;
        Ok(summaries.iter().flatten().all(|summary| summary.is_correct()))
    }
}
