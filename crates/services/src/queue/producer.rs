//! The two ways into a queue: workerd's binding, and Cloudflare's API.

use axum::{
    Json,
    response::{IntoResponse, Response},
};
use base64::{Engine, prelude::BASE64_STANDARD};
use bytes::Bytes;
use http::{HeaderValue, Method, StatusCode, request::Parts};
use leasehold_model::catalog::{Namespace, Tenant};
use leasehold_model::json::from_javascript;
use leasehold_runtime::Format;
use serde::{Deserialize, de::IgnoredAny};
use serde_json::{json, value::RawValue};

use super::{
    DELAY_SECONDS, Message, Metrics, Queues,
    calls::{Purge, Push},
    place,
    settings::QueueSettings,
};
use crate::{
    service::{Asked, Resource},
    wire::{self, Error, Incoming, Result, envelope},
};

const MESSAGE_BYTES: usize = 128_000;
pub(crate) const BATCH_BYTES: usize = 256_000;
pub(crate) const BATCH_MESSAGES: usize = 100;
/// Well past any valid request, so that most oversized ones are told which limit they broke.
const REQUEST_BYTES: usize = 4 << 20;

struct Sent {
    format: Format,
    body: Bytes,
    delay_seconds: Option<i64>,
}

#[derive(Deserialize)]
struct Batch<M> {
    messages: Vec<M>,
    delay_seconds: Option<i64>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct BindingMessage {
    /// In base64.
    body: String,
    content_type: Option<Format>,
    delay_secs: Option<i64>,
}

#[derive(Deserialize)]
struct ApiMessage {
    body: Box<RawValue>,
    content_type: Option<Format>,
    delay_seconds: Option<i64>,
}

impl BindingMessage {
    fn decode(self) -> Result<Sent> {
        let body = BASE64_STANDARD.decode(self.body).map_err(Error::bad)?.into();
        Ok(Sent { format: self.content_type.unwrap_or(Format::V8), body, delay_seconds: self.delay_secs })
    }
}

impl ApiMessage {
    fn decode(self) -> Result<Sent> {
        let format = self.content_type.unwrap_or(Format::Json);
        let body = match format {
            Format::Json => self.body.get().to_owned(),
            Format::Text => from_javascript(self.body.get().as_bytes())
                .map_err(|_| Error::bad("A text body must be a string."))?,
            Format::Bytes | Format::V8 => return Err(Error::bad("content_type must be json or text.")),
        };
        Ok(Sent { format, body: body.into(), delay_seconds: self.delay_seconds })
    }
}

impl Queues {
    /// Bindings with one compatibility flag read an error from the headers, and others from the
    /// status line.
    pub fn binding_error(error: &Error) -> Response {
        let mut response = error.in_status_line();
        if let Ok(cause) = HeaderValue::try_from(&error.message) {
            response.headers_mut().insert("cf-queues-error-cause", cause);
            response.headers_mut().insert("cf-queues-error-code", error.code.into());
        }
        response
    }

    pub async fn binding(
        &self,
        Resource { tenant, namespace: queue }: &Resource,
        binding_delay_seconds: Option<u32>,
        request: &Parts,
        body: &mut Incoming,
    ) -> Result<Response> {
        let delay = wire::header(&request.headers, "x-msg-delay-secs")
            .map(str::parse)
            .transpose()
            .map_err(Error::bad)?;
        let messages = match (&request.method, request.uri.path()) {
            (&Method::GET, "/metrics") => {
                return Ok(Json(self.send(tenant, queue, Vec::new(), None).await?).into_response());
            }
            (&Method::POST, "/message") => {
                let format = wire::header(&request.headers, "x-msg-fmt").unwrap_or("v8");
                let format = serde_json::from_value(format.into()).map_err(Error::bad)?;
                vec![Sent { format, body: body.read_all(REQUEST_BYTES).await?, delay_seconds: None }]
            }
            (&Method::POST, "/batch") => {
                let batch: Batch<BindingMessage> = body.json(REQUEST_BYTES).await?;
                batch.messages.into_iter().map(BindingMessage::decode).collect::<Result<_>>()?
            }
            _ => return Err(Error::no_route()),
        };
        let metrics =
            self.send(tenant, queue, messages, delay.or(binding_delay_seconds.map(i64::from))).await?;
        Ok(Json(json!({"metadata": {"metrics": metrics}})).into_response())
    }

    pub async fn api(self, Asked { resource, path, request, .. }: Asked) -> Result<Response> {
        let Resource { tenant, namespace: queue } = &resource;
        let method = request.method().clone();
        let mut body = Incoming::new(request.into_body());
        let batch = match (method, &*path) {
            (Method::GET, "metrics") => Batch { messages: Vec::new(), delay_seconds: None },
            (Method::POST, "messages") => {
                Batch { messages: vec![body.json(REQUEST_BYTES).await?], delay_seconds: None }
            }
            (Method::POST, "messages/batch") => body.json(REQUEST_BYTES).await?,
            (Method::POST, "messages/pull" | "messages/ack") => {
                return Err(Error::bad("Pull consumers are not supported."));
            }
            (Method::POST, "purge") => {
                if body.json::<serde_json::Value>(1024).await?["delete_messages_permanently"] != true {
                    return Err(Error::bad("To purge a queue, set delete_messages_permanently to true."));
                }
                let started_at = jiff::Timestamp::now().to_string();
                self.backlogs.call(place(queue.id, tenant), Purge).await?;
                return Ok(envelope(json!({"started_at": started_at, "complete": true})));
            }
            _ => return Err(Error::no_route()),
        };
        let messages = batch.messages.into_iter().map(ApiMessage::decode).collect::<Result<_>>()?;
        let metrics = self.send(tenant, queue, messages, batch.delay_seconds).await?;
        Ok(envelope(json!({
            "backlog_count": metrics.backlog_count,
            "backlog_bytes": metrics.backlog_bytes,
            "oldest_message_timestamp_ms": metrics.oldest_message_timestamp,
        })))
    }

    /// For another service's batch.
    pub async fn send_json(&self, queue: &Resource, bodies: Vec<String>) -> Result<()> {
        let sent = bodies.into_iter().map(|body| Sent {
            format: Format::Json,
            body: body.into(),
            delay_seconds: None,
        });
        self.send(&queue.tenant, &queue.namespace, sent.collect(), None).await.map(drop)
    }

    /// Takes all of the messages or none.
    async fn send(
        &self,
        tenant: &Tenant,
        queue: &Namespace,
        sent: Vec<Sent>,
        delay: Option<i64>,
    ) -> Result<Metrics> {
        check_sizes(&sent).map_err(|broken| Error::too_large(broken).code(10204))?;
        let settings = QueueSettings::of(queue).ok_or_else(Error::no_route)?;
        let env = &self.backlogs.node().env;
        let sent_ms = env.wall_ms();
        let messages = sent.into_iter().map(|Sent { format, body, delay_seconds }| {
            // Such as `undefined`, which is what workerd makes of a function. No consumer could be given it.
            if format == Format::Json && serde_json::from_slice::<IgnoredAny>(&body).is_err() {
                return Err(Error::bad("the message has no JSON form"));
            }
            let delay = delay_seconds.or(delay).unwrap_or(settings.delay_seconds.into());
            let valid = u32::try_from(delay).ok().filter(|delay| *delay <= DELAY_SECONDS);
            let invalid =
                || Error::bad(format!("a delay of {delay} seconds is not between 0 and {DELAY_SECONDS}"));
            Ok((Message { id: env.random_bytes(), sent_ms, format, body }, valid.ok_or_else(invalid)?))
        });
        let push = Push(messages.collect::<Result<_>>()?);
        // Not left to the backlog, which must still take dead letters and the events of deletions.
        if tenant.is_over_quota && !push.0.is_empty() {
            return Err(Error::from(crate::table::Refusal::OverQuota).code(10251));
        }
        let pushed = self.backlogs.call(place(queue.id, tenant), push).await?;
        pushed.map_err(|full| Error::new(StatusCode::INSUFFICIENT_STORAGE, full).code(10251))
    }
}

fn check_sizes(sent: &[Sent]) -> std::result::Result<(), String> {
    let sizes = sent.iter().map(|message| message.body.len());
    let limits = [
        ("batch message count", sent.len(), BATCH_MESSAGES),
        ("message length", sizes.clone().max().unwrap_or(0), MESSAGE_BYTES),
        ("batch size", sizes.sum(), BATCH_BYTES),
    ];
    let broken = limits.into_iter().find(|(_, value, limit)| value > limit);
    broken.map_or(Ok(()), |(what, value, limit)| {
        Err(format!("Payload Too Large: {what} of {value} exceeds limit of {limit}"))
    })
}

/// A batch, from a binding or through the API.
pub fn fuzz(input: &[u8]) {
    if let Ok(batch) = serde_json::from_slice::<Batch<BindingMessage>>(input) {
        let _ = check_sizes(&Vec::from_iter(batch.messages.into_iter().flat_map(BindingMessage::decode)));
    }
    if let Ok(batch) = serde_json::from_slice::<Batch<ApiMessage>>(input) {
        let _ = check_sizes(&Vec::from_iter(batch.messages.into_iter().flat_map(ApiMessage::decode)));
    }
}
