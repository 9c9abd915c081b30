//! Changes to a function that bring no new code. A change to a secret makes a new version, and the
//! others don't.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use axum::{extract::Request, response::Response};
use leasehold_model::{
    catalog::Function,
    version::{Binding, Version},
};
use serde::{Deserialize, Serialize};
use serde_json::{
    Value, json,
    value::{RawValue, to_raw_value},
};

use super::{
    bindings::{self, Declared, Keep, SECRET},
    describe,
    ignored::Observability,
    release::{Files, Recipe, Released, annotate, release},
};
use crate::{
    auth::{Call, function_in},
    envelope::{ApiError, Form, Json, Reply, Result, ensure, ok, ok_as_written, parse},
    history::{Annotations, History},
};

const MAX_TAG_BYTES: usize = 4096;

impl Call {
    /// The function that the path names, with this request's changes.
    pub fn latest_function(&self) -> Result<Arc<Function>> {
        function_in(&self.member.catalog(), self.tenant.id, self.param("function")).cloned()
    }

    pub async fn latest_version(&self) -> Result<Arc<Version>> {
        self.version(self.history(self.function()?).await?.latest()?.id).await
    }
}

async fn amend(
    call: &Call,
    bindings: BTreeMap<String, Declared>,
    keep: Keep,
    annotations: Annotations,
    deploy: bool,
) -> Result<Released> {
    let annotations = annotate(annotations, "secret")?;
    let recipe = Recipe { program: None, bindings, keep, files: Files::Kept, annotations, deploy };
    release(call, recipe, call.upload_turn(call.tenant.id).await?).await
}

fn written(value: impl Serialize) -> Box<RawValue> {
    to_raw_value(&value).expect("its keys are strings")
}

/// Sets some bindings, and removes the secrets that are `null`.
async fn merge(
    call: &Call,
    patch: BTreeMap<String, Option<Box<RawValue>>>,
    annotations: Annotations,
    deploy: bool,
) -> Result<Released> {
    let (mut set, mut removed) = (BTreeMap::new(), BTreeSet::new());
    for (name, value) in patch {
        crate::audit::note(&format!("{} the secret {name}", if value.is_some() { "set" } else { "removed" }));
        if let Some(value) = value {
            let binding = bindings::parse(call.offers, &name, &value, &mut Form(Vec::new()))?;
            set.insert(name, binding);
        } else {
            removed.insert(name);
        }
    }
    amend(call, set, Keep::AllBut(removed), annotations, deploy).await
}

fn secret_names(version: &Version) -> Vec<Value> {
    version.secrets().map(|(name, _)| json!({ "name": name, "type": SECRET })).collect()
}

pub async fn secrets(call: Call) -> Reply {
    ok(secret_names(&*call.latest_version().await?))
}

pub async fn put_secret(call: Call, Json(secret): Json<Value>) -> Reply {
    let name = secret["name"].as_str().unwrap_or_default().to_owned();
    let binding = json!({ "type": SECRET, "text": secret["text"] });
    ensure(binding["text"].is_string(), || ApiError::invalid("a secret's text must be a string"))?;
    merge(&call, [(name.clone(), Some(written(binding)))].into(), Annotations::new(), true).await?;
    ok(json!({ "name": name, "type": SECRET }))
}

pub async fn delete_secret(call: Call) -> Reply {
    let name = call.param("secret");
    ensure(matches!(call.latest_version().await?.bindings.get(name), Some(Binding::Secret(_))), || {
        ApiError::missing(10056, format!("this Worker has no secret {name:?}"))
    })?;
    merge(&call, [(name.to_owned(), None)].into(), Annotations::new(), true).await?;
    ok(())
}

#[derive(Deserialize)]
pub struct Patch {
    #[serde(alias = "secrets")]
    env: BTreeMap<String, Option<Box<RawValue>>>,
    #[serde(default)]
    annotations: Annotations,
}

pub async fn patch_secrets(call: Call, Json(patch): Json<Patch>) -> Reply {
    ok(secret_names(&merge(&call, patch.env, patch.annotations, true).await?.version))
}

pub async fn patch_latest(call: Call, Json(patch): Json<Patch>) -> Result<Response> {
    let Released { version, history, .. } = merge(&call, patch.env, patch.annotations, false).await?;
    ok_as_written(describe::in_full(call.offers, &call.catalog, &version, history.latest()?))
}

/// Replaces the list of bindings. One that has only a name and a type stays as it is.
pub async fn patch_bindings(call: Call, request: Request) -> Result<Response> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Settings {
        bindings: Vec<BTreeMap<String, Box<RawValue>>>,
    }
    let mut form = Form::read(request).await?;
    let settings: Settings = parse("the settings", &form.take("settings")?.content)?;
    let declared = settings.bindings.into_iter().map(|mut binding| {
        if binding.len() <= 2 {
            binding.retain(|field, _| field == "name");
            binding.insert("type".into(), written("inherit"));
        }
        written(binding)
    });
    let bindings = bindings::parse_all(call.offers, declared.collect(), &mut form)?;
    let Released { version, .. } = amend(&call, bindings, Keep::Dangling, Annotations::new(), true).await?;
    ok_as_written(BTreeMap::from([("bindings", bindings::describe(call.offers, &call.catalog, &version))]))
}

pub async fn unversioned(call: Call) -> Reply {
    let history = call.history(&*call.latest_function()?).await?;
    ok(json!({ "logpush": false, "tail_consumers": null, "tags": history.tags }))
}

#[derive(Deserialize)]
pub struct Unversioned {
    tags: Option<Vec<String>>,
    tail_consumers: Option<Vec<Value>>,
    observability: Option<Observability>,
}

pub async fn patch_unversioned(call: Call, Json(settings): Json<Unversioned>) -> Reply {
    ensure(settings.tail_consumers.is_none_or(|list| list.is_empty()), || {
        ApiError::unsupported("tail_consumers")
    })?;
    if let Some(observability) = settings.observability.map(|it| it.possible(&call)) {
        let change = call.edit(call.tenant.id, |draft| {
            let mut function = draft.function(call.param("function"))?;
            observability.apply(&mut function);
            draft.put_function(function);
            Ok(())
        });
        change.await?;
    }
    if let Some(tags) = &settings.tags {
        ensure(json!(tags).to_string().len() <= MAX_TAG_BYTES, || {
            ApiError::invalid("the tags are too long")
        })?;
        let call = &call;
        let change = call.change(call.tenant.id, |mut draft| async move {
            let function = draft.function(call.param("function"))?;
            let history = call.history(&function).await?;
            if history.tags != *tags {
                call.put_history(
                    &mut draft,
                    function,
                    History { tags: tags.clone(), ..History::clone(&history) },
                )
                .await?;
            }
            Ok((draft, ()))
        });
        change.await?;
    }
    unversioned(call).await
}
