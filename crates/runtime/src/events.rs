//! Runs `scheduled` and `queue` handlers, through the dispatcher in `glue/dispatcher.js`, and workflows and `email` handlers.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use axum::body::Body;
use bytes::{BufMut, Bytes};
use leasehold_model::{
    Incarnation, VersionId,
    catalog::{Limits, Tenant},
    version::{Code, Version},
};
use leasehold_sandbox::Status;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::json;
use tokio::time::timeout;

use crate::{
    Booking, Exit, Gate, Process, Request, Response, RunError, Runtimes, config::Role, life::USUAL_CPU_MS,
    pool::Afterwork,
};

/// Cloudflare's limit on the wall time of these handlers.
const EVENT_TIME: Duration = Duration::from_secs(15 * 60);
/// A process whose connection broke, and that still lives after this long, broke it itself.
const EXIT_TIME: Duration = Duration::from_secs(5);
/// Far more than the dispatcher needs for the largest batch.
const DISPATCH_CPU: Duration = Duration::from_millis(250);
/// For this long a run counts as using all the heap that it may, since many begin in the same second.
const GROWING_TIME: Duration = Duration::from_secs(1);
/// A tail worker reports an event only after it has ended, and so do its spans.
const TRACE_TIME: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Batch {
    pub queue: String,
    pub messages: Vec<QueueMessage>,
    pub backlog_count: u64,
    pub backlog_bytes: u64,
    /// When the oldest waiting message was sent, or 0.
    pub oldest_ms: u64,
}

#[derive(Clone, Debug, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct QueueMessage {
    pub id: String,
    pub timestamp_ms: u64,
    /// 1 on the first delivery.
    pub attempts: u32,
    pub format: Format,
    #[serde(rename = "length", serialize_with = "length")]
    pub body: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Format {
    Text,
    Json,
    Bytes,
    V8,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct ScheduledOutcome {
    /// False if the handler threw.
    #[serde(rename = "outcome", deserialize_with = "is_ok")]
    pub ok: bool,
    pub no_retry: bool,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct QueueOutcome {
    /// False if the handler threw.
    pub ok: bool,
    pub ack_all: bool,
    pub retry_all: bool,
    pub retry_all_delay_seconds: Option<u32>,
    pub acks: Vec<String>,
    pub retries: Vec<Retry>,
    /// Messages that can't be decoded. If there are any, the handler has not run.
    pub unreadable: Vec<String>,
    /// The messages that are not acknowledged have no outcome of their own.
    pub is_partial: bool,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Retry {
    #[serde(rename = "msgId")]
    pub id: String,
    #[serde(default, deserialize_with = "delay")]
    pub delay_seconds: Option<u32>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct QueueResult {
    outcome: String,
    ack_all: bool,
    retry_batch: RetryBatch,
    explicit_acks: Vec<String>,
    retry_messages: Vec<Retry>,
    #[serde(default)]
    unreadable: Vec<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct RetryBatch {
    retry: bool,
    #[serde(default, deserialize_with = "delay")]
    delay_seconds: Option<u32>,
}

impl Runtimes {
    /// The run has a process to itself, which ends with this future. Its output waits for `gate`.
    /// `is_current` is asked once that process is ready. A run that the node cuts for want of memory has no outcome.
    pub async fn scheduled<F: Future<Output = bool>>(
        &self,
        tenant: &Arc<Tenant>,
        version: VersionId,
        cron: &str,
        time_ms: u64,
        gate: Option<Arc<dyn Gate>>,
        is_current: impl Fn() -> F,
    ) -> Result<Option<ScheduledOutcome>, RunError> {
        let role = Role::Events { traced: self.pool.is_traced(version).await, alone: true };
        let version = self.pool.versions.get(version).await.map_err(RunError::not_started)?;
        let (tenant, version) = with_time_for(cron, tenant, &version);
        let (process, reserved) = self.pool.start_for_cron(&tenant, version.into(), role, gate).await?;
        let afterwork = Afterwork::begin(process.life()).await?;
        go_on_if(is_current().await)?;
        // The watchdog judges a process by the requests that it has.
        process.life().in_flight.fetch_add(1, Relaxed);
        process.life().requests.fetch_add(1, Relaxed);
        let event = json!({ "cron": cron, "timeMs": time_ms }).to_string();
        let hold_reserve = async {
            tokio::time::sleep(GROWING_TIME).await;
            drop(reserved);
            std::future::pending().await
        };
        let outcome = tokio::select! {
            outcome = timeout(EVENT_TIME, process.call("/scheduled", event.into())) => outcome,
            never = hold_reserve => never,
        };
        // workerd has waited for the handler's own work, but not for that of the entrypoints that it called.
        afterwork.finished(process.life()).await;
        if role.is_traced() || process.life().traced_share.is_some() {
            tokio::time::sleep(TRACE_TIME).await;
        }
        match outcome.map_err(RunError::failed)? {
            Err(_) if process.life().exit.get() == Some(&Exit::Evicted) => Ok(None),
            outcome => outcome.map(Some),
        }
    }

    /// An outcome, good or bad, is the batch's own. After an error it may never have been seen.
    ///
    /// A process that ends doesn't say which of its batches had reached their handlers, nor which
    /// one ended it. So what such a batch has not acknowledged is run again in a process of its own, where there is no doubt.
    ///
    /// `is_current` is asked each time that a process is ready, since a deploy may have come meanwhile.
    pub async fn queue<F: Future<Output = bool>>(
        &self,
        tenant: &Arc<Tenant>,
        version: VersionId,
        batch: &Batch,
        is_current: impl Fn() -> F,
    ) -> Result<QueueOutcome, RunError> {
        let mut acks = Vec::new();
        let shared = self.book_for_batch(tenant, version, false).await?;
        go_on_if(is_current().await)?;
        match run_batch(shared.process(), batch, &mut acks).await {
            Ok(Some(result)) if !result.is_the_handlers() => {}
            Err(RunError::Failed(_)) => {}
            ran => return ran.map(|result| QueueOutcome::of(result, acks)),
        }
        drop(shared);

        let mut rest = batch.clone();
        rest.messages.retain(|message| !acks.contains(&message.id));
        if rest.messages.is_empty() && !acks.is_empty() {
            return Ok(QueueOutcome::of(None, acks));
        }
        let run_alone = async {
            go_on_if(is_current().await)?;
            let booking = self.book_for_batch(tenant, version, true).await?;
            go_on_if(is_current().await)?;
            let process = booking.process();
            if process.life().in_flight.load(Relaxed) > 1 {
                return Err(RunError::not_started("another batch is being run alone"));
            }
            let cpu_before = process.life().child.cpu_time();
            match run_batch(process, &rest, &mut acks).await {
                Err(RunError::Failed(_)) if is_to_blame(process, cpu_before).await => Ok(None),
                ran => ran,
            }
        };
        match run_alone.await {
            Err(_) if !acks.is_empty() => {
                Ok(QueueOutcome { acks, is_partial: true, ..QueueOutcome::default() })
            }
            ran => ran.map(|result| QueueOutcome::of(result, acks)),
        }
    }

    /// Starts a run of a workflow, which lasts as long as the request's body and the response's do.
    pub async fn workflow(
        &self,
        tenant: &Arc<Tenant>,
        version: VersionId,
        (runner, gate): (Incarnation, Arc<dyn Gate>),
        lane: u8,
        request: Request,
    ) -> Result<(Response, Process), RunError> {
        let role = Role::Workflows { traced: self.pool.is_traced(version).await, runner, lane };
        let booking = self.pool.book(tenant, (version, role), Some(&gate)).await?;
        let process = booking.process().clone();
        match booking.fetch(request).await {
            // It has begun no step, and is not to blame.
            Err(error) if process.was_ended_by_its_node() => Err(RunError::not_started(error)),
            answer => Ok((answer?, process)),
        }
    }

    /// Starts an `email` handler, whose questions are the response's body. The message can be used until `answers` ends.
    pub async fn email(
        &self,
        tenant: &Arc<Tenant>,
        version: VersionId,
        answers: Body,
    ) -> Result<Response, RunError> {
        let role = Role::Mail { traced: self.pool.is_traced(version).await };
        let request = http::Request::post("http://glue/").body(answers).expect("the URL is valid");
        self.pool.book(tenant, (version, role), None).await?.fetch(request).await
    }

    /// workerd gives a batch that finds no handler the outcome of one whose handler threw. This tells
    /// them apart, at the price of a process.
    pub async fn has_queue_handler(
        &self,
        tenant: &Arc<Tenant>,
        version: VersionId,
    ) -> Result<bool, RunError> {
        let version = self.pool.versions.get(version).await.map_err(RunError::not_started)?;
        if matches!(version.code, Code::None) {
            return Ok(false);
        }
        Ok(self.check(tenant, version).await?.handlers.iter().any(|handler| handler == "queue"))
    }

    async fn book_for_batch(
        &self,
        tenant: &Arc<Tenant>,
        version: VersionId,
        alone: bool,
    ) -> Result<Booking, RunError> {
        let traced = self.pool.is_traced(version).await;
        self.pool.book(tenant, (version, Role::Events { traced, alone }), None).await
    }
}

impl Batch {
    fn encode(&self) -> Bytes {
        let head = serde_json::to_vec(self).expect("a batch encodes into memory");
        let mut event = Vec::new();
        event.put_u32_le(head.len() as u32);
        event.put_slice(&head);
        self.messages.iter().for_each(|message| event.put_slice(&message.body));
        event.into()
    }
}

impl QueueResult {
    /// Other outcomes, such as `exceededMemory`, befall every batch in the isolate.
    fn is_the_handlers(&self) -> bool {
        matches!(self.outcome.as_str(), "ok" | "exception")
    }

    fn has_acked(&self, id: &String) -> bool {
        self.explicit_acks.contains(id) || self.ack_all && self.retry_messages.iter().all(|it| it.id != *id)
    }
}

impl QueueOutcome {
    fn of(result: Option<QueueResult>, acks: Vec<String>) -> Self {
        let Some(result) = result else { return Self { acks, ..Self::default() } };
        Self {
            ok: result.outcome == "ok",
            ack_all: result.ack_all,
            retry_all: result.retry_batch.retry,
            retry_all_delay_seconds: result.retry_batch.delay_seconds,
            acks,
            retries: result.retry_messages,
            unreadable: result.unreadable,
            is_partial: false,
        }
    }
}

/// As on Cloudflare, a job that comes hourly or less often may compute for all of its time. A limit that has been lowered still holds.
fn with_time_for(cron: &str, tenant: &Tenant, version: &Version) -> (Tenant, Version) {
    let (mut tenant, mut version) = (tenant.clone(), version.clone());
    let has_one_minute = cron.split_whitespace().next().is_some_and(|minute| minute.parse::<u8>().is_ok());
    if has_one_minute {
        let whole_ms = EVENT_TIME.as_millis() as u32;
        version.cpu_ms = version.cpu_ms.filter(|ms| *ms < USUAL_CPU_MS).or(Some(whole_ms));
        if tenant.limits.cpu_ms >= Limits::default().cpu_ms {
            tenant.limits.cpu_ms = whole_ms;
        }
    }
    (tenant, version)
}

fn go_on_if(is_current: bool) -> Result<(), RunError> {
    is_current.then_some(()).ok_or_else(|| RunError::not_started("its version is no longer the one to run"))
}

/// `None` if the handler ran out of time. However it ends, what it has acknowledged is added to `acks`.
async fn run_batch(
    process: &Process,
    batch: &Batch,
    acks: &mut Vec<String>,
) -> Result<Option<QueueResult>, RunError> {
    let (verdicts, ids) = (&process.life().verdicts, || batch.messages.iter().map(|it| it.id.clone()));
    let hearing = verdicts.listen(&batch.messages);
    let ran =
        timeout(EVENT_TIME, process.call::<QueueResult>("/queue", batch.encode())).await.ok().transpose();
    if let Err(RunError::Failed(_)) = ran {
        _ = timeout(EXIT_TIME, async { tokio::join!(process.exited(), verdicts.all_heard.cancelled()) })
            .await;
    }
    match &ran {
        Ok(Some(result)) => acks.extend(ids().filter(|id| result.has_acked(id))),
        _ => acks.extend(hearing.acks()),
    }
    ran
}

/// Whether the one batch that a process was running is why it gave no outcome.
async fn is_to_blame(process: &Process, cpu_before: Duration) -> bool {
    let child = &process.life().child;
    match process.life().exit.get() {
        Some(Exit::Stopped | Exit::Evicted | Exit::Frozen) => false,
        // From outside. But the kernel may kill a handler for its memory before the watchdog does.
        Some(Exit::Crashed(_)) if child.wait().await == Status::Signal(libc::SIGKILL) => {
            child.cpu_time() > cpu_before + DISPATCH_CPU
        }
        Some(Exit::CpuLimit | Exit::MemoryLimit | Exit::Crashed(_)) | None => true,
    }
}

fn length<S: Serializer>(body: &Bytes, serializer: S) -> Result<S::Ok, S::Error> {
    body.len().serialize(serializer)
}

fn is_ok<'de, D: Deserializer<'de>>(deserializer: D) -> Result<bool, D::Error> {
    Ok(String::deserialize(deserializer)? == "ok")
}

/// workerd lets a handler ask for a negative delay.
fn delay<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<u32>, D::Error> {
    Ok(Option::<i32>::deserialize(deserializer)?.map(|seconds| seconds.max(0).unsigned_abs()))
}

#[cfg(test)]
mod tests {
    use leasehold_model::{FunctionId, GroupId, TenantId};

    use super::*;

    #[test]
    fn a_cron_job_that_comes_hourly_or_less_often_has_15_minutes_unless_a_limit_was_lowered() {
        let seconds = |cron, own_ms, tenants_ms| {
            let mut tenant = Tenant::new(TenantId([0; 16]), "tenant", GroupId(0));
            let mut version = Version::new(VersionId([0; 16]), tenant.id, FunctionId([0; 16]), Code::None);
            (version.cpu_ms, tenant.limits.cpu_ms) = (own_ms, tenants_ms);
            let (tenant, version) = with_time_for(cron, &tenant, &version);
            crate::life::cpu_limit(&tenant, &version).as_secs()
        };
        let crons = ["0 * * * *", " 30 2 * * MON", "0,30 * * * *", "*/5 9 * * *", "0/20 * * * *"];
        assert_eq!(crons.map(|cron| seconds(cron, None, 300_000)), [900, 900, 30, 30, 30]);
        let limits = [(Some(60_000), 300_000), (Some(1000), 300_000), (None, 100_000)];
        assert_eq!(limits.map(|(own, tenants)| seconds(crons[0], own, tenants)), [900, 1, 100]);
    }
}
