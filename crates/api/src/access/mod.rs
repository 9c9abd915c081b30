//! The one place where a request to the admin port is authenticated, held to its token's terms, and recorded.
//!
//! It wraps the finished router, so a new route is behind it without asking. Such a route is closed to a limited
//! token until [`rules`] lists it, and is recorded unless it is a `GET` or is listed as a read or a write of data.

pub mod function;
mod rules;

use axum::{
    RequestPartsExt, Router,
    extract::{MatchedPath, RawPathParams, Request, State},
    middleware::{Next, from_fn_with_state},
    response::{IntoResponse, Response},
};
use futures::FutureExt;
use http::{Method, request::Parts};
use leasehold_model::{
    TenantId,
    catalog::{Catalog, Terms},
};

use self::rules::Class;
use crate::{
    Api,
    audit::{self, Act},
    auth::{Caller, Identity, bearer},
    envelope::{ApiError, Result, ensure},
    tenants,
    tokens::{COMMON_PREFIX, OPERATOR_PREFIX},
};

tokio::task_local! {
    static LIMITS: Option<Terms>;
}

/// Those of the current request's token, if it is read-only or for one function. A task that has not been told whose
/// work it does may only read.
pub fn limits() -> Option<Terms> {
    let unknown = || Terms { name: "unknown".into(), expires_ms: None, read_only: true, function: None };
    LIMITS.try_with(Clone::clone).unwrap_or_else(|_| Some(unknown()))
}

/// For the cluster's own `work`, or that of a caller who has been checked in another way.
pub fn unlimited<F: Future>(work: F) -> impl Future<Output = F::Output> {
    LIMITS.scope(None, work)
}

/// Lets another task do the current request's `work`. Without this it could change nothing, and would leave no notes.
pub(crate) fn carried<F: Future>(work: F) -> impl Future<Output = F::Output> {
    LIMITS.scope(limits(), audit::carried(work))
}

impl Api {
    /// Puts the gatekeeper before everything that `router` has. Outside it, no token is accepted.
    pub fn guard(&self, router: Router) -> Router {
        router.layer(from_fn_with_state(self.clone(), admit))
    }

    /// An old catalog would let a revoked token in. The secret's own token needs none, and so works in any outage.
    async fn refresh_for(&self, token: &str) -> Result<()> {
        if token.starts_with(OPERATOR_PREFIX) {
            // Operators need the console most when no coordinator leads.
            self.member.check_up_to_date(|| None).await.map_err(ApiError::unavailable)
        } else if token.starts_with(COMMON_PREFIX) {
            self.member.catch_up().await.map_err(ApiError::unavailable)
        } else {
            Ok(())
        }
    }
}

/// What the router made of a request.
struct Asked {
    method: Method,
    path: String,
    route: String,
    params: Option<RawPathParams>,
}

impl Asked {
    async fn read(parts: &mut Parts) -> Self {
        let (method, path) = (parts.method.clone(), parts.uri.path().to_owned());
        let matched = parts.extensions.get::<MatchedPath>().map_or("", MatchedPath::as_str);
        Self { route: rules::route(matched, &path), method, path, params: parts.extract().await.ok() }
    }

    fn param(&self, name: &str) -> Option<&str> {
        self.params.iter().flatten().find(|(key, _)| *key == name).map(|(_, value)| value)
    }

    fn check(&self, class: Option<Class>, limits: &Terms) -> Result<()> {
        let is_open = class.is_some_and(|class| class.is_open_to(limits, self.param("function")));
        ensure(is_open, || refusal(limits, &format!("{} {}", self.method, self.path)))
    }

    /// Whose record it belongs in. A tenant's deletion must outlast that tenant's.
    fn concerns(&self, caller: Caller, catalog: &Catalog) -> TenantId {
        let own = caller.tenant(catalog, "").ok();
        let by_account = || caller.tenant(catalog, self.param("account")?).ok();
        let is_deletion = self.method == Method::DELETE && self.route.ends_with("{tenant}");
        let by_name = || tenants::named(catalog, self.param("tenant").filter(|_| !is_deletion)?).ok();
        own.or_else(by_account).or_else(by_name).map_or(TenantId::OPERATORS, |tenant| tenant.id)
    }
}

/// `what` follows "can't".
pub fn refusal(Terms { name, read_only, function, .. }: &Terms, what: &str) -> ApiError {
    let only = function.as_ref().map(|function| format!("only for the Worker {function:?}"));
    let limits = Vec::from_iter(read_only.then(|| "read-only".to_owned()).into_iter().chain(only));
    ApiError::forbidden(format!("the token {name:?} is {}, so it can't {what}", limits.join(" and ")))
}

async fn admit(State(api): State<Api>, request: Request, next: Next) -> Result<Response> {
    let (mut parts, body) = request.into_parts();
    api.refresh_for(bearer(&parts.headers)).await?;
    let catalog = api.member.catalog();
    let identity = api.identify(&catalog, &parts.headers);
    parts.extensions.insert(identity.clone());
    // The handler refuses it, unless the route takes a ticket or needs nothing.
    let Ok(Identity { caller, .. }) = identity else {
        return Ok(unlimited(next.run(Request::from_parts(parts, body))).await);
    };
    let token = caller.token().and_then(|hash| catalog.token(&hash));
    let limits = token.and_then(|token| token.limits()).cloned();
    let asked = Asked::read(&mut parts).await;
    let class = rules::class(&asked.method, &asked.route);
    let verdict = limits.as_ref().map_or(Ok(()), |limits| asked.check(class, limits));
    let is_data = verdict.is_ok() && class.is_some_and(Class::is_data);
    let answer = LIMITS.scope(limits, async {
        match verdict {
            Ok(()) => next.run(Request::from_parts(parts, body)).await,
            Err(refusal) => refusal.into_response(),
        }
    });
    let tenant = asked.concerns(caller, &catalog);
    let act = Act { tenant, caller, token, method: &asked.method, path: &asked.path };
    if is_data || asked.method.is_safe() || class.is_some_and(Class::changes_nothing) {
        // Under a grant, a look for a queue or a bucket creates it.
        api.record_any_change(act, answer.map(Ok)).await
    } else {
        api.record(act, answer).await
    }
}

#[cfg(test)]
mod tests {
    use super::{function::require_whole_tenant, *};

    #[tokio::test]
    async fn a_task_that_is_not_told_whose_work_it_does_may_only_read() {
        let may_change = async || require_whole_tenant("change it").is_ok();
        let spawned = async { (tokio::spawn(may_change()).await, tokio::spawn(carried(may_change())).await) };
        let (untold, told) = unlimited(spawned).await;
        assert_eq!((untold.unwrap(), told.unwrap()), (false, true));
    }
}
