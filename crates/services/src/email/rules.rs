//! Which function takes the mail for each address. A domain's rules are in its grant, and so go with that.
//!
//! Wrangler sets them from a config's `addresses`, by way of a plan, or with `email routing rules`.

use std::collections::BTreeMap;

use axum::{
    Router,
    routing::{get, post},
};
use leasehold_api::service::{ApiError, Call, Draft, Json, Reply, Result, Routes, ensure, ok};
use leasehold_model::{
    FunctionId,
    catalog::{Catalog, Detail, Namespace},
    service::{ResourceDetail, Settings},
};
use lettre::Address;
use serde_json::{Value, json};

use super::{GRANTS, message::address};

/// Cloudflare's limit for a domain.
const MOST_RULES: usize = 200;
/// In place of a user's name, it takes the mail that no other rule does.
const ANYONE: &str = "*";

/// By the user's name in lower case.
type Rules = BTreeMap<String, FunctionId>;

fn rules_in(catalog: &Catalog, grant: &Namespace) -> Rules {
    let mut rules: Rules = grant.detail.resource().and_then(|it| it.settings.read()).unwrap_or_default();
    rules.retain(|_, function| catalog.function(*function).is_some());
    rules
}

/// `ann+tag@` goes where `ann@` does, unless it has a rule of its own.
pub fn function_for(catalog: &Catalog, to: &Address) -> Option<FunctionId> {
    let (rules, user) =
        (rules_in(catalog, GRANTS.find_anywhere(catalog, to.domain())?), to.user().to_lowercase());
    [&user, user.split('+').next()?, ANYONE].into_iter().find_map(|user| rules.get(user).copied())
}

pub fn routes() -> Routes {
    let one = get(show).put(put).delete(remove);
    let zone = Router::new().route("/rules", get(list).post(put)).route("/rules/{rule}", one);
    // A zone stands for its whole tenant. The rule for anyone names no domain, so a plan's zones have one.
    let root = Router::new().nest("/client/v4/zones/{account}/email/routing", zone.clone());
    let root = root.nest("/client/v4/zones/{account}/for/{domain}/email/routing", zone);
    Routes {
        account: Router::new().route("/email/routing/rules/plan", post(plan)),
        root,
        ..Routes::default()
    }
}

/// The tenant's rules, as addresses and functions' names.
fn all(call: &Call) -> BTreeMap<String, String> {
    let of_grant = |grant: &Namespace| {
        let named =
            |(user, id)| Some((format!("{user}@{}", grant.name), call.catalog.function(id)?.name.clone()));
        Vec::from_iter(rules_in(&call.catalog, grant).into_iter().filter_map(named))
    };
    GRANTS.of(&call.catalog, call.tenant.id).flat_map(|grant| of_grant(grant)).collect()
}

fn describe(address: &str, function: &str) -> Value {
    json!({
        "id": hex::encode(address), "name": "", "enabled": true, "priority": 0,
        "matchers": [{ "type": "literal", "field": "to", "value": address }],
        "actions": [{ "type": "worker", "value": [function] }],
        "source": "wrangler", "owner_worker_name": function,
    })
}

/// The address in its stored form, if its domain is the tenant's.
fn granted(call: &Call, text: Option<&str>) -> Result<String> {
    let address = address(text.unwrap_or_default()).map_err(|refusal| ApiError::invalid(refusal.message))?;
    let (catalog, tenant, domain) = (&call.catalog, call.tenant.id, address.domain());
    let refusal = || ApiError::refused(10022, GRANTS.advice(catalog, tenant, domain));
    GRANTS.find(catalog, tenant, domain).map(|_| address.to_string().to_lowercase()).ok_or_else(refusal)
}

/// The rule that the path names.
fn named(call: &Call) -> Result<(String, String)> {
    let found = all(call).into_iter().find(|(address, _)| hex::encode(address) == call.param("rule"));
    found.ok_or_else(|| ApiError::missing(2020, "this account has no such rule"))
}

async fn list(call: Call) -> Reply {
    call.page_of(all(&call), |(address, function)| describe(address, function))
}

async fn show(call: Call) -> Reply {
    named(&call).and_then(|(address, function)| ok(describe(&address, &function)))
}

fn set(draft: &mut Draft, address: &str, function: Option<&str>) -> Result<()> {
    let (user, domain) = address.rsplit_once('@').unwrap_or_default();
    let grant = GRANTS.find(&draft.catalog, draft.tenant, domain);
    let grant = grant.ok_or_else(|| ApiError::invalid(format!("the grant of {domain} has been revoked")))?;
    let mut rules = rules_in(&draft.catalog, grant);
    match function {
        Some(function) => rules.insert(user.to_owned(), draft.function(function)?.id),
        None => rules.remove(user),
    };
    ensure(rules.len() <= MOST_RULES, || ApiError::invalid(format!("a domain may have {MOST_RULES} rules")))?;
    let detail = ResourceDetail { settings: Settings::of(&rules), ..ResourceDetail::new(GRANTS.kind) };
    draft.put_namespace(Namespace { detail: Detail::Resource(detail), ..Namespace::clone(grant) });
    Ok(())
}

async fn put(call: Call, Json(rule): Json<Value>) -> Reply {
    let (matcher, action) = (&rule["matchers"][0], &rule["actions"][0]);
    let (is_for_anyone, domain) = (matcher["type"] == "all", call.param("domain"));
    ensure(!is_for_anyone || !domain.is_empty(), || {
        ApiError::invalid("to match all, give the address *@DOMAIN")
    })?;
    let anyone = format!("{ANYONE}@{domain}");
    let address = granted(&call, if is_for_anyone { Some(&anyone) } else { matcher["value"].as_str() })?;
    let replaced = (!is_for_anyone && !call.param("rule").is_empty()).then(|| named(&call)).transpose()?;
    let function =
        action["value"][0].as_str().filter(|_| action["type"] == "worker" && rule["enabled"] != false);
    let is_single = rule["matchers"][1].is_null() && rule["actions"][1].is_null();
    ensure(is_single && (function.is_some() || is_for_anyone && rule["enabled"] == false), || {
        ApiError::unsupported("any rule but an enabled one that sends one address to one Worker")
    })?;
    let edit = call.edit(call.tenant.id, |draft| {
        replaced.iter().try_for_each(|(address, _)| set(draft, address, None))?;
        set(draft, &address, function)
    });
    edit.await.and_then(|()| ok(function.map(|function| describe(&address, function))))
}

async fn remove(call: Call) -> Reply {
    let (address, function) = named(&call)?;
    call.edit(call.tenant.id, |draft| set(draft, &address, None)).await?;
    ok(describe(&address, &function))
}

/// Says what must change for a function to have these addresses and no others.
async fn plan(call: Call, Json(wanted): Json<Value>) -> Reply {
    let owner = wanted["owner_worker_tag"].as_str().unwrap_or_default();
    let function = Draft::new(Catalog::clone(&call.catalog), call.tenant.id, 0).function(owner)?.name;
    let listed = |list: &str, pointer| {
        wanted[list].as_array().into_iter().flatten().map(move |it| it.pointer(pointer))
    };
    let (had, mut changes) = (all(&call), BTreeMap::new());
    changes
        .extend(had.iter().filter(|it| *it.1 == function).map(|(address, _)| (address.clone(), "deleted")));
    for text in listed("rules", "/matchers/0/value").chain(listed("catch_all_rules", "/target")) {
        let address = granted(&call, text.and_then(Value::as_str))?;
        match had.get(&address) {
            None => changes.insert(address, "added"),
            Some(other) if *other != function => changes.insert(address, "conflict"),
            Some(_) => changes.remove(&address),
        };
    }
    let mut zones = BTreeMap::<_, Vec<_>>::new();
    for (address, change) in &changes {
        let remote = had.get(address).map(|function| describe(address, function));
        let domain = address.rsplit('@').next().unwrap_or_default();
        zones.entry(domain).or_default().push(json!({ "type": change, "target": address, "remote": remote }));
    }
    let zone = |(domain, changes)| json!({ "zone_id": format!("{}/for/{domain}", call.tenant.id), "zone_name": domain, "changes": changes });
    ok(json!({ "zones": Vec::from_iter(zones.into_iter().map(zone)) }))
}
