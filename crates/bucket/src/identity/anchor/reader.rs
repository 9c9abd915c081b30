//! How a command that only reads comes to believe a bucket. It [watches](super::watch) as a process does, but may not put
//! an anchor. So it takes those that others put meanwhile, which no copy from before the command has.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, stream};
use parking_lot::Mutex;

use super::{Anchor, Anchored};
use crate::{
    BucketError, first_answer,
    identity::{ANCHORS, Anchors, age::READS_AT_ONCE},
    s3::on_one_connection,
    store::measured,
};

/// What is in each file of `anchors/`.
type Files = BTreeMap<String, Anchor>;

impl Anchored {
    fn is_unwatched_by_reader(&self) -> bool {
        self.knowledge.only_reads() && !self.is_irreplaceable && !self.state.lock().is_watched_by_reader
    }

    /// Comes before every request. The error is for a store that is wrong or down.
    pub(super) async fn until_reader_has_watched(&self) -> Result<(), BucketError> {
        if self.is_unwatched_by_reader() {
            let _turn = self.watching.lock().await;
            if self.is_unwatched_by_reader() {
                Box::pin(self.watch_as_reader()).await?;
            }
        }
        Ok(())
    }

    async fn watch_as_reader(&self) -> Result<(), BucketError> {
        let first = first_answer(&self.env, 0, || self.past_blips(|| self.anchor_files())).await?;
        let newest = Mutex::new(first.clone());
        let look = || async {
            on_one_connection(self.look()).await?;
            let earlier = newest.lock().clone();
            let present = self.anchor_files().await?;
            for (_, then) in earlier.iter().filter(|(key, then)| present.get(*key) < Some(then)) {
                if on_one_connection(self.lack_of(Some(*then), false)).await?.is_some() {
                    return Err(self.unsure());
                }
            }
            newest.lock().extend(present);
            Ok(())
        };
        self.keep_looking(look).await?;
        // They are taken only now, since one that was put in a copy would have this command refuse the original.
        let new = newest.into_inner().into_iter().filter(|(key, anchor)| first.get(key) != Some(anchor));
        for anchor in BTreeSet::from_iter(new.map(|(_, anchor)| anchor)) {
            self.knowledge.hear(self.env.now(), Anchors([(self.id, anchor)].into()));
        }
        self.state.lock().is_watched_by_reader = true;
        Ok(())
    }

    /// It does without a file that fails, which may be rotten.
    async fn anchor_files(&self) -> Result<Files, BucketError> {
        let keys = measured("look", self.store.list(ANCHORS)).await?.into_iter().map(|file| file.key);
        let read = |key: String| async move {
            let anchor = Anchor::in_file(&key, &self.read(&key).await.ok()??)?;
            Some((key, anchor))
        };
        let reads = Vec::from_iter(keys.filter(|key| Anchor::is_key(key)).map(read));
        let found = stream::iter(reads).buffer_unordered(READS_AT_ONCE);
        Ok(found.collect::<Vec<_>>().await.into_iter().flatten().collect())
    }
}
