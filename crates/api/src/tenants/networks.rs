//! The operator's grants of private networks to tenants.

use std::{collections::BTreeSet, net::IpAddr};

use axum::{
    Router,
    extract::{Path, State},
    routing::{get, put},
};
use ipnet::IpNet;
use leasehold_model::{
    Format,
    catalog::{Edit, Tenant},
};

use crate::{
    Api,
    envelope::{ApiError, Reply, Result, ensure, ok},
    tenants::named,
};

/// A connection that needs a grant looks through them at each write.
const MOST_NETWORKS: usize = 64;

pub fn router() -> Router<Api> {
    Router::new()
        .route("/tenants/{tenant}/networks", get(list))
        .route("/tenants/{tenant}/networks/{network}", put(grant).delete(revoke))
}

fn parse(text: &str) -> Result<String> {
    let invalid = |why: &str| ApiError::invalid(format!("{text:?} is not valid: {why}"));
    let network = (text.trim().parse::<IpNet>().ok())
        .or_else(|| text.trim().parse::<IpAddr>().ok().map(IpNet::from))
        .ok_or_else(|| {
            invalid("give an address or a network, such as 10.0.0.5 or 10.0.0.0/24, with no port")
        })?;
    let (address, whole) = (network.addr(), network.trunc());
    ensure(address == address.to_canonical(), || invalid("give it as IPv4"))?;
    ensure(network == whole, || invalid(&format!("give {address} for one address, or {whole} for all")))?;
    Ok(network.to_string())
}

async fn list(State(api): State<Api>, Path(name): Path<String>) -> Reply {
    ok(&named(&api.member.catalog(), &name)?.networks)
}

async fn change(api: &Api, name: &str, change: impl Fn(&mut BTreeSet<String>) -> Result<()>) -> Reply {
    api.member.format().require(Format::V0_6, "granting networks").map_err(ApiError::invalid)?;
    let id = named(&api.member.catalog(), name)?.id;
    let changed = api.edit(id, |draft| {
        let mut tenant = Tenant::clone(&*named(&draft.catalog, &id.to_string())?);
        change(&mut tenant.networks)?;
        draft.push(Edit::PutTenant(tenant));
        Ok(())
    });
    ok(changed.await?)
}

async fn grant(State(api): State<Api>, Path((name, network)): Path<(String, String)>) -> Reply {
    let network = parse(&network)?;
    let granted = change(&api, &name, |networks| {
        networks.insert(network.clone());
        ensure(networks.len() <= MOST_NETWORKS, || {
            ApiError::invalid(format!("a tenant can be granted at most {MOST_NETWORKS} networks"))
        })
    });
    granted.await
}

async fn revoke(State(api): State<Api>, Path((name, network)): Path<(String, String)>) -> Reply {
    let network = parse(&network)?;
    let unknown = || ApiError::missing(1003, format!("{name} has no grant of {network}"));
    change(&api, &name, |networks| ensure(networks.remove(&network), unknown)).await
}
