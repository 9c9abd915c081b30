//! Sorts recent files by group, so that a fold costs one put however many tenants it has.
//!
//! Each node sorts its own, and one node those of nodes that have left. Two at once only make copies.

use std::collections::BTreeSet;

use futures::{StreamExt, stream};

use super::{
    History, Rounds,
    shelf::{FILE_BYTES, File, RECENT, REQUESTS_AT_ONCE, by_group},
};
use crate::Fault;

impl History {
    pub(super) async fn sort_recent(
        &self,
        is_elder: bool,
        rounds: &Rounds<'_>,
        damaged: &mut BTreeSet<String>,
    ) -> Result<(), Fault> {
        let (own, written) = (self.node.incarnation, &self.node.debts.written);
        let has_written = written.lock().remove(&None);
        let sort = async {
            let mut files = match (is_elder, has_written) {
                (true, _) => self.glance(RECENT).await?.files,
                (_, true) => {
                    Self { other_buckets: Vec::new(), ..self.clone() }
                        .glance(&format!("{RECENT}{own}/"))
                        .await?
                        .files
                }
                _ => Vec::new(),
            };
            files.retain(|file| file.writer().is_some_and(|it| it == own || !rounds.nodes.contains_key(&it)));
            files.sort_by_key(|file| file.bucket.url().clone());
            self.sort(files, rounds, damaged).await
        };
        sort.await.inspect_err(|_| _ = written.lock().insert(None))
    }

    /// Undos stay in their bucket, unless no node uses that. A `damaged` file stays as it is until it expires.
    async fn sort(
        &self,
        mut files: Vec<File>,
        rounds: &Rounds<'_>,
        damaged: &mut BTreeSet<String>,
    ) -> Result<(), Fault> {
        self.expire(&mut files, rounds.now_ms).await?;
        files.retain(|file| !damaged.contains(&file.key));
        while let Some(last) = files.last() {
            let (bucket, mut bytes) = (&last.bucket.clone(), 0);
            let fits = |file: &&File| {
                let has_room = bytes < FILE_BYTES;
                bytes += file.size;
                has_room && file.bucket.url() == bucket.url()
            };
            let mut batch = files.split_off(files.len() - files.iter().rev().take_while(fits).count());
            let (undos, unread) = self.read_all(&mut batch).await?;
            damaged.extend(unread);
            let is_used = rounds.nodes.values().any(|url| url == bucket.url());
            let bucket = if is_used { bucket } else { &self.node.bucket };
            let groups = by_group(undos.into_iter().filter(|undo| !(rounds.is_deleted)(undo.namespace())));
            let put =
                |(group, undos)| async move { drop(self.node.put_undos(bucket, Some(group), undos).await) };
            stream::iter(groups).for_each_concurrent(REQUESTS_AT_ONCE / 4, put).await;
            self.delete(batch).await?;
        }
        Ok(())
    }
}
