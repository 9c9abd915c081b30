//! How a service's records are stored and sent.
//!
//! Releases up to 0.3 had a variant for each service, and read nothing else. So whatever fits one of
//! those variants exactly is still written as that, and the rest as `Open`, which needs
//! [`Format::V0_4`]. This list is complete: a new service, or a new setting of an old one, adds nothing to it.

use std::{fmt, sync::LazyLock};

use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{DeserializeSeed, EnumAccess, Error, VariantAccess, Visitor},
};

use super::{Kind, PlatformBinding, ResourceDetail, Settings};
use crate::{Format, FunctionId, NamespaceId};

const KV: Kind = Kind::numbered(1);
const R2: Kind = Kind::numbered(2);
const QUEUE: Kind = Kind::numbered(3);
const D1: Kind = Kind::numbered(4);

/// By number. A kind is written as a variant of an enum: one of these, or its index where a format has no names.
static KIND_NAMES: LazyLock<Vec<String>> = LazyLock::new(|| {
    let named = ["durable", "kv", "r2", "queue", "d1", "cron", "janitor"].map(String::from);
    let others = (named.len()..=u8::MAX.into()).map(|number| number.to_string());
    named.into_iter().chain(others).collect()
});

impl Serialize for Kind {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_unit_variant(
            "Kind",
            self.number().into(),
            &KIND_NAMES[usize::from(self.number())],
        )
    }
}

impl<'de> Deserialize<'de> for Kind {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_enum("Kind", &[], KindReader)
    }
}

/// Of the enum, and then of its variant.
struct KindReader;

impl<'de> DeserializeSeed<'de> for KindReader {
    type Value = Kind;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<Kind, D::Error> {
        deserializer.deserialize_identifier(self)
    }
}

impl<'de> Visitor<'de> for KindReader {
    type Value = Kind;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a kind of object")
    }

    fn visit_enum<A: EnumAccess<'de>>(self, data: A) -> Result<Kind, A::Error> {
        let (kind, variant) = data.variant_seed(self)?;
        variant.unit_variant().map(|()| kind)
    }

    fn visit_u64<E: Error>(self, number: u64) -> Result<Kind, E> {
        u8::try_from(number).map(Kind::numbered).map_err(E::custom)
    }

    fn visit_str<E: Error>(self, name: &str) -> Result<Kind, E> {
        let number = KIND_NAMES.iter().position(|known| known == name);
        self.visit_u64(number.ok_or_else(|| E::custom("no such kind of object"))? as u64)
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) enum SpeltResource {
    Kv {
        alias: Option<String>,
    },
    R2,
    Queue(Queue),
    D1 {
        alias: Option<String>,
    },
    Open {
        kind: Kind,
        alias: Option<String>,
        function: Option<FunctionId>,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        hosts: Vec<String>,
        settings: Settings,
    },
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Queue {
    delay_seconds: u32,
    retention_seconds: u32,
    paused: bool,
    consumer: Option<Consumer>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Consumer {
    function: FunctionId,
    batch_size: u32,
    batch_wait_ms: u32,
    max_retries: u32,
    retry_delay_seconds: u32,
    max_concurrency: Option<u32>,
    dead_letter_queue: Option<NamespaceId>,
}

impl ResourceDetail {
    /// The oldest format whose readers all understand it.
    pub fn format(&self) -> Format {
        self.as_in_0_3().map_or(Format::V0_4, |_| Format::FIRST)
    }

    fn as_in_0_3(&self) -> Option<SpeltResource> {
        let spelt = match self.kind {
            KV => SpeltResource::Kv { alias: self.alias.clone() },
            R2 => SpeltResource::R2,
            QUEUE => SpeltResource::Queue(self.settings.read()?),
            D1 => SpeltResource::D1 { alias: self.alias.clone() },
            _ => return None,
        };
        (Self::from(spelt.clone()) == *self).then_some(spelt)
    }
}

impl From<ResourceDetail> for SpeltResource {
    fn from(detail: ResourceDetail) -> Self {
        let old = detail.as_in_0_3();
        let ResourceDetail { kind, alias, function, hosts, settings } = detail;
        old.unwrap_or(Self::Open { kind, alias, function, hosts, settings })
    }
}

impl From<SpeltResource> for ResourceDetail {
    fn from(spelt: SpeltResource) -> Self {
        match spelt {
            SpeltResource::Kv { alias } => Self { alias, ..Self::new(KV) },
            SpeltResource::R2 => Self::new(R2),
            SpeltResource::Queue(queue) => Self {
                function: queue.consumer.as_ref().map(|consumer| consumer.function),
                settings: Settings::of(&queue),
                ..Self::new(QUEUE)
            },
            SpeltResource::D1 { alias } => Self { alias, ..Self::new(D1) },
            SpeltResource::Open { kind, alias, function, hosts, settings } => {
                Self { kind, alias, function, hosts, settings }
            }
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) enum SpeltBinding {
    Kv(NamespaceId),
    R2(NamespaceId),
    Queue { queue: NamespaceId, delay_seconds: Option<u32> },
    D1(NamespaceId),
    RateLimit(RateLimit),
    Analytics(Analytics),
    Open { r#type: String, resource: Option<(Kind, NamespaceId)>, settings: Settings },
}

#[derive(Serialize, Deserialize)]
struct Producer {
    delay_seconds: Option<u32>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct RateLimit {
    namespace: String,
    limit: u32,
    period_seconds: u32,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Analytics {
    dataset: String,
}

impl PlatformBinding {
    /// The oldest format whose readers all understand it.
    pub fn format(&self) -> Format {
        self.as_in_0_3().map_or(Format::V0_4, |_| Format::FIRST)
    }

    fn as_in_0_3(&self) -> Option<SpeltBinding> {
        let spelt = match self.resource {
            Some((KV, id)) => SpeltBinding::Kv(id),
            Some((R2, id)) => SpeltBinding::R2(id),
            Some((QUEUE, queue)) => {
                SpeltBinding::Queue { queue, delay_seconds: self.settings.read::<Producer>()?.delay_seconds }
            }
            Some((D1, id)) => SpeltBinding::D1(id),
            _ => (self.settings.read().map(SpeltBinding::RateLimit))
                .or_else(|| self.settings.read().map(SpeltBinding::Analytics))?,
        };
        (Self::from(spelt.clone()) == *self).then_some(spelt)
    }
}

impl From<PlatformBinding> for SpeltBinding {
    fn from(binding: PlatformBinding) -> Self {
        let old = binding.as_in_0_3();
        let PlatformBinding { r#type, resource, settings } = binding;
        old.unwrap_or(Self::Open { r#type, resource, settings })
    }
}

impl From<SpeltBinding> for PlatformBinding {
    fn from(spelt: SpeltBinding) -> Self {
        let (r#type, resource, settings) = match spelt {
            SpeltBinding::Kv(id) => ("kv_namespace", Some((KV, id)), Settings::default()),
            SpeltBinding::R2(id) => ("r2_bucket", Some((R2, id)), Settings::default()),
            SpeltBinding::Queue { queue, delay_seconds } => {
                ("queue", Some((QUEUE, queue)), Settings::of(&Producer { delay_seconds }))
            }
            SpeltBinding::D1(id) => ("d1", Some((D1, id)), Settings::default()),
            SpeltBinding::RateLimit(limit) => ("ratelimit", None, Settings::of(&limit)),
            SpeltBinding::Analytics(dataset) => ("analytics_engine", None, Settings::of(&dataset)),
            SpeltBinding::Open { r#type, resource, settings } => return Self { r#type, resource, settings },
        };
        Self { r#type: r#type.into(), resource, settings }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;
    use crate::{catalog::Detail, version::Binding};

    type Records = (Vec<Binding>, Vec<Detail>, Vec<Kind>);

    fn cbor(records: &Records) -> Vec<u8> {
        let mut bytes = Vec::new();
        ciborium::into_writer(records, &mut bytes).unwrap();
        bytes
    }

    /// Release 0.3.0's types wrote the file, with every variant that they had for a service.
    #[test]
    fn what_0_3_wrote_is_read_and_written_again_byte_for_byte() {
        let golden = include_bytes!("../../golden/services-0.3.cbor");
        let records: Records = ciborium::from_reader(&golden[..]).unwrap();
        assert_eq!(cbor(&records), golden);
        let (bindings, details, kinds) = records;
        let types = bindings.iter().filter_map(|it| Some(&*it.platform()?.r#type));
        assert!(types.eq([
            "kv_namespace",
            "r2_bucket",
            "d1",
            "queue",
            "queue",
            "ratelimit",
            "analytics_engine"
        ]));
        assert!(details.iter().map(|it| it.kind().number()).eq([1, 2, 4, 3, 3, 0]));
        assert_eq!((details[0].alias(), details[4].function()), (Some("abroad"), Some(FunctionId([2; 16]))));
        assert!(kinds.iter().map(|kind| kind.number()).eq(0..7));
    }

    #[test]
    fn a_new_service_or_setting_is_kept_whole_and_needs_the_newer_format() {
        let (kind, id) = (Kind::numbered(200), NamespaceId([1; 16]));
        let queue = json!({ "delay_seconds": 0, "retention_seconds": 60, "paused": false, "new": 1 });
        let details = [
            ResourceDetail { function: Some(FunctionId([2; 16])), ..ResourceDetail::new(kind) },
            ResourceDetail { settings: Settings::of(&json!({ "cors": [] })), ..ResourceDetail::new(R2) },
            ResourceDetail { settings: Settings::of(&queue), ..ResourceDetail::new(QUEUE) },
        ];
        let bindings = [("new", Some((kind, id))), ("new", None), ("kv_namespace", Some((KV, id)))];
        let bindings = bindings.map(|(r#type, resource)| PlatformBinding {
            r#type: r#type.into(),
            resource,
            settings: Settings::of(&json!({ "dataset": "sales" })),
        });
        assert_eq!(details.each_ref().map(ResourceDetail::format), [Format::V0_4; 3]);
        assert_eq!(bindings.each_ref().map(PlatformBinding::format), [Format::V0_4; 3]);
        let records =
            (bindings.map(Binding::Platform).into(), details.map(Detail::Resource).into(), vec![kind]);
        assert!(ciborium::from_reader::<Records, _>(&*cbor(&records)).unwrap() == records);
    }
}
