//! Lets shards serve on until their heirs have started the processes that they will need.
//!
//! How long that takes depends on the heir's cores and load, and on where the code is. Calls that
//! came sooner would only wait there.
//!
//! A crowd's group may go to dozens of heirs. Were each to start all of its functions, their cores would be full just as the
//! crowd came. So an heir of a small part starts only the classes that are in use there, and the others when they are called.

use std::{cmp::Reverse, collections::BTreeSet, time::Duration};

use axum::{
    Json, Router,
    extract::State,
    http::{Request, StatusCode, header::CONTENT_TYPE},
    routing::post,
};
use futures::{FutureExt, future::join_all};
use leasehold_member::{Heirs, MOST_OF_A_GROUP};
use leasehold_model::{Address, GroupId, NamespaceId, ShardId};
use leasehold_objects::Objects;
use leasehold_peer::Peers;
use serde::Serialize;
use tokio::time::timeout;

const GROUPS: &str = "/heir/warm";
/// A node of 0.5.0 doesn't have it.
const CLASSES: &str = "/heir/warm-classes";
/// The leader expects a release within 4 s of its recall.
const PATIENCE: Duration = Duration::from_secs(3);

/// The heirs are asked even if this is not awaited. One that can't be asked only starts cold.
pub fn until_warm(heirs: Heirs, objects: &Objects, peers: &Peers) -> impl Future<Output = ()> + use<> {
    let (open, peers) = (objects.open_by_class(), peers.clone());
    let asking = async move {
        let (open, peers) = (&open, &peers);
        let asks = heirs.iter().map(|(heir, shares)| async move {
            let (mut groups, mut classes) = (BTreeSet::new(), Vec::new());
            for (group, shards) in shares {
                match shards.len() as u32 >= MOST_OF_A_GROUP {
                    true => _ = groups.insert(*group),
                    false => classes.extend(busy(open.get(group).into_iter().flatten(), shards)),
                }
            }
            if !classes.is_empty() && ask(peers, heir, CLASSES, &classes).await == Some(StatusCode::NOT_FOUND)
            {
                groups.extend(shares.keys());
            }
            if !groups.is_empty() {
                ask(peers, heir, GROUPS, &groups).await;
            }
        });
        _ = timeout(PATIENCE, join_all(asks)).await;
    };
    tokio::spawn(asking).map(drop)
}

/// The classes that have an open object in these shards, the most numerous first. That one always counts, since its new objects are coming.
fn busy<'a, Class: Copy + 'a>(
    open: impl Iterator<Item = (&'a Class, &'a Vec<ShardId>)>,
    shards: &[ShardId],
) -> Vec<Class> {
    let (mut open, shards) = (Vec::from_iter(open), BTreeSet::from_iter(shards));
    open.sort_by_key(|(_, objects)| Reverse(objects.len()));
    let is_used = |objects: &[ShardId]| objects.iter().any(|shard| shards.contains(shard));
    let used = open.iter().enumerate().filter(|(rank, (_, objects))| *rank == 0 || is_used(objects));
    used.map(|(_, (class, _))| **class).collect()
}

async fn ask(peers: &Peers, heir: &Address, path: &str, wanted: &impl Serialize) -> Option<StatusCode> {
    let wanted = serde_json::to_vec(wanted).expect("it is plain data");
    let question = Request::post(path).header(CONTENT_TYPE, "application/json").body(wanted.into());
    Some(peers.request(heir, question.expect("the path is valid")).await.ok()?.status())
}

pub fn peer_router(objects: Objects) -> Router {
    let groups = async |State(objects): State<Objects>, Json(groups): Json<BTreeSet<GroupId>>| {
        objects.warm(&groups).await;
    };
    let classes = async |State(objects): State<Objects>, Json(classes): Json<Vec<NamespaceId>>| {
        objects.warm_classes(&classes).await;
    };
    Router::new().route(GROUPS, post(groups)).route(CLASSES, post(classes)).with_state(objects)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn an_heir_starts_the_busiest_class_and_those_whose_objects_it_gets() {
        let shards = |numbers: &[u32]| Vec::from_iter(numbers.iter().copied().map(ShardId));
        let open = BTreeMap::from([('a', shards(&[1])), ('b', shards(&[2, 3, 3])), ('c', shards(&[1, 4]))]);
        let started = |numbers| String::from_iter(busy(open.iter(), &shards(numbers)));
        assert_eq!([started(&[9]), started(&[4, 5]), started(&[1])], ["b", "bc", "bca"]);
        assert!(busy(open.iter().take(0), &shards(&[1])).is_empty());
    }
}
