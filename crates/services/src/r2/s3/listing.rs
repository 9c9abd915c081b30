//! Lists objects, in both of S3's ways.

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use s3s::{S3Request, S3Result, dto::*, s3_error};

use super::{Answer, Visit, answer, errors, objects::class_name, timestamp};
use crate::r2::{KEYS_AT_ONCE, ListOptions, Listing};

const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'/').remove(b'-').remove(b'_').remove(b'.').remove(b'~');

/// How names are written. XML can't carry every key, so a client may ask for them as in a URL.
pub(super) fn spelling(encoding: Option<&EncodingType>) -> S3Result<fn(String) -> String> {
    match encoding.map(EncodingType::as_str) {
        None => Ok(|name| name),
        Some(EncodingType::URL) => Ok(|name| utf8_percent_encode(&name, ESCAPED).to_string()),
        Some(_) => Err(s3_error!(InvalidArgument, "The only encoding type is url.")),
    }
}

/// How many items a page has at most.
pub(super) fn page_size(asked: Option<i32>) -> S3Result<usize> {
    let asked = asked.map_or(Ok(KEYS_AT_ONCE), usize::try_from);
    Ok(asked.map_err(|_| s3_error!(InvalidArgument, "A page's size can't be negative."))?.min(KEYS_AT_ONCE))
}

pub(super) fn some<T>(items: Vec<T>) -> Option<Vec<T>> {
    Some(items).filter(|items| !items.is_empty())
}

impl Visit {
    async fn list(&self, bucket: &str, size: usize, options: ListOptions) -> S3Result<Listing> {
        let table = self.table(bucket)?;
        if size == 0 {
            return Ok(Listing { items: Vec::new(), truncated: false });
        }
        self.r2.list(&table, ListOptions { limit: Some(size as u32), ..options }).await.map_err(errors::of)
    }

    fn describe(
        &self,
        listing: Listing,
        spell: fn(String) -> String,
        with_owner: bool,
    ) -> (Option<Vec<Object>>, Option<Vec<CommonPrefix>>) {
        let (mut objects, mut prefixes) = (Vec::new(), Vec::new());
        for (name, head) in listing.items {
            let Some(head) = head else {
                prefixes.push(CommonPrefix { prefix: Some(spell(name)) });
                continue;
            };
            objects.push(Object {
                key: Some(spell(name)),
                size: Some(head.size as i64),
                e_tag: Some(ETag::Strong(head.etag)),
                last_modified: timestamp(head.uploaded),
                storage_class: Some(ObjectStorageClass::from_static(class_name(
                    &head.metadata.storage_class,
                ))),
                owner: with_owner.then(|| self.owner()),
                ..Default::default()
            });
        }
        (some(objects), some(prefixes))
    }

    pub(super) async fn list_objects(
        &self,
        request: S3Request<ListObjectsInput>,
    ) -> Answer<ListObjectsOutput> {
        let ListObjectsInput { bucket, prefix, delimiter, marker, max_keys, encoding_type, .. } =
            request.input;
        let [prefix, delimiter, marker] = [prefix, delimiter, marker].map(Option::unwrap_or_default);
        let (size, spell) = (page_size(max_keys)?, spelling(encoding_type.as_ref())?);
        let options = ListOptions {
            prefix: prefix.clone(),
            delimiter: delimiter.clone(),
            start_after: marker.clone(),
            ..Default::default()
        };
        let listing = self.list(&bucket, size, options).await?;
        let next_marker =
            listing.items.last().filter(|_| listing.truncated).map(|(name, _)| spell(name.clone()));
        let (contents, common_prefixes) = self.describe(listing, spell, true);
        answer(ListObjectsOutput {
            name: Some(bucket),
            prefix: Some(spell(prefix)),
            delimiter: Some(spell(delimiter)).filter(|it| !it.is_empty()),
            marker: Some(spell(marker)),
            max_keys: Some(size as i32),
            is_truncated: Some(next_marker.is_some()),
            next_marker,
            contents,
            common_prefixes,
            encoding_type,
            request_charged: None,
        })
    }

    pub(super) async fn list_objects_v2(
        &self,
        request: S3Request<ListObjectsV2Input>,
    ) -> Answer<ListObjectsV2Output> {
        let input = request.input;
        let [prefix, delimiter] = [input.prefix, input.delimiter].map(Option::unwrap_or_default);
        let (size, spell) = (page_size(input.max_keys)?, spelling(input.encoding_type.as_ref())?);
        let options = ListOptions {
            limit: None,
            prefix: prefix.clone(),
            delimiter: delimiter.clone(),
            cursor: input.continuation_token.clone().unwrap_or_default(),
            start_after: input.start_after.clone().unwrap_or_default(),
        };
        let listing = self.list(&input.bucket, size, options).await?;
        let (next_continuation_token, count) = (listing.cursor(), listing.items.len());
        let (contents, common_prefixes) = self.describe(listing, spell, input.fetch_owner == Some(true));
        answer(ListObjectsV2Output {
            name: Some(input.bucket),
            prefix: Some(spell(prefix)),
            delimiter: Some(spell(delimiter)).filter(|it| !it.is_empty()),
            start_after: input.start_after.map(spell),
            max_keys: Some(size as i32),
            key_count: Some(count as i32),
            is_truncated: Some(next_continuation_token.is_some()),
            continuation_token: input.continuation_token,
            next_continuation_token,
            contents,
            common_prefixes,
            encoding_type: input.encoding_type,
            request_charged: None,
        })
    }
}
