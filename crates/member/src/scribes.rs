//! Which nodes are scribes. Every node works that out from the map and the leader's list of those that lag, and so
//! picks as its neighbours do. If they differ for a while, that costs only puts.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use leasehold_control::{
    Node, Standing,
    state::Map,
    wire::{Inquiry, ScribeReport},
};
use leasehold_model::{Address, Format, Incarnation, Transport, record::Record};
use leasehold_storage::Storage;

use super::{Shared, followers::followers_for};

/// The most owners that share a pair of scribes. A pair costs 200 puts a second, which one more node
/// than this spreads over 32 each.
const OWNERS_PER_PAIR: usize = 64;
/// A pair, and those that stand in for it.
const CANDIDATES: usize = 5;

/// The nodes that may hold each other's commits: they are near, write to one bucket, and are in
/// the same jurisdictions.
pub(super) fn neighbours<'a>(map: &'a Map, of: &'a Node) -> impl Iterator<Item = &'a Arc<Node>> {
    let areas = |node: &'a Node| BTreeSet::from_iter(&node.jurisdictions);
    map.nodes.values().filter(move |node| {
        node.region == of.region && node.log_bucket == of.log_bucket && areas(node) == areas(of)
    })
}

fn scribes_for(
    map: &Map,
    owner: &Node,
    fewest_nodes: usize,
    lagging: &[Incarnation],
) -> Vec<(Incarnation, Address)> {
    let mut nodes = Vec::from_iter(neighbours(map, owner));
    if nodes.len() < fewest_nodes {
        return Vec::new();
    }
    let pairs = nodes.len().div_ceil(OWNERS_PER_PAIR);
    let pair = (u64::from_le_bytes(owner.incarnation.0) % pairs as u64) as usize;
    nodes.retain(|node| node.standing == Standing::Serving);
    // Among equals, placement gives shards to the first, so these are the likeliest to be idle.
    nodes.reverse();
    let turns = nodes.iter().skip(2 * pair).take(2).chain(nodes.iter().skip(2 * pairs));
    let mut turns = Vec::from_iter(turns);
    turns.sort_by_key(|node| lagging.contains(&node.incarnation));
    turns.iter().take(CANDIDATES).map(|node| (node.incarnation, node.address.clone())).collect()
}

/// Passes each map on to the storage.
pub(super) async fn run(shared: Arc<Shared>, transport: Arc<dyn Transport>) {
    let fewest_nodes = shared.config.storage.scribes_from;
    let (mut views, mut lagging) = (shared.view.subscribe(), shared.lagging_peers.subscribe());
    loop {
        tokio::select! {
            biased;
            _ = views.changed() => {}
            _ = lagging.changed() => {}
        }
        let (view, lagging) = (views.borrow_and_update().clone(), lagging.borrow_and_update().clone());
        let (map, Some((node, storage))) = (&view.map, view.local.clone()) else { continue };
        let me = &map.nodes[&node];
        storage.allow_format(map.format());
        if shared.config.follows && map.format() >= Format::V0_6 {
            storage.advise_followers(followers_for(map, me));
        }
        if map.format() >= Format::V0_3 {
            let nodes = map.nodes.keys().copied().collect();
            storage.advise(transport.clone(), scribes_for(map, me, fewest_nodes, &lagging), nodes);
        }
        let wants_scribes = neighbours(map, me).count() >= fewest_nodes;
        let in_use = Vec::new();
        *shared.advised.lock() = Some(ScribeReport { node, version: map.version, wants_scribes, in_use });
    }
}

impl Shared {
    /// Answers the messages that have to do with scribes, and no others. An empty answer is a refusal.
    pub(super) async fn answer_for_scribes(&self, message: &Bytes) -> Option<Bytes> {
        let is_inquiry = message.starts_with(&Inquiry::MAGIC);
        if !is_inquiry && !Storage::is_for_scribe(message) {
            return None;
        }
        let Some((node, storage)) = self.view.borrow().local.clone() else { return Some(Bytes::new()) };
        let answer = if is_inquiry {
            // Read in this order, the list is no older than the version.
            let advised = self.advised.lock().clone().filter(|advised| advised.node == node);
            advised.map(|advised| ScribeReport { in_use: storage.scribes_in_use(), ..advised }.encode())
        } else {
            storage.act_as_scribe(message.clone()).await
        };
        Some(answer.unwrap_or_default())
    }
}
