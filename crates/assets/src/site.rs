//! Decides, with no I/O, what one version's assets answer to a request, or that its function does.

use std::{collections::HashMap, ops::Range, sync::Arc};

use http::{Method, StatusCode};
use leasehold_model::catalog::respelt;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use url::Url;

use crate::{
    html::{Meaning, Pages},
    manifest::{File, HtmlHandling, Manifest, NotFoundHandling, WorkerFirst},
    rules::{Headers, Redirects, merge_slashes},
    skipped::Skipped,
};

/// What `encodeURIComponent` escapes, less the slash.
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC
    .remove(b'/')
    .remove(b'-')
    .remove(b'_')
    .remove(b'.')
    .remove(b'!')
    .remove(b'~')
    .remove(b'*')
    .remove(b'\'')
    .remove(b'(')
    .remove(b')');

/// Small files that start within the same this many bytes of a pack are read together.
const STRETCH_BYTES: u64 = 256 << 10;

/// The limits on patterns and lines bound what rules take beyond their text.
const MOST_RULE_OVERHEAD_BYTES: usize = 24 << 20;

/// The stretch that a file belongs to, if it is small.
fn stretch_of(file: &File) -> Option<(Arc<str>, u64)> {
    (1..STRETCH_BYTES).contains(&file.length).then(|| (file.pack.clone(), file.offset / STRETCH_BYTES))
}

pub enum Answer<'a> {
    File(&'a File, StatusCode),
    Redirect(StatusCode, String),
    Empty(StatusCode),
}

/// A manifest, ready to serve.
pub struct Site {
    pub manifest: Manifest,
    pub headers: Headers,
    redirects: Redirects,
    /// With no slash at its end, so empty for the root.
    base: String,
    stretches: HashMap<(Arc<str>, u64), Range<u64>>,
}

impl Site {
    pub fn new(manifest: Manifest) -> Self {
        let (config, mut stretches) = (&manifest.config, HashMap::new());
        for (stretch, file) in manifest.files.values().filter_map(|file| Some((stretch_of(file)?, file))) {
            let range = stretches.entry(stretch).or_insert(file.offset..file.offset);
            *range = range.start.min(file.offset)..range.end.max(file.offset.saturating_add(file.length));
        }
        Self {
            stretches,
            headers: Headers::parse(config.headers.as_deref().unwrap_or_default(), &mut Skipped::default()),
            redirects: Redirects::parse(
                config.redirects.as_deref().unwrap_or_default(),
                config.html_handling,
                &mut Skipped::default(),
            ),
            base: (config.base_path.iter().flat_map(|path| path.split('/')))
                .filter(|part| !matches!(*part, "" | "."))
                .flat_map(|part| ["/", part])
                .collect(),
            manifest,
        }
    }

    /// The bytes of its pack that hold a small file and its neighbours.
    pub fn stretch_around(&self, file: &File) -> Option<Range<u64>> {
        self.stretches.get(&stretch_of(file)?).cloned()
    }

    /// About how much memory it takes.
    pub fn rough_bytes(&self) -> usize {
        let Manifest { config, files } = &self.manifest;
        let rules: usize = [&config.headers, &config.redirects].into_iter().flatten().map(String::len).sum();
        (rules * 32).min(rules * 2 + MOST_RULE_OVERHEAD_BYTES)
            + files.iter().map(|(path, file)| 200 + path.len() + file.pack.len()).sum::<usize>()
    }

    /// The answer to a request from outside, or `None` if it is the function's. `navigating`
    /// says that a browser is loading a page, and should get the not-found page if there is one.
    pub fn route(&self, method: &Method, url: &Url, navigating: bool) -> Option<Answer<'_>> {
        let rules = match &self.manifest.config.run_worker_first {
            WorkerFirst::Always(true) => return None,
            WorkerFirst::Always(false) => return self.find(method, url, navigating),
            WorkerFirst::Paths(rules) => rules,
        };
        let fits = |rule: &str| glob(rule, url.path()) || glob(&respelt(rule), url.path());
        if rules.iter().filter_map(|rule| rule.strip_prefix('!')).any(fits) {
            Some(self.answer(method, url))
        } else if rules.iter().any(|rule| fits(rule)) {
            None
        } else {
            self.find(method, url, true)
        }
    }

    /// The answer when there is no function to turn to.
    pub fn answer(&self, method: &Method, url: &Url) -> Answer<'_> {
        self.find(method, url, true).unwrap_or(Answer::Empty(StatusCode::NOT_FOUND))
    }

    fn find(&self, method: &Method, url: &Url, fall_back: bool) -> Option<Answer<'_>> {
        self.within_base(&decode(url.path()))?;
        let Some(redirect) = self.redirects.find(url.path()) else {
            return self.page(method, url, fall_back);
        };
        let answer = match redirect.target(url.query()) {
            Some((target, _)) if redirect.status == StatusCode::OK => self.page(method, &target, true),
            Some((_, location)) => Some(Answer::Redirect(redirect.status, location)),
            None => None,
        };
        answer.or(Some(Answer::Empty(StatusCode::NOT_FOUND)))
    }

    fn page(&self, method: &Method, url: &Url, fall_back: bool) -> Option<Answer<'_>> {
        let Manifest { config, files } = &self.manifest;
        let not_found = if fall_back { config.not_found_handling } else { NotFoundHandling::None };
        let decoded = decode(url.path());
        let path = self.within_base(&decoded)?;
        let root = match config.html_handling {
            HtmlHandling::DropTrailingSlash if !self.base.is_empty() => "",
            _ => "/",
        };
        let misspelt_root = path.len() <= 1 && path != root && config.html_handling != HtmlHandling::None;
        let meaning =
            match misspelt_root && files.contains_key("/index.html") {
                true => Meaning::MovedTo(root.to_owned()),
                false => Pages { files, html: config.html_handling, not_found }
                    .meaning(if path.is_empty() { "/" } else { path })?,
            };
        if method != Method::GET && method != Method::HEAD {
            return Some(Answer::Empty(StatusCode::METHOD_NOT_ALLOWED));
        }
        let mut canonical = match &meaning {
            Meaning::File(..) => encode(&decoded),
            Meaning::MovedTo(path) => encode(&format!("{}{path}", self.base)),
        };
        Some(match meaning {
            Meaning::File(file, status) if canonical == url.path() => Answer::File(file, status),
            _ => {
                canonical.extend(url.query().into_iter().flat_map(|query| ["?", query]));
                Answer::Redirect(StatusCode::TEMPORARY_REDIRECT, canonical)
            }
        })
    }

    fn within_base<'a>(&self, path: &'a str) -> Option<&'a str> {
        path.strip_prefix(&self.base).filter(|rest| rest.is_empty() || rest.starts_with('/'))
    }
}

/// Also merges repeated slashes, so that no redirect can begin with `//` and leave the host.
fn decode(path: &str) -> String {
    let parts =
        path.split_inclusive('/').map(|part| percent_decode_str(part).decode_utf8().unwrap_or(part.into()));
    merge_slashes(&parts.collect::<String>())
}

fn encode(path: &str) -> String {
    utf8_percent_encode(path, ESCAPED).to_string()
}

/// Whether `path` fits a pattern in which each `*` stands for any text.
fn glob(pattern: &str, path: &str) -> bool {
    let Some((first, rest)) = pattern.split_once('*') else { return pattern == path };
    let (middle, last) = rest.rsplit_once('*').unwrap_or(("", rest));
    (path.strip_prefix(first).and_then(|path| path.strip_suffix(last)))
        .and_then(|path| middle.split('*').try_fold(path, |path, part| Some(path.split_once(part)?.1)))
        .is_some()
}
