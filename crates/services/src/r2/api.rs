//! R2's objects in Cloudflare's API, which `wrangler r2 object` and `wrangler r2 bulk` use.

use axum::response::Response;
use http::{HeaderMap, Method, Uri};
use serde_json::{Value, json};

use super::{Body, Fault, ListOptions, PutOptions, R2, head::Head, web};
use crate::{
    service::Asked,
    table::{Keep, Table},
    wire::{self, Error, Incoming, Result, envelope},
};

impl R2 {
    pub async fn api(self, Asked { resource, path, request, .. }: Asked) -> Result<Response> {
        let table = &resource.table();
        let (request, body) = request.into_parts();
        if path == "objects" && request.method == Method::GET {
            return self.api_list(table, &request.uri).await;
        }
        if path == "usage" && request.method == Method::GET {
            return self.usage(table).await.map(envelope);
        }
        // Wrangler puts a key in the URL as it is, so a question mark is part of it.
        let path = request.uri.query().map(|rest| format!("{path}?{rest}")).unwrap_or(path);
        let key = wire::decode_key(path.strip_prefix("objects/").ok_or_else(Error::no_route)?)?;
        match request.method {
            Method::GET => {
                let (head, content) = self.get(table, &key, true).await?;
                let body = self.tables.download(table, &key, &content, 0..head.size, Keep::Nothing);
                let mut response = wire::sized(head.size, body);
                response.headers_mut().extend(web::headers_of(&head));
                Ok(response)
            }
            Method::PUT => {
                let body =
                    Body { stream: &mut Incoming::new(body), length: wire::content_length(&request.headers) };
                Ok(envelope(describe(&key, &self.put(table, &key, options(&request.headers), body).await?)))
            }
            Method::DELETE => {
                self.delete(table, vec![key.to_string()]).await.map(|()| envelope(json!({"key": key})))
            }
            _ => Err(Error::no_route()),
        }
    }

    /// Lists the whole bucket, a page at a time so that no partition is held up.
    pub(super) async fn usage(&self, table: &Table) -> Result<Value> {
        let (mut count, mut bytes, mut start_after) = (0u64, 0u64, String::new());
        loop {
            let listing = self.list(table, ListOptions { start_after, ..ListOptions::default() }).await?;
            for head in listing.items.iter().filter_map(|(_, head)| head.as_ref()) {
                (count, bytes) = (count + 1, bytes + head.size);
            }
            match listing.items.last().filter(|_| listing.truncated) {
                Some((key, _)) => start_after = key.clone(),
                None => return Ok(json!({"objectCount": count, "payloadSize": bytes})),
            }
        }
    }

    async fn api_list(&self, table: &Table, uri: &Uri) -> Result<Response> {
        let text = |name| wire::param(uri, name).unwrap_or_default().into_owned();
        let limit = wire::param(uri, "per_page").map(|text| text.parse()).transpose();
        let options = ListOptions {
            limit: limit.map_err(|_| Fault::InvalidLimit)?,
            prefix: text("prefix"),
            delimiter: text("delimiter"),
            cursor: text("cursor"),
            start_after: text("start_after"),
        };
        let listing = self.list(table, options).await?;
        let items = listing.items.iter();
        let objects: Vec<_> =
            items.clone().filter_map(|(key, head)| Some(describe(key, head.as_ref()?))).collect();
        let prefixes: Vec<_> = items.filter(|(_, head)| head.is_none()).map(|(prefix, _)| prefix).collect();
        let page =
            json!({"cursor": listing.cursor(), "is_truncated": listing.truncated, "delimited": prefixes});
        Ok(wire::paged_envelope(objects, page))
    }
}

fn options(headers: &HeaderMap) -> PutOptions {
    let mut options = PutOptions::default();
    let metadata = &mut options.metadata;
    metadata.storage_class = wire::header(headers, "cf-r2-storage-class").unwrap_or_default().to_owned();
    metadata.http_fields = web::fields_of(headers);
    options
}

fn describe(key: &str, head: &Head) -> Value {
    let custom = head.metadata.custom_fields.iter().map(|field| (field.k.clone(), json!(field.v)));
    json!({
        "key": key,
        "size": head.size,
        "etag": head.etag,
        "version": head.version,
        "last_modified": jiff::Timestamp::from_millisecond(head.uploaded as i64).unwrap_or_default().to_string(),
        "storage_class": head.metadata.storage_class,
        "http_metadata": head.metadata.http_fields,
        "custom_metadata": Value::Object(custom.collect()),
    })
}
