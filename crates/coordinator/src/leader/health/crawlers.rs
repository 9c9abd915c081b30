//! Tells a node with a narrow link to the store from a fleet in which every link is narrow.
//!
//! A large write holds up all others on its node for as long as it takes to send. A node with a wider link would end
//! that, but if there is none the write would depose each owner in turn, and never be saved.

use std::{collections::BTreeMap, time::Duration};

use leasehold_model::Tick;

const REMEMBERED_FOR: Duration = Duration::from_secs(3600);

/// The nodes whose logs have crawled lately, by name, which outlasts an incarnation.
#[derive(Default)]
pub struct Crawlers(BTreeMap<String, Tick>);

impl Crawlers {
    /// Notes that a node's log crawls, and says whether it is the only one that has.
    pub fn is_alone(&mut self, now: Tick, name: &str) -> bool {
        self.0.insert(name.to_owned(), now);
        self.0.retain(|_, at| now - *at < REMEMBERED_FOR);
        self.0.len() == 1
    }
}
