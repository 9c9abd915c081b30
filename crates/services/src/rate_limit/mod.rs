//! The rate limit binding. As on Cloudflare, each location counts for itself, in memory, and errs on
//! the side of letting a request through. Here a location is a region, and one of its nodes counts each key.

use std::{sync::Arc, time::Duration};

use axum::{
    Router,
    response::{IntoResponse, Response},
};
use http::{StatusCode, request::Parts};
use leasehold_api::service::{BindingType, Offer, Wanted, ensure};
use leasehold_model::{Format, Lru, service::Settings};
use leasehold_native::NativeNode;
use leasehold_runtime::config::Wiring;
use serde::{Deserialize, Serialize};
use serde_json::json;
use xxhash_rust::xxh3::{xxh3_64_with_seed, xxh3_128};

use crate::{
    service::{Bound, Definition, Node, Service},
    wire::{Incoming, Result},
};

const CALL: &str = "rate-limit.take";
const LONGEST_KEY: usize = 64 << 10;
/// For 131,072 keys. Past that, the one that was used longest ago starts again.
const COUNTS_BYTES: usize = 32 << 20;
/// If the key's node takes longer, this one counts by itself.
const PATIENCE: Duration = Duration::from_millis(250);

#[derive(Clone)]
pub(crate) struct RateLimits {
    node: NativeNode,
    /// Each key's latest period, and its calls in that.
    counts: Arc<Lru<[u8; 16], (u64, u32)>>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Take {
    key: [u8; 16],
    limit: u32,
    period_seconds: u32,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Fields {
    namespace_id: String,
    simple: Simple,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Simple {
    limit: u32,
    period: u32,
}

/// A binding's settings.
#[derive(Default, Serialize, Deserialize)]
struct Rate {
    /// The tenant's bindings that have the same one share their counts.
    namespace: String,
    limit: u32,
    period_seconds: u32,
}

const BINDING: BindingType = BindingType {
    name: "ratelimit",
    parse: |written| {
        let Fields { namespace_id, simple: Simple { limit, period } } = written.read()?;
        ensure([10, 60].contains(&period), || written.invalid("its period must be 10 or 60"))?;
        let rate = Rate { namespace: written.short(&namespace_id)?, limit, period_seconds: period };
        Ok(Wanted { settings: Settings::of(&rate), ..Wanted::default() })
    },
    describe: |settings, _| {
        let Rate { namespace, limit, period_seconds } = settings.read().unwrap_or_default();
        json!({ "namespace_id": namespace, "simple": { "limit": limit, "period": period_seconds } })
    },
    wiring: Wiring::Glue(include_str!("binding.js")),
};

#[async_trait::async_trait]
impl Service for RateLimits {
    fn definition() -> Definition {
        let offer = Offer { format: Format::FIRST, binding: Some(BINDING), resource: None };
        Definition { name: "rate_limit", offer, objects: Vec::new() }
    }

    fn start(node: &Node) -> Self {
        Self { node: node.native.clone(), counts: Arc::new(Lru::new(COUNTS_BYTES)) }
    }

    fn calls(&self) -> Router {
        let limits = self.clone();
        NativeNode::receiver(CALL, move |take| std::future::ready(limits.take_here(take)))
    }

    async fn serve(&self, bound: Bound<'_>, _: &Parts, key: &mut Incoming) -> Result<Response> {
        let (tenant, Rate { namespace, limit, period_seconds }) = (bound.requester.tenant, bound.settings()?);
        let scope = format!("{tenant} {period_seconds} {namespace:?}");
        let key = xxh3_128(&[scope.as_bytes(), &key.read_all(LONGEST_KEY).await?].concat());
        let (take, member) = (Take { key: key.to_le_bytes(), limit, period_seconds }, &self.node.member);
        let rank = |node: &Arc<leasehold_control::Node>| xxh3_64_with_seed(node.name.as_bytes(), key as u64);
        let counter = member.nodes_in_region().into_iter().max_by_key(rank);
        let answer = match counter.filter(|node| node.address != *member.address()) {
            Some(node) => {
                self.node.env.timeout(PATIENCE, self.node.send(&node.address, CALL, &take)).await.ok()
            }
            None => None,
        };
        let is_allowed = answer.and_then(|answer| answer.ok()).unwrap_or_else(|| self.take_here(take));
        Ok(if is_allowed { StatusCode::NO_CONTENT } else { StatusCode::OK }.into_response())
    }
}

impl RateLimits {
    fn take_here(&self, Take { key, limit, period_seconds }: Take) -> bool {
        let period = self.node.env.wall_ms() / 1000 / u64::from(period_seconds.max(1));
        let mut is_allowed = false;
        self.counts.update(key, |old| {
            let calls = old.filter(|((then, _), _)| *then == period).map_or(0, |((_, calls), _)| calls);
            is_allowed = calls < limit;
            Some(((period, calls + u32::from(is_allowed)), 0))
        });
        is_allowed
    }
}
