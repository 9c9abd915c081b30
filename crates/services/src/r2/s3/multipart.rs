//! Multipart uploads. They are the binding's, so one that is begun here can be finished there.

use s3s::{S3Request, S3Response, dto::*, s3_error};

use super::{
    Answer, Visit, answer,
    body::Checked,
    errors,
    listing::{page_size, some, spelling},
    objects::{Source, class_name, expected_md5, metadata_of},
    timestamp,
};
use crate::{
    r2::{
        PARTS,
        calls::{self, UploadKey},
        digest::{Expected, multipart_etag},
        head::Condition,
        uploads::{self, Unfinished, Uploaded},
    },
    wire,
};

/// Sorts after every upload's id, and after nearly every key that starts alike.
const LAST: char = char::MAX;

fn part_number(number: Option<i32>) -> s3s::S3Result<u32> {
    let number = number.and_then(|it| u32::try_from(it).ok()).filter(|number| (1..=PARTS).contains(number));
    number.ok_or_else(|| s3_error!(InvalidArgument, "A part's number must be from 1 to {PARTS}."))
}

impl Visit {
    pub(super) async fn create_multipart_upload(
        &self,
        S3Request { input, headers, .. }: S3Request<CreateMultipartUploadInput>,
    ) -> Answer<CreateMultipartUploadOutput> {
        let CreateMultipartUploadInput { bucket, key, metadata, .. } = input;
        let id = self.r2.begin(&self.table(&bucket)?, &key, metadata_of(&headers, metadata)?).await;
        let upload_id = Some(id.map_err(errors::of)?);
        answer(CreateMultipartUploadOutput {
            bucket: Some(bucket),
            key: Some(key),
            upload_id,
            ..Default::default()
        })
    }

    pub(super) async fn upload_part(
        &self,
        mut request: S3Request<UploadPartInput>,
    ) -> Answer<UploadPartOutput> {
        let (table, body) = (self.table(&request.input.bucket)?, request.input.body.take());
        let mut body = Checked::sent(&request, body)?;
        let UploadPartInput { key, upload_id: id, part_number: number, content_md5, .. } = request.input;
        let (number, md5) = (part_number(Some(number))?, expected_md5(content_md5)?);
        let stored = self.r2.put_part(&table, UploadKey { key, id }, number, md5, body.body()).await;
        let (etag, checksums) = body.finish(stored)?;
        let output = UploadPartOutput { e_tag: Some(ETag::Strong(etag)), ..Default::default() };
        Ok(S3Response::with_headers(output, checksums))
    }

    pub(super) async fn upload_part_copy(
        &self,
        S3Request { input, headers, .. }: S3Request<UploadPartCopyInput>,
    ) -> Answer<UploadPartCopyOutput> {
        let (table, number) = (self.table(&input.bucket)?, part_number(Some(input.part_number))?);
        let choose = |size| match input.copy_source_range.as_deref().map(Range::parse) {
            None => Ok(0..size),
            Some(Ok(Range::Int { first, last: Some(last) })) if last < size => Ok(first..last + 1),
            Some(Ok(Range::Int { last: Some(_), .. })) => {
                Err(s3_error!(InvalidRange, "The source has {size} bytes."))
            }
            Some(_) => Err(s3_error!(InvalidArgument, "The source's range must be bytes=FIRST-LAST.")),
        };
        let Source { mut body, .. } = self.source(input.copy_source, &headers, choose).await?;
        let upload = UploadKey { key: input.key, id: input.upload_id };
        let stored = self.r2.put_part(&table, upload, number, Expected::default(), body.body()).await;
        let (e_tag, last_modified) =
            (Some(ETag::Strong(body.finish(stored)?.0)), timestamp(self.r2.tables.now_ms()));
        let result = CopyPartResult { e_tag, last_modified, ..Default::default() };
        answer(UploadPartCopyOutput { copy_part_result: Some(result), ..Default::default() })
    }

    pub(super) async fn complete_multipart_upload(
        &self,
        S3Request { input, headers, uri, .. }: S3Request<CompleteMultipartUploadInput>,
    ) -> Answer<CompleteMultipartUploadOutput> {
        let CompleteMultipartUploadInput { bucket, key, upload_id: id, multipart_upload, .. } = input;
        let table = self.table(&bucket)?;
        let named = multipart_upload.and_then(|upload| upload.parts).into_iter().flatten().map(|part| {
            let etag = part.e_tag.map(ETag::into_value).unwrap_or_default();
            part_number(part.part_number).map(|part| calls::Part { part, etag })
        });
        let mut parts = named.collect::<Result<Vec<_>, _>>()?;
        parts.sort_by_key(|part| part.part);
        if parts.is_empty() {
            return Err(s3_error!(MalformedXML, "An upload needs at least one part."));
        }
        if parts.windows(2).any(|pair| pair[0].part == pair[1].part) {
            return Err(s3_error!(InvalidPartOrder, "A part is named twice."));
        }
        let etag = multipart_etag(parts.iter().map(|part| part.etag.as_str()));
        let complete = calls::Complete { upload: UploadKey { key: key.clone(), id: id.clone() }, parts };
        let call = calls::CompleteIf { complete, only_if: Condition::of_write(&headers) };
        if let Err(error) = self.r2.set(&table, &key, call).await {
            // A client repeats this request if its answer was lost. The object's version is its upload's id.
            let is_done = |head: &crate::r2::Head| head.version == id && head.etag == etag;
            match self.r2.get(&table, &key, false).await {
                Ok((head, _)) if is_done(&head) => {}
                Err(doubt) if doubt.status.is_server_error() => return Err(errors::of(doubt)),
                _ => return Err(errors::of(error)),
            }
        }
        let location = uri.to_string().split('?').next().map(str::to_owned);
        let (bucket, key, e_tag) = (Some(bucket), Some(key), Some(ETag::Strong(etag)));
        answer(CompleteMultipartUploadOutput { bucket, key, e_tag, location, ..Default::default() })
    }

    pub(super) async fn abort_multipart_upload(
        &self,
        request: S3Request<AbortMultipartUploadInput>,
    ) -> Answer<AbortMultipartUploadOutput> {
        let AbortMultipartUploadInput { bucket, key, upload_id: id, .. } = request.input;
        let abort = calls::Abort(UploadKey { key: key.clone(), id });
        self.r2.tables.call(&self.table(&bucket)?, &key, abort).await.map_err(errors::of)?;
        answer(Default::default())
    }

    pub(super) async fn list_parts(&self, request: S3Request<ListPartsInput>) -> Answer<ListPartsOutput> {
        let ListPartsInput { bucket, key, upload_id, max_parts, part_number_marker, .. } = request.input;
        let (table, size, after) =
            (self.table(&bucket)?, page_size(max_parts)?, part_number_marker.unwrap_or(0));
        let upload = UploadKey { key: key.clone(), id: upload_id.clone() };
        let listed = async {
            wire::Result::Ok(
                self.r2
                    .tables
                    .call(&table, &key, uploads::ListParts { upload, after, limit: size + 1 })
                    .await??,
            )
        };
        let Uploaded { begun_ms, storage_class, parts } = listed.await.map_err(errors::of)?;
        let is_truncated = Some(size > 0 && parts.len() > size);
        let parts =
            Vec::from_iter(parts.into_iter().take(size).map(|(calls::Part { part, etag }, size)| Part {
                part_number: Some(part as i32),
                e_tag: Some(ETag::Strong(etag)),
                size: Some(size as i64),
                // A part's own time is not kept.
                last_modified: timestamp(begun_ms),
                ..Default::default()
            }));
        answer(ListPartsOutput {
            bucket: Some(bucket),
            key: Some(key),
            upload_id: Some(upload_id),
            storage_class: Some(StorageClass::from_static(class_name(&storage_class))),
            max_parts: Some(size as i32),
            part_number_marker: Some(after),
            next_part_number_marker: parts.last().and_then(|part| part.part_number),
            is_truncated,
            parts: some(parts),
            ..Default::default()
        })
    }

    pub(super) async fn list_multipart_uploads(
        &self,
        S3Request { input, .. }: S3Request<ListMultipartUploadsInput>,
    ) -> Answer<ListMultipartUploadsOutput> {
        let (size, spell) = (page_size(input.max_uploads)?, spelling(input.encoding_type.as_ref())?);
        let [prefix, delimiter, key_marker, id_marker] =
            [input.prefix, input.delimiter, input.key_marker, input.upload_id_marker]
                .map(Option::unwrap_or_default);
        let after = (key_marker.clone(), if id_marker.is_empty() { LAST.into() } else { id_marker.clone() });
        let call = uploads::ListUploads { prefix: prefix.clone(), after, limit: size + 1 };
        let found = self.r2.list_uploads(&self.table(&input.bucket)?, call).await.map_err(errors::of)?;
        let is_truncated = size > 0 && found.len() > size;
        let (mut uploads, mut prefixes, mut next) = (Vec::new(), Vec::new(), None);
        for Unfinished { mut key, id, begun_ms } in found.into_iter().take(size) {
            if let Some(at) = key[prefix.len()..].find(&delimiter).filter(|_| !delimiter.is_empty()) {
                key.truncate(prefix.len() + at + delimiter.len());
                next = Some((spell(format!("{key}{LAST}")), String::new()));
                prefixes.push(CommonPrefix { prefix: Some(spell(key)) });
                continue;
            }
            next = Some((spell(key.clone()), id.clone()));
            let (key, initiated, owner) = (Some(spell(key)), timestamp(begun_ms), Some(self.owner()));
            uploads.push(MultipartUpload {
                key,
                upload_id: Some(id),
                initiated,
                owner,
                ..Default::default()
            });
        }
        prefixes.dedup();
        let (next_key_marker, next_upload_id_marker) = next.filter(|_| is_truncated).unzip();
        answer(ListMultipartUploadsOutput {
            bucket: Some(input.bucket),
            prefix: Some(spell(prefix)),
            delimiter: Some(spell(delimiter)).filter(|it| !it.is_empty()),
            key_marker: Some(spell(key_marker)),
            upload_id_marker: Some(id_marker),
            max_uploads: Some(size as i32),
            is_truncated: Some(is_truncated),
            next_key_marker,
            next_upload_id_marker,
            uploads: some(uploads),
            common_prefixes: some(prefixes),
            encoding_type: input.encoding_type,
            request_charged: None,
        })
    }
}
