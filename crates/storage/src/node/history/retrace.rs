//! Follows one object's undos back to a moment. It reads nothing itself.
//!
//! Files come newest first, but their times overlap, and they may hold copies. So the undo of a state is chosen only once no
//! unread file can have one.

use std::collections::BTreeMap;

use leasehold_model::ObjectKey;

use super::{Bookmark, HistoryError, bookmark::Moment};
use crate::format::{Head, Stamp, Undo, Version};

/// An undo, and the number of the file that has it.
pub(super) type Found = (Undo, usize);
/// The undos of one state, by the state that they lead to and their number of pieces, and then by piece.
type Ways = BTreeMap<(Version, u32), BTreeMap<u32, Found>>;

pub(super) struct Retrace {
    key: ObjectKey,
    goal: Bookmark,
    /// The state that has been reached.
    pub head: Head,
    waiting: BTreeMap<Version, Ways>,
    /// The earliest state so far that ended a session.
    session_end: Head,
    pub is_done: bool,
}

impl Retrace {
    pub fn new(key: ObjectKey, goal: Bookmark, head: Head) -> Self {
        let (session_end, waiting) = (head.clone(), BTreeMap::new());
        let mut retrace = Self { key, goal, head, waiting, session_end, is_done: false };
        retrace.check_arrival();
        retrace
    }

    pub fn add(&mut self, found: Found) {
        let Undo { after, ref before, piece, pieces, .. } = found.0;
        if !self.is_done && piece < pieces {
            let way = self.waiting.entry(after).or_default().entry((before.version(), pieces)).or_default();
            way.insert(piece, found);
        }
    }

    fn check_arrival(&mut self) {
        self.is_done = match self.goal.moment {
            Moment::Time => self.head.stamp.ms() < self.goal.at_ms,
            Moment::State(digest) | Moment::SessionEnd(digest) => digest == self.head.digest(&self.key),
        };
        if self.is_done && matches!(self.goal.moment, Moment::SessionEnd(_)) {
            self.head = self.session_end.clone();
        }
    }

    /// Call it after each file. It gives the undos to apply next, in order. No unread file has any that is later than `unread_ms`.
    pub fn advance(&mut self, unread_ms: Option<u64>) -> Result<Vec<Found>, HistoryError> {
        let mut taken = Vec::new();
        while !self.is_done && (unread_ms < Some(self.head.stamp.ms()) || self.head.stamp == Stamp::NONE) {
            // An heir may have written one large step beside the small ones of an owner that died.
            let ways = self.waiting.remove(&self.head.version()).unwrap_or_default().into_iter();
            let shortest = ways.rev().find(|((_, pieces), found)| found.len() == *pieces as usize);
            let (_, pieces) = shortest.ok_or(HistoryError::Gap(self.head.stamp.ms()))?;
            let Undo { before, ends_session, .. } = &pieces[&0].0;
            self.head = before.clone();
            if *ends_session {
                self.session_end = before.clone();
            }
            taken.extend(pieces.into_values());
            self.check_arrival();
        }
        Ok(taken)
    }
}
