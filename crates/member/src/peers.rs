//! Knows which peers have stopped answering this node, for callers and for the leader.
//!
//! A node always pings the next few on a ring within its region, so that every node is watched and the
//! cost for each doesn't grow with the fleet. It pings any other while a call is waiting on it, and from
//! then until it answers. Calls that are answered promptly cost no message.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, atomic::AtomicU32},
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use leasehold_control::{
    state::Map,
    timing::{HEARTBEAT, LONG_POLL, RENEW_EVERY},
    watch::{until, update},
    wire::{Reply, Request},
};
use leasehold_model::{Address, Incarnation, Tick, record::Record};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::watch;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{Member, Shared};

const NEIGHBOURS: usize = 3;
/// The pings in a row that must go unanswered. Counting pings, not time, means that a node which was
/// itself paused blames nobody.
const MISSES: u32 = 3;
/// An answer that is late still shows that the peer is there.
const PING_LIMIT: Duration = LONG_POLL.saturating_mul(2);
/// More than a packet holds. A link with a wrong MTU passes small messages, and nothing that an owner needs.
const PING_BYTES: usize = 2048;
/// For how long after a ping was sent its answer shows that the peer is well: until the next is overdue.
const FRESH: Duration = RENEW_EVERY.saturating_add(HEARTBEAT);

#[derive(Default)]
pub(super) struct Peers {
    watched: Mutex<BTreeMap<Address, Watched>>,
    directory: Mutex<Directory>,
    pub silent: watch::Sender<BTreeSet<Address>>,
    /// For how many more rounds a node that had lost a cut, and serves again, expects to lose it anew.
    pub rounds_in_doubt: AtomicU32,
    /// An incarnation of this node that gives its lease up because of a cut.
    pub surrendering: Mutex<Option<Incarnation>>,
}

/// The live incarnations at each address, and the nodes that this was worked out from.
#[derive(Default)]
struct Directory {
    lives: BTreeMap<Address, Vec<Incarnation>>,
    of: Map,
}

#[derive(Default)]
struct Watched {
    is_neighbour: bool,
    /// Each call that waits on the peer holds a clone.
    waiters: Arc<()>,
    /// It has answered since it was last asked about.
    has_answered: bool,
    unanswered: u32,
    round_trip: Duration,
    /// The incarnations that the map has at its address.
    lives: Vec<Incarnation>,
    /// How many of the unanswered pings were sent before the last of those joined.
    excused: u32,
    /// It has missed enough pings since then.
    is_unreachable: bool,
    well_until: Tick,
    /// A peer that wakes from a pause answers the last ping promptly, and may pause again at once.
    doubted_until: Tick,
}

impl Peers {
    /// Pings a peer until it answers, and for as long as the result is kept.
    pub fn watch(&self, peer: &Address) -> Arc<()> {
        let mut watched = self.watched.lock();
        let peer = watched.entry(peer.clone()).or_default();
        peer.has_answered = false;
        peer.waiters.clone()
    }

    pub fn most_neighbours_are_silent(&self) -> bool {
        let watched = self.watched.lock();
        let neighbours = || watched.iter().filter(|(_, peer)| peer.is_neighbour);
        let silent = self.silent.borrow();
        2 * neighbours().filter(|(address, _)| silent.contains(address)).count() > neighbours().count()
    }

    /// The watched peers that have just answered that they are well.
    pub fn reached(&self, now: Tick) -> Vec<Incarnation> {
        let watched = self.watched.lock();
        // An answer doesn't say which of two at one address gave it.
        let well = watched.values().filter(|peer| now < peer.well_until && peer.lives.len() == 1);
        well.map(|peer| peer.lives[0]).collect()
    }

    fn unreachable(&self) -> Vec<Incarnation> {
        let watched = self.watched.lock();
        watched.values().filter(|peer| peer.is_unreachable).flat_map(|peer| peer.lives.clone()).collect()
    }

    fn directory(&self, map: &Map) -> MutexGuard<'_, Directory> {
        let mut directory = self.directory.lock();
        if !directory.of.nodes.ptr_eq(&map.nodes) {
            *directory = Directory { lives: BTreeMap::new(), of: map.clone() };
            map.live_nodes().for_each(|node| {
                directory.lives.entry(node.address.clone()).or_default().push(node.incarnation)
            });
        }
        directory
    }

    /// Returns the addresses that don't answer, and at which another incarnation has joined.
    fn note_lives(&self, map: &Map) -> Vec<Address> {
        let mut reborn = Vec::new();
        let directory = self.directory(map);
        for (address, peer) in self.watched.lock().iter_mut() {
            let lives = directory.lives.get(address).cloned().unwrap_or_default();
            if lives.iter().any(|life| !peer.lives.contains(life)) {
                peer.well_until = Tick::default();
                // The first is the ping of this round.
                if peer.unanswered > 1 {
                    (peer.excused, peer.is_unreachable) = (peer.unanswered - 1, false);
                    reborn.push(address.clone());
                }
            }
            peer.lives = lives;
        }
        reborn
    }

    /// Judges the last rounds, and returns the peers to ping in this one.
    fn next_round(&self, map: &Map, me: &Address, neighbours: &[&Address]) -> Vec<Address> {
        let (directory, mut watched) = (self.directory(map), self.watched.lock());
        neighbours.iter().for_each(|address| _ = watched.entry((*address).clone()).or_default());
        watched.retain(|address, peer| {
            peer.is_neighbour = neighbours.contains(&address);
            let is_in_doubt = || !peer.has_answered && directory.lives.contains_key(address);
            address != me && (peer.is_neighbour || Arc::strong_count(&peer.waiters) > 1 || is_in_doubt())
        });
        // Where every answer is slow, a peer that has only just been pinged is not silent.
        let mut round_trips =
            Vec::from_iter(watched.values().filter(|it| it.is_neighbour).map(|it| it.round_trip));
        round_trips.sort();
        let usual = round_trips.get(round_trips.len() / 2).copied().unwrap_or_default();
        let misses = MISSES + (2 * usual).div_duration_f32(RENEW_EVERY) as u32;

        let silent = watched.iter().filter(|(_, peer)| peer.unanswered >= misses);
        let silent = BTreeSet::from_iter(silent.map(|(address, _)| address.clone()));
        update(&self.silent, silent);
        for peer in watched.values_mut() {
            peer.is_unreachable = peer.unanswered - peer.excused >= misses;
            (peer.unanswered, peer.has_answered) = (peer.unanswered.saturating_add(1), false);
        }
        watched.keys().cloned().collect()
    }

    fn answered(&self, address: &Address, sent: Tick, now: Tick, is_well: bool) {
        if let Some(peer) = self.watched.lock().get_mut(address) {
            (peer.has_answered, peer.unanswered, peer.excused, peer.round_trip) = (true, 0, 0, now - sent);
            if now - sent > RENEW_EVERY {
                peer.doubted_until = now;
            }
            peer.well_until =
                if is_well && sent > peer.doubted_until { sent + FRESH } else { Tick::default() };
            self.silent.send_if_modified(|silent| silent.remove(address));
        }
    }
}

impl Member {
    /// False if a peer is known to have stopped answering this node. It sends nothing.
    pub fn is_answering(&self, peer: &Address) -> bool {
        !self.shared.peers.silent.borrow().contains(peer)
    }

    /// To be raced with a request to a peer. It ends about two seconds after the peer has stopped
    /// answering, however long the request may take. For a prompt request it costs one timer.
    pub async fn until_silent(&self, peer: &Address) {
        let Shared { env, peers, .. } = &*self.shared;
        env.sleep(HEARTBEAT).await;
        let _waiting = peers.watch(peer);
        until(&peers.silent, |silent| silent.contains(peer)).await;
    }
}

impl Shared {
    /// In a large fleet it tries a sample, which is its own and stays the same.
    pub(super) fn try_every_peer(&self) {
        let (map, seed) = (self.view.borrow().map.clone(), xxh3_64(self.config.address.0.as_bytes()));
        let one_in = if map.is_large() { map.nodes.len() / Map::SAMPLE } else { 1 };
        let tried = map
            .live_nodes()
            .filter(|node| xxh3_64_with_seed(&node.incarnation.0, seed).is_multiple_of(one_in as u64));
        tried.for_each(|node| drop(self.peers.watch(&node.address)));
    }
}

pub(super) async fn run(shared: Arc<Shared>) {
    let Shared { env, link, peers, config, .. } = &*shared;
    let ping = &Request::Ping.encode_padded(PING_BYTES);
    let mut pings = FuturesUnordered::new();
    // Between incarnations the node keeps its place on the ring.
    let mut place = None;
    loop {
        let view = shared.view.borrow().clone();
        place = view.local.as_ref().map(|(me, _)| *me).or(place);
        let ring = place.iter().flat_map(|me| view.map.nodes.range(*me..).chain(view.map.nodes.range(..*me)));
        let ring = ring.map(|(_, node)| node).filter(|node| {
            node.region == config.region
                && node.address != config.address
                && view.map.is_live(node.incarnation)
        });
        let neighbours = Vec::from_iter(ring.take(NEIGHBOURS).map(|node| &node.address));
        let round = peers.next_round(&view.map, &config.address, &neighbours);
        // A connection to a machine that has restarted is silent until TCP next sends something again.
        peers.note_lives(&view.map).iter().for_each(|peer| shared.transport.reconnect(peer));
        for peer in round {
            pings.push(async move {
                let sent = env.now();
                if let Ok(reply) = link.ask_at(&peer, ping.clone(), PING_LIMIT).await {
                    peers.answered(&peer, sent, env.now(), matches!(reply, Reply::Done));
                }
            });
        }
        // Once a round, since each change is a renewal.
        update(&shared.unreachable_peers, peers.unreachable());
        shared.count_round(&view);
        drop(view);
        let mut next = env.sleep(RENEW_EVERY);
        loop {
            tokio::select! {
                biased;
                Some(()) = pings.next() => {}
                () = &mut next => break,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use leasehold_control::{Node, Standing};

    use super::*;

    #[test]
    fn a_node_is_not_reported_for_the_pings_that_its_last_incarnation_missed() {
        let (peers, mut map, address) = (Peers::default(), Map::default(), Address::from("peer"));
        let mut join = |life| {
            let node = Node {
                incarnation: Incarnation([life; 8]),
                name: "peer".into(),
                address: address.clone(),
                region: String::new(),
                jurisdictions: Vec::new(),
                log_bucket: None,
                release: String::new(),
                reads: leasehold_model::Format::NEWEST,
                knows_scribes: true,
                follows: false,
                standing: Standing::Serving,
            };
            map.nodes.insert(node.incarnation, node.into());
            map.clone()
        };
        let round = |map: &Map| {
            peers.next_round(map, &"me".into(), &[&address]);
            (peers.note_lives(map).len(), peers.unreachable().len())
        };
        let (before, after) = (join(1), join(2));
        assert_eq!([&before; 4].map(round), [(0, 0), (0, 0), (0, 0), (0, 1)]);
        assert_eq!([&after; 4].map(round), [(1, 0), (0, 0), (0, 0), (0, 2)]);
    }
}
