//! Carries questions about an object's history to its shard's owner, for D1's Time Travel and for objects' own code.
//!
//! An object that asks may have stayed behind a move, so even its questions are routed. `glue/calls/bookmarks.js` sends them.

use axum::{
    Router,
    body::to_bytes,
    extract::Request,
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use http::StatusCode;
use leasehold_member::Patience;
use leasehold_model::{Format, Kind, ObjectKey};
use leasehold_native::{Failure, NativeNode, Place, Unserved};
use leasehold_objects::Objects;
use leasehold_runtime::Requester;
use leasehold_storage::{HistoryError, PastState, Storage};
use serde::{Deserialize, Serialize};

use crate::{Services, service::Node};

const CALL: &str = "history";
const QUESTION_BYTES: usize = 1024;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Question {
    /// Of a time, or of every commit so far.
    Bookmark(Option<u64>),
    /// Gives a [`PastState`].
    Find(String),
    /// Gives the bookmark that undoes it.
    Restore(String),
    /// The bookmark of the end of a session that has just made a promise.
    SessionEnd,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Refused {
    pub why: String,
    /// Whether the same question would be refused again.
    pub is_lasting: bool,
}

impl From<HistoryError> for Refused {
    fn from(error: HistoryError) -> Self {
        Self { why: error.to_string(), is_lasting: error.is_lasting() }
    }
}

/// What an object's code asks.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Asked {
    AtMs(Option<u64>),
    Restore(String),
}

#[derive(Clone)]
pub(crate) struct Past {
    node: NativeNode,
    objects: Objects,
}

impl Past {
    pub fn of(node: &Node) -> Self {
        Self { node: node.native.clone(), objects: node.objects.clone() }
    }

    pub fn router(self) -> Router {
        self.node
            .clone()
            .as_owner(CALL, move |storage, place, question| self.clone().answer(storage, place, question))
    }

    /// Only a restore changes anything, so the others are asked again if their owner is lost.
    async fn ask(&self, place: Place, question: Question) -> Result<Bytes, Refused> {
        if self.node.member.format() < Format::V0_6 {
            return Err(HistoryError::NotYetKept.into());
        }
        let here = |storage| self.clone().answer(storage, place, question.clone());
        let send = || self.node.on_owner(CALL, Patience::WhileItLives, place, &question, here);
        let mut answer = send().await;
        if matches!(answer, Err(Failure::OutcomeUnknown)) && !matches!(question, Question::Restore(_)) {
            answer = send().await;
        }
        answer.map_err(|failure| match (failure, question) {
            (Failure::OutcomeUnknown, Question::Restore(_)) => HistoryError::OutcomeUnknown,
            (failure, _) => HistoryError::Unavailable(failure.to_string()),
        })?
    }

    pub async fn bookmark(&self, place: Place, question: Question) -> Result<String, Refused> {
        Ok(String::from_utf8_lossy(&self.ask(place, question).await?).into())
    }

    async fn answer(
        self,
        storage: Storage,
        Place { shard, key }: Place,
        question: Question,
    ) -> Result<Result<Bytes, Refused>, Unserved> {
        let (objects, place) = (&self.objects, (shard, key));
        let answer = match question {
            Question::Bookmark(at_ms) => {
                objects.bookmark(&storage, place, at_ms).await.map(|it| it.text(&key).into())
            }
            Question::Find(bookmark) => {
                objects.find(&storage, place, &bookmark).await.map(|it| it.to_bytes())
            }
            Question::Restore(bookmark) => objects.restore(&storage, place, &bookmark).await.map(Bytes::from),
            Question::SessionEnd => objects
                .bookmark(&storage, place, None)
                .await
                .map(|it| it.at_end_of_session().text(&key).into()),
        };
        match answer {
            Err(HistoryError::NotHere) => Err(Unserved::NotHere),
            answer => Ok(answer.map_err(Refused::from)),
        }
    }

    /// Has an object that is running restored before its next session, and ends this one.
    async fn promise(self, place: Place, bookmark: String) -> Result<String, Refused> {
        let past = PastState::from_bytes(&self.ask(place, Question::Find(bookmark)).await?);
        let past = past.ok_or_else(|| HistoryError::Unavailable("its owner's answer was garbled".into()))?;
        // Once there is a promise, the session ends even if its code doesn't wait for the answer.
        let undo = tokio::spawn(async move {
            let promised = self.objects.promise(place.key, &past).await?;
            let undo = self.bookmark(place, Question::SessionEnd).await;
            promised.end_session().await;
            undo.map_err(|_| HistoryError::OutcomeUnknown)
        });
        Ok(undo.await.unwrap_or(Err(HistoryError::OutcomeUnknown))?)
    }
}

async fn read(request: Request) -> Option<(ObjectKey, Asked)> {
    let (namespace, id) = request.uri().path().strip_prefix('/')?.split_once('/')?;
    let key = ObjectKey { kind: Kind::Durable, namespace: namespace.parse().ok()?, id: id.parse().ok()? };
    Some((key, serde_json::from_slice(&to_bytes(request.into_body(), QUESTION_BYTES).await.ok()?).ok()?))
}

impl Services {
    /// Answers an object's question about its own history.
    pub async fn bookmarks(&self, requester: &Requester, request: Request) -> Response {
        let Some((key, asked)) = read(request).await else { return StatusCode::BAD_REQUEST.into_response() };
        let past = Past::of(&self.node);
        let bookmark = async {
            let place = Place { shard: past.objects.shard_if_granted(requester.process, key)?, key };
            match asked {
                Asked::AtMs(at_ms) => past.bookmark(place, Question::Bookmark(at_ms)).await,
                Asked::Restore(bookmark) => past.promise(place, bookmark).await,
            }
        };
        match bookmark.await {
            Ok(bookmark) => bookmark.into_response(),
            Err(Refused { why, is_lasting: true }) => (StatusCode::BAD_REQUEST, why).into_response(),
            Err(Refused { why, .. }) => (StatusCode::SERVICE_UNAVAILABLE, why).into_response(),
        }
    }
}
