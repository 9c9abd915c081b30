//! Reads an undo from the packs: the pages that a commit dropped without showing them, or all that a fold changed.

use std::{collections::BTreeMap, ops::Range};

use futures::future::try_join_all;
use tokio::sync::mpsc;

use super::reversal::pages_in;
use crate::{
    Fault,
    change::ZERO_PAGE,
    format::{Checksum, FilePatch, PageDiff, Patch, Place, Stamp, Suffix, Undo},
    node::StorageNode,
    packs::{Files, Link, Merge, PageReader, Trail, are_joined, since_base},
    restore::PROMISE,
};

/// A piece has the pages of one stretch of a file that is this long.
const PIECE_PAGES: u32 = 256;
const PIECES_AT_ONCE: u32 = 4;

pub(super) struct Dig {
    /// The object before the step, which lasts to the end of a fold.
    pub before: Trail,
    /// What that fold's pack has of the object.
    pub folded: Trail,
    /// Otherwise the pack also has earlier commits, which only makes the undo paint more than it must.
    pub is_whole_fold: bool,
}

/// The old pages that a step destroyed in one stretch: those that it painted, and all from `cut` on.
struct Stretch {
    suffix: Suffix,
    painted: Vec<u32>,
    cut: Range<u32>,
}

struct Site {
    undo: Undo,
    /// The old length of each file that the step touched.
    outline: Patch,
    stretches: Vec<Stretch>,
    reader: PageReader,
}

impl Dig {
    /// Sends the pieces in order, and then `None`. If one can't be read, the history has a gap.
    pub async fn run(self, node: &StorageNode, found: &mpsc::Sender<(Place, Option<Undo>)>) {
        let place = self.before.place;
        metrics::counter!("leasehold_history_digs_total").increment(1);
        if let Err(cause) = self.send_pieces(node, found).await
            && !node.is_forgotten(&place)
        {
            metrics::counter!("leasehold_history_gaps_total").increment(1);
            tracing::warn!(object = %place.1, %cause, "an object's history has a gap");
        }
        _ = found.send((place, None)).await;
    }

    async fn send_pieces(
        &self,
        node: &StorageNode,
        found: &mpsc::Sender<(Place, Option<Undo>)>,
    ) -> Result<(), Fault> {
        let in_turn = || async {
            let _turn = node.debts.dig_turns.acquire().await;
            self.survey(&node.files).await
        };
        let Some(site) = &node.patiently(in_turn).await? else { return Ok(()) };
        let read = |piece| async move {
            if node.is_forgotten(&site.undo.place) || piece >= PIECES_AT_ONCE && node.debts.are_too_many() {
                return Err(Fault::Unavailable(
                    "its old pages are read more slowly than they are replaced".into(),
                ));
            }
            let in_turn = || async {
                let _turn = node.debts.dig_turns.acquire().await;
                site.piece(piece).await
            };
            node.patiently(in_turn).await
        };
        // A read that is not polled would keep its turn, so none is under way while the writer is waited for.
        for first in (0..site.undo.pieces).step_by(PIECES_AT_ONCE as usize) {
            for piece in try_join_all((first..site.undo.pieces.min(first + PIECES_AT_ONCE)).map(read)).await?
            {
                _ = found.send((piece.place, Some(piece))).await;
            }
        }
        Ok(())
    }

    /// `None` if the pack has no commit of the object that has a stamp.
    async fn survey(&self, files: &Files) -> Result<Option<Site>, Fault> {
        let last = self.folded.follow(files).await?;
        if last.head().stamp == Stamp::NONE {
            return Ok(None);
        }
        let mut chain = self.before.follow(files).await?;
        let (before, earlier) = (chain.head().clone(), chain.finished().len());
        let old = chain.to_restore();
        chain.extend(last.finished().iter().cloned());
        let (step, after) = (&chain.finished()[earlier..], chain.head().version());
        let is_base = step.iter().any(|link| link.step.is_base());
        if self.is_whole_fold && !is_base && step[0].step.before != before.checksum
            || !are_joined(since_base(last.finished()))
        {
            return Err(Fault::Damaged("an earlier commit is lost".into()));
        }
        let needs_pages = ![Checksum::NOTHING, after.1].contains(&before.checksum);
        let reader = PageReader::open(files, &if needs_pages { old? } else { Vec::new() }).await?;
        let (outline, stretches) = match needs_pages {
            true => destroyed(files, step, is_base, reader.lengths().into_iter().collect()).await?,
            false => Default::default(),
        };
        let ends_session = stretches.iter().any(|it| it.suffix.as_str() == PROMISE && !it.cut.is_empty());
        let (place, pieces) = (self.before.place, stretches.len().max(1) as u32);
        let undo = Undo { place, after, before, piece: 0, pieces, ends_session, patch: Default::default() };
        Ok(Some(Site { undo, outline, stretches, reader }))
    }
}

/// What gives files of these `lengths` their shape back after a `step`, and which of their pages it must paint.
async fn destroyed(
    files: &Files,
    step: &[Link],
    is_base: bool,
    lengths: BTreeMap<Suffix, u64>,
) -> Result<(Patch, Vec<Stretch>), Fault> {
    // For each file, the pages that the step kept and those that it painted.
    let mut touched = BTreeMap::<Suffix, (u32, Vec<u32>)>::new();
    if is_base {
        let new = PageReader::open(files, step).await?.lengths().into_iter().map(|(suffix, _)| suffix);
        touched.extend(new.chain(lengths.keys().cloned()).map(|suffix| (suffix, Default::default())));
    } else {
        let mut merge = Merge::new(files, step);
        while let Some(patch) = merge.next().await? {
            for (suffix, file) in patch.files {
                let (keep, painted) = touched.entry(suffix).or_insert((u32::MAX, Vec::new()));
                *keep = file.keep.unwrap_or(u32::MAX).min(*keep);
                painted.extend(file.pages.into_keys());
            }
        }
    }
    let (mut outline, mut stretches) = (Patch::default(), Vec::new());
    for (suffix, (keep, mut painted)) in touched {
        let length = lengths.get(&suffix).copied();
        let end = pages_in(length.unwrap_or(0));
        let keep = keep.min(end);
        outline.files.insert(suffix.clone(), FilePatch::new(Some(keep), length));
        painted.retain(|index| *index < keep);
        for painted in painted.chunk_by(|a, b| a / PIECE_PAGES == b / PIECE_PAGES) {
            stretches.push(Stretch { suffix: suffix.clone(), painted: painted.to_vec(), cut: 0..0 });
        }
        for first in (keep..end).step_by(PIECE_PAGES as usize) {
            let cut = first..end.min(first + PIECE_PAGES);
            stretches.push(Stretch { suffix: suffix.clone(), painted: Vec::new(), cut });
        }
    }
    Ok((outline, stretches))
}

impl Site {
    /// Only the first cuts the files.
    async fn piece(&self, piece: u32) -> Result<Undo, Fault> {
        let mut patch = if piece == 0 { self.outline.clone() } else { Patch::default() };
        if let Some(Stretch { suffix, painted, cut }) = self.stretches.get(piece as usize) {
            let range =
                painted.first().zip(painted.last()).map_or(cut.clone(), |(first, last)| *first..last + 1);
            let old = self.reader.read(&[(suffix.clone(), range)]).await?.files.remove(suffix);
            let mut pages = old.map(|file| file.pages).unwrap_or_default();
            if cut.is_empty() {
                let whole = |index: &u32| {
                    let mut page = ZERO_PAGE;
                    pages.get(index).inspect(|diff| diff.paint(&mut page));
                    (*index, PageDiff::whole(&page))
                };
                pages = painted.iter().map(whole).collect();
            }
            patch.then_file(suffix.clone(), FilePatch { keep: None, pages, ..self.outline.files[suffix] });
        }
        Ok(Undo { piece, patch: Undo::encode(&patch), ..self.undo.clone() })
    }
}
