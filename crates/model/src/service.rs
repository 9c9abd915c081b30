//! What the core keeps for a service without reading it. A process carries these whole even if it
//! has never heard of the service, so a new one changes nothing here.

mod spelling;

use std::num::NonZeroU8;

use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{FunctionId, NamespaceId};

/// What runs an object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Kind {
    Durable,
    /// A service names its own numbers. They are stored, so none is ever changed or used again.
    Service(NonZeroU8),
}

impl Kind {
    /// A function's schedule. Its namespace is the function's id.
    pub const CRON: Self = Self::numbered(5);
    /// The register of namespaces that have bodies in the bucket. Its own namespace is zero.
    pub const JANITOR: Self = Self::numbered(6);

    pub const fn numbered(number: u8) -> Self {
        match NonZeroU8::new(number) {
            None => Self::Durable,
            Some(number) => Self::Service(number),
        }
    }

    pub const fn number(self) -> u8 {
        match self {
            Self::Durable => 0,
            Self::Service(number) => number.get(),
        }
    }

    /// Whether its objects last only while the catalog lists their namespace. Every release must
    /// agree on this, even for kinds that it lacks, so there will be no third exception.
    pub fn is_listed(self) -> bool {
        !matches!(self, Self::CRON | Self::JANITOR)
    }
}

/// A service's own data, as JSON text. Every node holds the catalog's, and text is the smallest form.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Settings(Box<str>);

impl Settings {
    pub fn of(value: &impl Serialize) -> Self {
        Self(serde_json::to_string(value).expect("settings are plain data").into())
    }

    pub fn bytes(&self) -> usize {
        self.0.len()
    }

    pub fn read<T: DeserializeOwned>(&self) -> Option<T> {
        serde_json::from_str(&self.0).ok()
    }
}

/// What the catalog knows of a KV namespace, a queue or the like, beside its name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "spelling::SpeltResource", into = "spelling::SpeltResource")]
pub struct ResourceDetail {
    pub kind: Kind,
    /// The id that the tenant's config knows it by, if that came from elsewhere.
    pub alias: Option<String>,
    /// The function that it runs, such as a queue's consumer.
    pub function: Option<FunctionId>,
    /// Where it is served. See [`Catalog::resource_at`](crate::catalog::Catalog::resource_at).
    pub hosts: Vec<String>,
    /// The catalog is not encrypted, so a secret among these must be sealed.
    pub settings: Settings,
}

impl ResourceDetail {
    pub fn new(kind: Kind) -> Self {
        Self { kind, alias: None, function: None, hosts: Vec::new(), settings: Settings::default() }
    }
}

/// A binding that a service answers. It may hold secrets, so it has no `Debug`.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(from = "spelling::SpeltBinding", into = "spelling::SpeltBinding")]
pub struct PlatformBinding {
    /// As an upload writes it, such as `kv_namespace`.
    pub r#type: String,
    pub resource: Option<(Kind, NamespaceId)>,
    pub settings: Settings,
}
