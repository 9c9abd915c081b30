//! The HTTP that workerd's KV binding speaks.

use axum::{
    Json,
    body::Body,
    response::{IntoResponse, Response},
};
use http::{HeaderValue, Method, StatusCode, request::Parts};
use serde::Serialize;

use super::{Kv, Put, rules::cache_ttl};
use crate::{
    table::{Content, Table},
    wire::{self, Error, Incoming, Result},
};

const METADATA: &str = "cf-kv-metadata";

#[derive(Serialize)]
struct Page {
    keys: Vec<Key>,
    list_complete: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    cursor: Option<String>,
}

#[derive(Serialize)]
struct Key {
    name: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    expiration: Option<u64>,
    /// JSON within a string.
    #[serde(skip_serializing_if = "String::is_empty")]
    metadata: String,
}

impl Kv {
    pub async fn binding(&self, table: &Table, request: &Parts, body: &mut Incoming) -> Result<Response> {
        let (uri, path) = (&request.uri, request.uri.path());
        let key = wire::decode_key(path.strip_prefix('/').unwrap_or(path))?;
        match request.method {
            Method::GET if key.is_empty() => {
                let (items, cursor) = self.list(table, uri, "key_count_limit").await?;
                let keys = items.into_iter().map(|item| Key {
                    name: item.name,
                    expiration: item.expires_ms.map(|at_ms| at_ms / 1000),
                    metadata: String::from_utf8_lossy(&item.head.unwrap_or_default()).into_owned(),
                });
                Ok(Json(Page { keys: keys.collect(), list_complete: cursor.is_none(), cursor })
                    .into_response())
            }
            Method::GET => {
                let stale = cache_ttl(wire::param(uri, "cache_ttl").as_deref())?;
                let found = self.get(table, &key, Some(stale)).await?;
                let mut response = match found.entry.as_deref() {
                    None => StatusCode::NOT_FOUND.into_response(),
                    Some(entry) => match &entry.content {
                        Content::Inline(value) => Response::new(Body::from(value.clone())),
                        stored => wire::sized(stored.size(), self.value(table, &key, entry)),
                    },
                };
                let headers = response.headers_mut();
                headers.insert(
                    "cf-cache-status",
                    HeaderValue::from_static(if found.hit { "HIT" } else { "MISS" }),
                );
                if let Some(entry) = found.entry.filter(|entry| !entry.head.is_empty()) {
                    headers.insert(METADATA, metadata_header(&entry.head)?);
                }
                Ok(response)
            }
            Method::PUT => {
                let (expiration, ttl) = (wire::param(uri, "expiration"), wire::param(uri, "expiration_ttl"));
                let metadata = request.headers.get(METADATA).map(leasehold_streams::unmasked);
                let put = Put {
                    key: &key,
                    metadata: metadata.as_deref(),
                    expiration: expiration.as_deref(),
                    expiration_ttl: ttl.as_deref(),
                    length: wire::content_length(&request.headers),
                };
                self.put(table, put, body).await.map(IntoResponse::into_response)
            }
            Method::DELETE => {
                self.delete(table, vec![key.into_owned()]).await.map(IntoResponse::into_response)
            }
            Method::POST if path == "/bulk/get" => {
                self.bulk_get(table, body.json(1 << 20).await?, true, [""; 2]).await
            }
            _ => Err(Error::no_route()),
        }
    }
}

/// JSON may hold DEL in a string, and line breaks between its tokens if it came through the API.
fn metadata_header(json: &[u8]) -> Result<HeaderValue> {
    HeaderValue::from_bytes(json).or_else(|_| {
        let text = String::from_utf8_lossy(json).replace(['\r', '\n'], " ").replace('\x7f', "\\u007f");
        HeaderValue::from_bytes(text.as_bytes()).map_err(Error::bad)
    })
}
