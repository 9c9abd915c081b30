//! Creates tenants, and deploys copies of an application for them.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use reqwest::Client;

use crate::fleet::Machines;
use crate::{Account, Operator, Script, apps};

const ATTEMPTS: u32 = 6;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum App {
    /// For `on-sale`
    Tickets,
    /// For `registers` and `counters`
    Probes,
    /// For `on-sale`, with a bundle of 1 MB
    HeavyTickets,
    /// For `one-event`
    BigSale,
    /// For `chat`
    Chat,
    /// For `counters`, kept in D1 and KV
    Orders,
}

impl App {
    /// Of a tenant's nth copy.
    fn name(self, number: u64) -> String {
        let stem = match self {
            Self::Tickets => "tickets",
            Self::Probes => "probes",
            Self::HeavyTickets => "heavy",
            Self::BigSale => "sale",
            Self::Chat => "chat",
            Self::Orders => "orders",
        };
        format!("{stem}{number}")
    }

    /// It creates any resources that the script needs.
    async fn script(self, name: &str, account: &Account, client: &Client) -> Result<Script> {
        Ok(match self {
            Self::Tickets => apps::tickets(name),
            Self::Probes => apps::probes(name),
            Self::HeavyTickets => apps::heavy_tickets(name),
            Self::BigSale => apps::big_sale(name),
            Self::Chat => apps::chat(name),
            Self::Orders => {
                let database = account.resource(client, "/d1/database", "name", name).await?;
                let namespace = account.resource(client, "/storage/kv/namespaces", "title", name).await?;
                apps::orders(name, &database["uuid"], &namespace["id"])
            }
        })
    }
}

#[derive(clap::Args)]
pub struct Population {
    /// Spread the work over these API addresses, in place of the file's; each ends in /client/v4
    #[arg(long, value_name = "URL", value_delimiter = ',')]
    pub api_urls: Vec<String>,
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
    tenants: u64,
    /// Functions in all, dealt out over the tenants
    #[arg(long, default_value_t = 1)]
    functions: u64,
    #[arg(long, value_enum, default_value = "tickets")]
    app: App,
    /// Tenants are named PREFIX0, PREFIX1 and so on. Those that exist already are used
    #[arg(long, default_value = "load")]
    prefix: String,
    /// Home regions, dealt out over the tenants
    #[arg(long, value_delimiter = ',')]
    regions: Vec<String>,
    /// Functions answer at FUNCTION.TENANT.DOMAIN
    #[arg(long, default_value = "localhost")]
    domain: String,
    /// Requests in flight
    #[arg(long, default_value = "32")]
    pub parallel: std::num::NonZeroUsize,
}

impl Population {
    /// With no regions, under `localhost`.
    pub fn new(app: App, tenants: u64, functions: u64, api_urls: Vec<String>) -> Self {
        let (prefix, domain, parallel) = ("load".into(), "localhost".into(), 64.try_into().expect("not 0"));
        Self { api_urls, tenants, functions, app, prefix, regions: Vec::new(), domain, parallel }
    }

    pub fn spread_over(&mut self, machines: &Machines) -> Result<()> {
        (self.api_urls, self.regions) = (machines.api_urls(), machines.regions());
        // Clients tell a host's region from its place in the list.
        let regions = self.regions.len() as u64;
        ensure!(
            self.tenants.is_multiple_of(regions),
            "--tenants must be a multiple of the {regions} regions"
        );
        Ok(())
    }

    fn tenant(&self, number: u64) -> String {
        format!("{}{}", self.prefix, number % self.tenants)
    }

    /// Each function's Host. Neighbours in the list belong to different tenants.
    pub fn hosts(&self) -> Vec<String> {
        let host = |number| {
            format!("{}.{}.{}", self.app.name(number / self.tenants), self.tenant(number), self.domain)
        };
        (0..self.functions).map(host).collect()
    }

    pub async fn create(&self, operator: &Operator) -> Result<()> {
        let client = &Client::builder().no_proxy().timeout(Duration::from_secs(120)).build()?;
        let api_url = |turn| in_turn(&self.api_urls, turn).unwrap_or(&operator.api_url).clone();
        let start = Instant::now();

        let accounts = stream::iter(0..self.tenants).map(|number| {
            let (operator, name) =
                (Operator { api_url: api_url(number), ..operator.clone() }, self.tenant(number));
            let region = in_turn(&self.regions, number).map(String::as_str);
            async move { persist(async || operator.tenant(client, &name, region).await).await }
        });
        let accounts: Vec<_> = accounts.buffered(self.parallel.get()).try_collect().await?;
        eprintln!("{} tenants after {:.1?}", accounts.len(), start.elapsed());

        let deploys = stream::iter(0..self.functions).map(|number| {
            let mut account = accounts[(number % self.tenants) as usize].clone();
            account.api_url = api_url(number);
            let name = self.app.name(number / self.tenants);
            async move {
                persist(async || {
                    account.publish(client, &self.app.script(&name, &account, client).await?).await
                })
                .await
            }
        });
        let (mut deploys, mut done) = (deploys.buffer_unordered(self.parallel.get()), 0);
        while deploys.try_next().await?.is_some() {
            done += 1;
            if done % 1000 == 0 || done == self.functions {
                eprintln!("{done} functions after {:.1?}", start.elapsed());
            }
        }
        Ok(())
    }
}

fn in_turn(items: &[String], turn: u64) -> Option<&String> {
    items.get((turn as usize).checked_rem(items.len())?)
}

async fn persist<T>(attempt: impl AsyncFn() -> Result<T>) -> Result<T> {
    for failures in 1..ATTEMPTS {
        match attempt().await {
            Ok(value) => return Ok(value),
            Err(error) => eprintln!("retrying: {error:#}"),
        }
        tokio::time::sleep(Duration::from_millis(100 << failures)).await;
    }
    attempt().await
}
