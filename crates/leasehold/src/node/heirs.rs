//! Lets shards serve on until their heirs have started the processes that they will need.
//!
//! How long that takes depends on the heir's cores and load, and on where the code is. Calls that
//! came sooner would only wait there.
//!
//! A crowd's group may go to dozens of heirs. Were each to start all of its functions, their cores would be full just as the
//! crowd came. So an heir of a small part starts only the classes that are busy, and the others when they are called.

use std::{cmp::Reverse, collections::BTreeSet, time::Duration};

use axum::{
    Json, Router,
    extract::State,
    http::{Request, StatusCode, header::CONTENT_TYPE},
    routing::post,
};
use futures::{FutureExt, future::join_all};
use leasehold_member::{Heirs, MOST_OF_A_GROUP};
use leasehold_model::{Address, GroupId, NamespaceId};
use leasehold_objects::Objects;
use leasehold_peer::Peers;
use serde::Serialize;
use tokio::time::timeout;

const GROUPS: &str = "/heir/warm";
/// A node of 0.5.0 doesn't have it.
const CLASSES: &str = "/heir/warm-classes";
/// The leader expects a release within 4 s of its recall.
const PATIENCE: Duration = Duration::from_secs(3);
/// A class is busy if the heir's shards would have so many of its open objects.
const BUSY_OBJECTS: u32 = 2;

/// The heirs are asked even if this is not awaited. One that can't be asked only starts cold.
pub fn until_warm(heirs: Heirs, objects: &Objects, peers: &Peers) -> impl Future<Output = ()> + use<> {
    let (open, peers) = (objects.open_by_class(), peers.clone());
    let asking = async move {
        let (open, peers) = (&open, &peers);
        let asks = heirs.iter().map(|(heir, shares)| async move {
            let (mut groups, mut classes) = (BTreeSet::new(), Vec::new());
            for (group, shards) in shares {
                match *shards >= MOST_OF_A_GROUP {
                    true => _ = groups.insert(*group),
                    false => classes.extend(busy(open.get(group).into_iter().flatten(), *shards)),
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

/// Of a group's classes, with their open objects, for an heir of so many shards. The busiest is first, and always counts.
fn busy<'a, Class: Copy + 'a>(open: impl Iterator<Item = (&'a Class, &'a u32)>, shards: u32) -> Vec<Class> {
    let mut open = Vec::from_iter(open);
    open.sort_by_key(|(_, objects)| Reverse(**objects));
    let count = open.partition_point(|(_, objects)| **objects * shards >= BUSY_OBJECTS * GroupId::SHARDS);
    open.iter().take(count.max(1)).map(|(class, _)| **class).collect()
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
    fn the_smaller_an_heirs_part_the_fewer_classes_it_starts() {
        let open = BTreeMap::from([('a', 3), ('b', 100), ('c', 20)]);
        let started = [1, 6, 64, 127].map(|shards| String::from_iter(busy(open.iter(), shards)));
        assert_eq!(started, ["b", "b", "bc", "bc"]);
        assert!(busy(open.iter().take(0), 64).is_empty());
    }
}
