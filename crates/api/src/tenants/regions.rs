//! Moves a tenant to another region.

use axum::{
    Router,
    extract::{Path, State},
    routing::get,
};
use leasehold_control::ChooseError;
use leasehold_model::Format;
use serde::{Deserialize, Serialize};

use super::named;
use crate::{
    Api,
    envelope::{ApiError, Json, Reply, ensure, ok},
};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TenantMove {
    pub region: String,
    /// The operator knows that any other tenants of its group move too.
    #[serde(default)]
    pub together: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Whereabouts {
    /// It changes once every node of the old region knows of the move.
    pub region: Option<String>,
    pub shards_there: u32,
}

pub fn router() -> Router<Api> {
    Router::new().route("/tenants/{tenant}/region", get(show).put(start))
}

pub fn refusal(error: ChooseError) -> ApiError {
    match error {
        ChooseError::Unavailable => ApiError::unavailable(error),
        _ => ApiError::invalid(error),
    }
}

async fn show(State(api): State<Api>, Path(name): Path<String>) -> Reply {
    let group = named(&api.member.catalog(), &name)?.group;
    ok(Whereabouts { region: api.member.home(group), shards_there: api.member.shards_at_home(group) })
}

async fn start(State(api): State<Api>, Path(name): Path<String>, Json(to): Json<TenantMove>) -> Reply {
    api.member.format().require(Format::V0_6, "moving a tenant").map_err(ApiError::invalid)?;
    let catalog = api.member.catalog();
    let tenant = named(&catalog, &name)?;
    let others = catalog.tenants().filter(|other| other.group == tenant.group && other.id != tenant.id);
    let others = Vec::from_iter(others.map(|other| other.name.as_str())).join(", ");
    ensure(to.together || others.is_empty(), || {
        ApiError::invalid(format!("{name} shares its shards with {others}; add --together to move them all"))
    })?;
    api.member.rehome(tenant.group, &to.region).await.map_err(refusal)?;
    ok(())
}
