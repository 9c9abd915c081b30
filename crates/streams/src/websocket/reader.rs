//! Puts a client's messages together from its bytes. No I/O happens here, and between messages it holds no memory.

use bytes::{Buf, BytesMut};
use flate2::{Decompress, FlushDecompress, Status};

use super::{
    CLOSE, PING_OPCODE, PONG,
    message::{DEFLATE_END, DEFLATED, Kind, LAST, Message},
    payload_of,
};

/// As on Cloudflare.
const MOST_BYTES: usize = 32 << 20;
const MOST_CONTROL_BYTES: u64 = 125;
const RESERVED: u8 = 0x30;
const MASKED: u8 = 0x80;

/// The code and the reason with which a client is closed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Dismissal(pub u16, pub &'static str);

const MALFORMED: Dismissal = Dismissal(1002, "The frame breaks the WebSocket protocol.");
const TOO_LARGE: Dismissal = Dismissal(1009, "Message is too large.");

#[derive(Debug)]
pub(super) enum Read {
    Message(Message),
    Ping(BytesMut),
}

#[derive(Default)]
pub(super) struct Reader {
    pub unread: BytesMut,
    /// The first byte of a message that has yet to end, and its fragments so far.
    begun: Option<(u8, BytesMut)>,
}

impl Reader {
    pub fn held_bytes(&self) -> usize {
        self.unread.len() + self.begun.as_ref().map_or(0, |(_, fragments)| fragments.len())
    }

    pub fn next(&mut self, inflates: bool) -> Result<Option<Read>, Dismissal> {
        while let Some((first, payload)) = self.next_frame()? {
            let (opcode, is_last) = (first & 0x0f, first & LAST != 0);
            let may_be_deflated = inflates && (1..CLOSE).contains(&opcode);
            if first & RESERVED != 0 || first & DEFLATED != 0 && !may_be_deflated {
                return Err(MALFORMED);
            }
            match (opcode, &mut self.begun) {
                (CLOSE, _) if is_last => return Ok(Some(Read::Message(Message::new(Kind::Close, &payload)))),
                (PING_OPCODE, _) if is_last => return Ok(Some(Read::Ping(payload))),
                (PONG, _) if is_last => continue,
                (0, Some((_, fragments))) => fragments.extend_from_slice(&payload),
                (1 | 2, begun @ None) => *begun = Some((first, payload)),
                _ => return Err(MALFORMED),
            }
            if let Some((first, payload)) = self.begun.take_if(|_| is_last) {
                let kind = if first & 0x0f == Kind::Text as u8 { Kind::Text } else { Kind::Binary };
                return Ok(Some(Read::Message(match first & DEFLATED {
                    0 => Message::new(kind, &payload),
                    _ => Message::new(kind, &inflate(payload)?),
                })));
            }
        }
        Ok(None)
    }

    /// Its first byte and its payload.
    fn next_frame(&mut self) -> Result<Option<(u8, BytesMut)>, Dismissal> {
        let Some((length, arrived)) = payload_of(&self.unread) else { return Ok(None) };
        let (first, payload_at) = (self.unread[0], self.unread.len() - arrived.len());
        let earlier = self.held_bytes() - self.unread.len();
        match first & 0x0f {
            CLOSE.. if length > MOST_CONTROL_BYTES => return Err(MALFORMED),
            ..CLOSE if length > (MOST_BYTES - earlier) as u64 => return Err(TOO_LARGE),
            _ if length > arrived.len() as u64 => return Ok(None),
            _ => {}
        }
        let mask = self.unread[..payload_at].last_chunk().filter(|_| self.unread[1] & MASKED != 0);
        let mask: [u8; 4] = mask.copied().unwrap_or_default();
        self.unread.advance(payload_at);
        let mut payload = self.unread.split_to(length as usize);
        if self.unread.is_empty() {
            self.unread = BytesMut::new();
        }
        let (words, rest) = payload.as_chunks_mut();
        for word in words {
            *word = (u32::from_ne_bytes(*word) ^ u32::from_ne_bytes(mask)).to_ne_bytes();
        }
        rest.iter_mut().zip(mask).for_each(|(byte, mask)| *byte ^= mask);
        Ok(Some((first, payload)))
    }
}

fn inflate(mut deflated: BytesMut) -> Result<Vec<u8>, Dismissal> {
    deflated.extend_from_slice(&DEFLATE_END);
    let (mut inflater, mut whole) =
        (Decompress::new(false), Vec::with_capacity(4 * deflated.len().min(1 << 16)));
    loop {
        let rest = &deflated[inflater.total_in() as usize..];
        let before = (inflater.total_in(), whole.len());
        let status = inflater.decompress_vec(rest, &mut whole, FlushDecompress::None).or(Err(MALFORMED))?;
        let is_all_read = inflater.total_in() == deflated.len() as u64;
        if whole.len() > MOST_BYTES {
            return Err(TOO_LARGE);
        } else if status == Status::StreamEnd || is_all_read && whole.len() < whole.capacity() {
            return Ok(whole);
        } else if whole.len() == whole.capacity() {
            whole.reserve_exact(whole.len().min(MOST_BYTES + 1 - whole.len()));
        } else if before == (inflater.total_in(), whole.len()) {
            return Err(MALFORMED);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

    use super::*;

    /// A ping has no kind.
    type KindAndPayload = (Option<Kind>, Vec<u8>);

    fn read(bytes: &[u8], step: usize, inflates: bool) -> Result<Vec<KindAndPayload>, Dismissal> {
        let (mut reader, mut all) = (Reader::default(), Vec::new());
        for chunk in bytes.chunks(step) {
            reader.unread.extend_from_slice(chunk);
            while let Some(read) = reader.next(inflates)? {
                all.push(match read {
                    Read::Message(message) => (Some(message.kind()), message.payload().to_vec()),
                    Read::Ping(payload) => (None, payload.to_vec()),
                });
            }
        }
        assert_eq!(reader.held_bytes(), 0);
        Ok(all)
    }

    #[test]
    fn the_examples_of_both_standards_are_read_however_they_arrive() {
        let examples: [&[u8]; 6] = [
            b"\x81\x85\x37\xfa\x21\x3d\x7f\x9f\x4d\x51\x58",
            b"\x01\x03Hel\x8a\x00\x80\x02lo",
            b"\xc1\x07\xf2\x48\xcd\xc9\xc9\x07\x00",
            b"\x41\x03\xf2\x48\xcd\x80\x04\xc9\xc9\x07\x00",
            b"\xc1\x0b\x00\x05\x00\xfa\xffHello\x00",
            b"\xc1\x08\xf3\x48\xcd\xc9\xc9\x07\x00\x00",
        ];
        let bytes = [&examples.concat()[..], b"\x02\x00\x89\x01?\x80\x00\xc1\x01\x00\x88\x00"].concat();
        let mut expected = vec![(Some(Kind::Text), b"Hello".to_vec()); examples.len()];
        expected.push((None, b"?".to_vec()));
        expected.extend([Kind::Binary, Kind::Text, Kind::Close].map(|kind| (Some(kind), Vec::new())));
        for step in 1..=bytes.len() {
            assert_eq!(read(&bytes, step, true).as_ref(), Ok(&expected), "in pieces of {step}");
        }
    }

    #[test]
    fn a_frame_of_any_length_is_read_as_it_was_written() {
        for length in [0, 125, 126, 511, 512, 65_535, 65_536, 1 << 20] {
            let noise =
                (0..length).map(|it: u64| BuildHasherDefault::<DefaultHasher>::new().hash_one(it) as u8);
            for (payload, is_dull) in [(noise.collect(), false), (vec![b'x'; length as usize], true)] {
                let message = Message::new(Kind::Binary, &payload);
                assert_eq!(message.frame(true).len() < payload.len(), is_dull && length >= 512);
                for deflates in [false, true] {
                    let read = read(message.frame(deflates), 1000, deflates);
                    assert!(read == Ok(vec![(Some(Kind::Binary), payload.clone())]), "{length} bytes");
                }
            }
        }
    }

    #[test]
    fn a_frame_that_breaks_a_rule_is_refused_from_its_head_or_its_bytes() {
        let broken: [&[u8]; 8] = [
            b"\x80\x00",
            b"\x01\x00\x81\x00",
            b"\x83\x00",
            b"\x91\x00",
            b"\x09\x00",
            b"\x89\x7e\x00\x7e",
            b"\xc9\x00",
            b"\xc1\x01\xff",
        ];
        assert_eq!(broken.map(|bytes| read(bytes, 1, true).err()), [Some(MALFORMED); 8]);
        assert_eq!(read(b"\xc1\x01\x00", 1, false), Err(MALFORMED));
        assert_eq!(read(b"\x82\x7f\xff\xff\xff\xff\xff\xff\xff\xff", 1, false), Err(TOO_LARGE));
        assert_eq!(read(b"\x02\x01x\x80\x7f\0\0\0\0\x02\0\0\0", 1, false), Err(TOO_LARGE));
        let megabyte = Message::new(Kind::Binary, &vec![0; 1 << 20]);
        let block = [payload_of(megabyte.frame(true)).unwrap().1, &DEFLATE_END].concat();
        assert_eq!(inflate(block.repeat(33)[..].into()), Err(TOO_LARGE));
    }
}
