//! News of KV writes that a forwarded request makes after its answer's headers have gone.
//!
//! The client may act on any piece of a body. So a piece that follows a write waits until the node
//! at which the request entered has heard of that write.

use std::{
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use axum::{
    Json,
    body::{Body, Bytes, HttpBody},
    extract::State,
};
use futures::{FutureExt, future::BoxFuture};
use http::{Request, header::CONTENT_TYPE};
use hyper::body::{Frame, SizeHint};
use leasehold_model::{Address, TenantId};
use leasehold_peer::Peers;
use leasehold_services::KvNews;

use crate::Ingress;

pub(crate) const PATH: &str = "/ingress/kv-news";
/// If the node can't be told, it reads the key anew after this long by itself.
const COPIES_LAST: Duration = Duration::from_secs(1);

type Piece = Option<Result<Frame<Bytes>, axum::Error>>;
/// What has been written since it was last asked, if anything.
type MoreNews = Box<dyn FnMut() -> Option<(TenantId, KvNews)> + Send>;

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
