//! Keeps secrets out of the error of a trial start, which ends up in a build's log. An exception may
//! quote just a part of one, as `JSON.parse` does with the ten characters around its fault.

use std::collections::HashMap;

/// Any run of this many bytes that a secret also has is masked, as is the whole of a shorter secret.
const RUN_BYTES: usize = 8;
/// A secret such as `1` or `on` would only garble the message.
const SHORTEST_BYTES: usize = 4;
const MAX_MESSAGE_BYTES: usize = 64 << 10;

pub fn mask<'a>(message: &str, secrets: impl Iterator<Item = &'a str>) -> String {
    let message = &message[..message.floor_char_boundary(MAX_MESSAGE_BYTES)];
    let mut starts = HashMap::<&[u8], Vec<usize>>::new();
    for length in SHORTEST_BYTES..=RUN_BYTES {
        for (start, run) in message.as_bytes().windows(length).enumerate() {
            starts.entry(run).or_default().push(start);
        }
    }
    let mut hidden = vec![false; message.len()];
    for run in secrets.flat_map(|secret| secret.as_bytes().windows(secret.len().clamp(1, RUN_BYTES))) {
        for start in starts.remove(run).unwrap_or_default() {
            hidden[start..start + run.len()].fill(true);
        }
    }
    let (mut masked, mut was_hidden) = (String::new(), false);
    for (at, character) in message.char_indices() {
        match (hidden[at], was_hidden) {
            (false, _) => masked.push(character),
            (true, false) => masked.push_str("[secret]"),
            (true, true) => {}
        }
        was_hidden = hidden[at];
    }
    masked
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn whole_secrets_and_their_parts_are_masked() {
        let secrets = ["correct-horse-battery-staple", "4711", "ünïcödé-pass", "on", ""];
        for (message, expected) in [
            (
                r#"Unexpected token, "correct-ho"... is not valid JSON"#,
                r#"Unexpected token, "[secret]"... is not valid JSON"#,
            ),
            ("bad PIN 4711 on line 47", "bad PIN [secret] on line 47"),
            ("Invalid URL: ünïcödé-pass/é", "Invalid URL: [secret]/é"),
            ("a correct answer", "a correct answer"),
        ] {
            assert_eq!(mask(message, secrets.into_iter()), expected);
        }
    }
}
