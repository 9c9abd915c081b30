//! Lets shards serve on until their heirs have started the processes that they will need.
//!
//! How long that takes depends on the heir's cores and load, and on where the code is. Calls that
//! came sooner would only wait there.

use std::{collections::BTreeSet, time::Duration};

use axum::{
    Json, Router,
    extract::State,
    http::{Request, header::CONTENT_TYPE},
    routing::post,
};
use futures::future::join_all;
use leasehold_member::Heirs;
use leasehold_model::GroupId;
use leasehold_objects::Objects;
use leasehold_peer::Peers;
use tokio::time::timeout;

const PATH: &str = "/heir/warm";
/// The leader expects a release within 4 s of its recall.
const PATIENCE: Duration = Duration::from_secs(3);

/// An heir that can't be asked only starts cold.
pub async fn until_warm(heirs: Heirs, peers: &Peers) {
    let ask = async |(heir, groups)| {
        let groups = serde_json::to_vec(&groups).expect("it is plain data");
        let question = Request::post(PATH).header(CONTENT_TYPE, "application/json").body(groups.into());
        _ = peers.request(&heir, question.expect("the path is valid")).await;
    };
    _ = timeout(PATIENCE, join_all(heirs.into_iter().map(ask))).await;
}

pub fn peer_router(objects: Objects) -> Router {
    let warm = async |State(objects): State<Objects>, Json(groups): Json<BTreeSet<GroupId>>| {
        objects.warm(&groups).await;
    };
    Router::new().route(PATH, post(warm)).with_state(objects)
}
