//! Starts every service on a node, and hands each the requests that are for it.

use std::{any::Any, io, sync::Arc};

use axum::{Router, extract::Request, response::Response};
use futures::future::join_all;
use leasehold_api::{Api, service::Routes};
use leasehold_bucket::Buckets;
use leasehold_member::Member;
use leasehold_model::{Env, Tally, TenantId, version::Binding};
use leasehold_native::{NativeNode, Place};
use leasehold_objects::Objects;
use leasehold_peer::Peers;
use leasehold_runtime::{Requester, Runtimes};

use crate::{
    Definition, KvWrites, SERVICES,
    cache::{Cache, WorkersCache},
    hyperdrive::Hyperdrive,
    kv::Kv,
    past::Past,
    queue::Queues,
    service::{Bound, Node, Options, Resource, Service, Site},
    table::{self, Job, Refusal, Tables},
    wire::{Error, Incoming, Result},
};

/// One node's part in every service.
#[derive(Clone)]
pub struct Services {
    pub(crate) node: Arc<Node>,
    /// In the order of [`SERVICES`].
    all: Arc<[Box<dyn Service>]>,
}

impl Services {
    /// Starts the services' tasks.
    pub fn new(
        member: Member,
        peers: Peers,
        buckets: Buckets,
        runtimes: Runtimes,
        objects: Objects,
        options: Options,
    ) -> io::Result<Self> {
        let dir = options.dir.clone();
        if dir.exists() {
            std::fs::remove_dir_all(&dir)?;
        }
        std::fs::create_dir_all(&dir)?;
        let env = buckets.control().as_witness_of(&Env::system());
        let native = NativeNode { env, member, peers, dir: dir.into() };
        crate::clock::compare_with_other_nodes(&native);
        let (tables, jobs) = Tables::start(&native, buckets);
        let node = Arc::new(Node { native, tables, runtimes, objects, options, jobs: Default::default() });
        let services = Self { all: SERVICES.iter().map(|listed| (listed.start)(&node)).collect(), node };
        jobs.run_with(services.clone(), Self::work_for_partition);
        Ok(services)
    }

    async fn work_for_partition(self, place: Place, job: Job) {
        match job {
            Job::Sweep(sweep) => table::sweep(self.node.tables.clone(), place, sweep).await,
            Job::Notify(batch) => batch.send(&self.node.tables, self.get::<Queues>(), place).await,
        }
    }

    /// For a drain. Starts no more work on this node, and waits for what is in progress.
    pub async fn finish(&self) {
        join_all(self.all.iter().map(|service| service.finish())).await;
    }

    /// For a drain, once the API has closed. Waits for its imports and exports.
    pub async fn finish_jobs(&self) {
        self.node.jobs.close();
        self.node.jobs.wait().await;
    }

    /// What other nodes call, all under `/services`.
    pub fn router(&self) -> Router {
        let common = self.node.tables.router().merge(Past::of(&self.node).router());
        self.all.iter().map(|service| service.calls()).fold(common, Router::merge)
    }

    /// For the API.
    pub fn routes(&self) -> Routes {
        self.all.iter().map(|service| service.routes()).fold(self.revert_routes(), Routes::merge)
    }

    /// This node's recent KV writes, which travel with the requests that it forwards.
    pub fn kv_writes(&self) -> KvWrites {
        self.get::<Kv>().writes.clone()
    }

    /// Answers a request that a function made through a service's binding.
    pub async fn binding(&self, requester: &Requester, binding: &Binding, request: Request) -> Response {
        let found = binding.platform().and_then(|platform| {
            let is_wanted = |it: &Definition| it.offer.binding.is_some_and(|it| it.name == platform.r#type);
            let service = self.operation(requester.tenant, is_wanted);
            Some((service?, &platform.settings))
        });
        let Some((service, settings)) = found else { return Error::no_route().in_status_line() };
        let (request, body) = request.into_parts();
        let mut body = Incoming::new(body);
        let answered = match binding.namespace().map(|_| self.resource(requester, binding)).transpose() {
            Ok(resource) => service.serve(Bound { requester, settings, resource }, &request, &mut body).await,
            Err(error) => Err(error),
        };
        body.drain().await;
        answered.unwrap_or_else(|error| service.refusal(&error))
    }

    /// Answers a request for a [`site`](crate::site).
    pub async fn visit(&self, api: &Api, site: Site, request: Request) -> Response {
        let service =
            self.operation(site.tenant.id, |it| it.offer.resource.is_some_and(|it| it.kind == site.kind));
        service.expect("a site is of a listed service").visit(api, site, request).await
    }

    /// Answers a request that a function made through the Cache API, which needs no binding.
    pub async fn cache(&self, requester: &Requester, request: Request) -> Response {
        Tally::of(requester.tenant).add_operation("cache");
        match self.node.native.member.catalog().tenant(requester.tenant) {
            Some(tenant) => self.get::<Cache>().binding(tenant, &requester.version, request).await,
            None => Error::no_route().in_status_line(),
        }
    }

    pub fn workers_cache(&self) -> &WorkersCache {
        &self.get::<Cache>().workers
    }

    /// Answers the `CONNECT` of a Hyperdrive binding.
    pub fn database(&self, requester: &Requester, request: Request) -> Response {
        Tally::of(requester.tenant).add_operation("hyperdrive");
        self.get::<Hyperdrive>().connect(requester, request)
    }

    /// What a binding leads to, if that still exists and is the requester's.
    fn resource(&self, requester: &Requester, binding: &Binding) -> Result<Resource> {
        let catalog = self.node.native.member.catalog();
        let namespace = catalog.bound(&requester.version, binding).filter(|it| it.tenant == requester.tenant);
        let (tenant, namespace) = catalog.tenant(requester.tenant).zip(namespace).ok_or(Refusal::Deleted)?;
        Ok(Resource { tenant: tenant.clone(), namespace: namespace.clone() })
    }

    /// Finds a service, and counts one operation on it.
    fn operation(&self, tenant: TenantId, is_wanted: impl Fn(&Definition) -> bool) -> Option<&dyn Service> {
        let (definition, service) = crate::definitions().zip(&*self.all).find(|(it, _)| is_wanted(it))?;
        Tally::of(tenant).add_operation(definition.name);
        Some(&**service)
    }

    pub(crate) fn find(&self, is_wanted: impl Fn(&Definition) -> bool) -> Option<&dyn Service> {
        Some(&*self.all[crate::definitions().position(is_wanted)?])
    }

    fn get<S: Service>(&self) -> &S {
        self.all.iter().find_map(|service| (&**service as &dyn Any).downcast_ref()).expect("it is listed")
    }
}
