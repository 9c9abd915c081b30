//! Which nodes an owner asks to follow it, and this node's part as a follower.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use leasehold_control::{Node, Standing, state::Map};
use leasehold_model::{Address, Incarnation};
use leasehold_storage::Follower;

use super::{Shared, scribes::neighbours};

/// Three, and those that stand in for them.
const CANDIDATES: usize = 6;

/// The next nodes after the owner, in a ring, so that each follows about three.
pub(super) fn followers_for(map: &Map, owner: &Node) -> Vec<(Incarnation, Address)> {
    let is_willing = |node: &&Arc<Node>| {
        node.follows && node.standing == Standing::Serving && node.address != owner.address
    };
    let willing = neighbours(map, owner).filter(is_willing);
    let mut ring = Vec::from_iter(willing.map(|node| (node.incarnation, node.address.clone())));
    ring.sort_by_key(|(node, _)| (*node < owner.incarnation, *node));
    spread_over_hosts(ring, &owner.address)
}

/// Other hosts take turns. The owner's own comes last and gives only one, since two there could confirm a write that
/// one machine then takes with it. A cluster on a single host has no such choice.
fn spread_over_hosts<T>(ring: Vec<(T, Address)>, owner: &Address) -> Vec<(T, Address)> {
    let (mut earlier, mut ranked) = (BTreeMap::<String, usize>::new(), Vec::new());
    let is_one_host = ring.iter().all(|(_, address)| host(address) == host(owner));
    for (node, address) in ring {
        let count = earlier.entry(host(&address).to_owned()).or_default();
        let is_beside = host(&address) == host(owner);
        if !is_beside || *count == 0 || is_one_host {
            ranked.push(((is_beside, *count), (node, address)));
        }
        *count += 1;
    }
    ranked.sort_by_key(|(rank, _)| *rank);
    ranked.into_iter().map(|(_, candidate)| candidate).take(CANDIDATES).collect()
}

fn host(address: &Address) -> &str {
    address.0.rsplit_once(':').map_or(&address.0, |(host, _)| host)
}

pub(super) async fn run(shared: Arc<Shared>, follower: Arc<Follower>) {
    let mut views = shared.view.subscribe();
    let tell_of_expiries = async {
        loop {
            let view = views.borrow_and_update().clone();
            let expired = view.map.nodes.values().filter(|node| node.standing == Standing::Expired);
            follower.note_expired(expired.map(|node| node.incarnation).collect());
            drop(views.changed().await);
        }
    };
    futures::join!(follower.run(), tell_of_expiries);
}

impl Shared {
    /// `None` is a refusal.
    pub(super) async fn answer_as_follower(&self, message: Bytes) -> Option<Bytes> {
        let present = self.view.borrow().local.as_ref()?.0;
        self.follower.as_ref().filter(|_| self.config.follows)?.follow(present, message).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_follower_at_most_shares_its_owners_host_unless_there_is_no_other() {
        let hosts = |ring: &str| {
            let ring =
                ring.char_indices().map(|(port, host)| (host, Address::from(&*format!("{host}:{port}"))));
            String::from_iter(
                spread_over_hosts(ring.collect(), &"a:99".into()).into_iter().map(|(host, _)| host),
            )
        };
        assert_eq!(["aabbb", "aab", "abbcc", "aaa"].map(hosts), ["bbba", "ba", "bcbca", "aaa"]);
    }
}
