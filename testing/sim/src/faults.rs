//! Draws faults. Each seed has its own few kinds, which finds more than drawing from all of them:
//! a run with every kind is so broken that little else gets to happen.

use std::{sync::Arc, time::Duration};

use leasehold_control::wire::Defect;

use crate::{
    Cluster, CutKind, ProcessId, Side, Weather,
    dice::Dice,
    executor::WORLD,
    lies::Lie,
    store::{Step, Sting},
    swaps::{SHORTEST_SWAP, StandIn},
};

/// No fault lasts longer.
pub const LONGEST: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, Debug)]
pub enum Fault {
    Kill,
    KillEverything,
    Terminate,
    Pause,
    /// One process is cut from one side, in one direction or both.
    Cut,
    /// An owner can reach the store and its clients, and nothing else.
    Zombie,
    /// An owner can reach its clients, and nothing else.
    Isolate,
    /// The leader, an owner and about half of the nodes can reach only each other.
    Partition,
    /// An owner dies, and whoever inherits from it dies a moment later.
    KillHeir,
    StoreOutage,
    StoreStorm,
    Trap,
    AddNode,
    WallClock,
    BadDisk,
    /// Every message to or from an owner is late.
    Lag,
    /// The store answers wrongly, often just as an owner or the leader fails.
    Lie,
    /// A store's address leads to another bucket for a while, often as an owner or the leader fails.
    Swap,
    /// A few blows in a row to an owner and its scribes.
    Scribes,
}

impl Fault {
    pub const ALL: [Self; 18] = {
        use Fault::*;
        [
            Kill,
            KillEverything,
            Terminate,
            Pause,
            Cut,
            Zombie,
            Isolate,
            Partition,
            KillHeir,
            StoreOutage,
            StoreStorm,
            Trap,
            AddNode,
            WallClock,
            BadDisk,
            Lag,
            Lie,
            Swap,
        ]
    };

    pub async fn strike(self, cluster: Arc<Cluster>, dice: &Dice) -> Option<()> {
        let sim = &cluster.sim;
        let time = dice.millis(dice.pick(&[10..1000, 2500..4500, 4000..8000, 8000..20_000]));
        let kind = dice.pick(&[CutKind::Hold, CutKind::Hold, CutKind::Drop, CutKind::Refuse]);
        let object = dice.within(0..cluster.shape.objects as u64) as usize;
        let (owner, leader) = (dice.any(&cluster.owners(object)), dice.any(&cluster.leaders()));
        let (node, coordinator) = (dice.any(&cluster.nodes()), dice.any(&cluster.coordinators()));
        let victim = dice.pick(&[owner, owner, node, leader, leader, coordinator]);
        tracing::info!(fault = ?self, ?victim, ?owner, ?leader, ?time, ?kind, "FAULT");
        let cut_off = |process, sides: &[Side]| {
            sides.iter().for_each(|side| cluster.cut_both_ways(Side::One(process), *side, kind, time));
        };
        match self {
            Self::Kill => crash(&cluster, dice, victim?).await,
            Self::KillEverything => {
                for process in cluster.nodes().into_iter().chain(cluster.coordinators()) {
                    sim.kill(process);
                    sim.sleep(dice.millis(0..50)).await;
                }
            }
            Self::Terminate => {
                let sting = dice.pick(&[Sting::Kill, Sting::Pause(time)]);
                set_trap(&cluster, dice, dice.per_mille(300), Step::WriteState, sting);
                cluster.terminate(victim?).await;
            }
            Self::Pause => sim.pause(victim?, dice.within(0..40), time),
            Self::Cut => {
                let sides =
                    [Side::Nodes, Side::Coordinators, Side::Stores, Side::Everything, Side::One(node?)];
                let (one, other, ways) = (Side::One(victim?), dice.pick(&sides), dice.within(1..4));
                (ways & 1 != 0).then(|| cluster.cut(one, other, kind, time));
                (ways & 2 != 0).then(|| cluster.cut(other, one, kind, time));
            }
            Self::Zombie => {
                set_trap(
                    &cluster,
                    dice,
                    dice.per_mille(500),
                    Step::Seal,
                    Sting::Stall(dice.millis(100..3000)),
                );
                cut_off(owner?, &[Side::Nodes, Side::Coordinators]);
            }
            Self::Isolate => {
                cut_off(owner?, &[Side::Nodes, Side::Coordinators]);
                let stores = time.mul_f64(dice.pick(&[0.7, 1.0]));
                cluster.cut_both_ways(Side::One(owner?), Side::Stores, kind, stores);
            }
            Self::Partition => {
                let mut island = cluster.nodes();
                island.retain(|node| Some(*node) != owner);
                island.truncate(island.len() / 2);
                island.extend([owner?, leader?]);
                let others = cluster.nodes().into_iter().chain(cluster.coordinators());
                let mut others: Vec<_> =
                    others.filter(|other| !island.contains(other)).map(Side::One).collect();
                others.extend(dice.per_mille(700).then_some(Side::Stores));
                island.into_iter().for_each(|process| cut_off(process, &others));
            }
            Self::KillHeir => {
                sim.kill(owner?);
                let inherited = async {
                    while cluster.owners(object).is_empty() {
                        sim.sleep(dice.millis(1..20)).await;
                    }
                };
                sim.timeout(LONGEST / 2, inherited).await?;
                crash(&cluster, dice, dice.any(&cluster.owners(object))?).await;
            }
            Self::StoreOutage => {
                let store = Side::One(cluster.store(dice.within(0..cluster.shape.regions as u64) as usize));
                cluster.cut_both_ways(store, Side::Everything, kind, time);
            }
            Self::StoreStorm => {
                let latency_ms = dice.pick(&[1..30, 50..400, 500..2500]);
                cluster.set_weather(&Weather { latency_ms, mishaps: dice.pick(&[0, 20, 80]) });
                sim.sleep(time).await;
                cluster.set_weather(&cluster.shape.weather);
            }
            Self::Trap => {
                use Step::*;
                let step =
                    dice.pick(&[Seal, Segment, Claim, CoordinatorEntry, WriteState, ReadState, List, Delete]);
                set_trap(
                    &cluster,
                    dice,
                    true,
                    step,
                    dice.pick(&[Sting::Kill, Sting::Pause(time), Sting::Stall(time)]),
                );
            }
            Self::AddNode if cluster.nodes().len() < 6 => {
                cluster.start_node(dice.within(100..1_000_000) as usize)
            }
            Self::AddNode => {}
            Self::BadDisk => {
                cluster.on(owner?, async |member| member.set_defect(Defect::BadDisk, true)).await;
                sim.sleep(time).await;
                cluster.on(owner?, async |member| member.set_defect(Defect::BadDisk, false)).await;
            }
            Self::Lag => {
                cluster.set_lag(victim?, dice.millis(100..2500));
                sim.sleep(time).await;
                cluster.set_lag(victim?, Duration::ZERO);
            }
            Self::Lie => {
                let lie = dice.pick(&[
                    Lie::NotFound(dice.pick(&[50, 300, 1000])),
                    Lie::BlankListings,
                    Lie::LateListings(dice.millis(100..10_000)),
                    Lie::IgnoresConditions,
                ]);
                tracing::info!(?lie, "the store lies");
                cluster.stores.iter().for_each(|store| store.lies.lock().tell(lie, sim.now() + time));
                // Stray 404s excuse nothing. Only a store that hides every file can pass for a damaged one.
                if lie == Lie::NotFound(1000) {
                    // An heir that could not read its estate waits up to 10 s before it tries again.
                    cluster.history.excuse_damage_until(sim.now() + time + LONGEST);
                }
                match dice.within(0..4) {
                    0 => sim.kill(owner?),
                    1 => sim.kill(leader?),
                    2 => cut_off(owner?, &[Side::Nodes, Side::Coordinators]),
                    _ => {}
                }
            }
            Self::Swap => {
                let region = dice.within(0..cluster.shape.regions as u64) as usize;
                let (stand_in, time) =
                    (dice.pick(&[StandIn::Empty, StandIn::Foreign]), time.max(SHORTEST_SWAP));
                let (blow, blow_after) = (dice.within(0..5), dice.pick(&[Duration::ZERO, time / 2, time]));
                let strike = async {
                    sim.sleep(blow_after).await;
                    match blow {
                        0 => sim.kill(owner?),
                        1 => sim.kill(leader?),
                        2 => sim.pause(victim?, dice.within(0..40), time - blow_after),
                        _ => {}
                    }
                    Some(())
                };
                futures::join!(cluster.swap_store(region, stand_in, time), strike);
            }
            Self::Scribes => crate::scribes::strike(&cluster, dice, owner?, time).await?,
            Self::WallClock => {
                cluster.skew_wall_clock(victim?, dice.pick(&[-3_600_000, 3_600_000]));
                sim.sleep(time).await;
                cluster.skew_wall_clock(victim?, 0);
            }
        }
        Some(())
    }
}

/// Kills a process a few steps from now, so that it dies in the middle of something. Half take their machines along.
async fn crash(cluster: &Arc<Cluster>, dice: &Dice, process: ProcessId) {
    let sim = &cluster.sim;
    sim.pause(process, dice.within(0..40), LONGEST);
    sim.sleep(Duration::from_millis(300)).await;
    if dice.per_mille(500) { cluster.crash(process) } else { sim.kill(process) }
}

pub(crate) fn set_trap(cluster: &Cluster, dice: &Dice, wanted: bool, step: Step, sting: Sting) {
    let to_pass = if step == Step::Seal && dice.per_mille(700) { 0 } else { dice.within(0..4) };
    dice.pick(&cluster.stores).traps.lock().set.extend(wanted.then_some((step, to_pass, sting)));
}

/// Strikes again and again until `until`, and restarts what has died now and then.
pub async fn torment(cluster: &Arc<Cluster>, kinds: &[Fault], until: Duration) -> u64 {
    let sim = &cluster.sim;
    let longest_gap = sim.dice.pick(&[2000, 6000, 12_000]);
    let has_scribes =
        cluster.shape.storage.scribes_from <= cluster.shape.nodes || cluster.shape.has_followers;
    let mut count = 0;
    while sim.now() < until {
        let is_aimed = has_scribes && sim.dice.per_mille(500);
        let fault = if is_aimed { Fault::Scribes } else { sim.dice.pick(kinds) };
        let (struck, dice) = (cluster.clone(), sim.dice.fork());
        sim.spawn(WORLD, async move { _ = fault.strike(struck, &dice).await });
        count += 1;
        sim.sleep(sim.dice.millis(0..longest_gap)).await;
        if sim.dice.per_mille(600) {
            cluster.fill_seats();
            sim.sleep(sim.dice.millis(0..longest_gap / 2)).await;
        }
    }
    count
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Clients, Sim, seeded::draw_shape};

    /// Gives the number of faults, the time that they took, and where they left the plot's dice.
    async fn plot(sim: Sim, has_more_requests: bool) -> (u64, Duration, u64) {
        let cluster = Cluster::start(sim.clone(), draw_shape(&sim)).await;
        Clients::start(&cluster, 8, 500);
        if has_more_requests {
            cluster.add_tenant(1).await;
            Clients::start(&cluster, 8, 0);
        }
        let began = sim.now();
        let faults = torment(&cluster, &Fault::ALL, began + LONGEST).await;
        (faults, sim.now() - began, sim.dice.next())
    }

    #[test]
    fn more_requests_leave_a_seed_its_faults() {
        for seed in 0..16 {
            let [plain, busier] = [false, true].map(|more| Sim::run(seed, |sim| plot(sim, more)).unwrap());
            assert_eq!(plain, busier, "seed {seed}");
        }
    }
}
