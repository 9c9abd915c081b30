//! The `_redirects` and `_headers` files. A line that makes no sense is skipped and noted,
//! and the rest apply. Matching takes time linear in the URL, whatever a tenant wrote.

use std::collections::{HashMap, HashSet};

use http::{HeaderMap, HeaderName, HeaderValue, StatusCode};
use url::{Position, Url};

use crate::{
    manifest::HtmlHandling,
    pattern::{Captures, Pattern, fill, pieces},
    skipped::{Skipped, lines},
};

const MAX_FIXED_REDIRECTS: usize = 2000;
const MAX_PATTERNS: usize = 100;
/// The lines of `_headers` that may apply to one response, and the bytes that they may add to it.
pub const MAX_HEADER_LINES: usize = 1000;
const MAX_HEADER_BYTES: usize = 128 << 10;
const MAX_LOCATION_BYTES: usize = 32 << 10;

const SAME_SOURCE: &str = "an earlier rule has the same source";
const BAD_PATTERN: &str = "its pattern has two splats, or two placeholders of one name";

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
    pub fn parse(text: &str, html: HtmlHandling, skipped: &mut Skipped) -> Self {
        let (mut rules, mut sources) = (Self::default(), HashSet::new());
        for (number, line) in lines(text) {
            let rule = line.and_then(|line| Self::parse_line(line, html));
            let Some((from, redirect)) = skipped.unless(number, rule) else { continue };
            let plain = !from.contains('*') && pieces(&from).all(|(_, name)| name.is_none());
            let is_fixed = plain && rules.patterns.is_empty();
            if is_fixed && rules.fixed.len() == MAX_FIXED_REDIRECTS {
                skipped.past_limit(number, || {
                    format!("there may be {MAX_FIXED_REDIRECTS} static rules at most")
                });
            } else if rules.patterns.len() == MAX_PATTERNS {
                skipped.past_limit(number, || {
                    format!(
                        "there may be {MAX_PATTERNS} dynamic rules at most. Every rule after the first with a splat \
                         or placeholder counts as one, so put the static rules first"
                    )
                });
            } else if is_fixed {
                if rules.fixed.contains_key(&from) {
                    skipped.note(number, SAME_SOURCE);
                }
                rules.fixed.entry(from).or_insert(redirect);
            } else if let Some(pattern) = skipped.unless(number, Pattern::new(&from, '/').ok_or(BAD_PATTERN))
            {
                rules.patterns.push((pattern, redirect));
                if rules.fixed.contains_key(&from) || !sources.insert(from) {
                    skipped.note(number, SAME_SOURCE);
                }
            }
        }
        rules
    }

    fn parse_line(line: &str, html: HtmlHandling) -> Result<(String, Redirect), &'static str> {
        let words: Vec<_> = line.split_whitespace().take_while(|word| !word.starts_with('#')).collect();
        let (from, to, status) = match words[..] {
            [from, to] => (from, to, Some(StatusCode::FOUND)),
            [from, to, status] => (from, to, status.parse().ok()),
            _ => return Err("it is not a source, a target and perhaps a status"),
        };
        let status = (status.filter(|status| matches!(status.as_u16(), 200 | 301..=303 | 307 | 308)))
            .ok_or("its status is not 200, 301, 302, 303, 307 or 308")?;
        let source = parse_path(from).filter(|_| !from.contains("://") || from.starts_with('/'));
        let to_index = to.ends_with("/index") || to.ends_with("/index.html");
        let loops = from.ends_with("/*") || (from.ends_with('/') && html != HtmlHandling::None);
        match to.starts_with('/') {
            true if to_index && loops => Err("a redirect to an index page would lead back to it"),
            false if !to.starts_with("https://") => Err("its target starts with neither / nor https://"),
            false if status == StatusCode::OK => Err("a rule with status 200 must lead to a path"),
            _ => Ok((
                source.ok_or("its source is not a path")?.path().into(),
                Redirect { status, to: to.into() },
            )),
        }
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

    fn add(&mut self, line: &str) -> Result<(), &'static str> {
        let name = |text: &str| text.trim().parse().map_err(|_| "the header's name is not valid");
        match line.split_once(':').map(|(name, value)| (name, value.trim())) {
            Some((_, "")) => return Err("the header has no value"),
            Some((_, value)) if HeaderValue::from_bytes(value.as_bytes()).is_err() => {
                return Err("the header's value has a control character");
            }
            Some((text, value)) => self.set.push((name(text)?, value.into())),
            None => {
                self.unset.push(name(line.strip_prefix("! ").ok_or("it is neither a path nor a header")?)?)
            }
        }
        Ok(())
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
    pub fn parse(text: &str, skipped: &mut Skipped) -> Self {
        let mut blocks = Vec::<(usize, &str, Changes)>::new();
        let drop_if_empty = |blocks: &mut Vec<(usize, &str, Changes)>, skipped: &mut Skipped| {
            if let Some((number, ..)) = blocks.pop_if(|(.., changes)| changes.lines() == 0) {
                skipped.note(number, "no header follows the path");
            }
        };
        for (number, line) in lines(text) {
            let Some(line) = skipped.unless(number, line) else { continue };
            if line.starts_with('/') || (line.contains("://") && !line.contains(char::is_whitespace)) {
                drop_if_empty(&mut blocks, skipped);
                if blocks.len() == MAX_PATTERNS {
                    skipped.past_limit(number, || format!("there may be {MAX_PATTERNS} rules at most"));
                    break;
                }
                blocks.push((number, line, Changes::default()));
                continue;
            }
            let Some((.., changes)) =
                skipped.unless(number, blocks.last_mut().ok_or("no path comes before it"))
            else {
                continue;
            };
            // One more shows that the rule is too long.
            if changes.lines() <= MAX_HEADER_LINES {
                skipped.unless(number, changes.add(line));
            }
            if changes.lines() > MAX_HEADER_LINES {
                skipped.past_limit(number, || format!("a rule may have {MAX_HEADER_LINES} lines at most"));
            }
        }
        drop_if_empty(&mut blocks, skipped);
        // As at Cloudflare, a block for the same URLs as an earlier one takes its place.
        let mut distinct = Vec::new();
        for (number, text, changes) in blocks {
            let urls = Self::host_and_path(text).ok_or("it starts with neither / nor https://");
            let Some(urls) = skipped.unless(number, urls) else { continue };
            match distinct.iter_mut().find(|(_, earlier, _)| *earlier == urls) {
                Some(earlier) => {
                    let (replaced, ..) = std::mem::replace(earlier, (number, urls, changes));
                    skipped.note(replaced, "a later rule for the same path takes its place");
                }
                None => distinct.push((number, urls, changes)),
            }
        }
        let rule = |(host, path): (Option<&str>, String), changes| {
            let host = match host {
                Some(host) => Some(Pattern::new(host, '.')?),
                None => None,
            };
            Some(Rule { host, path: Pattern::new(&path, '/')?, changes })
        };
        let rules = (distinct.into_iter()).filter_map(|(number, urls, changes)| {
            skipped.unless(number, rule(urls, changes).ok_or(BAD_PATTERN))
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

    #[cfg(test)]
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
