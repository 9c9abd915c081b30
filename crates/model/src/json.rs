//! JSON that JavaScript wrote. Its strings may hold half of a surrogate pair, as when `slice` cuts
//! an emoji. JSON allows that and serde refuses it, so the half is read as U+FFFD, as `TextEncoder` writes it.

use std::borrow::Cow;

use serde::de::DeserializeOwned;

const ESCAPE_BYTES: usize = br"\uD83C".len();

pub fn from_javascript<T: DeserializeOwned>(json: &[u8]) -> serde_json::Result<T> {
    serde_json::from_slice(json).or_else(|error| match well_formed(json) {
        Cow::Borrowed(_) => Err(error),
        Cow::Owned(json) => serde_json::from_slice(&json),
    })
}

/// The same text, at the same length, with no half that stands alone.
pub fn well_formed(json: &[u8]) -> Cow<'_, [u8]> {
    let unit_at = |at: usize| {
        let digits = json.get(at..at + ESCAPE_BYTES)?.strip_prefix(br"\u")?;
        u16::from_str_radix(str::from_utf8(digits).ok()?, 16).ok()
    };
    let (mut mended, mut at) = (Cow::Borrowed(json), 0);
    while let Some(ahead) = json.get(at..).and_then(|rest| rest.iter().position(|byte| *byte == b'\\')) {
        at += ahead;
        at += match (unit_at(at), unit_at(at + ESCAPE_BYTES)) {
            (Some(0xd800..0xdc00), Some(0xdc00..0xe000)) => 2 * ESCAPE_BYTES,
            (Some(0xd800..0xe000), _) => {
                mended.to_mut()[at..at + ESCAPE_BYTES].copy_from_slice(br"\ufffd");
                ESCAPE_BYTES
            }
            _ => 2,
        };
    }
    mended
}

#[cfg(test)]
mod tests {
    #[test]
    fn every_short_string_is_read_as_a_lossy_decoder_reads_it() {
        let parts: [(&str, &[u16]); 5] = [
            (r"\ud83c", &[0xd83c]),
            (r"\uDF89", &[0xdf89]),
            (r"\\", &[0x5c]),
            (r"\u0041", &[0x41]),
            ("ud83c", &[0x75, 0x64, 0x38, 0x33, 0x63]),
        ];
        for number in 0..5usize.pow(4) {
            let chosen = [1, 5, 25, 125].map(|place| parts[number / place % 5]);
            let json = format!("\"{}\"", chosen.map(|part| part.0).concat());
            let read: String = super::from_javascript(json.as_bytes()).unwrap();
            assert_eq!(read, String::from_utf16_lossy(&chosen.map(|part| part.1).concat()), "{json}");
        }
    }
}
