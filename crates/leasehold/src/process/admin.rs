//! `/ready` for load balancers, and `/metrics` for Prometheus behind a token.

use std::time::Duration;

use axum::{Router, http::StatusCode, routing::get};
use leasehold_api::require_scraper;
use leasehold_peer::Secret;
use metrics_exporter_prometheus::{PrometheusBuilder, PrometheusHandle};

const BUCKETS_SECONDS: &[f64] =
    &[0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5, 5.0, 15.0, 60.0];
/// Samples pile up between upkeeps, whether or not anyone scrapes.
const UPKEEP_EVERY: Duration = Duration::from_secs(1);

/// Starts keeping what the `metrics` macros report. Call it before anything reports.
pub fn record_metrics() -> anyhow::Result<PrometheusHandle> {
    let metrics = PrometheusBuilder::new().set_buckets(BUCKETS_SECONDS)?.install_recorder()?;
    let kept = metrics.clone();
    tokio::spawn(async move {
        loop {
            tokio::time::sleep(UPKEEP_EVERY).await;
            kept.run_upkeep();
        }
    });
    Ok(metrics)
}

/// `readiness` gives the reason why the process should get no traffic, if there is one.
pub fn admin_router(
    secret: &Secret,
    metrics: PrometheusHandle,
    readiness: impl Fn() -> Result<(), &'static str> + Clone + Send + Sync + 'static,
) -> Router {
    let ready = async move || match readiness() {
        Ok(()) => (StatusCode::OK, "ready\n".to_owned()),
        Err(reason) => (StatusCode::SERVICE_UNAVAILABLE, format!("{reason}\n")),
    };
    let scrape = Router::new().route("/metrics", get(async move || metrics.render()));
    require_scraper(secret, scrape).route("/ready", get(ready))
}
