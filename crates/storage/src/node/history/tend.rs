//! Keeps the files of history few, and deletes what has expired or belongs to a deleted namespace.
//!
//! A group is tended by the owner of its first shard, at times that the clock alone sets, so no run of moves puts that off.
//! Two at once do no harm: each deletes a file only after it has saved its own copy of what is still wanted there, and
//! readers ignore copies.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    sync::atomic::Ordering::Relaxed,
};

use futures::{StreamExt, stream};
use leasehold_bucket::BucketUrl;
use leasehold_model::{GroupId, Incarnation, Kind, NamespaceId, Tick};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    History,
    shelf::{FILE_BYTES, File, REQUESTS_AT_ONCE, folder, unless_damaged},
};
use crate::{
    Fault,
    format::Undo,
    times::{HISTORY_DELAY, LONGEST_RETENTION, SORT_EVERY},
};

const DAY_MS: u64 = 86_400_000;
/// A group is tended once in this many sortings if this node has written for it, and otherwise once an hour.
const SORTINGS_IF_WRITTEN: u64 = 5;
const SORTINGS_IF_IDLE: u64 = 30;
/// One call rewrites no more once it has reached this, so that history follows a tenant at about the pace of its packs.
const BYTES_AT_A_TIME: u64 = 8 << 20;
/// Fewer files than this are not worth a merge, until their day is over.
const MIN_INPUTS: usize = 4;
/// Below this, a file's size doesn't matter: a merge costs its requests.
const TINY_BYTES: u64 = 64 << 10;

/// Whose undos each of a group's files has. `None` is a damaged file, which stays until it expires.
type Known = BTreeMap<String, Option<BTreeSet<(Kind, NamespaceId)>>>;

/// What only the map and the catalog know.
pub struct Rounds<'a> {
    /// The owner of the first also sorts for the nodes that have left.
    pub groups: &'a [GroupId],
    /// Every incarnation that has not been settled, with its bucket.
    pub nodes: &'a BTreeMap<Incarnation, BucketUrl>,
    /// It must not be ahead.
    pub now_ms: u64,
    pub is_deleted: &'a (dyn Fn((Kind, NamespaceId)) -> bool + Sync),
}

/// What one incarnation remembers of the history that it tends.
#[derive(Default)]
pub struct Keeper {
    looked_ms: Option<u64>,
    nodes: Vec<Incarnation>,
    known: BTreeMap<GroupId, Known>,
    /// When each group is to be tended, if it is here by then. `None` stands for the sorting, which goes first.
    due: BTreeMap<Option<GroupId>, Tick>,
    damaged: BTreeSet<String>,
}

impl Keeper {
    /// Has a group tended soon, as when it has lost a namespace.
    pub fn hasten(&mut self, group: GroupId, now: Tick) {
        self.due.entry(None).or_insert(now + HISTORY_DELAY);
        self.due.insert(Some(group), now + HISTORY_DELAY);
    }

    /// Does some of what has fallen due. Otherwise it makes no request. Call it every few seconds.
    pub async fn tend(&mut self, history: &History, rounds: Rounds<'_>) {
        let (node, now) = (&history.node, history.node.env.now());
        let forgettable_ms = rounds.now_ms.saturating_sub(LONGEST_RETENTION.as_millis() as u64);
        node.recorder.forgettable_ms.store(forgettable_ms, Relaxed);
        self.plan(history, &rounds);
        let is_here = |group: GroupId| {
            node.grants.read(|grants| group.shards().take(1).all(|first| grants.served_at(first).is_some()))
        };
        let mut room = BYTES_AT_A_TIME;
        for (task, at) in self.due.clone().into_iter().filter(|(_, at)| *at <= now) {
            let outcome = match task {
                None => {
                    self.known.retain(|group, _| is_here(*group));
                    let is_elder = rounds.groups.first().copied().is_some_and(is_here);
                    history.sort_recent(is_elder, &rounds, &mut self.damaged).await
                }
                Some(group) if is_here(group) => {
                    history.tend(group, self.known.entry(group).or_default(), &rounds, &mut room).await
                }
                Some(_) if now - at < SORT_EVERY => continue,
                Some(_) => Ok(()),
            };
            if room == 0 {
                return;
            }
            self.due.remove(&task);
            match outcome {
                Ok(()) if task.is_some() => _ = node.debts.written.lock().remove(&task),
                Ok(()) => {}
                Err(cause) => {
                    tracing::warn!(%cause, "could not tend history");
                    self.due.insert(task, node.env.now() + SORT_EVERY);
                }
            }
        }
    }

    fn plan(&mut self, History { node, .. }: &History, rounds: &Rounds<'_>) {
        let (now, looked_ms) =
            (node.env.now(), self.looked_ms.replace(rounds.now_ms).unwrap_or(rounds.now_ms));
        let has_come = |name: &[u8], sortings: u64| {
            let (period, phase) = (sortings * SORT_EVERY.as_millis() as u64, xxh3_64(name) >> 8);
            (looked_ms + phase) / period != (rounds.now_ms + phase) / period
        };
        if has_come(&node.incarnation.0, 1) {
            self.due.insert(None, now);
        }
        let written = node.debts.written.lock().clone();
        for &group in rounds.groups {
            let sortings =
                if written.contains(&Some(group)) { SORTINGS_IF_WRITTEN } else { SORTINGS_IF_IDLE };
            if has_come(&group.0.to_le_bytes(), sortings) {
                self.due.entry(Some(group)).or_insert(now);
            }
        }
        // Their bucket may be waiting to be removed.
        if mem::replace(&mut self.nodes, rounds.nodes.keys().copied().collect())
            .iter()
            .any(|it| !rounds.nodes.contains_key(it))
        {
            self.due.entry(None).or_insert(now + HISTORY_DELAY);
        }
        let immigrants = mem::take(&mut *node.debts.from_other_buckets.lock());
        immigrants.into_iter().for_each(|group| self.hasten(group, now));
    }
}

impl History {
    /// Deletes those of some files that no moment of the retention needs.
    pub(super) async fn expire(&self, files: &mut Vec<File>, now_ms: u64) -> Result<(), Fault> {
        let from_ms = now_ms.saturating_sub(self.retention.as_millis() as u64);
        self.delete(files.extract_if(.., |file| file.last_ms < from_ms).collect()).await
    }

    /// It stops early if it uses up its `room`.
    async fn tend(
        &self,
        group: GroupId,
        known: &mut Known,
        rounds: &Rounds<'_>,
        room: &mut u64,
    ) -> Result<(), Fault> {
        let mut shelf = self.glance(&folder(group)).await?;
        self.delete_keys(shelf.probes).await?;
        self.expire(&mut shelf.files, rounds.now_ms).await?;
        let mut earlier = mem::take(known);
        known.extend(shelf.files.iter().filter_map(|file| earlier.remove_entry(&file.key)));
        shelf.files.retain(|file| known.get(&file.key) != Some(&None));

        let mut alone = Vec::new();
        for run in runs(shelf.files, rounds.now_ms) {
            match &run[..] {
                [file] if file.bucket.url() == self.node.bucket.url() => alone.extend(run),
                _ => self.rewrite(group, run, known, rounds, room).await?,
            }
        }
        let unread = Vec::from_iter(alone.iter().filter(|file| !known.contains_key(&file.key)).cloned());
        let reads = stream::iter(unread).map(|file| async move { (self.contents(&file).await, file.key) });
        for (contents, key) in reads.buffered(REQUESTS_AT_ONCE).collect::<Vec<_>>().await {
            known.insert(key, unless_damaged(contents)?.map(|it| it.namespaces.into_iter().collect()));
        }
        for file in alone {
            let namespaces = known[&file.key].iter().flatten().copied();
            match namespaces.clone().filter(|it| (rounds.is_deleted)(*it)).count() {
                0 => {}
                all if all == namespaces.count() => self.delete(vec![file]).await?,
                _ => self.rewrite(group, vec![file], known, rounds, room).await?,
            }
        }
        Ok(())
    }

    /// Makes one file of some, in the node's own bucket and without the namespaces that are deleted.
    async fn rewrite(
        &self,
        group: GroupId,
        mut inputs: Vec<File>,
        known: &mut Known,
        rounds: &Rounds<'_>,
        room: &mut u64,
    ) -> Result<(), Fault> {
        if *room == 0 {
            return Ok(());
        }
        let bytes = inputs.iter().map(|file| file.size).sum();
        let (mut undos, damaged) = self.read_all(&mut inputs).await?;
        known.extend(damaged.into_iter().map(|key| (key, None)));
        undos.retain(|undo| !(rounds.is_deleted)(undo.namespace()));
        let namespaces = undos.iter().map(Undo::namespace).collect();
        let merged = self.node.put_undos(&self.node.bucket, Some(group), undos).await;
        known.extend(merged.map(|file| (file.key, Some(namespaces))));
        *room = room.saturating_sub(bytes);
        self.delete(inputs).await
    }
}

/// Cuts files, newest first, into the runs that are to be merged. No run spans midnight, so no undo outlives its time by over a day.
fn runs(files: Vec<File>, now_ms: u64) -> Vec<Vec<File>> {
    let (mut runs, mut rest) = (Vec::new(), &files[..]);
    while let Some(first) = rest.first() {
        let day = first.last_ms / DAY_MS;
        let (is_over, mut sum) = (day < now_ms / DAY_MS, 0);
        let joins = |file: &&File| {
            // Each byte ends up in a file half as large again, so it is rewritten a logarithmic number of times.
            let is_balanced = sum == 0 || is_over || file.size <= sum;
            sum += file.size.max(TINY_BYTES);
            is_balanced && sum <= FILE_BYTES && file.last_ms / DAY_MS == day
        };
        let count = rest.iter().take_while(joins).count();
        let (run, later) =
            rest.split_at(if count >= if is_over { 2 } else { MIN_INPUTS } { count } else { 1 });
        runs.push(run.to_vec());
        rest = later;
    }
    runs
}
