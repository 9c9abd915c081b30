//! Ends what outlasts a change to the catalog: the sockets that are open to replaced code, and its promised work.
//!
//! A new call checks its object's version, but a message on an open WebSocket checks nothing, and promised work may have its
//! object called back. So a change is confirmed only once neither can reach the old code.

use std::{collections::BTreeSet, time::Duration};

use axum::{
    Json, Router,
    body::{Body, Bytes, to_bytes},
    extract::{Path, State},
    http::Request,
    routing::post,
};
use futures::future::{OptionFuture, join_all};
use leasehold_control::state::StateVersion;
use leasehold_member::Member;
use leasehold_model::{Address, GroupId, TenantId, catalog::Function};
use leasehold_objects::{
    Objects,
    handover::{DEADLINE, WORK_PATIENCE},
};
use leasehold_peer::Peers;
use leasehold_runtime::Runtimes;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

const PATH: &str = "/old-code";
const RETRY: Duration = Duration::from_millis(200);

/// A node of 0.5.0 sends none, and ignores one.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Question {
    groups: BTreeSet<GroupId>,
    /// The change has waited for owners to apply it, but not for the nodes of their stragglers.
    change: StateVersion,
    /// As the change left them, since an owner may hear of it together with a later one that defers their update.
    #[serde(default)]
    awaited: Vec<Function>,
}

/// For a change that the owners of `groups` have applied. A node that can't be asked has let its objects go by their deadline.
pub async fn until_closed(
    member: Member,
    peers: Peers,
    tenant: TenantId,
    groups: Vec<GroupId>,
    awaited: Vec<Function>,
) {
    let question =
        Question { groups: groups.into_iter().collect(), change: member.catalog_version(), awaited };
    let body = serde_json::to_vec(&question).expect("it is plain data");
    let ask = async |node: Address| {
        let request = Request::post(format!("{PATH}/{tenant}")).body(body.clone().into());
        let answer = async {
            let answer = peers.request(&node, request.expect("the path is valid")).await.ok();
            let body = answer.filter(|answer| answer.status().is_success())?.into_body();
            let others = to_bytes(Body::new(body), usize::MAX).await.ok()?;
            Some(serde_json::from_slice::<Vec<Address>>(&others).unwrap_or_default())
        };
        tokio::select! {
            others = answer => others,
            () = member.until_silent(&node) => None,
        }
    };
    let have_all_answered = async || {
        let (mut asked, mut unasked) = (BTreeSet::new(), owners_of(&member, &question.groups));
        while !unasked.is_empty() {
            asked.extend(unasked.clone());
            let answers: Option<Vec<_>> = join_all(unasked.into_iter().map(ask)).await.into_iter().collect();
            let Some(others) = answers else { return false };
            unasked = others.into_iter().flatten().filter(|node| !asked.contains(node)).collect();
        }
        true
    };
    let ask_all = async {
        while !have_all_answered().await {
            sleep(RETRY).await;
        }
    };
    _ = timeout(WORK_PATIENCE + DEADLINE, ask_all).await;
}

fn owners_of(member: &Member, groups: &BTreeSet<GroupId>) -> BTreeSet<Address> {
    groups.iter().flat_map(|group| member.owners_of(*group)).collect()
}

/// The answer names the nodes that must be asked too: those with stragglers, and any heir that the asker has yet to hear of.
pub fn peer_router(member: Member, objects: Objects) -> Router {
    let wait = async |State((member, objects)): State<(Member, Objects)>, Path(tenant), body: Bytes| {
        let Question { groups, change, awaited } = serde_json::from_slice(&body).unwrap_or_default();
        _ = member.watch_catalog().wait_for(|_| member.catalog_version() >= change).await;
        objects.until_old_code_is_closed(tenant, &awaited).await;
        let storage = member.storage().borrow().clone();
        let earlier = OptionFuture::from(storage.as_ref().map(|it| it.nodes_with_stragglers(&groups))).await;
        let (earlier, mut others) =
            (earlier.and_then(Result::ok).unwrap_or_default(), owners_of(&member, &groups));
        let nodes = member.nodes().into_iter().filter(|node| earlier.contains(&node.incarnation));
        others.extend(nodes.map(|node| node.address.clone()));
        Json(others)
    };
    Router::new().route(&format!("{PATH}/{{tenant}}"), post(wait)).with_state((member, objects))
}

/// A node that has missed a change can't tell whose it was, and it may have been a suspension.
pub async fn stop_while_left_behind(member: Member, runtimes: Runtimes) {
    loop {
        sleep(Duration::from_secs(1)).await;
        if let Some(is_barred) = member.left_behind().await {
            runtimes.stop_tenants(is_barred);
        }
    }
}
