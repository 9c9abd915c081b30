//! The HTTP that workerd's R2 binding speaks. A read is a GET with its request as JSON in a
//! header. A write is a PUT whose body starts with that JSON, and an answer's body starts likewise.

use std::ops::Range;

use axum::response::{IntoResponse, Response};
use futures::{StreamExt, stream};
use http::{HeaderValue, Method, request::Parts};
use serde::{Deserialize, Serialize, de::IgnoredAny};
use serde_json::json;

use super::{
    Body, Fault, ListOptions, Listing, PutOptions, R2,
    calls::{Abort, Complete, Part, UploadKey},
    check_key,
    head::{Condition, Head, Metadata, Span, range_of_header},
};
use crate::{
    table::{Content, Table},
    wire::{self, Error, Incoming, Result},
};

const JSON_LENGTH: &str = "cf-r2-metadata-size";
const REQUEST_BYTES: usize = 8 << 20;
/// workerd refuses a description of more than 1 MiB, so a list stops short of its limit here.
const LIST_BYTES: usize = 900 << 10;

#[derive(Deserialize)]
struct Request {
    #[serde(default)]
    object: String,
    ssec: Option<IgnoredAny>,
    #[serde(flatten)]
    operation: Operation,
}

#[derive(Deserialize)]
#[serde(tag = "method", rename_all = "camelCase", rename_all_fields = "camelCase")]
enum Operation {
    Head {},
    Get {
        range: Option<Span>,
        range_header: Option<String>,
        only_if: Option<Condition>,
    },
    List {
        /// 0 for HTTP fields, 1 for custom ones.
        #[serde(default)]
        include: Vec<u16>,
        #[serde(flatten)]
        options: ListOptions,
    },
    Put(PutOptions),
    Delete {
        objects: Option<Vec<String>>,
    },
    CreateMultipartUpload(Metadata),
    UploadPart {
        upload_id: String,
        part_number: u32,
    },
    CompleteMultipartUpload {
        upload_id: String,
        #[serde(default)]
        parts: Vec<Part>,
    },
    AbortMultipartUpload {
        upload_id: String,
    },
}

#[derive(Serialize)]
struct Described<'a> {
    name: &'a str,
    #[serde(flatten)]
    head: &'a Head,
    #[serde(skip_serializing_if = "Option::is_none")]
    range: Option<serde_json::Value>,
}

fn describe(name: &str, head: &Head, range: Option<&Range<u64>>) -> String {
    let range = range.map(|range| json!({"offset": range.start, "length": range.end - range.start}));
    serde_json::to_string(&Described { name, head, range }).expect("plain data encodes")
}

fn with_json_length(mut response: Response, length: usize) -> Response {
    response.headers_mut().insert(JSON_LENGTH, length.into());
    response
}

fn answer(json: String) -> Response {
    let length = json.len();
    with_json_length(Response::new(json.into()), length)
}

fn with_error(mut response: Response, error: &Error) -> Response {
    *response.status_mut() = error.status;
    let json = json!({"version": 1, "v4code": error.code, "message": error.message}).to_string();
    if let Ok(json) = HeaderValue::try_from(json) {
        response.headers_mut().insert("cf-r2-error", json);
    }
    response
}

impl R2 {
    pub fn binding_error(error: &Error) -> Response {
        with_error(Response::default(), error)
    }

    pub async fn binding(&self, table: &Table, request: &Parts, stream: &mut Incoming) -> Result<Response> {
        let json = if request.method == Method::GET {
            leasehold_streams::unmasked(request.headers.get("cf-r2-request").ok_or(Fault::InvalidRequest)?)
                .into()
        } else {
            let length = wire::header(&request.headers, JSON_LENGTH).and_then(|text| text.parse().ok());
            stream
                .take_bytes(length.filter(|length| *length <= REQUEST_BYTES).ok_or(Fault::InvalidRequest)?)
                .await?
        };
        let length = wire::content_length(&request.headers).map(|all| all.saturating_sub(json.len() as u64));
        let body = Body { stream, length };
        // Half of a surrogate pair comes as bytes that aren't UTF-8. They are replaced, as in stock workerd.
        let Request { object: key, ssec, operation } =
            serde_json::from_str(&String::from_utf8_lossy(&json)).map_err(|_| Fault::InvalidRequest)?;
        // Ignoring the key would leave in the clear what the tenant believes is encrypted.
        if ssec.is_some() {
            return Err(Fault::CustomerKey.into());
        }
        check_key(&key)?;
        let upload = |id| UploadKey { key: key.clone(), id };
        Ok(match operation {
            Operation::Head {} => {
                let (head, _) = self.get(table, &key, false).await?;
                answer(describe(&key, &head, Some(&(0..head.size))))
            }
            Operation::Get { range, range_header, only_if } => {
                let (head, content) = self.get(table, &key, true).await?;
                if only_if.is_some_and(|condition| !condition.holds(Some(&head))) {
                    let described = answer(describe(&key, &head, Some(&(0..head.size))));
                    return Ok(with_error(described, &Fault::PreconditionFailed.into()));
                }
                let range = match range_header {
                    Some(header) => range_of_header(&header, head.size),
                    None => range.unwrap_or_default().within(head.size)?,
                };
                self.with_body(table, &key, &head, &content, range)
            }
            Operation::List { include, options } => {
                answer(describe_all(self.list(table, options).await?, &include))
            }
            Operation::Put(options) => {
                answer(describe(&key, &self.put(table, &key, options, body).await?, None))
            }
            Operation::Delete { objects } => {
                self.delete(table, objects.unwrap_or(vec![key])).await?.into_response()
            }
            Operation::CreateMultipartUpload(metadata) => {
                answer(json!({"uploadId": self.begin(table, &key, metadata).await?}).to_string())
            }
            Operation::UploadPart { upload_id, part_number } => answer(
                json!({"etag": self.put_part(table, upload(upload_id), part_number, Default::default(), body).await?})
                    .to_string(),
            ),
            Operation::CompleteMultipartUpload { upload_id, parts } => {
                let head = self.set(table, &key, Complete { upload: upload(upload_id), parts }).await?;
                answer(describe(&key, &head, None))
            }
            Operation::AbortMultipartUpload { upload_id } => {
                self.tables.call(table, &key, Abort(upload(upload_id))).await?.into_response()
            }
        })
    }

    fn with_body(
        &self,
        table: &Table,
        key: &str,
        head: &Head,
        content: &Content,
        range: Range<u64>,
    ) -> Response {
        let json = describe(key, head, Some(&range));
        let json_length = json.len();
        let length = json_length as u64 + range.end - range.start;
        let body = self.download(table, key, content, range);
        with_json_length(wire::sized(length, stream::iter([Ok(json.into())]).chain(body)), json_length)
    }
}

fn describe_all(mut listing: Listing, include: &[u16]) -> String {
    let (mut objects, mut prefixes, mut bytes) = (Vec::new(), Vec::new(), 0);
    for (name, head) in &mut listing.items {
        let (list, json) = match head {
            None => (&mut prefixes, json!(name).to_string()),
            Some(head) => {
                if !include.contains(&0) {
                    head.metadata.http_fields = Default::default();
                }
                if !include.contains(&1) {
                    head.metadata.custom_fields.clear();
                }
                (&mut objects, describe(name, head, None))
            }
        };
        bytes += json.len();
        if bytes > LIST_BYTES {
            listing.truncated = true;
            break;
        }
        list.push(json);
    }
    listing.items.truncate(objects.len() + prefixes.len());
    let cursor = listing.cursor().map(|cursor| format!(r#","cursor":"{cursor}""#)).unwrap_or_default();
    let (objects, prefixes, truncated) = (objects.join(","), prefixes.join(","), listing.truncated);
    format!(r#"{{"objects":[{objects}],"delimitedPrefixes":[{prefixes}],"truncated":{truncated}{cursor}}}"#)
}

/// The JSON of a request.
pub fn fuzz(input: &[u8]) {
    let head = Head { size: 100, uploaded: 1_800_000_000_000, ..Head::default() };
    match serde_json::from_slice(input).map(|request: Request| request.operation) {
        Ok(Operation::Get { range, range_header, only_if }) => {
            let _ = only_if.map(|condition| condition.holds(Some(&head)));
            let ranges =
                [range.and_then(|it| it.within(100).ok()), range_header.map(|it| range_of_header(&it, 100))];
            assert!(ranges.iter().flatten().all(|range| range.start <= range.end && range.end <= 100));
        }
        Ok(Operation::Put(options)) => {
            let _ = super::Digests::new(options.checksums).finish();
            if let Ok(metadata) = options.metadata.accept() {
                let head = Head { metadata, ..head };
                assert_eq!(Head::decode(&head.encode()).ok(), Some(head));
            }
        }
        _ => {}
    }
}
