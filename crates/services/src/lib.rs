//! The services behind functions' bindings. Each is a folder here, and an entry in [`SERVICES`].
//!
//! What they save is in objects, so they share the one replication path and its promises: what was
//! confirmed is in the bucket, and a deposed owner confirms nothing.

mod ai;
mod analytics;
mod cache;
mod capacity;
mod clock;
mod countdowns;
mod cron;
mod d1;
mod dispatch;
mod email;
#[doc(hidden)]
pub mod fuzz;
mod grants;
mod hyperdrive;
mod images;
mod kv;
mod loader;
mod parts;
mod past;
mod queue;
mod r2;
mod rate_limit;
mod revert;
mod secrets_store;
mod service;
mod started;
mod table;
#[cfg(test)]
mod testing;
mod wire;
mod workflow;

use std::sync::{Arc, LazyLock};

use leasehold_api::service::{Offer, Offers};
use leasehold_model::{
    FunctionId, Kind, Tally, VersionId,
    catalog::{Catalog, Namespace, Tenant},
    version::Version,
};
use leasehold_runtime::config::Wiring;

use self::service::{Node, Service};
pub use self::{
    ai::{AiEndpoint, AiModel, AiModels},
    cache::{Scope as CacheScope, WorkersCache},
    email::SmtpRelay,
    kv::{KvNews, KvWrites, Running, is_kv_write},
    revert::PutBack,
    service::{Definition, HeadFromJson, Layout, Options, Site},
    started::Services,
    table::{
        bodies_folder, partition_ids,
        stored::{BodyFile, StoredKey, StoredPartition},
    },
};

static SERVICES: LazyLock<Vec<Listed>> = LazyLock::new(|| {
    vec![
        listed::<kv::Kv>(),
        listed::<r2::R2>(),
        listed::<d1::D1>(),
        listed::<queue::Queues>(),
        listed::<cron::Crons>(),
        listed::<cache::Cache>(),
        listed::<rate_limit::RateLimits>(),
        listed::<analytics::Analytics>(),
        listed::<workflow::Workflows>(),
        listed::<hyperdrive::Hyperdrive>(),
        listed::<secrets_store::SecretsStore>(),
        listed::<loader::Loader>(),
        listed::<dispatch::Dispatch>(),
        listed::<ai::Ai>(),
        listed::<email::Email>(),
        listed::<images::Images>(),
    ]
});

struct Listed {
    definition: Definition,
    start: fn(&Node) -> Box<dyn Service>,
    site: fn(&Catalog, &str, &str) -> Option<Site>,
}

fn listed<S: Service>() -> Listed {
    Listed { definition: S::definition(), start: |node| Box::new(S::start(node)), site: S::site }
}

pub fn definitions() -> impl Iterator<Item = &'static Definition> {
    SERVICES.iter().map(|listed| &listed.definition)
}

/// For the API.
pub fn offers() -> Offers {
    static OFFERS: LazyLock<Vec<Offer>> = LazyLock::new(|| definitions().map(|it| it.offer).collect());
    Offers(&OFFERS)
}

/// The service whose resources are of this kind, as usage names it.
pub fn name_of(kind: Kind) -> &'static str {
    let service = definitions().find(|it| it.offer.resource.is_some_and(|it| it.kind == kind));
    service.map_or(Tally::OBJECTS, |service| service.name)
}

/// For ingress. `host` is in lower case, with no port.
pub fn site(catalog: &Catalog, base_domain: &str, host: &str) -> Option<Site> {
    SERVICES.iter().find_map(|listed| (listed.site)(catalog, base_domain, host))
}

/// For a process's configuration.
pub fn wiring(r#type: &str) -> Option<Wiring> {
    offers().binding(r#type).map(|(_, binding)| binding.wiring)
}

/// For the objects that a service runs in workerd.
pub fn code(kind: Kind) -> Option<fn(&Namespace) -> Version> {
    if let Layout::Database { code } = Layout::of(kind)? { Some(code) } else { None }
}

/// Tables have none, since the files of their old values are deleted.
pub fn has_history(kind: Kind) -> bool {
    kind == Kind::Durable || code(kind).is_some()
}

fn kinds() -> impl Iterator<Item = Kind> {
    definitions().flat_map(|service| &service.objects).map(|(kind, _)| *kind)
}

/// What to run for a function's queue and cron events, unless nothing may be.
fn runnable(catalog: &Catalog, function: FunctionId) -> Option<(&Arc<Tenant>, VersionId)> {
    let function = catalog.function(function)?;
    catalog
        .tenant(function.tenant)
        .filter(|tenant| !tenant.suspended && !tenant.is_drill)
        .zip(function.primary_version())
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn no_two_services_share_a_kind_or_a_type_of_binding() {
        let mut kinds = BTreeSet::from([Kind::Durable, Kind::JANITOR, ai::GRANTS.kind, email::GRANTS.kind]);
        let mut types = BTreeSet::new();
        for Definition { name, offer, objects } in definitions() {
            let mut own = Vec::from_iter(objects.iter().map(|(kind, _)| *kind));
            let is_erased = offer.resource.is_some() || own.iter().all(|kind| !kind.is_listed());
            assert!(is_erased, "{name} has objects, and no resource for them to lie in");
            own.extend(offer.resource.map(|it| it.kind).filter(|kind| !own.contains(kind)));
            assert!(own.into_iter().all(|kind| kinds.insert(kind)), "a kind of {name} is taken");
            assert!(offer.binding.is_none_or(|it| types.insert(it.name)), "the type of {name} is taken");
        }
    }
}
