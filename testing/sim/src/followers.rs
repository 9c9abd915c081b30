//! Faults that are aimed at an owner's followers and their disks. No other run has followers.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;

use crate::{
    Clients, Cluster, CutKind, ProcessId, Side,
    dice::{Dice, Stream},
    disk::{Image, SimDisk},
    host::Call,
};

const FAULT: Duration = Duration::from_secs(15);
/// With a fault's time before it, long enough for a settler to give up and bar the shards.
const UNTIL_BARRED: Duration = Duration::from_secs(70);

/// Each seat's disk.
#[derive(Default)]
pub struct Journals {
    images: BTreeMap<usize, Arc<Mutex<Image>>>,
    /// This seat's node always starts on an empty disk, or on the one that it last started on.
    pub forgetful: Option<(usize, Image)>,
    /// How many nodes in a thousand start with followers turned off.
    pub turned_off: u64,
}

impl Cluster {
    /// The disk for a node that starts, and whether it follows.
    pub(crate) fn mount(&self, seat: usize, process: ProcessId) -> (Arc<SimDisk>, bool) {
        let (journals, dice) = (&mut *self.journals.lock(), self.sim.stream(Stream::Disk(process)));
        let image = journals.images.entry(seat).or_default().clone();
        if let Some((_, earlier)) = journals.forgetful.as_mut().filter(|(forgetful, _)| *forgetful == seat) {
            std::mem::swap(earlier, &mut image.lock());
            image.lock().retain(|_, _| dice.per_mille(500));
        }
        let follows = !dice.per_mille(journals.turned_off);
        (SimDisk { sim: self.sim.clone(), dice, image, mishaps: self.shape.weather.mishaps }.into(), follows)
    }

    /// The seats whose disks may be waited for.
    pub(crate) fn seats_with_journals(&self) -> Vec<usize> {
        let images = &self.journals.lock().images;
        images.iter().filter(|(_, image)| !image.lock().is_empty()).map(|(seat, _)| *seat).collect()
    }

    pub fn disk_of(&self, node: ProcessId) -> Arc<Mutex<Image>> {
        self.journals.lock().images[&self.seat_of(node)].clone()
    }

    /// Waits until the object's owner has as many followers as it can.
    pub async fn followed_owner(&self) -> (ProcessId, Vec<ProcessId>) {
        let found = async {
            loop {
                let owner = self.owners(0).first().map(|owner| (*owner, self.scribes_of(*owner)));
                self.sim.sleep(Duration::from_millis(500)).await;
                if let Some(found) = owner.filter(|(_, them)| them.len() == (self.nodes().len() - 1).min(3)) {
                    return found;
                }
            }
        };
        self.sim.timeout(FAULT, found).await.expect("the owner has no followers")
    }

    fn restart(self: &Arc<Self>, node: ProcessId) {
        self.start_node(self.seat_of(node));
    }
}

async fn draw(cluster: &Cluster, dice: &Dice) -> (ProcessId, Vec<ProcessId>) {
    let (owner, mut followers) = cluster.followed_owner().await;
    let first = dice.within(0..followers.len() as u64) as usize;
    followers.rotate_left(first);
    cluster.sim.sleep(dice.millis(0..1000)).await;
    (owner, followers)
}

/// Calls that wait all that time would be most of the run's steps.
async fn wait_until_barred(cluster: &Cluster, clients: &Clients) {
    cluster.sim.sleep(FAULT).await;
    clients.rest(UNTIL_BARRED - Duration::from_secs(1));
    cluster.sim.sleep(UNTIL_BARRED).await;
}

fn cut_apart(cluster: &Cluster, owner: ProcessId, follower: ProcessId) {
    cluster.cut_both_ways(Side::One(owner), Side::One(follower), CutKind::Drop, FAULT);
}

/// Every process loses power, and the nodes come back one by one, some after their owners' shards are barred.
pub async fn lose_power(cluster: &Arc<Cluster>, clients: &Clients) {
    let (sim, dice) = (&cluster.sim, &cluster.sim.dice);
    let (owner, _) = draw(cluster, dice).await;
    cluster.call(owner, 0, Call::Append(u64::MAX)).await;
    let mut nodes = cluster.nodes();
    nodes.iter().chain(&cluster.coordinators()).for_each(|process| sim.kill(*process));
    cluster.history.excuse_damage_until(Duration::MAX);
    cluster.start_coordinator(0);
    while !nodes.is_empty() {
        cluster.restart(nodes.swap_remove(dice.within(0..nodes.len() as u64) as usize));
        match dice.per_mille(150) {
            true => wait_until_barred(cluster, clients).await,
            false => sim.sleep(dice.pick(&[Duration::ZERO, Duration::ZERO, FAULT / 5, FAULT])).await,
        }
    }
}

/// Some followers miss an owner's last batches. It dies, and one that has them is slow to return.
pub async fn lose_the_best_copy(cluster: &Arc<Cluster>) {
    let (sim, dice) = (&cluster.sim, &cluster.sim.dice);
    let (owner, followers) = draw(cluster, dice).await;
    let (behind, ahead) = followers.split_at(dice.within(1..followers.len() as u64) as usize);
    behind.iter().for_each(|follower| cut_apart(cluster, owner, *follower));
    sim.sleep(dice.millis(20..400)).await;
    let down = &ahead[..dice.within(0..ahead.len() as u64 + 1) as usize];
    down.iter().chain([&owner]).for_each(|node| sim.kill(*node));
    sim.sleep(FAULT).await;
    cluster.fill_seats();
}

/// An owner dies, and all its followers come back with disks that are old, empty or damaged. Later the true ones return.
pub async fn spoil_disks(cluster: &Arc<Cluster>, clients: &Clients) {
    let (sim, dice) = (&cluster.sim, &cluster.sim.dice);
    let (owner, followers) = draw(cluster, dice).await;
    let disks = Vec::from_iter(followers.iter().map(|follower| cluster.disk_of(*follower)));
    let copy = || Vec::from_iter(disks.iter().map(|disk| disk.lock().clone()));
    let is_quiet = dice.per_mille(400);
    if is_quiet {
        clients.rest(Duration::from_secs(5));
        sim.sleep(Duration::from_millis(1500)).await;
    }
    let old = copy();
    sim.sleep(dice.millis(2500..if is_quiet { 3000 } else { 4000 })).await;
    cluster.call(owner, 0, Call::Append(u64::MAX)).await;
    followers.iter().chain([&owner]).for_each(|node| sim.kill(*node));
    let true_ones = copy();
    let spoiling = dice.within(0..3);
    for (disk, old) in disks.iter().zip(old) {
        let image = &mut *disk.lock();
        match if dice.per_mille(800) { spoiling } else { dice.within(0..3) } {
            0 => *image = old,
            1 => image.clear(),
            // Some entries before the last, since damage to that can't be told from a torn write.
            _ => image.values_mut().for_each(|file| {
                let length = file.len();
                file[length.saturating_sub(6000)..length.saturating_sub(3000)].fill(0);
            }),
        }
    }
    cluster.history.excuse_damage_until(Duration::MAX);
    cluster.fill_seats();
    wait_until_barred(cluster, clients).await;
    for (seat, image) in (1000..).zip(true_ones) {
        cluster.journals.lock().images.insert(seat, Arc::new(image.into()));
        cluster.start_node(seat);
    }
}

/// One follower misses an owner's last batches, another's disk goes back to just before them, and the third is late.
pub async fn turn_a_disk_back_a_moment(cluster: &Arc<Cluster>) {
    let (sim, dice) = (&cluster.sim, &cluster.sim.dice);
    let (owner, followers) = draw(cluster, dice).await;
    let [behind, turned_back, late] = followers[..] else { panic!("it has three followers") };
    let old = cluster.disk_of(turned_back).lock().clone();
    cut_apart(cluster, owner, behind);
    sim.sleep(dice.millis(50..400)).await;
    [owner, turned_back, late].into_iter().for_each(|node| sim.kill(node));
    *cluster.disk_of(turned_back).lock() = old;
    cluster.restart(turned_back);
    sim.sleep(dice.millis(6000..8000)).await;
    cluster.fill_seats();
}

/// An owner loses all but its followers, the store last, and writes on.
pub async fn leave_only_followers(cluster: &Arc<Cluster>) {
    let (sim, dice) = (&cluster.sim, &cluster.sim.dice);
    let (owner, followers) = draw(cluster, dice).await;
    let others = cluster.nodes().into_iter().filter(|node| *node != owner && !followers.contains(node));
    others.for_each(|node| cut_apart(cluster, owner, node));
    cluster.cut_both_ways(Side::One(owner), Side::Coordinators, CutKind::Drop, FAULT);
    sim.sleep(dice.millis(2000..4000)).await;
    cluster.cut_both_ways(Side::One(owner), Side::Stores, CutKind::Drop, FAULT);
}
