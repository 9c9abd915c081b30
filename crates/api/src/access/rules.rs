//! The routes that a limited token may use. Whatever is not here is closed to it.
//!
//! A route is written as its router has it, below `/client/v4`, with `~` for an account and `@` for a function's
//! script. Where a router takes all the rest of a path, a last `**` stands for any number of segments.

use std::{collections::HashMap, sync::LazyLock};

use http::Method;
use leasehold_model::catalog::Terms;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Class {
    /// Shows what there is, but no code or data. Wrangler needs these to deploy one function.
    Names,
    Read,
    /// Writes data, as a binding does.
    Data,
    /// May change data, so its handler must hold a read-only token to reading.
    Query,
    /// Changes the function that the path names.
    Deploy,
    /// Changes only the catalog, where [`function`](super::function) sees whose part it is.
    Attach,
}

const NAMES: &str = "
    GET /user
    GET /user/tokens/verify
    GET /accounts
    GET /memberships
    GET /zones
    GET /zones/{account}/workers/routes
    GET ~/tokens/verify
    GET ~/containers/applications
    GET ~/workers/scripts
    GET ~/workers/workers
    GET ~/workers/subdomain
    GET ~/workers/domains
    GET ~/workers/domains/records
    GET ~/workers/domains/records/{host}
    GET ~/workers/durable_objects/namespaces
    GET ~/workers/dispatch/namespaces
    GET ~/workers/dispatch/namespaces/{resource}
    GET ~/ai-search/namespaces/{namespace}
    GET ~/agent-memory/namespaces/{namespace}
    GET ~/storage/kv/namespaces
    GET ~/storage/kv/namespaces/{resource}
    GET ~/r2/buckets
    GET ~/r2/buckets/{resource}
    GET ~/d1/database
    GET ~/d1/database/{resource}
    GET ~/queues
    GET ~/queues/{resource}
    GET ~/queues/{resource}/consumers
    GET ~/secrets_store/stores
    GET ~/secrets_store/stores/{resource}
    GET ~/workflows
    GET ~/workflows/{resource}
    POST ~/email/routing/rules/plan
";

const READ: &str = "
    GET @
    GET @/versions
    GET @/versions/{version}
    GET @/content/v2
    GET @/deployments
    GET @/references
    GET @/settings
    GET @/script-settings
    GET @/secrets
    GET @/subdomain
    GET @/routes
    GET @/schedules
    GET @/logs
    POST @/domains/changeset
    POST @/tails
    DELETE @/tails/{tail}
    GET ~/workers/services/{function}
    GET ~/workers/workers/{function}
    GET ~/workers/workers/{function}/versions/**
    GET ~/workers/tails/by-consumer/{function}
    GET ~/workers/dispatch/namespaces/{resource}/scripts
    GET ~/workers/dispatch/namespaces/{resource}/scripts/{script}
    GET ~/workers/dispatch/namespaces/{resource}/scripts/{script}/content
    GET ~/workers/dispatch/namespaces/{resource}/scripts/{script}/settings
    GET ~/workers/dispatch/namespaces/{resource}/scripts/{script}/secrets
    GET ~/workers/durable_objects/namespaces/{namespace}/objects
    GET ~/sales
    GET ~/room
    GET ~/audit
    GET ~/logs
    GET ~/usage
    GET ~/storage/kv/namespaces/{resource}/keys
    GET ~/storage/kv/namespaces/{resource}/values/**
    GET ~/storage/kv/namespaces/{resource}/metadata/**
    POST ~/storage/kv/namespaces/{resource}/bulk/get
    GET ~/r2/buckets/{resource}/usage
    GET ~/r2/buckets/{resource}/objects/**
    GET ~/r2/buckets/{resource}/cors
    GET ~/r2/buckets/{resource}/lifecycle
    GET ~/r2/buckets/{resource}/domains/**
    GET ~/event_notifications/r2/{resource}/configuration/**
    POST ~/d1/database/{resource}/export
    GET ~/d1/database/{resource}/time_travel/bookmark
    GET ~/queues/{resource}/metrics
    GET ~/workflows/{resource}/versions
    GET ~/workflows/{resource}/instances/**
    GET ~/secrets_store/stores/{resource}/secrets
    GET ~/secrets_store/stores/{resource}/secrets/{secret}
    GET ~/hyperdrive/configs
    GET ~/hyperdrive/configs/{resource}
    GET /zones/{account}/email/routing/rules
    GET /zones/{account}/email/routing/rules/{rule}
    POST /graphql

    GET /operator/status
    GET /operator/figures
    GET /operator/phases
    GET /operator/traces
    GET /operator/checkup
    GET /operator/roster
    GET /operator/outages
    GET /operator/deployments
    GET /operator/deployments/{tenant}/{function}
    GET /operator/known-tenants
    GET /operator/past/{tenant}
    GET /operator/objects/{namespace}/{id}
    GET /operator/audit
    GET /operator/usage
    GET /operator/room
    GET /operator/operators
    GET /operator/tenants
    GET /operator/tenants/{tenant}
    GET /operator/tenants/{tenant}/tokens
    GET /operator/tenants/{tenant}/domains
    GET /operator/tenants/{tenant}/networks
    GET /operator/tenants/{tenant}/ai
    GET /operator/tenants/{tenant}/email
    POST /operator/data/resolve
    POST /operator/data/fingerprint
    POST /operator/data/lineage
    POST /operator/data/past/survey
    POST /operator/data/past/check
";

const DATA: &str = "
    PUT ~/storage/kv/namespaces/{resource}/values/**
    DELETE ~/storage/kv/namespaces/{resource}/values/**
    PUT ~/storage/kv/namespaces/{resource}/bulk
    PUT ~/r2/buckets/{resource}/objects/**
    DELETE ~/r2/buckets/{resource}/objects/**
    POST ~/queues/{resource}/messages
    POST ~/queues/{resource}/messages/batch
    POST ~/workflows/{resource}/instances
    POST ~/workflows/{resource}/instances/batch
";

const QUERY: &str = "
    POST ~/d1/database/{resource}/query
    POST ~/d1/database/{resource}/raw
";

const DEPLOY: &str = "
    PUT @
    DELETE @
    POST @/versions
    POST @/deployments
    POST @/assets-upload-session
    PATCH @/settings
    PATCH @/script-settings
    PUT @/secrets
    DELETE @/secrets/{secret}
    PATCH @/secrets-bulk
    POST @/subdomain
    PUT @/routes
    PUT @/domains/records
    PUT @/schedules
    POST @/cache/purge
    POST @/cache/invalidate
    DELETE ~/workers/services/{function}
    DELETE ~/workers/workers/{function}
    PATCH ~/workers/workers/{function}/versions/latest
";

const ATTACH: &str = "
    POST ~/queues/{resource}/consumers
    PUT ~/queues/{resource}/consumers/{consumer}
    PUT ~/workflows/{resource}
";

/// By method.
static RULES: LazyLock<HashMap<&str, Vec<(String, Class)>>> = LazyLock::new(|| {
    use Class::*;
    let mut rules = HashMap::<_, Vec<_>>::new();
    let lists =
        [(NAMES, Names), (READ, Read), (DATA, Data), (QUERY, Query), (DEPLOY, Deploy), (ATTACH, Attach)];
    for (list, class) in lists {
        for (method, route) in list.lines().filter_map(|line| line.trim().split_once(' ')) {
            let route =
                route.replace('@', "~/workers/scripts/{function}").replace('~', "/accounts/{account}");
            rules.entry(method).or_default().push((format!("/client/v4{route}"), class));
        }
    }
    rules
});

/// The route that a request took, with the path itself where the router matched any.
pub fn route(matched: &str, path: &str) -> String {
    let Some((fixed, _)) = matched.split_once("{*") else { return matched.to_owned() };
    let rest = path.splitn(fixed.matches('/').count() + 1, '/').last().unwrap_or_default();
    format!("{fixed}{rest}")
}

fn fits(rule: &str, route: &str) -> bool {
    let mut route = route.split('/');
    for wanted in rule.split('/') {
        if wanted == "**" {
            return true;
        }
        if route.next() != Some(wanted) {
            return false;
        }
    }
    route.next().is_none()
}

pub fn class(method: &Method, route: &str) -> Option<Class> {
    RULES.get(method.as_str())?.iter().find(|(rule, _)| fits(rule, route)).map(|(_, class)| *class)
}

impl Class {
    pub fn changes_nothing(self) -> bool {
        matches!(self, Self::Names | Self::Read)
    }

    /// A record would add two puts to each of these, and tie them to the control bucket.
    pub fn is_data(self) -> bool {
        matches!(self, Self::Data | Self::Query)
    }

    /// `named` is the function in the path.
    pub fn is_open_to(self, limits: &Terms, named: Option<&str>) -> bool {
        let is_its_own = matches!(self, Self::Names | Self::Attach) || named == limits.function.as_deref();
        (!limits.read_only || self.changes_nothing() || self == Self::Query)
            && (limits.function.is_none() || is_its_own)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For a read-only token, and for one that is for the function `shop`.
    fn is_open(method: Method, matched: &str, path: &str, named: Option<&str>) -> [bool; 2] {
        let (matched, path) =
            (format!("/client/v4/accounts/{{account}}{matched}"), format!("/client/v4/accounts/1{path}"));
        let class = class(&method, &route(&matched, &path));
        let reader = Terms { read_only: true, ..Terms::default() };
        let deployer = Terms { function: Some("shop".into()), ..Terms::default() };
        [reader, deployer].map(|limits| class.is_some_and(|class| class.is_open_to(&limits, named)))
    }

    #[test]
    fn a_route_that_is_not_listed_is_closed_whatever_its_method_or_its_neighbours() {
        for method in [Method::GET, Method::HEAD, Method::POST, Method::PUT, Method::DELETE] {
            for (matched, path) in [
                ("/workers/scripts/{function}/new", "/workers/scripts/shop/new"),
                ("/workers/scripts/search", "/workers/scripts/search"),
                ("/d1/database/{resource}/{*rest}", "/d1/database/a/new"),
                ("/d1/database/{resource}/{*rest}", "/d1/database/a/export/new"),
                ("/queues/{resource}/{*rest}", "/queues/a/**"),
            ] {
                assert_eq!(
                    is_open(method.clone(), matched, path, Some("shop")),
                    [false; 2],
                    "{method} {path}"
                );
            }
        }
        assert_eq!(class(&Method::GET, &route("", "/client/v4/user")), None);
    }

    #[test]
    fn each_limit_opens_its_own_routes() {
        let script = |method, name| is_open(method, "/workers/scripts/{function}", "", Some(name));
        assert_eq!(
            [script(Method::GET, "shop"), script(Method::GET, "other")],
            [[true, true], [true, false]]
        );
        assert_eq!(
            [script(Method::PUT, "shop"), script(Method::PUT, "other")],
            [[false, true], [false, false]]
        );
        let key = |method| {
            is_open(
                method,
                "/storage/kv/namespaces/{resource}/{*rest}",
                "/storage/kv/namespaces/a/values/b/c",
                None,
            )
        };
        assert_eq!([key(Method::GET), key(Method::DELETE)], [[true, false], [false, false]]);
    }
}
