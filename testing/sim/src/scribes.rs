//! Faults that are aimed at an owner and its scribes, and checks of what scribes leave in the bucket.

use std::{sync::Arc, time::Duration};

use leasehold_bucket::Store;
use leasehold_member::Member;
use leasehold_model::Incarnation;

use crate::{
    Cluster, CutKind, ProcessId, Side,
    dice::Dice,
    faults::set_trap,
    host::Call,
    store::{Step, Sting},
};

fn incarnation(member: &Member) -> Option<Incarnation> {
    Some(member.incarnation()?.0)
}

impl Cluster {
    /// The living nodes that an owner sends its batches to.
    pub fn scribes_of(&self, owner: ProcessId) -> Vec<ProcessId> {
        let named =
            self.member(owner).incarnation().map(|(_, storage)| storage.scribes()).unwrap_or_default();
        let is_named =
            |node: &ProcessId| incarnation(&self.member(*node)).is_some_and(|it| named.contains(&it));
        self.nodes().into_iter().filter(is_named).collect()
    }

    /// The keys of every shared log, with their sizes.
    pub async fn shared_files(&self) -> Vec<(String, u64)> {
        self.files("shared/").await
    }

    pub async fn files(&self, prefix: &str) -> Vec<(String, u64)> {
        let mut files = Vec::new();
        for store in &self.stores {
            let listed = store.files.list(prefix).await.unwrap_or_default();
            files.extend(listed.into_iter().map(|file| (file.key, file.size)));
        }
        files
    }

    /// The stores lose files that they had acknowledged.
    pub async fn lose(&self, keys: Vec<String>) {
        for store in &self.stores {
            store.files.delete(keys.clone()).await.expect("memory doesn't fail");
        }
    }
}

/// The windows that matter are a second wide and need several things to go wrong in turn, which
/// faults that are drawn one by one would seldom do.
pub async fn strike(cluster: &Cluster, dice: &Dice, owner: ProcessId, time: Duration) -> Option<()> {
    let (sim, it) = (&cluster.sim, Side::One(owner));
    for _ in 0..dice.within(0..4) {
        let scribe = dice.any(&cluster.scribes_of(owner))?;
        let (blow, kind) = (dice.within(0..9), dice.pick(&[CutKind::Hold, CutKind::Drop, CutKind::Refuse]));
        tracing::info!(blow, ?scribe, ?kind, "a blow to an owner's scribes");
        match blow {
            0 => sim.kill(scribe),
            1 => sim.pause(scribe, dice.within(0..20), time),
            2 | 3 => cluster.cut_both_ways(it, Side::One(scribe), kind, time),
            4 => cluster.cut_both_ways(Side::One(scribe), Side::Stores, kind, time),
            5 => cluster.cut_both_ways(it, Side::Stores, kind, time),
            6 => set_trap(cluster, dice, true, Step::Seal, Sting::Stall(dice.millis(100..12_000))),
            _ => {
                // Its sealer seals the logs that this owner uses too, just as it can't name new ones.
                let (scribes, mut others) = (cluster.scribes_of(owner), cluster.nodes());
                others.retain(|node| *node != owner && !scribes.contains(node));
                sim.kill(dice.any(&others)?);
                sim.sleep(dice.millis(2400..3400)).await;
                cluster.cut_both_ways(it, Side::Stores, CutKind::Drop, time);
            }
        }
        sim.sleep(dice.millis(dice.pick(&[0..50, 0..900, 0..900, 3200..4500]))).await;
    }
    match dice.within(0..5) {
        0 => cluster.scribes_of(owner).into_iter().chain([owner]).for_each(|node| sim.kill(node)),
        1 => cluster.cut_both_ways(it, Side::Coordinators, CutKind::Drop, time),
        2 => {}
        _ => sim.kill(owner),
    }
    Some(())
}

/// An owner dies, and some of the last shared slots are damaged or lost. Writes may be refused as lost,
/// but no answer may leave one out. Objects then stay barred, so this comes last.
pub async fn damage_last_slots(cluster: &Arc<Cluster>) -> Option<()> {
    let (sim, owner) = (&cluster.sim, *cluster.owners(0).first()?);
    sim.sleep(Duration::from_secs(2)).await;
    cluster.scribes_of(owner).first()?;
    for write in 1..5 {
        cluster.call(owner, 0, Call::Append(u64::MAX - write)).await?.ok()?;
    }
    sim.kill(owner);
    cluster.history.excuse_damage_until(Duration::MAX);
    // Time for the scribes to write once more, since nothing can show that a log's last put is lost.
    sim.sleep(Duration::from_secs(2)).await;
    for store in &cluster.stores {
        let files = store.files.list("shared/").await.ok()?;
        let logs = files
            .chunk_by(|a, b| a.key.rsplit_once('/').map(|it| it.0) == b.key.rsplit_once('/').map(|it| it.0));
        for (age, file) in logs.flat_map(|log| log.iter().rev().take(5).enumerate()) {
            match sim.dice.within(0..4) {
                0 => store.files.put(&file.key, "rubbish".into()).await.ok()?,
                1 if age > 0 => store.files.delete(vec![file.key.clone()]).await.ok()?,
                _ => {}
            }
        }
    }
    cluster.fill_seats();
    for _ in 0..4 {
        sim.sleep(Duration::from_secs(10)).await;
        cluster.call(*cluster.nodes().first()?, 0, Call::Read).await;
    }
    Some(())
}
