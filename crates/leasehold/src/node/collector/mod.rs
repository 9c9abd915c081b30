//! Sends functions' logs, exceptions, data points and spans to the operator's collector, as OTLP
//! in JSON over HTTP. A collector that is slow or down costs records, and never delays a function.

mod spans;
mod timings;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use anyhow::{Context, anyhow};
use axum::http::{HeaderMap, HeaderName, HeaderValue};
use leasehold_bucket::Backoff;
use leasehold_member::Member;
use leasehold_model::{Env, Share, Shares, TenantId, VersionId, version::Version};
use leasehold_runtime::{Collector, Report};
use leasehold_timing::Trace;
use reqwest::{Client, Response, StatusCode, Url, header::RETRY_AFTER, redirect::Policy};
use serde_json::{Value, json};
use tokio::sync::mpsc;

/// For records that are not sent yet. Each tenant gets a share, past which its records are dropped.
const WAITING_BYTES: u64 = 32 << 20;
/// The platform's own records get a share as a tenant's do.
const PLATFORM: TenantId = TenantId([0; 16]);
/// Well under the 1 MiB that nginx takes by default.
const BATCH_BYTES: usize = 512 << 10;
const GATHERING: Duration = Duration::from_millis(200);
const PATIENCE: Duration = Duration::from_secs(10);
const ATTEMPTS: u32 = 5;
/// A collector that asks for a longer pause is tried again after this one, in case it has come back.
const LONGEST_PAUSE: Duration = Duration::from_secs(60);
const MOST_REDIRECTS: usize = 10;

#[derive(clap::Args)]
#[group(id = "collector")]
pub struct Settings {
    /// An OpenTelemetry collector's HTTP address, such as http://10.0.0.9:4318, for functions' logs, traces and data points
    #[arg(long, env = "LEASEHOLD_OTLP_ENDPOINT", value_name = "URL", value_parser = base_url)]
    otlp_endpoint: Option<Url>,
    /// A header for the collector, such as "Authorization=Bearer abc"; may be repeated
    #[arg(long, env = "LEASEHOLD_OTLP_HEADER", value_name = "NAME=VALUE", value_delimiter = ',')]
    #[arg(value_parser = header, hide_env_values = true)]
    otlp_header: Vec<(HeaderName, HeaderValue)>,
    /// Also send the collector this node's traces of a sample of requests, with each phase and the node that it was on
    // It gains a history of slow requests, where a node keeps a minute's. It is off since a busy node sends about 200 spans
    // a second, which a collector may charge for or, if it was set up for logs, refuse. Turn it on for one that takes
    // traces. See journal/timers.md.
    #[arg(long, env = "LEASEHOLD_OTLP_TIMINGS", requires = "otlp_endpoint")]
    otlp_timings: bool,
}

/// What a [`Signal`]'s name follows.
fn base_url(text: &str) -> Result<Url, &'static str> {
    let base = text.trim().trim_end_matches('/').trim_end_matches("/v1/logs").trim_end_matches("/v1/traces");
    let url = Url::parse(&format!("{base}/v1/")).ok();
    url.filter(|url| ["http", "https"].contains(&url.scheme()))
        .ok_or("it must start with http:// or https://")
}

fn header(text: &str) -> anyhow::Result<(HeaderName, HeaderValue)> {
    let (name, value) = text.split_once('=').context("it must be NAME=VALUE")?;
    Ok((name.trim().parse()?, value.trim().parse()?))
}

/// OTLP's words for one kind of record.
struct Signal {
    name: &'static str,
    resources: &'static str,
    scopes: &'static str,
    records: &'static str,
    rejected: &'static str,
}

const LOGS: &Signal = &Signal {
    name: "logs",
    resources: "resourceLogs",
    scopes: "scopeLogs",
    records: "logRecords",
    rejected: "rejectedLogRecords",
};
const TRACES: &Signal = &Signal {
    name: "traces",
    resources: "resourceSpans",
    scopes: "scopeSpans",
    records: "spans",
    rejected: "rejectedSpans",
};

pub struct Exporter {
    sends_timings: bool,
    member: Member,
    room: Shares,
    logs: mpsc::UnboundedSender<Waiting>,
    spans: mpsc::UnboundedSender<Waiting>,
}

struct Waiting {
    source: Source,
    /// As JSON.
    record: String,
    _room: Share,
}

/// The names of a tenant and a function, and its version. The platform's own records have none, so that a collector which
/// passes each tenant its records doesn't pass these on.
type Source = Option<(String, String, VersionId)>;

pub fn start(settings: &Settings, member: &Member) -> anyhow::Result<Option<Arc<Exporter>>> {
    let Some(url) = settings.otlp_endpoint.clone() else { return Ok(None) };
    let headers = HeaderMap::from_iter(settings.otlp_header.iter().cloned());
    // After any other redirect the request would be a GET, without its records.
    let redirects = Policy::custom(|next| match next.status().as_u16() {
        307 | 308 if next.previous().len() <= MOST_REDIRECTS => next.follow(),
        _ => next.stop(),
    });
    let client = Client::builder().default_headers(headers).redirect(redirects).timeout(PATIENCE);
    let mut tls = leasehold_peer::outside_tls(&[]);
    tls.alpn_protocols = vec!["h2".into(), "http/1.1".into()];
    let client = client.tls_backend_preconfigured(tls).build()?;
    let [logs, spans] = [LOGS, TRACES].map(|signal| {
        let (records, waiting) = mpsc::unbounded_channel();
        let url = url.join(signal.name).expect("a name is a relative URL");
        tokio::spawn(send_forever(client.clone(), url, signal, member.config().name.clone(), waiting));
        records
    });
    Ok(Some(Arc::new(Exporter {
        sends_timings: settings.otlp_timings,
        member: member.clone(),
        room: Shares::new(WAITING_BYTES),
        logs,
        spans,
    })))
}

impl Collector for Exporter {
    fn collect(&self, version: &Version, report: &Report) {
        let catalog = self.member.catalog();
        let share = catalog.function(version.function).and_then(|function| function.logged_share);
        let is_wanted = match report {
            Report::Log { .. } | Report::Exit(_) => {
                share.is_some_and(|share| (Env::system().random() as f64) < share * u64::MAX as f64)
            }
            Report::Exception { .. } => share.is_some(),
            Report::Point { .. } => true,
            Report::Ended { .. } => false,
        };
        if is_wanted {
            self.add(&self.logs, version, record(report).to_string());
        }
    }

    fn traced_share(&self, version: &Version) -> Option<f64> {
        self.member.catalog().function(version.function)?.traced_share
    }

    fn collect_spans(&self, version: &Version, export: &[u8]) {
        match spans::read(export) {
            Ok(spans) => spans.into_iter().for_each(|span| self.add(&self.spans, version, span)),
            Err(_) => count("dropped", 1),
        }
    }
}

impl Exporter {
    fn add(&self, queue: &mpsc::UnboundedSender<Waiting>, version: &Version, record: String) {
        let catalog = self.member.catalog();
        let Some(tenant) = catalog.tenant(version.tenant) else { return };
        self.queue(
            queue,
            tenant.id,
            Some((tenant.name.clone(), version.function_name.clone(), version.id)),
            record,
        );
    }

    pub fn collect_timings(&self, trace: &Trace) {
        if self.sends_timings {
            timings::spans(trace).into_iter().for_each(|span| self.queue(&self.spans, PLATFORM, None, span));
        }
    }

    fn queue(&self, queue: &mpsc::UnboundedSender<Waiting>, whose: TenantId, source: Source, record: String) {
        match self.room.take(whose, record.len() as u64 + 256) {
            Some(_room) => drop(queue.send(Waiting { source, record, _room })),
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
    let said;
    let (level, body, pairs) = match *report {
        Report::Log { level, message, cause } => {
            let pairs = [("leasehold.ray", &cause.ray), ("leasehold.object", &cause.object)];
            (
                level,
                message,
                pairs.iter().filter_map(|(key, value)| Some((*key, text(value.as_ref()?)))).collect(),
            )
        }
        Report::Ended { .. } => unreachable!("only the logbook wants these"),
        Report::Exit(exit) => {
            said = exit.to_string();
            ("error", &*said, Vec::new())
        }
        Report::Exception { stack, count, rays, is_sure, .. } => {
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

fn request(
    Signal { resources, scopes, records: name, .. }: &Signal,
    node: &str,
    batch: &[Waiting],
) -> String {
    let mut by_source = BTreeMap::<&Source, Vec<&str>>::new();
    batch.iter().for_each(|waiting| by_source.entry(&waiting.source).or_default().push(&waiting.record));
    let sources = by_source.into_iter().map(|(source, records)| {
        let mut pairs = source.as_ref().map_or(
            vec![("service.name", text("leasehold"))],
            |(tenant, function, version)| {
                vec![
                    ("service.namespace", text(tenant)),
                    ("service.name", text(function)),
                    ("service.version", text(version.to_string())),
                ]
            },
        );
        pairs.push(("service.instance.id", text(node)));
        let attributes = attributes(pairs);
        let scope = format!(r#"{{"scope":{{"name":"leasehold"}},"{name}":[{}]}}"#, records.join(","));
        format!(r#"{{"resource":{{"attributes":{attributes}}},"{scopes}":[{scope}]}}"#)
    });
    format!(r#"{{"{resources}":[{}]}}"#, Vec::from_iter(sources).join(","))
}

async fn send_forever(
    client: Client,
    url: Url,
    signal: &Signal,
    node: String,
    mut waiting: mpsc::UnboundedReceiver<Waiting>,
) {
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
        let mut parts = vec![&batch[..]];
        while let Some(part) = parts.pop() {
            let (lost, why) = match send(&client, &url, request(signal, &node, part).into()).await {
                Ok(answer) if answer.status() == StatusCode::PAYLOAD_TOO_LARGE && part.len() > 1 => {
                    parts.extend(part.chunks(part.len().div_ceil(2)).rev());
                    continue;
                }
                Ok(answer) => losses(signal, answer, part.len()).await,
                Err(error) => (part.len(), error.without_url().into()),
            };
            count("sent", part.len() - lost);
            count("dropped", lost);
            if !std::mem::replace(&mut was_failing, lost > 0) && lost > 0 {
                let error = format!("{why:#}");
                tracing::warn!(error, "records that the collector doesn't take are dropped");
            }
        }
    }
}

/// How many of the records that were sent an answer doesn't accept, and why.
async fn losses(signal: &Signal, answer: Response, records: usize) -> (usize, anyhow::Error) {
    if !answer.status().is_success() {
        return (records, anyhow!("it answered {}", answer.status()));
    }
    let body: Value = match answer.bytes().await {
        Ok(body) => serde_json::from_slice(&body).unwrap_or_default(),
        Err(error) => return (records, error.without_url().into()),
    };
    // Protobuf's JSON writes a 64-bit number either way.
    let rejected = &body["partialSuccess"][signal.rejected];
    let rejected = rejected.as_u64().or_else(|| rejected.as_str()?.parse().ok()).unwrap_or(0);
    (records.min(rejected as usize), anyhow!("it rejected some: {}", body["partialSuccess"]["errorMessage"]))
}

/// `Retry-After` has seconds, or a date.
fn pause_asked(answer: &Response) -> Option<Duration> {
    let text = answer.headers().get(RETRY_AFTER)?.to_str().ok()?;
    let until_date = || {
        let date = jiff::fmt::rfc2822::DateTimeParser::new().parse_timestamp(text).ok()?;
        date.duration_since(jiff::Timestamp::now()).try_into().ok()
    };
    Some(text.parse().ok().map(Duration::from_secs).or_else(until_date)?.min(LONGEST_PAUSE))
}

/// Tries again after the failures for which OTLP asks that.
async fn send(client: &Client, url: &Url, body: axum::body::Bytes) -> reqwest::Result<Response> {
    let mut backoff = Backoff::new(2 * GATHERING, 16 * GATHERING);
    let post =
        || client.post(url.clone()).header("content-type", "application/json").body(body.clone()).send();
    for _ in 1..ATTEMPTS {
        let asked = match post().await {
            Ok(answer) if [429, 502, 503, 504].contains(&answer.status().as_u16()) => pause_asked(&answer),
            Ok(answer) => return Ok(answer),
            Err(_) => None,
        };
        tokio::time::sleep(backoff.next_pause().max(asked.unwrap_or_default())).await;
    }
    post().await
}
