//! Takes objects back to earlier moments, for their own code, for D1 and for an operator.
//!
//! An object that asks for that is given a *promise*, which is saved in its state, and is then handed over. Whoever finds the
//! promise, this node or an heir, keeps it before the object runs again.

use std::{sync::Arc, time::Duration};

use leasehold_model::{ObjectKey, ShardId, Share, TenantId, pause_point};
use leasehold_runtime::ProcessId;
use leasehold_storage::{Bookmark, History, HistoryError, OpenObject, PastState, Storage};

use crate::{Objects, Refusal, grant::Grant, objects::ObjectsNode};

/// Each may hold 128 MiB of undos, and a copy of its object on the disk. Others wait.
pub const SEARCHES_AT_ONCE: u64 = 8;
/// Small objects are restored this many at a time, and wait for each other.
const OBJECTS_AT_ONCE: usize = 128;
/// A larger one is restored alone.
const SMALL_BYTES: u64 = 256 << 10;
/// A large commit's pieces come about this often.
const COMMIT_PAUSE: Duration = Duration::from_millis(10);
const REMEDY: &str =
    "put back the files of its history, or replace it with `leasehold import --replace` or `revert`";

type Place = (ShardId, ObjectKey);
type Result<T> = std::result::Result<T, HistoryError>;

/// An object that will be restored before its next session.
pub struct Promised(Arc<Grant>);

impl Promised {
    /// Returns once no new call reaches this session.
    pub async fn end_session(self) {
        self.0.counted_files().iter().for_each(|(_, object)| object.ask_back());
        self.0.stops_serving().await;
    }
}

impl Objects {
    fn history(&self, storage: &Storage) -> History {
        self.node.member.history(storage)
    }

    async fn moment(&self, storage: &Storage, (_, key): Place, at_ms: u64) -> Result<Bookmark> {
        let created_ms = self.node.member.catalog().namespace(key.namespace).map_or(0, |it| it.created_ms);
        self.history(storage).at(at_ms, created_ms).await
    }

    /// The bookmark of a time, or of every commit so far.
    pub async fn bookmark(&self, storage: &Storage, place: Place, at_ms: Option<u64>) -> Result<Bookmark> {
        match at_ms {
            Some(at_ms) => self.moment(storage, place, at_ms).await,
            None => self.history(storage).current(place).await,
        }
    }

    /// For a tenant, which can't grow past its quota this way either.
    pub async fn find(&self, storage: &Storage, place: Place, bookmark: &str) -> Result<PastState> {
        let _turn = self.node.turn_to_search(place.1).await;
        let past =
            self.history(storage).find(&[place], Bookmark::parse(bookmark, &place.1)?).await?.remove(0);
        let catalog = self.node.member.catalog();
        let tenant = catalog.namespace(place.1.namespace).and_then(|it| catalog.tenant(it.tenant));
        if past.is_larger() && tenant.is_some_and(|it| it.is_over_quota) {
            Err(HistoryError::OverQuota)
        } else {
            Ok(past)
        }
    }

    /// Restores an object now, and gives the bookmark that undoes that.
    pub async fn restore(&self, storage: &Storage, place: Place, bookmark: &str) -> Result<String> {
        let past = self.find(storage, place, bookmark).await?;
        let _turn = self.node.turn_to_search(place.1).await;
        let before = self.history(storage).rewind(&[(place, past)], &self.node.hosts.dir).await?;
        tracing::info!(object = %place.1, bookmark, "restored");
        Ok(before[0].text(&place.1))
    }

    /// Finds the objects that have changed since a time, and with `is_real` takes them back to it. They are `one`, or
    /// `with_others` all of its namespace and shard. It gives their number.
    pub async fn revert(
        &self,
        storage: &Storage,
        one: Place,
        with_others: bool,
        at_ms: u64,
        is_real: bool,
    ) -> Result<usize> {
        let (history, bookmark) = (self.history(storage), self.moment(storage, one, at_ms).await?);
        let places = match with_others {
            true => history.changed(one.0, (one.1.kind, one.1.namespace), bookmark).await?,
            false => vec![one],
        };
        let (_turn, mut count) = (self.node.turn_to_search(one.1).await, 0);
        for places in places.chunks(OBJECTS_AT_ONCE) {
            let found = places.iter().copied().zip(history.find(places, bookmark).await?);
            let changed = found.filter(|(_, past)| past.is_changed());
            let (small, large): (Vec<_>, Vec<_>) = changed.partition(|(_, past)| past.size() <= SMALL_BYTES);
            count += small.len() + large.len();
            for objects in small.chunks(OBJECTS_AT_ONCE).chain(large.chunks(1)).filter(|_| is_real) {
                history.rewind(objects, &self.node.hosts.dir).await?;
            }
        }
        Ok(count)
    }

    /// A process may ask only about the objects that it has been granted.
    pub fn shard_if_granted(&self, process: ProcessId, key: ObjectKey) -> Result<ShardId> {
        let hosts = self.node.hosts.all();
        let host = hosts.iter().find(|host| host.started().is_some_and(|it| it.id() == process));
        let shard = self.node.grants.lock().get(&key).map(|grant| grant.shard);
        shard
            .filter(|_| host.is_some_and(|it| it.intake().worked(&key).is_some()))
            .ok_or(HistoryError::NotHere)
    }

    /// Commits a promise for an object that is running.
    pub async fn promise(&self, key: ObjectKey, past: &PastState) -> Result<Promised> {
        let grant = self.node.grants.lock().get(&key).cloned().ok_or(HistoryError::NotHere)?;
        let (_, object) = grant.counted_files().ok_or(HistoryError::NotHere)?;
        while !object.commit_promise(past).map_err(|_| HistoryError::NotHere)? {
            if tokio::time::timeout(COMMIT_PAUSE, object.wanted_back()).await.is_ok() {
                return Err(HistoryError::NotHere);
            }
        }
        // A straggler's commit must reach its heir before that is asked for a bookmark.
        object.gate().pass().await.map_err(|_| HistoryError::OutcomeUnknown)?;
        Ok(Promised(grant))
    }
}

impl ObjectsNode {
    async fn turn_to_search(&self, key: ObjectKey) -> Share {
        let tenant =
            self.member.catalog().namespace(key.namespace).map_or(TenantId::OPERATORS, |it| it.tenant);
        self.searches.wait(tenant, 1).await
    }

    /// For an object that has left its process. After a failure the promise stands, and the next call or wake-up finds it.
    pub async fn keep_promise(&self, object: Arc<OpenObject>) -> std::result::Result<(), Refusal> {
        pause_point("keeping-promise").await;
        let (key, storage) = (object.key(), self.member.storage().borrow().clone().ok_or(Refusal::NotHere)?);
        match self.member.history(&storage).keep_promise(object, &self.hosts.dir).await {
            Ok(()) | Err(HistoryError::NotHere | HistoryError::OutcomeUnknown) => Ok(()),
            Err(cause) if cause.is_lasting() => {
                tracing::error!(object = %key, %cause, "an object can't be restored to the bookmark that it chose, so it is not served; {REMEDY}");
                Err(Refusal::Corrupt(format!(
                    "Durable Object {key} can't be restored to the bookmark that it chose. {cause}"
                )))
            }
            Err(error) => Err(Refusal::Unavailable(format!("it is being restored to a bookmark: {error}"))),
        }
    }
}
