//! Names a moment of one object, in Cloudflare's shape: groups of 8, 8, 8 and 32 digits that sort by age.
//!
//! | Bytes | Field |
//! | --- | --- |
//! | 8 | A time in milliseconds, big-endian |
//! | 4 | The kind of [`Moment`], big-endian |
//! | 8 | A digest of the object's files and alarm, or zeros |
//! | 8 | XXH3-64 of the object's key and all the above, big-endian |
//!
//! The last field catches mistakes. It grants nothing, since a bookmark is only ever looked up in its holder's own history.

use leasehold_model::ObjectKey;
use xxhash_rust::xxh3::xxh3_64;

use super::HistoryError;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Moment {
    /// Before every commit from the bookmark's millisecond on.
    Time,
    /// The last state with this [digest](crate::format::Head::digest).
    State(u64),
    /// Just before the promise that this state holds was carried out.
    SessionEnd(u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bookmark {
    pub(super) at_ms: u64,
    pub(super) moment: Moment,
}

impl Bookmark {
    /// For a bookmark of a state that holds a promise: the state in which that will be carried out.
    #[must_use]
    pub fn at_end_of_session(self) -> Self {
        let Moment::State(digest) = self.moment else { return self };
        Self { moment: Moment::SessionEnd(digest), ..self }
    }

    pub fn text(&self, key: &ObjectKey) -> String {
        let (kind, digest) = match self.moment {
            Moment::Time => (0_u32, 0),
            Moment::State(digest) => (1, digest),
            Moment::SessionEnd(digest) => (2, digest),
        };
        let fields = [
            &key.namespace.0[..],
            &key.id.0,
            &self.at_ms.to_be_bytes(),
            &kind.to_be_bytes(),
            &digest.to_be_bytes(),
        ];
        let tag = xxh3_64(&fields.concat());
        format!("{:08x}-{:08x}-{kind:08x}-{digest:016x}{tag:016x}", self.at_ms >> 32, self.at_ms as u32)
    }

    pub fn parse(text: &str, key: &ObjectKey) -> Result<Self, HistoryError> {
        let groups = Vec::from_iter(text.split('-'));
        let is_shaped = groups.iter().map(|group| group.len()).eq([8, 8, 8, 32]);
        let numbers = groups.iter().map(|group| u128::from_str_radix(group, 16).ok());
        let Some(&[high, low, kind, last]) =
            Option::<Vec<_>>::from_iter(numbers).filter(|_| is_shaped).as_deref()
        else {
            return Err(HistoryError::NotABookmark);
        };
        let digest = (last >> 64) as u64;
        let moment = match kind {
            0 => Moment::Time,
            1 => Moment::State(digest),
            _ => Moment::SessionEnd(digest),
        };
        let bookmark = Self { at_ms: (high << 32 | low) as u64, moment };
        bookmark.text(key).eq_ignore_ascii_case(text).then_some(bookmark).ok_or(HistoryError::Foreign)
    }
}

#[cfg(test)]
mod tests {
    use leasehold_model::{Kind, NamespaceId, ObjectId};

    use super::*;

    #[test]
    fn a_bookmark_fits_only_its_object_and_sorts_by_age() {
        let key = ObjectKey { kind: Kind::Durable, namespace: NamespaceId([1; 16]), id: ObjectId([2; 32]) };
        let bookmark = Bookmark { at_ms: 1 << 40, moment: Moment::State(0x0303_0303_0303_0303) };
        let text = bookmark.text(&key);
        // Users keep bookmarks across upgrades.
        assert_eq!(text, "00000100-00000000-00000001-030303030303030320a1f4bc466d42b6");
        assert!(Bookmark { at_ms: (1 << 40) - 1, ..bookmark }.text(&key) < text);
        for same in [bookmark, bookmark.at_end_of_session(), Bookmark { moment: Moment::Time, ..bookmark }] {
            assert_eq!(Bookmark::parse(&same.text(&key), &key), Ok(same));
        }
        for other in
            [ObjectKey { id: ObjectId([9; 32]), ..key }, ObjectKey { namespace: NamespaceId([9; 16]), ..key }]
        {
            assert_eq!(Bookmark::parse(&text, &other), Err(HistoryError::Foreign));
        }
        assert_eq!(Bookmark::parse(&text.replacen('3', "4", 1), &key), Err(HistoryError::Foreign));
        for bad in ["", "yesterday", &text[1..], &text.replace('3', "é"), &format!("{text}-0")] {
            assert_eq!(Bookmark::parse(bad, &key), Err(HistoryError::NotABookmark));
        }
    }
}
