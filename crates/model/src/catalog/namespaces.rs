//! Classes and resources, indexed so that no look-up walks all of a tenant's. One upload may make a
//! thousand look-ups among ten thousand, on a thread that the node's lease needs too.

use std::{collections::BTreeSet, sync::Arc};

use imbl::{OrdMap, OrdSet};

use super::Namespace;
use crate::{FunctionId, NamespaceId, TenantId};

type Index<K> = OrdMap<K, OrdSet<NamespaceId>>;

#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Namespaces {
    by_id: OrdMap<NamespaceId, Arc<Namespace>>,
    by_tenant: Index<TenantId>,
    /// Each is there under its name and its alias. Most names have one, and a set for each would be large.
    by_name: OrdSet<(TenantId, String, NamespaceId)>,
    by_function: Index<FunctionId>,
    by_host: Index<String>,
}

fn hosts(namespace: &Namespace) -> impl Iterator<Item = String> {
    namespace.detail.resource().into_iter().flat_map(|detail| BTreeSet::from_iter(detail.hosts.clone()))
}

fn names(namespace: &Namespace) -> impl Iterator<Item = (TenantId, String, NamespaceId)> {
    let names = [namespace.name.as_str()].into_iter().chain(namespace.detail.alias());
    names.map(|name| (namespace.tenant, name.to_owned(), namespace.id))
}

fn unlist<K: Ord + Clone>(index: &mut Index<K>, key: K, id: NamespaceId) {
    index[&key].remove(&id);
    if index[&key].is_empty() {
        index.remove(&key);
    }
}

impl Namespaces {
    pub fn get(&self, id: NamespaceId) -> Option<&Arc<Namespace>> {
        self.by_id.get(&id)
    }

    pub fn all(&self) -> impl Iterator<Item = &Arc<Namespace>> {
        self.by_id.values()
    }

    pub fn of_tenant(&self, tenant: TenantId) -> impl Iterator<Item = &Arc<Namespace>> {
        self.by_tenant.get(&tenant).into_iter().flatten().map(|id| &self.by_id[id])
    }

    pub fn count(&self, tenant: TenantId) -> usize {
        self.by_tenant.get(&tenant).map_or(0, OrdSet::len)
    }

    pub fn of_function(&self, function: FunctionId) -> impl Iterator<Item = &Arc<Namespace>> {
        self.by_function.get(&function).into_iter().flatten().map(|id| &self.by_id[id])
    }

    pub fn at_host(&self, host: &str) -> impl Iterator<Item = &Arc<Namespace>> + use<'_> {
        self.by_host.get(host).into_iter().flatten().map(|id| &self.by_id[id])
    }

    pub fn called(&self, tenant: TenantId, name: &str) -> impl Iterator<Item = &Arc<Namespace>> + use<'_> {
        let [first, last] = [0, 255].map(|byte| (tenant, name.to_owned(), NamespaceId([byte; 16])));
        self.by_name.range(first..=last).map(|(.., id)| &self.by_id[id])
    }

    pub fn insert(&mut self, namespace: Namespace) {
        let id = namespace.id;
        self.remove(id);
        self.by_tenant.entry(namespace.tenant).or_default().insert(id);
        self.by_name.extend(names(&namespace));
        for host in hosts(&namespace) {
            self.by_host.entry(host).or_default().insert(id);
        }
        if let Some(function) = namespace.detail.function() {
            self.by_function.entry(function).or_default().insert(id);
        }
        self.by_id.insert(id, namespace.into());
    }

    pub fn remove(&mut self, id: NamespaceId) {
        let Some(old) = self.by_id.remove(&id) else { return };
        unlist(&mut self.by_tenant, old.tenant, id);
        hosts(&old).for_each(|host| unlist(&mut self.by_host, host, id));
        names(&old).for_each(|name| drop(self.by_name.remove(&name)));
        if let Some(function) = old.detail.function() {
            unlist(&mut self.by_function, function, id);
        }
    }
}
