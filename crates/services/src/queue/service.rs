//! Queues as a [`Service`].

use std::sync::Arc;

use axum::{Router, response::Response};
use http::request::Parts;
use leasehold_api::service::{
    ApiError, BindingType, Draft, Naming, Offer, ResourceType, Routes, Runs, Wanted, ensure,
};
use leasehold_model::{
    Format, Lru,
    catalog::{Detail, Function, Namespace},
    service::Settings,
};
use leasehold_native::{Native, NativeNode};
use leasehold_runtime::config::{Value, Wiring};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::{DELAY_SECONDS, KIND, Queues, calls, delivery, gauges, lease, routes, settings::QueueSettings};
use crate::{
    service::{Bound, Definition, Layout, Node, Service, data_routes},
    wire::{Error, Incoming, Result},
};

pub const QUEUES: ResourceType = ResourceType {
    kind: KIND,
    noun: "queue",
    path: "/queues",
    codes: (11000, 11009),
    naming: Naming::ByName { follows_name: false, longest: 63 },
    provision: Some(|| QueueSettings::default().detail().settings),
    runs: Some(Runs {
        handler: Some(("queue", still_consumed)),
        orphan: drop_consumer,
        other_class: |_, _| None,
    }),
};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Fields {
    queue_name: String,
    delivery_delay: Option<u32>,
}

/// A binding's settings.
#[derive(Serialize, Deserialize)]
struct Producer {
    delay_seconds: Option<u32>,
}

const BINDING: BindingType = BindingType {
    name: "queue",
    parse: |written| {
        let Fields { queue_name, delivery_delay: delay_seconds } = written.read()?;
        ensure(delay_seconds.is_none_or(|delay| delay <= DELAY_SECONDS), || {
            written.invalid(format!("delivery_delay may be {DELAY_SECONDS} at most"))
        })?;
        Ok(Wanted { settings: Settings::of(&Producer { delay_seconds }), ..Wanted::resource(queue_name) })
    },
    describe: |settings, queue| {
        let delay = settings.read().and_then(|Producer { delay_seconds }| delay_seconds);
        json!({ "queue_name": queue.map(|it| &it.name), "delivery_delay": delay })
    },
    wiring: Wiring::Native(|node, _| Value::Queue(node)),
};

#[async_trait::async_trait]
impl Service for Queues {
    fn definition() -> Definition {
        Definition {
            name: "queue",
            offer: Offer { format: Format::FIRST, binding: Some(BINDING), resource: Some(&QUEUES) },
            objects: vec![(KIND, Layout::Native)],
        }
    }

    fn start(node: &Node) -> Self {
        let (backlogs, jobs) = Native::start(&node.native);
        let queues =
            Self { backlogs, runtimes: node.runtimes.clone(), handlers: Arc::new(Lru::new(1 << 20)) };
        jobs.run_with(queues.clone(), Self::dispatch);
        queues.backlogs.follow_catalog(Self::configured);
        node.native.env.spawn(gauges::publish_forever(node.native.env.clone(), node.native.member.clone()));
        queues
    }

    async fn serve(&self, bound: Bound<'_>, request: &Parts, body: &mut Incoming) -> Result<Response> {
        let Producer { delay_seconds } = bound.settings()?;
        self.binding(bound.resource()?, delay_seconds, request, body).await
    }

    fn refusal(&self, error: &Error) -> Response {
        Self::binding_error(error)
    }

    fn routes(&self) -> Routes {
        Routes { account: routes::router().merge(data_routes(&QUEUES, self, Self::api)), ..Routes::default() }
    }

    fn calls(&self) -> Router {
        let queues = self.clone();
        let deliver = move |(place, delivery)| {
            queues.backlogs.node().env.spawn(queues.clone().deliver(place, delivery));
            async {}
        };
        NativeNode::receiver(delivery::NAME, deliver)
            .merge(self.backlogs.route::<calls::Push>())
            .merge(self.backlogs.route::<calls::Settle>())
            .merge(self.backlogs.route::<calls::Purge>())
            .merge(self.backlogs.route::<lease::Renew>())
    }
}

fn still_consumed(
    Namespace { name: queue, .. }: &Namespace,
    Function { name: function, .. }: &Function,
) -> ApiError {
    let why = format!(
        "Queue handler is missing, and this Worker is the consumer of {queue:?}; \
         first run `wrangler queues consumer remove {queue} {function}`"
    );
    ApiError::refused(11001, why)
}

fn drop_consumer(draft: &mut Draft, queue: &Namespace) {
    let settings = QueueSettings { consumer: None, ..QueueSettings::of(queue).unwrap_or_default() };
    draft.put_namespace(Namespace { detail: Detail::Resource(settings.detail()), ..queue.clone() });
}
