//! Bindings as an upload writes them. A field that we would not honour is refused, since the binding
//! might otherwise lead somewhere else than its author meant.

use std::collections::BTreeMap;

use leasehold_model::{Kind, version::Binding};
use serde::Deserialize;
use serde_json::{Value, value::RawValue};

use super::{Declared, MAX_BINDINGS, too_many};
use crate::{
    envelope::{self, ApiError, Field, Form, Result, check_name, ensure, unquoted},
    resources::{self, MAX_DELAY_SECONDS},
};

const MAX_NAME_BYTES: usize = 256;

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
pub fn parse_all(list: Vec<Box<RawValue>>, form: &mut Form) -> Result<BTreeMap<String, Declared>> {
    ensure(list.len() <= MAX_BINDINGS, too_many)?;
    let mut bindings = BTreeMap::new();
    for written in list {
        let Named { name } = envelope::parse("a binding", written.get().as_bytes())?;
        let twice = bindings.insert(name.clone(), parse(&name, &written, form)?).is_some();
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

pub fn parse(name: &str, written: &RawValue, form: &mut Form) -> Result<Declared> {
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
    let malformed = |error| invalid(&unquoted(&error));
    // The tenant's own JSON stays as it was written: reading it would sort its keys and round its numbers.
    let texts: BTreeMap<String, &RawValue> = serde_json::from_str(written.get()).map_err(malformed)?;
    let verbatim = |field| texts.get(field).map(|text| text.get().to_owned());
    let mut fields: serde_json::Map<_, _> = serde_json::from_str(written.get()).map_err(malformed)?;
    let kind = short(fields.get("type").and_then(Value::as_str).unwrap_or_default())?;
    fields.retain(|field, value| matters(&kind, field, value));
    let wire = Wire::deserialize(&fields).map_err(|error| match fields.contains_key("environment") {
        true => invalid(
            &"service environments are not supported; drop `environment`, and give the Worker's full name",
        ),
        false => malformed(error),
    });
    Ok(match wire? {
        Wire::Inherit {} => Declared::Inherited,
        Wire::PlainText { text } => Declared::Ready(Binding::Text(text)),
        Wire::SecretText { text } => Declared::Ready(Binding::Secret(text)),
        Wire::Json {} => {
            Declared::Ready(Binding::Json(verbatim("json").ok_or_else(|| invalid(&"it has no json"))?))
        }
        Wire::TextBlob { part } => Declared::Ready(Binding::Text(text(form.take(&part)?)?)),
        Wire::DataBlob { part } => Declared::Ready(Binding::Data(form.take(&part)?.content)),
        Wire::WasmModule { part } => Declared::Ready(Binding::Wasm(form.take(&part)?.content)),
        Wire::VersionMetadata {} => Declared::Ready(Binding::VersionMetadata),
        Wire::Assets {} => Declared::Ready(Binding::Assets),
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
        Wire::Service { service, entrypoint } => {
            check_name("Worker", &service).map_err(|error| invalid(&error))?;
            let props = verbatim("props").filter(|props| props != "null");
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
        Wire::Unsupported => Declared::Ready(Binding::Missing { kind }),
    })
}
