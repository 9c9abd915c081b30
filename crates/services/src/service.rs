//! What a service is. `docs/internals/adding-a-service.md` has the steps for a new one.

use std::{any::Any, path::PathBuf, sync::Arc};

use axum::{Router, extract::Request, response::Response, routing::any};
use bytes::Bytes;
use http::request::Parts;
use leasehold_api::{
    Api,
    service::{ApiError, Call, Offer, ResourceType, Routes, refuse_jurisdiction},
};
use leasehold_model::{
    Kind, NamespaceId, Tally,
    catalog::{Catalog, Namespace, Tenant},
    service::Settings,
    version::Version,
};
use leasehold_native::NativeNode;
use leasehold_objects::Objects;
use leasehold_peer::Secret;
use leasehold_runtime::{Requester, Runtimes};
use serde::de::DeserializeOwned;
use serde_json::value::RawValue;

use crate::{
    table::{Table, Tables},
    wire::{self, Error, Incoming, Result},
};

/// One service's part on a node.
#[async_trait::async_trait]
pub(crate) trait Service: Any + Send + Sync {
    fn definition() -> Definition
    where
        Self: Sized;

    /// Runs once on each node, before any request.
    fn start(node: &Node) -> Self
    where
        Self: Sized;

    /// Answers a request on its binding, which has passed the function's gate.
    async fn serve(&self, _: Bound<'_>, _: &Parts, _: &mut Incoming) -> Result<Response> {
        Err(Error::no_route())
    }

    /// An error, in the form that its binding expects.
    fn refusal(&self, error: &Error) -> Response {
        error.in_status_line()
    }

    /// Says whether a host is its own. It is asked only about those that no function has.
    fn site(_: &Catalog, _base_domain: &str, _host: &str) -> Option<Site>
    where
        Self: Sized,
    {
        None
    }

    /// Answers a request for one of its sites. The sender may be anyone, and its body has no limit yet.
    async fn visit(&self, _: &Api, _: Site, _: Request) -> Response {
        Error::no_route().in_status_line()
    }

    /// What Wrangler and the operator call.
    fn routes(&self) -> Routes {
        Routes::default()
    }

    /// What other nodes call, under `/services`.
    fn calls(&self) -> Router {
        Router::new()
    }

    /// These keys of its table may have been changed by `leasehold revert`.
    fn reverted(&self, _: &Table, _keys: &[String]) {}

    /// Starts no more work on a node that is draining, and waits for what is in progress.
    async fn finish(&self) {}
}

/// What is known of a service with no node running. It has no defaults, so that nothing is left out by oversight.
pub struct Definition {
    /// Of its folder, where the conformance test finds its probe.
    pub name: &'static str,
    pub offer: Offer,
    /// The kinds of object that it runs. Each object must lie in the namespace of a resource, and is erased with that.
    pub objects: Vec<(Kind, Layout)>,
}

/// How one kind of object holds its data, which is all that backups, exports and reverts need to know.
#[derive(Clone, Copy)]
pub enum Layout {
    /// The partitions of a table of keys. Only these have files of their own in the bucket.
    Table { head_as_json: fn(&[u8]) -> Option<Box<RawValue>>, head_from_json: HeadFromJson },
    /// One object for each resource, which runs the service's code in a sandboxed workerd.
    Database { code: fn(&Namespace) -> Version },
    /// Objects whose code is Rust. An older copy would repeat its work, so only a lost one is reverted.
    Native,
}

/// For an import: the head of a key with this metadata and a value of this size, or why the table can't have it.
pub type HeadFromJson = fn(&str, Option<&RawValue>, u64) -> std::result::Result<Bytes, String>;

impl Layout {
    /// `None` for a tenant's own objects, and for those of a service that this release lacks.
    pub fn of(kind: Kind) -> Option<Self> {
        let all = crate::definitions().flat_map(|service| &service.objects);
        all.chain(&[(Kind::JANITOR, Self::Native)]).find(|it| it.0 == kind).map(|it| it.1)
    }

    pub fn is_table(kind: Kind) -> bool {
        matches!(Self::of(kind), Some(Self::Table { .. }))
    }
}

/// What a service runs on. It has no bucket: a large value goes in a table, where backups and deletions find it.
pub(crate) struct Node {
    pub native: NativeNode,
    pub tables: Tables,
    pub runtimes: Runtimes,
    pub objects: Objects,
    pub options: Options,
    /// What API requests have begun, and goes on without them.
    pub jobs: tokio_util::task::TaskTracker,
}

/// What the operator has given the node.
pub struct Options {
    /// A scratch folder of the services' own, which is emptied.
    pub dir: PathBuf,
    pub secret: Secret,
    pub models: crate::AiModels,
    pub relay: Option<crate::SmtpRelay>,
    pub mail_listener: Option<Arc<tokio::net::TcpListener>>,
}

/// A host on the public port that a service answers, with no function behind it.
pub struct Site {
    pub tenant: Arc<Tenant>,
    /// Whether its clients are programs, which must get bodies in the coding that they were stored in.
    pub is_api: bool,
    /// That of the service's resources.
    pub(crate) kind: Kind,
    /// The name or id of the one that the host stands for.
    pub(crate) resource: Option<String>,
}

/// The binding that a request came through.
pub(crate) struct Bound<'a> {
    pub requester: &'a Requester,
    pub(super) settings: &'a Settings,
    pub(super) resource: Option<Resource>,
}

impl Bound<'_> {
    pub fn settings<T: DeserializeOwned>(&self) -> Result<T> {
        self.settings.read().ok_or_else(|| Error::bad("The binding's settings can't be read."))
    }

    pub fn resource(&self) -> Result<&Resource> {
        self.resource.as_ref().ok_or_else(Error::no_route)
    }
}

/// A resource that exists, and is known to be the caller's.
pub(crate) struct Resource {
    pub tenant: Arc<Tenant>,
    pub namespace: Arc<Namespace>,
}

impl Resource {
    pub fn find(catalog: &Catalog, id: NamespaceId) -> Option<Self> {
        let namespace = catalog.namespace(id)?.clone();
        Some(Self { tenant: catalog.tenant(namespace.tenant)?.clone(), namespace })
    }

    /// Every resource has one. Where its own objects are something else, this is one of KV's beside them.
    pub fn table(&self) -> Table {
        let own = Some(self.namespace.detail.kind()).filter(|kind| Layout::is_table(*kind));
        let (tenant, group) = (self.tenant.id, self.tenant.group);
        Table { kind: own.unwrap_or(crate::kv::KIND), namespace: self.namespace.id, tenant, group }
    }
}

/// A request to the API for a resource's data.
pub(crate) struct Asked {
    pub call: Call,
    pub resource: Resource,
    /// What follows the resource's own path, still percent-encoded.
    pub path: String,
    pub request: Request,
}

/// Sends `answer` the requests for anything under a resource's path.
pub(crate) fn data_routes<S, F>(
    of: &'static ResourceType,
    service: &S,
    answer: fn(S, Asked) -> F,
) -> Router<Api>
where
    S: Service + Clone,
    F: Future<Output = Result<Response>> + Send + 'static,
{
    let (service, depth) = (service.clone(), of.path.matches('/').count());
    let handler = async move |call: Call, request: Request| {
        refuse_jurisdiction(wire::header(request.headers(), "cf-r2-jurisdiction"))?;
        let resource = Resource { tenant: call.tenant.clone(), namespace: call.resource(of)? };
        let path = request.uri().path().splitn(depth + 3, '/').last().unwrap_or_default().to_owned();
        Tally::of(call.tenant.id).add_operation(crate::name_of(of.kind));
        let answered = answer(service, Asked { call, resource, path, request }).await;
        Ok::<_, ApiError>(answered.unwrap_or_else(|error| error.in_envelope()))
    };
    Router::new().route(&format!("{}/{{resource}}/{{*rest}}", of.path), any(handler))
}
