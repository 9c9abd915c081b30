//! KV, R2, Queues, D1, cron triggers and the Cache API, behind workerd's own bindings.
//!
//! All but the cache keep their state in objects, so they share the one replication path and its
//! promises: what was confirmed is in the bucket, and a deposed owner confirms nothing.

mod cache;
mod capacity;
mod clock;
mod cron;
mod d1;
#[doc(hidden)]
pub mod fuzz;
mod kv;
mod queue;
mod r2;
mod rate_limit;
mod revert;
mod table;
#[cfg(test)]
mod testing;
mod wire;

use std::{io, path::PathBuf, sync::Arc};

use axum::{
    Router,
    extract::{Path, Request},
    response::Response,
    routing::any,
};
use leasehold_bucket::Buckets;
use leasehold_member::Member;
use leasehold_model::{
    Env, FunctionId, Kind, NamespaceId, TenantId, VersionId,
    catalog::{Catalog, Namespace, Tenant},
    version::Binding,
};
pub use leasehold_native::Failure;
use leasehold_native::NativeNode;
use leasehold_objects::Objects;
use leasehold_peer::Peers;
use leasehold_runtime::{Requester, Runtimes};

use self::{
    cache::Cache,
    cron::Crons,
    d1::D1,
    kv::Kv,
    queue::Queues,
    r2::R2,
    rate_limit::RateLimits,
    table::{Refusal, Table, Tables},
    wire::{Error, Incoming},
};
pub use self::{
    cron::check_cron,
    kv::{KvNews, KvWrites, Running},
    revert::RevertError,
    table::{
        partition_ids,
        stored::{BodyFile, StoredKey, StoredPartition},
    },
};
pub use crate::d1::database_code;

/// The JSON of the largest data point, with every character escaped.
const LONGEST_POINT: usize = 128 << 10;

/// One node's part in every service.
#[derive(Clone)]
pub struct Services(Arc<Parts>);

struct Parts {
    node: NativeNode,
    tables: Tables,
    kv: Kv,
    r2: R2,
    queues: Queues,
    crons: Crons,
    d1: D1,
    cache: Cache,
    rate_limits: RateLimits,
    runtimes: Runtimes,
}

impl Services {
    /// Starts the services' tasks. `dir` is a scratch folder of their own, which is emptied.
    pub fn new(
        member: Member,
        peers: Peers,
        buckets: Buckets,
        runtimes: Runtimes,
        objects: Objects,
        dir: PathBuf,
    ) -> io::Result<Self> {
        if dir.exists() {
            std::fs::remove_dir_all(&dir)?;
        }
        std::fs::create_dir_all(&dir)?;
        let env = buckets.control().as_witness_of(&Env::system());
        let node = NativeNode { env, member, peers, dir: dir.into() };
        clock::compare_with_other_nodes(&node);
        let tables = Tables::start(&node, buckets.control().clone());
        Ok(Self(Arc::new(Parts {
            kv: Kv::new(&node.env, tables.clone()),
            r2: R2::new(tables.clone()),
            queues: Queues::start(&node, runtimes.clone()),
            crons: Crons::start(&node, runtimes.clone()),
            runtimes,
            d1: D1::new(&node, objects, tables.clone()),
            cache: Cache::new(&node),
            rate_limits: RateLimits::new(&node),
            tables,
            node,
        })))
    }

    /// Starts no more cron runs on this node, and waits for those in progress.
    pub async fn finish_crons(&self) {
        self.0.crons.finish().await;
    }

    /// What other nodes call, all under `/services`.
    pub fn router(&self) -> Router {
        let Parts { tables, r2, queues, crons, d1, cache, rate_limits, .. } = &*self.0;
        let routers =
            [r2.router(), queues.router(), crons.router(), d1.router(), cache.router(), rate_limits.router()];
        routers.into_iter().fold(tables.router(), Router::merge)
    }

    /// This node's recent KV writes, which travel with the requests that it forwards.
    pub fn kv_writes(&self) -> KvWrites {
        self.0.kv.writes.clone()
    }

    /// Answers a request that a function made through a KV, R2, queue, D1, rate limit or Analytics Engine binding.
    pub async fn binding(&self, requester: &Requester, binding: &Binding, request: Request) -> Response {
        let (request, body) = request.into_parts();
        let mut body = Incoming::new(body);
        let answered = async {
            if let Binding::Analytics { dataset } = binding {
                let json = body.read_all(LONGEST_POINT).await?;
                self.0.runtimes.write_point(&requester.version, dataset, &json).map_err(Error::bad)?;
                return Ok(Response::default());
            }
            if let Binding::RateLimit { namespace, limit, period_seconds } = binding {
                let scope = (requester.tenant, namespace.as_str());
                return self.0.rate_limits.binding(scope, *limit, *period_seconds, &mut body).await;
            }
            let bound = self.0.node.member.catalog().bound(&requester.version, binding).map(|it| it.id);
            let (tenant, namespace) = self.find(requester.tenant, bound)?;
            let table = table(&tenant, &namespace);
            match binding {
                Binding::Kv(_) => self.0.kv.binding(&table, &request, &mut body).await,
                Binding::R2(_) => self.0.r2.binding(&table, &request, &mut body).await,
                Binding::D1(_) => self.0.d1.binding(&table, &request, &mut body).await,
                Binding::Queue { delay_seconds, .. } => {
                    self.0.queues.binding((&tenant, &namespace), *delay_seconds, &request, &mut body).await
                }
                _ => Err(Error::no_route()),
            }
        };
        let answered = answered.await;
        body.drain().await;
        answered.unwrap_or_else(|error| match binding {
            Binding::R2(_) => R2::binding_error(&error),
            Binding::Queue { .. } => Queues::binding_error(&error),
            Binding::D1(_) => D1::binding_error(&error),
            _ => error.in_status_line(),
        })
    }

    /// Answers a request that a function made through the Cache API.
    pub async fn cache(&self, requester: &Requester, request: Request) -> Response {
        match self.0.node.member.catalog().tenant(requester.tenant) {
            Some(tenant) => self.0.cache.binding(tenant, request).await,
            None => Error::no_route().in_status_line(),
        }
    }

    /// Answers an authenticated request to Cloudflare's API for a namespace's data. `path` is what
    /// follows the namespace's own, still percent-encoded.
    pub async fn data_api(&self, namespace: Arc<Namespace>, path: &str, request: Request) -> Response {
        let answered = async {
            let (tenant, namespace) = self.find(namespace.tenant, Some(namespace.id))?;
            let table = table(&tenant, &namespace);
            match table.kind {
                Kind::Kv => self.0.kv.api(&table, path, request).await,
                Kind::R2 => self.0.r2.api(&table, path, request).await,
                Kind::D1 => self.0.d1.api(&table, path, request).await,
                Kind::Queue => self.0.queues.api((&tenant, &namespace), path, request).await,
                _ => Err(Error::no_route()),
            }
        };
        answered.await.unwrap_or_else(|error| error.in_envelope())
    }

    /// The URLs for D1's imports and exports. Each holds a secret of its own, in place of a token.
    pub fn public_router(&self) -> Router {
        let d1 = self.0.d1.clone();
        let transfer = async move |Path((database, file)): Path<(NamespaceId, String)>, request: Request| {
            d1.transfer(database, &file, request).await.unwrap_or_else(|error| error.in_envelope())
        };
        Router::new().route("/transfer/{database}/{file}", any(transfer))
    }

    /// Whether an R2 bucket has no objects. With `close_at`, an empty one gets none for as long as
    /// its tenant is at that revision, so a deletion that commits at that revision loses nothing.
    pub async fn is_empty(&self, bucket: &Namespace, close_at: Option<u64>) -> Result<bool, Failure> {
        let Ok((tenant, bucket)) = self.find(bucket.tenant, Some(bucket.id)) else { return Ok(true) };
        self.0.tables.is_empty(&table(&tenant, &bucket), close_at).await
    }

    /// A namespace, if it still exists and is this tenant's.
    fn find(&self, tenant: TenantId, id: Option<NamespaceId>) -> wire::Result<(Arc<Tenant>, Arc<Namespace>)> {
        let catalog = self.0.node.member.catalog();
        let namespace =
            id.and_then(|id| catalog.namespace(id)).filter(|namespace| namespace.tenant == tenant);
        catalog.tenant(tenant).cloned().zip(namespace.cloned()).ok_or_else(|| Refusal::Deleted.into())
    }
}

fn table(tenant: &Tenant, namespace: &Namespace) -> Table {
    Table { kind: namespace.detail.kind(), namespace: namespace.id, tenant: tenant.id, group: tenant.group }
}

/// What to run for a function's queue and cron events, unless nothing may be.
fn runnable(catalog: &Catalog, function: FunctionId) -> Option<(&Arc<Tenant>, VersionId)> {
    let function = catalog.function(function)?;
    catalog.tenant(function.tenant).filter(|tenant| !tenant.suspended).zip(function.primary_version())
}
