//! Secrets Store: values that a tenant's functions share, and that change with no deploy.
//!
//! A store is one object, since its values are too large for the catalog. Nodes read it through a cache, whose key has the
//! store's [`Edition`]. A change is confirmed only once every node has a new edition from the catalog. So no cached value
//! is older than a confirmed change, and nodes may go on with theirs while the object has no owner.

mod routes;
mod store;

use std::{sync::Arc, time::Duration};

use axum::{
    Router,
    response::{IntoResponse, Response},
};
use http::{StatusCode, request::Parts};
use leasehold_api::service::{BindingType, Naming, Offer, OnePart, ResourceType, Routes, Wanted};
use leasehold_model::{
    Format, Kind, NamespaceId, ObjectId, ObjectKey, TenantId,
    catalog::{Namespace, Tenant},
    service::Settings,
};
use leasehold_native::{Native, Place};
use leasehold_peer::Secret;
use leasehold_runtime::config::Wiring;
use serde::{Deserialize, Serialize};
use serde_json::json;

use self::store::Store;
use crate::{
    kv::ReadCache,
    service::{Bound, Definition, Layout, Node, Resource, Service},
    table::{Content, Entry},
    wire::{Error, Incoming, Result},
};

/// For how long a node uses a value that it can't read again.
const WITHOUT_OWNER: Duration = Duration::from_secs(24 * 60 * 60);

const STORES: ResourceType = ResourceType {
    kind: Kind::numbered(14),
    noun: "secrets store",
    path: "/secrets_store/stores",
    codes: (1001, 1003),
    naming: Naming::ById(hex::encode),
    provision: Some(Default::default),
    runs: None,
};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Fields {
    store_id: String,
    secret_name: String,
}

const BINDING: BindingType = BindingType {
    name: "secrets_store_secret",
    parse: |written| {
        let Fields { store_id, secret_name } = written.read()?;
        let settings = Settings::of(&OnePart { part: written.short(&secret_name)? });
        Ok(Wanted { settings, ..Wanted::resource(store_id) })
    },
    describe: |settings, store| {
        let name = settings.read().map(|OnePart { part }| part);
        json!({ "store_id": store.map(|it| STORES.public_id(it)), "secret_name": name })
    },
    wiring: Wiring::Glue(include_str!("binding.js")),
};

/// A store's settings.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Edition {
    number: u64,
    modified_ms: u64,
}

impl Edition {
    fn of(store: &Namespace) -> Self {
        let first = Self { number: 0, modified_ms: store.created_ms };
        store.detail.resource().and_then(|it| it.settings.read()).unwrap_or(first)
    }
}

fn place(store: NamespaceId, tenant: &Tenant) -> Place {
    Place::new(ObjectKey { kind: STORES.kind, namespace: store, id: ObjectId([0; 32]) }, tenant.group)
}

fn sealing_context(tenant: TenantId) -> String {
    format!("secrets store {tenant}")
}

#[derive(Clone)]
pub(crate) struct SecretsStore {
    stores: Native<Store>,
    cache: Arc<ReadCache<(NamespaceId, Edition, String)>>,
    cluster_secret: Secret,
}

#[async_trait::async_trait]
impl Service for SecretsStore {
    fn definition() -> Definition {
        Definition {
            name: "secrets_store",
            offer: Offer { format: Format::V0_6, binding: Some(BINDING), resource: Some(&STORES) },
            objects: vec![(STORES.kind, Layout::Native)],
        }
    }

    fn start(node: &Node) -> Self {
        Self {
            stores: Native::start(&node.native).0,
            cache: Arc::new(ReadCache::new(node.native.env.clone())),
            cluster_secret: node.options.secret.clone(),
        }
    }

    async fn serve(&self, bound: Bound<'_>, _: &Parts, _: &mut Incoming) -> Result<Response> {
        let (OnePart { part: name }, Resource { tenant, namespace }) = (bound.settings()?, bound.resource()?);
        let load = || {
            let (stores, place, read) =
                (self.stores.clone(), place(namespace.id, tenant), store::Read(name.clone()));
            async move { stores.call(place, read).await }
        };
        let key = (namespace.id, Edition::of(namespace), name.clone());
        // A secret never expires, so any time will do.
        let found = self.cache.get(key, WITHOUT_OWNER, 0, load).await?.entry;
        let Some(Entry { head: scopes, content: Content::Inline(sealed), .. }) = found.as_deref() else {
            return Err(Error::new(StatusCode::NOT_FOUND, format!("Secret \"{name}\" not found")));
        };
        if !scopes.split(|byte| *byte == b',').any(|scope| scope == b"workers") {
            return Err(Error::bad(format!("Secret \"{name}\" lacks the scope \"workers\"")));
        }
        let value = self.cluster_secret.open(&sealing_context(tenant.id), sealed);
        Ok(value.map_err(|error| Error::new(StatusCode::INTERNAL_SERVER_ERROR, error))?.into_response())
    }

    fn refusal(&self, error: &Error) -> Response {
        (error.status, error.message.clone()).into_response()
    }

    fn routes(&self) -> Routes {
        Routes { account: self.router(), ..Routes::default() }
    }

    fn calls(&self) -> Router {
        (self.stores.route::<store::Read>())
            .merge(self.stores.route::<store::List>())
            .merge(self.stores.route::<store::Change>())
    }
}
