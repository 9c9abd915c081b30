//! KV as a [`Service`].

use std::sync::Arc;

use axum::response::Response;
use http::{Method, request::Parts};
use leasehold_api::service::{BindingType, Described, Naming, Offer, ResourceType, Routes, Wanted};
use leasehold_model::{Format, Kind, Shares, catalog::Namespace, version::Binding};
use leasehold_runtime::config::{self, Wiring};
use serde::Deserialize;
use serde_json::{Value, json, value::RawValue};

use super::{BULK_BYTES, Kv, KvWrites, Put, ReadCache, news};
use crate::{
    service::{Bound, Definition, Layout, Node, Service, data_routes},
    table::Table,
    wire::{Incoming, Result},
};

pub const KIND: Kind = Kind::numbered(1);

const NAMESPACES: ResourceType = ResourceType {
    kind: KIND,
    noun: "KV namespace",
    path: "/storage/kv/namespaces",
    codes: (10041, 10014),
    naming: Naming::ById(hex::encode),
    provision: Some(Default::default),
    runs: None,
};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Fields {
    namespace_id: String,
}

const BINDING: BindingType = BindingType {
    name: "kv_namespace",
    parse: |written| Ok(Wanted::resource(written.read::<Fields>()?.namespace_id)),
    describe: |_, namespace| json!({ "namespace_id": namespace.map(|it| NAMESPACES.public_id(it)) }),
    wiring: Wiring::Native(|node, _| config::Value::Kv(node)),
};

#[async_trait::async_trait]
impl Service for Kv {
    fn definition() -> Definition {
        // JSON can have a line break only as white space.
        let head_as_json =
            |head: &[u8]| RawValue::from_string(str::from_utf8(head).ok()?.replace(['\r', '\n'], " ")).ok();
        Definition {
            name: "kv",
            offer: Offer { format: Format::FIRST, binding: Some(BINDING), resource: Some(&NAMESPACES) },
            objects: vec![(KIND, Layout::Table { head_as_json, head_from_json })],
        }
    }

    fn start(node: &Node) -> Self {
        let (tables, cache) = (node.tables.clone(), Arc::new(ReadCache::new(node.native.env.clone())));
        Self { bulk_gets: Shares::new(BULK_BYTES), tables, writes: KvWrites::new(cache.clone()), cache }
    }

    async fn serve(&self, bound: Bound<'_>, request: &Parts, body: &mut Incoming) -> Result<Response> {
        self.binding(&bound.resource()?.table(), request, body).await
    }

    fn routes(&self) -> Routes {
        let data = data_routes(&NAMESPACES, self, Self::api);
        Routes { account: Described(&NAMESPACES, describe).routes().merge(data), ..Routes::default() }
    }

    fn reverted(&self, table: &Table, keys: &[String]) {
        self.writes.wrote(table, Vec::from_iter(keys.iter().map(|key| news::digest(table.namespace, key))));
    }
}

fn describe(namespace: &Namespace) -> Value {
    json!({ "id": NAMESPACES.public_id(namespace), "title": namespace.name, "supports_url_encoding": true })
}

/// Whether other nodes must hear of a request before it is answered.
pub fn is_kv_write(binding: &Binding, method: &Method) -> bool {
    matches!(*method, Method::PUT | Method::DELETE)
        && binding.platform().is_some_and(|it| it.r#type == BINDING.name)
}

fn head_from_json(
    key: &str,
    json: Option<&RawValue>,
    size: u64,
) -> std::result::Result<bytes::Bytes, String> {
    if crate::r2::head_from_json(key, json, size).is_ok() {
        return Err("it was exported from an R2 bucket".into());
    }
    let put = Put { key, metadata: json.map(|it| it.get().as_bytes()), length: Some(size), ..Put::default() };
    put.check(0, 0).map(|(head, _)| head).map_err(|error| error.message)
}
