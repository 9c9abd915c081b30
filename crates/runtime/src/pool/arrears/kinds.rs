//! Tells which requests are like those that have left work, by their methods and URLs.
//!
//! `/orders/17` and `/orders/18` are of one kind, and `/orders/17/paid` is of another. So are `/?do=order` and `/?do=paid`.

use std::collections::{BTreeMap, BTreeSet};

use xxhash_rust::xxh3::xxh3_64;

const WORDS: usize = 12;
/// Of a path and its query. The glue reports at least as much.
const LONGEST: usize = 256;
/// A place at which more words than this are each seen once holds a name, as in `/people/ann`.
const MOST_SINGLE_WORDS: usize = 8;
/// A kind with no more of the sample than this is rare.
const RARE: usize = 2;
const ABSENT: u64 = 0;
/// Any word with a digit in it.
const NUMBER: u64 = 1;

/// A request's method, and the parts of its path and query.
#[derive(Clone, Copy)]
pub(super) struct Words([u64; WORDS]);

impl Words {
    pub fn new(method: &str, path_and_query: &str) -> Self {
        let path = &path_and_query.as_bytes()[..path_and_query.len().min(LONGEST)];
        let parts = path.split(|byte| b"/?&=".contains(byte)).filter(|part| !part.is_empty());
        let mut parts = std::iter::once(method.as_bytes()).chain(parts);
        let word = |part: &[u8]| if part.iter().any(u8::is_ascii_digit) { NUMBER } else { xxh3_64(part) };
        Self(std::array::from_fn(|_| parts.next().map_or(ABSENT, word)))
    }

    /// Of a method, a space and a whole URL.
    pub fn of_target(target: &str) -> Self {
        let (method, url) = target.split_once(' ').unwrap_or_default();
        let rest = url.split_once("://").map_or(url, |(_, rest)| rest);
        Self::new(method, rest.find('/').map_or("", |start| &rest[start..]))
    }
}

/// The words that a kind's sample has at each place. A place with many has none here, and takes any.
#[derive(Default)]
pub(super) struct Vocabulary([BTreeSet<u64>; WORDS]);

impl Vocabulary {
    pub fn of<'a>(sample: impl Iterator<Item = &'a Words> + Clone) -> Self {
        Self(std::array::from_fn(|place| {
            let words = BTreeSet::from_iter(sample.clone().map(|words| words.0[place]));
            if words.len() > MOST_SINGLE_WORDS { BTreeSet::new() } else { words }
        }))
    }

    pub fn has(&self, words: &Words) -> bool {
        self.0.iter().zip(words.0).all(|(known, word)| known.is_empty() || known.contains(&word))
    }
}

/// `None` stands for any word.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Kind([Option<u64>; WORDS]);

impl Kind {
    pub fn matches(&self, words: &Words) -> bool {
        self.0.iter().zip(words.0).all(|(ours, theirs)| ours.is_none_or(|ours| ours == theirs))
    }

    /// Divides a sample into kinds. A crowd over many pages makes many rare ones, so those that `owe` are then joined, by method and length.
    pub fn sort<T>(sample: Vec<(Words, T)>, owes: impl Fn(&T) -> bool) -> BTreeMap<Self, Vec<(Words, T)>> {
        let mut kinds = Vec::from_iter((!sample.is_empty()).then_some((Self::default(), sample)));
        for place in 0..WORDS {
            kinds = kinds.into_iter().flat_map(|(kind, sample)| kind.divide(place, sample)).collect();
        }
        let is_rare = |all: &[(Words, T)]| all.len() <= RARE && all.iter().any(|(_, it)| owes(it));
        let are_many = kinds.iter().filter(|(_, all)| is_rare(all)).count() > MOST_SINGLE_WORDS;
        let mut joined = BTreeMap::<Self, Vec<_>>::new();
        for (mut kind, all) in kinds {
            if are_many && is_rare(&all) {
                kind.0[1..].iter_mut().for_each(|word| *word = word.filter(|word| *word == ABSENT));
            }
            joined.entry(kind).or_default().extend(all);
        }
        joined
    }

    fn divide<T>(self, place: usize, sample: Vec<(Words, T)>) -> Vec<(Self, Vec<(Words, T)>)> {
        let mut counts = BTreeMap::<u64, usize>::new();
        sample.iter().for_each(|(words, _)| *counts.entry(words.0[place]).or_default() += 1);
        let holds_names = counts.values().filter(|count| **count == 1).count() > MOST_SINGLE_WORDS;
        let mut kinds = BTreeMap::<Self, Vec<_>>::new();
        for (words, item) in sample {
            let mut kind = self;
            kind.0[place] = Some(words.0[place]).filter(|word| !holds_names || counts[word] > 1);
            kinds.entry(kind).or_default().push((words, item));
        }
        kinds.into_iter().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_like(sample: &[String], method: &str, path: &str) -> bool {
        let kinds =
            Kind::sort(sample.iter().map(|target| (Words::of_target(target), ())).collect(), |()| true);
        let words = Words::new(method, path);
        kinds
            .iter()
            .any(|(kind, all)| kind.matches(&words) && Vocabulary::of(all.iter().map(|it| &it.0)).has(&words))
    }

    #[test]
    fn numbers_do_not_tell_requests_apart_and_other_words_do() {
        let sample = ["POST https://shop.example/api/orders/17?do=order".into()];
        assert!(is_like(&sample, "POST", "/api/orders/9f2c?do=order"));
        assert!(!is_like(&sample, "GET", "/api/orders/17?do=order"));
        for other in ["/api/orders/17?do=paid", "/api/orders/17/paid?do=order", "/api/hook", "/", "/é"] {
            assert!(!is_like(&sample, "POST", other), "{other}");
        }
    }

    #[test]
    fn a_crowd_over_many_pages_is_of_one_kind() {
        let page = |number: u8| {
            let [language, shelf, thing] = [5, 6, 23].map(|count| char::from(b'a' + number % count));
            format!("/{language}/{shelf}/{thing}")
        };
        let sample = Vec::from_iter((0..40).map(|number| format!("GET http://shop{}", page(number))));
        assert!((40..250).all(|number| is_like(&sample, "GET", &page(number))));
        assert!(!is_like(&sample, "GET", "/api/paid/17") && !is_like(&sample, "POST", &page(0)));
    }

    #[test]
    fn a_place_with_many_different_words_holds_a_name() {
        let sample = Vec::from_iter(('a'..='z').map(|name| format!("GET http://shop/people/{name}/visit")));
        assert!(is_like(&sample, "GET", "/people/ann/visit"));
        assert!(!is_like(&sample, "GET", "/people/ann/paid") && !is_like(&sample, "GET", "/hooks/a/visit"));
        assert!(!is_like(&sample[..MOST_SINGLE_WORDS], "GET", "/people/ann/visit"));
    }
}
