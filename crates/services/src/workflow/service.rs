//! Workflows as a [`Service`].

use std::sync::{Arc, LazyLock};

use axum::{
    Router,
    response::{IntoResponse, Response},
};
use http::request::Parts;
use leasehold_api::service::{
    BindingType, Defined, Draft, Naming, Offer, ResourceType, Routes, Runs, Wanted,
};
use leasehold_model::{
    Format, Shares, TenantId,
    catalog::{Catalog, Detail, Namespace},
    service::{ResourceDetail, Settings},
};
use leasehold_native::{ByIdentity, Native, NativeNode, Place};
use leasehold_runtime::config::{WORKFLOW_VALUES, Wiring, joined};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::{
    KIND, Workflows, asks, description, history, orders, partition, routes, runner,
    settings::{WorkflowSettings, runnable},
};
use crate::{
    service::{Bound, Definition, Layout, Node, Service, data_routes},
    wire::{Error, Incoming, Result},
};

pub const WORKFLOWS: ResourceType = ResourceType {
    kind: KIND,
    noun: "workflow",
    path: "/workflows",
    codes: (10200, 10201),
    naming: Naming::ByName { follows_name: true, longest: 64 },
    provision: None,
    runs: Some(Runs { handler: None, orphan, other_class }),
};

/// As an upload has them, and as they are kept.
#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Fields {
    workflow_name: String,
    class_name: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    script_name: Option<String>,
}

fn other_class(workflow: &Namespace, binding: &Settings) -> Option<String> {
    let class = WorkflowSettings::of(workflow).class;
    (binding.read::<Fields>()?.class_name? != class).then_some(class)
}

static GLUE: LazyLock<String> = LazyLock::new(|| joined(&[WORKFLOW_VALUES, include_str!("binding.js")]));

fn binding() -> BindingType {
    BindingType {
        name: "workflow",
        parse: |written| {
            let fields: Fields = written.read()?;
            fields
                .class_name
                .iter()
                .chain(&fields.script_name)
                .try_for_each(|name| written.short(name).map(drop))?;
            // Wrangler describes a workflow only after the upload that binds it.
            let defined = fields.class_name.clone().map(|class| Defined {
                by: fields.script_name.clone(),
                settings: Settings::of(&WorkflowSettings { class, ..WorkflowSettings::default() }),
            });
            Ok(Wanted { settings: Settings::of(&fields), defined, ..Wanted::resource(fields.workflow_name) })
        },
        describe: |settings, _| json!(settings.read::<Fields>().unwrap_or_default()),
        wiring: Wiring::Glue(&GLUE),
    }
}

#[async_trait::async_trait]
impl Service for Workflows {
    fn definition() -> Definition {
        Definition {
            name: "workflow",
            offer: Offer { format: Format::V0_4, binding: Some(binding()), resource: Some(&WORKFLOWS) },
            objects: vec![(KIND, Layout::Native)],
        }
    }

    fn start(node: &Node) -> Self {
        let (partitions, jobs) = Native::start(&node.native);
        let workflows = Self {
            partitions,
            runtimes: node.runtimes.clone(),
            runner: Arc::default(),
            descriptions: Shares::new(description::NODE_BYTES),
        };
        jobs.run_with(workflows.clone(), Self::look);
        workflows.partitions.follow_catalog(scheduled);
        workflows
    }

    async fn serve(&self, bound: Bound<'_>, _: &Parts, body: &mut Incoming) -> Result<Response> {
        self.binding(bound.resource()?, body).await
    }

    fn refusal(&self, error: &Error) -> Response {
        (error.status, error.message.clone()).into_response()
    }

    fn routes(&self) -> Routes {
        Routes {
            account: routes::router().merge(data_routes(&WORKFLOWS, self, Self::api)),
            ..Routes::default()
        }
    }

    fn calls(&self) -> Router {
        let (workflows, partitions) = (self.clone(), &self.partitions);
        let nudged = move |(place, due)| {
            workflows.nudged(place, due);
            async {}
        };
        NativeNode::receiver(runner::NUDGE, nudged)
            .merge(partitions.route::<asks::Act>())
            .merge(partitions.route::<asks::EndRun>())
            .merge(partitions.route::<partition::Attend>())
            .merge(partitions.route::<partition::Relieve>())
            .merge(partitions.route::<orders::Create>())
            .merge(partitions.route::<orders::Command>())
            .merge(partitions.route::<orders::TerminateAll>())
            .merge(partitions.route::<history::Inspect>())
            .merge(partitions.route::<history::History>())
            .merge(partitions.route::<history::Part>())
            .merge(partitions.route::<history::List>())
    }

    /// Each run ends once its attempts have, and goes on elsewhere.
    async fn finish(&self) {
        self.runner.runs.close();
        self.runner.runs.wait().await;
    }
}

/// The first partition of each workflow that has schedules. One that drops out finds that out at its next occurrence.
fn scheduled(catalog: &Catalog, tenant: TenantId) -> Vec<(Place, impl PartialEq + Clone + Send + use<>)> {
    let all = catalog.namespaces_of(tenant).filter(|it| it.detail.kind() == KIND);
    let first = all.filter(|it| !WorkflowSettings::of(it).schedules.is_empty()).filter_map(|it| {
        let (workflow, _) = runnable(catalog, it.id)?;
        Some((super::places(&workflow).next()?, (ByIdentity::of(it), ByIdentity::of(&workflow.tenant))))
    });
    first.collect()
}

/// The instances are kept, and wait for a deploy that takes the workflow up again.
fn orphan(draft: &mut Draft, workflow: &Namespace) {
    let detail = ResourceDetail {
        settings: Settings::of(&WorkflowSettings::of(workflow)),
        ..ResourceDetail::new(KIND)
    };
    draft.put_namespace(Namespace { detail: Detail::Resource(detail), ..workflow.clone() });
}
