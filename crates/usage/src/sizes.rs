//! Asks a group's owners what its objects hold. Each shard counts once, though two may answer for it during a move.

use std::{
    collections::{BTreeSet, HashMap},
    sync::Arc,
};

use axum::{
    Router,
    body::{Body, to_bytes},
    http::{Request, StatusCode},
    routing::post,
};
use bytes::Bytes;
use futures::future::join_all;
use leasehold_model::{Address, GroupId, TenantId, Tick, record::Record};
use leasehold_storage::Sizes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{
    Usage,
    times::{REST_FOR_AN_OBJECT, rest},
};

const PATH: &str = "/usage/sizes";
const ANSWER_BYTES: usize = 256 << 20;

#[derive(Serialize, Deserialize)]
struct Question {
    group: GroupId,
    tenants: BTreeSet<TenantId>,
}

impl Record for Question {
    const MAGIC: [u8; 4] = *b"LHuq";
}

#[derive(Serialize, Deserialize)]
struct Answer(Sizes);

impl Record for Answer {
    const MAGIC: [u8; 4] = *b"LHua";
}

/// What this node last found of a group, and until when that stands.
type Found = tokio::sync::Mutex<(Tick, Sizes)>;

#[derive(Default)]
pub struct Known(Mutex<HashMap<GroupId, Arc<Found>>>);

impl Usage {
    /// For the peer port.
    pub fn peer_router(self: &Arc<Self>) -> Router {
        let usage = self.clone();
        let answer = async move |body: Bytes| {
            let question = Question::decode(&body).map_err(|_| StatusCode::BAD_REQUEST)?;
            let sizes = usage.sizes_here(&question).await;
            sizes.map(|sizes| Answer(sizes).encode()).ok_or(StatusCode::SERVICE_UNAVAILABLE)
        };
        Router::new().route(PATH, post(answer))
    }

    /// `None` unless every shard is answered for.
    pub(crate) async fn sizes(&self, group: GroupId, tenants: BTreeSet<TenantId>) -> Option<Sizes> {
        let (question, owners) = (Question { group, tenants }, self.member.owners_of(group));
        let answers = join_all(owners.iter().map(|owner| self.sizes_at(owner, &question))).await;
        let sizes = Sizes::from_iter(answers.into_iter().flatten().flatten());
        group.shards().all(|shard| sizes.contains_key(&shard)).then_some(sizes)
    }

    async fn sizes_at(&self, owner: &Address, question: &Question) -> Option<Sizes> {
        if owner == self.member.address() {
            return self.sizes_here(question).await;
        }
        let ask = async {
            let request = Request::post(PATH).body(Body::from(question.encode())).ok()?;
            let answer = self.peers.request(owner, request).await.ok()?.into_body();
            Some(Answer::decode(&to_bytes(answer, ANSWER_BYTES).await.ok()?).ok()?.0)
        };
        tokio::select! {
            answer = ask => answer,
            () = self.member.until_silent(owner) => None,
        }
    }

    async fn sizes_here(&self, Question { group, tenants }: &Question) -> Option<Sizes> {
        let (_, storage) = self.member.incarnation()?;
        let found = self.sizes.0.lock().entry(*group).or_default().clone();
        let (stands_until, sizes) = &mut *found.lock().await;
        let served = Vec::from_iter(group.shards().filter(|shard| storage.serving_epoch(*shard).is_some()));
        if *stands_until <= self.env.now() || !sizes.keys().eq(&served) {
            *sizes = storage.sizes(*group).await.ok()?;
            let objects =
                sizes.values().flat_map(|of_shard| of_shard.values()).map(|size| size.objects).sum();
            *stands_until = self.env.now() + rest(REST_FOR_AN_OBJECT, objects);
        }
        let (catalog, mut sizes) = (self.member.catalog(), sizes.clone());
        for of_shard in sizes.values_mut() {
            of_shard.retain(|id, _| catalog.namespace(*id).is_some_and(|it| tenants.contains(&it.tenant)));
        }
        Some(sizes)
    }
}
