//! Bulk gets. A value can be six times as long in JSON, so it is escaped a piece at a time, as the answer is read.

use std::{convert::Infallible, iter, time::Duration};

use axum::{
    body::Body,
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use http::header::CONTENT_TYPE;
use leasehold_native::Failure;
use serde_json::{Value, value::RawValue};

use super::{BulkGet, Found, Kv, VALUE_BYTES, metadata};
use crate::{
    table::{Table, UploadError},
    wire::{self, Error, Result},
};

/// The values of all bulk gets that are under way. Each is held twice for a moment, as its chunks are joined.
pub const BULK_BYTES: u64 = 128 << 20;
const BULK_WAIT: Duration = Duration::from_secs(30);
const PIECE_BYTES: usize = 16 << 10;

type Pieces = Box<dyn Iterator<Item = Bytes> + Send>;

impl Kv {
    /// A JSON object with a member for each key, in the order asked, between the two texts that go `around` it.
    pub(super) async fn bulk_get(
        &self,
        table: &Table,
        request: BulkGet,
        cached: bool,
        around: [&str; 2],
    ) -> Result<Response> {
        let stale = Some(request.check()?).filter(|_| cached);
        let found = try_join_all(request.keys.iter().map(|key| self.get(table, key, stale))).await?;
        let bytes: u64 = found.iter().flat_map(|found| &found.entry).map(|entry| entry.content.size()).sum();
        if bytes > VALUE_BYTES {
            return Err(Error::too_large("Total size of request exceeds the limit of 25MB"));
        }
        let room = tokio::time::timeout(BULK_WAIT, self.bulk_gets.wait(table.tenant, bytes));
        let share = room.await.map_err(|_| Failure::Overloaded)?;
        let values =
            request.keys.iter().zip(found).map(|(key, found)| self.as_json(table, &request, key, found));
        let values: Vec<_> = stream::iter(Vec::from_iter(values)).buffered(16).try_collect().await?;
        let commas = iter::once("").chain(iter::repeat(","));
        let members = iter::zip(request.keys, values)
            .zip(commas)
            .flat_map(|((key, value), comma)| between(format!("{comma}{}:", Value::from(key)), value, ""));
        let pieces = gathered(between(format!("{}{{", around[0]), members, format!("}}{}", around[1])));
        let body = Body::from_stream(stream::iter(pieces.map(Ok::<_, Infallible>)));
        Ok(wire::keeping(share, ([(CONTENT_TYPE, "application/json")], body).into_response()))
    }

    async fn as_json(&self, table: &Table, request: &BulkGet, key: &str, found: Found) -> Result<Pieces> {
        let Some(entry) = found.entry else { return Ok(Box::new(iter::once("null".into()))) };
        let chunks: Vec<_> =
            self.value(table, key, &entry).try_collect().await.map_err(|_| UploadError::Store)?;
        let value = render(request, chunks.concat().into())?;
        if !request.with_metadata {
            return Ok(value);
        }
        let metadata = metadata(&entry.head).map_or("null", RawValue::get);
        Ok(between(r#"{"value":"#, value, format!(r#","metadata":{metadata}}}"#)))
    }
}

/// A value as JSON of the type asked for.
pub(super) fn render(request: &BulkGet, value: Bytes) -> Result<Pieces> {
    if !request.wants_json() {
        return Ok(as_string(value, PIECE_BYTES));
    }
    let not_json = |_| Error::bad("At least one of the requested keys corresponds to a non-json value");
    serde_json::from_slice::<&RawValue>(&value).map_err(not_json)?;
    Ok(Box::new(iter::once(value)))
}

fn between(
    before: impl Into<Bytes>,
    pieces: impl Iterator<Item = Bytes> + Send + 'static,
    after: impl Into<Bytes>,
) -> Pieces {
    Box::new(iter::once(before.into()).chain(pieces).chain([after.into()]))
}

/// Joins short pieces, each of which would be a chunk of its own on the wire, and cuts long ones.
fn gathered(mut pieces: Pieces) -> impl Iterator<Item = Vec<u8>> {
    let mut rest = Bytes::new();
    iter::from_fn(move || {
        let mut joined = Vec::new();
        while joined.len() < PIECE_BYTES {
            if rest.is_empty() {
                let Some(next) = pieces.next() else { break };
                rest = next;
            }
            joined.extend_from_slice(&rest.split_to(rest.len().min(PIECE_BYTES - joined.len())));
        }
        Some(joined).filter(|joined| !joined.is_empty())
    })
}

fn as_string(mut text: Bytes, piece_bytes: usize) -> Pieces {
    let pieces = iter::from_fn(move || {
        let cut = Some(text.len().min(piece_bytes)).filter(|cut| *cut > 0)?;
        // No character has more than three bytes after its first.
        let rest = text[cut..].iter().take(3).take_while(|byte| **byte & 0xc0 == 0x80).count();
        let piece = text.split_to(cut + rest);
        let quoted = Bytes::from(serde_json::to_vec(&String::from_utf8_lossy(&piece)).expect("it is text"));
        Some(quoted.slice(1..quoted.len() - 1))
    });
    between("\"", pieces, "\"")
}

#[cfg(test)]
mod tests {
    use proptest::{prelude::*, sample::select};

    use super::*;

    proptest! {
        #[test]
        fn a_value_reads_the_same_wherever_it_is_cut(
            value in prop::collection::vec(select(&b"a\0\"\xc3\xe2\xf0\x9f\x98\x80\xff"[..]), 0..60),
            piece_bytes in 1..6_usize,
        ) {
            let whole = Value::from(String::from_utf8_lossy(&value)).to_string();
            let pieces = Vec::from_iter(gathered(as_string(value.into(), piece_bytes)));
            prop_assert_eq!(pieces.concat(), whole.as_bytes());
        }
    }
}
