//! The Cache API. A tenant's functions share one cache across the cluster, and none of it is saved.
//!
//! An entry lives on the owner of the shard that its URL hashes to, under that shard's epoch. So a
//! delete through any node takes effect everywhere, and an entry left on an earlier owner can never
//! be served again. While an owner can't be reached, its entries miss. So they do for an owner that
//! can't show that it still is one, since a delete may have gone to its heir.

mod file;
mod policy;
mod removal;
mod store;
#[cfg(test)]
mod tests;
mod tickets;
mod workers;

use std::{sync::Arc, time::Duration};

use axum::{
    Router,
    body::{Body, HttpBody},
    extract::{Path, Request},
    response::{IntoResponse, Response},
    routing::any,
};
use futures::StreamExt;
use http::{HeaderValue, Method, StatusCode};
use hyper::ext::ReasonPhrase;
use leasehold_api::service::{Offer, Routes};
use leasehold_member::Owner;
use leasehold_model::{
    Address, CallError, Format, NamespaceId, ObjectId, ObjectKey, ShardId, Shares, TenantId, catalog::Tenant,
    dispatch, version::Version,
};
use leasehold_native::NativeNode;
use leasehold_runtime::config::CF_HEADER;
use leasehold_storage::Storage;
use serde::Deserialize;
use sha2::{Digest, Sha256};

use self::store::Store;
pub use self::{
    store::fuzz,
    workers::{Scope, WorkersCache},
};
use crate::{
    service::{Definition, Node, Service},
    wire,
};

const STATUS: &str = "cf-cache-status";
/// Carries an entry's status text between nodes, since HTTP/2 has none.
const REASON: &str = "leasehold-reason";
const TENANT: &str = "leasehold-tenant";
/// A put's ticket, after the epoch in which it was issued and a colon.
const TICKET: &str = "leasehold-ticket";
/// The most that one stream between nodes sends ahead of its reader.
const STREAM_WINDOW_BYTES: u64 = 1 << 20;
/// Well under the window of a whole connection between nodes.
const UNREAD_BYTES: u64 = 512 << 20;
/// For a match or a delete. A put takes as long as its body does.
const PATIENCE: Duration = Duration::from_secs(2);

const SWEEP_EVERY: Duration = Duration::from_secs(10);

/// Of `request.cf`.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Options {
    cache_key: Option<serde_json::Value>,
}

/// Only a sound string takes the URL's place. Any other key may be meant to set its request apart, or may be what
/// every URL has, as `false` is. So it goes with the URL, and so do options that can't be read.
fn key_of(url: String, cf: &[u8]) -> String {
    match serde_json::from_slice(cf).map(|Options { cache_key }| cache_key.unwrap_or("".into())) {
        Ok(serde_json::Value::String(key)) if key.is_empty() => url,
        Ok(serde_json::Value::String(key)) => key,
        Ok(other) => format!("{url} {other}"),
        Err(_) => format!("{url} {}", String::from_utf8_lossy(cf)),
    }
}

#[derive(Clone)]
pub(crate) struct Cache {
    node: NativeNode,
    store: Arc<Store>,
    unread: Shares,
    removals: Shares,
    /// Apart from `removals`, since every put takes one while the node is out of touch, and few turn out to need it.
    unsure_puts: Shares,
    /// It shares only the rules of HTTP with the Cache API.
    pub workers: WorkersCache,
}

impl Service for Cache {
    fn definition() -> Definition {
        let offer = Offer { format: Format::FIRST, binding: None, resource: None };
        Definition { name: "cache", offer, objects: Vec::new() }
    }

    fn start(Node { native: node, .. }: &Node) -> Self {
        let store = Arc::new(Store::new(node.env.clone(), node.dir.clone()));
        let (swept, member) = (Arc::downgrade(&store), node.member.clone());
        let workers = WorkersCache::new(node.clone());
        let also_swept = workers.clone();
        tokio::spawn(async move {
            while let Some(store) = swept.upgrade() {
                let (catalog, workers) = (member.catalog(), also_swept.clone());
                _ = tokio::task::spawn_blocking(move || {
                    workers.sweep();
                    store.sweep(|id| catalog.tenant(id).is_none() && catalog.revision(id) > 0)
                })
                .await;
                tokio::time::sleep(SWEEP_EVERY).await;
            }
        });
        Self {
            node: node.clone(),
            store,
            workers,
            unread: Shares::new(UNREAD_BYTES),
            removals: Shares::new(removal::MOST_UNFINISHED),
            unsure_puts: Shares::new(removal::MOST_UNFINISHED),
        }
    }

    fn calls(&self) -> Router {
        let cache = self.clone();
        let serve = async move |Path((shard, id)): Path<(u32, ObjectId)>, request: Request| match cache
            .node
            .member
            .owner(ShardId(shard))
        {
            Some(Owner::Local(storage)) => {
                // A request for a ticket names no tenant, and takes nothing from a share.
                let tenant = wire::header(request.headers(), TENANT).and_then(|id| id.parse().ok());
                cache.serve(&storage, tenant.unwrap_or(TenantId([0; 16])), ShardId(shard), id, request).await
            }
            _ if request.headers().contains_key(removal::PASS_ON) => cache.pass_on(ShardId(shard), id).await,
            _ => unanswered(request.method()),
        };
        Router::new().route("/services/cache/{shard}/{id}", any(serve)).merge(self.workers.calls())
    }

    fn routes(&self) -> Routes {
        Routes { account: self.workers.routes(), ..Routes::default() }
    }
}

impl Cache {
    pub async fn binding(&self, tenant: &Tenant, version: &Version, mut request: Request) -> Response {
        // The Cache API never sends one, and Workers Cache shares its channel.
        if request.method() == Method::POST {
            return self.workers.answer_process(tenant, version, request).await;
        }
        // The default cache has no name, which is not the same as an empty one.
        let name = format!("{:?}", request.headers().get("cf-cache-namespace"));
        let cf = request.headers_mut().remove(CF_HEADER);
        request.headers_mut().remove(TICKET);
        let key = key_of(request.uri().to_string(), cf.as_ref().map_or(b"{}", |cf| cf.as_bytes()));
        // The scripts of a dispatch namespace are strangers to each other, and to their tenant.
        let owner = match dispatch::namespace_of(&version.function_name) {
            Some(_) => version.function.to_string(),
            None => tenant.id.to_string(),
        };
        let id = ObjectId(Sha256::digest(format!("{owner} {name} {key}")).into());
        let shard =
            ObjectKey { kind: crate::kv::KIND, namespace: NamespaceId(tenant.id.0), id }.shard(tenant.group);
        let (method, epoch) = (request.method().clone(), self.node.member.epoch(shard));
        let answer = self.ask_owner(tenant.id, shard, id, request).await;
        if method == Method::PUT && !answer.as_ref().is_some_and(has_replaced) {
            self.remove_surely(tenant.id, shard, id).await;
        } else if method == Method::PUT {
            self.remove_from_heir(tenant.id, shard, id, epoch);
        }
        let answer = answer.and_then(|answer| self.within_share(tenant.id, answer));
        let mut response = answer.unwrap_or_else(|| unanswered(&method));
        if let Some(Ok(reason)) =
            response.headers_mut().remove(REASON).map(|text| ReasonPhrase::try_from(text.as_bytes()))
        {
            response.extensions_mut().insert(reason);
        }
        response
    }

    async fn ask_owner(
        &self,
        tenant: TenantId,
        shard: ShardId,
        id: ObjectId,
        mut request: Request,
    ) -> Option<Response> {
        match self.node.member.owner(shard)? {
            Owner::Local(storage) => Some(self.serve(&storage, tenant, shard, id, request).await),
            Owner::Remote { address, epoch } => {
                let is_put = request.method() == Method::PUT;
                *request.uri_mut() = path_of(shard, id);
                request.headers_mut().remove("host");
                request
                    .headers_mut()
                    .insert(TENANT, tenant.to_string().try_into().expect("an id is hexadecimal"));
                tokio::select! {
                    response = self.send(&address, request) => response.ok(),
                    () = self.node.member.deposed(shard, epoch) => None,
                    () = self.node.env.sleep(PATIENCE), if !is_put => None,
                }
            }
        }
    }

    /// A put goes with a ticket.
    async fn send(&self, owner: &Address, mut request: Request) -> Result<Response, CallError> {
        if request.method() == Method::PUT {
            let mut asking = bodiless("RESERVE");
            *asking.uri_mut() = request.uri().clone();
            let answer = self.node.peers.request(owner, asking).await?;
            let refused = || CallError::NotSent(format!("{owner} gave no ticket"));
            request.headers_mut().insert(TICKET, answer.headers().get(TICKET).ok_or_else(refused)?.clone());
        }
        self.node.peers.request(owner, request).await
    }

    /// A body that its function has yet to read fills buffers here, and the window of the connection
    /// that all tenants' calls to its owner share. `None` if the tenant has too many such.
    fn within_share(&self, tenant: TenantId, response: Response) -> Option<Response> {
        let size = wire::content_length(response.headers()).or(response.body().size_hint().exact());
        let buffered = size.map_or(STREAM_WINDOW_BYTES, |size| size.min(STREAM_WINDOW_BYTES));
        if buffered == 0 {
            return Some(response);
        }
        let held = self.unread.take(tenant, buffered)?;
        let (mut head, body) = response.into_parts();
        head.headers.extend(size.map(|size| (http::header::CONTENT_LENGTH, HeaderValue::from(size))));
        let pieces = body.into_data_stream().inspect(move |_| {
            let _held = &held;
        });
        Some(Response::from_parts(head, Body::from_stream(pieces)))
    }

    async fn serve(
        &self,
        storage: &Storage,
        tenant: TenantId,
        shard: ShardId,
        id: ObjectId,
        request: Request,
    ) -> Response {
        let (key, method) = ((id, self.node.member.epoch(shard)), request.method().clone());
        let response = match method.as_str() {
            "GET" => match self.store.find(&key, &request.into_parts().0.headers).await {
                Some(hit) => hit,
                None => return miss(),
            },
            "RESERVE" => return [(TICKET, format!("{}:{}", key.1, self.store.ticket(key)))].into_response(),
            "PUT" => {
                let ticket = match wire::header(request.headers(), TICKET) {
                    Some(text) => text.strip_prefix(&format!("{}:", key.1)).and_then(|it| it.parse().ok()),
                    None => Some(self.store.ticket(key)),
                };
                let Some(ticket) = ticket else { return StatusCode::CONFLICT.into_response() };
                return self.store.put(tenant, key, ticket, request).await.into_response();
            }
            "PURGE" if self.store.remove(key) => StatusCode::OK.into_response(),
            _ => StatusCode::NOT_FOUND.into_response(),
        };
        if is_still_owner(&self.node, storage, shard).await { response } else { unanswered(&method) }
    }
}

/// Whether no heir had the shard when this was called.
async fn is_still_owner(node: &NativeNode, storage: &Storage, shard: ShardId) -> bool {
    // With a lease, it needn't wait for other objects' commits as the gate would.
    let is_unsealed =
        storage.is_leased() || matches!(node.env.timeout(PATIENCE, storage.gate().pass()).await, Ok(Ok(())));
    is_unsealed && !storage.has_released(shard)
}

/// A time after which another node's is over, though their clocks' rates differ by the 18% that leases allow.
fn outlasting(time: Duration) -> Duration {
    time * 5 / 4
}

fn path_of(shard: ShardId, id: ObjectId) -> http::Uri {
    format!("/services/cache/{shard}/{id}").parse().expect("the path is ours")
}

fn bodiless(method: &str) -> Request {
    Request::builder().method(method).body(Body::empty()).expect("the method is valid")
}

fn miss() -> Response {
    (StatusCode::GATEWAY_TIMEOUT, [(STATUS, HeaderValue::from_static("MISS"))]).into_response()
}

/// Whether a put reached its owner's store, which takes the old entry out even if it doesn't keep the new one.
fn has_replaced(answer: &Response) -> bool {
    matches!(answer.status(), StatusCode::NO_CONTENT | StatusCode::PAYLOAD_TOO_LARGE)
        && !answer.headers().contains_key(STATUS)
}

/// A cache may lose anything, but it must not claim a delete that may not have happened.
fn unanswered(method: &Method) -> Response {
    match *method {
        Method::GET => miss(),
        Method::PUT => (StatusCode::NO_CONTENT, miss()).into_response(),
        _ => StatusCode::SERVICE_UNAVAILABLE.into_response(),
    }
}
