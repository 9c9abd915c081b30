//! What is refused before `s3s` sees a request.
//!
//! The newest `s3s` that our Rust builds lacks most of these checks. Without the one for unsigned headers, the holder
//! of a presigned upload URL could add `x-amz-copy-source`, and copy any of the tenant's objects to where they can read it.

use std::collections::BTreeSet;

use http::{HeaderName, HeaderValue, Method, Uri, request::Parts};
use s3s::{S3Result, s3_error};

use crate::{r2::times::PRESIGNED_SECONDS, wire};

/// The starts of headers that ask for what buckets here lack. To ignore one would break its sender's assumptions.
const LACKING: [(&str, &str); 9] = [
    ("x-amz-server-side-encryption", "encryption"),
    ("x-amz-copy-source-server-side-encryption", "encryption"),
    ("x-amz-object-lock-", "object locks"),
    ("x-amz-bucket-object-lock-", "object locks"),
    ("x-amz-grant-", "access control lists"),
    ("x-amz-website-", "website redirects"),
    ("x-amz-write-offset-", "appends"),
    ("x-amz-rename-", "renaming"),
    ("x-amz-if-match-", "conditional deletes"),
];
/// These say how the body is framed or who sent it, so they need no signature and mean nothing in a URL.
const FRAMING: [&str; 4] =
    ["x-amz-content-sha256", "x-amz-decoded-content-length", "x-amz-trailer", "x-amz-user-agent"];

pub(super) fn admit(request: &mut Parts) -> S3Result {
    let content_type = wire::header(&request.headers, "content-type").unwrap_or_default();
    if request.method == Method::POST && content_type.to_ascii_lowercase().contains("multipart/form-data") {
        return Err(s3_error!(NotImplemented, "Uploads from forms are not supported. Use a presigned PUT."));
    }
    check_signed(request)?;
    if wire::param(&request.uri, "X-Amz-Signature").is_some() {
        take_headers_from_query(request)?;
    }
    if wire::param(&request.uri, "versionId").is_some_and(|version| version != "null") {
        return Err(s3_error!(NotImplemented, "Buckets here keep no versions."));
    }
    request.headers.iter().filter(|(name, _)| is_amazons(name)).try_for_each(check_header)
}

fn is_amazons(name: &HeaderName) -> bool {
    name.as_str().starts_with("x-amz-")
}

/// The signature itself is checked by `s3s`, over the headers that are named here.
fn check_signed(Parts { uri, headers, .. }: &Parts) -> S3Result {
    let authorization = headers.get("authorization").map(|value| value.to_str().unwrap_or_default());
    if wire::param(uri, "Signature").is_some()
        || authorization.is_some_and(|text| !text.starts_with("AWS4-HMAC-SHA256 "))
    {
        return Err(s3_error!(
            InvalidRequest,
            "Only signatures of version 4 (AWS4-HMAC-SHA256) are supported."
        ));
    }
    let signed = if wire::param(uri, "X-Amz-Signature").is_some() {
        if wire::param(uri, "X-Amz-Expires").and_then(|it| it.parse().ok()) > Some(PRESIGNED_SECONDS) {
            return Err(s3_error!(AuthorizationQueryParametersError, "X-Amz-Expires may be 7 days at most."));
        }
        wire::param(uri, "X-Amz-SignedHeaders")
    } else {
        authorization.and_then(|text| Some(text.split_once("SignedHeaders=")?.1.split(',').next()?.into()))
    };
    let signed = signed.ok_or_else(|| s3_error!(AccessDenied, "The request is not signed."))?;
    // `s3s` copies a header once for each time that it is named, before it knows who is asking.
    let mut names = BTreeSet::new();
    if !signed.split(';').all(|name| names.insert(name)) {
        return Err(s3_error!(AuthorizationHeaderMalformed, "The signature names a header twice."));
    }
    let mut needed = headers.keys().filter(|name| is_amazons(name)).map(HeaderName::as_str).chain(["host"]);
    match needed.find(|name| !FRAMING.contains(name) && !names.contains(name)) {
        Some(name) => Err(s3_error!(AccessDenied, "The header {name} is not covered by the signature.")),
        None => Ok(()),
    }
}

/// The AWS SDKs move a presigned request's headers into its query, which is signed as a whole.
fn take_headers_from_query(request: &mut Parts) -> S3Result {
    for (name, value) in form_urlencoded::parse(request.uri.query().unwrap_or_default().as_bytes()) {
        // The SDK for JavaScript adds the checksum of no bytes, since it doesn't have the body.
        let is_placeholder = name == "x-amz-checksum-crc32" && value == "AAAAAA==";
        if name.starts_with("x-amz-") && !FRAMING.contains(&&*name) && !is_placeholder {
            let (Ok(header), Ok(value)) = (HeaderName::try_from(&*name), HeaderValue::try_from(&*value))
            else {
                return Err(s3_error!(InvalidArgument, "The parameter {name} can't be a header."));
            };
            let entry = request.headers.try_entry(header).map_err(|_| s3_error!(InvalidArgument))?;
            entry.or_insert(value);
        }
    }
    Ok(())
}

fn check_header((name, value): (&HeaderName, &HeaderValue)) -> S3Result {
    // `s3s` leaves a value that is not UTF-8 out of the signature, and its decoder of metadata panics on that word.
    let is_readable = |text: &&str| !text.split_whitespace().any(|word| word == "=?=");
    let text = str::from_utf8(value.as_bytes()).ok().filter(is_readable);
    let text = text.ok_or_else(|| s3_error!(InvalidArgument, "The header {name} can't be read."))?;
    let lacking = LACKING.iter().find(|(start, _)| name.as_str().starts_with(start)).map(|(_, what)| *what);
    match lacking.or((name == "x-amz-tagging").then_some("tags")) {
        Some(what) if !text.is_empty() && !text.eq_ignore_ascii_case("false") => {
            Err(s3_error!(NotImplemented, "The header {name} asks for {what}, which buckets here lack."))
        }
        _ => Ok(()),
    }
}

/// `s3s` takes a write to a subresource that it doesn't know, such as `DELETE /bucket?acl`, for one to the whole.
pub(super) fn check_plain(operation: &str, uri: &Uri) -> S3Result {
    if !matches!(operation, "PutObject" | "CopyObject" | "DeleteObject" | "CreateBucket" | "DeleteBucket") {
        return Ok(());
    }
    let stray = form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes()).find(|(name, value)| {
        matches!(&**name, "uploadId" | "partNumber") || (value.is_empty() && !name.starts_with("x-amz-"))
    });
    stray.map_or(Ok(()), |(name, _)| {
        Err(s3_error!(NotImplemented, "?{name} is not supported in this request."))
    })
}
