//! Bindings, from the names and ids in a config to the things of one tenant, and back.

mod wire;

use std::collections::{BTreeMap, BTreeSet};

use leasehold_model::{
    NamespaceId,
    catalog::{Catalog, Detail},
    service::{PlatformBinding, ResourceDetail},
    version::{Binding, Version},
};
use serde_json::{json, value::RawValue};

pub use self::wire::{parse, parse_all, text};
use super::{classes, release::Recipe};
use crate::{
    auth::Call,
    change::Draft,
    envelope::{ApiError, Result, With, ensure, parse_id},
    service::{Defined, Naming, Offers, ResourceType, Wanted},
};

pub const SECRET: &str = "secret_text";
const MAX_BINDINGS: usize = 1024;

/// A binding as it is asked for.
pub enum Declared {
    Ready(Binding),
    /// As in the latest version.
    Inherited,
    Platform {
        r#type: String,
        of: Option<&'static ResourceType>,
        wanted: Wanted,
    },
    Class {
        class: String,
        function: Option<String>,
    },
}

/// Which of the latest version's bindings carry over without being named.
pub enum Keep {
    Types(BTreeSet<String>),
    /// Those that the settings don't show, so that a client that sends the settings back can't name them.
    Dangling,
    /// All but these secrets.
    AllBut(BTreeSet<String>),
}

fn too_many() -> ApiError {
    ApiError::invalid(format!("a Worker may have {MAX_BINDINGS} bindings at most"))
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
        Keep::Types(types) => types.contains(type_of(binding)),
        Keep::Dangling => latest.is_some_and(|latest| is_dangling(&draft.catalog, latest, binding)),
        Keep::AllBut(names) => !names.contains(*name),
    };
    let earlier = || latest.iter().flat_map(|latest| &latest.bindings);
    if matches!(recipe.keep, Keep::AllBut(_))
        && let Some((name, _)) = earlier().find(|entry| !kept(entry) && type_of(entry.1) != SECRET)
    {
        return Err(ApiError::refused(10053, format!("the binding {name:?} is not a secret")));
    }
    let mut bindings: BTreeMap<_, _> =
        (earlier().filter(kept)).map(|(name, binding)| (name.clone(), binding.clone())).collect();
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
            Declared::Platform { r#type, of, wanted } => {
                let title = format!("{}-{name}", version.function_name).to_lowercase().replace('_', "-");
                let resource = of.zip(wanted.resource.as_ref()).map(|(of, reference)| {
                    define(call, draft, version, of, reference, wanted)?;
                    of.named_by_config(call, draft, reference, &title).map(|id| (of.kind, id))
                });
                let resource = (resource.transpose()).map_err(|error| {
                    ApiError::refused(error.code, format!("the binding {name:?}: {error}"))
                })?;
                let copied = wanted.copied.zip(resource.and_then(|(_, id)| draft.catalog.namespace(id)));
                let settings = copied.map_or_else(|| wanted.settings.clone(), |(copy, found)| copy(found));
                let binding = PlatformBinding { r#type: r#type.clone(), resource, settings };
                call.offers.check_binding(call.member.format(), name, &binding)?;
                Binding::Platform(binding)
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

/// Creates a resource that the version's own function defines, if it is missing. An id only ever finds one.
fn define(
    call: &Call,
    draft: &mut Draft,
    version: &Version,
    of: &ResourceType,
    name: &str,
    wanted: &Wanted,
) -> Result<()> {
    let Some(Defined { by, settings }) = &wanted.defined else { return Ok(()) };
    let is_own = by.as_ref().is_none_or(|by| *by == version.function_name);
    if is_own
        && parse_id::<NamespaceId>(name).is_none()
        && of.find(&draft.catalog, draft.tenant, name).is_err()
    {
        let (function, settings) = (Some(version.function), settings.clone());
        of.create(call, draft, name, ResourceDetail { function, settings, ..ResourceDetail::new(of.kind) })?;
    }
    Ok(())
}

/// Of the resources that are bound by name. One that is gone keeps the name that it had in `latest`.
pub fn bucket_names(
    offers: Offers,
    catalog: &Catalog,
    version: &Version,
    latest: Option<&Version>,
) -> BTreeMap<NamespaceId, String> {
    let named = |binding: &Binding| {
        let (kind, id) = binding.platform()?.resource?;
        let Naming::ByName { follows_name: true, .. } = offers.resource(kind)?.1.naming else { return None };
        let name = catalog.namespace(id).map(|it| &it.name).or_else(|| latest?.bucket_names.get(&id));
        Some((id, name?.clone()))
    };
    version.bindings.values().filter_map(named).collect()
}

/// Whether what a binding led to has been deleted.
pub fn is_dangling(catalog: &Catalog, version: &Version, binding: &Binding) -> bool {
    binding.namespace().is_some() && catalog.bound(version, binding).is_none()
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
        Binding::Assets => "assets",
        Binding::Platform(binding) => &binding.r#type,
        Binding::Missing { kind } => kind,
    }
}

/// A version's bindings as the API shows them. A secret shows only its name.
pub fn describe<'a>(
    offers: Offers,
    catalog: &Catalog,
    version: &'a Version,
) -> Vec<With<Option<&'a RawValue>>> {
    let as_written = |text: &'a String| serde_json::from_str(text).ok();
    let one = |(name, binding): (&String, &'a Binding)| {
        let namespace = catalog.bound(version, binding);
        let mut shown = match binding {
            Binding::Text(text) => json!({ "text": text }),
            Binding::Service { function, entrypoint, .. } => {
                json!({ "service": function, "entrypoint": entrypoint })
            }
            Binding::DurableObject(_) => {
                json!({ "class_name": namespace.map(|it| &it.name), "namespace_id": namespace.map(|it| it.id) })
            }
            Binding::Platform(binding) if let Some((_, of)) = offers.binding(&binding.r#type) => {
                (of.describe)(&binding.settings, namespace.map(|it| &**it))
            }
            _ => json!({}),
        };
        if let Some(Detail::Durable { function, .. }) = namespace.map(|found| &found.detail)
            && *function != version.function
        {
            shown["script_name"] = json!(catalog.function(*function).map(|function| &function.name));
        }
        shown["name"] = json!(name);
        shown["type"] = json!(type_of(binding));
        let tenants_json = match binding {
            Binding::Json(text) => Some(("json", as_written(text))),
            Binding::Service { props, .. } => Some(("props", props.as_ref().and_then(as_written))),
            _ => None,
        };
        With(shown, tenants_json)
    };
    version.bindings.iter().map(one).collect()
}
