//! Which calls or requests are alike. A crowd is of few kinds, so a lane for each kind keeps the others out of its queue.

use std::hash::{BuildHasher, Hash, Hasher};

use foldhash::quality::FixedState;

/// The parts of a path that are looked at.
const WORDS: usize = 8;

/// The default is the kind of whatever has neither a method nor a route.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Kind(pub u32);

impl Kind {
    /// That of an RPC.
    pub fn of_method(name: &str) -> Self {
        Self(FixedState::default().hash_one(name) as u32)
    }

    /// Parts of the path that have a digit are alike, so `/orders/17` and `/orders/18` are of one kind, and `/orders/17/paid` is of another.
    ///
    /// Paths may hold names too. So there are only 256 kinds that read and 256 that write, and a rare one waits for few others.
    pub fn of_request(method: &str, path: &str) -> Self {
        let mut route = FixedState::default().build_hasher();
        for word in path.split('/').filter(|word| !word.is_empty()).take(WORDS) {
            let has_digit = word.bytes().any(|byte| byte.is_ascii_digit());
            (if has_digit { "0" } else { word }).hash(&mut route);
        }
        let writes = !matches!(method, "GET" | "HEAD");
        Self(u32::from_le_bytes([route.finish() as u8, writes.into(), 1, 0]))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn numbers_do_not_tell_requests_apart_and_other_words_do() {
        let map = Kind::of_request("GET", "/api/e17/map");
        assert_eq!(map, Kind::of_request("HEAD", "/api/9f2c/map/"));
        for path in ["/api/e17/position", "/api/e17", "/api/e17/map/3", "/api/e17/hold", "/", "/é"] {
            assert_ne!(map, Kind::of_request("GET", path), "{path}");
        }
    }

    #[test]
    fn reads_of_any_number_of_names_are_of_few_kinds_and_no_write_is_of_those() {
        let kinds = |method| {
            let names = ('a'..='z').flat_map(|first| ('a'..='z').map(move |last| format!("/{first}{last}")));
            HashSet::<_>::from_iter(names.map(|path| Kind::of_request(method, &path)))
        };
        assert!(kinds("GET").len() <= 256 && kinds("GET").is_disjoint(&kinds("POST")));
    }
}
