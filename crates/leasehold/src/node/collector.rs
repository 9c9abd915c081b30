//! Sends functions' logs, exceptions and data points to the operator's collector, as OTLP log records
//! in JSON over HTTP. A collector that is slow or down costs records, and never delays a function.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use anyhow::Context;
use axum::http::{HeaderMap, HeaderName, HeaderValue};
use leasehold_bucket::Backoff;
use leasehold_member::Member;
use leasehold_model::{Env, Share, Shares, VersionId, version::Version};
use leasehold_runtime::{Collector, Report};
use reqwest::{Client, StatusCode, Url};
use serde_json::{Value, json};
use tokio::sync::mpsc;

/// For records that are not sent yet. Each tenant gets a share, past which its records are dropped.
const WAITING_BYTES: u64 = 32 << 20;
const BATCH_BYTES: usize = 1 << 20;
const GATHERING: Duration = Duration::from_millis(200);
const PATIENCE: Duration = Duration::from_secs(10);
const ATTEMPTS: u32 = 5;

#[derive(clap::Args)]
#[group(id = "collector")]
pub struct Settings {
    /// An OpenTelemetry collector's HTTP address, such as http://10.0.0.9:4318, for functions' logs and data points
    #[arg(long, env = "LEASEHOLD_OTLP_ENDPOINT", value_name = "URL", value_parser = logs_url)]
    otlp_endpoint: Option<Url>,
    /// A header for the collector, such as "Authorization=Bearer abc"; may be repeated
    #[arg(long, env = "LEASEHOLD_OTLP_HEADER", value_name = "NAME=VALUE", value_delimiter = ',')]
    #[arg(value_parser = header, hide_env_values = true)]
    otlp_header: Vec<(HeaderName, HeaderValue)>,
}

fn logs_url(text: &str) -> Result<Url, &'static str> {
    let base = text.trim().trim_end_matches('/').trim_end_matches("/v1/logs");
    let url = Url::parse(&format!("{base}/v1/logs")).ok();
    url.filter(|url| ["http", "https"].contains(&url.scheme()))
        .ok_or("it must start with http:// or https://")
}

fn header(text: &str) -> anyhow::Result<(HeaderName, HeaderValue)> {
    let (name, value) = text.split_once('=').context("it must be NAME=VALUE")?;
    Ok((name.trim().parse()?, value.trim().parse()?))
}

struct Exporter {
    member: Member,
    room: Shares,
    records: mpsc::UnboundedSender<Waiting>,
}

struct Waiting {
    source: Source,
    /// As JSON.
    record: String,
    _room: Share,
}

/// The names of a tenant and a function, and its version.
type Source = (String, String, VersionId);

pub fn start(settings: &Settings, member: &Member) -> anyhow::Result<Option<Arc<dyn Collector>>> {
    let Some(url) = settings.otlp_endpoint.clone() else { return Ok(None) };
    let headers = HeaderMap::from_iter(settings.otlp_header.iter().cloned());
    let client = Client::builder().default_headers(headers).timeout(PATIENCE).build()?;
    let (records, waiting) = mpsc::unbounded_channel();
    tokio::spawn(send_forever(client, url, member.config().name.clone(), waiting));
    Ok(Some(Arc::new(Exporter { member: member.clone(), room: Shares::new(WAITING_BYTES), records })))
}

impl Collector for Exporter {
    fn collect(&self, version: &Version, report: &Report) {
        let catalog = self.member.catalog();
        let share = catalog.function(version.function).and_then(|function| function.logged_share);
        let is_wanted = match report {
            Report::Log { .. } => {
                share.is_some_and(|share| (Env::system().random() as f64) < share * u64::MAX as f64)
            }
            Report::Exception { .. } => share.is_some(),
            Report::Point { .. } => true,
        };
        let Some(tenant) = catalog.tenant(version.tenant).filter(|_| is_wanted) else { return };
        let record = record(report).to_string();
        match self.room.take(tenant.id, record.len() as u64 + 256) {
            Some(_room) => {
                let source = (tenant.name.clone(), version.function_name.clone(), version.id);
                drop(self.records.send(Waiting { source, record, _room }));
            }
            None => count("dropped", 1),
        }
    }
}

fn count(outcome: &'static str, records: usize) {
    metrics::counter!("leasehold_collector_records_total", "outcome" => outcome).increment(records as u64);
}

fn text(text: impl AsRef<str>) -> Value {
    json!({ "stringValue": text.as_ref() })
}

fn list(values: impl Iterator<Item = Value>) -> Value {
    json!({ "arrayValue": { "values": Vec::from_iter(values) } })
}

fn attributes<'a>(pairs: impl IntoIterator<Item = (&'a str, Value)>) -> Value {
    pairs.into_iter().map(|(key, value)| json!({ "key": key, "value": value })).collect()
}

fn record(report: &Report) -> Value {
    let (level, body, pairs) = match *report {
        Report::Log { level, message } => (level, message, Vec::new()),
        Report::Exception { stack, count, rays, is_sure } => {
            let message = stack.lines().next().unwrap_or_default();
            let mut pairs = vec![
                ("exception.message", text(message)),
                ("exception.stacktrace", text(stack)),
                ("leasehold.count", json!({ "intValue": count.to_string() })),
            ];
            let key = if is_sure { "leasehold.ray" } else { "leasehold.maybe_ray" };
            pairs.extend((!rays.is_empty()).then(|| (key, text(rays.join(",")))));
            ("error", message, pairs)
        }
        Report::Point { dataset, point } => {
            let number =
                |value: &Option<f64>| json!({ "doubleValue": value.map_or(json!("NaN"), Value::from) });
            let pairs = vec![
                ("analytics.dataset", text(dataset)),
                ("analytics.indexes", list(point.indexes.iter().map(text))),
                ("analytics.blobs", list(point.blobs.iter().map(text))),
                ("analytics.doubles", list(point.doubles.iter().map(number))),
            ];
            ("info", "data point", pairs)
        }
    };
    let (severity, number) = match level {
        "debug" => ("DEBUG", 5),
        "warn" => ("WARN", 13),
        "error" => ("ERROR", 17),
        _ => ("INFO", 9),
    };
    json!({
        "timeUnixNano": format!("{}000000", Env::system().wall_ms()),
        "severityText": severity,
        "severityNumber": number,
        "body": text(body),
        "attributes": attributes(pairs),
    })
}

fn request(node: &str, batch: &[Waiting]) -> String {
    let mut by_source = BTreeMap::<&Source, Vec<&str>>::new();
    batch.iter().for_each(|waiting| by_source.entry(&waiting.source).or_default().push(&waiting.record));
    let resources = by_source.into_iter().map(|((tenant, function, version), records)| {
        let attributes = attributes([
            ("service.namespace", text(tenant)),
            ("service.name", text(function)),
            ("service.version", text(version.to_string())),
            ("service.instance.id", text(node)),
        ]);
        let scope = format!(r#"{{"scope":{{"name":"leasehold"}},"logRecords":[{}]}}"#, records.join(","));
        format!(r#"{{"resource":{{"attributes":{attributes}}},"scopeLogs":[{scope}]}}"#)
    });
    format!(r#"{{"resourceLogs":[{}]}}"#, Vec::from_iter(resources).join(","))
}

async fn send_forever(client: Client, url: Url, node: String, mut waiting: mpsc::UnboundedReceiver<Waiting>) {
    let mut was_failing = false;
    while let Some(first) = waiting.recv().await {
        if waiting.is_empty() {
            tokio::time::sleep(GATHERING).await;
        }
        let (mut bytes, mut batch) = (first.record.len(), vec![first]);
        while bytes < BATCH_BYTES
            && let Ok(next) = waiting.try_recv()
        {
            bytes += next.record.len();
            batch.push(next);
        }
        let sent = send(&client, &url, request(&node, &batch).into()).await;
        count(if sent.is_ok() { "sent" } else { "dropped" }, batch.len());
        if !std::mem::replace(&mut was_failing, sent.is_err())
            && let Err(error) = sent
        {
            let error = format!("{:#}", anyhow::Error::from(error.without_url()));
            tracing::warn!(error, "the collector takes no records, so they are dropped until it does");
        }
    }
}

/// Tries again after the failures for which OTLP asks that.
async fn send(client: &Client, url: &Url, body: axum::body::Bytes) -> reqwest::Result<()> {
    let passes = |status: StatusCode| [429, 502, 503, 504].contains(&status.as_u16());
    let mut backoff = Backoff::new(2 * GATHERING, 16 * GATHERING);
    for attempt in 1.. {
        let request = client.post(url.clone()).header("content-type", "application/json").body(body.clone());
        match request.send().await.and_then(|response| response.error_for_status()) {
            Ok(response) => return response.bytes().await.map(drop),
            Err(error) if attempt == ATTEMPTS || !error.status().is_none_or(passes) => return Err(error),
            Err(_) => tokio::time::sleep(backoff.next_pause()).await,
        }
    }
    unreachable!("the last attempt returns")
}
