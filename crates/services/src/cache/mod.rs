//! The Cache API. A tenant's functions share one cache across the cluster, and none of it is saved.
//!
//! An entry lives on the owner of the shard that its URL hashes to, under that shard's epoch. So a
//! delete through any node takes effect everywhere, and an entry left on an earlier owner can never
//! be served again. While an owner can't be reached, its entries miss. So they do for an owner that
//! can't show that it still is one, since a delete may have gone to its heir.

mod policy;
mod store;

use std::{sync::Arc, time::Duration};

use axum::{
    Router,
    extract::{Path, Request},
    response::{IntoResponse, Response},
    routing::any,
};
use http::{HeaderValue, Method, StatusCode};
use hyper::ext::ReasonPhrase;
use leasehold_control::Owner;
use leasehold_model::{Kind, NamespaceId, ObjectId, ObjectKey, ShardId, catalog::Tenant};
use leasehold_native::Node;
use leasehold_storage::Storage;
use sha2::{Digest, Sha256};

use self::store::Store;

const STATUS: &str = "cf-cache-status";
/// Carries an entry's status text between nodes, since HTTP/2 has none.
const REASON: &str = "leasehold-reason";
/// For a match or a delete. A put takes as long as its body does.
const PATIENCE: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub(crate) struct Cache {
    node: Node,
    store: Arc<Store>,
}

impl Cache {
    pub fn new(node: &Node) -> Self {
        Self { node: node.clone(), store: Arc::new(Store::new(node.env.clone(), node.dir.clone())) }
    }

    pub fn router(&self) -> Router {
        let cache = self.clone();
        let serve = async move |Path((shard, id)): Path<(u32, ObjectId)>, request: Request| match cache
            .node
            .member
            .owner(ShardId(shard))
        {
            Some(Owner::Local(storage)) => cache.serve(&storage, ShardId(shard), id, request).await,
            _ => unanswered(request.method()),
        };
        Router::new().route("/services/cache/{shard}/{id}", any(serve))
    }

    pub async fn binding(&self, tenant: &Tenant, mut request: Request) -> Response {
        // The default cache has no name, which is not the same as an empty one.
        let name = format!("{:?}", request.headers().get("cf-cache-namespace"));
        let id = ObjectId(Sha256::digest(format!("{} {name} {}", tenant.id, request.uri())).into());
        let shard = ObjectKey { kind: Kind::Kv, namespace: NamespaceId(tenant.id.0), id }.shard(tenant.group);
        let method = request.method().clone();
        let response = match self.node.member.owner(shard) {
            Some(Owner::Local(storage)) => Some(self.serve(&storage, shard, id, request).await),
            Some(Owner::Remote { address, epoch }) => {
                *request.uri_mut() =
                    format!("/services/cache/{shard}/{id}").parse().expect("the path is ours");
                request.headers_mut().remove("host");
                tokio::select! {
                    response = self.node.peers.request(&address, request) => response.ok(),
                    () = self.node.member.deposed(shard, epoch) => None,
                    () = self.node.env.sleep(PATIENCE), if method != Method::PUT => None,
                }
            }
            None => None,
        };
        let mut response = response.unwrap_or_else(|| unanswered(&method));
        if let Some(Ok(reason)) =
            response.headers_mut().remove(REASON).map(|text| ReasonPhrase::try_from(text.as_bytes()))
        {
            response.extensions_mut().insert(reason);
        }
        response
    }

    async fn serve(&self, storage: &Storage, shard: ShardId, id: ObjectId, request: Request) -> Response {
        let (key, method) = ((id, self.node.member.epoch(shard)), request.method().clone());
        let response = match method.as_str() {
            "GET" => match self.store.find(&key, request.headers()) {
                Some(hit) => hit,
                None => return miss(),
            },
            "PUT" => return self.store.put(key, request).await.into_response(),
            "PURGE" if self.store.remove(&key) => StatusCode::OK.into_response(),
            _ => StatusCode::NOT_FOUND.into_response(),
        };
        // With a lease, it needn't wait for other objects' commits as the gate would.
        let is_unsealed = storage.is_leased()
            || matches!(self.node.env.timeout(PATIENCE, storage.gate().pass()).await, Ok(Ok(())));
        if is_unsealed && !storage.has_released(shard) { response } else { unanswered(&method) }
    }
}

fn miss() -> Response {
    (StatusCode::GATEWAY_TIMEOUT, [(STATUS, HeaderValue::from_static("MISS"))]).into_response()
}

/// A cache may lose anything, but it must not claim a delete that may not have happened.
fn unanswered(method: &Method) -> Response {
    match *method {
        Method::GET => miss(),
        Method::PUT => StatusCode::NO_CONTENT.into_response(),
        _ => StatusCode::SERVICE_UNAVAILABLE.into_response(),
    }
}
