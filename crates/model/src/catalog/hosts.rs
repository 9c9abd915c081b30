//! Patterns of host names, which routes and the operator's grants share.

use std::{collections::BTreeMap, iter::successors};

use serde::{Deserialize, Serialize};

/// The longest name that DNS allows.
pub const MAX_HOST_BYTES: usize = 253;

/// A host name in lower case, perhaps after `*.` (its subdomains) or `*` (itself and its subdomains).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Hosts<'a>(pub &'a str);

impl<'a> Hosts<'a> {
    /// Any host that no other pattern names. It overlaps none.
    pub const UNCLAIMED: Hosts<'static> = Hosts("*");

    /// The pattern without its wildcard.
    pub fn domain(self) -> &'a str {
        self.0.trim_start_matches(['*', '.'])
    }

    pub fn has_domain(self) -> bool {
        !self.0.starts_with("*.")
    }

    pub fn has_subdomains(self) -> bool {
        self.0.starts_with('*')
    }

    pub fn covers(self, host: &str) -> bool {
        match host.strip_suffix(self.domain()) {
            Some("") => self.has_domain(),
            Some(rest) => self.has_subdomains() && rest.ends_with('.'),
            None => false,
        }
    }

    /// Whether some host fits both patterns.
    pub fn overlaps(self, other: Self) -> bool {
        if self.domain() == other.domain() {
            (self.has_domain() && other.has_domain()) || (self.has_subdomains() && other.has_subdomains())
        } else {
            self.covers(other.domain()) || other.covers(self.domain())
        }
    }
}

/// The hosts that the operator lets a tenant serve, by pattern.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Domains(pub BTreeMap<String, Domain>);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Domain {
    /// The server behind the routes, as `http://HOST[:PORT]` or `https://…`.
    pub origin: Option<String>,
}

impl Domains {
    /// The grants that take in `host`, the nearest first.
    fn covering<'a>(&'a self, host: &'a str) -> impl Iterator<Item = &'a Domain> {
        let parents = successors(Some(host), |domain| Some(domain.split_once('.')?.1)).skip(1);
        let above = parents.flat_map(|parent| [["*.", parent], ["*", parent]]);
        let is_possible = !self.0.is_empty() && host.len() <= MAX_HOST_BYTES + "*.".len();
        ([["", host], ["*", host]].into_iter().chain(above))
            .take_while(move |_| is_possible)
            .filter_map(|pattern| self.0.get(&pattern.concat()))
    }

    /// Whether every host that fits the pattern is granted by name.
    pub fn include(&self, hosts: Hosts) -> bool {
        let has = |host: &str| self.covering(host).next().is_some();
        (!hosts.has_domain() || has(hosts.domain()))
            && (!hosts.has_subdomains() || has(&format!("*.{}", hosts.domain())))
    }

    /// Whether the tenant may also take any host that no other tenant has.
    pub fn include_unclaimed(&self) -> bool {
        self.0.contains_key(Hosts::UNCLAIMED.0)
    }

    pub fn origin<'a>(&'a self, host: &'a str) -> Option<&'a str> {
        self.covering(host).find_map(|domain| domain.origin.as_deref())
    }
}
