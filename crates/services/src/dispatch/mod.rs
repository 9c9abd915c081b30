//! Dispatch namespaces. Their [scripts](leasehold_model::dispatch) are functions, so the API stores those, and the
//! call path reaches them.

use axum::{Router, routing::get};
use leasehold_api::service::{
    ApiError, BindingType, Call, Described, Naming, Offer, Reply, ResourceType, Routes, Wanted, ensure, ok,
    time, uuid,
};
use leasehold_model::{
    Format,
    catalog::{Catalog, Edit, Namespace},
    dispatch::{self, Dispatcher},
    service::Settings,
};
use leasehold_runtime::config::Wiring;
use serde::{Deserialize, de::IgnoredAny};
use serde_json::{Value, json};

use crate::service::{Definition, Node, Service};

const NAMESPACES: ResourceType = ResourceType {
    kind: dispatch::KIND,
    noun: "dispatch namespace",
    path: "/workers/dispatch/namespaces",
    codes: (100_119, 100_120),
    naming: Naming::ByName { follows_name: true, longest: 63 },
    provision: Some(Default::default),
    runs: None,
};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Fields {
    namespace: String,
    outbound: Option<IgnoredAny>,
}

const BINDING: BindingType = BindingType {
    name: dispatch::BINDING_TYPE,
    parse: |written| {
        let Fields { namespace, outbound } = written.read()?;
        ensure(outbound.is_none(), || written.invalid("outbound Workers are not supported"))?;
        Ok(Wanted {
            copied: Some(|it| Settings::of(&Dispatcher { namespace: it.name.clone() })),
            ..Wanted::resource(namespace)
        })
    },
    describe: |settings, _| json!(settings.read::<Dispatcher>().unwrap_or_default()),
    wiring: Wiring::Stubs,
};

pub(crate) struct Dispatch;

impl Service for Dispatch {
    fn definition() -> Definition {
        let offer = Offer { format: Format::V0_6, binding: Some(BINDING), resource: Some(&NAMESPACES) };
        Definition { name: "dispatch", offer, objects: Vec::new() }
    }

    fn start(_: &Node) -> Self {
        Self
    }

    fn routes(&self) -> Routes {
        let add = |call, headers, new| Described(&NAMESPACES, |it| describe(it, 0)).add(call, headers, new);
        let account = Router::new()
            .route(NAMESPACES.path, get(list).post(add))
            .route(&format!("{}/{{resource}}", NAMESPACES.path), get(show).delete(delete));
        Routes { account, ..Routes::default() }
    }
}

fn scripts_in(catalog: &Catalog, namespace: &Namespace) -> usize {
    let functions = catalog.functions_of(namespace.tenant);
    functions.filter(|it| dispatch::namespace_of(&it.name) == Some(&namespace.name)).count()
}

fn describe(namespace: &Namespace, scripts: usize) -> Value {
    json!({
        "namespace_id": uuid(namespace.id.0),
        "namespace_name": namespace.name,
        "created_on": time(namespace.created_ms),
        "modified_on": time(namespace.created_ms),
        "script_count": scripts,
        "trusted_workers": false,
    })
}

async fn list(call: Call) -> Reply {
    call.page_of(call.resources(&NAMESPACES), |it| describe(it, scripts_in(&call.catalog, it)))
}

async fn show(call: Call) -> Reply {
    let namespace = call.resource(&NAMESPACES)?;
    ok(describe(&namespace, scripts_in(&call.catalog, &namespace)))
}

/// Its scripts' objects would go with them, so it must be empty.
async fn delete(call: Call) -> Reply {
    let change = call.edit(call.tenant.id, |draft| {
        let namespace = NAMESPACES.find(&draft.catalog, draft.tenant, call.param("resource"))?;
        ensure(scripts_in(&draft.catalog, &namespace) == 0, || {
            let name = &namespace.name;
            ApiError::invalid(format!(
                "the dispatch namespace {name:?} still has scripts; delete each with `wrangler delete {name}:SCRIPT`"
            ))
        })?;
        draft.push(Edit::DeleteNamespace(namespace.id));
        Ok(())
    });
    ok(change.await?)
}
