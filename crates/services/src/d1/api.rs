//! D1 in Cloudflare's API, which `wrangler d1 execute`, `migrations` and `export` use.
//!
//! Wrangler moves SQL files through URLs that carry no token. Each such file is a key, random and
//! good for an hour, in a table that belongs to the database and is cleaned up like any other.

use std::{convert::identity, time::Duration};

use axum::{
    Extension,
    extract::Request,
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use http::{Method, StatusCode};
use leasehold_api::service::{Failed, note_sql, save_entry};
use leasehold_model::{NamespaceId, json::from_javascript};
use serde::Deserialize;
use serde_json::{Value, json, value::RawValue};

use super::{
    Answer, Call, D1, MESSAGE_BYTES,
    jobs::{Job, Progress},
    service::DATABASES,
    transfers::url,
};
use crate::{
    r2::Digests,
    service::{Asked, Resource},
    table::{Content, Entry, Keep, Sink, Table},
    wire::{self, Error, Incoming, Result, envelope},
};

pub const FILE_LIFE: Duration = Duration::from_secs(3600);
const FILE_BYTES: u64 = 20 << 30;
/// The head of a file that may still be uploaded. A whole one has none.
const AWAITED: &[u8] = b"awaited";

#[derive(Deserialize)]
#[serde(tag = "action", rename_all = "lowercase")]
enum Import {
    Init {
        #[serde(default)]
        etag: String,
    },
    Ingest {
        filename: String,
        #[serde(default)]
        etag: String,
    },
    Poll {
        current_bookmark: Option<String>,
    },
}

#[derive(Deserialize)]
struct Export {
    dump_options: Option<Box<RawValue>>,
    current_bookmark: Option<String>,
}

#[derive(Deserialize)]
struct Queries {
    batch: Option<Box<RawValue>>,
}

impl D1 {
    pub async fn api(self, Asked { call, resource, path, request }: Asked) -> Result<Response> {
        let (request, body) = request.into_parts();
        let mut body = Incoming::new(body);
        let database = &resource.table();
        let url = |file: &str| url(&call, &request, database.namespace, file);
        let new_file = || hex::encode(self.node.env.random_bytes::<24>());
        match (&request.method, &*path) {
            (&Method::POST, "query" | "raw") => {
                let body = body.read_all(MESSAGE_BYTES).await?;
                let Queries { batch } = serde_json::from_slice(&body).map_err(Error::bad)?;
                let body = batch.map_or(body, |batch| batch.get().to_owned().into());
                record_change_of_schema(&body).await?;
                let script = if call.is_read_only() { "/selects" } else { "/script" };
                let format = if path == "raw" { "?resultsFormat=ROWS_AND_COLUMNS" } else { "" };
                match self.ask(database, format!("{script}{format}"), body).await? {
                    Answer::Done { json, .. } => {
                        let result = serde_json::from_slice::<&RawValue>(&json).map_err(Error::bad)?;
                        self.count_until_read(database, &json, envelope(result))
                    }
                    Answer::Refused(why) => Err(Error::bad(why).code(7500)),
                }
            }
            (&Method::POST, "import") => match body.json(1 << 16).await? {
                Import::Init { etag } => {
                    if let Some(progress) = self.earlier_import(database, &etag).await? {
                        return Ok(respond(report("import", progress, identity)));
                    }
                    let file = new_file();
                    self.set(database, &file, AWAITED, Content::Inline(Bytes::new()), FILE_LIFE).await?;
                    Ok(envelope(json!({"success": true, "upload_url": url(&file)?, "filename": file})))
                }
                Import::Ingest { filename, etag } => {
                    let job = Job::new(&filename, &etag);
                    let progress = self.begin(database, &job, Call::Import { file: filename });
                    Ok(with_bookmark(&job, report("import", progress.await?, identity)))
                }
                Import::Poll { current_bookmark: Some(bookmark) } => {
                    let job = Job::at(&bookmark)?;
                    Ok(with_bookmark(&job, report("import", self.poll(database, &job).await?, identity)))
                }
                Import::Poll { current_bookmark: None } => {
                    Ok(envelope(json!({"success": false, "error": "Not currently importing anything."})))
                }
            },
            (&Method::POST, "export") => {
                let Export { dump_options, current_bookmark } = body.json(1 << 16).await?;
                let options = dump_options.map_or("{}".to_owned(), |options| options.get().to_owned()).into();
                let job =
                    current_bookmark.as_deref().map_or_else(|| Ok(Job::new(&new_file(), "")), Job::at)?;
                let progress = match current_bookmark {
                    Some(_) => self.poll(database, &job).await?,
                    None => {
                        self.begin(database, &job, Call::Export { file: job.file.clone(), options }).await?
                    }
                };
                let result = json!({"signed_url": url(&job.file)?, "filename": job.file});
                let mut report = report("export", progress, |_| result);
                // Cloudflare's example of a backup reads them here, and its API's clients under `result`.
                for (name, value) in report["result"].as_object().cloned().unwrap_or_default() {
                    report[name] = value;
                }
                Ok(with_bookmark(&job, report))
            }
            (&Method::GET, "time_travel/bookmark") => self.bookmark(database, &request.uri).await,
            (&Method::POST, "time_travel/restore") => self.restore(database, &request.uri).await,
            _ => Err(Error::no_route()),
        }
    }

    /// Uploads a file that an import awaits, or downloads one that is whole.
    pub async fn transfer(&self, database: NamespaceId, file: &str, request: Request) -> Result<Response> {
        let missing = || Error::new(StatusCode::NOT_FOUND, "There is no such file, or it has expired.");
        let files = self.files_of(database).ok_or_else(missing)?;
        let entry = self.tables.get(&files, file).await?.ok_or_else(missing)?;
        match (request.method(), entry.head == AWAITED) {
            (&Method::PUT, true) => {
                let md5 = self.save(&files, file, &mut Incoming::new(request.into_body())).await?;
                Ok([("etag", format!("\"{md5}\""))].into_response())
            }
            (&Method::GET, false) => {
                let size = entry.content.size();
                let sql = wire::sized(
                    size,
                    self.tables.download(&files, file, &entry.content, 0..size, Keep::Nothing),
                );
                Ok(([("content-type", "application/sql")], sql).into_response())
            }
            _ => Err(missing()),
        }
    }

    pub(super) fn files_of(&self, database: NamespaceId) -> Option<Table> {
        let catalog = self.node.member.catalog();
        let database =
            catalog.namespace(database).filter(|namespace| namespace.detail.kind() == DATABASES.kind)?;
        Some(
            Resource { tenant: catalog.tenant(database.tenant)?.clone(), namespace: database.clone() }
                .table(),
        )
    }

    /// Returns the file's MD5.
    pub(super) async fn save(&self, files: &Table, file: &str, body: &mut Incoming) -> Result<String> {
        let sink = Sink { table: files, key: file, limit: FILE_BYTES, may_inline: true };
        let (upload, digests) = self.tables.upload(sink, body, Digests::md5_only()).await?;
        self.set(files, file, b"", upload.content.clone(), FILE_LIFE).await?;
        upload.claimed();
        Ok(digests.md5())
    }

    pub(super) async fn set(
        &self,
        files: &Table,
        file: &str,
        head: &'static [u8],
        content: Content,
        life: Duration,
    ) -> Result<()> {
        let entry = self.entry(head.into(), content, life).await?;
        Ok(self.tables.write(files, vec![(file.to_owned(), Some(entry))]).await?)
    }

    pub(super) async fn entry(&self, head: Bytes, content: Content, life: Duration) -> Result<Entry> {
        let expires_ms = Some(self.tables.latest_ms().await? + life.as_millis() as u64);
        Ok(Entry { head, expires_ms, ttl_ms: None, content })
    }
}

/// Puts a request in the audit record if it may change the schema. `body` is one query or a list of them.
/// What can't be read here is not run.
async fn record_change_of_schema(body: &[u8]) -> Result<()> {
    #[derive(Deserialize)]
    struct Query {
        sql: String,
    }
    let is_list = body.trim_ascii_start().starts_with(b"[");
    let queries = if is_list { from_javascript(body) } else { from_javascript(body).map(|one| vec![one]) };
    let queries: Vec<Query> = queries.map_err(Error::bad)?;
    let mut words =
        queries.iter().flat_map(|it| it.sql.split(|c: char| !c.is_ascii_alphanumeric() && c != '_'));
    if words.any(|word| ["create", "alter", "drop"].iter().any(|it| it.eq_ignore_ascii_case(word))) {
        queries.iter().for_each(|query| note_sql(&query.sql));
        save_entry().await?;
    }
    Ok(())
}

fn report(what: &str, progress: Progress, result: impl FnOnce(Value) -> Value) -> Value {
    let mut report = match progress {
        Progress::Active(bookmark) => json!({"status": "active", "at_bookmark": bookmark}),
        Progress::Complete(value) => json!({"status": "complete", "result": result(value)}),
        Progress::Failed(why) => json!({"status": "error", "errors": [why], "error": why}),
    };
    (report["success"], report["type"], report["messages"]) = (json!(true), json!(what), json!([]));
    report
}

fn respond(report: Value) -> Response {
    ((report["status"] == "error").then_some(Extension(Failed)), envelope(report)).into_response()
}

/// A job that has ended still has its bookmark, by which a client may ask again.
fn with_bookmark(job: &Job, mut report: Value) -> Response {
    report["at_bookmark"] = job.bookmark().into();
    respond(report)
}
