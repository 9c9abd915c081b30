//! Which of a function's paths call its objects.
//!
//! A request that runs with the objects waits for their writes and is lost with their node. A health check
//! or a landing page must do neither. So once most requests of a shape have been answered with no call to an
//! object, the rest run in stateless processes. A wrong guess either way gives the right answer.
//!
//! Only the objects' node sees which requests call them. Other nodes take its word.

use std::collections::{HashMap, HashSet};

use http::Method;
use indexmap::IndexSet;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

const MOST_SHAPES: usize = 256;
const SHAPES_TOLD: usize = 8;
/// How many answers without objects it takes to outweigh a long history of calls.
const LONGEST_MEMORY: i8 = 8;
/// How many requests in a row must call objects for the next to be expected to: at first, and after one that didn't.
const CALLS_AT_FIRST: u8 = 3;
const CALLS_AFTER_AN_EXCEPTION: u8 = 64;

/// A method and a path, in which any segment with a digit stands for all such segments.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Shape(pub u64);

impl Shape {
    pub fn of(method: &Method, path: &str) -> Self {
        let mut hash = Xxh3::new();
        hash.update(method.as_str().as_bytes());
        for segment in path.split('/') {
            let is_id = segment.bytes().any(|byte| byte.is_ascii_digit());
            hash.update(if is_id { b"0" } else { segment.as_bytes() });
            hash.update(b"/");
        }
        Self(hash.digest())
    }
}

/// What a request is expected to need.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Need {
    /// Objects that its function hosts. It is cheapest in their process.
    Objects,
    Nothing,
    /// Some requests of its shape call objects, and a few don't.
    Either,
    #[default]
    Unknown,
}

/// What is known of one version's shapes.
#[derive(Default)]
pub(crate) struct Paths {
    /// The stateless ones that have been seen again, which a crawler's one-off paths don't push out.
    repeated: IndexSet<Shape>,
    new: IndexSet<Shape>,
    others: HashMap<Shape, History>,
    /// Those that were stateless in earlier versions.
    earlier: HashSet<Shape>,
}

#[derive(Clone, Copy)]
struct History {
    /// Its answers without objects, less its others.
    score: i8,
    /// How many more requests in a row must call objects.
    doubt: u8,
    has_had_exception: bool,
}

/// What the objects' node tells one that has sent or offered it a request.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Lessons {
    /// Of that request's shape.
    pub need: Need,
    /// Other shapes.
    pub stateless: Option<Shape>,
    pub with_objects: Vec<Shape>,
    /// The request calls objects, and their process had no time for it.
    pub ran_apart: bool,
}

impl Paths {
    pub fn need(&mut self, shape: Shape) -> Need {
        if self.repeated.len() < MOST_SHAPES && self.new.swap_remove(&shape) {
            self.repeated.insert(shape);
        }
        if self.is_stateless(shape) {
            return Need::Nothing;
        }
        match self.others.get(&shape) {
            Some(History { doubt: 0, .. }) => Need::Objects,
            Some(History { has_had_exception: true, .. }) => Need::Either,
            _ => Need::Unknown,
        }
    }

    pub fn is_stateless(&self, shape: Shape) -> bool {
        self.repeated.contains(&shape) || self.new.contains(&shape)
    }

    pub fn was_stateless(&self, shape: Shape) -> bool {
        self.earlier.contains(&shape)
    }

    /// A stateless shape to tell another node of.
    pub fn any_stateless(&self) -> Option<Shape> {
        let shapes = if self.new.is_empty() || !self.repeated.is_empty() && rand::random() {
            &self.repeated
        } else {
            &self.new
        };
        shapes.get_index(rand::random_range(..shapes.len().max(1))).copied()
    }

    /// A few of the shapes that call objects, to tell another node of.
    pub fn some_with_objects(&self) -> Vec<Shape> {
        let known = self.others.iter().filter(|(_, history)| history.doubt == 0);
        known.map(|(shape, _)| *shape).take(SHAPES_TOLD).collect()
    }

    /// For a request that ran beside the objects.
    pub fn answered(&mut self, shape: Shape, called_objects: bool) {
        let history = self.history(shape);
        history.score = (history.score + if called_objects { -1 } else { 1 }).clamp(-LONGEST_MEMORY, 1);
        history.doubt = history.doubt.saturating_sub(1);
        if !called_objects {
            let need = if history.score > 0 { Need::Nothing } else { Need::Either };
            self.learn(shape, need);
        }
    }

    /// Takes the word of the objects' node.
    pub fn hear(&mut self, shape: Shape, lessons: &Lessons) {
        self.learn(shape, lessons.need);
        lessons.stateless.inspect(|other| self.learn(*other, Need::Nothing));
        lessons.with_objects.iter().for_each(|other| self.learn(*other, Need::Objects));
    }

    fn learn(&mut self, shape: Shape, need: Need) {
        match need {
            Need::Objects => self.history(shape).doubt = 0,
            Need::Either => {
                let history = self.history(shape);
                (history.doubt, history.has_had_exception) = (CALLS_AFTER_AN_EXCEPTION, true);
            }
            Need::Nothing if !self.repeated.contains(&shape) => {
                if self.new.len() >= MOST_SHAPES {
                    self.new.clear();
                }
                self.new.insert(shape);
            }
            Need::Nothing | Need::Unknown => {}
        }
    }

    pub fn for_next_version(&self) -> Self {
        let still = self.earlier.iter().filter(|shape| !self.others.contains_key(shape));
        let stateless = self.repeated.iter().chain(&self.new).chain(still);
        Self { earlier: stateless.take(MOST_SHAPES).copied().collect(), ..Self::default() }
    }

    fn history(&mut self, shape: Shape) -> &mut History {
        if self.others.len() >= MOST_SHAPES && !self.others.contains_key(&shape) {
            self.others.clear();
        }
        self.others.entry(shape).or_insert(History {
            score: 0,
            doubt: CALLS_AT_FIRST,
            has_had_exception: false,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get(path: &str) -> Shape {
        Shape::of(&Method::GET, path)
    }

    #[test]
    fn ids_share_a_shape_and_names_and_methods_do_not() {
        assert_eq!(get("/posts/17/likes"), get("/posts/a9f/likes"));
        assert_ne!(get("/posts/17"), get("/posts/17/"));
        assert_ne!(get("/health"), get("/count"));
        assert_ne!(get("/count"), Shape::of(&Method::POST, "/count"));
    }

    #[test]
    fn a_path_that_mostly_calls_objects_stays_with_them_and_is_not_relied_on_to() {
        let (mut paths, seats) = (Paths::default(), get("/seats"));
        for request in 1..100 {
            paths.answered(seats, request % 4 != 0);
            assert!(request < 4 || paths.need(seats) == Need::Either);
        }
        (0..CALLS_AFTER_AN_EXCEPTION).for_each(|_| paths.answered(seats, true));
        assert_eq!(paths.need(seats), Need::Objects);
        let stays = |_: &u32| (paths.answered(seats, false), paths.need(seats)).1 == Need::Either;
        assert_eq!((0..20).take_while(stays).count(), 8);
        assert_eq!(paths.need(seats), Need::Nothing);
    }

    #[test]
    fn another_node_learns_a_path_that_it_has_never_been_asked_for() {
        let (mut owner, mut other) = (Paths::default(), Paths::default());
        assert!(owner.any_stateless().is_none());
        owner.answered(get("/health"), false);
        other.learn(owner.any_stateless().unwrap(), Need::Nothing);
        assert_eq!(["/health", "/seats"].map(|path| other.need(get(path))), [Need::Nothing, Need::Unknown]);
    }

    #[test]
    fn only_answers_show_that_a_path_calls_objects() {
        let (mut paths, seats) = (Paths::default(), get("/seats"));
        assert!((0..10).all(|_| paths.need(seats) == Need::Unknown));
        let needs = [(); 3].map(|()| (paths.answered(seats, true), paths.need(seats)).1);
        assert_eq!(needs, [Need::Unknown, Need::Unknown, Need::Objects]);
    }

    #[test]
    fn a_deploy_forgets_what_paths_need_but_not_which_were_stateless() {
        let (mut paths, [health, seats]) = (Paths::default(), ["/health", "/seats"].map(get));
        paths.learn(health, Need::Nothing);
        paths.learn(seats, Need::Objects);
        let mut paths = paths.for_next_version().for_next_version();
        assert_eq!(
            [health, seats].map(|it| (paths.need(it), paths.was_stateless(it))),
            [(Need::Unknown, true), (Need::Unknown, false)]
        );
        paths.answered(health, true);
        assert!(!paths.for_next_version().was_stateless(health));
    }

    #[test]
    fn a_path_in_use_outlasts_a_crawl() {
        let mut paths = Paths::default();
        paths.answered(get("/health"), false);
        assert_eq!(paths.need(get("/health")), Need::Nothing);
        (0..10_000).for_each(|page| paths.answered(Shape(page), false));
        assert_eq!([get("/health"), Shape(0)].map(|it| paths.need(it)), [Need::Nothing, Need::Unknown]);
    }
}
