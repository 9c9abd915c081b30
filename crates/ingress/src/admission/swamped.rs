//! Refuses a swamped object's excess before its handlers run. Those cost many times what a refusal here does, and would
//! take the cores that the object needs.
//!
//! The door can't know which object a request will call, so it learns what the requests whose calls are refused have in
//! common. Those that are like them are [throttled](Throttle), and so another event's page on the same route is not.
//! The throttle then keeps the object's queue short, so that it is always busy and has to refuse none.
//! journal/a-swamped-object.md has the reasons.

use std::{
    collections::HashMap,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use http::Uri;
use leasehold_turns::fates::Fate;
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use super::{Lane, throttle::Throttle};

/// The parts of a path and its query that are looked at.
const WORDS: usize = 12;
/// Fewer refusals say too little about what a crowd's requests have in common.
const LEAST_REFUSED: usize = 16;

#[derive(Default)]
pub(super) struct Swamped {
    is_in_use: AtomicBool,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    throttle: Throttle<Lane>,
    crowds: HashMap<Lane, Crowd>,
}

struct Crowd {
    /// `None` where they differ.
    words: [Option<u64>; WORDS],
    refused: usize,
}

fn words_of(url: &Uri) -> [Option<u64>; WORDS] {
    let mut words = url.path_and_query().map_or("", |it| it.as_str()).split(['/', '?', '&']);
    std::array::from_fn(|_| Some(xxh3_64(words.next().unwrap_or_default().as_bytes())))
}

impl State {
    fn add_to_crowd(&mut self, lane: Lane, url: &Uri) {
        let words = words_of(url);
        let crowd = self.crowds.entry(lane).or_insert(Crowd { words, refused: 0 });
        crowd
            .words
            .iter_mut()
            .zip(words)
            .for_each(|(common, word)| *common = word.filter(|_| *common == word));
        crowd.refused += 1;
        self.throttle.refused(lane, 1);
    }

    fn is_in_crowd(&self, lane: Lane, url: &Uri) -> bool {
        self.crowds.get(&lane).filter(|crowd| crowd.refused >= LEAST_REFUSED).is_some_and(|crowd| {
            crowd.words.iter().zip(words_of(url)).all(|(common, word)| common.is_none() || *common == word)
        })
    }
}

impl Swamped {
    /// Whether to run a request.
    pub fn pass(&self, lane: Lane, url: &Uri) -> bool {
        !self.is_in_use.load(Relaxed) || {
            let mut state = self.state.lock();
            !state.is_in_crowd(lane, url) || state.throttle.pass(lane)
        }
    }

    /// A URL may lead to many objects, by a cookie. So none is throttled for the sake of one until the node `is_delayed`.
    pub fn learn(&self, lane: Lane, url: &Uri, fate: Fate, is_delayed: bool) {
        let may_begin = fate == Fate::Refused && is_delayed;
        if !may_begin && !self.is_in_use.load(Relaxed) {
            return;
        }
        let mut state = self.state.lock();
        match fate {
            Fate::Prompt if state.is_in_crowd(lane, url) => state.throttle.answered(lane),
            Fate::Late if state.is_in_crowd(lane, url) => state.throttle.answered_late(lane),
            Fate::Refused if may_begin || state.crowds.contains_key(&lane) => {
                state.add_to_crowd(lane, url);
                self.is_in_use.store(true, Relaxed);
            }
            _ => {}
        }
    }

    pub fn tick(&self) {
        let State { throttle, crowds } = &mut *self.state.lock();
        throttle.tick(false);
        crowds.retain(|lane, _| throttle.holds(lane));
        self.is_in_use.store(throttle.is_in_use(), Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use leasehold_model::FunctionId;

    use super::*;

    fn request(path: &str) -> (Lane, Uri) {
        let url: Uri = path.parse().unwrap();
        (Lane::of(FunctionId([1; 16]), &http::Method::GET, url.path()), url)
    }

    fn passed(swamped: &Swamped, path: &str) -> usize {
        let (lane, url) = request(path);
        (0..1000).filter(|_| swamped.pass(lane, &url)).count()
    }

    fn swamp(is_delayed: bool) -> Swamped {
        let swamped = Swamped::default();
        for ticket in 0..100 {
            let (lane, url) = request(&format!("/events/e1/position?ticket={ticket}"));
            swamped.learn(lane, &url, Fate::Refused, is_delayed);
        }
        swamped
    }

    #[test]
    fn a_crowd_passes_about_as_fast_as_it_is_served_and_other_events_and_routes_all_pass() {
        let (swamped, (lane, url)) = (swamp(true), request("/events/e1/position?ticket=500"));
        (0..80).for_each(|_| swamped.learn(lane, &url, Fate::Prompt, false));
        assert_eq!(passed(&swamped, "/events/e1/position?ticket=501"), 90);
        (0..80).for_each(|_| swamped.learn(lane, &url, Fate::Late, false));
        assert_eq!(passed(&swamped, "/events/e1/position?ticket=501"), 70);
        assert_eq!(passed(&swamped, "/events/e2/position?ticket=501"), 1000);
        assert_eq!(passed(&swamped, "/events/e1/hold?ticket=501"), 1000);
    }

    #[test]
    fn nothing_is_throttled_on_a_prompt_node_or_once_the_refusals_have_ended() {
        assert_eq!(passed(&swamp(false), "/events/e1/position?ticket=1"), 1000);
        let swamped = swamp(true);
        (0..100).for_each(|_| swamped.tick());
        assert_eq!(passed(&swamped, "/events/e1/position?ticket=1"), 1000);
    }
}
