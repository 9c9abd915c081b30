//! One source map of version 3. It is tenant input, and may be large, so it is looked through and never expanded.

use std::collections::HashMap;

use serde::{Deserialize, Serialize};

/// A line and a column, each from 0.
pub type Position = (u32, u32);

const LONGEST_NAME_BYTES: usize = 512;
const MOST_SOURCES: usize = 100_000;

#[derive(Serialize, Deserialize)]
pub struct SourceMap {
    sources: Vec<Option<String>>,
    mappings: String,
}

impl SourceMap {
    /// `None` for what is no map, or is an index of others.
    pub fn parse(json: &[u8]) -> Option<Self> {
        // These take no memory, where a name of three bytes would take 24.
        #[derive(Deserialize)]
        struct Counted {
            sources: Vec<serde::de::IgnoredAny>,
        }
        serde_json::from_slice(json).ok().filter(|map: &Counted| map.sources.len() <= MOST_SOURCES)?;
        serde_json::from_slice(json).ok()
    }

    /// For each position that has one, `file:line:column`, counted from 1. A fault in the map ends the look.
    pub fn origins(&self, mut wanted: Vec<Position>) -> HashMap<Position, String> {
        wanted.sort_unstable();
        wanted.dedup();
        let (mut wanted, mut origins) = (wanted.into_iter().peekable(), HashMap::new());
        // The source, its line and its column. Each segment gives the change from the one before.
        let mut origin = [0_i64; 3];
        for (row, segments) in (0..).zip(self.mappings.split(';')) {
            let (mut column, mut current) = (0_i64, None);
            let mut settle = |before_column: i64, current: Option<[i64; 3]>| {
                while let Some(position) = wanted.next_if(|it| it.0 == row && i64::from(it.1) < before_column)
                {
                    origins.extend(current.and_then(|it| self.describe(it)).map(|text| (position, text)));
                }
            };
            for segment in segments.split(',').filter(|segment| !segment.is_empty()) {
                let Some((numbers, count)) = numbers(segment) else { return origins };
                column += numbers[0];
                settle(column, current);
                origin.iter_mut().zip(&numbers[1..]).for_each(|(value, change)| *value += change);
                current = (count > 1).then_some(origin);
            }
            settle(i64::MAX, current);
            if wanted.peek().is_none() {
                break;
            }
        }
        origins
    }

    fn describe(&self, [source, row, column]: [i64; 3]) -> Option<String> {
        let name = self.sources.get(usize::try_from(source).ok()?)?.as_ref()?;
        let name = &name[..name.floor_char_boundary(LONGEST_NAME_BYTES)];
        (row >= 0 && column >= 0).then(|| format!("{name}:{}:{}", row + 1, column + 1))
    }
}

/// A segment's numbers, in base 64 with five bits to a digit and the sign in the lowest, and how many it has.
fn numbers(segment: &str) -> Option<([i64; 5], usize)> {
    let (mut numbers, mut count, mut value, mut shift) = ([0; 5], 0, 0_i64, 0);
    for letter in segment.bytes() {
        let digit = match letter {
            b'A'..=b'Z' => letter - b'A',
            b'a'..=b'z' => letter - b'a' + 26,
            b'0'..=b'9' => letter - b'0' + 52,
            b'+' => 62,
            b'/' => 63,
            _ => return None,
        };
        (value, shift) = (value | (i64::from(digit & 31) << shift), shift + 5);
        if digit < 32 {
            *numbers.get_mut(count)? = if value & 1 == 1 { -(value >> 1) } else { value >> 1 };
            (count, value, shift) = (count + 1, 0, 0);
        } else if shift > 30 {
            return None;
        }
    }
    (shift == 0 && matches!(count, 1 | 4 | 5)).then_some((numbers, count))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn origins(mappings: &str, wanted: &[Position]) -> Vec<String> {
        let map = SourceMap { sources: vec![Some("a".into()), Some("b".into())], mappings: mappings.into() };
        let mut origins = map.origins(wanted.to_vec());
        wanted.iter().map(|position| origins.remove(position).unwrap_or_default()).collect()
    }

    #[test]
    fn a_position_belongs_to_the_last_segment_before_it_on_its_line() {
        let wanted = [(2, 99), (0, 1), (0, 2), (0, 17), (0, 18), (0, 20), (1, 0), (9, 0)];
        assert_eq!(
            origins("EAAA,gBCgBEA,E;;ADDD", &wanted),
            ["a:16:2", "", "a:1:1", "a:1:1", "b:17:3", "", "", ""]
        );
    }

    #[test]
    fn a_faulty_map_gives_no_origin() {
        for mappings in ["AA", "AAAAAA", "AAAg", "A!AA", "AEAA", "ADAA", "AADA", "AAA///////////////A"] {
            assert_eq!(origins(mappings, &[(0, 0)]), [""], "{mappings}");
        }
    }
}
