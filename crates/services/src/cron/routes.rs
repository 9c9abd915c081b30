//! A function's schedules in Cloudflare's API.

use axum::{Router, routing::get};
use leasehold_api::{
    Api,
    service::{ApiError, Call, Json, Reply, ensure, ok},
};
use leasehold_model::catalog::Function;
use serde::Deserialize;
use serde_json::json;

use super::Expression;

const MAX_CRONS: usize = 64;

pub fn router() -> Router<Api> {
    Router::new().route("/workers/scripts/{function}/schedules", get(show).put(set))
}

async fn show(call: Call) -> Reply {
    let function = call.latest_function()?;
    ok(json!({ "schedules": function.crons.iter().map(|cron| json!({ "cron": cron })).collect::<Vec<_>>() }))
}

#[derive(Deserialize)]
pub struct WrittenSchedule {
    cron: String,
}

/// Says what is wrong with a cron expression, if anything.
pub fn check_cron(text: &str) -> Result<(), String> {
    if text.len() > 256 {
        return Err("it is too long".into());
    }
    Expression::parse(text)?.next_after(0).map(drop).ok_or_else(|| "it never matches".to_owned())
}

/// The distinct expressions.
pub fn checked_schedules(list: Vec<WrittenSchedule>) -> Result<Vec<String>, ApiError> {
    ensure(list.len() <= MAX_CRONS, || {
        ApiError::invalid(format!("a Worker may have {MAX_CRONS} schedules at most"))
    })?;
    let mut crons = Vec::new();
    for WrittenSchedule { cron } in list {
        check_cron(&cron)
            .map_err(|why| ApiError::refused(10100, format!("the schedule {cron:?} is not valid: {why}")))?;
        if !crons.contains(&cron) {
            crons.push(cron);
        }
    }
    Ok(crons)
}

async fn set(call: Call, Json(list): Json<Vec<WrittenSchedule>>) -> Reply {
    let crons = checked_schedules(list)?;
    let change = call.edit(call.tenant.id, |draft| {
        draft.put_function(Function { crons: crons.clone(), ..draft.function(call.param("function"))? });
        Ok(())
    });
    change.await?;
    show(call).await
}
