//! Analytics Engine. A data point goes to the operator's collector, and nothing keeps it here.

use axum::response::Response;
use http::request::Parts;
use leasehold_api::service::{BindingType, Offer, Wanted};
use leasehold_model::{Format, service::Settings};
use leasehold_runtime::{Runtimes, config::Wiring};
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::{
    service::{Bound, Definition, Node, Service},
    wire::{Error, Incoming, Result},
};

/// The JSON of the largest data point, with every character escaped.
const LONGEST_POINT: usize = 128 << 10;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Fields {
    dataset: Option<String>,
}

/// A binding's settings.
#[derive(Default, Serialize, Deserialize)]
struct Destination {
    dataset: String,
}

const BINDING: BindingType = BindingType {
    name: "analytics_engine",
    parse: |written| {
        let dataset = written.short(written.read::<Fields>()?.dataset.as_deref().unwrap_or(written.name))?;
        Ok(Wanted {
            settings: Settings::of(&Destination { dataset }),
            needs_collector: true,
            ..Wanted::default()
        })
    },
    describe: |settings, _| json!(settings.read::<Destination>().unwrap_or_default()),
    wiring: Wiring::Glue(include_str!("binding.js")),
};

pub(crate) struct Analytics(Runtimes);

#[async_trait::async_trait]
impl Service for Analytics {
    fn definition() -> Definition {
        let offer = Offer { format: Format::FIRST, binding: Some(BINDING), resource: None };
        Definition { name: "analytics", offer, objects: Vec::new() }
    }

    fn start(node: &Node) -> Self {
        Self(node.runtimes.clone())
    }

    async fn serve(&self, bound: Bound<'_>, _: &Parts, body: &mut Incoming) -> Result<Response> {
        let (Destination { dataset }, point) = (bound.settings()?, body.read_all(LONGEST_POINT).await?);
        self.0.write_point(&bound.requester.version, &dataset, &point).map_err(Error::bad)?;
        Ok(Response::default())
    }
}
