//! News of KV writes that a forwarded request makes after its answer's headers have gone.
//!
//! The client may act on any piece of a body. So a piece that follows a write waits until the node
//! at which the request entered has heard of that write.
//!
//! Work in `waitUntil` has no answer to hold, and nothing shows which request a write is for. So where a tenant
//! uses it, each write waits until every node that lately forwarded it a request has heard.

use std::{
    collections::HashMap,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::{Duration, Instant},
};

use axum::{
    Json,
    body::{Body, Bytes, HttpBody},
    extract::State,
};
use futures::{
    FutureExt,
    future::{BoxFuture, join_all},
};
use http::{Request, header::CONTENT_TYPE};
use hyper::body::{Frame, SizeHint};
use leasehold_model::{Address, TenantId};
use leasehold_peer::Peers;
use leasehold_runtime::Runtimes;
use leasehold_services::{KvNews, Running};
use parking_lot::Mutex;

use crate::Ingress;

pub(crate) const PATH: &str = "/ingress/kv-news";
/// If the node can't be told, it reads the key anew after this long by itself.
const COPIES_LAST: Duration = Duration::from_secs(1);

type Piece = Option<Result<Frame<Bytes>, axum::Error>>;
/// What has been written since it was last asked, if anything.
type MoreNews = Box<dyn FnMut() -> Option<(TenantId, KvNews)> + Send>;

/// For each tenant, the nodes whose forwarded requests may still be at work here.
#[derive(Default)]
pub(crate) struct Entries(Mutex<HashMap<TenantId, HashMap<Address, Arc<Entry>>>>);

struct Entry {
    /// Locked while the node is being told, so that the writes made meanwhile share the next telling.
    heard: Arc<tokio::sync::Mutex<Running>>,
    last_ended: Mutex<Instant>,
}

/// Kept until a forwarded request's answer has ended.
pub(crate) struct Entered(Arc<Entry>);

impl Drop for Entered {
    fn drop(&mut self) {
        *self.0.last_ended.lock() = Instant::now();
    }
}

fn may_be_at_work(entry: &Arc<Entry>) -> bool {
    Arc::strong_count(entry) > 1 || entry.last_ended.lock().elapsed() < Runtimes::AFTERWORK_TIME
}

impl Entries {
    pub fn enter(&self, tenant: TenantId, node: &Address, running: &Running) -> Entered {
        let mut tenants = self.0.lock();
        let nodes = tenants.entry(tenant).or_default();
        if let Some(entry) = nodes.get(node) {
            return Entered(entry.clone());
        }
        nodes.retain(|_, entry| may_be_at_work(entry));
        let heard = Arc::new(running.clone().into());
        let entry = Arc::new(Entry { heard, last_ended: Instant::now().into() });
        nodes.insert(node.clone(), entry.clone());
        Entered(entry)
    }
}

impl Ingress {
    /// Call this once a function's KV write has ended, and before the function is told.
    pub async fn announce_kv_write(&self, tenant: TenantId) {
        let mut listeners = Vec::new();
        if let Some(nodes) = self.forwarder.entries.0.lock().get_mut(&tenant) {
            nodes.retain(|_, entry| may_be_at_work(entry));
            listeners.extend(nodes.iter().map(|(node, entry)| (node.clone(), entry.heard.clone())));
        }
        if listeners.is_empty() || !self.runtimes.uses_afterwork(tenant) {
            return;
        }
        let tellings = listeners.into_iter().map(|(node, heard)| {
            let peers = self.forwarder.peers.clone();
            // Other writes rely on it, so it goes on if this one's caller leaves.
            tokio::spawn(async move {
                let mut heard = heard.lock().await;
                if let Some(news) = heard.more_news() {
                    tell(peers, node, news).await;
                }
            })
        });
        _ = tokio::time::timeout(COPIES_LAST, join_all(tellings)).await;
    }
}

pub(crate) struct LateNews {
    body: Body,
    more_news: MoreNews,
    peers: Peers,
    entry: Address,
    /// A piece, its length, and the telling that it waits for.
    held: Option<(u64, BoxFuture<'static, Piece>)>,
}

impl LateNews {
    pub fn follow(body: Body, more_news: MoreNews, peers: Peers, entry: Address) -> Body {
        if body.is_end_stream() {
            body
        } else {
            Body::new(Self { body, more_news, peers, entry, held: None })
        }
    }
}

async fn tell(peers: Peers, entry: Address, news: (TenantId, KvNews)) {
    let json = serde_json::to_vec(&news).expect("news encodes into memory");
    let request = Request::post(PATH).header(CONTENT_TYPE, "application/json").body(Body::from(json));
    let told = peers.request(&entry, request.expect("the path is ours"));
    tokio::select! {
        true = told.map(|told| told.is_ok_and(|response| response.status().is_success())) => {}
        () = tokio::time::sleep(COPIES_LAST) => {}
    }
}

pub(crate) async fn hear(
    State(ingress): State<Arc<Ingress>>,
    Json((tenant, news)): Json<(TenantId, KvNews)>,
) {
    ingress.forwarder.kv_writes.hear_late(tenant, &news);
}

impl HttpBody for LateNews {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Piece> {
        loop {
            if let Some((_, held)) = &mut self.held {
                let piece = ready!(held.poll_unpin(cx));
                self.held = None;
                return Poll::Ready(piece);
            }
            let piece = ready!(Pin::new(&mut self.body).poll_frame(cx));
            let Some(news) = (self.more_news)() else { return Poll::Ready(piece) };
            let length =
                piece.iter().flatten().filter_map(Frame::data_ref).map(|data| data.len() as u64).sum();
            let told = tell(self.peers.clone(), self.entry.clone(), news);
            self.held = Some((length, told.map(|()| piece).boxed()));
        }
    }

    fn is_end_stream(&self) -> bool {
        self.held.is_none() && self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        let held = self.held.as_ref().map_or(0, |(length, _)| *length);
        self.body.size_hint().exact().map_or_else(SizeHint::default, |rest| SizeHint::with_exact(held + rest))
    }
}
