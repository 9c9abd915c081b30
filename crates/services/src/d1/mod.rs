//! D1. A tenant's SQL never runs in the node: each database is an object in a sandboxed workerd
//! process of its own (see `glue/d1.js`), and this module only carries requests to it.

mod api;
mod jobs;
mod owner;
mod service;
mod time_travel;
mod transfers;
mod waiting;

use std::{
    collections::HashMap,
    sync::{Arc, Weak},
    time::Duration,
};

use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use hmac::{Hmac, KeyInit, Mac};
use http::{HeaderValue, Method, request::Parts};
use leasehold_member::Patience;
use leasehold_model::{
    FunctionId, NamespaceId, ObjectId, ObjectKey, Shares, VersionId,
    catalog::Namespace,
    version::{Class, Code, Module, ModuleKind, Version},
};
use leasehold_native::{Failure, NativeNode, Place};
use leasehold_objects::Objects;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_json::json;
use sha2::{Digest, Sha256};

use crate::{
    past::Past,
    table::{Table, Tables},
    wire::{self, Error, Incoming, Result},
};

const CALL: &str = "d1.call";
const BOOKMARK: &str = "x-cf-d1-session-commit-token";
/// The largest request, and the largest answer.
const MESSAGE_BYTES: usize = 32 << 20;
/// The answers that a node reads from its databases at one time.
const ANSWERS_BYTES: u64 = 256 << 20;
/// The large answers on a node that functions and clients have yet to read.
const UNREAD_BYTES: u64 = 256 << 20;
const LARGE_BYTES: usize = 256 << 10;
const UNREAD: &str =
    "The query ran, but its result was dropped, since too many large results have yet to be read.";
/// D1's errors have no flags, so the retry that Cloudflare recommends looks for its words.
const PASSING: &str = "Network connection lost.";
const OVERLOADED: &str = "D1 DB is overloaded. Too many requests queued.";
/// How long a caller waits, which is longer than the owner lets a query run.
const QUERY_TIME: Duration = Duration::from_secs(45);
const TRANSFER_TIME: Duration = Duration::from_secs(15 * 60);
/// How often a read that was cut off is sent again.
const READ_REPEATS: u32 = 2;
/// For a move that has cut a query to show in the map.
const MOVE_TIME: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub(crate) struct D1 {
    node: NativeNode,
    objects: Objects,
    past: Past,
    tables: Tables,
    answers: Shares,
    unread: Shares,
    /// The databases here that are being imported into or exported.
    transfers: Arc<Mutex<Vec<Weak<NamespaceId>>>>,
    /// For each database that has queries here, the turn to run one.
    turns: Arc<Mutex<HashMap<NamespaceId, Weak<tokio::sync::Mutex<()>>>>>,
    waiting: Arc<waiting::Waiting>,
    jobs: tokio_util::task::TaskTracker,
}

#[derive(Clone, Serialize, Deserialize)]
enum Call {
    /// `path` is one of the database object's, with its query string.
    Query {
        path: String,
        body: Bytes,
    },
    /// The owner reads and writes transfer files itself, so that no call carries a stream.
    Import {
        file: String,
    },
    Export {
        file: String,
        options: Bytes,
    },
}

#[derive(Serialize, Deserialize)]
enum Answer {
    Done {
        json: Bytes,
        bookmark: Option<String>,
    },
    /// What to tell the tenant.
    Refused(String),
}

/// The code that runs a database.
fn database_code(database: &Namespace) -> Version {
    let modules = [
        ("d1.js", include_str!("glue/d1.js")),
        ("dump.js", include_str!("glue/dump.js")),
        ("files.js", include_str!("glue/files.js")),
        ("rollbacks.js", include_str!("glue/rollbacks.js")),
        ("keys.js", include_str!("glue/keys.js")),
        ("statements.js", include_str!("glue/statements.js")),
        ("switches.js", include_str!("glue/switches.js")),
        ("writes.js", include_str!("glue/writes.js")),
    ];
    let modules = modules.map(|(name, source)| Module {
        name: name.into(),
        kind: ModuleKind::EsModule,
        content: source.into(),
    });
    Version {
        id: VersionId(database.id.0),
        tenant: database.tenant,
        function: FunctionId(database.id.0),
        function_name: format!("d1:{}", database.name),
        created_ms: database.created_ms,
        tag: String::new(),
        code: Code::Modules(modules.into()),
        compatibility_date: "2026-01-01".into(),
        compatibility_flags: Vec::new(),
        bindings: Default::default(),
        classes: [("Database".into(), Class { namespace: database.id, sql: true })].into(),
        assets: None,
        // For imports and exports. The owner ends a query long before.
        cpu_ms: Some(TRANSFER_TIME.as_millis() as u32),
        bucket_names: Default::default(),
        cache: None,
    }
}

/// workerd accepts an id only if its second half is the namespace's signature of its first.
fn object_key(namespace: NamespaceId) -> ObjectKey {
    let mut id = [0; 32];
    let signer = Hmac::<Sha256>::new_from_slice(&Sha256::digest(namespace.to_string()));
    let signature = signer.expect("any key length will do").chain_update(&id[..16]).finalize();
    id[16..].copy_from_slice(&signature.into_bytes()[..16]);
    ObjectKey { kind: service::DATABASES.kind, namespace, id: ObjectId(id) }
}

impl D1 {
    async fn call(&self, database: &Table, call: Call) -> std::result::Result<Answer, Failure> {
        let place = Place::new(object_key(database.namespace), database.group);
        let limit = if matches!(call, Call::Query { .. }) { QUERY_TIME } else { TRANSFER_TIME };
        let here = |_| self.clone().run_here(place, call.clone());
        let send = || self.node.on_owner(CALL, Patience::WhileItLives, place, &call, here);
        let is_read = || matches!(&call, Call::Query { body, .. } if waiting::can_run_twice(body));
        let routed = async {
            let mut repeats = 0..READ_REPEATS;
            loop {
                let moved = self.node.member.deposed(place.shard, self.node.member.epoch(place.shard));
                let mut answer = send().await;
                let is_cut_read = match &answer {
                    Err(Failure::OutcomeUnknown) => is_read(),
                    // Unless the database has moved, the query itself may have caused the reset.
                    Ok(Answer::Refused(why)) if why == owner::RESET && matches!(call, Call::Query { .. }) => {
                        let has_moved = self.node.env.timeout(MOVE_TIME, moved).await.is_ok();
                        if has_moved {
                            answer = Ok(Answer::Refused(format!("{PASSING} {why}")));
                        }
                        has_moved && is_read()
                    }
                    _ => false,
                };
                if !is_cut_read || repeats.next().is_none() {
                    return answer;
                }
            }
        };
        self.node.env.timeout(limit, routed).await.unwrap_or(Err(Failure::OutcomeUnknown))
    }

    /// Runs a query, and begins the words of a failure with Cloudflare's for its kind.
    async fn ask(&self, database: &Table, path: String, body: Bytes) -> Result<Answer> {
        self.call(database, Call::Query { path, body }).await.map_err(|failure| {
            let message = match failure {
                Failure::Overloaded => format!("{OVERLOADED} ({failure})"),
                Failure::Unavailable | Failure::OutcomeUnknown => format!("{PASSING} ({failure})"),
                Failure::Corrupt(_) => failure.to_string(),
            };
            Error { message, ..failure.into() }
        })
    }

    /// Gives back the response that carries a result, unless its tenant has left too many unread.
    fn count_until_read(&self, database: &Table, result: &[u8], response: Response) -> Result<Response> {
        if result.len() <= LARGE_BYTES {
            return Ok(response);
        }
        let share = self.unread.take(database.tenant, result.len() as u64);
        Ok(wire::keeping(share.ok_or_else(|| Error::too_large(UNREAD))?, response))
    }

    pub async fn binding(&self, database: &Table, request: &Parts, body: &mut Incoming) -> Result<Response> {
        if request.method != Method::POST || !matches!(request.uri.path(), "/query" | "/execute") {
            let error = json!({"error": "Not found"});
            return Ok((http::StatusCode::NOT_FOUND, axum::Json(error)).into_response());
        }
        let in_columns =
            wire::param(&request.uri, "resultsFormat").is_some_and(|format| format == "ROWS_AND_COLUMNS");
        let path = if in_columns { "/query?resultsFormat=ROWS_AND_COLUMNS" } else { "/query" }.to_owned();
        match self.ask(database, path, body.read_all(MESSAGE_BYTES).await?).await? {
            Answer::Refused(why) => Err(Error::bad(why)),
            Answer::Done { json, bookmark } => {
                let response = ([("content-type", "application/json")], json.clone()).into_response();
                let mut response = self.count_until_read(database, &json, response)?;
                if let Some(Ok(bookmark)) = bookmark.map(HeaderValue::try_from) {
                    response.headers_mut().insert(BOOKMARK, bookmark);
                }
                Ok(response)
            }
        }
    }
}
