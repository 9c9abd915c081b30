//! A fleet under checked load: an on-sale, and registers that are watched through every kind of output.

use std::collections::{HashMap, HashSet};
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use leasehold_check::workload::{OnSale, Registers};
use leasehold_check::{Load, Options, Pace, Report, Stall, Tallies, apps};

use crate::{App, Fleet, Launch, Member, Process, Script, client, is_within};

const REGISTERS: u64 = 60;
const SOCKETS: u64 = 20;
/// Where groups are whole, it takes several tenants for every node to have objects. They share the load.
const TENANTS: [&str; 6] = ["dev", "second", "third", "fourth", "fifth", "sixth"];
const WARM_UP: Duration = Duration::from_secs(3);

pub struct Trial {
    pub sale: Load<OnSale>,
    pub registers: Load<Registers>,
    /// The registers' names, by the ids that their files are named after.
    names: HashMap<String, String>,
    pub fleet: Fleet,
}

impl Trial {
    /// Three coordinators and this many nodes, at 400 requests a second.
    pub async fn start(nodes: usize) -> Self {
        Self::on(Fleet::steady(3, vec![Launch::default(); nodes]).await, 400.0).await
    }

    /// Deploys both functions, and returns once the load has warmed them.
    pub async fn on(fleet: Fleet, rate: f64) -> Self {
        let tenants = if fleet.group_width == 1 { &TENANTS[..] } else { &TENANTS[..1] };
        let shops = deploy_for_each(&fleet, tenants, || apps::tickets("tickets")).await;
        let probes = deploy_for_each(&fleet, tenants, || apps::probes("probes")).await;
        let options = |apps: &[App]| {
            let hosts = apps.iter().map(|app| app.host.clone()).collect();
            Options::new(fleet.addresses(), hosts, Pace::Rate(rate / 2.0))
        };
        let mut on_sale = OnSale::default();
        on_sale.hold_seconds = 4;
        let watched = Registers::new(REGISTERS, Some((fleet.outside, 0).into()), SOCKETS);
        let mut sale = Load::start(options(&shops), on_sale).await.expect("starting the load");
        let mut registers = Load::start(options(&probes), watched).await.expect("starting the load");
        let mut names = HashMap::new();
        for (name, probes) in (0..REGISTERS).map(|number| registers.name(number)).zip(probes.iter().cycle()) {
            let id = probes.get_when_served(&format!("/registers/{name}/grow")).await.json();
            names.insert(id.as_str().expect("an id").into(), name);
        }
        tokio::time::sleep(WARM_UP).await;
        sale.end_warm_up();
        registers.end_warm_up();
        fleet.store.take_slowest();
        Self { sale, registers, names, fleet }
    }

    /// Lets the load run.
    pub async fn run_for(&self, seconds: f64) {
        tokio::time::sleep(Duration::from_secs_f64(seconds)).await;
    }

    /// The second of the run, as the summaries count it.
    pub fn second(&self) -> usize {
        self.sale.elapsed().as_secs() as usize
    }

    /// Prints an event with its time, to read beside the stalls.
    pub fn note(&self, event: &str) {
        eprintln!("{:>8.2?}  {event}", self.sale.elapsed());
    }

    /// The registers whose databases a process's family has open. It takes no word from the cluster.
    pub fn registers_in(&self, process: Process) -> HashSet<String> {
        let files = process.runtimes().into_iter().flat_map(Process::open_files);
        files.filter_map(|file| self.names.get(file.file_stem()?.to_str()?).cloned()).collect()
    }

    /// The living node with the most registers.
    pub fn busiest(&self) -> &Member {
        let busiest = self.fleet.living_nodes().max_by_key(|node| self.registers_in(node.process).len());
        busiest.filter(|node| !self.registers_in(node.process).is_empty()).expect("a node that has registers")
    }

    pub fn node_ips(&self) -> Vec<IpAddr> {
        self.fleet.nodes.iter().map(|node| node.ip).collect()
    }

    pub fn coordinator_ips(&self) -> Vec<IpAddr> {
        self.fleet.coordinators.iter().map(|coordinator| coordinator.ip).collect()
    }

    /// Leaves a node's front door to scouts, and waits for the requests that have gone in.
    pub async fn shun(&self, address: SocketAddr) {
        self.sale.balancer().shun(address);
        self.registers.balancer().shun(address);
        self.run_for(0.5).await;
    }

    /// Spreads requests over these nodes.
    pub fn send_to(&self, addresses: &[SocketAddr]) {
        self.sale.balancer().set(addresses);
        self.registers.balancer().set(addresses);
    }

    /// Ends the load, checks both records and prints their summaries.
    pub async fn finish(self) -> Verdict {
        let slowest = self.fleet.store.take_slowest();
        let (sale, registers) = tokio::join!(self.sale.finish(), self.registers.finish());
        let (sale, registers) = (sale.expect("the audit"), registers.expect("the audit"));
        eprintln!("On-sale:\n{}\nRegisters:\n{}", sale.summary, registers.summary);
        // A missed limit can be the machine's doing, and these tell.
        let machine = std::fs::read_to_string("/proc/loadavg").unwrap_or_default();
        eprintln!("MinIO's slowest put took {slowest:.0?}. Load average: {}", machine.trim());
        Verdict { sale, registers, fleet: self.fleet }
    }
}

async fn deploy_for_each(fleet: &Fleet, tenants: &[&str], script: impl Fn() -> Script) -> Vec<App> {
    let (operator, mut apps) = (fleet.operator(), Vec::new());
    for tenant in tenants {
        let (account, script) = (operator.tenant(&client(), tenant, None).await.expect("a tenant"), script());
        account.upload(&client(), &script).await.unwrap_or_else(|error| panic!("{error:#}"));
        apps.push(App::new(&format!("{}.{tenant}.localhost", script.name), fleet.addresses()));
    }
    apps
}

/// What a trial found. It keeps the fleet, so that a failed assertion shows the logs.
#[must_use]
pub struct Verdict {
    pub sale: Report,
    pub registers: Report,
    pub fleet: Fleet,
}

impl Drop for Verdict {
    fn drop(&mut self) {
        if std::thread::panicking() {
            for Report { summary, .. } in [&self.sale, &self.registers] {
                eprint!("{}", summary.timeline(1 + summary.seconds.len() / 100));
            }
        }
    }
}

impl Verdict {
    fn stalls(&self) -> impl Iterator<Item = &Stall> {
        self.sale.stalls.iter().chain(&self.registers.stalls)
    }

    /// Both workloads' requests that were due from this second on.
    pub fn since(&self, second: usize) -> Tallies {
        let mut both = self.sale.summary.clone();
        both.merge(self.registers.summary.clone());
        both.during(second..)
    }

    /// Nothing was lost, stale, forked or repeated, and there was something to check.
    #[track_caller]
    pub fn is_correct(&self) -> &Self {
        for Report { summary, .. } in [&self.sale, &self.registers] {
            assert!(summary.is_correct(), "wrong answers: {:?}", summary.breaches);
            assert!(summary.during(..).writes.accepted > 0, "no write was accepted");
        }
        self
    }

    /// No object stalled for longer, and no client gave up.
    #[track_caller]
    pub fn answers_within(&self, seconds: u64) -> &Self {
        assert_within(self.stalls(), seconds);
        assert_eq!(self.since(0).all().failed, 0, "clients gave up");
        self
    }

    /// No register but these stalled for over a second, and no stateless request waited that long.
    #[track_caller]
    pub fn disturbed_only(&self, registers: &HashSet<String>) -> &Self {
        assert!(registers.len() < REGISTERS as usize, "the fault left no register alone");
        assert_within(self.registers.stalls.iter().filter(|stall| !registers.contains(&stall.object)), 1);
        self.kept_functions_serving()
    }

    #[track_caller]
    pub fn kept_functions_serving(&self) -> &Self {
        let slowest = self.since(WARM_UP.as_secs() as usize).stateless.quantile_ms(1.0);
        let is_prompt = Duration::try_from_secs_f64(slowest / 1000.0)
            .is_ok_and(|took| is_within(took, Duration::from_secs(1)));
        assert!(is_prompt, "a stateless request took {slowest} ms");
        self
    }

    /// From this second on, every request was answered at its first attempt.
    #[track_caller]
    pub fn is_flawless_from(&self, second: usize) -> &Self {
        let all = self.since(second).all();
        assert!(
            all.accepted > 0 && all.failed_attempts == 0,
            "{} attempts failed from second {second} on",
            all.failed_attempts
        );
        self
    }
}

#[track_caller]
fn assert_within<'a>(stalls: impl Iterator<Item = &'a Stall>, seconds: u64) {
    let longest = stalls.max_by_key(|stall| stall.length).expect("an object that was called");
    assert!(
        is_within(longest.length, Duration::from_secs(seconds)),
        "the limit is {seconds} s, but a stall took {longest}"
    );
}
