//! Bindings as an upload writes them. A field that we would not honour is refused, since the binding
//! might otherwise lead somewhere else than its author meant.

use std::collections::BTreeMap;

use leasehold_model::json::from_javascript;
use leasehold_model::version::Binding;
use serde::Deserialize;
use serde_json::{Value, value::RawValue};

use super::{Declared, MAX_BINDINGS, too_many};
use crate::{
    envelope::{self, ApiError, Field, Form, Result, check_name, ensure, unquoted},
    service::{MAX_NAME_BYTES, Offers, Written},
};

/// Those that no service answers.
#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "snake_case", deny_unknown_fields)]
enum Wire {
    Inherit {},
    PlainText {
        text: String,
    },
    SecretText {
        text: String,
    },
    Json {},
    TextBlob {
        part: String,
    },
    DataBlob {
        part: String,
    },
    WasmModule {
        part: String,
    },
    VersionMetadata {},
    Assets {},
    DurableObjectNamespace {
        class_name: String,
        script_name: Option<String>,
    },
    Service {
        service: String,
        entrypoint: Option<String>,
    },
    #[serde(other)]
    Unsupported,
}

#[derive(Deserialize)]
struct Named {
    #[serde(default)]
    name: String,
}

pub fn text(Field { name, content, .. }: Field) -> Result<String> {
    String::from_utf8(content.into())
        .map_err(|_| ApiError::invalid(format!("the part {name:?} is not UTF-8")))
}

/// Takes the parts that bindings name out of `form`.
pub fn parse_all(
    offers: Offers,
    list: Vec<Box<RawValue>>,
    form: &mut Form,
) -> Result<BTreeMap<String, Declared>> {
    ensure(list.len() <= MAX_BINDINGS, too_many)?;
    let mut bindings = BTreeMap::new();
    for written in list {
        let Named { name } = envelope::parse("a binding", written.get().as_bytes())?;
        let twice = bindings.insert(name.clone(), parse(offers, &name, &written, form)?).is_some();
        ensure(!twice, || ApiError::refused(10053, format!("two bindings are named {name:?}")))?;
    }
    Ok(bindings)
}

/// Whether a field is left to say anything once `name` and the tenant's own JSON are taken out.
fn matters(kind: &str, field: &str, value: &Value) -> bool {
    match (kind, field) {
        (_, "name") | ("json", "json") | ("service", "props") => false,
        // The API shows it beside the names, which decide.
        ("durable_object_namespace", "namespace_id") => false,
        (_, "environment") => !value.is_null() && value != "production",
        ("inherit", "version_id") => !value.is_null() && value != "latest",
        _ => !value.is_null() && value != false,
    }
}

pub fn parse(offers: Offers, name: &str, written: &RawValue, form: &mut Form) -> Result<Declared> {
    ensure((1..=MAX_NAME_BYTES).contains(&name.len()) && !name.contains(char::is_control), || {
        ApiError::invalid(format!("a binding's name must be 1 to {MAX_NAME_BYTES} bytes of printable text"))
    })?;
    let mut binding = Written { name, fields: Default::default() };
    let malformed = |error| binding.invalid(unquoted(&error));
    // The tenant's own JSON stays as it was written: reading it would sort its keys and round its numbers.
    let texts: BTreeMap<String, &RawValue> = serde_json::from_str(written.get()).map_err(malformed)?;
    let verbatim = |field| texts.get(field).map(|text| text.get().to_owned());
    binding.fields = from_javascript(written.get().as_bytes()).map_err(malformed)?;
    let kind = binding.short(binding.fields.get("type").and_then(Value::as_str).unwrap_or_default())?;
    binding.fields.retain(|field, value| matters(&kind, field, value));
    if let Some((offer, of)) = offers.binding(&kind) {
        binding.fields.remove("type");
        return Ok(Declared::Platform { r#type: kind, of: offer.resource, wanted: (of.parse)(&binding)? });
    }
    Ok(match binding.read()? {
        Wire::Inherit {} => Declared::Inherited,
        Wire::PlainText { text } => Declared::Ready(Binding::Text(text)),
        Wire::SecretText { text } => Declared::Ready(Binding::Secret(text)),
        Wire::Json {} => {
            Declared::Ready(Binding::Json(verbatim("json").ok_or_else(|| binding.invalid("it has no json"))?))
        }
        Wire::TextBlob { part } => Declared::Ready(Binding::Text(text(form.take(&part)?)?)),
        Wire::DataBlob { part } => Declared::Ready(Binding::Data(form.take(&part)?.content)),
        Wire::WasmModule { part } => Declared::Ready(Binding::Wasm(form.take(&part)?.content)),
        Wire::VersionMetadata {} => Declared::Ready(Binding::VersionMetadata),
        Wire::Assets {} => Declared::Ready(Binding::Assets),
        Wire::DurableObjectNamespace { class_name, script_name } => {
            Declared::Class { class: class_name, function: script_name }
        }
        Wire::Service { service, entrypoint } => {
            check_name("Worker", &service).map_err(|error| binding.invalid(error))?;
            let props = verbatim("props").filter(|props| props != "null");
            Declared::Ready(Binding::Service { function: service, entrypoint, props })
        }
        Wire::Unsupported => Declared::Ready(Binding::Missing { kind }),
    })
}
