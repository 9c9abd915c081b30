//! The `_redirects` and `_headers` files. As at Cloudflare, a line that makes no sense is skipped
//! and the rest apply. Matching takes time linear in the URL, whatever a tenant wrote.

use std::collections::{HashMap, HashSet};

use http::{HeaderMap, HeaderName, HeaderValue, StatusCode};
use url::{Position, Url};

use crate::{
    manifest::HtmlHandling,
    pattern::{Captures, Pattern, fill, pieces},
};

const MAX_LINE_BYTES: usize = 2000;
const MAX_FIXED_REDIRECTS: usize = 2000;
const MAX_PATTERNS: usize = 100;
/// The lines of `_headers` that may apply to one response, and the bytes that they may add to it.
pub const MAX_HEADER_LINES: usize = 1000;
const MAX_HEADER_BYTES: usize = 128 << 10;
const MAX_LOCATION_BYTES: usize = 32 << 10;

fn lines(text: &str) -> impl Iterator<Item = &str> {
    (text.trim_start_matches('\u{feff}').split(['\r', '\n']).map(str::trim))
        .filter(|line| !line.is_empty() && !line.starts_with('#') && line.len() <= MAX_LINE_BYTES)
}

/// Reads a path as a browser would, with dot segments resolved and odd characters escaped.
pub fn parse_path(path: &str) -> Option<Url> {
    Url::parse(&format!("https://assets.invalid{}{path}", if path.starts_with('/') { "" } else { "/" })).ok()
}

pub fn merge_slashes(path: &str) -> String {
    let mut parts = path.split_inclusive('/');
    parts.next().into_iter().chain(parts.filter(|part| *part != "/")).collect()
}

#[derive(Clone)]
pub struct Redirect {
    /// 200 means that the target is served in place.
    pub status: StatusCode,
    pub to: String,
}

#[derive(Default)]
pub struct Redirects {
    /// The rules above the first one with a pattern.
    fixed: HashMap<String, Redirect>,
    patterns: Vec<(Pattern, Redirect)>,
}

impl Redirects {
    pub fn parse(text: &str, html: HtmlHandling) -> Self {
        let mut rules = Self::default();
        for (from, redirect) in lines(text).filter_map(|line| Self::parse_line(line, html)) {
            let plain = !from.contains('*') && pieces(&from).all(|(_, name)| name.is_none());
            if plain && rules.patterns.is_empty() {
                if rules.fixed.len() < MAX_FIXED_REDIRECTS {
                    rules.fixed.entry(from).or_insert(redirect);
                }
            } else if rules.patterns.len() < MAX_PATTERNS {
                rules.patterns.extend(Pattern::new(&from, '/').map(|pattern| (pattern, redirect)));
            }
        }
        rules
    }

    fn parse_line(line: &str, html: HtmlHandling) -> Option<(String, Redirect)> {
        let words: Vec<_> = line.split_whitespace().take_while(|word| !word.starts_with('#')).collect();
        let (from, to, status) = match words[..] {
            [from, to] => (from, to, 302),
            [from, to, status] => (from, to, status.parse().ok()?),
            _ => return None,
        };
        let local = to.starts_with('/');
        let to_index = to.ends_with("/index") || to.ends_with("/index.html");
        let loops = from.ends_with("/*") || (from.ends_with('/') && html != HtmlHandling::None);
        let valid = !from.starts_with("https://")
            && matches!(status, 200 | 301..=303 | 307 | 308)
            && if local { !(to_index && loops) } else { to.starts_with("https://") && status != 200 };
        let redirect = Redirect { status: StatusCode::from_u16(status).ok()?, to: to.to_owned() };
        valid.then_some((parse_path(from)?.path().to_owned(), redirect))
    }

    pub fn find(&self, path: &str) -> Option<Redirect> {
        self.fixed.get(path).cloned().or_else(|| {
            self.patterns.iter().find_map(|(pattern, rule)| {
                let mut captures = Captures::new();
                pattern.capture(path, &mut captures)?;
                Some(match fill(&rule.to, &captures, MAX_LOCATION_BYTES) {
                    Some(to) => Redirect { status: rule.status, to },
                    None => Redirect { status: StatusCode::URI_TOO_LONG, to: "/".into() },
                })
            })
        })
    }
}

impl Redirect {
    /// Where it leads. A target that was written as a path stays on this host, and loses the
    /// repeated slashes that a placeholder can leave in it.
    pub fn target(&self, query: Option<&str>) -> Option<(Url, String)> {
        let local = self.to.starts_with('/');
        let mut url = match local {
            true => parse_path(self.to.trim_start_matches(['/', '\\']))?,
            false => Url::parse(&self.to).ok()?,
        };
        if local {
            url.set_path(&merge_slashes(url.path()));
        }
        if url.query().is_none() {
            url.set_query(query);
        }
        let location = match local {
            true => url[Position::BeforePath..].to_owned(),
            false => url.to_string(),
        };
        Some((url, location))
    }
}

#[derive(Default)]
struct Changes {
    unset: Vec<HeaderName>,
    set: Vec<(HeaderName, String)>,
}

impl Changes {
    fn lines(&self) -> usize {
        self.unset.len() + self.set.len()
    }
}

struct Rule {
    host: Option<Pattern>,
    path: Pattern,
    changes: Changes,
}

/// The rules that fit a URL would make more headers than a response may have.
pub struct TooManyHeaders;

#[derive(Default)]
pub struct Headers(Vec<Rule>);

impl Headers {
    pub fn parse(text: &str) -> Self {
        let mut rules = Vec::<(&str, Changes)>::new();
        for line in lines(text) {
            if line.starts_with('/') || (line.contains("://") && !line.contains(char::is_whitespace)) {
                rules.pop_if(|(_, changes)| changes.lines() == 0);
                if rules.len() == MAX_PATTERNS {
                    break;
                }
                rules.push((line, Changes::default()));
            } else if let Some((_, changes)) = rules.last_mut()
                // One more shows that the rule is too long.
                && changes.lines() <= MAX_HEADER_LINES
            {
                match line.split_once(':').map(|(name, value)| (name.trim(), value.trim())) {
                    Some((_, "")) => {}
                    Some((name, value)) => {
                        changes.set.extend(name.parse().ok().map(|name| (name, value.into())))
                    }
                    None => changes
                        .unset
                        .extend(line.strip_prefix("! ").and_then(|name| name.trim().parse().ok())),
                }
            }
        }
        // As at Cloudflare, a block for the same URLs as an earlier one takes its place.
        let mut distinct = Vec::new();
        for (text, changes) in rules.into_iter().filter(|(_, changes)| changes.lines() > 0) {
            let Some(urls) = Self::host_and_path(text) else { continue };
            match distinct.iter_mut().find(|(earlier, _)| *earlier == urls) {
                Some(earlier) => *earlier = (urls, changes),
                None => distinct.push((urls, changes)),
            }
        }
        let rules = distinct.into_iter().filter_map(|((host, path), changes)| {
            let host = match host {
                Some(host) => Some(Pattern::new(host, '.')?),
                None => None,
            };
            Some(Rule { host, path: Pattern::new(&path, '/')?, changes })
        });
        Self(rules.collect())
    }

    fn host_and_path(text: &str) -> Option<(Option<&str>, String)> {
        let (host, path) = match text.strip_prefix("https://") {
            Some(rest) => rest.split_once('/').map_or((Some(rest), "/"), |(host, path)| (Some(host), path)),
            None => text.starts_with('/').then_some((None, text))?,
        };
        Some((host, parse_path(path)?.path().into()))
    }

    pub fn longest_rule(&self) -> usize {
        self.0.iter().map(|rule| rule.changes.lines()).max().unwrap_or(0)
    }

    /// Rules apply in the order of their lines. A header that several set gets all their values.
    pub fn apply(&self, host: &str, path: &str, headers: &mut HeaderMap) -> Result<(), TooManyHeaders> {
        let (mut ours, mut lines_left, mut bytes_left) = (HashSet::new(), MAX_HEADER_LINES, MAX_HEADER_BYTES);
        for rule in &self.0 {
            let mut captures = Captures::new();
            let fits_host =
                rule.host.as_ref().is_none_or(|hosts| hosts.capture(host, &mut captures).is_some());
            if !fits_host || rule.path.capture(path, &mut captures).is_none() {
                continue;
            }
            lines_left = lines_left.checked_sub(rule.changes.lines()).ok_or(TooManyHeaders)?;
            rule.changes.unset.iter().for_each(|name| drop(headers.remove(name)));
            for (name, template) in &rule.changes.set {
                bytes_left = bytes_left.checked_sub(name.as_str().len()).ok_or(TooManyHeaders)?;
                let value = fill(template, &captures, bytes_left).ok_or(TooManyHeaders)?;
                bytes_left -= value.len();
                let Ok(value) = HeaderValue::from_bytes(value.as_bytes()) else { continue };
                if ours.insert(name) {
                    headers.remove(name);
                }
                headers.try_append(name, value).map_err(|_| TooManyHeaders)?;
            }
        }
        Ok(())
    }
}
