//! What `glue/calls/gathering.js` sends on a feed. Every number is an unsigned LEB128.
//!
//! | Part | Content |
//! | --- | --- |
//! | Head | The batch's number, from 1. How many messages it has. For each, twice its length, plus 1 for a text |
//! | Messages | Their bytes |
//! | Deliveries, to the end | The zigzag step from the last seat, times 4; plus 2 if it is marked; plus 1 if another message's index follows |
//!
//! A *marker* is a text on a socket itself: the socket's id, a space, and a batch's number.

use super::parcel::Parcel;
use crate::{backlog::Backlog, wire::Malformed};

/// Twice what the glue puts in one.
const MOST_DELIVERY_BYTES: usize = 1 << 19;

pub struct Batch {
    pub number: u64,
    pub messages: Vec<Parcel>,
    pub deliveries: Vec<Delivery>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Delivery {
    pub seat: u64,
    pub message: usize,
    /// Whether it belongs at a marker with its batch's number, which may be yet to come.
    pub is_marked: bool,
}

fn take_number(bytes: &mut &[u8]) -> Result<u64, Malformed> {
    let number;
    (number, *bytes) = postcard::take_from_bytes(bytes).or(Err(Malformed))?;
    Ok(number)
}

impl Batch {
    pub fn number_of(mut bytes: &[u8]) -> Option<u64> {
        take_number(&mut bytes).ok()
    }

    pub fn decode(mut bytes: &[u8], backlog: &Backlog) -> Result<Self, Malformed> {
        let (number, count) = (take_number(&mut bytes)?, take_number(&mut bytes)?);
        if count > MOST_DELIVERY_BYTES as u64 {
            return Err(Malformed);
        }
        let heads = (0..count).map(|_| take_number(&mut bytes)).collect::<Result<Vec<_>, _>>()?;
        let take_message = |head: u64| {
            let payload = bytes.split_off(..(head / 2) as usize).ok_or(Malformed)?;
            Ok(Parcel::of(head % 2 == 1, payload, backlog))
        };
        let messages = heads.into_iter().map(take_message).collect::<Result<Vec<_>, _>>()?;
        if bytes.len() > MOST_DELIVERY_BYTES {
            return Err(Malformed);
        }
        let (mut deliveries, mut seat, mut message) = (Vec::with_capacity(bytes.len()), 0u64, 0);
        while !bytes.is_empty() {
            let word = take_number(&mut bytes)?;
            let step = (word >> 3) as i64 ^ -((word >> 2 & 1) as i64);
            seat = seat.checked_add_signed(step).ok_or(Malformed)?;
            if word & 1 == 1 {
                message = take_number(&mut bytes)? as usize;
            }
            messages.get(message).ok_or(Malformed)?;
            deliveries.push(Delivery { seat, message, is_marked: word & 2 == 2 });
        }
        Ok(Self { number, messages, deliveries })
    }
}

/// The batch that a socket's text names, if it is a marker. No client knows the id.
pub fn marker(text: &[u8], id: &str) -> Option<u64> {
    str::from_utf8(text.strip_prefix(id.as_bytes())?.strip_prefix(b" ")?).ok()?.parse().ok()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const SAMPLE: &[u8] = b"\x81\x01\x02\x05\x02hi\x07\xc0\x07\x04\x03\x01";

    #[test]
    fn a_batch_is_read_as_the_table_says() {
        let batch = Batch::decode(SAMPLE, &Backlog::default()).unwrap();
        assert_eq!(Vec::from_iter(batch.messages.iter().map(|it| it.payload())), [&b"hi"[..], b"\x07"]);
        let expected = [(120, 0, false), (119, 0, false), (119, 1, true)];
        let expected = expected.map(|(seat, message, is_marked)| Delivery { seat, message, is_marked });
        assert_eq!((batch.number, &batch.deliveries[..]), (129, &expected[..]));
    }

    proptest! {
        #[test]
        fn a_damaged_batch_names_no_message_that_it_lacks(at in 0..SAMPLE.len(), bytes: Vec<u8>) {
            if let Ok(batch) = Batch::decode(&[&SAMPLE[..at], &bytes].concat(), &Backlog::default()) {
                prop_assert!(batch.deliveries.iter().all(|it| it.message < batch.messages.len()));
            }
        }
    }
}
