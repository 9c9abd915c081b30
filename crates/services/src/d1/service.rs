//! D1 as a [`Service`].

use std::sync::Arc;

use axum::{
    Json, Router,
    response::{IntoResponse, Response},
};
use http::{header::CONTENT_TYPE, request::Parts};
use leasehold_api::service::{
    BindingType, Described, Naming, Offer, Resolver, ResourceType, Routes, Wanted, time, uuid,
};
use leasehold_model::{Format, Kind, Shares, catalog::Namespace};
use leasehold_runtime::config::{self, Wiring};
use serde::Deserialize;
use serde_json::{Value, json};

use super::{ANSWERS_BYTES, CALL, D1, UNREAD_BYTES, database_code};
use crate::{
    service::{Bound, Definition, Layout, Node, Service, data_routes},
    wire::{Error, Incoming, Result},
};

pub const DATABASES: ResourceType = ResourceType {
    kind: Kind::numbered(4),
    noun: "D1 database",
    path: "/d1/database",
    codes: (7404, 7502),
    naming: Naming::ById(uuid),
    provision: Some(Default::default),
    runs: None,
};

/// D1's queries and rows are not counted. Wrangler takes a refusal for no rows, and prints their sum as 0.
/// These two rows add up to no number, which it prints as NaN, or as `null` in JSON.
const D1_NOT_COUNTED: &str = r#"{"errors": [{"message": "Leasehold does not count D1's queries or rows"}],
    "data": {"viewer": {"accounts": [{"d1AnalyticsAdaptiveGroups": [
        {"sum": {"readQueries": 1e999, "writeQueries": 1e999, "rowsRead": 1e999, "rowsWritten": 1e999}},
        {"sum": {"readQueries": -1e999, "writeQueries": -1e999, "rowsRead": -1e999, "rowsWritten": -1e999}}]}]}}}"#;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Fields {
    id: Option<String>,
    database_id: Option<String>,
}

const BINDING: BindingType = BindingType {
    name: "d1",
    parse: |written| {
        let Fields { id, database_id } = written.read()?;
        database_id.or(id).map(Wanted::resource).ok_or_else(|| written.invalid("it has no id"))
    },
    describe: |_, database| {
        let id = database.map(|it| DATABASES.public_id(it));
        json!({ "id": id, "database_id": id })
    },
    wiring: Wiring::Native(|node, _| config::Value::fetching("cloudflare-internal:d1-api", node)),
};

#[async_trait::async_trait]
impl Service for D1 {
    fn definition() -> Definition {
        Definition {
            name: "d1",
            offer: Offer { format: Format::FIRST, binding: Some(BINDING), resource: Some(&DATABASES) },
            objects: vec![(DATABASES.kind, Layout::Database { code: database_code })],
        }
    }

    fn start(node: &Node) -> Self {
        Self {
            node: node.native.clone(),
            objects: node.objects.clone(),
            past: crate::past::Past::of(node),
            tables: node.tables.clone(),
            answers: Shares::new(ANSWERS_BYTES),
            unread: Shares::new(UNREAD_BYTES),
            transfers: Arc::default(),
            turns: Arc::default(),
            waiting: Arc::default(),
            jobs: node.jobs.clone(),
        }
    }

    async fn serve(&self, bound: Bound<'_>, request: &Parts, body: &mut Incoming) -> Result<Response> {
        self.binding(&bound.resource()?.table(), request, body).await
    }

    /// The binding looks for an error in the body of a successful response.
    fn refusal(&self, error: &Error) -> Response {
        Json(json!({"success": false, "error": error.message})).into_response()
    }

    fn routes(&self) -> Routes {
        let account =
            Described(&DATABASES, describe).routes().merge(data_routes(&DATABASES, self, Self::api));
        let uncounted = || ([(CONTENT_TYPE, "application/json")], D1_NOT_COUNTED).into_response();
        let info: Resolver = Arc::new(move |_, _, _| Box::pin(async move { Ok(uncounted()) }));
        let graphql = vec![("getD1MetricsOverviewQuery", info)];
        Routes { account, root: self.transfer_routes(), graphql, ..Routes::default() }
    }

    fn calls(&self) -> Router {
        let d1 = self.clone();
        self.node.as_owner(CALL, move |_, place, call| d1.clone().run_here(place, call))
    }
}

fn describe(database: &Namespace) -> Value {
    let (id, created) = (DATABASES.public_id(database), time(database.created_ms));
    json!({ "uuid": id, "name": database.name, "created_at": created, "version": "production" })
}
