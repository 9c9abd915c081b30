//! R2 as a [`Service`].

use axum::{Router, extract::Request, response::Response};
use http::request::Parts;
use leasehold_api::{
    Api,
    service::{BindingType, Naming, Offer, ResourceType, Routes, Wanted, refuse_jurisdiction},
};
use leasehold_model::{Format, Kind, Shares, catalog::Catalog};
use leasehold_runtime::config::{Value, Wiring};
use serde::Deserialize;
use serde_json::{
    json,
    value::{RawValue, to_raw_value},
};

use super::{
    Duties, R2, calls, check_key, cors, head::Head, lifecycle, notifications, outbox, public, s3, sites,
    uploads,
};
use crate::{
    service::{Bound, Definition, Layout, Node, Service, Site, data_routes},
    wire::{Error, Incoming, Result},
};

pub const BUCKETS: ResourceType = ResourceType {
    kind: Kind::numbered(2),
    noun: "R2 bucket",
    path: "/r2/buckets",
    codes: (10006, 10004),
    naming: Naming::ByName { follows_name: true, longest: 63 },
    provision: Some(Default::default),
    runs: None,
};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Fields {
    bucket_name: String,
    jurisdiction: Option<String>,
}

const BINDING: BindingType = BindingType {
    name: "r2_bucket",
    parse: |written| {
        let Fields { bucket_name, jurisdiction } = written.read()?;
        refuse_jurisdiction(jurisdiction.as_deref()).map(|()| Wanted::resource(bucket_name))
    },
    describe: |_, bucket| json!({ "bucket_name": bucket.map(|it| &it.name) }),
    wiring: Wiring::Native(|node, _| Value::R2(node)),
};

#[async_trait::async_trait]
impl Service for R2 {
    fn definition() -> Definition {
        let head_as_json =
            |head: &[u8]| to_raw_value(&leasehold_native::cbor::decode::<serde_json::Value>(head).ok()?).ok();
        Definition {
            name: "r2",
            offer: Offer { format: Format::FIRST, binding: Some(BINDING), resource: Some(&BUCKETS) },
            objects: vec![(BUCKETS.kind, Layout::Table { head_as_json, head_from_json })],
        }
    }

    fn start(node: &Node) -> Self {
        node.tables.partitions.follow_catalog(Duties::configured);
        Self { tables: node.tables.clone(), buffered: Shares::new(s3::BUFFERED_BYTES) }
    }

    fn site(catalog: &Catalog, base_domain: &str, host: &str) -> Option<Site> {
        sites::find(catalog, base_domain, host)
    }

    async fn visit(&self, api: &Api, site: Site, request: Request) -> Response {
        self.serve_site(api, site, request).await
    }

    async fn serve(&self, bound: Bound<'_>, request: &Parts, body: &mut Incoming) -> Result<Response> {
        self.binding(&bound.resource()?.table(), request, body).await
    }

    fn refusal(&self, error: &Error) -> Response {
        Self::binding_error(error)
    }

    fn routes(&self) -> Routes {
        let rules = [cors::routes(), lifecycle::routes(), notifications::routes(), public::routes()];
        let account = rules.into_iter().fold(self.bucket_routes(), Router::merge).merge(data_routes(
            &BUCKETS,
            self,
            Self::api,
        ));
        Routes { account, graphql: vec![self.usage_query()], ..Routes::default() }
    }

    fn calls(&self) -> Router {
        let partitions = &self.tables.partitions;
        (partitions.route::<calls::Put>())
            .merge(partitions.route::<calls::Begin>())
            .merge(partitions.route::<calls::AddPart>())
            .merge(partitions.route::<calls::Complete>())
            .merge(partitions.route::<calls::CompleteIf>())
            .merge(partitions.route::<calls::Abort>())
            .merge(partitions.route::<uploads::ListUploads>())
            .merge(partitions.route::<uploads::ListParts>())
            .merge(partitions.route::<outbox::Sent>())
    }
}

pub fn head_from_json(
    key: &str,
    json: Option<&RawValue>,
    size: u64,
) -> std::result::Result<bytes::Bytes, String> {
    let head = serde_json::from_str::<Head>(json.map_or("null", RawValue::get));
    let mut head = head.map_err(|_| "its metadata is not that of an R2 object")?;
    head.metadata = check_key(key).and(head.metadata.accept()).map_err(|fault| fault.to_string())?;
    let refusal = || format!("its file has {size} bytes, and its metadata says {}", head.size);
    (head.size == size).then(|| head.encode()).ok_or_else(refusal)
}
