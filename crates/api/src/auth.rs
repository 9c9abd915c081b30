//! Who is calling, and for which tenant. No handler learns a tenant in any other way.
//!
//! | Token | Acts for |
//! | --- | --- |
//! | A tenant's, of which the catalog holds a hash | That tenant |
//! | A grant, which `leasehold deploy` gets for one run | That tenant, and creates what a config names |
//! | The operator's, from the cluster's secret or [stored](crate::tokens) like a tenant's | The tenant in the path |
//!
//! Wrangler prefers a config's `account_id` to its environment, so an id that is no tenant's here
//! is taken to be the old provider's, and ignored. The operator's token has no tenant to fall back on.

use std::{collections::HashMap, ops::Deref, sync::Arc, time::Duration};

use axum::{
    RequestPartsExt, Router,
    extract::{FromRequestParts, Path, Request},
    middleware::{Next, from_fn},
};
use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD as BASE64};
use http::{Extensions, HeaderMap, StatusCode, header, request::Parts};
use leasehold_model::{
    Digest, TenantId,
    catalog::{Catalog, Function, Tenant},
    dispatch,
};
use leasehold_peer::Secret;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::{Value, json};
use sha2::{Digest as _, Sha256};

use crate::{
    Api,
    envelope::{ApiError, Reply, Result, ensure, ok, time},
    tokens::{KEYED_PREFIX, OPERATOR_PREFIX},
};

/// What the catalog knows a token by. It is never the token's S3 secret, which is its plain SHA-256.
pub fn hash(token: &str) -> Digest {
    let once = Sha256::digest(token);
    Digest(if token.starts_with(KEYED_PREFIX) { Sha256::digest(once) } else { once }.into())
}

/// Where Wrangler puts `CLOUDFLARE_API_KEY`, which it prefers to a token if it has an e-mail address too.
const GLOBAL_KEY: &str = "x-auth-key";

pub fn bearer(headers: &HeaderMap) -> &str {
    let text = |name| headers.get(name)?.to_str().ok();
    let token = text("authorization").and_then(|value| value.strip_prefix("Bearer "));
    token.or(text(GLOBAL_KEY)).unwrap_or_default().trim()
}

fn unauthenticated() -> ApiError {
    ApiError::new(
        StatusCode::UNAUTHORIZED,
        10000,
        "Authentication error: the token is unknown, revoked or expired",
    )
}

/// Lets only an operator's token through to the routes that `router` has so far.
pub fn require_operator<S: Clone + Send + Sync + 'static>(router: Router<S>) -> Router<S> {
    router.route_layer(from_fn(async |request: Request, next: Next| {
        let why = match Identity::of(request.extensions()) {
            Ok(Identity { caller: Caller::Operator | Caller::Deputy(_), .. }) => {
                return Ok(next.run(request).await);
            }
            Err(refusal) if bearer(request.headers()).starts_with(OPERATOR_PREFIX) => refusal.message,
            _ => "this needs the operator's token".into(),
        };
        Err(ApiError::new(StatusCode::UNAUTHORIZED, 10000, why))
    }))
}

/// For `/metrics`, which coordinators serve too. So it takes only the tokens that come from the secret.
pub fn require_scraper<S: Clone + Send + Sync + 'static>(secret: &Secret, router: Router<S>) -> Router<S> {
    let tokens = secret.accepted().flat_map(|it| [it.metrics_token(), it.operator_token()]);
    let hashes = Vec::from_iter(tokens.map(|token| hash(&token)));
    router.route_layer(from_fn(move |request: Request, next: Next| {
        let is_known = hashes.contains(&hash(bearer(request.headers())));
        async move {
            let need = "this needs the metrics token or the operator's token";
            let refusal = || ApiError::new(StatusCode::UNAUTHORIZED, 10000, need);
            ensure(is_known, refusal)?;
            Result::Ok(next.run(request).await)
        }
    }))
}

/// In seconds since 1970.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Expiry(pub u64);

impl Expiry {
    const NEVER: Self = Self(u64::MAX);
}

/// Something that a client carries between requests and can neither read nor forge. One that a
/// [`Call`] hands out names its [`Caller`], and opens nothing that the caller no longer could.
pub trait Ticket: Serialize + DeserializeOwned {
    const PURPOSE: &str;
    const LIFETIME: Duration;
}

#[derive(Serialize, Deserialize)]
struct DeployGrant(TenantId);

impl Ticket for DeployGrant {
    const PURPOSE: &str = "deploy grant";
    const LIFETIME: Duration = Duration::from_secs(3600);
}

/// A [`DeployGrant`] that ends with the stored token that asked for it.
#[derive(Serialize, Deserialize)]
struct DeputysGrant(Digest, TenantId);

impl Ticket for DeputysGrant {
    const PURPOSE: &str = "deputy's deploy grant";
    const LIFETIME: Duration = DeployGrant::LIFETIME;
}

/// What [`access`](crate::access) found a request's credential to be.
#[derive(Clone, Copy)]
pub struct Identity {
    pub caller: Caller,
    pub expiry: Expiry,
}

impl Identity {
    pub fn of(extensions: &Extensions) -> Result<Self> {
        extensions.get::<Result<Self>>().cloned().unwrap_or_else(|| Err(unauthenticated()))
    }
}

impl Api {
    /// It is shaped like a JWT, since Wrangler reads the expiry from the middle part.
    pub(crate) fn issue<T: Ticket>(&self, ticket: &T, expiry: Expiry) -> String {
        let sealed = self.secret.seal(T::PURPOSE, json!([expiry, ticket]).to_string().as_bytes());
        format!("lh.{}.{}", BASE64.encode(json!({ "exp": expiry }).to_string()), BASE64.encode(sealed))
    }

    pub(crate) fn full_life<T: Ticket>(&self) -> Expiry {
        Expiry(self.env.wall_ms() / 1000 + T::LIFETIME.as_secs())
    }

    pub fn redeem<T: Ticket>(&self, text: &str) -> Result<(T, Expiry)> {
        let open = || {
            let sealed = BASE64.decode(text.rsplit('.').next()?).ok()?;
            let plain = self.secret.open_presented(T::PURPOSE, &sealed).ok()?;
            serde_json::from_slice(&plain).ok()
        };
        let (expiry, ticket) = open().ok_or_else(unauthenticated)?;
        self.check_unexpired(expiry).map(|()| (ticket, expiry))
    }

    pub(crate) fn check_unexpired(&self, expiry: Expiry) -> Result<()> {
        ensure(self.env.wall_ms() / 1000 < expiry.0, unauthenticated)
    }

    /// A token for one run of `leasehold deploy`.
    pub(crate) fn deploy_grant(&self, operator: Identity, tenant: TenantId) -> String {
        let expiry = self.full_life::<DeployGrant>().min(operator.expiry);
        match operator.caller.token() {
            Some(hash) => self.issue(&DeputysGrant(hash, tenant), expiry),
            None => self.issue(&DeployGrant(tenant), expiry),
        }
    }

    pub(crate) fn identify(&self, catalog: &Catalog, headers: &HeaderMap) -> Result<Identity> {
        let (token, digest) = (bearer(headers), hash(bearer(headers)));
        let (caller, expiry) = if let Some(stored) = catalog.token(&digest) {
            let expiry = stored.expires_ms().map_or(Expiry::NEVER, |end_ms| Expiry(end_ms / 1000));
            self.check_unexpired(expiry).map_err(|refusal| ApiError {
                message: format!("Authentication error: the token expired at {}", time(expiry.0 * 1000)),
                ..refusal
            })?;
            if stored.tenant == TenantId::OPERATORS {
                return Ok(Identity { caller: Caller::Deputy(digest), expiry });
            }
            (Caller::Token(digest), expiry)
        } else if self.secret.accepted().any(|it| digest == hash(&it.operator_token())) {
            return Ok(Identity { caller: Caller::Operator, expiry: Expiry::NEVER });
        } else if let Ok((DeputysGrant(hash, tenant), expiry)) = self.redeem(token) {
            (Caller::DeputysGrant(hash, tenant), expiry)
        } else {
            let (DeployGrant(tenant), expiry) = self.redeem(token).map_err(|mut refusal| {
                if headers.contains_key(GLOBAL_KEY) {
                    refusal.message += ". CLOUDFLARE_API_KEY was sent in its place: take that out of the environment, or of .env";
                }
                refusal
            })?;
            (Caller::Grant(tenant), expiry)
        };
        caller.tenant(catalog, "").map(|_| Identity { caller, expiry })
    }
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Caller {
    /// By the token that comes from the cluster's secret.
    Operator,
    /// An operator with a stored token.
    Deputy(Digest),
    Token(Digest),
    Grant(TenantId),
    DeputysGrant(Digest, TenantId),
}

impl Caller {
    /// The hash of the stored token that it ends with.
    pub fn token(self) -> Option<Digest> {
        match self {
            Self::Deputy(hash) | Self::Token(hash) | Self::DeputysGrant(hash, _) => Some(hash),
            Self::Operator | Self::Grant(_) => None,
        }
    }

    /// The tenant that it acts for, given the account id that it named.
    pub fn tenant(self, catalog: &Catalog, account: &str) -> Result<Arc<Tenant>> {
        let named = account.parse().ok().filter(|id| catalog.revision(*id) > 0);
        let token = self.token().map(|hash| catalog.token(&hash).ok_or_else(unauthenticated)).transpose()?;
        let own = match self {
            Self::Token(_) => token.ok_or_else(unauthenticated)?.tenant,
            Self::Grant(tenant) | Self::DeputysGrant(_, tenant) => tenant,
            Self::Operator | Self::Deputy(_) => {
                let why = "with the operator's token, account_id must be one from `leasehold tenant list`";
                let unknown =
                    || ApiError::forbidden(format!("there is no tenant with the id {account:?}: {why}"));
                return named.and_then(|id| catalog.tenant(id)).cloned().ok_or_else(unknown);
            }
        };
        ensure(named.is_none_or(|id| id == own), || {
            ApiError::forbidden(format!("this token is not for the account {account}"))
        })?;
        active(catalog, own)
    }

    /// For a ticket that was handed out earlier. Not even the operator's opens a suspended tenant.
    pub fn check_still_acts_for(self, catalog: &Catalog, tenant: TenantId) -> Result<()> {
        self.tenant(catalog, &tenant.to_string()).and_then(|_| active(catalog, tenant)).map(drop)
    }
}

fn active(catalog: &Catalog, tenant: TenantId) -> Result<Arc<Tenant>> {
    let tenant = catalog.tenant(tenant).ok_or_else(unauthenticated)?;
    ensure(!tenant.suspended, || ApiError::forbidden(format!("the tenant {} is suspended", tenant.name)))?;
    Ok(tenant.clone())
}

impl FromRequestParts<Api> for Caller {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &Api) -> Result<Self> {
        Identity::of(&parts.extensions).map(|identity| identity.caller)
    }
}

/// An authenticated request, with its path's parameters and its query.
pub struct Call {
    api: Api,
    pub caller: Caller,
    expiry: Expiry,
    pub tenant: Arc<Tenant>,
    /// The catalog as it was when the request arrived.
    pub catalog: Arc<Catalog>,
    pub is_wrangler: bool,
    params: HashMap<String, String>,
    query: Vec<(String, String)>,
}

impl Deref for Call {
    type Target = Api;

    fn deref(&self) -> &Api {
        &self.api
    }
}

impl FromRequestParts<Api> for Call {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, api: &Api) -> Result<Self> {
        let Identity { caller, expiry } = Identity::of(&parts.extensions)?;
        let Path::<HashMap<String, String>>(mut params) = parts.extract().await.map_err(ApiError::invalid)?;
        let query = url::form_urlencoded::parse(parts.uri.query().unwrap_or_default().as_bytes());
        let catalog = api.member.catalog();
        let tenant = caller.tenant(&catalog, params.get("account").map_or("", String::as_str))?;
        if let Some((namespace, script)) = params.get("resource").zip(params.get("script")) {
            let namespace = api.dispatch_namespace(&catalog, tenant.id, namespace)?;
            params.insert("function".into(), dispatch::function_name(&namespace, script));
        }
        let agent = parts.headers.get(header::USER_AGENT);
        let is_wrangler = agent.is_some_and(|agent| agent.as_bytes().starts_with(b"wrangler/"));
        Ok(Self {
            api: api.clone(),
            caller,
            expiry,
            tenant,
            catalog,
            is_wrangler,
            params,
            query: query.into_owned().collect(),
        })
    }
}

impl Call {
    /// When a ticket that this call hands out must end.
    pub fn life_of<T: Ticket>(&self) -> Expiry {
        self.full_life::<T>().min(self.expiry)
    }

    pub fn hand_out<T: Ticket>(&self, ticket: &T) -> String {
        self.issue(ticket, self.life_of::<T>())
    }

    pub fn param(&self, name: &str) -> &str {
        self.params.get(name).map_or("", String::as_str)
    }

    pub fn queries(&self, name: &str) -> impl Iterator<Item = &str> {
        self.query.iter().filter(move |(key, _)| key == name).map(|(_, value)| value.as_str())
    }

    pub fn query(&self, name: &str) -> Option<&str> {
        self.queries(name).next()
    }

    pub fn forced(&self) -> bool {
        self.query("force") == Some("true")
    }

    /// Whether resources that the request names, and that don't exist, are to be created.
    pub fn provisions(&self) -> bool {
        matches!(self.caller, Caller::Grant(_) | Caller::DeputysGrant(..))
    }

    pub fn is_read_only(&self) -> bool {
        crate::access::limits().is_some_and(|limits| limits.read_only)
    }

    /// The function that the path names.
    pub fn function(&self) -> Result<&Arc<Function>> {
        function_in(&self.catalog, self.tenant.id, self.param("function"))
    }

    /// The page of a list that the query asks for, or all of it.
    pub fn page(&self, items: impl IntoIterator<Item = Value>) -> Reply {
        self.page_of(items, Value::clone)
    }

    /// Describes only the items on that page.
    pub fn page_of<T>(&self, items: impl IntoIterator<Item = T>, describe: impl Fn(&T) -> Value) -> Reply {
        let items: Vec<_> = items.into_iter().collect();
        let number = |name| self.query(name)?.parse::<usize>().ok().filter(|number| *number > 0);
        let (page, per_page) =
            (number("page").unwrap_or(1), number("per_page").unwrap_or(items.len().max(1)));
        let shown = items.chunks(per_page).nth(page - 1).unwrap_or_default();
        let mut reply = ok(Vec::from_iter(shown.iter().map(describe)))?;
        reply["result_info"] = json!({
            "page": page,
            "per_page": per_page,
            "count": shown.len(),
            "total_count": items.len(),
            "total_pages": items.len().div_ceil(per_page),
        });
        Ok(reply)
    }
}

/// Finds a function by name, or by id.
pub fn function_in<'a>(catalog: &'a Catalog, tenant: TenantId, name: &str) -> Result<&'a Arc<Function>> {
    (catalog.function_named(tenant, name))
        .or_else(|| catalog.function(name.parse().ok()?).filter(|function| function.tenant == tenant))
        .ok_or_else(|| {
            ApiError::missing(10007, format!("the Worker {name:?} does not exist in this account"))
        })
}
