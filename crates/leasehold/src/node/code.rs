//! Passes functions' code between the nodes of a region, so that the bucket is read once for all.
//!
//! Every node ranks them alike for a version, and asks the first. That one keeps the version in its
//! cache, whether or not it runs it. If it doesn't answer, the bucket does, or else the next node in rank.

use std::time::Duration;

use axum::{
    Router,
    body::{Body, Bytes, to_bytes},
    extract::{Path, State},
    http::{Request, StatusCode},
    routing::get,
};
use leasehold_member::Member;
use leasehold_model::{Address, VersionId};
use leasehold_peer::{Peers, Shunned};
use leasehold_runtime::{Neighbours, Versions};
use tokio::time::timeout;
use xxhash_rust::xxh3::xxh3_64_with_seed;

const PATH: &str = "/code";
/// It includes the other node's read of the bucket.
const PATIENCE: Duration = Duration::from_millis(500);
/// How long a node that didn't answer is passed over.
const SHUNNED: Duration = Duration::from_secs(5);
const MAX_FILE_BYTES: usize = 256 << 20;

pub struct CodePeers {
    member: Member,
    peers: Peers,
    silent: Shunned,
}

impl CodePeers {
    pub fn new(member: Member, peers: Peers) -> Self {
        Self { member, peers, silent: Shunned::new(SHUNNED) }
    }

    fn of(&self, id: VersionId, turn: usize) -> Option<Address> {
        let seed = xxh3_64_with_seed(&id.0, 0);
        let mut nodes = self.member.nodes_in_region();
        nodes.retain(|node| turn > 0 || !self.silent.has(&node.address));
        let rank = turn.checked_rem(nodes.len())?;
        let (_, peer, _) =
            nodes.select_nth_unstable_by_key(rank, |node| xxh3_64_with_seed(node.address.0.as_bytes(), seed));
        (peer.address != *self.member.address()).then(|| peer.address.clone())
    }
}

#[async_trait::async_trait]
impl Neighbours for CodePeers {
    async fn file(&self, id: VersionId, turn: usize) -> Option<Bytes> {
        let peer = self.of(id, turn)?;
        let request = Request::get(format!("{PATH}/{id}")).body(Body::empty()).ok()?;
        let ask = async {
            let response = self.peers.request(&peer, request).await.ok()?;
            Some((response.status(), to_bytes(response.into_body(), MAX_FILE_BYTES).await.ok()?))
        };
        let Ok(Some((status, file))) = timeout(PATIENCE, ask).await else {
            self.silent.add(&peer);
            return None;
        };
        status.is_success().then_some(file)
    }
}

pub fn peer_router(versions: Versions) -> Router {
    let file = async |State(versions): State<Versions>, Path(id): Path<VersionId>| {
        versions.file(id).await.map_err(|_| StatusCode::SERVICE_UNAVAILABLE)
    };
    Router::new().route(&format!("{PATH}/{{id}}"), get(file)).with_state(versions)
}
