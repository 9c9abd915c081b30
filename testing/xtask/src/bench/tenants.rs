//! Many tenants on few nodes: how many functions fit, and what a bad neighbour costs a good one.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, future, stream};
use leasehold_check::Script;
use leasehold_testbed::reqwest::{Client, StatusCode};
use leasehold_testbed::{Fleet, client};
use rand_distr::{Distribution, Zipf};
use tokio::time::{interval, sleep};

use super::rig::{Contender, System};
use super::table::Figure;

const FUNCTIONS: usize = 30_000;
const TENANTS: usize = 1_800;
const BUDGET_MB: u64 = 4096;

/// It answers with its own name, so that a request that reaches another function is noticed.
const CODE: &str = "let served = 0;
    export default { fetch(request, env) {
      switch (new URL(request.url).pathname) {
        case '/loop': for (;;);
        case '/hog': for (const all = []; ; ) all.push(new Array(1e5).fill(0.5));
        case '/work': for (let i = 0; i < 1e6; i++) served ^= Math.imul(i, served) & 2;
      }
      return new Response(env.NAME, { headers: { cold: +!served++ } });
    } }";

struct Site {
    fleet: Fleet,
    client: Client,
}

struct Answer {
    millis: f64,
    cold: bool,
}

impl Site {
    /// Three nodes, which share out the cores. The peer has no tenants.
    async fn start(contender: &Contender, cores: &[usize]) -> Option<Self> {
        let System::Leasehold(_) = contender.system else { return None };
        let mut fleet = contender.empty_fleet().await;
        fleet.add_coordinator(Contender::launch(cores)).await;
        for cores in cores.chunks(cores.len() / 3).take(3) {
            fleet.add_node(Contender::launch(cores).env("LEASEHOLD_MEMORY_BUDGET_MB", BUDGET_MB)).await;
        }
        fleet.ready().await;
        Some(Self { fleet, client: client() })
    }

    /// Deploys functions, dealt out over tenants and nodes, and gives their hosts.
    async fn deploy(&self, prefix: &str, tenants: usize, functions: usize) -> Result<Vec<String>> {
        let tenant = |number| format!("{prefix}{}", number % tenants);
        let operator = self.fleet.operator();
        let accounts = stream::iter(0..tenants)
            .map(async |number| operator.tenant(&self.client, &tenant(number), None).await);
        let accounts: Vec<_> = accounts.buffered(32).try_collect().await?;
        let deploys = stream::iter(0..functions).map(async |number| {
            let (mut account, name) = (accounts[number % tenants].clone(), format!("f{}", number / tenants));
            account.api_url = format!("http://{}/client/v4", self.fleet.nodes[number % 3].admin);
            let host = format!("{name}.{}.localhost", tenant(number));
            account.upload(&self.client, &Script::new(&name, CODE).var("NAME", &host)).await.map(|()| host)
        });
        deploys.buffered(64).try_collect().await
    }

    /// `None` if the request was refused or failed. The time counts from when the client's timer fired.
    async fn ask(&self, host: &str, path: &str, due: Instant) -> Result<Option<Answer>> {
        let node = self.fleet.nodes[rand::random_range(0..3)].address;
        let request = self.client.get(format!("http://{node}{path}")).header("host", host);
        let Some(response) = request.send().await.ok().filter(|it| it.status() == StatusCode::OK) else {
            return Ok(None);
        };
        let cold = response.headers().get("cold").is_some_and(|cold| cold == "1");
        let name = response.text().await?;
        ensure!(name == host, "{name} answered for {host}");
        Ok(Some(Answer { millis: due.elapsed().as_secs_f64() * 1e3, cold }))
    }

    /// An open loop.
    async fn offer<'a>(
        &self,
        rate: f64,
        seconds: usize,
        path: &str,
        host: impl Fn() -> &'a str,
    ) -> Result<Vec<Option<Answer>>> {
        let ticks = stream::unfold(interval(Duration::from_secs_f64(1.0 / rate)), async |mut ticks| {
            ticks.tick().await;
            Some((Instant::now(), ticks))
        });
        let requests = ticks.take(seconds * rate as usize).map(|due| self.ask(host(), path, due));
        requests.buffer_unordered(usize::MAX).try_collect().await
    }

    /// Of one node's runtime processes, in MB.
    fn most_memory(&self) -> f64 {
        let nodes = self
            .fleet
            .nodes
            .iter()
            .map(|node| node.runtimes().iter().map(|it| it.memory_bytes()).sum::<u64>());
        nodes.max().unwrap_or(0) as f64 / f64::from(1 << 20)
    }
}

/// A failure counts as endlessly slow.
fn percentile(answers: &[Option<Answer>], keep: impl Fn(&Answer) -> bool, percent: usize) -> f64 {
    let millis = |answer: &Option<Answer>| {
        answer.as_ref().map_or(Some(f64::INFINITY), |it| keep(it).then_some(it.millis))
    };
    let mut millis: Vec<_> = answers.iter().filter_map(millis).collect();
    millis.sort_by(f64::total_cmp);
    millis.get(millis.len() * percent / 100).copied().unwrap_or(f64::NAN)
}

pub async fn density(contender: &Contender, rate: Option<f64>) -> Result<Vec<Figure>> {
    let Some(site) = Site::start(contender, &contender.cores.wide).await else { return Ok(Vec::new()) };
    let shrink = if contender.short { 10 } else { 1 };
    let began = Instant::now();
    let hosts = site.deploy("tenant", TENANTS / shrink, FUNCTIONS / shrink).await?;
    let deploys_per_second = hosts.len() as f64 / began.elapsed().as_secs_f64();

    // An upload is answered once every node serves it.
    let began = Instant::now();
    site.deploy("late", 1, 1).await?;
    let deploy_millis = began.elapsed().as_secs_f64() * 1e3;

    let (rate, window) = (rate.unwrap_or(300.0), contender.window(30, 60));
    let ranks = Zipf::new(hosts.len() as f64, 1.0)?;
    let host = || hosts[ranks.sample(&mut rand::rng()) as usize - 1].as_str();
    site.offer(rate, window.start, "/", host).await?;
    let answers = site.offer(rate, window.len(), "/", host).await?;

    let share = |count: usize| 100.0 * count as f64 / answers.len() as f64;
    let figures = [
        ("functions", hosts.len() as f64),
        ("deploys/s", deploys_per_second),
        ("a new tenant's first deploy ms", deploy_millis),
        ("requests/s", rate),
        ("failed %", share(answers.iter().filter(|answer| answer.is_none()).count())),
        ("cold %", share(answers.iter().flatten().filter(|answer| answer.cold).count())),
        ("cold p50 ms", percentile(&answers, |answer| answer.cold, 50)),
        ("cold p99 ms", percentile(&answers, |answer| answer.cold, 99)),
        ("warm p50 ms", percentile(&answers, |answer| !answer.cold, 50)),
        ("warm p99 ms", percentile(&answers, |answer| !answer.cold, 99)),
        ("processes", site.fleet.nodes.iter().map(|node| node.runtimes().len() as f64).sum()),
        ("budget MB a node", BUDGET_MB as f64),
        ("fullest node's processes MB", site.most_memory()),
    ];
    Ok(figures.map(|(name, value)| (format!("density: {name}"), value)).into())
}

pub async fn neighbours(contender: &Contender) -> Result<Vec<Figure>> {
    let mut figures = Vec::new();
    for (offence, path) in [("loops", "/loop"), ("hogs memory", "/hog"), ("floods", "/work")] {
        let Some(site) = Site::start(contender, &contender.cores.nodes).await else { break };
        let (good, bad) = (site.deploy("good", 1, 1).await?, site.deploy("bad", 1, 8).await?);
        let window = contender.window(6, 21);
        let measure = async || {
            site.offer(300.0, window.start, "/", || &good[0]).await?;
            anyhow::Ok(percentile(&site.offer(300.0, window.len(), "/", || &good[0]).await?, |_| true, 99))
        };
        let calm = measure().await?;

        // Each of these clients asks again as soon as it is answered, or after a breath if refused.
        let offend =
            future::try_join_all(bad.iter().cycle().take(256).map(async |host| -> Result<Infallible> {
                loop {
                    if site.ask(host, path, Instant::now()).await?.is_none() {
                        sleep(Duration::from_millis(20)).await;
                    }
                }
            }));
        let disturbed = tokio::select! {
            p99 = measure() => p99?,
            Err(error) = offend => return Err(error),
        };
        let rows = [("p99 ms before", calm), ("p99 ms", disturbed), ("p99 ratio", disturbed / calm)];
        figures.extend(rows.map(|(name, value)| (format!("neighbour {offence}: {name}"), value)));
    }
    Ok(figures)
}
