//! `wrangler d1 time-travel`. A database's history is that of its object.

use axum::response::Response;
use http::Uri;
use jiff::Timestamp;
use leasehold_api::service::{note, save_entry};
use leasehold_native::{Failure, Place};
use serde_json::json;

use super::{D1, object_key};
use crate::{
    past::{Question, Refused},
    table::Table,
    wire::{self, Error, Result, envelope},
};

fn time_in(uri: &Uri) -> Result<Option<u64>> {
    let parse = |text: std::borrow::Cow<str>| match text.parse::<Timestamp>() {
        Ok(time) => Ok(time.as_millisecond().max(0).cast_unsigned()),
        Err(_) => Err(Error::bad("The timestamp must be like 2026-07-13T08:46:42.228Z.")),
    };
    wire::param(uri, "timestamp").map(parse).transpose()
}

impl D1 {
    pub(super) async fn bookmark(&self, database: &Table, uri: &Uri) -> Result<Response> {
        Ok(envelope(json!({"bookmark": self.travel(database, Question::Bookmark(time_in(uri)?)).await?})))
    }

    pub(super) async fn restore(&self, database: &Table, uri: &Uri) -> Result<Response> {
        let bookmark = match (wire::param(uri, "bookmark"), time_in(uri)?) {
            (Some(bookmark), None) => bookmark.into_owned(),
            (None, at_ms @ Some(_)) => self.travel(database, Question::Bookmark(at_ms)).await?,
            _ => return Err(Error::bad("Give either a bookmark or a timestamp.")),
        };
        note(&format!("to {bookmark:.64}"));
        save_entry().await?;
        let previous = self.travel(database, Question::Restore(bookmark.clone())).await?;
        note(&format!("from {previous}"));
        let message = format!("The database was restored to bookmark {bookmark}.");
        Ok(envelope(json!({"bookmark": bookmark, "previous_bookmark": previous, "message": message})))
    }

    async fn travel(&self, database: &Table, question: Question) -> Result<String> {
        let place = Place::new(object_key(database.namespace), database.group);
        self.past.bookmark(place, question).await.map_err(|Refused { why, is_lasting }| match is_lasting {
            true => Error::bad(why),
            false => Error { message: why, ..Failure::Unavailable.into() },
        })
    }
}
