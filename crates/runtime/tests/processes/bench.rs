//! A node's runtime on its own, with a backend that echoes what it is asked.

use std::sync::Arc;

use axum::{body::Body, response::IntoResponse};
use leasehold_bucket::Bucket;
use leasehold_model::{
    Env, FunctionId, GroupId, Kind, NamespaceId, TenantId, VersionId,
    catalog::Tenant,
    service::PlatformBinding,
    version::{Binding, Code, Module, ModuleKind, Version},
};
use leasehold_peer::Secret;
use leasehold_runtime::{
    Backend, Options, Process, Request, Requester, Response, RunError, Runtimes, Surroundings, Tools,
    Versions, Way,
    config::{Value, Wiring},
};
use tokio::net::UnixStream;

pub struct Bench {
    pub runtimes: Runtimes,
    pub tenant: Arc<Tenant>,
    pub dir: tempfile::TempDir,
}

struct Echo;

#[async_trait::async_trait]
impl Backend for Echo {
    async fn binding(&self, requester: &Requester, binding: &Binding, request: Request) -> Response {
        let namespace = binding.namespace().map(|id| id.to_string()).unwrap_or_default();
        format!("{} {namespace} {}", requester.tenant, request.uri()).into_response()
    }

    async fn cache(&self, _: &Requester, request: Request) -> Response {
        ([("cf-cache-status", "HIT")], request.uri().to_string()).into_response()
    }

    fn database(&self, _: &Requester, _: Request) -> Response {
        http::StatusCode::NOT_FOUND.into_response()
    }

    async fn stub(&self, _: Requester, _: leasehold_annex::Held<UnixStream>) {}

    async fn way(&self, _: &Requester, request: Request) -> Way {
        Way::Network(request)
    }
}

fn wirings(r#type: &str) -> Option<Wiring> {
    match r#type {
        "kv_namespace" => Some(Wiring::Native(|node, _| Value::Kv(node))),
        "d1" => Some(Wiring::Native(|node, _| Value::fetching("cloudflare-internal:d1-api", node))),
        _ => None,
    }
}

pub fn binding_to(r#type: &str, namespace: NamespaceId) -> Binding {
    let resource = Some((Kind::numbered(1), namespace));
    Binding::Platform(PlatformBinding { r#type: r#type.into(), resource, settings: Default::default() })
}

impl Bench {
    pub async fn new() -> Self {
        Self::with(|_| {}).await
    }

    pub async fn with(adjust: impl FnOnce(&mut Options)) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let workerd = Tools::new(Tools::default_cache()).workerd().await.unwrap();
        // Deeper than a socket address can name.
        let mut options = Options::new(workerd, dir.path().join("deep folder ".repeat(12)));
        adjust(&mut options);
        let secret: Secret = Secret::generate().parse().unwrap();
        let versions = Versions::new(Bucket::in_memory(), &secret);
        let (runtimes, incoming) =
            Runtimes::start(options, versions, Surroundings { wirings, ..Default::default() }).await.unwrap();
        tokio::spawn(incoming.serve(Arc::new(Echo)));
        let tenant = Tenant::new(TenantId::random(&Env::system()), "tenant", GroupId(0));
        Self { runtimes, tenant: tenant.into(), dir }
    }

    pub fn version(&self, code: Code) -> Version {
        let env = Env::system();
        Version::new(VersionId::random(&env), self.tenant.id, FunctionId::random(&env), code)
    }

    pub fn script(&self, source: &str) -> Version {
        self.version(Code::Modules(vec![module("main.js", ModuleKind::EsModule, source.as_bytes())]))
    }

    pub async fn deploy(&self, version: Version) -> VersionId {
        self.runtimes.versions().put(&version).await.unwrap();
        version.id
    }

    /// The process that a request would go to.
    pub async fn process(&self, version: VersionId) -> Process {
        self.runtimes.book(&self.tenant, version).await.unwrap().process().clone()
    }

    pub async fn try_get(&self, version: VersionId, path: &str) -> Result<Response, RunError> {
        let request = http::Request::get(format!("https://example.com{path}")).body(Body::empty());
        self.runtimes.fetch(&self.tenant, version, request.unwrap()).await
    }

    pub async fn get(&self, version: VersionId, path: &str) -> String {
        text(self.try_get(version, path).await.unwrap()).await
    }
}

pub fn module(name: &str, kind: ModuleKind, content: &[u8]) -> Module {
    Module { name: name.into(), kind, content: content.to_vec().into() }
}

pub async fn text(response: Response) -> String {
    String::from_utf8(axum::body::to_bytes(response.into_body(), usize::MAX).await.unwrap().into()).unwrap()
}
