//! Deleting a function, and finding out what would break.

use std::{
    collections::{BTreeSet, HashMap},
    sync::Arc,
};

use leasehold_model::catalog::{Catalog, Edit, Function};
use serde_json::json;

use super::classes;
use crate::{
    auth::Call,
    change::Draft,
    envelope::{ApiError, Reply, Result, ok},
    history::Uploaded,
    routes,
    service::Offers,
};

/// The tenant's functions that serve a version of which `uses` holds.
pub async fn users_of(
    call: &Call,
    catalog: &Catalog,
    uses: impl Fn(&Uploaded) -> bool,
) -> Result<Vec<Arc<Function>>> {
    let all = call.histories_of(catalog, call.tenant.id).await?;
    Ok(all
        .into_iter()
        .filter(|(_, history)| history.deployed().any(&uses))
        .map(|(function, _)| function)
        .collect())
}

/// The names of other functions that bind this one, each with the class that it binds, if any.
async fn dependents(
    call: &Call,
    catalog: &Catalog,
    function: &Function,
) -> Result<Vec<(String, Option<String>)>> {
    let owned: HashMap<_, _> =
        classes::owned(catalog, function).map(|(class, _)| (class.id, class)).collect();
    let mut found = Vec::new();
    for (other, history) in call.histories_of(catalog, function.tenant).await? {
        for version in history.deployed().filter(|_| other.id != function.id) {
            found.extend(version.services.contains(&function.name).then(|| (other.name.clone(), None)));
            let bound = BTreeSet::from_iter(version.namespaces.iter().filter(|id| owned.contains_key(id)));
            found.extend(
                bound
                    .into_iter()
                    .map(|id| owned[id])
                    .map(|class| (other.name.clone(), Some(class.name.clone()))),
            );
        }
    }
    Ok(found)
}

pub async fn references(call: Call) -> Reply {
    let (mut services, mut objects) = (Vec::new(), Vec::new());
    for (name, class) in dependents(&call, &call.catalog, call.function()?).await? {
        let list = if class.is_some() { &mut objects } else { &mut services };
        list.push(json!({ "service": name, "durable_object_namespace_name": class }));
    }
    ok(json!({ "services": { "incoming": services }, "durable_objects": objects }))
}

pub async fn delete(call: Call) -> Reply {
    let call = &call;
    let change = call.change(call.tenant.id, |mut draft| async move {
        let function = draft.function(call.param("function"))?;
        if !call.forced()
            && let Some((other, _)) = dependents(call, &draft.catalog, &function).await?.first()
        {
            let why = format!("the Worker {other:?} binds this one; use --force to delete it anyway");
            return Err(ApiError::refused(10142, why));
        }
        remove(call.offers, &mut draft, &function);
        Ok((draft, ()))
    });
    change.await?;
    tracing::info!(tenant = call.tenant.name, function = call.param("function"), "function deleted");
    ok(())
}

/// Drafts the end of a function, of its routes and objects, and of its part as a consumer.
pub fn remove(offers: Offers, draft: &mut Draft, function: &Function) {
    let catalog = draft.catalog.clone();
    catalog.routes_of(function.id).for_each(|route| draft.push(routes::deletion(route)));
    classes::owned(&catalog, function).for_each(|(class, _)| draft.push(Edit::DeleteNamespace(class.id)));
    for resource in catalog.namespaces_run_by(function.id) {
        offers.runs(resource).inspect(|runs| (runs.orphan)(draft, resource));
    }
    draft.push(Edit::DeleteFunction(function.id));
}
