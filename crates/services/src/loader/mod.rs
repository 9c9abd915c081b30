//! Worker Loader. workerd runs the loaded code in its function's own process, so the node has nothing to serve.

use leasehold_api::service::{BindingType, Offer, Wanted};
use leasehold_model::Format;
use leasehold_runtime::config::Wiring;
use serde::Deserialize;
use serde_json::json;

use crate::service::{Definition, Node, Service};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Fields {}

const BINDING: BindingType = BindingType {
    name: "worker_loader",
    parse: |written| written.read().map(|Fields {}| Wanted::default()),
    describe: |_, _| json!({}),
    wiring: Wiring::Loader(include_str!("binding.js")),
};

pub(crate) struct Loader;

impl Service for Loader {
    fn definition() -> Definition {
        let offer = Offer { format: Format::V0_6, binding: Some(BINDING), resource: None };
        Definition { name: "loader", offer, objects: Vec::new() }
    }

    fn start(_: &Node) -> Self {
        Self
    }
}
