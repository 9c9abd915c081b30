//! Three regions, 60 to 80 ms apart, each with a coordinator, a log bucket and a tenant on sale. The
//! control bucket is in the first. Each region is cut off in turn.

use std::{
    collections::HashMap,
    net::{IpAddr, SocketAddr},
    ops::Range,
    sync::{
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc,
    },
    time::Duration,
};

use leasehold_check::{Load, Options, Pace, Summary, apps, workload::OnSale};
use leasehold_testbed::{
    App, Cut, EVERY_NODE, Fleet, Launch, Minio, STORE, Treatment, client, eventually, is_within, succeeds,
};

/// The last has more nodes than can fail together by coincidence.
const REGIONS: [(&str, usize); 3] = [("east", 2), ("north", 2), ("west", 4)];

struct Region {
    name: &'static str,
    nodes: Vec<IpAddr>,
    coordinator: IpAddr,
    buckets: Vec<IpAddr>,
    doors: Vec<SocketAddr>,
}

impl Region {
    fn machines(&self) -> Vec<IpAddr> {
        [&self.nodes[..], &[self.coordinator]].concat()
    }

    fn everything(&self) -> Vec<IpAddr> {
        [self.machines(), self.buckets.clone()].concat()
    }
}

struct World {
    sales: Vec<Load<OnSale>>,
    regions: Vec<Region>,
    writes_across: mpsc::Receiver<String>,
    fleet: Fleet,
}

impl World {
    async fn start() -> Self {
        let (mut fleet, mut regions) =
            (Fleet::empty(Minio::start().await).with_group_width(EVERY_NODE), Vec::<Region>::new());
        for (name, size) in REGIONS {
            let launch = Launch::default().env("LEASEHOLD_REGION", name);
            let coordinator = fleet.add_coordinator(launch.clone()).await.ip;
            let launch = launch.env("LEASEHOLD_LOG_BUCKET", fleet.minio.add_bucket(name));
            let buckets = [fleet.store.place(name)].into_iter().chain(regions.is_empty().then_some(STORE));
            let (buckets, mut nodes, mut doors) = (buckets.collect(), Vec::new(), Vec::new());
            for _ in 0..size {
                let node = fleet.add_node(launch.clone()).await;
                nodes.push(node.ip);
                doors.push(node.address);
            }
            regions.push(Region { name, nodes, coordinator, buckets, doors });
        }
        for (one, other, ms) in [(0, 1, 60), (0, 2, 70), (1, 2, 80)] {
            for (one, other) in pairs(&regions[one].everything(), &regions[other].everything()) {
                fleet.network.set_round_trip(one, other, Duration::from_millis(ms));
            }
        }
        fleet.ready().await;
        let writes_across = watch_writes_across(&fleet, &regions);
        let mut hosts = Vec::new();
        for Region { name, doors, .. } in &regions {
            let account = fleet.operator().tenant(&client(), name, Some(name)).await.unwrap();
            account.publish(&client(), &apps::tickets("tickets")).await.unwrap();
            let host = hosts.push_mut(format!("tickets.{name}.localhost"));
            App::new(host, doors.clone()).get_when_served("/").await;
        }
        let mut sales = Vec::new();
        for (region, host) in regions.iter().zip(hosts) {
            let mut on_sale = OnSale::default();
            on_sale.hold_seconds = 4;
            let options = Options::new(region.doors.clone(), vec![host], Pace::Rate(80.0));
            sales.push(Load::start(options, on_sale).await.unwrap());
        }
        wait(4).await;
        sales.iter_mut().for_each(Load::end_warm_up);
        Self { sales, regions, writes_across, fleet }
    }

    fn second(&self) -> usize {
        self.sales[0].elapsed().as_secs() as usize
    }

    fn others(&self, index: usize) -> impl Iterator<Item = &Region> {
        self.regions.iter().filter(move |region| region.name != self.regions[index].name)
    }

    /// What nodes have sent to, or had from, other regions' nodes.
    fn bytes_across(&self) -> u64 {
        let from = |index: usize| {
            let far = self.others(index).flat_map(|other| other.nodes.iter().copied());
            pairs(&self.regions[index].nodes, &Vec::from_iter(far))
        };
        let links = (0..self.regions.len()).flat_map(from);
        links.map(|(one, other)| self.fleet.network.bytes_between(one, other)).sum()
    }

    fn cut(&self, what: &str, inside: &[IpAddr], outside: &[IpAddr]) {
        eprintln!("{:>8.2?}  {what}", self.sales[0].elapsed());
        inside.iter().for_each(|ip| self.fleet.network.cut(*ip, Cut::Both, outside));
    }

    /// Waits until every node serves and owns shards, and no shard or object is moving.
    async fn at_rest(&self) {
        eventually("the shards are home", async || {
            let status = self.fleet.status().await;
            let (nodes, shards) = (status["nodes"].as_array()?, status["shards"].as_array()?);
            let all_serve = nodes.iter().all(|node| node["standing"] == "serving" && node["shards"] != 0);
            let is_still = shards.iter().all(|run| run["moving"] == false);
            (nodes.len() == self.fleet.nodes.len() && all_serve && is_still).then_some(())
        })
        .await;
        let home = std::time::Instant::now();
        for node in &self.fleet.nodes {
            let has_none =
                async || (self.fleet.metric(node, "leasehold_stragglers").await == 0.0).then_some(());
            eventually("the objects are home", has_none).await;
        }
        eprintln!("the last object followed its shard after {:.1?}", home.elapsed());
    }

    async fn finish(self) -> (Vec<Summary>, Fleet) {
        let reports = futures::future::try_join_all(self.sales.into_iter().map(Load::finish)).await.unwrap();
        let summaries = Vec::from_iter(reports.into_iter().map(|report| report.summary));
        for (Region { name, .. }, summary) in self.regions.iter().zip(&summaries) {
            eprintln!("{name}:\n{summary}");
        }
        assert!(summaries.iter().all(|summary| summary.is_correct() && summary.during(..).all().failed == 0));
        (summaries, self.fleet)
    }
}

/// Lists what nodes write to other regions' buckets. A node that has stored code in the control bucket puts an
/// anchor there some seconds later, and deletes an old one. That is no call's doing.
fn watch_writes_across(fleet: &Fleet, regions: &[Region]) -> mpsc::Receiver<String> {
    let homes = regions.iter().flat_map(|region| region.nodes.iter().map(|ip| (*ip, region.name)));
    let homes = HashMap::<_, _>::from_iter(homes.map(|(ip, home)| (ip, (home, AtomicBool::new(false)))));
    let (tell, writes) = mpsc::channel();
    fleet.store.treat(move |request| {
        let bucket = request.path.split('/').nth(1);
        let (place, _) = REGIONS.iter().find(|(name, _)| Some(*name) == bucket).unwrap_or(&REGIONS[0]);
        if let Some((home, has_put_anchor)) = homes.get(&request.sender)
            && home != place
            && !request.method.is_safe()
        {
            let is_anchor = request.path.contains("/anchors/");
            let deletes_anchor = has_put_anchor.swap(is_anchor, Relaxed) && request.method == "POST";
            if !is_anchor && !deletes_anchor {
                _ = tell.send(request.path.into());
            }
        }
        Treatment::Pass
    });
    writes
}

fn pairs(ones: &[IpAddr], others: &[IpAddr]) -> Vec<(IpAddr, IpAddr)> {
    ones.iter().flat_map(|one| others.iter().map(move |other| (*one, *other))).collect()
}

async fn wait(seconds: u64) {
    tokio::time::sleep(Duration::from_secs(seconds)).await;
}

#[track_caller]
fn assert_undisturbed(name: &str, summary: &Summary, seconds: Range<usize>) {
    let all = summary.during(seconds.clone()).all();
    let slowest = all.quantile_ms(1.0);
    eprintln!("{name}, seconds {seconds:?}: the slowest of {} requests took {slowest:.0} ms", all.requests());
    let is_prompt = || is_within(Duration::from_secs_f64(slowest / 1000.0), Duration::from_secs(1));
    assert!(all.accepted > 0 && all.failed_attempts == 0 && is_prompt(), "{}", summary.timeline(1));
}

#[tokio::test(flavor = "multi_thread")]
async fn calls_stay_at_home_and_every_region_serves_while_each_is_cut_off_with_its_buckets() {
    let world = World::start().await;
    let (from, before) = (world.second() + 1, world.bytes_across());
    world.writes_across.try_iter().for_each(drop);
    wait(4).await;
    let (crossed, written) = (world.bytes_across() - before, Vec::from_iter(world.writes_across.try_iter()));
    for (index, region) in world.regions.iter().enumerate() {
        let outside = Vec::from_iter(world.others(index).flat_map(Region::everything));
        world.cut(&format!("{} is cut off", region.name), &region.everything(), &outside);
        wait(12).await;
        world.fleet.network.heal();
        wait(4).await;
    }
    let until = world.second();
    let (summaries, fleet) = world.finish().await;
    for ((name, _), summary) in REGIONS.iter().zip(&summaries) {
        assert_undisturbed(name, summary, from..until);
    }
    assert_eq!((crossed, written, fleet.expiries()), (0, vec![], 0));
}

#[tokio::test(flavor = "multi_thread")]
async fn shards_leave_each_region_whose_machines_are_cut_off_and_come_back() {
    let world = World::start().await;
    let mut cuts = Vec::new();
    for (index, region) in world.regions.iter().enumerate() {
        let (balancer, abroad) = (world.sales[index].balancer(), &world.regions[(index + 1) % 3].doors);
        balancer.set(abroad);
        wait(1).await;
        let outside = world.others(index).flat_map(Region::everything).chain(region.buckets.iter().copied());
        let from = world.second();
        world.cut(
            &format!("{}'s machines are cut off", region.name),
            &region.machines(),
            &Vec::from_iter(outside),
        );
        wait(16).await;
        world.fleet.network.heal();
        world.at_rest().await;
        balancer.set(&region.doors);
        wait(2).await;
        cuts.push(from..world.second() - 1);
    }
    let (summaries, fleet) = world.finish().await;
    for (index, ((name, _), summary)) in REGIONS.iter().zip(&summaries).enumerate() {
        assert!(
            is_within(summary.stalls[0].length, Duration::from_secs(15)),
            "{name}: {}",
            summary.stalls[0]
        );
        for (_, seconds) in cuts.iter().enumerate().filter(|(cut, _)| *cut != index) {
            assert_undisturbed(name, summary, seconds.clone());
        }
    }
    assert_eq!(fleet.expiries(), fleet.nodes.len());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tenant_moves_to_another_region_in_mid_sale_and_back_though_an_heir_dies() {
    let mut world = World::start().await;
    let move_to = |region| ["tenant", "move", "west", "--region", region];
    let from = world.second();
    succeeds(world.fleet.run(&move_to("north")).await, "west is served in north");
    world.sales[2].balancer().set(&world.regions[1].doors);
    wait(3).await;
    let calm = from..world.second();
    assert_eq!(world.fleet.expiries(), 0);
    for node in &world.fleet.nodes[4..] {
        assert_eq!(world.fleet.shards_of(node).await, Some(0));
    }

    let heir = world.fleet.nodes.pop().unwrap();
    let die = async {
        eventually("the way back has begun", async || {
            (world.fleet.shards_of(&heir).await? > 0).then_some(())
        })
        .await;
        heir.process.kill();
    };
    succeeds(
        tokio::join!(async { world.fleet.run(&move_to("west")).await }, die).0,
        "west is served in west",
    );
    wait(8).await;
    let (summaries, _fleet) = world.finish().await;
    assert_eq!(summaries[2].during(calm.clone()).all().failed_attempts, 0, "{}", summaries[2].timeline(1));
    assert_undisturbed("east", &summaries[0], calm.clone());
    assert_undisturbed("north", &summaries[1], calm);
    eprintln!("{}", summaries[2].timeline(1));
}
