//! The other nodes whose clocks the services' is compared with.

use axum::body::{Body, to_bytes};
use futures::FutureExt;
use http::Request;
use leasehold_model::Address;
use leasehold_native::NativeNode;
use leasehold_peer::Peers;

const ASKED: usize = 5;
const ANSWER_BYTES: usize = 32;

pub(crate) fn compare_with_other_nodes(node: &NativeNode) {
    let asker = node.clone();
    node.env.compare_with_peers(move || {
        let NativeNode { env, member, peers, .. } = asker.clone();
        async move {
            member.ready().await;
            let mut others = member.nodes();
            others.retain(|other| other.address != *member.address());
            // Neighbours in the list may share a machine.
            others.sort_by_cached_key(|_| env.random());
            others.iter().take(ASKED).map(|other| ask(peers.clone(), other.address.clone()).boxed()).collect()
        }
    });
}

/// The check-up's route, which every release has.
async fn ask(peers: Peers, node: Address) -> Option<u64> {
    let request = Request::get("/console/clock").body(Body::empty()).expect("a plain request");
    let answer = peers.request(&node, request).await.ok().filter(|answer| answer.status().is_success())?;
    serde_json::from_slice(&to_bytes(answer.into_body(), ANSWER_BYTES).await.ok()?).ok()
}
