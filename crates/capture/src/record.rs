//! What the preload library reports. The bytes come from a tenant's process, so any are survivable.

use std::{borrow::Cow, ops::Range, time::Duration};

use leasehold_model::ObjectId;

use crate::wire::{FACET_INDEX, NO_ALARM, PAGE, RECORD_HEAD, Tag};

pub type Page = [u8; PAGE];

/// The largest file that an object may have. Cloudflare allows an object 10 GB.
const MAX_PAGES: u64 = (10 << 30) / PAGE as u64;
/// workerd numbers an object's facets in 16 bits.
const MAX_FACET: u32 = u16::MAX as u32;

#[derive(Debug, PartialEq, Eq)]
pub struct Record<'a> {
    /// The inode of the folder of the object's namespace.
    pub folder: u64,
    pub object: ObjectId,
    pub event: Event<'a>,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Event<'a> {
    /// An instance of the object, or of a facet of it, is starting. It has not yet looked at its file.
    Opened(FileId),
    /// A file has been looked at, and none of it read yet. A missing file has no pages.
    Found {
        file: FileId,
        pages: u32,
    },
    /// A page came from the local disk. All that follows is right only if that page is.
    Read {
        file: FileId,
        index: u32,
        page: &'a Page,
    },
    /// An instance is gone, and its file is complete on disk.
    Closed,
    Edit(FileId, Edit<'a>),
    /// The alarm's time in milliseconds since 1970. Removing the database clears it too.
    Alarm(Option<u64>),
    /// The object's edits since its last commit take effect, together.
    Commit,
    /// They are a whole too, unless their turn ran out of memory before it could write. The library can't see that.
    BareRemoval,
    /// While this is true, the object's output may be ahead of a commit that it depends on.
    Held(bool),
    /// An instance has lost changes that it had not committed. Its streams may have told of them.
    Undone {
        file: FileId,
        at_ms: u64,
    },
    /// The object has kept the process's thread for so much CPU time.
    LongTurn(Duration),
    /// The process is blocked until it has an [`Answer`](crate::Answer) that these pages are in the file.
    Wanted {
        file: FileId,
        pages: Range<u32>,
    },
}

#[derive(Debug, PartialEq, Eq)]
pub enum Edit<'a> {
    /// A file reads as zeros past its end.
    Page {
        index: u32,
        old: &'a Page,
        new: &'a Page,
    },
    Resize {
        pages: u32,
    },
    Remove,
}

/// One of an object's files.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct FileId(u32);

impl FileId {
    pub const DATABASE: Self = Self(0);
    pub const FACET_INDEX: Self = Self(FACET_INDEX);

    /// What follows the object's id in the file's name.
    pub fn suffix(self) -> Cow<'static, str> {
        match self.0 {
            0 => ".sqlite".into(),
            FACET_INDEX => ".facets".into(),
            facet => format!(".{facet}.sqlite").into(),
        }
    }
}

/// A record's fixed part, checked.
pub(crate) struct Head {
    tag: Tag,
    file: FileId,
    folder: u64,
    object: ObjectId,
    value: u64,
}

impl Head {
    pub fn decode(bytes: &[u8; RECORD_HEAD]) -> Option<Self> {
        use Tag::{
            Added, Alarm, BareRemoval, Changed, Closed, Commit, Found, Hold, LongTurn, Opened, Read, Release,
            Removed, Resized, Undone, Wanted,
        };
        let (tag, bytes) = bytes.split_first_chunk()?;
        let (file, bytes) = bytes.split_first_chunk()?;
        let (folder, bytes) = bytes.split_first_chunk()?;
        let (object, bytes) = bytes.split_first_chunk()?;
        let (file, value) = (u32::from_le_bytes(*file), u64::from_le_bytes(*bytes.first_chunk()?));
        let tag = [
            Opened,
            Closed,
            Changed,
            Added,
            Resized,
            Removed,
            Alarm,
            Commit,
            Found,
            Read,
            Hold,
            Release,
            Wanted,
            BareRemoval,
            Undone,
            LongTurn,
        ]
        .into_iter()
        .find(|known| *known as u32 == u32::from_le_bytes(*tag))?;
        let in_range = match tag {
            Changed | Added | Read => value < MAX_PAGES,
            Resized | Found => value <= MAX_PAGES,
            Wanted => (value & u64::from(u32::MAX)) < value >> 32 && value >> 32 <= MAX_PAGES,
            _ => true,
        };
        let (folder, object) = (u64::from_le_bytes(*folder), ObjectId(*object));
        (in_range && (file <= MAX_FACET || file == FACET_INDEX)).then_some(Self {
            tag,
            file: FileId(file),
            folder,
            object,
            value,
        })
    }

    /// How many pages follow.
    pub fn pages(&self) -> usize {
        match self.tag {
            Tag::Changed => 2,
            Tag::Added | Tag::Read => 1,
            _ => 0,
        }
    }

    pub fn with_pages<'a>(&self, [first, second]: &'a [Page; 2]) -> Record<'a> {
        let edit = |edit| Event::Edit(self.file, edit);
        let index = self.value as u32;
        let event = match self.tag {
            Tag::Opened => Event::Opened(self.file),
            Tag::Found => Event::Found { file: self.file, pages: index },
            Tag::Read => Event::Read { file: self.file, index, page: first },
            Tag::Closed => Event::Closed,
            Tag::Changed => edit(Edit::Page { index, old: first, new: second }),
            Tag::Added => edit(Edit::Page { index, old: &[0; PAGE], new: first }),
            Tag::Resized => edit(Edit::Resize { pages: index }),
            Tag::Removed => edit(Edit::Remove),
            Tag::Alarm => Event::Alarm((self.value != NO_ALARM).then_some(self.value / 1_000_000)),
            Tag::Commit => Event::Commit,
            Tag::Undone => Event::Undone { file: self.file, at_ms: self.value },
            Tag::LongTurn => Event::LongTurn(Duration::from_millis(index.into())),
            Tag::BareRemoval => Event::BareRemoval,
            Tag::Hold | Tag::Release => Event::Held(self.tag == Tag::Hold),
            Tag::Wanted => Event::Wanted { file: self.file, pages: index..(self.value >> 32) as u32 },
        };
        Record { folder: self.folder, object: self.object, event }
    }
}
