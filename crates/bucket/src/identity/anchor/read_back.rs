//! Shows that the right store has what was put.
//!
//! Looks alone don't, since a wrong store can come after one, take the put, and go before the next. So the file is read
//! back after the look. A wrong store that took the put, and not the look, would have to come a second time for that.

use std::ops::Range;

use bytes::Bytes;
use leasehold_model::flaw;

use super::{Anchored, Heard};
use crate::{BucketError, first_answer, s3::on_one_connection, store::measured};

/// It covers a slot's header, which has the checksum of the rest.
const SAMPLE_BYTES: usize = 1024;

/// As much of a file as is read to see that it is there.
#[derive(Clone)]
pub(super) struct Sample {
    key: String,
    range: Option<Range<u64>>,
    bytes: Bytes,
}

impl Sample {
    pub fn of(key: &str, range: Option<Range<u64>>, content: &Bytes) -> Self {
        let start = range.as_ref().map_or(0, |range| range.start);
        let range =
            if content.len() > SAMPLE_BYTES { Some(start..start + SAMPLE_BYTES as u64) } else { range };
        Self { key: key.into(), range, bytes: content.slice(..content.len().min(SAMPLE_BYTES)) }
    }
}

impl Anchored {
    /// It must follow a look that has passed.
    pub(super) async fn reads_back(&self, sample: &Sample) -> Result<bool, BucketError> {
        if self.is_irreplaceable || flaw("no-read-back") {
            return Ok(true);
        }
        let found = Box::pin(self.promptly(|| self.read_part(&sample.key, sample.range.clone()))).await?;
        Ok(found.as_ref() == Some(&sample.bytes))
    }

    /// Sees whether the right store has what was put or read, which spares sending it all again.
    pub(super) async fn find(&self, sample: &Sample) -> Result<(), BucketError> {
        Box::pin(self.past_blips(|| on_one_connection(self.look()))).await?;
        let read = || self.surely(measured("look", self.store.get(&sample.key, sample.range.clone())));
        match Box::pin(first_answer(&self.env, 0, || self.past_blips(read))).await {
            Ok(bytes) if bytes == sample.bytes => Ok(()),
            Err(outage @ BucketError::Unavailable(_)) => Err(outage),
            _ => Err(self.unsure()),
        }
    }

    pub(super) async fn write(
        &self,
        key: &str,
        content: &Bytes,
        request: impl Future<Output = Result<(), BucketError>>,
    ) -> Result<(), BucketError> {
        let sample = Sample::of(key, None, content);
        match on_one_connection(self.between_looks(request, Some(&sample))).await? {
            Heard { answer, is_sure: true } => answer,
            Heard { answer: Ok(()), .. } => self.find(&sample).await,
            Heard { .. } => Err(self.unsure()),
        }
    }
}
