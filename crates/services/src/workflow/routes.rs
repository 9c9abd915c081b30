//! Workflows and their settings in Cloudflare's API.

use axum::{Router, routing::get};
use leasehold_api::{
    Api,
    service::{ApiError, Call, Json, Reply, Result, ensure, ok, time, uuid},
};
use leasehold_model::{
    catalog::{Catalog, Detail, Edit, Namespace},
    service::{ResourceDetail, Settings},
};
use serde::Deserialize;
use serde_json::{Value, json};

use super::{
    DAY_MS, KIND,
    service::WORKFLOWS,
    settings::{Retention, WorkflowSettings},
};
use crate::cron::checked_schedules;

const MOST_STEPS: u32 = 25_000;

pub fn router() -> Router<Api> {
    Router::new()
        .route("/workflows", get(list))
        .route("/workflows/{resource}", get(show).put(put).delete(delete))
        .route("/workflows/{resource}/versions", get(versions))
}

fn describe(catalog: &Catalog, workflow: &Namespace) -> Value {
    let settings = WorkflowSettings::of(workflow);
    let function = workflow.detail.function().and_then(|id| catalog.function(id));
    json!({
        "id": uuid(workflow.id.0),
        "name": workflow.name,
        "class_name": settings.class,
        "script_name": function.map(|it| it.name.clone()).or(settings.script),
        "version_id": function.and_then(|it| it.primary_version()).map(|id| uuid(id.0)),
        "schedules": Vec::from_iter(settings.schedules.iter().map(|cron| json!({ "cron": cron }))),
        "created_on": time(workflow.created_ms),
        "modified_on": time(settings.modified_ms.max(workflow.created_ms)),
    })
}

async fn list(call: Call) -> Reply {
    call.page_of(call.resources(&WORKFLOWS), |it| describe(&call.catalog, it))
}

async fn show(call: Call) -> Reply {
    ok(describe(&call.catalog, &*call.resource(&WORKFLOWS)?))
}

/// Instances run the function's deployed version, so that is the only one.
async fn versions(call: Call) -> Reply {
    let mut version = describe(&call.catalog, &*call.resource(&WORKFLOWS)?);
    (version["workflow_id"], version["id"]) = (version["id"].clone(), version["version_id"].clone());
    call.page([version])
}

#[derive(Deserialize)]
struct Described {
    script_name: String,
    class_name: String,
    limits: Option<Limits>,
    concurrency: Option<Concurrency>,
    schedules: Option<Vec<crate::cron::WrittenSchedule>>,
    default_retention: Option<WrittenRetention>,
    jurisdiction: Option<String>,
}

#[derive(Deserialize)]
struct Limits {
    steps: Option<u32>,
}

#[derive(Deserialize)]
struct Concurrency {
    limit: Option<u32>,
}

/// Each is milliseconds, or text such as `3 days`.
#[derive(Default, Deserialize)]
pub(super) struct WrittenRetention {
    success_retention: Option<Value>,
    error_retention: Option<Value>,
}

impl WrittenRetention {
    pub fn read(self) -> Result<Retention> {
        let [success_ms, error_ms] = [self.success_retention, self.error_retention]
            .map(|it| it.map(|it| duration_ms(&it).unwrap_or(0)));
        Retention { success_ms, error_ms }.check().map_err(ApiError::invalid)
    }
}

fn duration_ms(written: &Value) -> Option<u64> {
    let Some(text) = written.as_str().map(str::trim) else { return written.as_u64() };
    let (count, unit) = text.split_at(text.find(char::is_alphabetic)?);
    let unit_ms = match unit.strip_suffix('s').unwrap_or(unit) {
        "millisecond" => 1,
        "second" => 1000,
        "minute" => 60_000,
        "hour" => 3_600_000,
        "day" => DAY_MS,
        "week" => 7 * DAY_MS,
        "month" => 30 * DAY_MS,
        "year" => 365 * DAY_MS,
        _ => return None,
    };
    Some((count.trim().parse::<f64>().ok()? * unit_ms as f64) as u64)
}

async fn put(call: Call, Json(described): Json<Described>) -> Reply {
    let Described {
        script_name,
        class_name,
        limits,
        concurrency,
        schedules,
        default_retention,
        jurisdiction,
    } = described;
    ensure(jurisdiction.is_none(), || ApiError::unsupported("a jurisdiction for a workflow"))?;
    ensure((1..=256).contains(&class_name.len()), || {
        ApiError::invalid("class_name must have 1 to 256 bytes")
    })?;
    let (steps, concurrency) = (limits.and_then(|it| it.steps), concurrency.and_then(|it| it.limit));
    ensure(steps.is_none_or(|steps| (1..=MOST_STEPS).contains(&steps)), || {
        ApiError::invalid(format!("limits.steps must be between 1 and {MOST_STEPS}"))
    })?;
    ensure(concurrency != Some(0), || ApiError::invalid("concurrency.limit must be at least 1"))?;
    let settings = WorkflowSettings {
        script: Some(script_name.clone()),
        class: class_name,
        steps,
        concurrency,
        retention: default_retention.unwrap_or_default().read()?,
        schedules: checked_schedules(schedules.unwrap_or_default())?,
        modified_ms: 0,
    };
    let change = call.edit(call.tenant.id, |draft| {
        let (name, function) = (call.param("resource"), Some(draft.function(&script_name)?.id));
        let settings = Settings::of(&WorkflowSettings { modified_ms: draft.now_ms, ..settings.clone() });
        let detail = ResourceDetail { function, settings, ..ResourceDetail::new(KIND) };
        let workflow = match WORKFLOWS.find(&draft.catalog, draft.tenant, name) {
            Ok(old) => {
                let changed = Namespace { detail: Detail::Resource(detail), ..Namespace::clone(&old) };
                draft.put_namespace(changed.clone());
                changed
            }
            Err(_) => WORKFLOWS.create(&call, draft, name, detail)?,
        };
        Ok(describe(&draft.catalog, &workflow))
    });
    ok(change.await?)
}

async fn delete(call: Call) -> Reply {
    let id = call.resource(&WORKFLOWS)?.id;
    let change = call.edit(call.tenant.id, |draft| {
        draft.push(Edit::DeleteNamespace(id));
        Ok(json!({ "status": "ok", "success": true }))
    });
    ok(change.await?)
}

pub fn fuzz(input: &[u8]) {
    let _ = serde_json::from_slice(input).map(WrittenRetention::read);
}
