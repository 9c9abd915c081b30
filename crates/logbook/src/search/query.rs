//! What is searched for, and which lines of a page fit it.

use std::{fmt, ops::RangeInclusive, str::FromStr};

use leasehold_model::record::Record;
use memchr::{memchr, memmem::Finder, memrchr};
use serde::{Deserialize, Serialize};

use crate::{Entry, Kind, Ray, page::Page};

const DEFAULT_LIMIT: usize = 100;
const MAX_LIMIT: usize = 5000;

/// An entry must fit every field that is given.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Query {
    pub function: Option<String>,
    pub since_ms: Option<u64>,
    pub until_ms: Option<u64>,
    pub failed: bool,
    pub status: Option<Statuses>,
    pub ray: Option<Ray>,
    /// In the text or the object. ASCII letters fit in either case.
    pub text: Option<String>,
    pub limit: Option<usize>,
}

/// One, such as `404`, or a hundred, such as `4xx`.
#[derive(Clone, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Statuses(String);

/// Orders entries by time, and tells a copy from its like: the time, the kind, the part's id, and where the line is in that.
pub type Place = (u64, Kind, u64, usize);

impl Query {
    pub fn check(&self) -> Result<(), String> {
        if !(1..=MAX_LIMIT).contains(&self.limit()) {
            return Err(format!("the limit must be between 1 and {MAX_LIMIT}"));
        }
        if self.period_ms().is_empty() { Err("the period ends before it starts".into()) } else { Ok(()) }
    }

    pub fn limit(&self) -> usize {
        self.limit.unwrap_or(DEFAULT_LIMIT)
    }

    pub(super) fn period_ms(&self) -> RangeInclusive<u64> {
        self.since_ms.unwrap_or(0)..=self.until_ms.unwrap_or(u64::MAX)
    }

    pub(super) fn overlaps(&self, period_ms: &RangeInclusive<u64>) -> bool {
        period_ms.start() <= self.period_ms().end() && self.period_ms().start() <= period_ms.end()
    }

    /// Whether anything in the stream of failures, or in the other, can fit.
    pub(super) fn wants(&self, failures: bool) -> bool {
        let by_status = self.status.as_ref().is_none_or(|Statuses(digits)| (&**digits >= "5") == failures);
        by_status && (failures || !self.failed)
    }

    fn fits(&self, entry: &Entry) -> bool {
        let has = |text: &String| {
            let (text, fields) = (text.to_ascii_lowercase(), [Some(&entry.text), entry.object.as_ref()]);
            fields.into_iter().flatten().any(|field| field.to_ascii_lowercase().contains(&text))
        };
        let has_status =
            |Statuses(digits): &Statuses| entry.status.is_some_and(|it| it.to_string().starts_with(digits));
        self.period_ms().contains(&entry.at_ms)
            && self.function.as_ref().is_none_or(|name| *name == entry.function || entry.function.is_empty())
            && self.status.as_ref().is_none_or(has_status)
            && (self.ray.is_none() || self.ray == entry.ray)
            && self.text.as_ref().is_none_or(has)
    }

    /// What the JSON of every entry that fits has, in lower case. The rarest is first.
    fn clues(&self, are_failures: bool) -> Vec<Finder<'static>> {
        let quoted = |text: &String| serde_json::Value::from(text.as_str()).to_string();
        let clues = [
            self.ray.map(String::from),
            self.text.as_ref().map(quoted).map(|json| json[1..json.len() - 1].to_owned()),
            self.status.as_ref().map(|Statuses(digits)| format!(r#""status":{digits}"#)),
            // Among failures are the notices that belong to no function.
            self.function
                .as_ref()
                .filter(|_| !are_failures)
                .map(|it| format!(r#""function":{}"#, quoted(it))),
        ];
        let clues = clues.into_iter().flatten().filter(|clue| !clue.is_empty());
        clues.map(|clue| Finder::new(&clue.to_ascii_lowercase()).into_owned()).collect()
    }

    /// The newest entries that fit, up to one more than the limit. `None` if the page is damaged.
    pub(crate) fn scan(&self, page: &[u8], are_failures: bool) -> Option<Vec<(Place, Entry)>> {
        let (clues, mut found) = (self.clues(are_failures), Vec::new());
        let mut decompressor = zstd::bulk::Decompressor::new().ok()?;
        for part in Page::decode(page).ok()?.0.iter().filter(|it| self.overlaps(&(it.first_ms..=it.last_ms)))
        {
            let lines = part.lines(&mut decompressor)?;
            let lowered = lines.to_ascii_lowercase();
            let mut next = 0;
            while next < lines.len()
                && let Some(hit) = clues.first().map_or(Some(0), |clue| clue.find(&lowered[next..]))
            {
                let start = memrchr(b'\n', &lines[..next + hit]).map_or(0, |at| at + 1);
                next = start + memchr(b'\n', &lines[start..])? + 1;
                if clues.iter().skip(1).all(|clue| clue.find(&lowered[start..next]).is_some()) {
                    let entry: Entry = serde_json::from_slice(&lines[start..next]).ok()?;
                    let (id, start) = part.origin(start);
                    found.extend(self.fits(&entry).then_some(((entry.at_ms, entry.kind, id, start), entry)));
                }
            }
        }
        found.sort_unstable_by_key(|(place, _)| std::cmp::Reverse(*place));
        found.dedup_by_key(|(place, _)| *place);
        found.truncate(self.limit() + 1);
        Some(found)
    }
}

impl FromStr for Statuses {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.trim().to_ascii_lowercase().as_bytes() {
            [first @ b'1'..=b'9', b'x', b'x'] => Ok(Self(char::from(*first).into())),
            [b'1'..=b'9', b'0'..=b'9', b'0'..=b'9'] => Ok(Self(text.trim().into())),
            _ => Err("give a status such as 404, or a class such as 5xx"),
        }
    }
}

impl fmt::Display for Statuses {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:x<3}", self.0)
    }
}

impl From<Statuses> for String {
    fn from(statuses: Statuses) -> Self {
        statuses.to_string()
    }
}

impl TryFrom<String> for Statuses {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}
