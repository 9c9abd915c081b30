//! Keeps a token for one function from reaching the rest of its tenant through that function.
//!
//! Whoever can deploy a function has all that it binds and receives. So such a token may keep or drop the function's
//! bindings, routes and queues, and only a full one can add to them.

use leasehold_model::{
    FunctionId,
    catalog::{Catalog, Detail, Edit, Hosts, Namespace, Tenant},
    version::{Binding, Version},
};

use super::{limits, refusal};
use crate::{
    envelope::{Result, ensure},
    service::OnePart,
};

const ADVICE: &str = "deploy once with a token for the whole account";

/// Refuses something that only a token for the whole tenant may do. `what` follows "can't".
pub fn require_whole_tenant(what: &str) -> Result<()> {
    limits().map_or(Ok(()), |limits| Err(refusal(&limits, &format!("{what}; {ADVICE}"))))
}

/// Every transaction passes this, whatever its route.
pub fn check_edits(before: &Catalog, after: &Catalog, edits: &[Edit]) -> Result<()> {
    let Some(limits) = limits() else { return Ok(()) };
    ensure(!limits.read_only, || refusal(&limits, "change anything"))?;
    let is_own = |id: FunctionId| {
        after
            .function(id)
            .or(before.function(id))
            .is_some_and(|it| Some(&it.name) == limits.function.as_ref())
    };
    let is_run_by_own = |namespace: &Namespace| namespace.detail.function().is_some_and(is_own);
    let foreign = |edit: &Edit| match edit {
        Edit::PutFunction(function) if is_own(function.id) => None,
        Edit::DeleteFunction(id) if is_own(*id) => None,
        Edit::PutNamespace(new) => {
            let is_its_part = match before.namespace(new.id) {
                Some(old) => is_run_by_own(old) && new.detail.function().is_none_or(is_own),
                None => is_run_by_own(new),
            };
            (!is_its_part).then(|| format!("create, take or give away {:?}", new.name))
        }
        Edit::DeleteNamespace(id) if before.namespace(*id).is_none_or(|old| is_run_by_own(old)) => None,
        Edit::PutRoute(route) => Some(format!("add the route {route}")),
        Edit::DeleteRoute { host, path, scheme } => {
            let there = before.routes_at(Hosts(host), path).iter();
            let mut others = there.filter(|old| old.scheme == *scheme && !is_own(old.function));
            others.next().map(|route| format!("delete the route {route}"))
        }
        // A draft writes a tenant's domains down before it deletes a route.
        Edit::PutTenant(new)
            if before.tenant(new.id).is_some_and(|old| **old == Tenant { domains: None, ..new.clone() }) =>
        {
            None
        }
        _ => Some("change the rest of the account".to_owned()),
    };
    edits.iter().find_map(foreign).map_or(Ok(()), |what| require_whole_tenant(&what))
}

/// `catalog` is `before` with the upload's own edits and no others, and `latest` is the version that `new` follows.
pub fn check_reach(
    before: &Catalog,
    catalog: &Catalog,
    new: &Version,
    latest: Option<&Version>,
) -> Result<()> {
    if limits().is_none() {
        return Ok(());
    }
    // Whose a new or a transferred one is, `check_edits` sees.
    let is_own = |found: &Namespace| {
        before.namespace(found.id).is_none()
            || matches!(found.detail, Detail::Durable { function, .. } if function == new.function)
    };
    // A version reaches the classes that it hosts with no binding, and it hosts another's while it expects a transfer.
    for (name, class) in &new.classes {
        let had = latest.is_some_and(|it| it.classes.values().any(|old| old.namespace == class.namespace));
        if !had && !catalog.namespace(class.namespace).is_some_and(|found| is_own(found)) {
            return require_whole_tenant(&format!("expect the class {name:?} from another Worker"));
        }
    }
    let target = |version, binding| catalog.bound(version, binding);
    let part = |binding: &Binding| binding.platform()?.settings.read::<OnePart>();
    let had = |is_alike: &dyn Fn(&Version, &Binding) -> bool| {
        latest.is_some_and(|latest| latest.bindings.values().any(|old| is_alike(latest, old)))
    };
    let reaches_further = |binding| match binding {
        &Binding::Text(_)
        | Binding::Secret(_)
        | Binding::Json(_)
        | Binding::Data(_)
        | Binding::Wasm(_)
        | Binding::VersionMetadata
        | Binding::Assets
        | Binding::Missing { .. } => false,
        Binding::Service { function, .. } if *function == new.function_name => false,
        Binding::DurableObject(_) | Binding::Platform(_) if let Some(found) = target(new, binding) => {
            !is_own(found)
                && !had(&|latest, old| {
                    catalog.bound(latest, old).is_some_and(|it| it.id == found.id)
                        && part(old) == part(binding)
                })
        }
        _ => !had(&|_, old| old == binding),
    };
    match new.bindings.iter().find(|(_, binding)| reaches_further(binding)) {
        Some((name, _)) => require_whole_tenant(&format!("add or widen the binding {name:?}")),
        None => Ok(()),
    }
}
