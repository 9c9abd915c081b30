//! What functions have to say to the operator: exceptions for the node's log, at a bounded rate, and
//! everything for the logbook and for a collector, if there is one.

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use leasehold_model::{TenantId, json::from_javascript, version::Version};
use parking_lot::Mutex;
use serde::Deserialize;

use super::{Cause, Event};
use crate::{Exit, Runtimes, config::Role};

/// The log takes this many lines of exceptions in each period: from one tenant, and from all.
const PERIOD: Duration = Duration::from_secs(10);
const TENANT_LINES: u32 = 20;
const NODE_LINES: u32 = 500;
/// workerd aims at 1 MiB.
const LONGEST_EXPORT: usize = 4 << 20;

pub enum Report<'a> {
    Log {
        level: &'a str,
        message: &'a str,
        cause: &'a Cause,
    },
    Ended {
        event: &'a Event,
        cause: &'a Cause,
    },
    /// A process ended that the node had not stopped.
    Exit(&'a Exit),
    /// It was thrown `count` times. `rays` are the requests that it failed, or if `is_sure` is false, may have.
    Exception {
        stack: &'a str,
        count: u32,
        rays: &'a [String],
        is_sure: bool,
        /// Whether an `Ended` has had it too.
        is_told: bool,
    },
    Point {
        dataset: &'a str,
        point: &'a Point,
    },
}

/// A data point of Analytics Engine. JSON has no form for a number that is not finite.
#[derive(Deserialize)]
pub struct Point {
    pub indexes: Vec<String>,
    pub blobs: Vec<String>,
    pub doubles: Vec<Option<f64>>,
}

pub trait Collector: Send + Sync + 'static {
    /// It must not wait.
    fn collect(&self, version: &Version, report: &Report);

    /// The share of the function's invocations whose spans it wants.
    fn traced_share(&self, _: &Version) -> Option<f64> {
        None
    }

    /// Takes a request of OTLP, in JSON. It may compute for some milliseconds.
    fn collect_spans(&self, _: &Version, _export: &[u8]) {}
}

pub(crate) struct Reports {
    collector: Option<Arc<dyn Collector>>,
    logbook: Option<Arc<dyn Collector>>,
    logged: Mutex<Logged>,
}

#[derive(Default)]
struct Logged {
    since: Option<Instant>,
    lines: u32,
    by_tenant: HashMap<TenantId, u32>,
}

impl Runtimes {
    pub fn has_collector(&self) -> bool {
        self.pool.launcher.reports.collector.is_some()
    }

    /// Puts a line into a function's log.
    pub fn warn(&self, version: &Version, message: String) {
        self.pool.launcher.warn(version, message);
    }

    /// Takes what the Analytics Engine binding sends for `writeDataPoint`.
    pub fn write_point(&self, version: &Version, dataset: &str, json: &[u8]) -> serde_json::Result<()> {
        let point: &Point = &from_javascript(json)?;
        self.pool.launcher.reports.collect(version, &Report::Point { dataset, point });
        Ok(())
    }
}

impl Reports {
    pub fn new(collector: Option<Arc<dyn Collector>>, logbook: Option<Arc<dyn Collector>>) -> Arc<Self> {
        Arc::new(Self { collector, logbook, logged: Mutex::default() })
    }

    pub fn collect(&self, version: &Version, report: &Report) {
        self.collector.iter().chain(&self.logbook).for_each(|collector| collector.collect(version, report));
    }

    pub fn traced_share(&self, version: &Version, role: Role) -> Option<f64> {
        self.collector.as_ref().filter(|_| role.has_spans())?.traced_share(version)
    }

    pub async fn collect_spans(&self, version: Arc<Version>, export: axum::body::Body) {
        let Some(collector) = self.collector.clone() else { return };
        let export = axum::body::to_bytes(export, LONGEST_EXPORT).await.unwrap_or_default();
        _ = tokio::task::spawn_blocking(move || collector.collect_spans(&version, &export)).await;
    }

    /// `tenant` is the name of the version's.
    pub fn exception(&self, tenant: &str, version: &Version, report: &Report) {
        let Report::Exception { stack, count, rays, is_sure, .. } = *report else { return };
        let labels = [("tenant", tenant.to_owned()), ("function", version.function_name.clone())];
        metrics::counter!("leasehold_runtime_exceptions_total", &labels).increment(count.into());
        self.collect(version, report);
        let Some(is_last) = self.logged.lock().take_turn(version.tenant) else { return };
        let (function, rays) = (&version.function_name, (!rays.is_empty()).then(|| rays.join(",")));
        let (ray, maybe_ray) = if is_sure { (rays, None) } else { (None, rays) };
        tracing::warn!(tenant, function, ray, maybe_ray, count, stack, "uncaught exception");
        if is_last {
            tracing::warn!(tenant, "further exceptions are only counted, for up to {PERIOD:?}");
        }
    }
}

impl Logged {
    /// `None` if the tenant may log no more for now, and otherwise whether this is its last line.
    fn take_turn(&mut self, tenant: TenantId) -> Option<bool> {
        if self.since.is_none_or(|since| since.elapsed() >= PERIOD) {
            *self = Self { since: Some(Instant::now()), ..Self::default() };
        }
        let lines = self.by_tenant.entry(tenant).or_default();
        if *lines == TENANT_LINES || self.lines == NODE_LINES {
            return None;
        }
        (*lines, self.lines) = (*lines + 1, self.lines + 1);
        Some(*lines == TENANT_LINES || self.lines == NODE_LINES)
    }
}
