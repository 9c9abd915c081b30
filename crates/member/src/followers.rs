//! Which nodes an owner asks to follow it, and this node's part as a follower.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use leasehold_control::{Node, Standing, state::Map};
use leasehold_model::{Address, Incarnation};
use leasehold_storage::Follower;

use super::{Shared, scribes::neighbours};

/// Three, and those that stand in for them.
const CANDIDATES: usize = 6;

/// The next nodes after the owner, in a ring, so that each follows about three. Those on machines of their own come first.
pub(super) fn followers_for(map: &Map, owner: &Node) -> Vec<(Incarnation, Address)> {
    let is_willing = |node: &&Arc<Node>| {
        node.follows && node.standing == Standing::Serving && node.address != owner.address
    };
    let mut nodes = Vec::from_iter(neighbours(map, owner).filter(is_willing));
    nodes.sort_by_key(|node| (node.incarnation < owner.incarnation, node.incarnation));
    let mut hosts = BTreeSet::from([host(&owner.address)]);
    let (apart, together): (Vec<_>, Vec<_>) =
        nodes.into_iter().partition(|it| hosts.insert(host(&it.address)));
    let candidates = apart.into_iter().chain(together).take(CANDIDATES);
    candidates.map(|node| (node.incarnation, node.address.clone())).collect()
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
