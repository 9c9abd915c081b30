//! `wrangler tail`. The node that holds Wrangler's WebSocket follows the function's events on every
//! node, those that join later included. A reader that is too slow misses events and delays nobody.

use std::{collections::HashMap, convert::Infallible, time::Duration};

use axum::{
    Router,
    body::Body,
    extract::{
        Path, State,
        ws::{Message, WebSocket, WebSocketUpgrade},
    },
    response::Response,
    routing::{delete, get, post},
};
use futures::{StreamExt, TryStreamExt, stream};
use http::{HeaderMap, Request, Uri, header::HOST, uri::Authority};
use leasehold_model::{Address, FunctionId, TenantId};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::{sync::mpsc, task::JoinSet};
use tokio_util::{
    codec::{FramedRead, LinesCodec},
    io::StreamReader,
};

use crate::{
    Api,
    auth::{Call, Caller, Expiry, Ticket},
    envelope::{ApiError, Json, Reply, Result, ok, parse_id, time},
    functions::ignored,
};

/// Events that wait for Wrangler to read them.
const BACKLOG: usize = 256;
const MAX_EVENT_BYTES: usize = 4 << 20;
/// How often the list of nodes, and the caller's right to watch, are looked at again.
const REVIEW_EVERY: Duration = Duration::from_secs(1);
const SEND_PATIENCE: Duration = Duration::from_secs(30);

pub fn router() -> Router<Api> {
    Router::new()
        .route("/workers/scripts/{function}/tails", post(create))
        .route("/workers/scripts/{function}/tails/{tail}", delete(async |_: Call| ok(())))
}

pub fn peer_router() -> Router<Api> {
    Router::new().route("/api/tail/{function}", get(feed))
}

/// A tail is only this ticket, and ends with its socket.
#[derive(Serialize, Deserialize)]
struct Tail {
    caller: Caller,
    tenant: TenantId,
    function: FunctionId,
    filters: Vec<Filter>,
}

impl Ticket for Tail {
    const PURPOSE: &str = "tail";
    const LIFETIME: Duration = Duration::from_secs(6 * 3600);
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Filter {
    SamplingRate(f64),
    Outcome(Vec<String>),
    Method(Vec<String>),
    Header {
        key: String,
        query: Option<String>,
    },
    ClientIp(Vec<String>),
    Query(String),
    #[serde(rename = "scriptVersion")]
    Version(String),
}

impl Filter {
    /// `chance` is a random number from 0 to 1.
    fn passes(&self, event: &Value, chance: f64) -> bool {
        let request = &event["event"]["request"];
        let among = |list: &[String], value: &Value| {
            list.iter().any(|item| value.as_str().is_some_and(|text| text.eq_ignore_ascii_case(item)))
        };
        let version = |text: &str| parse_id::<leasehold_model::VersionId>(text);
        match self {
            Self::SamplingRate(rate) => chance < *rate,
            Self::Outcome(outcomes) => among(outcomes, &event["outcome"]),
            Self::Method(methods) => among(methods, &request["method"]),
            Self::ClientIp(addresses) => among(addresses, &request["headers"]["cf-connecting-ip"]),
            Self::Header { key, query } => (request["headers"][key.to_lowercase()].as_str())
                .is_some_and(|value| query.as_ref().is_none_or(|query| value.contains(query))),
            Self::Query(text) => (event["logs"].as_array().into_iter().flatten().map(|log| &log["message"]))
                .chain([&event["exceptions"]])
                .any(|message| message.to_string().contains(text)),
            Self::Version(id) => event["scriptVersion"]["id"].as_str().and_then(version) == version(id),
        }
    }
}

#[derive(Deserialize)]
struct NewTail {
    #[serde(default)]
    filters: Vec<Filter>,
}

async fn create(call: Call, uri: Uri, headers: HeaderMap, Json(NewTail { filters }): Json<NewTail>) -> Reply {
    if filters
        .iter()
        .any(|filter| matches!(filter, Filter::ClientIp(list) if list.iter().any(|ip| ip == "self")))
    {
        return Err(ApiError::unsupported("`--ip self`; give the address"));
    }
    let ticket = call.hand_out(&Tail {
        caller: call.caller,
        tenant: call.tenant.id,
        function: call.function()?.id,
        filters,
    });
    let host = headers
        .get(HOST)
        .and_then(|host| host.to_str().ok())
        .or(uri.authority().map(Authority::as_str))
        .unwrap_or_default();
    let scheme =
        if headers.get("x-forwarded-proto").is_some_and(|scheme| scheme == "https") { "wss" } else { "ws" };
    ok(json!({
        "id": hex::encode(call.env.random_bytes::<16>()),
        "url": format!("{scheme}://{host}/client/v4/tails/{ticket}"),
        "expires_at": time(call.life_of::<Tail>().0 * 1000),
    }))
}

impl Tail {
    async fn allowed(&self, api: &Api, expiry: Expiry) -> Result<()> {
        api.check_unexpired(expiry)?;
        api.member.catch_up().await.map_err(ApiError::unavailable)?;
        self.caller.tenant(&api.member.catalog(), &self.tenant.to_string()).map(drop)
    }
}

pub async fn connect(
    State(api): State<Api>,
    Path(ticket): Path<String>,
    upgrade: WebSocketUpgrade,
) -> Result<Response> {
    let (tail, expiry) = api.redeem::<Tail>(&ticket)?;
    tail.allowed(&api, expiry).await?;
    let place = api.tail_place(tail.tenant)?;
    // Wrangler's first frame is not masked, although the protocol says that it must be.
    let upgrade = upgrade.protocols(["trace-v1"]).accept_unmasked_frames(true).max_message_size(1 << 16);
    Ok(upgrade.on_upgrade(async move |socket| {
        relay(&api, &tail, expiry, socket).await;
        drop(place);
    }))
}

async fn relay(api: &Api, tail: &Tail, expiry: Expiry, mut socket: WebSocket) {
    let (sender, mut events) = mpsc::channel(BACKLOG);
    if let Some(event) = warning(api, tail.function).await {
        _ = sender.try_send(event.to_string());
    }
    let mut tasks = JoinSet::new();
    let mut followed = HashMap::new();
    let mut review = tokio::time::interval(REVIEW_EVERY);
    loop {
        tokio::select! {
            _ = review.tick() => {
                if tail.allowed(api, expiry).await.is_err() || api.member.catalog().function(tail.function).is_none() {
                    break;
                }
                while tasks.try_join_next().is_some() {}
                let nodes = api.member.nodes();
                followed.retain(|id, task: &mut tokio::task::AbortHandle| {
                    if nodes.iter().all(|node| node.incarnation != *id) {
                        task.abort();
                    }
                    !task.is_finished()
                });
                for node in nodes {
                    let follow = || follow(api.clone(), node.address.clone(), tail.function, sender.clone());
                    followed.entry(node.incarnation).or_insert_with(|| tasks.spawn(follow()));
                }
            }
            Some(line) = events.recv() => {
                let event = serde_json::from_str(&line).unwrap_or_default();
                let chance = api.env.random() as f64 / u64::MAX as f64;
                if tail.filters.iter().all(|filter| filter.passes(&event, chance))
                    && !matches!(api.env.timeout(SEND_PATIENCE, socket.send(Message::text(line))).await, Ok(Ok(())))
                {
                    return;
                }
            }
            message = socket.recv() => if !matches!(message, Some(Ok(_))) {
                return;
            }
        }
    }
    _ = socket.send(Message::Close(None)).await;
}

/// An event that names the function's settings that have no effect.
async fn warning(api: &Api, function: FunctionId) -> Option<Value> {
    let function = api.member.catalog().function(function)?.clone();
    let (history, now) = (api.history(&function).await.ok()?, api.env.wall_ms());
    let log = json!({ "level": "warn", "message": [ignored::warning(&history)?], "timestamp": now });
    Some(json!({
        "outcome": "ok",
        "scriptName": function.name,
        "event": null,
        "eventTimestamp": now,
        "exceptions": [],
        "logs": [log],
    }))
}

/// Ends when the node's feed does. The next review then starts it again.
async fn follow(api: Api, node: Address, function: FunctionId, events: mpsc::Sender<String>) {
    let request =
        Request::get(format!("/api/tail/{function}")).body(Body::empty()).expect("an id is a valid path");
    let Ok(response) = api.peers.request(&node, request).await else { return };
    let body = StreamReader::new(response.into_body().into_data_stream().map_err(std::io::Error::other));
    let mut lines = FramedRead::new(body, LinesCodec::new_with_max_length(MAX_EVENT_BYTES));
    while let Some(Ok(line)) = lines.next().await {
        _ = events.send(line).await;
    }
}

/// This node's events for a function, one to a line.
async fn feed(State(api): State<Api>, Path(function): Path<FunctionId>) -> Body {
    Body::from_stream(stream::unfold(api.runtimes.tail(function), async |mut tail| {
        Some((Ok::<_, Infallible>([&tail.next().await[..], b"\n"].concat()), tail))
    }))
}
