//! Makes one call of the function serve a whole region.
//!
//! Each key is settled by one node, which all choose alike. A node that misses asks that one, and gets a newer answer or a
//! *claim*: it calls the function, and sends the answer back on the same stream, while other nodes wait. Nothing rests on
//! that node's word, since whoever gets an answer checks its age, its variant and the purges for itself.

use std::{convert::Infallible, sync::Arc};

use axum::{
    Router,
    body::Body,
    extract::{Path, Request},
    response::{IntoResponse, Response},
    routing::post,
};
use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD as BASE64};
use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt, channel::oneshot};
use http::StatusCode;
use leasehold_control::Node;
use leasehold_model::{Address, TenantId};
use leasehold_native::cbor;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{
    Kept, MOST_WAITS, Micros, WorkersCache,
    entry::{Entry, Slot},
    fill::Fill,
    flights::{Lead, Outcome, Role},
};

const PATH: &str = "/services/cache-claim";

#[derive(Serialize, Deserialize)]
struct Question {
    tenant: TenantId,
    slot: Slot,
    /// The entry that the asker has, and can't use.
    known: Option<u64>,
}

enum Reply {
    Entry(Arc<Entry>),
    Claim(Claim),
    /// The last call gave nothing to share.
    Alone,
}

/// If it is dropped, the nodes that wait make their own calls.
pub(super) enum Claim {
    Here(Option<Lead>),
    There { granted: Micros, upload: oneshot::Sender<Body>, end: parking_lot::Mutex<Body> },
}

impl Claim {
    /// The entry is in this node's store already.
    pub fn settle(mut self, entry: &Entry) {
        match &mut self {
            Self::Here(lead) => drop(lead.take()),
            Self::There { granted, upload, end } => {
                _ = std::mem::replace(upload, oneshot::channel().0).send(entry.encode(*granted));
                // To drop it would cancel the upload.
                leasehold_tasks::spawn(axum::body::to_bytes(std::mem::take(end.get_mut()), 0).map(drop));
            }
        }
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        if let Self::Here(lead) = self {
            lead.take().into_iter().for_each(|lead| lead.end(Outcome::Failed));
        }
    }
}

impl WorkersCache {
    /// Gives the id of an entry that is now in the store. Otherwise the caller is to call the function.
    pub(super) async fn ask_region(&self, fill: &mut Fill, known: Option<u64>) -> Option<u64> {
        let (member, question) =
            (&self.node.member, Question { tenant: fill.scope.tenant, slot: fill.slot, known });
        let seed = xxh3_64(&cbor::encode(&fill.slot));
        let rank = |node: &Arc<Node>| xxh3_64_with_seed(node.name.as_bytes(), seed);
        let nodes = member.nodes_in_region().into_iter().filter(|node| member.is_answering(&node.address));
        let reply = match nodes.max_by_key(rank).filter(|node| node.address != *member.address()) {
            None => self.reply(&question).await,
            Some(node) => tokio::select! {
                reply = self.ask_node(&node.address, &question) => reply?,
                () = member.until_silent(&node.address) => return None,
            },
        };
        match reply {
            Reply::Entry(entry) => return Some(entry.id()),
            Reply::Claim(claim) => fill.claim = Some(claim),
            Reply::Alone => {}
        }
        None
    }

    async fn ask_node(&self, node: &Address, question: &Question) -> Option<Reply> {
        let (upload, uploaded) = oneshot::channel::<Body>();
        let body = Body::from_stream(
            uploaded.map(|body| body.unwrap_or_default().into_data_stream()).flatten_stream(),
        );
        let request =
            Request::post(format!("{PATH}/{}", BASE64.encode(cbor::encode(question)))).body(body).ok()?;
        let sent = self.now();
        let response = self.node.peers.request(node, request).await.ok()?;
        match response.status() {
            StatusCode::OK => self.take_in(question, response.into_body(), sent).await.map(Reply::Entry),
            StatusCode::ACCEPTED => Some(Reply::Claim(Claim::There {
                granted: self.now(),
                upload,
                end: response.into_body().into(),
            })),
            _ => None,
        }
    }

    async fn take_in(&self, question: &Question, body: Body, moment: Micros) -> Option<Arc<Entry>> {
        let count = |piece: Result<Bytes, _>| self.count(question.tenant, piece.or(Err(()))?).or(Err(()));
        let pieces: Vec<_> = body.into_data_stream().map(count).try_collect().await.ok()?;
        let entry = Arc::new(Entry::decode(&self.join(question.tenant, &pieces)?, moment)?);
        self.keep(question.tenant, question.slot, &entry);
        Some(entry)
    }

    async fn reply(&self, &Question { tenant, slot, known }: &Question) -> Reply {
        let arrived = self.now();
        for _ in 0..MOST_WAITS {
            // One that is stale is still of use to a node that has none.
            if let Some(Kept::Entry(entry)) = self.store.get(tenant, &slot)
                && entry.is_shared()
                && known.is_none_or(|known| known != entry.id() && entry.is_in_time_for(arrived))
            {
                return Reply::Entry(entry);
            }
            let outcome = match self.claims.join(slot) {
                Role::Lead(lead) => return Reply::Claim(Claim::Here(Some(lead))),
                Role::Wait(flight) => flight.outcome().await,
            };
            if outcome == Outcome::Failed || (outcome == Outcome::Late && known.is_none()) {
                break;
            }
        }
        Reply::Alone
    }

    pub(super) fn claim_calls(&self) -> Router {
        let cache = self.clone();
        let answer = async move |Path(question): Path<String>, upload: Body| match BASE64
            .decode(question)
            .ok()
            .and_then(|bytes| cbor::decode(&bytes).ok())
        {
            Some(question) => cache.answer_node(question, upload).await,
            None => StatusCode::BAD_REQUEST.into_response(),
        };
        Router::new().route(&format!("{PATH}/{{question}}"), post(answer))
    }

    async fn answer_node(self, question: Question, upload: Body) -> Response {
        let arrived = self.now();
        let claim = match self.reply(&question).await {
            Reply::Entry(entry) => return entry.encode(arrived).into_response(),
            Reply::Alone => return StatusCode::NO_CONTENT.into_response(),
            Reply::Claim(claim) => claim,
        };
        let granted = self.now();
        let end = async move {
            if let Some(entry) = self.take_in(&question, upload, granted).await {
                claim.settle(&entry);
            }
            Ok::<_, Infallible>(Bytes::new())
        };
        (StatusCode::ACCEPTED, Body::from_stream(end.into_stream())).into_response()
    }
}
