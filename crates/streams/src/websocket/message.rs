//! A message in the form in which clients get it, so that a crowd shares one frame and one compression.

use std::{ops::Range, sync::OnceLock};

use flate2::{Compress, Compression, FlushCompress};

pub(super) const LAST: u8 = 0x80;
pub(super) const DEFLATED: u8 = 0x40;
/// It ends every compressed message, and is left out on the wire.
pub(super) const DEFLATE_END: [u8; 4] = [0, 0, 0xff, 0xff];
/// A shorter message would gain less than its packet's headers take, and a longer one would hold up a thread.
const WORTH_DEFLATING: Range<usize> = 512..4 << 20;
/// The code of a Close that has none.
const NO_STATUS: u16 = 1005;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Text = 1,
    Binary = 2,
    Close = 8,
}

#[derive(Debug)]
pub struct Message {
    kind: Kind,
    /// Its frame, and a zero.
    bytes: Box<[u8]>,
    payload_at: usize,
    deflated: OnceLock<Option<Box<[u8]>>>,
}

impl Message {
    pub fn new(kind: Kind, payload: &[u8]) -> Self {
        let mut bytes = Vec::with_capacity(payload.len() + 11);
        put_frame(&mut bytes, LAST | kind as u8, payload);
        let payload_at = bytes.len() - payload.len();
        bytes.push(0);
        Self { kind, bytes: bytes.into(), payload_at, deflated: OnceLock::new() }
    }

    pub fn close(code: u16, reason: &[u8]) -> Self {
        let payload = if code == NO_STATUS { Vec::new() } else { [&code.to_be_bytes(), reason].concat() };
        Self::new(Kind::Close, &payload)
    }

    pub fn kind(&self) -> Kind {
        self.kind
    }

    pub fn payload(&self) -> &[u8] {
        &self.bytes[self.payload_at..self.bytes.len() - 1]
    }

    /// As Cap'n Proto has a text.
    pub fn payload_and_zero(&self) -> &[u8] {
        &self.bytes[self.payload_at..]
    }

    /// Those of a Close.
    pub fn code_and_reason_and_zero(&self) -> (u16, &[u8]) {
        match self.payload_and_zero() {
            [high, low, reason @ ..] if !reason.is_empty() => (u16::from_be_bytes([*high, *low]), reason),
            _ => (NO_STATUS, b"\0"),
        }
    }

    pub(super) fn frame(&self, may_deflate: bool) -> &[u8] {
        let is_worth_it =
            may_deflate && self.kind != Kind::Close && WORTH_DEFLATING.contains(&self.payload().len());
        let deflated = is_worth_it.then(|| self.deflated.get_or_init(|| self.deflate()).as_deref());
        deflated.flatten().unwrap_or(&self.bytes[..self.bytes.len() - 1])
    }

    /// `None` if it would be no shorter.
    fn deflate(&self) -> Option<Box<[u8]>> {
        let (mut deflated, mut frame) = (Vec::with_capacity(self.payload().len()), Vec::new());
        let mut deflater = Compress::new(Compression::fast(), false);
        deflater.compress_vec(self.payload(), &mut deflated, FlushCompress::Sync).ok()?;
        let whole = deflated.strip_suffix(&DEFLATE_END).filter(|_| deflated.len() < deflated.capacity())?;
        put_frame(&mut frame, LAST | DEFLATED | self.kind as u8, whole);
        Some(frame.into())
    }
}

pub(super) fn put_frame(out: &mut Vec<u8>, first: u8, payload: &[u8]) {
    out.push(first);
    match payload.len() {
        length @ ..126 => out.push(length as u8),
        length @ ..=0xffff => out.extend([126].into_iter().chain((length as u16).to_be_bytes())),
        length => out.extend([127].into_iter().chain((length as u64).to_be_bytes())),
    }
    out.extend_from_slice(payload);
}
