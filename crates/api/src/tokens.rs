//! The operator's endpoints for tokens: tenants', and other operators'.
//!
//! One with terms is made by a `PUT` to its name. Release 0.5.0 would have ignored terms in the body of its `POST`,
//! and handed out a full token in their place.

use axum::{
    Router,
    extract::{Path, State},
    routing::{get, put},
};
use bytes::Bytes;
use jiff::Timestamp;
use leasehold_model::{
    Format, TenantId,
    catalog::{Catalog, Edit, Terms, Token},
};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::{
    Api,
    auth::{Caller, hash},
    envelope::{ApiError, Json, Reply, Result, check_name, ensure, ok, parse, time},
    tenants::named,
};

/// Of tokens and tickets, but not of the token that comes from the cluster's secret.
pub const COMMON_PREFIX: &str = "lh";
const TENANT_PREFIX: &str = "lh_";
/// Of a tenant's token that is also a key for R2's S3 API.
pub const KEYED_PREFIX: &str = "lh_2_";
const S3_SECRET: &str = "S3 secret";
pub const OPERATOR_PREFIX: &str = "lho_";
const MAX_NAME_BYTES: usize = 64;

pub fn is_token(text: &str) -> bool {
    text.starts_with(TENANT_PREFIX) || text.starts_with(OPERATOR_PREFIX)
}

/// What a token is limited to.
#[derive(Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TokenTerms {
    pub expires_on: Option<String>,
    pub read_only: bool,
    pub function: Option<String>,
}

#[derive(Serialize, Deserialize)]
pub struct TokenInfo {
    pub id: String,
    pub created_on: String,
    pub name: Option<String>,
    #[serde(default)]
    pub expired: bool,
    #[serde(default)]
    pub terms: TokenTerms,
}

/// The only time that a token is shown.
#[derive(Serialize, Deserialize)]
pub struct NewToken {
    pub id: String,
    pub account_id: TenantId,
    pub token: String,
}

pub fn router() -> Router<Api> {
    let of_tenant = |api: &Api, name: String| named(&api.member.catalog(), &name).map(|tenant| tenant.id);
    let tenants_all = get(async move |State(api), Path(tenant)| list(&api, of_tenant(&api, tenant)?)).post(
        async move |State(api), Path(tenant), body| create_full(&api, of_tenant(&api, tenant)?, body).await,
    );
    let tenants_one = put(async move |State(api), Path((tenant, name)), Json(terms)| {
        create(&api, of_tenant(&api, tenant)?, name, terms).await
    })
    .delete(async move |State(api), Path((tenant, token))| {
        revoke(&api, of_tenant(&api, tenant)?, token).await
    });
    let operators_one = put(create_operator)
        .delete(async |State(api), Path(token)| revoke(&api, TenantId::OPERATORS, token).await);
    Router::new()
        .route("/tenants/{tenant}/tokens", tenants_all)
        .route("/tenants/{tenant}/tokens/{token}", tenants_one)
        .route("/operators", get(async |State(api)| list(&api, TenantId::OPERATORS)))
        .route("/operators/{token}", operators_one)
}

pub fn mint(api: &Api, tenant: TenantId, terms: Option<Terms>) -> (Edit, NewToken) {
    let prefix = match tenant {
        TenantId::OPERATORS => OPERATOR_PREFIX,
        _ if api.member.format() >= Format::V0_6 => KEYED_PREFIX,
        _ => TENANT_PREFIX,
    };
    let token = format!("{prefix}{}", hex::encode(api.env.random_bytes::<24>()));
    let s3_secret =
        (prefix == KEYED_PREFIX).then(|| api.secret.seal(S3_SECRET, &Sha256::digest(&token)).into());
    let stored = Token { hash: hash(&token), tenant, created_ms: api.env.wall_ms(), terms, s3_secret };
    let shown = NewToken { id: stored.id(), account_id: tenant, token };
    (Edit::PutToken(stored), shown)
}

impl Api {
    pub fn s3_secret(&self, token: &Token) -> Option<String> {
        self.secret.open(S3_SECRET, token.s3_secret.as_ref()?).ok().map(hex::encode)
    }
}

pub fn of(catalog: &Catalog, tenant: TenantId) -> impl Iterator<Item = &Token> {
    catalog.tokens().filter(move |token| token.tenant == tenant)
}

fn list(api: &Api, tenant: TenantId) -> Reply {
    let (catalog, now_ms) = (api.member.catalog(), api.env.wall_ms());
    let mut tokens = Vec::from_iter(of(&catalog, tenant));
    tokens.sort_by_key(|token| token.created_ms);
    let describe = |token: &Token| {
        let Terms { expires_ms, read_only, function, .. } = token.terms.clone().unwrap_or_default();
        TokenInfo {
            id: token.id(),
            created_on: time(token.created_ms),
            name: token.name().map(str::to_owned),
            expired: token.has_expired(now_ms),
            terms: TokenTerms { expires_on: expires_ms.map(time), read_only, function },
        }
    };
    ok(Vec::from_iter(tokens.into_iter().map(describe)))
}

async fn create_full(api: &Api, tenant: TenantId, body: Bytes) -> Reply {
    let is_plain = |terms: Option<TokenTerms>| terms.is_none_or(|terms| terms == TokenTerms::default());
    ensure(body.trim_ascii().is_empty() || parse("the body", &body).is_ok_and(is_plain), || {
        ApiError::invalid("a token with a name or limits is made by a PUT to tokens/NAME")
    })?;
    let change = api.edit(tenant, |draft| {
        let (edit, token) = mint(api, tenant, None);
        draft.push(edit);
        Ok(token)
    });
    ok(change.await?)
}

/// If an operator could make another, nobody's expiry or revocation would hold.
async fn create_operator(
    State(api): State<Api>,
    caller: Caller,
    Path(name): Path<String>,
    Json(terms): Json<TokenTerms>,
) -> Reply {
    ensure(caller == Caller::Operator, || {
        ApiError::forbidden("only the token that comes from the cluster's secret can make an operator")
    })?;
    ensure(terms.function.is_none(), || ApiError::invalid("an operator's token can't be for one function"))?;
    create(&api, TenantId::OPERATORS, name, terms).await
}

fn checked(
    name: String,
    TokenTerms { expires_on, read_only, function }: TokenTerms,
    now_ms: u64,
) -> Result<Terms> {
    let is_valid = name.len() <= MAX_NAME_BYTES
        && name.starts_with(|first: char| first.is_ascii_alphanumeric())
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.@".contains(&byte))
        && !is_token(&name);
    ensure(is_valid, || {
        ApiError::invalid(format!(
            "a token's name has 1 to {MAX_NAME_BYTES} letters, digits and - _ . @, starts with a letter or a digit, \
             and doesn't look like a token"
        ))
    })?;
    function.as_deref().map(|function| check_name("Worker", function)).transpose()?;
    let end = |text: String| {
        let at: Timestamp = text.parse().map_err(|_| {
            ApiError::invalid(format!("expires_on is {text:?}, and must be like 2030-05-17T08:00:00Z"))
        })?;
        // Tickets count in seconds, and must end with their token.
        let end_ms = at.as_second().max(0) as u64 * 1000;
        ensure(now_ms < end_ms, || ApiError::invalid(format!("the expiry, {at:.0}, has passed")))
            .map(|()| end_ms)
    };
    Ok(Terms { name, expires_ms: expires_on.map(end).transpose()?, read_only, function })
}

async fn create(api: &Api, tenant: TenantId, name: String, terms: TokenTerms) -> Reply {
    let terms = checked(name, terms, api.env.wall_ms())?;
    api.member.format().require(Format::V0_6, "a token with a name or limits").map_err(ApiError::invalid)?;
    let change = api.edit(tenant, |draft| {
        let namesake = of(&draft.catalog, tenant).find(|token| token.name() == Some(&terms.name)).cloned();
        if let Some(old) = namesake {
            ensure(old.has_expired(draft.now_ms), || {
                let advice = "revoke it, or choose another name";
                ApiError::conflict(
                    10020,
                    format!("there is a token named {:?} already; {advice}", terms.name),
                )
            })?;
            draft.push(Edit::DeleteToken(old.hash));
        }
        let (edit, token) = mint(api, tenant, Some(terms.clone()));
        draft.push(edit);
        Ok(token)
    });
    ok(change.await?)
}

async fn revoke(api: &Api, tenant: TenantId, token: String) -> Reply {
    let change = api.edit(tenant, |draft| {
        let by_id = of(&draft.catalog, tenant).find(|stored| stored.id() == token);
        let found = by_id.or_else(|| of(&draft.catalog, tenant).find(|stored| stored.name() == Some(&token)));
        let missing = || {
            let owner = draft.catalog.tenant(tenant).map(|tenant| format!("the tenant {:?}", tenant.name));
            let owner = owner.unwrap_or("the cluster".into());
            ApiError::missing(1003, format!("{owner} has no token with that id or name"))
        };
        draft.push(Edit::DeleteToken(found.ok_or_else(missing)?.hash));
        Ok(())
    });
    ok(change.await?)
}
