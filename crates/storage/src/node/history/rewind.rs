//! Gives bookmarks, finds the states that they name, and commits those.
//!
//! A rewind is its objects' one holder, and its commits pass the log, the fence and the gate like any others.

use std::{collections::BTreeMap, path::Path, pin::pin, sync::Arc};

use futures::{
    FutureExt, StreamExt,
    future::{select, select_all, try_join_all},
    stream::FuturesUnordered,
};
use leasehold_model::{Kind, NamespaceId, ObjectId, ObjectKey, ShardId};

use super::{Bookmark, History, HistoryError, Result, bookmark::Moment, draft::Draft};
use crate::{
    OpenObject,
    format::{Checksum, Head, PastState, Place},
    node::{Gate, grants::Hold},
    packs::Chain,
    restore::unwritable,
    times::{BETWEEN_READINGS, NOT_YET_FUTURE},
};

/// Files are merged while they are read.
const ATTEMPTS: usize = 4;

impl History {
    /// A bookmark that has every commit so far. It may have some from before this returns.
    pub async fn current(&self, place: Place) -> Result<Bookmark> {
        self.answer(async { Ok(self.bookmark_of(place, &self.boundary(&[place]).await?[0])) }).await
    }

    fn bookmark_of(&self, (_, key): Place, head: &Head) -> Bookmark {
        Bookmark { at_ms: self.node.env.wall_ms(), moment: Moment::State(head.digest(&key)) }
    }

    /// The bookmark of a time that is within the retention, and not before `created_ms`.
    pub async fn at(&self, at_ms: u64, created_ms: u64) -> Result<Bookmark> {
        let now_ms = self.node.env.wall_ms();
        if at_ms > now_ms + NOT_YET_FUTURE.as_millis() as u64 {
            return Err(HistoryError::InFuture(now_ms));
        }
        let (at_ms, from_ms) = (at_ms.min(now_ms), self.earliest_ms().await?.max(created_ms));
        (at_ms >= from_ms)
            .then_some(Bookmark { at_ms, moment: Moment::Time })
            .ok_or(HistoryError::TooEarly(from_ms))
    }

    /// The objects of a namespace, in one shard, that have been written since a bookmark's time. Their own heads say so,
    /// so no lost file of history can hide one.
    pub async fn changed(
        &self,
        shard: ShardId,
        (kind, namespace): (Kind, NamespaceId),
        since: Bookmark,
    ) -> Result<Vec<Place>> {
        let any = (shard, ObjectKey { kind, namespace, id: ObjectId([0; 32]) });
        self.answer(async {
            self.admit(since).await?;
            let epoch = self.catch_up(any).await?;
            let losses = self.node.holdings.read().manifest.losses.clone();
            if let Some(loss) = losses.iter().find(|loss| loss.shard == shard) {
                return Err(HistoryError::Damaged(loss.cause.to_string()));
            }
            let mut places = Vec::new();
            let visit = |place @ (_, key): Place, chain: Option<Chain>| {
                // One whose head can't be read gives its error when it is looked for.
                let is_changed = chain.is_none_or(|chain| chain.head().stamp.ms() >= since.at_ms);
                places
                    .extend((is_changed && (key.kind, key.namespace) == (kind, namespace)).then_some(place));
            };
            self.node.visit_objects(move |other| other == shard, visit).await?;
            self.require_served(shard, epoch).map(|()| places)
        })
        .await
    }

    /// What a bookmark names for each of some objects of one shard. It disturbs none of them.
    pub async fn find(&self, places: &[Place], bookmark: Bookmark) -> Result<Vec<PastState>> {
        self.answer(async {
            self.admit(bookmark).await?;
            let heads = &self.boundary(places).await?;
            self.until_dug(places).await;
            let retrace = |is_last| async move {
                let mut retraces = self.retraces(places, heads, |_| bookmark);
                self.retrace(&mut retraces, is_last, None).await?;
                let past = |(place, present): (&Place, &Head)| PastState {
                    head: retraces[place].head.clone(),
                    present: present.clone(),
                };
                Ok(places.iter().zip(heads).map(past).collect())
            };
            self.repeating(retrace).await
        })
        .await
    }

    /// Takes objects of one shard from their holders, and commits the states that were found for them. Each changes
    /// atomically. It uses the folder `dir` for a copy of them, and gives a bookmark of each as it was.
    pub async fn rewind(&self, objects: &[(Place, PastState)], dir: &Path) -> Result<Vec<Bookmark>> {
        let before = self.replace(objects, None, dir).await?;
        Ok(objects.iter().zip(&before).map(|((place, _), head)| self.bookmark_of(*place, head)).collect())
    }

    /// Carries out the promise of an object that its holder has let go of, unless it has been written since.
    /// After an error the promise stands, so the state that the object wanted to be rid of is never served again.
    pub async fn keep_promise(&self, object: Arc<OpenObject>, dir: &Path) -> Result<()> {
        let (place, (head, _)) = ((object.shard(), object.key()), object.shape());
        let promised = object.promise().and_then(|bytes| PastState::from_bytes(&bytes));
        let promised = promised.ok_or_else(|| HistoryError::Damaged("its promise is unreadable".into()))?;
        drop(object);
        self.replace(&[(place, promised)], Some(head.checksum), dir).await.map(drop)
    }

    async fn replace(
        &self,
        objects: &[(Place, PastState)],
        only_from: Option<Checksum>,
        dir: &Path,
    ) -> Result<Vec<Head>> {
        let (node, places) = (&self.node, &Vec::from_iter(objects.iter().map(|(place, _)| *place)));
        let holds = self.take(places).await?;
        let wanted_back = holds.iter().map(|hold| Box::pin(hold.grant.wanted_back()));
        let work = async {
            let chains = try_join_all(places.iter().map(|place| node.chain_to_open(*place))).await?;
            let heads = Vec::from_iter(chains.iter().map(|chain| chain.head().clone()));
            if only_from.is_some_and(|checksum| heads[0].checksum != checksum) {
                return Ok(heads);
            }
            // Whoever is told of the state that this replaces must be able to come back to it.
            if self.require_kept().is_ok() {
                self.boundary(places).await?;
                self.until_dug(places).await;
            }
            let (holds, chains, present) = (&holds, &chains, &heads);
            let draw = |is_last| async move {
                let folder = tempfile::tempdir_in(dir).map_err(unwritable)?;
                let opened =
                    holds.iter().zip(chains).map(|(hold, chain)| OpenObject::sharing(hold.clone(), chain));
                let opened = opened.collect::<std::result::Result<Vec<_>, _>>()?;
                let copies = opened
                    .iter()
                    .map(|it| it.restore(Draft::new(folder.path().join(it.key().id.to_string()))));
                let mut drafts = BTreeMap::from_iter(places.iter().copied().zip(try_join_all(copies).await?));
                let mut retraces =
                    self.retraces(places, present, |at| self.bookmark_of(places[at], &objects[at].1.head));
                self.retrace(&mut retraces, is_last, Some(&mut drafts)).await?;
                Ok((folder, opened, drafts))
            };
            let (_folder, opened, mut drafts) = self.repeating(draw).await?;
            for (object, (place, past)) in opened.iter().zip(objects) {
                drafts
                    .remove(place)
                    .expect("each has a draft")
                    .commit(node, object, past.head.clone())
                    .await?;
            }
            Ok(heads)
        };
        let outcome = tokio::select! {
            biased;
            outcome = node.unless_deposed(work) => outcome.unwrap_or(Err(HistoryError::NotHere)),
            _ = select_all(wanted_back) => Err(HistoryError::NotHere),
        };
        let has_committed = holds.iter().any(|hold| hold.grant.last_commit().is_some());
        let gates =
            holds.iter().map(|hold| Gate { node: node.clone(), grant: Some(hold.grant.clone()) }.pass());
        match try_join_all(gates).await {
            Ok(_) => {
                self.hold_until_folded(holds);
                outcome
            }
            Err(_) if has_committed => Err(HistoryError::OutcomeUnknown),
            Err(_) => Err(HistoryError::NotHere),
        }
    }

    /// A restore's undo is dug, and so takes in its object's later commits of the same fold. If there were any, a time just
    /// after the restore would lead to the state before it. Whoever wants an object back gets it at once.
    fn hold_until_folded(&self, mut holds: Vec<Arc<Hold>>) {
        holds.retain(|hold| hold.grant.last_commit().is_some() && self.node.recorder.is_on());
        let Some(place) = holds.first().map(|hold| hold.grant.place) else { return };
        let history = self.clone();
        let folded = async move {
            if history.catch_up(place).await.is_ok() {
                history.fold().await;
            }
        };
        let folded = folded.boxed().shared();
        for hold in holds {
            let folded = folded.clone();
            self.node.spawn(async move {
                select(pin!(hold.grant.wanted_back()), folded).await;
                drop(hold);
            });
        }
    }

    /// A move, or another who takes several, may want the first back while the last is waited for.
    async fn take(&self, places: &[Place]) -> Result<Vec<Arc<Hold>>> {
        let mut taking =
            FuturesUnordered::from_iter(places.iter().map(|place| Hold::take(&self.node, *place, true)));
        let (mut holds, mut wanted_back) = (BTreeMap::new(), FuturesUnordered::new());
        loop {
            let hold = tokio::select! {
                biased;
                Some(()) = wanted_back.next() => return Err(HistoryError::NotHere),
                hold = taking.next() => hold,
            };
            let Some(hold) = hold.transpose()? else { break };
            let grant = hold.grant.clone();
            holds.insert(grant.place, Arc::new(hold));
            wanted_back.push(async move { grant.wanted_back().await });
        }
        Ok(places.iter().map(|place| holds[place].clone()).collect())
    }

    /// What a node says of its objects is output, so it passes the gate.
    async fn answer<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let outcome = self.node.unless_deposed(Box::pin(work)).await?;
        Gate { node: self.node.clone(), grant: None }.pass().await?;
        outcome
    }

    /// Tells each attempt whether it is the last.
    async fn repeating<T, F: Future<Output = Result<T>>>(&self, attempt: impl Fn(bool) -> F) -> Result<T> {
        for _ in 1..ATTEMPTS {
            match Box::pin(attempt(false)).await {
                Err(HistoryError::Unavailable(_) | HistoryError::Gap(_)) => {
                    self.node.env.sleep(BETWEEN_READINGS).await
                }
                outcome => return outcome,
            }
        }
        Box::pin(attempt(true)).await
    }

    pub(super) fn require_kept(&self) -> Result<()> {
        let refusal = if self.retention.is_zero() { HistoryError::NotKept } else { HistoryError::NotYetKept };
        self.node.recorder.is_on().then_some(()).ok_or(refusal)
    }

    fn kept_from_ms(&self) -> u64 {
        self.node.env.wall_ms().saturating_sub(self.retention.as_millis() as u64)
    }

    /// The first time that can be gone back to.
    pub async fn earliest_ms(&self) -> Result<u64> {
        self.require_kept()?;
        Ok(self.node.history_since_ms().await?.max(self.kept_from_ms()))
    }

    /// A state is known by its digest, so only its age can stand in its way.
    async fn admit(&self, Bookmark { at_ms, moment }: Bookmark) -> Result<()> {
        self.require_kept()?;
        let from_ms = if moment == Moment::Time { self.earliest_ms().await? } else { self.kept_from_ms() };
        (at_ms >= from_ms).then_some(()).ok_or(HistoryError::TooEarly(from_ms))
    }
}
