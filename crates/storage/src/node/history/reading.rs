//! Reads a group's files for some objects at once, and applies their undos, with few of those in memory.

use std::{collections::BTreeMap, pin::pin};

use bytes::Bytes;
use futures::{StreamExt, stream};

use super::{
    Bookmark, History, HistoryError, Result,
    boundary::span,
    draft::Draft,
    retrace::{Found, Retrace},
    shelf::File,
};
use crate::{
    Fault,
    format::{Checksum, Head, Patch, Place, Undo},
    restore::unwritable,
};

const FILES_AHEAD: usize = 8;
/// A longer patch is not kept while it waits for its turn, but read again.
const WAITING_BYTES: usize = 16 << 10;
const APPLIED_AT_ONCE_BYTES: u64 = 8 << 20;

impl History {
    pub(super) fn retraces(
        &self,
        places: &[Place],
        heads: &[Head],
        goal: impl Fn(usize) -> Bookmark,
    ) -> BTreeMap<Place, Retrace> {
        let begin = |at: usize| (places[at], Retrace::new(places[at].1, goal(at), heads[at].clone()));
        (0..places.len()).map(begin).collect()
    }

    /// Brings each to its goal, and its draft with it. Unless it `is_last`, a gap may only be a listing's.
    pub(super) async fn retrace(
        &self,
        retraces: &mut BTreeMap<Place, Retrace>,
        is_last: bool,
        mut drafts: Option<&mut BTreeMap<Place, Draft>>,
    ) -> Result<()> {
        let (first, last) = span(&Vec::from_iter(retraces.keys().copied())).ok_or(HistoryError::NotHere)?;
        let are_done = |retraces: &BTreeMap<Place, Retrace>| retraces.values().all(|it| it.is_done);
        if are_done(retraces) {
            return Ok(());
        }
        let shelf = self.list(first.0.group(), is_last).await?;
        let (files, mut damage) = (&shelf.files, None);
        let read = |number: usize| self.undos(&files[number], first, last);
        let mut read = pin!(stream::iter(0..files.len()).map(read).buffered(FILES_AHEAD));
        for unread in 0.. {
            for (place, retrace) in retraces.iter_mut() {
                let taken = retrace.advance(files.get(unread).map(|file| file.last_ms));
                if taken.is_err() {
                    self.require_whole(&shelf).await?;
                }
                let taken = taken.map_err(|gap| damage.take().unwrap_or(gap))?;
                if let Some(drafts) = drafts.as_deref_mut().filter(|_| !taken.is_empty()) {
                    let draft = drafts.remove(place).expect("each has a draft");
                    drafts.insert(*place, self.apply(draft, taken, files).await?);
                }
            }
            if are_done(retraces) {
                break;
            }
            // A damaged file matters only if these objects need it.
            let undos = match read.next().await.expect("after the last file each is done or has failed") {
                Err(fault @ Fault::Damaged(_)) => {
                    damage = Some(HistoryError::from(fault));
                    continue;
                }
                undos => undos?,
            };
            for undo in undos {
                let Some(retrace) = retraces.get_mut(&undo.place) else { continue };
                // A copy, so that its block can go.
                let is_kept = drafts.is_some() && undo.patch.len() <= WAITING_BYTES;
                let patch = if is_kept { Bytes::copy_from_slice(&undo.patch) } else { Bytes::new() };
                retrace.add((Undo { patch, ..undo }, unread));
            }
        }
        Ok(())
    }

    async fn apply(&self, mut draft: Draft, taken: Vec<Found>, files: &[File]) -> Result<Draft> {
        let (mut taken, mut reread) = (taken.into_iter(), (usize::MAX, Vec::<Undo>::new()));
        while taken.len() > 0 {
            let (mut undos, mut bytes) = (Vec::new(), 0);
            while bytes < APPLIED_AT_ONCE_BYTES
                && let Some((mut undo, number)) = taken.next()
            {
                if undo.patch.is_empty() {
                    if reread.0 != number {
                        reread = (number, self.undos(&files[number], undo.place, undo.place).await?);
                    }
                    let at = reread.1.binary_search_by_key(&undo.position(), Undo::position);
                    undo = reread.1
                        [at.map_err(|_| Fault::damaged(&files[number].key, "it is out of order"))?]
                    .clone();
                }
                bytes += undo.size();
                undos.push(undo);
            }
            let paint = move || {
                let emptied = undos.iter().rposition(|undo| undo.before.checksum == Checksum::NOTHING);
                let patches = undos[emptied.map_or(0, |at| at + 1)..].iter().map(Undo::decode);
                let patches = patches.collect::<std::result::Result<Vec<_>, _>>();
                let patch = Patch::composed(patches.map_err(|cause| Fault::damaged("an undo", cause))?);
                emptied
                    .map_or(Ok(()), |_| draft.clear())
                    .and_then(|()| draft.apply(&patch))
                    .map_err(unwritable)?;
                Ok::<_, Fault>(draft)
            };
            draft = self.node.env.offload(paint).await?;
        }
        Ok(draft)
    }
}
