//! Moves that leave stragglers, with and without blows at both ends. Chance seldom aims at the seconds for which one runs.

use std::{sync::Arc, time::Duration};

use crate::{Cluster, CutKind, ProcessId, Side, dice::Dice, executor::WORLD};

/// Long enough for a failover.
const FAULT: Duration = Duration::from_secs(12);

/// A straggler's node, and its shard's owner.
#[derive(Clone, Copy, Debug)]
struct Pair {
    old: ProcessId,
    heir: ProcessId,
}

#[derive(Clone, Copy, Debug)]
enum Blow {
    SecondMove,
    DropUnheard,
    Replace,
    Kill,
    Pause,
    CutApart,
    CutFromStore,
    CutFromLeader,
}

/// Adds nodes until the map names an heir for a straggler.
async fn move_some(cluster: &Arc<Cluster>) -> (Pair, usize) {
    let find = |object| {
        let old = cluster.nodes().into_iter().find(|node| cluster.host(*node).straggler(object).is_some())?;
        Some((Pair { old, heir: cluster.owners(object).into_iter().find(|heir| *heir != old)? }, object))
    };
    let found = async || {
        loop {
            match (0..cluster.shape.objects).find_map(find) {
                Some(found) => return found,
                None => cluster.sim.sleep(Duration::from_millis(2)).await,
            }
        }
    };
    for seat in 100..110 {
        cluster.start_node(seat);
        if let Some(found) = cluster.sim.timeout(FAULT, found()).await {
            return found;
        }
    }
    panic!("no move left a straggler")
}

fn drain(cluster: &Arc<Cluster>, node: ProcessId) {
    let draining = cluster.clone();
    cluster.sim.spawn(WORLD, async move { draining.terminate(node).await });
}

async fn drop_stragglers(cluster: &Cluster, Pair { old, heir }: Pair) -> Option<()> {
    let (node, _) = cluster.member(old).incarnation()?;
    cluster.on(heir, async move |member| member.incarnation().map(|it| it.1.drop_stragglers(node))).await?
}

/// Drains an owner every few seconds, whether or not the last has left.
pub async fn keep_moving(cluster: Arc<Cluster>, dice: Dice, until: Duration) {
    while cluster.sim.now() < until {
        cluster.fill_seats();
        let object = dice.within(0..cluster.shape.objects as u64) as usize;
        dice.any(&cluster.owners(object)).into_iter().for_each(|owner| drain(&cluster, owner));
        cluster.sim.sleep(dice.millis(300..4000)).await;
    }
}

/// The heir drains at once, so that shards move on, or back, while their stragglers run.
pub async fn twice(cluster: &Arc<Cluster>) {
    let (Pair { heir, .. }, _) = move_some(cluster).await;
    cluster.sim.sleep(cluster.sim.dice.millis(0..300)).await;
    cluster.terminate(heir).await;
}

pub async fn heir_dies(cluster: &Arc<Cluster>) {
    let (Pair { heir, .. }, _) = move_some(cluster).await;
    cluster.sim.sleep(cluster.sim.dice.millis(cluster.sim.dice.pick(&[0..100, 0..3000]))).await;
    cluster.sim.kill(heir);
}

/// The heir takes the objects back and changes them, and dies before it has heard from them.
pub async fn drop_and_die(cluster: &Arc<Cluster>) {
    let (pair @ Pair { old, heir }, _) = move_some(cluster).await;
    cluster.cut_both_ways(Side::One(old), Side::One(heir), CutKind::Drop, FAULT);
    cluster.sim.sleep(cluster.sim.dice.millis(50..200)).await;
    drop_stragglers(cluster, pair).await;
    cluster.sim.sleep(cluster.sim.dice.millis(100..300)).await;
    cluster.sim.kill(heir);
}

/// What the old owner's own objects tell its stragglers from then on is never saved.
pub async fn without_store(cluster: &Arc<Cluster>) {
    let (Pair { old, .. }, _) = move_some(cluster).await;
    cluster.sim.sleep(cluster.sim.dice.millis(0..300)).await;
    cluster.cut_both_ways(Side::One(old), Side::Stores, CutKind::Drop, FAULT);
}

pub async fn under_blows(cluster: &Arc<Cluster>) {
    use Blow::*;
    let (sim, dice) = (&cluster.sim, &cluster.sim.dice);
    let (pair @ Pair { old, heir }, object) = move_some(cluster).await;
    for _ in 0..dice.within(1..4) {
        sim.sleep(dice.millis(dice.pick(&[0..50, 0..300, 0..1500]))).await;
        let blow = dice.pick(&[
            SecondMove,
            DropUnheard,
            Replace,
            Kill,
            Pause,
            CutApart,
            CutFromStore,
            CutFromLeader,
        ]);
        let (victim, other) = dice.pick(&[(old, heir), (heir, old)]);
        let (kind, time) =
            (dice.pick(&[CutKind::Hold, CutKind::Drop, CutKind::Refuse]), dice.pick(&[FAULT / 10, FAULT]));
        tracing::info!(?blow, ?pair, ?victim, ?kind, ?time, "FAULT");
        match blow {
            SecondMove => drain(cluster, heir),
            DropUnheard => {
                cluster.cut(Side::One(heir), Side::One(old), CutKind::Hold, dice.millis(0..600));
                drop_stragglers(cluster, pair).await;
            }
            Replace => sim.spawn(heir, cluster.host(heir).ask_back(object)),
            Kill => sim.kill(victim),
            Pause => sim.pause(victim, dice.within(0..40), time),
            CutApart => cluster.cut(Side::One(victim), Side::One(other), kind, time),
            CutFromStore => cluster.cut_both_ways(Side::One(victim), Side::Stores, kind, time),
            CutFromLeader => cluster.cut_both_ways(Side::One(victim), Side::Coordinators, kind, time),
        }
    }
}
