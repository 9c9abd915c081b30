//! Reading, writing, copying and deleting objects.

use std::ops::Range;

use axum::response::Response;
use base64::{Engine, prelude::BASE64_STANDARD};
use http::{HeaderMap, HeaderName, HeaderValue};
use s3s::{S3Request, S3Response, S3Result, dto::*, s3_error};

use super::{Answer, Visit, answer, body::Checked, errors, timestamp};
use crate::{
    r2::{
        Fault, PutOptions,
        digest::Expected,
        head::{self, Condition, Field, Head, INFREQUENT, STANDARD},
        outbox, web,
    },
    wire,
};

/// The headers that a query's `response-…` parameters replace.
const OVERRIDDEN: [&str; 6] = [
    "content-type",
    "content-language",
    "content-disposition",
    "content-encoding",
    "cache-control",
    "expires",
];

pub(super) fn class_name(class: &str) -> &'static str {
    if class == INFREQUENT { StorageClass::STANDARD_IA } else { StorageClass::STANDARD }
}

fn class_in(headers: &HeaderMap) -> S3Result<String> {
    match wire::header(headers, "x-amz-storage-class").unwrap_or_default() {
        "" | StorageClass::STANDARD => Ok(STANDARD.into()),
        StorageClass::STANDARD_IA => Ok(INFREQUENT.into()),
        _ => Err(s3_error!(InvalidStorageClass, "The storage class must be STANDARD or STANDARD_IA.")),
    }
}

pub(super) fn metadata_of(headers: &HeaderMap, custom: Option<Metadata>) -> S3Result<head::Metadata> {
    let mut http_fields = web::fields_of(headers);
    // That one is how the request was framed.
    if let Some(codings) = http_fields.text.get_mut("contentEncoding").filter(|it| it.contains("aws-chunked"))
    {
        *codings =
            Vec::from_iter(codings.split(',').map(str::trim).filter(|it| *it != "aws-chunked")).join(", ");
    }
    let mut custom_fields = Vec::from_iter(custom.into_iter().flatten().map(|(k, v)| Field { k, v }));
    custom_fields.sort_by(|a, b| a.k.cmp(&b.k));
    Ok(head::Metadata { http_fields, custom_fields, storage_class: class_in(headers)? })
}

pub(super) fn expected_md5(md5: Option<String>) -> S3Result<Expected> {
    match md5.as_ref().map(|text| BASE64_STANDARD.decode(text).map(|sum| sum.len())) {
        None | Some(Ok(16)) => Ok(Expected::md5(md5)),
        Some(_) => Err(s3_error!(InvalidDigest, "Content-MD5 must be 16 bytes in base64.")),
    }
}

/// An object that is being read, with the parts of its answer that `s3s` writes.
struct Read {
    response: Response,
    metadata: Option<Metadata>,
    missing_meta: Option<i32>,
    storage_class: Option<StorageClass>,
}

fn answer_with<T>(output: T, parts: http::response::Parts) -> Answer<T> {
    let mut response = S3Response::with_headers(output, parts.headers);
    response.extensions.insert(parts.status);
    Ok(response)
}

/// An object that is being copied.
pub(super) struct Source {
    pub named: outbox::CopySource,
    pub head: Head,
    pub body: Checked,
}

impl Visit {
    async fn read<T>(
        &self,
        request: &S3Request<T>,
        bucket: &str,
        key: &str,
        part: Option<i32>,
    ) -> S3Result<Read> {
        let table = self.table(bucket)?;
        let read = self.r2.read(&table, key, &request.method, &request.headers, part).await;
        let (Head { metadata, .. }, mut response) = read.map_err(errors::of)?;
        for name in OVERRIDDEN {
            if let Some(text) = wire::param(&request.uri, &format!("response-{name}")) {
                let value = HeaderValue::try_from(&*text).map_err(|_| s3_error!(InvalidArgument))?;
                response.headers_mut().insert(name, value);
            }
        }
        // The binding takes names that no header can have.
        let (shown, hidden): (Vec<_>, Vec<_>) =
            metadata.custom_fields.into_iter().partition(|field| HeaderName::try_from(&field.k).is_ok());
        Ok(Read {
            response,
            metadata: Some(shown.into_iter().map(|Field { k, v }| (k, v)).collect()),
            missing_meta: Some(hidden.len() as i32).filter(|count| *count > 0),
            storage_class: (metadata.storage_class == INFREQUENT)
                .then(|| StorageClass::from_static(StorageClass::STANDARD_IA)),
        })
    }

    pub(super) async fn get_object(&self, request: S3Request<GetObjectInput>) -> Answer<GetObjectOutput> {
        let GetObjectInput { bucket, key, part_number, .. } = &request.input;
        let Read { response, metadata, missing_meta, storage_class } =
            self.read(&request, bucket, key, *part_number).await?;
        let (parts, body) = response.into_parts();
        let body = Some(s3s::Body::http_body_unsync(body).into());
        answer_with(
            GetObjectOutput { body, metadata, missing_meta, storage_class, ..Default::default() },
            parts,
        )
    }

    pub(super) async fn head_object(&self, request: S3Request<HeadObjectInput>) -> Answer<HeadObjectOutput> {
        let HeadObjectInput { bucket, key, part_number, .. } = &request.input;
        let Read { response, metadata, missing_meta, storage_class } =
            self.read(&request, bucket, key, *part_number).await?;
        let output = HeadObjectOutput { metadata, missing_meta, storage_class, ..Default::default() };
        answer_with(output, response.into_parts().0)
    }

    /// No object has any. The AWS command line asks before it copies a large one.
    pub(super) async fn get_object_tagging(
        &self,
        request: S3Request<GetObjectTaggingInput>,
    ) -> Answer<GetObjectTaggingOutput> {
        let GetObjectTaggingInput { bucket, key, .. } = &request.input;
        self.r2.get(&self.table(bucket)?, key, false).await.map_err(errors::of)?;
        answer(Default::default())
    }

    pub(super) async fn put_object(&self, mut request: S3Request<PutObjectInput>) -> Answer<PutObjectOutput> {
        let (table, body) = (self.table(&request.input.bucket)?, request.input.body.take());
        let mut body = Checked::sent(&request, body)?;
        let S3Request { input, headers, .. } = request;
        let options = PutOptions {
            only_if: Condition::of_write(&headers),
            metadata: metadata_of(&headers, input.metadata)?,
            checksums: expected_md5(input.content_md5)?,
            source: None,
        };
        let stored = self.r2.put(&table, &input.key, options, body.body()).await;
        let (head, checksums) = body.finish(stored)?;
        let output = PutObjectOutput { e_tag: Some(ETag::Strong(head.etag)), ..Default::default() };
        Ok(S3Response::with_headers(output, checksums))
    }

    /// Opens the object that a copy names, if it meets the copy's conditions. `choose` is given its size.
    pub(super) async fn source(
        &self,
        source: CopySource,
        headers: &HeaderMap,
        choose: impl FnOnce(u64) -> S3Result<Range<u64>>,
    ) -> S3Result<Source> {
        let (bucket, key) = match source {
            CopySource::Bucket { bucket, key, version_id }
                if version_id.as_deref().is_none_or(|it| it == "null") =>
            {
                (self.bucket(&bucket)?, key)
            }
            _ => {
                return Err(s3_error!(
                    NotImplemented,
                    "The source of a copy must be BUCKET/KEY, with no version."
                ));
            }
        };
        let (head, content) = self.r2.get(&bucket.table(), &key, true).await.map_err(errors::of)?;
        let conditions =
            [Condition::unchanged, Condition::changed].map(|of| of(headers, "x-amz-copy-source-"));
        if !conditions.iter().all(|condition| condition.holds(Some(&head))) {
            return Err(errors::of(Fault::PreconditionFailed));
        }
        let range = choose(head.size)?;
        let length = range.end - range.start;
        let body = Checked::copied(self.r2.download(&bucket.table(), &key, &content, range), length);
        Ok(Source {
            named: outbox::CopySource { bucket: bucket.namespace.name.clone(), object: key.into() },
            head,
            body,
        })
    }

    pub(super) async fn copy_object(&self, request: S3Request<CopyObjectInput>) -> Answer<CopyObjectOutput> {
        let S3Request { input, headers, .. } = request;
        let table = self.table(&input.bucket)?;
        let Source { named, head, mut body } =
            self.source(input.copy_source, &headers, |size| Ok(0..size)).await?;
        let metadata = match input.metadata_directive.as_ref().map_or("COPY", MetadataDirective::as_str) {
            "COPY" => head::Metadata { storage_class: class_in(&headers)?, ..head.metadata },
            "REPLACE" => metadata_of(&headers, input.metadata)?,
            other => {
                return Err(s3_error!(NotImplemented, "The metadata directive {other} is not supported."));
            }
        };
        let only_if = Condition::of_write(&headers);
        let options = PutOptions { only_if, metadata, checksums: Expected::default(), source: Some(named) };
        let stored = self.r2.put(&table, &input.key, options, body.body()).await;
        let (Head { etag, uploaded, .. }, _) = body.finish(stored)?;
        let result = CopyObjectResult {
            e_tag: Some(ETag::Strong(etag)),
            last_modified: timestamp(uploaded),
            ..Default::default()
        };
        answer(CopyObjectOutput { copy_object_result: Some(result), ..Default::default() })
    }

    pub(super) async fn delete_object(
        &self,
        request: S3Request<DeleteObjectInput>,
    ) -> Answer<DeleteObjectOutput> {
        let DeleteObjectInput { bucket, key, if_match, .. } = request.input;
        if if_match.is_some() {
            return Err(s3_error!(NotImplemented, "Conditional deletes are not supported."));
        }
        self.r2.delete(&self.table(&bucket)?, vec![key]).await.map_err(errors::of)?;
        answer(Default::default())
    }

    pub(super) async fn delete_objects(
        &self,
        request: S3Request<DeleteObjectsInput>,
    ) -> Answer<DeleteObjectsOutput> {
        let DeleteObjectsInput { bucket, delete: Delete { objects, quiet }, .. } = request.input;
        let is_plain = |it: &ObjectIdentifier| {
            (&it.e_tag, &it.last_modified_time, it.size) == (&None, &None, None)
                && it.version_id.as_deref().is_none_or(|version| version == "null")
        };
        if !objects.iter().all(is_plain) {
            return Err(s3_error!(
                NotImplemented,
                "Deletes with a condition or a version are not supported."
            ));
        }
        let keys = Vec::from_iter(objects.into_iter().map(|object| object.key));
        self.r2.delete(&self.table(&bucket)?, keys.clone()).await.map_err(errors::of)?;
        let deleted = keys.into_iter().map(|key| DeletedObject { key: Some(key), ..Default::default() });
        answer(DeleteObjectsOutput {
            deleted: (quiet != Some(true)).then(|| deleted.collect()),
            ..Default::default()
        })
    }
}
