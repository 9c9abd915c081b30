//! The `_redirects` and `_headers` files. As at Cloudflare, a line that makes no sense is skipped
//! and the rest apply. Matching takes time linear in the URL, whatever a tenant wrote.

use std::collections::{HashMap, HashSet};

use http::{HeaderMap, HeaderName, HeaderValue, StatusCode};
use regex_lite::{Captures, Regex};
use url::{Position, Url};

use crate::manifest::HtmlHandling;

const MAX_LINE_BYTES: usize = 2000;
const MAX_FIXED_REDIRECTS: usize = 2000;
const MAX_PATTERNS: usize = 100;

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

/// Splits `text` into literal parts and the names of its `:placeholders`.
fn pieces(mut text: &str) -> impl Iterator<Item = (&str, Option<&str>)> {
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

/// A path, perhaps after `https://host`, with a `*` and `:placeholders`.
struct Pattern {
    regex: Regex,
    has_host: bool,
}

impl Pattern {
    fn new(host: Option<&str>, path: &str) -> Option<Self> {
        let mut source = String::from("^");
        for (text, stop) in [(host.unwrap_or(""), "/."), (path, "/")] {
            for (literal, name) in pieces(text) {
                source += &regex_lite::escape(literal).replace(r"\*", "(?<splat>.*)");
                source.extend(name.map(|name| format!("(?<{name}>[^{stop}]+)")));
            }
        }
        Some(Self { regex: Regex::new(&(source + "$")).ok()?, has_host: host.is_some() })
    }

    fn captures<'a>(&self, host_and_path: &'a str) -> Option<Captures<'a>> {
        let start = if self.has_host { 0 } else { host_and_path.find('/')? };
        self.regex.captures(&host_and_path[start..])
    }
}

fn fill(template: &str, captures: &Captures) -> String {
    pieces(template)
        .flat_map(|(literal, name)| match name.map(|name| (name, captures.name(name))) {
            Some((_, Some(value))) => [literal, value.as_str(), ""],
            Some((name, None)) => [literal, ":", name],
            None => [literal, "", ""],
        })
        .collect()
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
                rules.patterns.extend(Pattern::new(None, &from).map(|pattern| (pattern, redirect)));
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
                Some(Redirect { status: rule.status, to: fill(&rule.to, &pattern.captures(path)?) })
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

#[derive(Default)]
pub struct Headers(Vec<(Pattern, Changes)>);

impl Headers {
    pub fn parse(text: &str) -> Self {
        let mut rules = Vec::<(&str, Changes)>::new();
        for line in lines(text) {
            if line.starts_with('/') || (line.contains("://") && !line.contains(char::is_whitespace)) {
                rules.pop_if(|(_, changes)| changes.set.is_empty() && changes.unset.is_empty());
                if rules.len() == MAX_PATTERNS {
                    break;
                }
                rules.push((line, Changes::default()));
            } else if let Some((_, changes)) = rules.last_mut() {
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
        Self(rules.into_iter().filter_map(|(text, changes)| Some((Self::pattern(text)?, changes))).collect())
    }

    fn pattern(text: &str) -> Option<Pattern> {
        let (host, path) = match text.strip_prefix("https://") {
            Some(rest) => rest.split_once('/').map_or((Some(rest), "/"), |(host, path)| (Some(host), path)),
            None => text.starts_with('/').then_some((None, text))?,
        };
        Pattern::new(host, parse_path(path)?.path())
    }

    /// Rules apply in the order of their lines. A header that several set gets all their values.
    pub fn apply(&self, host: &str, path: &str, headers: &mut HeaderMap) {
        if self.0.is_empty() {
            return;
        }
        let url = [host, path].concat();
        let mut ours = HashSet::new();
        for (pattern, changes) in &self.0 {
            let Some(captures) = pattern.captures(&url) else { continue };
            changes.unset.iter().for_each(|name| drop(headers.remove(name)));
            for (name, template) in &changes.set {
                let Ok(value) = HeaderValue::try_from(fill(template, &captures)) else { continue };
                if ours.insert(name) {
                    headers.remove(name);
                }
                headers.append(name, value);
            }
        }
    }
}
