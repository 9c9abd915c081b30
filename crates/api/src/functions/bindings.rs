//! Bindings, from the names and ids in a config to the things of one tenant, and back.

use std::collections::BTreeMap;

use leasehold_model::{
    Kind, NamespaceId,
    catalog::{Catalog, Detail},
    version::{Binding, Version},
};
use serde::Deserialize;
use serde_json::{Value, json};

use super::{classes, release::Recipe};
use crate::{
    auth::Call,
    change::Draft,
    envelope::{ApiError, Field, Form, Result, check_name, ensure},
    resources::{self, MAX_DELAY_SECONDS},
};

pub const SECRET: &str = "secret_text";
const MAX_BINDINGS: usize = 1024;
const MAX_NAME_BYTES: usize = 256;

/// A binding as it is asked for.
pub enum Declared {
    Ready(Binding),
    /// As in the latest version.
    Inherited,
    Resource {
        kind: Kind,
        reference: String,
        delay_seconds: Option<u32>,
    },
    Class {
        class: String,
        function: Option<String>,
    },
}

/// Which of the latest version's bindings carry over without being named.
pub enum Keep {
    Types(Vec<String>),
    AllBut(Vec<String>),
}

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
enum Wire {
    Inherit,
    PlainText {
        text: String,
    },
    SecretText {
        text: String,
    },
    Json {
        json: Value,
    },
    TextBlob {
        part: String,
    },
    DataBlob {
        part: String,
    },
    WasmModule {
        part: String,
    },
    VersionMetadata,
    Assets,
    KvNamespace {
        namespace_id: String,
    },
    R2Bucket {
        bucket_name: String,
        jurisdiction: Option<String>,
    },
    Queue {
        queue_name: String,
        delivery_delay: Option<u32>,
    },
    D1 {
        id: Option<String>,
        database_id: Option<String>,
    },
    DurableObjectNamespace {
        class_name: String,
        script_name: Option<String>,
    },
    Service {
        service: String,
        entrypoint: Option<String>,
        props: Option<Value>,
    },
    Ratelimit {
        namespace_id: String,
        simple: Rate,
    },
    AnalyticsEngine {
        dataset: Option<String>,
    },
    #[serde(other)]
    Unsupported,
}

#[derive(Deserialize)]
struct Rate {
    limit: u32,
    period: u32,
}

pub fn text(Field { name, content, .. }: Field) -> Result<String> {
    String::from_utf8(content.into())
        .map_err(|_| ApiError::invalid(format!("the part {name:?} is not UTF-8")))
}

/// Takes the parts that bindings name out of `form`.
pub fn parse_all(list: Vec<Value>, form: &mut Form) -> Result<BTreeMap<String, Declared>> {
    ensure(list.len() <= MAX_BINDINGS, too_many)?;
    let mut bindings = BTreeMap::new();
    for value in list {
        let name = value["name"].as_str().unwrap_or_default();
        let twice = bindings.insert(name.to_owned(), parse(name, &value, form)?).is_some();
        ensure(!twice, || ApiError::refused(10053, format!("two bindings are named {name:?}")))?;
    }
    Ok(bindings)
}

fn too_many() -> ApiError {
    ApiError::invalid(format!("a Worker may have {MAX_BINDINGS} bindings at most"))
}

pub fn parse(name: &str, value: &Value, form: &mut Form) -> Result<Declared> {
    ensure((1..=MAX_NAME_BYTES).contains(&name.len()) && !name.contains(char::is_control), || {
        ApiError::invalid(format!("a binding's name must be 1 to {MAX_NAME_BYTES} bytes of printable text"))
    })?;
    let invalid =
        |why: &dyn std::fmt::Display| ApiError::invalid(format!("the binding {name:?} is not valid: {why}"));
    let short = |text: &str| match text.len() {
        ..=MAX_NAME_BYTES => Ok(text.to_owned()),
        _ => Err(invalid(&format!("a name in it is over {MAX_NAME_BYTES} bytes"))),
    };
    let resource = |kind, reference| Declared::Resource { kind, reference, delay_seconds: None };
    Ok(match Wire::deserialize(value).map_err(|error| invalid(&error))? {
        Wire::Inherit => Declared::Inherited,
        Wire::PlainText { text } => Declared::Ready(Binding::Text(text)),
        Wire::SecretText { text } => Declared::Ready(Binding::Secret(text)),
        Wire::Json { json } => Declared::Ready(Binding::Json(json.to_string())),
        Wire::TextBlob { part } => Declared::Ready(Binding::Text(text(form.take(&part)?)?)),
        Wire::DataBlob { part } => Declared::Ready(Binding::Data(form.take(&part)?.content)),
        Wire::WasmModule { part } => Declared::Ready(Binding::Wasm(form.take(&part)?.content)),
        Wire::VersionMetadata => Declared::Ready(Binding::VersionMetadata),
        Wire::Assets => Declared::Ready(Binding::Assets),
        Wire::KvNamespace { namespace_id } => resource(Kind::Kv, namespace_id),
        Wire::R2Bucket { bucket_name, jurisdiction } => {
            resources::refuse_jurisdiction(jurisdiction.as_deref())?;
            resource(Kind::R2, bucket_name)
        }
        Wire::Queue { delivery_delay: Some(delay), .. } if delay > MAX_DELAY_SECONDS => {
            return Err(invalid(&format!("delivery_delay may be {MAX_DELAY_SECONDS} at most")));
        }
        Wire::Queue { queue_name, delivery_delay } => {
            Declared::Resource { kind: Kind::Queue, reference: queue_name, delay_seconds: delivery_delay }
        }
        Wire::D1 { id, database_id } => {
            resource(Kind::D1, database_id.or(id).ok_or_else(|| invalid(&"it has no id"))?)
        }
        Wire::DurableObjectNamespace { class_name, script_name } => {
            Declared::Class { class: class_name, function: script_name }
        }
        Wire::Service { service, entrypoint, props } => {
            check_name("Worker", &service).map_err(|error| invalid(&error))?;
            let props = props.map(|props| props.to_string());
            Declared::Ready(Binding::Service { function: service, entrypoint, props })
        }
        Wire::Ratelimit { namespace_id, simple: Rate { limit, period } } => {
            ensure([10, 60].contains(&period), || invalid(&"its period must be 10 or 60"))?;
            Declared::Ready(Binding::RateLimit {
                namespace: short(&namespace_id)?,
                limit,
                period_seconds: period,
            })
        }
        Wire::AnalyticsEngine { dataset } => {
            Declared::Ready(Binding::Analytics { dataset: short(dataset.as_deref().unwrap_or(name))? })
        }
        Wire::Unsupported => {
            Declared::Ready(Binding::Missing { kind: short(value["type"].as_str().unwrap_or_default())? })
        }
    })
}

/// The bindings of `version`, whose classes and assets are settled.
pub fn resolve(
    call: &Call,
    draft: &mut Draft,
    recipe: &Recipe,
    version: &Version,
    latest: Option<&Version>,
) -> Result<BTreeMap<String, Binding>> {
    let kept = |(name, binding): &(&String, &Binding)| match &recipe.keep {
        Keep::Types(types) => types.iter().any(|kept| kept == type_of(binding)),
        Keep::AllBut(names) => !names.contains(name),
    };
    let mut bindings: BTreeMap<_, _> = (latest.iter().flat_map(|latest| &latest.bindings).filter(kept))
        .map(|(name, binding)| (name.clone(), binding.clone()))
        .collect();
    for (name, declared) in &recipe.bindings {
        let binding = match declared {
            Declared::Ready(binding) => binding.clone(),
            Declared::Inherited => {
                latest.and_then(|latest| latest.bindings.get(name)).cloned().ok_or_else(|| {
                    ApiError::refused(
                        10057,
                        format!("inherit binding '{name}' is invalid: the latest version lacks it"),
                    )
                })?
            }
            Declared::Class { class, function } => {
                Binding::DurableObject(find_class(draft, version, class, function)?)
            }
            Declared::Resource { kind, reference, delay_seconds } => {
                let title = format!("{}-{name}", version.function_name).to_lowercase().replace('_', "-");
                let id =
                    resources::named_by_config(call, draft, *kind, reference, &title).map_err(|error| {
                        ApiError::refused(error.code, format!("the binding {name:?}: {error}"))
                    })?;
                match kind {
                    Kind::Kv => Binding::Kv(id),
                    Kind::R2 => Binding::R2(id),
                    Kind::D1 => Binding::D1(id),
                    _ => Binding::Queue { queue: id, delay_seconds: *delay_seconds },
                }
            }
        };
        ensure(binding != Binding::Assets || version.assets.is_some(), || {
            ApiError::invalid(format!("the binding {name:?} is for assets, but the upload has none"))
        })?;
        let overwritten = bindings.insert(name.clone(), binding);
        let secret_over_other = matches!(declared, Declared::Ready(Binding::Secret(_)))
            && recipe.program.is_none()
            && overwritten.is_some_and(|old| type_of(&old) != SECRET);
        ensure(!secret_over_other, || {
            ApiError::refused(10053, format!("the binding name {name:?} is in use"))
        })?;
    }
    ensure(bindings.len() <= MAX_BINDINGS, too_many)?;
    Ok(bindings)
}

fn find_class(
    draft: &Draft,
    version: &Version,
    class: &str,
    function: &Option<String>,
) -> Result<NamespaceId> {
    let function = function.as_ref().unwrap_or(&version.function_name);
    let found = if *function == version.function_name {
        version.classes.get(class).map(|class| class.namespace)
    } else {
        let owner = draft.catalog.function_named(draft.tenant, function);
        owner.and_then(|owner| classes::find(&draft.catalog, owner, class)).map(|class| class.id)
    };
    found.ok_or_else(|| {
        let advice = "a migration must create it, for example with new_sqlite_classes";
        ApiError::refused(
            10061,
            format!("the Worker {function:?} has no Durable Object class {class:?}: {advice}"),
        )
    })
}

fn type_of(binding: &Binding) -> &str {
    match binding {
        Binding::Text(_) => "plain_text",
        Binding::Secret(_) => SECRET,
        Binding::Json(_) => "json",
        Binding::Data(_) => "data_blob",
        Binding::Wasm(_) => "wasm_module",
        Binding::VersionMetadata => "version_metadata",
        Binding::DurableObject(_) => "durable_object_namespace",
        Binding::Service { .. } => "service",
        Binding::Kv(_) => "kv_namespace",
        Binding::R2(_) => "r2_bucket",
        Binding::Queue { .. } => "queue",
        Binding::D1(_) => "d1",
        Binding::Assets => "assets",
        Binding::RateLimit { .. } => "ratelimit",
        Binding::Analytics { .. } => "analytics_engine",
        Binding::Missing { kind } => kind,
    }
}

/// A version's bindings as the API shows them. A secret shows only its name.
pub fn describe(catalog: &Catalog, version: &Version) -> Vec<Value> {
    let one = |(name, binding): (&String, &Binding)| {
        let namespace = binding.namespace().and_then(|id| catalog.namespace(id));
        let (title, id) =
            (namespace.map(|found| &found.name), namespace.map(|found| resources::public_id(found)));
        let mut shown = match binding {
            Binding::Text(text) => json!({ "text": text }),
            Binding::Json(text) => json!({ "json": serde_json::from_str::<Value>(text).ok() }),
            Binding::Service { function, entrypoint, .. } => {
                json!({ "service": function, "entrypoint": entrypoint })
            }
            Binding::Kv(_) => json!({ "namespace_id": id }),
            Binding::R2(_) => json!({ "bucket_name": title }),
            Binding::Queue { .. } => json!({ "queue_name": title }),
            Binding::D1(_) => json!({ "id": id, "database_id": id }),
            Binding::DurableObject(_) => json!({ "class_name": title, "namespace_id": id }),
            Binding::RateLimit { namespace, limit, period_seconds } => {
                json!({ "namespace_id": namespace, "simple": { "limit": limit, "period": period_seconds } })
            }
            Binding::Analytics { dataset } => json!({ "dataset": dataset }),
            _ => json!({}),
        };
        if let Some(Detail::Durable { function, .. }) = namespace.map(|found| &found.detail)
            && *function != version.function
        {
            shown["script_name"] = json!(catalog.function(*function).map(|function| &function.name));
        }
        shown["name"] = json!(name);
        shown["type"] = json!(type_of(binding));
        shown
    };
    version.bindings.iter().map(one).collect()
}
