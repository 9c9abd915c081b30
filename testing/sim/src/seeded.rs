//! One seed's run. While faults strike, only safety is asked for. Once they stop, the cluster must
//! mend itself. Last, every process is killed, and all that was confirmed must come back from the
//! bucket alone, or with followers from that and their disks.

use std::{sync::Arc, time::Duration};

use leasehold_bucket::Store;
use leasehold_control::Standing;
use leasehold_storage::{IndexLimits, Options};
use parking_lot::Mutex;

use crate::{
    Clients, Cluster, Shape, Sim, Violation, Weather,
    cluster::tenant_id,
    dice::Dice,
    executor::WORLD,
    faults::{self, Fault},
    host::Call,
    moves, scribes, travel, upgrade,
};

const TORMENT: Duration = Duration::from_secs(30);
/// The time to mend, from when the last fault has surely ended.
const MENDING: Duration = Duration::from_secs(60);

/// Two runs that took the same steps have equal reports.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Report {
    pub simulated: Duration,
    pub steps: u64,
    pub faults: u64,
    pub writes: u64,
    pub store_requests: u64,
    pub terms: u64,
}

impl Report {
    pub(crate) fn of(cluster: &Cluster, faults: u64, terms: u64) -> Self {
        let (writes, store_requests) = (cluster.history.writes() as u64, cluster.store_requests());
        Self {
            simulated: cluster.sim.now(),
            steps: cluster.sim.steps(),
            faults,
            writes,
            store_requests,
            terms,
        }
    }
}

pub fn run_seed(seed: u64) -> Result<Report, Violation> {
    Sim::run(seed, move |sim| run(sim, seed % 4 == 3, false, false, false))
}

/// The same while nodes keep draining and joining, so that most faults meet stragglers.
pub(crate) fn run_seed_with_moves(seed: u64) -> Result<Report, Violation> {
    Sim::run(seed, move |sim| run(sim, true, true, false, false))
}

/// The same with followers, whose disks come back, but for one.
pub(crate) fn run_seed_with_followers(seed: u64) -> Result<Report, Violation> {
    Sim::run(seed, move |sim| run(sim, seed % 2 == 1, seed % 4 == 3, true, false))
}

pub(crate) fn run_seed_with_history(seed: u64) -> Result<Report, Violation> {
    Sim::run(seed, move |sim| run(sim, seed % 4 == 3, seed % 2 == 1, seed % 4 == 2, true))
}

pub(crate) fn draw_shape(sim: &Sim) -> Shape {
    let dice = &sim.dice;
    let has_scribes = dice.per_mille(400);
    Shape {
        nodes: if has_scribes { dice.pick(&[2, 3, 4, 5, 6]) } else { dice.pick(&[1, 2, 3, 3, 3, 4, 5]) },
        starts_old: has_scribes && dice.per_mille(100),
        coordinators: dice.pick(&[1, 2, 3, 3]),
        regions: dice.pick(&[1, 1, 1, 2]),
        objects: dice.pick(&[2, 6, 12]),
        clocks_drift: true,
        is_on_amazon: false,
        has_followers: false,
        dawdling: dice.pick(&[0, 0, 30, 200]),
        weather: Weather { latency_ms: dice.pick(&[1..4, 5..30, 20..120]), mishaps: dice.pick(&[0, 1, 5]) },
        storage: Options {
            window: dice.pick(&[1, 4, 8]),
            fold_interval: dice.millis(200..4000),
            fold_slots: dice.pick(&[4, 16, 512]),
            scribes_from: if has_scribes { 2 } else { 12 },
            scribes_from_rate: dice.pick(&[0, 0, 0, 4]),
            // Every pack that a node writes has sheets, and alarms leave memory.
            index: IndexLimits { block_entries: 2, resident_blocks: 0 },
            alarm_lead: Duration::from_millis(500),
            ..Options::default()
        },
        snapshot_slots: dice.pick(&[4, 16, 128]),
        sweep_every: dice.millis(500..8000),
        group_width: dice.pick(&[1, 2, 256, 256]),
    }
}

async fn run(
    sim: Sim,
    objects_call_each_other: bool,
    keeps_moving: bool,
    has_followers: bool,
    has_history: bool,
) -> Report {
    let (dice, mut shape) = (&sim.dice, draw_shape(&sim));
    shape.storage.history = has_history.then_some(travel::OPTIONS);
    if has_followers {
        shape = Shape { has_followers, nodes: dice.pick(&[3, 4, 4, 5]) + 2 * (shape.regions - 1), ..shape };
    }
    let kinds: Vec<_> = (0..dice.within(1..6)).map(|_| dice.pick(&Fault::ALL)).collect();
    tracing::info!(?shape, ?kinds, "drawn");
    let cluster =
        sim.timeout(MENDING, Cluster::start(sim.clone(), shape)).await.expect("the cluster never started");
    let clients = Clients::start(&cluster, dice.pick(&[8, 25]), dice.pick(&[100, 500, 900]));
    if objects_call_each_other {
        clients.spread_writes();
    }
    *cluster.keeps_disks.lock() = dice.per_mille(500);
    if has_followers {
        let mut journals = cluster.journals.lock();
        journals.forgetful = dice.per_mille(500).then(|| (dice.within(0..3) as usize, Default::default()));
        journals.turned_off = dice.pick(&[0, 0, 300]);
    }
    upgrade::roll(&cluster).await;
    let (end, tenants) = (sim.now() + TORMENT, Arc::new(Mutex::new(vec![0])));
    sim.spawn(WORLD, deploy(cluster.clone(), dice.fork(), tenants.clone(), end));
    if keeps_moving {
        sim.spawn(WORLD, moves::keep_moving(cluster.clone(), dice.fork(), end));
    }
    let faults = faults::torment(&cluster, &kinds, end).await;

    tracing::info!("the faults stop");
    cluster.stores.iter().for_each(|store| store.traps.lock().set.clear());
    sim.sleep(faults::LONGEST / 4).await;
    clients.stop();
    sim.sleep(faults::LONGEST).await;
    cluster.set_weather(&Weather { mishaps: 0, ..cluster.shape.weather.clone() });
    let tenants = tenants.lock().clone();
    converge(&cluster, &tenants).await;

    tracing::info!("starting again from the bucket");
    cluster.nodes().into_iter().chain(cluster.coordinators()).for_each(|process| sim.kill(process));
    let terms = converge(&cluster, &tenants).await;
    if has_history {
        travel::go_back(&cluster).await;
    } else if dice.per_mille(250) {
        lose_last_put(&cluster).await;
    } else if dice.per_mille(400) {
        scribes::damage_last_slots(&cluster).await;
    }
    Report::of(&cluster, faults, terms)
}

/// An owner dies, and the store loses its last put. The write may be refused as lost, but no answer
/// may leave it out. Objects then stay barred, so this comes last.
async fn lose_last_put(cluster: &Arc<Cluster>) -> Option<()> {
    let (sim, owner) = (&cluster.sim, *cluster.owners(0).first()?);
    cluster.call(owner, 0, Call::Append(u64::MAX)).await?.ok()?;
    tracing::info!(?owner, "the store will lose a last put");
    // Time for a renewal.
    sim.sleep(Duration::from_secs(1)).await;
    let member = cluster.member(owner);
    let node = member.nodes().into_iter().find(|node| node.address == *member.address())?;
    sim.kill(owner);
    for store in &cluster.stores {
        let log = store.files.list(&format!("logs/{}/", node.incarnation)).await.ok()?;
        store.files.delete(Vec::from_iter(log.last().map(|last| last.key.clone()))).await.ok()?;
    }
    cluster.history.excuse_damage_until(Duration::MAX);
    cluster.fill_seats();
    for _ in 0..4 {
        sim.sleep(Duration::from_secs(10)).await;
        cluster.call(*cluster.nodes().first()?, 0, Call::Read).await;
    }
    Some(())
}

/// Changes the catalog now and then, and notes each change that a node has shown.
async fn deploy(cluster: Arc<Cluster>, dice: Dice, made: Arc<Mutex<Vec<u64>>>, until: Duration) {
    for number in 1.. {
        cluster.sim.sleep(dice.millis(0..4000)).await;
        if cluster.sim.now() >= until {
            break;
        }
        if cluster.add_tenant(number).await {
            made.lock().push(number);
        }
    }
}

/// Returns the term in which the cluster came to rest.
pub(crate) async fn converge(cluster: &Arc<Cluster>, tenants: &[u64]) -> u64 {
    let mut complaint = "a call never returned".to_owned();
    let mend = async {
        loop {
            cluster.fill_seats();
            match is_well(cluster, tenants).await {
                Ok(term) => return term,
                Err(latest) => complaint = latest,
            }
            cluster.sim.sleep(Duration::from_secs(1)).await;
        }
    };
    let term = cluster.sim.timeout(MENDING, mend).await;
    term.unwrap_or_else(|| panic!("no convergence: {complaint}"))
}

async fn is_well(cluster: &Arc<Cluster>, tenants: &[u64]) -> Result<u64, String> {
    let require = |holds: bool, complaint: &str| holds.then_some(()).ok_or(complaint.to_owned());
    let (status, nodes) = (cluster.status().await.ok_or("there is no leader")?, cluster.nodes());
    let all_serve = status.nodes.iter().all(|node| node.node.standing == Standing::Serving);
    require(all_serve && status.nodes.len() == nodes.len(), "the nodes that serve are not those that run")?;
    require(status.shards.iter().all(|run| run.owner.is_some() && !run.moving), "shards are adrift")?;
    for node in &nodes {
        let catalog = cluster.member(*node).catalog();
        require(
            tenants.iter().all(|tenant| catalog.tenant(tenant_id(*tenant)).is_some()),
            "a tenant is lost",
        )?;
    }
    let read = |object: usize| cluster.call(nodes[object % nodes.len()], object, Call::Read);
    for answer in futures::future::join_all((0..cluster.shape.objects).map(read)).await {
        let answer = answer.and_then(Result::ok).ok_or("an object doesn't answer")?;
        require(!answer.has_alarm, "an alarm has not rung")?;
    }
    Ok(status.term)
}
