//! What Wrangler asks outside an account's path: who the token is, and about zones.

use std::collections::HashMap;

use axum::{
    Router,
    extract::{Query, State},
    routing::{get, post},
};
use serde_json::{Value, json};

use crate::{
    Api,
    auth::{Call, Caller},
    envelope::{Reply, Result, ok, time},
    graphql, routes, tail,
};

pub fn router() -> Router<Api> {
    Router::new()
        .route("/user/tokens/verify", get(verify))
        .route("/user", get(user))
        .route("/accounts", get(async |State(api), caller| ok(accounts(&api, caller)?)))
        .route("/accounts/{account}/tokens/verify", get(verify))
        .route("/accounts/{account}/containers/applications", get(async |_: Call| ok([(); 0])))
        .route("/graphql", post(graphql::answer))
        .route("/memberships", get(memberships))
        .route("/zones", get(zones))
        .route("/zones/{account}/workers/routes", get(routes::of_tenant))
        .route("/tails/{ticket}", get(tail::connect))
}

fn accounts(api: &Api, caller: Caller) -> Result<Vec<Value>> {
    let catalog = api.member.catalog();
    let tenants = match caller {
        Caller::Operator | Caller::Deputy(_) => catalog.tenants().cloned().collect(),
        _ => vec![caller.tenant(&catalog, "")?],
    };
    Ok(tenants.iter().map(|tenant| json!({ "id": tenant.id, "name": tenant.name })).collect())
}

async fn verify(State(api): State<Api>, caller: Caller) -> Reply {
    let (catalog, mut shown) = (api.member.catalog(), json!({ "status": "active" }));
    if let Some(token) = caller.token().and_then(|hash| catalog.token(&hash)) {
        shown["id"] = json!(token.id());
        if let Some(end_ms) = token.expires_ms() {
            shown["expires_on"] = json!(time(end_ms));
        }
    }
    ok(shown)
}

async fn user(_: Caller) -> Reply {
    ok(json!({}))
}

async fn memberships(State(api): State<Api>, caller: Caller) -> Reply {
    let member_of = |account| json!({ "account": account, "roles": ["Administrator"] });
    ok(accounts(&api, caller)?.into_iter().map(member_of).collect::<Vec<_>>())
}

/// There are no zones here. Wrangler wants one for each route, so every name is in a zone that
/// stands for the whole tenant.
async fn zones(
    State(api): State<Api>,
    caller: Caller,
    Query(query): Query<HashMap<String, String>>,
) -> Reply {
    let tenant = caller.tenant(&api.member.catalog(), query.get("account.id").map_or("", String::as_str))?;
    let zone = |name| json!({ "id": tenant.id, "name": name, "status": "active" });
    ok(Vec::from_iter(query.get("name").map(zone)))
}
