//! KV's data in Cloudflare's API, which `wrangler kv key` and `wrangler kv bulk` use. Reads here
//! bypass the cache.

use std::convert::Infallible;

use axum::response::Response;
use base64::{Engine, prelude::BASE64_STANDARD};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use http::{Method, StatusCode, request::Parts};
use leasehold_api::service::{note, save_entry};
use leasehold_model::json::from_javascript;
use serde::{
    Deserialize, Serialize,
    de::{DeserializeOwned, IgnoredAny},
};
use serde_json::{json, value::RawValue};

use super::{Kv, Put, VALUE_BYTES, metadata};
use crate::{
    service::Asked,
    table::Table,
    wire::{self, Error, Incoming, Result, envelope},
};

const BULK_WRITES: usize = 10_000;
const BULK_BYTES: usize = 100 << 20;
/// An [`envelope`] in two halves, for an answer that is never whole in memory.
const AROUND_VALUES: [&str; 2] =
    [r#"{"success":true,"errors":[],"messages":[],"result":{"values":"#, r#"},"result_info":null}"#];

#[derive(Deserialize)]
struct Pair {
    key: String,
    value: String,
    #[serde(default)]
    base64: bool,
    metadata: Option<Box<RawValue>>,
    expiration: Option<serde_json::Number>,
    expiration_ttl: Option<serde_json::Number>,
}

#[derive(Serialize)]
struct Key<'a> {
    name: &'a str,
    #[serde(skip_serializing_if = "Option::is_none")]
    expiration: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    metadata: Option<&'a RawValue>,
}

impl Kv {
    pub async fn api(self, Asked { resource, path, request, .. }: Asked) -> Result<Response> {
        let table = &resource.table();
        let (request, body) = request.into_parts();
        let mut body = Incoming::new(body);
        let (resource, key) = path.split_once('/').unwrap_or((&path, ""));
        let key = wire::decode_key(key)?;
        match (&request.method, resource, &*key) {
            (&Method::GET, "keys", "") => {
                let (items, cursor) = self.list(table, &request.uri, "limit").await?;
                let keys = items.iter().map(|item| Key {
                    name: &item.name,
                    expiration: item.expires_ms.map(|at_ms| at_ms / 1000),
                    metadata: item.head.as_deref().and_then(metadata),
                });
                let page = json!({"count": items.len(), "cursor": cursor.unwrap_or_default()});
                Ok(wire::paged_envelope(keys.collect::<Vec<_>>(), page))
            }
            (&Method::GET, "values" | "metadata", key) => {
                let missing = || Error::new(StatusCode::NOT_FOUND, "get: 'key not found'").code(10009);
                let entry = self.get(table, key, None).await?.entry.ok_or_else(missing)?;
                if resource == "metadata" {
                    return Ok(envelope(metadata(&entry.head)));
                }
                let mut response = wire::sized(entry.content.size(), self.value(table, key, &entry));
                let headers = response.headers_mut();
                headers.insert("content-type", http::HeaderValue::from_static("application/octet-stream"));
                headers.extend(
                    entry
                        .expires_ms
                        .map(|at_ms| (http::HeaderName::from_static("expiration"), (at_ms / 1000).into())),
                );
                Ok(response)
            }
            (&Method::PUT, "values", key) => self.put_one(table, key, &request, body).await.map(envelope),
            (&Method::DELETE, "values", key) => self.delete(table, vec![key.to_owned()]).await.map(envelope),
            (&Method::POST, "bulk", "get") => {
                self.bulk_get(table, body.json(1 << 20).await?, false, AROUND_VALUES).await
            }
            (&Method::PUT, "bulk", "") => {
                let (pairs, done) = bulk(&body.read_all(BULK_BYTES).await?)?;
                self.put_many(table, pairs).await.map(|()| done)
            }
            (&Method::DELETE, "bulk", "") | (&Method::POST, "bulk", "delete") => {
                let (keys, done) = bulk(&body.read_all(BULK_BYTES).await?)?;
                keys.iter().for_each(|key: &String| note(key));
                save_entry().await?;
                self.delete(table, keys).await.map(|()| done)
            }
            _ => Err(Error::no_route()),
        }
    }

    /// The body is the value, or a form with the fields `value` and `metadata`.
    async fn put_one(&self, table: &Table, key: &str, request: &Parts, mut body: Incoming) -> Result<()> {
        let (at, ttl) =
            (wire::param(&request.uri, "expiration"), wire::param(&request.uri, "expiration_ttl"));
        let put = Put { key, expiration: at.as_deref(), expiration_ttl: ttl.as_deref(), ..Put::default() };
        let form =
            wire::header(&request.headers, "content-type").and_then(|kind| multer::parse_boundary(kind).ok());
        let Some(boundary) = form else {
            return self
                .put(table, Put { length: wire::content_length(&request.headers), ..put }, &mut body)
                .await;
        };
        let mut form =
            multer::Multipart::new(whole(body.read_all(VALUE_BYTES as usize + (64 << 10)).await?), boundary);
        let (mut value, mut metadata) = (None, None);
        while let Some(field) = form.next_field().await.map_err(Error::bad)? {
            let slot = match field.name() {
                Some("value") => &mut value,
                Some("metadata") => &mut metadata,
                _ => continue,
            };
            *slot = Some(field.bytes().await.map_err(Error::bad)?);
        }
        let value = value.ok_or_else(|| Error::bad("The form has no field named value."))?;
        let put = Put { metadata: metadata.as_deref(), length: Some(value.len() as u64), ..put };
        self.put(table, put, &mut whole(value)).await
    }

    /// Writes nothing unless every pair is valid.
    async fn put_many(&self, table: &Table, pairs: Vec<Pair>) -> Result<()> {
        let prepared = stream::iter(pairs).map(|pair| async move {
            let about =
                |error: Error| Error { message: format!("Key {:?}: {}", pair.key, error.message), ..error };
            let value = match pair.base64 {
                true => {
                    BASE64_STANDARD.decode(pair.value).map_err(|_| about(Error::bad("Invalid base64.")))?
                }
                false => pair.value.into_bytes(),
            };
            let [at, ttl] =
                [pair.expiration, pair.expiration_ttl].map(|number| number.map(|n| n.to_string()));
            let put = Put {
                key: &pair.key,
                metadata: pair.metadata.as_ref().map(|json| json.get().as_bytes()),
                expiration: at.as_deref(),
                expiration_ttl: ttl.as_deref(),
                length: Some(value.len() as u64),
            };
            let (entry, upload) = self.prepare(table, put, &mut whole(value.into())).await.map_err(about)?;
            Ok::<_, Error>(((pair.key, Some(entry)), upload))
        });
        let (changes, uploads): (Vec<_>, Vec<_>) = prepared.buffered(32).try_collect().await?;
        self.write(table, changes).await?;
        uploads.into_iter().for_each(|upload| upload.claimed());
        Ok(())
    }
}

fn whole(bytes: Bytes) -> stream::Iter<std::option::IntoIter<std::result::Result<Bytes, Infallible>>> {
    stream::iter(Some(Ok(bytes)))
}

/// A bulk request's items, and the answer for when they are done.
fn bulk<T: DeserializeOwned>(json: &[u8]) -> Result<(Vec<T>, Response)> {
    let invalid = |error| Error::bad(format!("Invalid JSON: {error}"));
    // They are counted first, since millions of empty ones take many times their text in memory.
    let count = serde_json::from_slice::<Vec<IgnoredAny>>(json).map_err(invalid)?.len();
    if count > BULK_WRITES {
        return Err(Error::too_large(format!("A bulk request takes at most {BULK_WRITES} keys.")));
    }
    let done = envelope(json!({"successful_key_count": count, "unsuccessful_keys": []}));
    Ok((from_javascript(json).map_err(invalid)?, done))
}

/// The body of any bulk request.
pub fn fuzz(input: &[u8]) {
    let _ = bulk::<String>(input);
    for pair in bulk::<Pair>(input).map(|(pairs, _)| pairs).unwrap_or_default() {
        let [at, ttl] = [pair.expiration, pair.expiration_ttl].map(|number| number.map(|n| n.to_string()));
        let metadata = pair.metadata.as_ref().map(|json| json.get().as_bytes());
        let put = Put {
            key: &pair.key,
            metadata,
            expiration: at.as_deref(),
            expiration_ttl: ttl.as_deref(),
            length: None,
        };
        let _ = (put.check(1_800_000_000_000, 1_800_000_000_000), wire::decode_key(&pair.key));
    }
    if let Ok(get) = serde_json::from_slice::<super::rules::BulkGet>(input) {
        let _ = (get.check(), super::bulk::render(&get, Bytes::copy_from_slice(input)).map(Iterator::count));
    }
}
