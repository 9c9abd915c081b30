//! What `wrangler secrets-store` calls. No answer has a secret's value.

use axum::{
    Extension, Router,
    routing::{get, post},
};
use bytes::Bytes;
use leasehold_api::{
    Api,
    service::{ApiError, Call, Described, Json, Reply, Result, ensure, note, ok, time},
};
use leasehold_model::{
    catalog::{Detail, Namespace},
    service::Settings,
};
use serde::Deserialize;
use serde_json::{Value, json};

use super::{
    Edition, STORES, SecretsStore, place, sealing_context,
    store::{Change, Facts, Label, List, Refusal, Store},
};
use crate::wire;

const DESCRIBED: Described = Described(&STORES, describe_store);
const LONGEST_VALUE: usize = 64 << 10;
const LONGEST_NAME: usize = 255;
const LONGEST_COMMENT: usize = 1024;

type Service = Extension<SecretsStore>;

#[derive(Deserialize)]
struct NewSecret {
    name: String,
    value: String,
    scopes: Vec<String>,
    comment: Option<String>,
}

#[derive(Deserialize)]
struct Duplicate {
    name: String,
    scopes: Vec<String>,
    comment: Option<String>,
}

#[derive(Deserialize)]
struct Update {
    value: Option<String>,
    scopes: Option<Vec<String>>,
    comment: Option<String>,
}

impl SecretsStore {
    pub(super) fn router(&self) -> Router<Api> {
        let path = |rest| format!("{}/{{resource}}{rest}", STORES.path);
        let stores = get(async |call| DESCRIBED.list(&call));
        Router::new()
            .route(STORES.path, stores.post(|call, headers, new| DESCRIBED.add(call, headers, new)))
            .route(&path(""), get(async |call| DESCRIBED.show(&call)).delete(delete_store))
            .route(&path("/secrets"), get(list).post(create))
            .route(&path("/secrets/{secret}"), get(show).patch(update).delete(delete))
            .route(&path("/secrets/{secret}/duplicate"), post(duplicate))
            .route_layer(Extension(self.clone()))
    }

    async fn ask<C: leasehold_native::Call<Object = Store>>(
        &self,
        call: &Call,
        question: C,
    ) -> Result<C::Reply> {
        let answer = self.stores.call(place(call.resource(&STORES)?.id, &call.tenant), question).await;
        answer
            .map_err(wire::Error::from)
            .map_err(|error| ApiError::new(error.status, error.code, error.message))
    }

    /// Returns once every node's cache has let go of the store's values.
    async fn change(&self, call: &Call, change: Change) -> Result<Vec<Value>> {
        let (id, changed) = (call.resource(&STORES)?.id.to_string(), self.ask(call, change).await?);
        changed.iter().flatten().for_each(|secret| note(&format!("the secret {}", secret.name)));
        // Even after a refusal, which may answer the retry of a change that got no further than the object.
        let announce = call.edit(call.tenant.id, |draft| {
            let mut store = Namespace::clone(&*STORES.find(&draft.catalog, draft.tenant, &id)?);
            let next = Edition { number: Edition::of(&store).number + 1, modified_ms: draft.now_ms };
            if let Detail::Resource(detail) = &mut store.detail {
                detail.settings = Settings::of(&next);
            }
            draft.put_namespace(store);
            Ok(())
        });
        announce.await.map_err(|error| {
            ApiError::unavailable(format!(
                "the change may be saved, but some nodes may not have it yet: {error}"
            ))
        })?;
        Ok(changed?.iter().map(|secret| describe(call, secret)).collect())
    }
}

impl From<Refusal> for ApiError {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::Missing(_) => Self::missing(STORES.codes.0, refusal),
            Refusal::Taken(_) => Self::refused(STORES.codes.1, refusal),
            Refusal::Full => Self::invalid(refusal),
        }
    }
}

fn describe_store(store: &Namespace) -> Value {
    json!({
        "id": STORES.public_id(store),
        "account_id": store.tenant.to_string(),
        "name": store.name,
        "created": time(store.created_ms),
        "modified": time(Edition::of(store).modified_ms),
    })
}

fn describe(call: &Call, secret: &Facts) -> Value {
    json!({
        "id": secret.id,
        "store_id": call.resource(&STORES).ok().map(|store| STORES.public_id(&store)),
        "name": secret.name,
        "scopes": Vec::from_iter(secret.scopes.split_terminator(',')),
        "comment": secret.comment,
        "status": "active",
        "created": time(secret.created_ms),
        "modified": time(secret.modified_ms),
    })
}

async fn delete_store(service: Service, call: Call) -> Reply {
    let may_go = call.query("force") == Some("true") || service.ask(&call, List::All).await?.is_empty();
    ensure(may_go, || ApiError::conflict(10008, "the store still has secrets; delete them first"))?;
    DESCRIBED.delete(call).await
}

async fn list(service: Service, call: Call) -> Reply {
    let mut secrets = service.ask(&call, List::All).await?;
    let wanted = call.query("search").unwrap_or_default();
    secrets.retain(|it| it.name.contains(wanted) || it.comment.contains(wanted));
    call.page_of(secrets, |secret| describe(&call, secret))
}

async fn show(service: Service, call: Call) -> Reply {
    let secret = call.param("secret").to_owned();
    let found = service.ask(&call, List::One(secret.clone())).await?;
    ok(describe(&call, found.first().ok_or(Refusal::Missing(secret))?))
}

async fn create(service: Service, call: Call, Json(secrets): Json<Vec<NewSecret>>) -> Reply {
    let checked = |NewSecret { name, value, scopes, comment }| {
        Ok((label(name, &scopes, comment)?, seal(&call, &value)?))
    };
    let secrets = secrets.into_iter().map(checked).collect::<Result<_>>()?;
    ok(service.change(&call, Change::Create(secrets)).await?)
}

async fn duplicate(service: Service, call: Call, Json(new): Json<Duplicate>) -> Reply {
    let (secret, label) = (call.param("secret").to_owned(), label(new.name, &new.scopes, new.comment)?);
    ok(service.change(&call, Change::Duplicate { secret, label }).await?.first())
}

async fn update(service: Service, call: Call, Json(update): Json<Update>) -> Reply {
    let change = Change::Update {
        secret: call.param("secret").to_owned(),
        scopes: update.scopes.as_deref().map(join_scopes).transpose()?,
        comment: update.comment.map(check_comment).transpose()?,
        sealed: update.value.map(|value| seal(&call, &value)).transpose()?,
    };
    ok(service.change(&call, change).await?.first())
}

async fn delete(service: Service, call: Call) -> Reply {
    ok(service.change(&call, Change::Delete { secret: call.param("secret").to_owned() }).await?.first())
}

fn label(name: String, scopes: &[String], comment: Option<String>) -> Result<Label> {
    let is_word = !name.contains(|it: char| it.is_whitespace() || it.is_control());
    ensure(is_word && (1..=LONGEST_NAME).contains(&name.len()), || {
        ApiError::invalid(format!("a secret's name must have 1 to {LONGEST_NAME} bytes, and no spaces"))
    })?;
    Ok(Label { name, scopes: join_scopes(scopes)?, comment: check_comment(comment.unwrap_or_default())? })
}

/// Wrangler leaves in the space of `--scopes "workers, access"`.
fn join_scopes(scopes: &[String]) -> Result<String> {
    let joined = Vec::from_iter(scopes.iter().flat_map(|it| it.split(',')).map(str::trim)).join(",");
    check_length("scopes", &joined, LONGEST_NAME).map(|()| joined)
}

fn check_comment(comment: String) -> Result<String> {
    check_length("comment", &comment, LONGEST_COMMENT).map(|()| comment)
}

fn seal(call: &Call, value: &str) -> Result<Bytes> {
    check_length("value", value, LONGEST_VALUE)?;
    Ok(call.secret.seal(&sealing_context(call.tenant.id), value.as_bytes()).into())
}

fn check_length(what: &str, text: &str, most: usize) -> Result<()> {
    ensure(text.len() <= most, || {
        ApiError::invalid(format!("a secret's {what} may have {most} bytes at most"))
    })
}
