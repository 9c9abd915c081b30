//! `/ready` for load balancers, and `/metrics` for Prometheus behind a token.

use std::{sync::Arc, time::Duration};

use axum::{Router, http::StatusCode, routing::get};
use leasehold_api::require_scraper;
use leasehold_peer::Secret;
use metrics_exporter_prometheus::{Matcher, PrometheusBuilder, PrometheusHandle};
use metrics_util::{MetricKindMask, layers::RouterBuilder};

const BUCKETS_SECONDS: &[f64] =
    &[0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5, 5.0, 15.0, 60.0];
/// Samples pile up between upkeeps, whether or not anyone scrapes.
const UPKEEP_EVERY: Duration = Duration::from_secs(1);
/// The histograms that the console doesn't read. It renders the others every second, and these have many lines.
const DETAILS: [&str; 2] = [TENANTS, "leasehold_phase_seconds"];
const TENANTS: &str = "leasehold_tenant_request_seconds";
/// Few, since each is a series for every tenant on every node.
const TENANT_BUCKETS_SECONDS: &[f64] = &[0.025, 0.1, 0.25, 1.0, 5.0];

#[derive(Clone)]
pub struct Metrics {
    main: PrometheusHandle,
    details: PrometheusHandle,
}

impl Metrics {
    pub fn render_all_but_details(&self) -> String {
        self.main.render()
    }
}

/// Starts keeping what the `metrics` macros report. Call it before anything reports.
pub fn record_metrics() -> anyhow::Result<Metrics> {
    let builder = || PrometheusBuilder::new().set_buckets(BUCKETS_SECONDS);
    let details = builder()?.set_buckets_for_metric(Matcher::Full(TENANTS.into()), TENANT_BUCKETS_SECONDS)?;
    let (main, details) = (builder()?.build_recorder(), Arc::new(details.build_recorder()));
    let metrics = Metrics { main: main.handle(), details: details.handle() };
    let mut router = RouterBuilder::from_recorder(main);
    for name in DETAILS {
        router.add_route(MetricKindMask::HISTOGRAM, name, details.clone());
    }
    metrics::set_global_recorder(router.build()).map_err(|error| anyhow::anyhow!("{error}"))?;
    let kept = metrics.clone();
    tokio::spawn(async move {
        loop {
            tokio::time::sleep(UPKEEP_EVERY).await;
            kept.main.run_upkeep();
            kept.details.run_upkeep();
        }
    });
    Ok(metrics)
}

/// `readiness` gives the reason why the process should get no traffic, if there is one.
pub fn admin_router(
    secret: &Secret,
    metrics: Metrics,
    readiness: impl Fn() -> Result<(), &'static str> + Clone + Send + Sync + 'static,
) -> Router {
    let ready = async move || match readiness() {
        Ok(()) => (StatusCode::OK, "ready\n".to_owned()),
        Err(reason) => (StatusCode::SERVICE_UNAVAILABLE, format!("{reason}\n")),
    };
    let scrape =
        Router::new().route("/metrics", get(async move || metrics.main.render() + &metrics.details.render()));
    require_scraper(secret, scrape).route("/ready", get(ready))
}
