//! The two ways to ask for a purge: a function's `ctx.cache`, and the API.

use std::time::Duration;

use axum::{
    Router,
    extract::Request,
    response::{IntoResponse, Response},
    routing::post,
};
use http::StatusCode;
use leasehold_api::{Api, service::Call};
use leasehold_model::{
    Format, FunctionId,
    catalog::{Tenant, respelt},
};
use serde::Deserialize;

use super::{
    Scope, WorkersCache,
    purges::{self, LONGEST_TAG, MOST_TAGS, Purge},
    register::Errand,
};
use crate::wire::{self, Error, Incoming, Result};

const LONGEST_REQUEST: usize = 2 << 20;
const MOST_PREFIXES: usize = 100;
const LONGEST_PREFIX: usize = 2048;
/// Longer than a failover.
const PATIENCE: Duration = Duration::from_secs(15);

#[derive(Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
struct Options {
    tags: Option<Vec<String>>,
    path_prefixes: Option<Vec<String>>,
    purge_everything: Option<bool>,
}

impl Options {
    fn check(self, is_soft: bool) -> Result<Purge> {
        let (tags, prefixes) = (self.tags.unwrap_or_default(), self.path_prefixes.unwrap_or_default());
        if tags.len() > MOST_TAGS || prefixes.len() > MOST_PREFIXES {
            return Err(Error::bad(format!(
                "A purge may name {MOST_TAGS} tags and {MOST_PREFIXES} prefixes at most."
            )));
        }
        let tag = |text: &String| {
            let why =
                || format!("A tag must have 1 to {LONGEST_TAG} characters of ASCII, and no space or comma.");
            purges::tag(text.as_bytes()).filter(|_| !text.contains(',')).ok_or_else(|| Error::bad(why()))
        };
        let prefix = |text: &String| {
            if !(1..=LONGEST_PREFIX).contains(&text.len())
                || text.contains(['?', '#'])
                || text.contains("://")
            {
                let why =
                    format!("A prefix must be a path of 1 to {LONGEST_PREFIX} bytes, with no host or query.");
                return Err(Error::bad(why));
            }
            Ok(format!("/{}", respelt(text.strip_prefix('/').unwrap_or(text))))
        };
        let tags = tags.iter().map(tag).collect::<Result<Vec<_>>>()?;
        let mut prefixes = prefixes.iter().map(prefix).collect::<Result<Vec<_>>>()?;
        prefixes.extend((self.purge_everything == Some(true)).then(String::new));
        if tags.is_empty() && prefixes.is_empty() {
            return Err(Error::bad("A purge needs tags, pathPrefixes or purgeEverything."));
        }
        Ok(Purge { tags, prefixes, is_soft })
    }
}

impl WorkersCache {
    /// The request's path ends in `purge` or `invalidate`, and the answer has the form of Cloudflare's API.
    pub(super) async fn purge(&self, tenant: &Tenant, function: FunctionId, request: Request) -> Response {
        let is_soft = request.uri().path().ends_with("/invalidate");
        let mut body = Incoming::new(request.into_body());
        let options = body.json::<Options>(LONGEST_REQUEST).await;
        body.drain().await;
        let scope = Scope { tenant: tenant.id, group: tenant.group, function, version: None };
        let done = async { self.make(scope, options?.check(is_soft)?).await };
        done.await.map_or_else(|error| error.in_envelope(), wire::envelope)
    }

    async fn make(&self, scope: Scope, purge: Purge) -> Result<()> {
        self.node.member.format().require(Format::V0_6, "purging a cache").map_err(Error::bad)?;
        let busy = || Error::new(StatusCode::TOO_MANY_REQUESTS, "Too many purges are under way. Try again.");
        let _turn = self.purging.take(scope.tenant, 1).ok_or_else(busy)?;
        let env = &self.node.env;
        let tries = async {
            while self.ask_register(scope, Errand::Purge(purge.clone())).await.is_err() {
                env.sleep(super::UNSURE_PACE).await;
            }
        };
        let why = "The purge could not be confirmed, and may or may not have been made. Try again.";
        env.timeout(PATIENCE, tries).await.map_err(|_| Error::new(StatusCode::SERVICE_UNAVAILABLE, why))
    }

    /// Cloudflare's API has nothing like them.
    pub(crate) fn routes(&self) -> Router<Api> {
        let cache = self.clone();
        let purge = async move |call: Call, request: Request| match call.function() {
            Ok(function) => cache.purge(&call.tenant, function.id, request).await,
            Err(error) => error.into_response(),
        };
        Router::new()
            .route("/workers/scripts/{function}/cache/purge", post(purge.clone()))
            .route("/workers/scripts/{function}/cache/invalidate", post(purge))
    }
}
