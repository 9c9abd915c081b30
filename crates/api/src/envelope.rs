//! Cloudflare's way of writing answers, errors, ids and times. Wrangler acts on the error codes,
//! so they are Cloudflare's too.

use std::{fmt::Display, str::FromStr};

use axum::{
    extract::{FromRequest, Request, multipart::MultipartError},
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use http::StatusCode;
use leasehold_assets::AssetError;
use leasehold_model::{
    Env,
    json::{from_javascript, well_formed},
};
use serde::{Serialize, Serializer, de::DeserializeOwned, ser::SerializeMap};
use serde_json::{Value, json};

use crate::warnings;

pub type Result<T> = std::result::Result<T, ApiError>;
pub type Reply = Result<axum::Json<Value>>;

/// The error code for a file that the bucket has, and that is not as it was written.
pub const DAMAGED: u32 = 10036;

/// A 4xx status changed nothing and needs a different request. A 5xx may be tried again.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{message}")]
pub struct ApiError {
    pub status: StatusCode,
    pub code: u32,
    pub message: String,
}

impl ApiError {
    pub fn new(status: StatusCode, code: u32, message: impl Display) -> Self {
        Self { status, code, message: message.to_string() }
    }

    pub fn refused(code: u32, message: impl Display) -> Self {
        Self::new(StatusCode::BAD_REQUEST, code, message)
    }

    pub fn invalid(message: impl Display) -> Self {
        Self::refused(10021, message)
    }

    pub fn unsupported(what: impl Display) -> Self {
        Self::invalid(format!("Leasehold does not support {what}"))
    }

    pub fn missing(code: u32, message: impl Display) -> Self {
        Self::new(StatusCode::NOT_FOUND, code, message)
    }

    pub fn conflict(code: u32, message: impl Display) -> Self {
        Self::new(StatusCode::CONFLICT, code, message)
    }

    pub fn forbidden(message: impl Display) -> Self {
        Self::new(StatusCode::FORBIDDEN, 9109, message)
    }

    pub fn unavailable(message: impl Display) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, 10013, message)
    }

    pub fn damaged(message: impl Display) -> Self {
        Self { code: DAMAGED, ..Self::unavailable(message) }
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        if self.status.is_server_error() {
            tracing::warn!(error = self.message, "an API request failed");
        }
        let errors = [json!({ "code": self.code, "message": self.message })];
        let body = json!({ "success": false, "errors": errors, "messages": [], "result": null });
        (self.status, axum::Json(body)).into_response()
    }
}

impl From<AssetError> for ApiError {
    fn from(error: AssetError) -> Self {
        match error {
            AssetError::Invalid(why) => Self::invalid(why),
            AssetError::Damaged { .. } => Self::damaged(error),
            other => Self::unavailable(other),
        }
    }
}

impl From<MultipartError> for ApiError {
    fn from(error: MultipartError) -> Self {
        unread_form(error.status(), error.body_text())
    }
}

fn unread_form(status: StatusCode, cause: String) -> ApiError {
    match status {
        StatusCode::PAYLOAD_TOO_LARGE => ApiError::new(status, 10027, "the upload is too large"),
        _ => ApiError::invalid(cause),
    }
}

pub fn ensure(holds: bool, otherwise: impl FnOnce() -> ApiError) -> Result<()> {
    if holds { Ok(()) } else { Err(otherwise()) }
}

pub fn ok(result: impl Serialize) -> Reply {
    ok_but(result, warnings::about_settings(warnings::settings()).as_ref())
}

/// A success whose warning takes the place of the request's own.
pub fn ok_but(result: impl Serialize, warning: Option<&String>) -> Reply {
    Ok(axum::Json(json!(success(result, warning))))
}

/// For a result that holds a tenant's own JSON, which would take a hundred times its size as a [`Value`].
pub fn ok_as_written(result: impl Serialize) -> Result<Response> {
    Ok(axum::Json(success(result, warnings::about_settings(warnings::settings()).as_ref())).into_response())
}

pub fn success<T>(result: T, warning: Option<&String>) -> With<T> {
    let messages = Vec::from_iter(warning.map(|message| json!({ "code": 1000, "message": message })));
    With(json!({ "success": true, "errors": [], "messages": messages }), Some(("result", result)))
}

/// An object, and perhaps one more field that is not made a [`Value`].
pub struct With<T>(pub Value, pub Option<(&'static str, T)>);

impl<T: Serialize> Serialize for With<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> std::result::Result<S::Ok, S::Error> {
        let mut object = serializer.serialize_map(None)?;
        for (name, value) in self.0.as_object().into_iter().flatten() {
            object.serialize_entry(name, value)?;
        }
        if let Some((name, value)) = &self.1 {
            object.serialize_entry(name, value)?;
        }
        object.end()
    }
}

fn malformed(what: &str, error: &serde_json::Error) -> ApiError {
    ApiError::invalid(format!("{what} is not valid: {}", unquoted(error)))
}

/// For a part of something that is read in full elsewhere.
pub fn parse<T: DeserializeOwned>(what: &str, text: &[u8]) -> Result<T> {
    from_javascript(text).map_err(|error| malformed(what, &error))
}

/// A field that `T` lacks becomes a warning. Megabytes of JSON would hold up the node's other work, so it is read aside.
pub async fn parse_body<T: DeserializeOwned + Send + 'static>(what: &str, text: Bytes) -> Result<T> {
    let read = Env::system()
        .offload(move || warnings::read(&text).or_else(|_| warnings::read(&well_formed(&text))))
        .await;
    let (body, unread) = read.map_err(|error| malformed(what, &error))?;
    unread.iter().for_each(|name| warnings::has_no_effect(name));
    Ok(body)
}

/// Serde quotes a value of the wrong type, and that may be a secret.
pub fn unquoted(error: &serde_json::Error) -> String {
    let text = error.to_string();
    match text.strip_prefix("invalid type: ").and_then(|rest| rest.rsplit_once(", expected ")) {
        Some((_, expected)) => format!("a value has the wrong type: expected {expected}"),
        None => text,
    }
}

/// A JSON body. Wrangler often sends one with no content type.
pub struct Json<T>(pub T);

impl<S: Send + Sync, T: DeserializeOwned + Send + 'static> FromRequest<S> for Json<T> {
    type Rejection = ApiError;

    async fn from_request(request: Request, state: &S) -> Result<Self> {
        let body = Bytes::from_request(request, state).await;
        let body = body.map_err(|error| ApiError::new(error.status(), 10021, error.body_text()))?;
        parse_body("the request's body", body).await.map(Self)
    }
}

/// Each binding that names a part searches them all.
const MAX_PARTS: usize = 20_000;

/// A `multipart/form-data` body, whole.
pub struct Form(pub Vec<Field>);

pub struct Field {
    pub name: String,
    pub file_name: Option<String>,
    pub content_type: Option<String>,
    pub content: Bytes,
}

impl Form {
    pub async fn read(request: Request) -> Result<Self> {
        // The parser takes a body for incomplete if all of it arrives between two of its looks for the first boundary.
        let (head, body) = request.into_parts();
        let whole = Bytes::from_request(Request::from_parts(head.clone(), body), &()).await;
        let whole = whole.map_err(|error| unread_form(error.status(), error.body_text()))?;
        let form = axum::extract::Multipart::from_request(Request::from_parts(head, whole.into()), &()).await;
        let mut form = form.map_err(|_| ApiError::invalid("the body must be multipart/form-data"))?;
        let mut fields = Vec::new();
        while let Some(field) = form.next_field().await? {
            ensure(fields.len() < MAX_PARTS, || {
                ApiError::invalid(format!("an upload may have {MAX_PARTS} parts at most"))
            })?;
            let name = field.name().unwrap_or_default().to_owned();
            let content_type = field.content_type().map(str::to_owned);
            let file_name = field.file_name().map(str::to_owned);
            fields.push(Field { name, file_name, content_type, content: field.bytes().await? });
        }
        Ok(Self(fields))
    }

    /// Some clients call every part `files` or `script`, and give a module's name as that of its file.
    pub fn go_by_file_names_if_lacking(&mut self, main: &str) {
        if self.0.iter().all(|field| field.name != main) {
            for field in &mut self.0 {
                field.name = field.file_name.take().unwrap_or_else(|| field.name.clone());
            }
        }
    }

    pub fn take(&mut self, name: &str) -> Result<Field> {
        let at = self.0.iter().position(|field| field.name == name);
        at.map(|at| self.0.remove(at))
            .ok_or_else(|| ApiError::invalid(format!("the upload has no part {name:?}")))
    }
}

pub fn time(ms: u64) -> String {
    format!("{:.3}", jiff::Timestamp::from_millisecond(ms as i64).unwrap_or_default())
}

/// Writes an id of 16 bytes with a UUID's dashes.
pub fn uuid(id: [u8; 16]) -> String {
    [&id[..4], &id[4..6], &id[6..8], &id[8..10], &id[10..]].map(hex::encode).join("-")
}

/// Reads an id with or without dashes.
pub fn parse_id<T: FromStr>(text: &str) -> Option<T> {
    text.replace('-', "").parse().ok()
}

/// Tenants, functions, buckets and queues are named like the labels of a host name.
pub fn check_name(what: &str, name: &str) -> Result<()> {
    check_name_within(what, name, 63)
}

pub fn check_name_within(what: &str, name: &str, longest: usize) -> Result<()> {
    let valid = (1..=longest).contains(&name.len())
        && name.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-' | b'_'))
        && !name.starts_with('-')
        && !name.ends_with('-');
    ensure(valid, || {
        let rule = format!("use 1 to {longest} lower-case letters, digits, underscores and inner dashes");
        ApiError::refused(10016, format!("{name:?} can't name a {what}: {rule}"))
    })
}
