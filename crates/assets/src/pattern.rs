//! The patterns of `_redirects` and `_headers`: text with `:placeholders` and one `*` at most.
//!
//! They match as Cloudflare's regular expressions do, but in one pass. A regular expression takes
//! the pattern's length times the path's, and a tenant and a client choose one each.

use std::collections::{HashMap, HashSet};

/// What `*` stood for.
const SPLAT: &str = "splat";

pub type Captures<'a> = HashMap<&'a str, &'a str>;

/// Splits `text` into literal parts and the names of its `:placeholders`.
pub fn pieces(mut text: &str) -> impl Iterator<Item = (&str, Option<&str>)> {
    std::iter::from_fn(move || {
        let starts_name = |at: &usize| text[at + 1..].starts_with(|c: char| c.is_ascii_alphabetic());
        let Some(at) = text.match_indices(':').map(|(at, _)| at).find(starts_name) else {
            return (!text.is_empty()).then(|| (std::mem::take(&mut text), None));
        };
        let (literal, rest) = (&text[..at], &text[at + 1..]);
        let name;
        (name, text) =
            rest.split_at(rest.find(|c: char| !c.is_ascii_alphanumeric() && c != '_').unwrap_or(rest.len()));
        Some((literal, Some(name)))
    })
}

/// Puts the captures into a template, unless that would make more than `most_bytes`.
pub fn fill(template: &str, captures: &Captures, most_bytes: usize) -> Option<String> {
    let parts =
        pieces(template).flat_map(|(literal, name)| match name.map(|name| (name, captures.get(name))) {
            Some((_, Some(value))) => [literal, value, ""],
            Some((name, None)) => [literal, ":", name],
            None => [literal, "", ""],
        });
    let parts: Vec<_> = parts.collect();
    (parts.iter().map(|part| part.len()).sum::<usize>() <= most_bytes).then(|| parts.concat())
}

/// The part of a pattern between two separators.
#[derive(Default)]
struct Segment {
    /// Each literal, and the placeholder after it. `None` is the `*`.
    gaps: Vec<(String, Option<String>)>,
    end: String,
}

impl Segment {
    fn new(text: &str) -> Self {
        let mut segment = Self::default();
        for (literal, name) in pieces(text) {
            let mut parts: Vec<_> = literal.split('*').map(String::from).collect();
            let last = parts.pop().unwrap_or_default();
            segment.gaps.extend(parts.into_iter().map(|before| (before, None)));
            match name {
                Some(name) => segment.gaps.push((last, Some(name.into()))),
                None => segment.end = last,
            }
        }
        segment
    }

    /// Earlier gaps take all that they can, so each literal goes as far right as it can.
    fn capture<'a>(&'a self, text: &'a str, separator: char, captures: &mut Captures<'a>) -> Option<()> {
        let mut text = text.strip_suffix(&self.end)?;
        for (index, (before, name)) in self.gaps.iter().enumerate().rev() {
            let latest = match name {
                Some(_) => text.char_indices().next_back()?.0,
                None => text.find(separator).unwrap_or(text.len()),
            };
            let at = if index == 0 { 0 } else { text[..latest].rfind(before)? };
            let value = text[at..].strip_prefix(before)?;
            if name.is_some() && (value.is_empty() || value.contains(separator)) {
                return None;
            }
            captures.insert(name.as_deref().unwrap_or(SPLAT), value);
            text = &text[..at];
        }
        text.is_empty().then_some(())
    }
}

/// A placeholder takes one character or more, but no separator. The `*` takes anything.
pub struct Pattern {
    separator: char,
    segments: Vec<Segment>,
    /// The segment with the `*`, or else the last.
    widest: usize,
}

impl Pattern {
    /// `None` if a name, or the `*`, comes twice.
    pub fn new(text: &str, separator: char) -> Option<Self> {
        let segments: Vec<_> = text.split(separator).map(Segment::new).collect();
        let (mut gaps, mut names) = (segments.iter().flat_map(|segment| &segment.gaps), HashSet::new());
        gaps.all(|(_, name)| names.insert(name.as_deref().unwrap_or(SPLAT))).then_some(())?;
        let widest = text.split(separator).position(|text| text.contains('*')).unwrap_or(segments.len() - 1);
        Some(Self { separator, segments, widest })
    }

    /// Adds to `captures` if the text fits.
    pub fn capture<'a>(&'a self, mut text: &'a str, captures: &mut Captures<'a>) -> Option<()> {
        let mut part;
        for segment in &self.segments[..self.widest] {
            (part, text) = text.split_once(self.separator)?;
            segment.capture(part, self.separator, captures)?;
        }
        for segment in self.segments[self.widest + 1..].iter().rev() {
            (text, part) = text.rsplit_once(self.separator)?;
            segment.capture(part, self.separator, captures)?;
        }
        self.segments[self.widest].capture(text, self.separator, captures)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use regex_lite::Regex;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        #[test]
        fn a_pattern_captures_what_its_regular_expression_does(
            pattern in r"(/|-|\.|\*|:a|:b|:c){0,5}",
            path in r"[/.é-]{0,7}",
        ) {
            let mut source = String::new();
            for (literal, name) in pieces(&pattern) {
                source += &regex_lite::escape(literal).replace(r"\*", "(?<splat>.*)");
                source.extend(name.map(|name| format!("(?<{name}>[^/]+)")));
            }
            let (regex, ours) = (Regex::new(&format!("^{source}$")).ok(), Pattern::new(&pattern, '/'));
            prop_assert_eq!(regex.is_some(), ours.is_some());
            let (Some(regex), Some(ours)) = (regex, ours) else { return Ok(()) };
            let expected = regex.captures(&path).map(|found| {
                let names = regex.capture_names().flatten();
                Captures::from_iter(names.map(|name| (name, found.name(name).unwrap().as_str())))
            });
            let mut captures = Captures::new();
            prop_assert_eq!(ours.capture(&path, &mut captures).map(|()| captures), expected);
        }
    }
}
