//! The routes of one host pattern, by path. A look-up costs the same however many there are.

use std::{borrow::Cow, fmt::Write, sync::Arc};

use imbl::OrdMap;

use super::routes::{Route, Scheme};

/// One spelling for each path, so that `/café`, `/caf%c3%a9` and `/%63af%C3%A9` meet. Escapes of
/// RFC 3986's unreserved characters are decoded, and what some clients escape always is.
pub fn respelt(path: &str) -> Cow<'_, str> {
    spelt(path, |byte| !byte.is_ascii_alphanumeric() && !b"-._~".contains(&byte))
}

/// The same for a reader that decodes every escape, as a bucket does. To it `/%40a%2Fb` is `/@a/b`.
pub(super) fn decoded(path: &str) -> Cow<'_, str> {
    spelt(path, |_| false)
}

fn spelt(path: &str, keeps_escape: fn(u8) -> bool) -> Cow<'_, str> {
    let needs_escape = |byte: u8| !byte.is_ascii_graphic() || b"\"<>^`{|}".contains(&byte);
    if !path.bytes().any(|byte| byte == b'%' || needs_escape(byte)) {
        return path.into();
    }
    let digit = |byte: u8| char::from(byte).to_digit(16);
    let (mut text, mut rest) = (String::with_capacity(path.len()), path.as_bytes());
    while let [first, after @ ..] = rest {
        let (byte, is_escaped);
        (byte, is_escaped, rest) = match rest {
            [b'%', high, low, after @ ..] if let Some((high, low)) = digit(*high).zip(digit(*low)) => {
                let byte = (high * 16 + low) as u8;
                (byte, keeps_escape(byte), after)
            }
            _ => (*first, false, after),
        };
        if is_escaped || byte == b'%' || needs_escape(byte) {
            let _ = write!(text, "%{byte:02X}");
        } else {
            text.push(byte.into());
        }
    }
    text.into()
}

/// The routes at one key differ in their schemes.
type ByPath = OrdMap<Vec<u8>, Vec<Arc<Route>>>;

#[derive(Clone, Debug, Default, PartialEq)]
struct Index {
    exact: ByPath,
    prefixes: ByPath,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Paths {
    respelt: Index,
    /// The few routes that have another key when they are [`decoded`], once more.
    decoded: Index,
}

fn key(path: &str, spell: fn(&str) -> Cow<'_, str>) -> Vec<u8> {
    spell(path.strip_suffix('*').unwrap_or(path)).as_bytes().to_vec()
}

impl Paths {
    pub fn is_empty(&self) -> bool {
        self.respelt.exact.is_empty() && self.respelt.prefixes.is_empty()
    }

    pub fn all(&self) -> impl Iterator<Item = &Arc<Route>> {
        self.respelt.exact.values().chain(self.respelt.prefixes.values()).flatten()
    }

    /// The routes whose pattern is `path`, however it is spelt.
    pub fn at(&self, path: &str) -> &[Arc<Route>] {
        let map = if path.ends_with('*') { &self.respelt.prefixes } else { &self.respelt.exact };
        map.get(&key(path, respelt)).map_or(&[], Vec::as_slice)
    }

    /// Changes the routes that [`Self::at`] gives.
    pub fn change(&mut self, path: &str, change: impl FnOnce(&mut Vec<Arc<Route>>)) {
        let (before, is_prefix) = (self.at(path).to_vec(), path.ends_with('*'));
        self.respelt.change(is_prefix, key(path, respelt), change);
        if key(path, decoded) != key(path, respelt) {
            let after = self.at(path).to_vec();
            self.decoded.change(is_prefix, key(path, decoded), |routes| {
                routes.retain(|route| !before.contains(route));
                routes.extend(after);
            });
        }
    }

    /// The route with the longest path that fits `path`, which is [`respelt`].
    pub fn find(&self, scheme: Scheme, path: &str) -> Option<&Arc<Route>> {
        self.respelt.find(Some(scheme), path)
    }

    /// The best routes, for either scheme, that fit a path which is [`decoded`].
    pub fn find_decoded(&self, path: &str) -> impl Iterator<Item = &Arc<Route>> + use<'_> {
        [&self.respelt, &self.decoded].map(|index| index.find(None, path)).into_iter().flatten()
    }
}

impl Index {
    fn change(&mut self, is_prefix: bool, key: Vec<u8>, change: impl FnOnce(&mut Vec<Arc<Route>>)) {
        let map = if is_prefix { &mut self.prefixes } else { &mut self.exact };
        let mut routes = map.remove(&key).unwrap_or_default();
        change(&mut routes);
        routes.sort_by(|a, b| (a.scheme, &a.path).cmp(&(b.scheme, &b.path)));
        if !routes.is_empty() {
            map.insert(key, routes);
        }
    }

    fn find<'a>(&'a self, scheme: Option<Scheme>, path: &str) -> Option<&'a Arc<Route>> {
        let fitting = |routes: &'a Vec<Arc<Route>>| routes.iter().rfind(|route| route.takes(scheme));
        let mut path = path.as_bytes();
        if let Some(route) = self.exact.get(path).and_then(fitting) {
            return Some(route);
        }
        // A prefix of the path sorts before it, so it also begins every key between the two.
        loop {
            let (key, routes) = self.prefixes.get_prev(path)?;
            let shared = key.iter().zip(path).take_while(|(a, b)| a == b).count();
            if shared < key.len() {
                path = &path[..shared];
            } else if let Some(route) = fitting(routes) {
                return Some(route);
            } else {
                path = &path[..shared.checked_sub(1)?];
            }
        }
    }
}
