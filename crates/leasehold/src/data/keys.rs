//! Writes a KV namespace's or R2 bucket's keys with the heads that they were stored with, for `revert` and `import`.

use axum::{BoxError, body::Bytes, http::Method};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use leasehold_api::{Client, ClientError};
use leasehold_model::NamespaceId;
use leasehold_services::PutBack;
use serde_json::json;

/// A URL holds 64 KiB. A node of 0.4.0 takes a head only there, and refuses a body that is longer than its value.
const HEAD_BYTES_IN_URL: usize = 24 << 10;

/// All but a key's value.
pub struct Key {
    pub name: String,
    pub head: Bytes,
    pub expires_ms: Option<u64>,
    pub size: u64,
}

pub struct Keys<'a>(pub &'a Client, pub NamespaceId);

impl Keys<'_> {
    /// Gives a ticket for all keys, or for one. No write that was sent with an earlier one can land after this.
    pub async fn begin(&self, only: Option<&str>) -> Result<u64, ClientError> {
        self.0
            .call(Method::POST, &["data", "keys", &self.1.to_string(), "begin"], json!(only.as_slice()))
            .await
    }

    /// Some keys in order, or none once there are no more.
    pub async fn list(&self, after: Option<&str>) -> Result<Vec<String>, ClientError> {
        self.0
            .call(Method::POST, &["data", "keys", &self.1.to_string(), "list"], json!(after.as_slice()))
            .await
    }

    pub async fn put<E: Into<BoxError> + 'static>(
        &self,
        ticket: u64,
        Key { name, head, expires_ms, size }: &Key,
        value: impl Stream<Item = Result<Bytes, E>> + Send + 'static,
    ) -> Result<(), ClientError> {
        let rest = head.slice(head.len().min(HEAD_BYTES_IN_URL)..);
        let (head, head_in_body) = (hex::encode(&head[..head.len() - rest.len()]), rest.len() as u32);
        let put =
            PutBack { ticket, key: name.clone(), head, head_in_body, expires_ms: *expires_ms, size: *size };
        let body =
            reqwest::Body::wrap_stream(stream::iter([Ok(rest)]).chain(value.map_err(Into::<BoxError>::into)));
        let path = ["data", "keys", &self.1.to_string(), "put"];
        self.0.upload(&path, &[("put", json!(put).to_string())], body).await
    }
}
