//! Which function a URL leads to. A host belongs to one tenant at most, wildcards included, so no
//! tenant can take or shadow another's traffic.

use std::{collections::BTreeSet, fmt, sync::Arc};

use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};

use super::{
    hosts::Hosts,
    paths::{Paths, decoded},
};
use crate::FunctionId;

/// Sends requests to a function.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Route {
    /// A pattern of [`Hosts`].
    pub host: String,
    /// A path, perhaps ending in `*`.
    pub path: String,
    pub function: FunctionId,
    pub custom_domain: bool,
    /// `None` takes both.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub scheme: Option<Scheme>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Scheme {
    Http,
    Https,
}

impl Scheme {
    pub const ALL: [Self; 2] = [Self::Http, Self::Https];

    pub fn prefix(self) -> &'static str {
        match self {
            Self::Http => "http://",
            Self::Https => "https://",
        }
    }
}

impl Route {
    /// A custom domain's path. It is not `/*`, so that a route may lie over a custom domain.
    pub const WHOLE_DOMAIN: &str = "*";

    /// A route for both schemes.
    pub fn new(host: impl Into<String>, path: impl Into<String>, function: FunctionId) -> Self {
        Self { host: host.into(), path: path.into(), function, custom_domain: false, scheme: None }
    }

    pub fn hosts(&self) -> Hosts<'_> {
        Hosts(&self.host)
    }

    /// Whether it takes this scheme, or either if that is `None`.
    pub fn takes(&self, scheme: Option<Scheme>) -> bool {
        self.scheme.zip(scheme).is_none_or(|(own, other)| own == other)
    }

    /// Among routes on one domain the highest wins: a route before a custom domain, then the longest
    /// path, then an exact one, then a plain host before a wildcard.
    fn rank(&self) -> impl Ord + use<> {
        let path = self.path.trim_end_matches('*');
        (!self.custom_domain, path.len(), path == self.path, !self.hosts().has_subdomains(), self.host.len())
    }
}

impl fmt::Display for Route {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let path = if self.custom_domain { "" } else { &self.path };
        write!(f, "{}{}{path}", self.scheme.map_or("", Scheme::prefix), self.host)
    }
}

/// A domain written backwards with a final dot, so that its subdomains sort just after it.
fn backwards(domain: &str) -> String {
    domain.rsplit('.').flat_map(|label| [label, "."]).collect()
}

/// By host pattern. A domain has three at most.
type OnDomain = OrdMap<String, Paths>;

#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Routes {
    /// By the domain, written backwards.
    by_domain: OrdMap<String, OnDomain>,
    by_function: OrdMap<FunctionId, OrdSet<Arc<Route>>>,
}

impl Routes {
    pub fn all(&self) -> impl Iterator<Item = &Arc<Route>> {
        self.by_domain.values().flat_map(OrdMap::values).flat_map(Paths::all)
    }

    fn on(&self, hosts: Hosts) -> Option<&Paths> {
        self.by_domain.get(&backwards(hosts.domain()))?.get(hosts.0)
    }

    pub fn at(&self, hosts: Hosts, path: &str) -> &[Arc<Route>] {
        self.on(hosts).map_or(&[], |paths| paths.at(path))
    }

    pub fn of(&self, function: FunctionId) -> impl Iterator<Item = &Arc<Route>> {
        self.by_function.get(&function).into_iter().flatten()
    }

    /// What lies on a domain and on its parents, the nearest first.
    fn upwards(&self, domain: &str) -> impl Iterator<Item = &OnDomain> + use<'_> {
        let mut key = backwards(domain);
        let parents = std::iter::from_fn(move || {
            let found = self.by_domain.get(&key);
            key.pop()?;
            key.truncate(key.rfind('.').map_or(0, |dot| dot + 1));
            Some(found)
        });
        parents.flatten()
    }

    /// Any one of the routes that name the host.
    pub fn naming(&self, host: &str) -> Option<&Arc<Route>> {
        let mut patterns = self.upwards(host).flatten();
        patterns.find(|(pattern, _)| Hosts(pattern).covers(host))?.1.all().next()
    }

    /// The nearest domain with a matching route decides.
    pub fn find(&self, scheme: Scheme, host: &str, path: &str) -> Option<&Arc<Route>> {
        let mut claimed = false;
        for on_domain in self.upwards(host) {
            let on_host = on_domain
                .iter()
                .filter(|(pattern, _)| Hosts(pattern).covers(host))
                .inspect(|_| claimed = true);
            let fitting = on_host.filter_map(|(_, paths)| paths.find(scheme, path));
            if let Some(route) = fitting.max_by_key(|route| route.rank()) {
                return Some(route);
            }
        }
        self.on(Hosts::UNCLAIMED).filter(|_| !claimed)?.find(scheme, path)
    }

    pub fn over_key(&self, host: &str, path: &str) -> Option<&Arc<Route>> {
        let path = decoded(path);
        self.upwards(host).find_map(|on_domain| {
            let on_host = on_domain.iter().filter(|(pattern, _)| Hosts(pattern).covers(host));
            on_host.flat_map(|(_, paths)| paths.find_decoded(&path)).max_by_key(|route| route.rank())
        })
    }

    /// One of `wanted` that shares a host with a route for which `is_rival` holds. It is asked about
    /// one route for each host pattern, since those are all one tenant's.
    pub fn contested<'a>(
        &self,
        wanted: impl Iterator<Item = Hosts<'a>>,
        is_rival: impl Fn(&Route) -> bool,
    ) -> Option<Hosts<'a>> {
        let wanted = wanted.filter(|hosts| *hosts != Hosts::UNCLAIMED);
        let wanted: BTreeSet<_> = wanted.map(|hosts| (backwards(hosts.domain()), hosts)).collect();
        let mut wildcard: Option<&str> = None;
        for (key, hosts) in &wanted {
            // Skipping what lies below a wildcard that passed keeps the ranges from being read twice.
            if wildcard.is_some_and(|above| key.starts_with(above) && key != above) {
                continue;
            }
            let below = (self.by_domain.range(key.clone()..))
                .take_while(|(domain, _)| hosts.has_subdomains() && domain.starts_with(key))
                .map(|(_, on_domain)| on_domain);
            let mut near = self.upwards(hosts.domain()).chain(below).flatten();
            if near.any(|(pattern, paths)| {
                hosts.overlaps(Hosts(pattern)) && paths.all().next().is_some_and(|route| is_rival(route))
            }) {
                return Some(*hosts);
            }
            if hosts.has_subdomains() {
                wildcard = Some(key);
            }
        }
        None
    }

    pub fn insert(&mut self, route: Route) {
        self.remove(route.scheme, route.hosts(), &route.path);
        let route = Arc::new(route);
        self.by_function.entry(route.function).or_default().insert(route.clone());
        let on_domain = self.by_domain.entry(backwards(route.hosts().domain())).or_default();
        on_domain.entry(route.host.clone()).or_default().change(&route.path, |all| all.push(route.clone()));
    }

    pub fn remove(&mut self, scheme: Option<Scheme>, hosts: Hosts, path: &str) {
        let found = self.at(hosts, path).iter().find(|old| old.scheme == scheme && old.path == path);
        let Some(old) = found.cloned() else { return };
        let key = backwards(hosts.domain());
        let (on_domain, of_function) = (&mut self.by_domain[&key], &mut self.by_function[&old.function]);
        on_domain[hosts.0].change(path, |all| all.retain(|route| *route != old));
        of_function.remove(&old);
        if on_domain[hosts.0].is_empty() {
            on_domain.remove(hosts.0);
        }
        if on_domain.is_empty() {
            self.by_domain.remove(&key);
        }
        if of_function.is_empty() {
            self.by_function.remove(&old.function);
        }
    }
}
