//! Which versions serve: gradual deployments and rollbacks.

use std::collections::BTreeSet;

use leasehold_model::{
    VersionId,
    catalog::{Catalog, Function},
    version::Version,
};
use serde::Deserialize;
use serde_json::{Value, json};

use super::{
    bindings::is_dangling,
    classes,
    code_update::{self, Strategy},
    release::annotate,
};
use crate::{
    auth::Call,
    envelope::{ApiError, Json, Reply, Result, ensure, ok, time, uuid},
    history::{Annotations, Deployment, History},
    service::Offers,
};

#[derive(Deserialize)]
pub struct NewDeployment {
    versions: Vec<Share>,
    #[serde(default)]
    annotations: Annotations,
    code_update_strategy: Option<Strategy>,
}

#[derive(Deserialize)]
struct Share {
    version_id: String,
    percentage: f64,
}

fn describe(deployment: &Deployment) -> Value {
    let share = |(id, share): &(VersionId, f64)| json!({ "version_id": uuid(id.0), "percentage": share });
    json!({
        "id": uuid(deployment.id),
        "source": "wrangler",
        "strategy": "percentage",
        "author_email": "",
        "annotations": deployment.annotations,
        "versions": deployment.versions.iter().map(share).collect::<Vec<_>>(),
        "created_on": time(deployment.created_ms),
    })
}

pub async fn list(call: Call) -> Reply {
    let history = call.history(call.function()?).await?;
    ok(json!({ "deployments": history.deployments.iter().map(describe).collect::<Vec<_>>() }))
}

pub async fn create(call: Call, Json(mut new): Json<NewDeployment>) -> Reply {
    let shares = || new.versions.iter().map(|share| share.percentage);
    let whole = shares().all(|share| share >= 0.0) && (shares().sum::<f64>() - 100.0).abs() < 0.001;
    ensure(whole && new.versions.len() <= 2, || {
        ApiError::refused(10210, "a deployment has one or two versions, whose percentages add up to 100")
    })?;
    // Consumers and cron triggers run the first, so that is the one with most traffic.
    new.versions.sort_by(|a, b| b.percentage.total_cmp(&a.percentage));
    let (call, new, code_update) = (&call, &new, code_update::read(&call, new.code_update_strategy)?);
    let deployment = call.change(call.tenant.id, |mut draft| async move {
        let function = draft.function(call.param("function"))?;
        let mut history = History::clone(&*call.history(&function).await?);
        let mut versions = Vec::new();
        for share in &new.versions {
            let uploaded = history.version(&share.version_id)?;
            let version = call.version(uploaded.id).await?;
            check_fit(&draft.catalog, &function, &version)?;
            let going_back = history.deployed().all(|deployed| deployed.number > uploaded.number);
            if going_back {
                check_run_classes(call.offers, &draft.catalog, &version)?;
            }
            if let Some(serving) = function.primary_version().filter(|_| going_back && !call.forced()) {
                check_secrets(&version, call.version_if_sound(serving).await?.as_deref())?;
            }
            versions.push((version.id, share.percentage));
        }
        let annotations = annotate(new.annotations.clone(), "deployment")?;
        let deployment =
            Deployment { id: call.env.random_bytes(), created_ms: draft.now_ms, versions, annotations };
        history.deployments.insert(0, deployment.clone());
        call.put_history(&mut draft, Function { code_update, ..function }, history).await?;
        Ok((draft, deployment))
    });
    let deployment = deployment.await?;
    let (tenant, function) = (&call.tenant.name, call.param("function"));
    tracing::info!(tenant, function, versions = ?deployment.versions, "deployed");
    ok(describe(&deployment))
}

/// A version may serve only if it hosts the function's classes and all that it binds still exists.
fn check_fit(catalog: &Catalog, function: &Function, version: &Version) -> Result<()> {
    for (class, _) in classes::owned(catalog, function) {
        ensure(version.classes.get(&class.name).is_some_and(|hosted| hosted.namespace == class.id), || {
            unfit(version, format!("it is from before the migration that made the class {:?}", class.name))
        })?;
    }
    let bound = version.bindings.iter().map(|(name, binding)| (name, is_dangling(catalog, version, binding)));
    let hosted =
        version.classes.iter().map(|(name, class)| (name, catalog.namespace(class.namespace).is_none()));
    match bound.chain(hosted).find(|(_, is_gone)| *is_gone) {
        Some((name, _)) => Err(unfit(version, format!("what it calls {name:?} has been deleted"))),
        None => Ok(()),
    }
}

/// A resource that runs a class of the function, as a workflow does, would find none in a version from before its renaming.
fn check_run_classes(offers: Offers, catalog: &Catalog, old: &Version) -> Result<()> {
    let renamed = catalog.namespaces_run_by(old.function).find_map(|resource| {
        let mut bindings = old.bindings.values().filter(|binding| binding.namespace() == Some(resource.id));
        bindings
            .find_map(|binding| (offers.runs(resource)?.other_class)(resource, &binding.platform()?.settings))
    });
    renamed.map_or(Ok(()), |class| {
        Err(unfit(old, format!("it is from before the class {class:?} got that name")))
    })
}

fn unfit(version: &Version, why: String) -> ApiError {
    ApiError::refused(10210, format!("the version {} can't be deployed: {why}", uuid(version.id.0)))
}

/// Going back brings old secrets back. Wrangler asks its user about that, and then insists.
/// If the version that serves can't be read, any of them may have changed.
fn check_secrets(old: &Version, serving: Option<&Version>) -> Result<()> {
    let [old, serving] =
        [Some(old), serving].map(|it| BTreeSet::from_iter(it.into_iter().flat_map(Version::secrets)));
    let changed: BTreeSet<_> = old.symmetric_difference(&serving).map(|(name, _)| *name).collect();
    ensure(changed.is_empty(), || {
        ApiError::refused(
            10220,
            format!("The following secrets have changed: {}", Vec::from_iter(changed).join(", ")),
        )
    })
}
