//! Cap'n Proto's framing and pointers, read with every offset checked.
//!
//! Unlike a general reader, this one reports where in the frame each field lies, so that the
//! field can be overwritten.

use std::ops::Range;

use bytes::{BufMut, BytesMut};

use super::Malformed;

pub const WORD: usize = 8;
/// workerd refuses RPC values above 32 MiB, and WebSocket messages too. This leaves room for both.
const MAX_FRAME_BYTES: usize = 64 << 20;
const MAX_SEGMENTS: usize = 512;

const STRUCT: u64 = 0;
const LIST: u64 = 1;
const FAR: u64 = 2;
const BYTE_ELEMENTS: u64 = 2;
const POINTER_ELEMENTS: u64 = 6;
const STRUCT_ELEMENTS: u64 = 7;

fn read<const N: usize>(bytes: &[u8], at: usize) -> Option<[u8; N]> {
    bytes.get(at..)?.first_chunk().copied()
}

fn read_count(bytes: &[u8], index: usize) -> Option<usize> {
    read(bytes, index * 4).map(|count| u32::from_le_bytes(count) as usize)
}

fn header_length(segments: usize) -> usize {
    (segments / 2 + 1) * WORD
}

/// The length of the frame that `bytes` starts with, once its header has arrived.
pub fn frame_length(bytes: &[u8]) -> Result<Option<usize>, Malformed> {
    let Some(last) = read_count(bytes, 0) else { return Ok(None) };
    if last >= MAX_SEGMENTS {
        return Err(Malformed);
    }
    let words: Option<usize> = (0..=last).map(|segment| read_count(bytes, 1 + segment)).sum();
    match words.map(|words| header_length(last + 1) + words * WORD) {
        Some(length) if length > MAX_FRAME_BYTES => Err(Malformed),
        length => Ok(length),
    }
}

/// Splits the whole frames off the front of some bytes.
pub struct Frames<'a>(pub &'a mut [u8]);

impl<'a> Frames<'a> {
    pub fn pop(&mut self) -> Result<Option<&'a mut [u8]>, Malformed> {
        Ok(frame_length(self.0)?.and_then(|length| self.0.split_off_mut(..length)))
    }
}

/// The whole frames that some bytes start with.
pub fn frames(mut bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || bytes.split_off(..frame_length(bytes).ok()??))
}

/// Copies a frame, and makes the pointer at each position lead to new bytes, in a further segment.
pub fn repoint(frame: &[u8], edits: &[(usize, &[u8])], out: &mut BytesMut) -> Result<(), Malformed> {
    let segments = read_count(frame, 0).ok_or(Malformed)? + 1;
    let (start, old_header) = (out.len(), header_length(segments));
    let words: usize = edits.iter().map(|(_, bytes)| 1 + bytes.len().div_ceil(WORD)).sum();
    out.put_u32_le(segments as u32);
    out.put_slice(&frame[4..4 + 4 * segments]);
    out.put_u32_le(words as u32);
    out.resize(start + header_length(segments + 1), 0);
    let body = out.len();
    out.put_slice(&frame[old_header..]);
    let segment = out.len();
    for (at, bytes) in edits {
        let landing = ((out.len() - segment) / WORD) as u64;
        let far = FAR | landing << 3 | (segments as u64) << 32;
        out[body + at - old_header..][..WORD].copy_from_slice(&far.to_le_bytes());
        out.put_u64_le(LIST | BYTE_ELEMENTS << 32 | (bytes.len() as u64) << 35);
        out.put_slice(bytes);
        out.put_bytes(0, bytes.len().next_multiple_of(WORD) - bytes.len());
    }
    frame_length(&out[start..]).map(drop)
}

/// A place in a frame, and the end points of the segment that it must stay within.
#[derive(Clone, Copy)]
struct Place<'a> {
    frame: &'a [u8],
    start: usize,
    end: usize,
    at: usize,
}

/// What a pointer refers to.
struct Pointee<'a> {
    place: Place<'a>,
    /// The word that gives its kind and size.
    tag: u64,
    /// Where that word lies, if it also gives the position.
    tag_at: Option<usize>,
}

impl<'a> Place<'a> {
    fn segment(frame: &'a [u8], index: usize) -> Option<Self> {
        let segments = read_count(frame, 0)? + 1;
        if index >= segments || segments > MAX_SEGMENTS {
            return None;
        }
        let before: Option<usize> = (0..index).map(|i| read_count(frame, 1 + i)).sum();
        let start = header_length(segments) + before? * WORD;
        let end = start + read_count(frame, 1 + index)? * WORD;
        (end <= frame.len()).then_some(Self { frame, start, end, at: start })
    }

    fn skip(self, words: isize) -> Option<Self> {
        let at = self.at.checked_add_signed(words * WORD as isize)?;
        (self.start..=self.end).contains(&at).then_some(Self { at, ..self })
    }

    fn span(self, bytes: usize) -> Option<Range<usize>> {
        (bytes <= self.end - self.at).then(|| self.at..self.at + bytes)
    }

    fn word(self) -> Option<u64> {
        read(&self.frame[self.span(WORD)?], 0).map(u64::from_le_bytes)
    }

    fn far(self, pointer: u64) -> Option<Self> {
        Self::segment(self.frame, (pointer >> 32) as usize)?.skip((pointer as u32 >> 3) as isize)
    }

    fn follow(self) -> Option<Pointee<'a>> {
        let pointer = self.word()?;
        let near = |from: Self| {
            let tag = from.word()?;
            let place = from.skip(1 + (tag as i32 >> 2) as isize)?;
            Some(Pointee { place, tag, tag_at: Some(from.at) })
        };
        if pointer & 3 != FAR {
            return near(self);
        }
        let pad = self.far(pointer)?;
        if pointer & 4 == 0 {
            return near(pad);
        }
        let onward = pad.word().filter(|word| word & 7 == FAR)?;
        Some(Pointee { place: self.far(onward)?, tag: pad.skip(1)?.word()?, tag_at: None })
    }

    /// A list with elements of the given size, and the count in its pointer. Null is empty.
    fn list(self, elements: u64) -> Option<(Pointee<'a>, usize)> {
        let pointee = self.follow()?;
        let tag = pointee.tag;
        (tag == 0 || (tag & 3 == LIST && tag >> 32 & 7 == elements))
            .then_some((pointee, (tag >> 35) as usize))
    }

    fn bytes(self) -> Option<&'a [u8]> {
        let (Pointee { place, .. }, length) = self.list(BYTE_ELEMENTS)?;
        Some(&self.frame[place.span(length)?])
    }

    fn text(self) -> Option<&'a str> {
        let bytes = self.bytes()?;
        str::from_utf8(bytes.strip_suffix(b"\0").unwrap_or(bytes)).ok()
    }
}

/// A struct whose whole extent lies within its segment. Absent fields read as zero.
#[derive(Clone, Copy)]
pub struct Struct<'a> {
    place: Place<'a>,
    data_words: usize,
    pointers: usize,
}

impl<'a> Struct<'a> {
    pub fn root(frame: &'a [u8]) -> Option<Self> {
        Self::behind(Place::segment(frame, 0)?)
    }

    fn behind(pointer: Place<'a>) -> Option<Self> {
        let Pointee { place, tag, .. } = pointer.follow()?;
        Self::new(place, tag)
    }

    fn new(place: Place<'a>, tag: u64) -> Option<Self> {
        let (data_words, pointers) = (usize::from((tag >> 32) as u16), (tag >> 48) as usize);
        place.span((data_words + pointers) * WORD)?;
        (tag & 3 == STRUCT).then_some(Self { place, data_words, pointers })
    }

    /// Where in the frame the `N` bytes at `offset` in the data section lie.
    pub fn position<const N: usize>(self, offset: usize) -> Option<usize> {
        (offset + N <= self.data_words * WORD).then_some(self.place.at + offset)
    }

    fn field<const N: usize>(self, offset: usize) -> [u8; N] {
        self.position::<N>(offset).and_then(|at| read(self.place.frame, at)).unwrap_or([0; N])
    }

    pub fn bit(self, index: usize) -> bool {
        self.field::<1>(index / 8)[0] >> (index % 8) & 1 == 1
    }

    pub fn u16(self, offset: usize) -> u16 {
        u16::from_le_bytes(self.field(offset))
    }

    pub fn u32(self, offset: usize) -> u32 {
        u32::from_le_bytes(self.field(offset))
    }

    pub fn u64(self, offset: usize) -> u64 {
        u64::from_le_bytes(self.field(offset))
    }

    fn pointer(self, index: usize) -> Option<Place<'a>> {
        (index < self.pointers).then(|| self.place.skip((self.data_words + index) as isize))?
    }

    pub fn pointer_position(self, index: usize) -> Option<usize> {
        self.pointer(index).map(|place| place.at)
    }

    pub fn bytes(self, index: usize) -> Option<&'a [u8]> {
        self.pointer(index)?.bytes()
    }

    pub fn child(self, index: usize) -> Option<Self> {
        Self::behind(self.pointer(index)?)
    }

    pub fn text(self, index: usize) -> Option<&'a str> {
        self.pointer(index)?.text()
    }

    /// The elements of a list of structs. Each takes a word at least, which bounds their number.
    pub fn children(self, index: usize) -> Option<impl Iterator<Item = Option<Self>>> {
        let (Pointee { place, tag, .. }, words) = self.pointer(index)?.list(STRUCT_ELEMENTS)?;
        let element = if tag == 0 { 0 } else { place.word()? };
        let count = (element as u32 >> 2) as usize;
        let stride = usize::from((element >> 32) as u16) + (element >> 48) as usize;
        (count * stride.max(1) <= words)
            .then(|| (0..count).map(move |i| Self::new(place.skip((1 + i * stride) as isize)?, element)))
    }

    /// The words to write, and where, to take one element out of a list of structs. The rest keep their order.
    pub fn without_child(self, index: usize, child: usize) -> Option<Vec<(usize, u64)>> {
        let tag = self.pointer(index)?.list(STRUCT_ELEMENTS)?.0.place;
        let mut edits = vec![(tag.at, tag.word()?.checked_sub(1 << 2)?)];
        for later in self.children(index)?.skip(child + 1) {
            let Self { place, data_words, pointers } = later?;
            let stride = data_words + pointers;
            for at in 0..stride {
                let from = place.skip(at as isize)?;
                let mut word = from.word()?;
                if at >= data_words && word != 0 && word & 3 < FAR {
                    word = word >> 32 << 32 | u64::from((word as u32).wrapping_add((stride as u32) << 2));
                }
                edits.push((from.at - stride * WORD, word));
            }
        }
        Some(edits)
    }

    /// The text in a list of just one.
    pub fn only_text(self, index: usize) -> Option<&'a str> {
        self.pointer(index)?.list(POINTER_ELEMENTS).filter(|(_, count)| *count == 1)?.0.place.text()
    }

    /// The first text in a list of them, and the edit that removes it from the list: a position
    /// in the frame and the word to write there.
    pub fn first_text(self, index: usize) -> Option<(&'a str, usize, u64)> {
        let (Pointee { place, tag, tag_at }, count) = self.pointer(index)?.list(POINTER_ELEMENTS)?;
        let rest = count.checked_sub(1)? as u64;
        let shortened = u64::from((tag as u32).wrapping_add(4)) | POINTER_ELEMENTS << 32 | rest << 35;
        Some((place.text()?, tag_at?, shortened))
    }
}
