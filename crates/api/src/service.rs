//! What a service tells the API, and what it may use of it. The API itself knows no service.

use std::fmt::Display;

use axum::Router;
use leasehold_model::{
    Format, Kind,
    catalog::{Function, Namespace},
    service::{PlatformBinding, Settings},
};
use leasehold_runtime::config::Wiring;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::{Map, Value};

use crate::{Api, envelope::unquoted};
pub use crate::{
    access::{function::require_whole_tenant, unlimited},
    audit::{Act, Failed, note, note_sql, save_entry},
    auth::{Call, Caller, Ticket},
    bounds::{holding, keeping},
    change::Draft,
    envelope::{ApiError, Json, Reply, Result, ensure, ok, time, uuid},
    functions::users_of,
    graphql::Resolver,
    resources::{Described, NewResource, refuse_jurisdiction},
    tenants::{domains::parse_hosts, named as tenant_named},
};

pub(crate) const MAX_NAME_BYTES: usize = 256;

/// What tenants can have of one service.
#[derive(Clone, Copy)]
pub struct Offer {
    /// Its binding and its resources are refused until the cluster has this.
    pub format: Format,
    pub binding: Option<BindingType>,
    pub resource: Option<&'static ResourceType>,
}

#[derive(Clone, Copy)]
pub struct BindingType {
    /// The `type` that an upload gives it.
    pub name: &'static str,
    pub parse: fn(&Written) -> Result<Wanted>,
    /// Its fields other than `name` and `type`, which `parse` must take back. The resource is
    /// missing if it has been deleted.
    pub describe: fn(&Settings, Option<&Namespace>) -> Value,
    pub wiring: Wiring,
}

/// A binding as an upload has it.
pub struct Written<'a> {
    pub name: &'a str,
    /// Without `name`, `type`, and those that are null or false.
    pub fields: Map<String, Value>,
}

impl Written<'_> {
    /// `T` must deny unknown fields, or the binding might lead somewhere else than its author meant.
    pub fn read<T: DeserializeOwned>(&self) -> Result<T> {
        T::deserialize(&self.fields).map_err(|error| match self.fields.contains_key("environment") {
            true => self.invalid(
                "service environments are not supported; drop `environment`, and give the Worker's full name",
            ),
            false => self.invalid(unquoted(&error)),
        })
    }

    pub fn invalid(&self, why: impl Display) -> ApiError {
        ApiError::invalid(format!("the binding {:?} is not valid: {why}", self.name))
    }

    /// Bounds a name that is to be stored.
    pub fn short(&self, text: &str) -> Result<String> {
        let too_long = || self.invalid(format!("a name in it is over {MAX_NAME_BYTES} bytes"));
        ensure(text.len() <= MAX_NAME_BYTES, too_long).map(|()| text.to_owned())
    }
}

/// What a binding asks for.
#[derive(Default)]
pub struct Wanted {
    /// The name or id of a resource. It is looked for among the tenant's own, of the service's type.
    pub resource: Option<String>,
    pub settings: Settings,
    /// In place of `settings`, for a binding that shows its process something of the resource that never changes.
    pub copied: Option<fn(&Namespace) -> Settings>,
    /// Whether the upload warns that it does nothing until the operator names a collector.
    pub needs_collector: bool,
    pub defined: Option<Defined>,
}

/// The settings of a binding that reaches one part of its resource. A token for one function can't turn it to another.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct OnePart {
    pub part: String,
}

/// For a resource that is part of a function, as a workflow is. That function's own upload creates it.
pub struct Defined {
    /// The function's name. `None` is the one that is being uploaded.
    pub by: Option<String>,
    pub settings: Settings,
}

impl Wanted {
    pub fn resource(reference: String) -> Self {
        Self { resource: Some(reference), ..Self::default() }
    }
}

/// Something that tenants create and bind, as an entry in the catalog.
pub struct ResourceType {
    pub kind: Kind,
    /// What messages call it.
    pub noun: &'static str,
    /// Where the API lists them, within an account. One of them is at `<path>/{resource}`.
    pub path: &'static str,
    /// Cloudflare's codes for one that is missing, and for a name that is taken.
    pub codes: (u32, u32),
    pub naming: Naming,
    /// The settings of one that `leasehold deploy` makes because a config names it. `None` if it can't.
    pub provision: Option<fn() -> Settings>,
    pub runs: Option<Runs>,
}

#[derive(Clone, Copy)]
pub enum Naming {
    /// A config gives its id, which this writes out. Its name is any text.
    ById(fn([u8; 16]) -> String),
    /// A config gives its name, which is like a label of a host name.
    ByName {
        /// Whether a binding goes on to a new one of the same name, once its own has been deleted.
        follows_name: bool,
        longest: usize,
    },
}

/// For a resource that runs a function, as a queue does its consumer.
pub struct Runs {
    /// The handler that it calls, and the refusal of a deploy that takes that away.
    pub handler: Option<(&'static str, StillNeeded)>,
    /// Drafts what becomes of it when the function is deleted.
    pub orphan: fn(&mut Draft, &Namespace),
    /// The class that it runs, if the settings of a binding to it name another.
    pub other_class: fn(&Namespace, &Settings) -> Option<String>,
}

pub type StillNeeded = fn(&Namespace, &Function) -> ApiError;

/// A service's endpoints on the admin port. Each is answered with a catalog that is up to date.
#[derive(Clone, Default)]
pub struct Routes {
    /// Under `/client/v4/accounts/{account}`. A handler learns its tenant from a [`Call`].
    pub account: Router<Api>,
    /// Under `/client/v4/operator`, for the operator's token alone.
    pub operator: Router<Api>,
    /// Whole paths, whose handlers check their own credentials.
    pub root: Router<Api>,
    /// Each with a word that its queries have.
    pub graphql: Vec<(&'static str, Resolver)>,
    /// The types of binding that need a server which the operator has not named. An upload warns of them.
    pub unset: Vec<&'static str>,
}

impl Routes {
    #[must_use]
    pub fn merge(self, Self { account, operator, root, graphql, unset }: Self) -> Self {
        Self {
            account: self.account.merge(account),
            operator: self.operator.merge(operator),
            root: self.root.merge(root),
            graphql: [self.graphql, graphql].concat(),
            unset: [self.unset, unset].concat(),
        }
    }
}

/// Every service's offer.
#[derive(Clone, Copy)]
pub struct Offers(pub &'static [Offer]);

impl Offers {
    pub fn binding(self, r#type: &str) -> Option<(&'static Offer, &'static BindingType)> {
        self.0.iter().find_map(|it| Some((it, it.binding.as_ref().filter(|binding| binding.name == r#type)?)))
    }

    pub fn resource(self, kind: Kind) -> Option<(&'static Offer, &'static ResourceType)> {
        self.0.iter().find_map(|it| Some((it, it.resource.filter(|resource| resource.kind == kind)?)))
    }

    pub(crate) fn runs(self, resource: &Namespace) -> Option<&'static Runs> {
        self.resource(resource.detail.kind())?.1.runs.as_ref()
    }

    /// Refuses a resource that some process of a cluster in this format could not read, or serve.
    pub(crate) fn check_resource(self, cluster: Format, resource: &Namespace) -> Result<()> {
        let Some(detail) = resource.detail.resource() else { return Ok(()) };
        let (needed, noun) =
            self.resource(detail.kind).map_or((Format::FIRST, "resource"), |(it, of)| (it.format, of.noun));
        let feature = format!("the {noun} {:?}", resource.name);
        cluster.require(needed.max(detail.format()), &feature).map_err(ApiError::invalid)
    }

    /// The same for a binding.
    pub(crate) fn check_binding(self, cluster: Format, name: &str, binding: &PlatformBinding) -> Result<()> {
        let needed = self.binding(&binding.r#type).map_or(Format::FIRST, |(offer, _)| offer.format);
        let feature = format!("the binding {name:?} ({})", binding.r#type);
        cluster.require(needed.max(binding.format()), &feature).map_err(ApiError::invalid)
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use leasehold_model::{NamespaceId, TenantId, catalog::Detail, service::ResourceDetail};

    use super::*;

    pub const THINGS: ResourceType = ResourceType {
        kind: Kind::numbered(200),
        noun: "thing",
        path: "/things",
        codes: (1, 2),
        naming: Naming::ByName { follows_name: false, longest: 63 },
        provision: None,
        runs: None,
    };

    #[test]
    fn a_new_service_waits_for_its_format_and_for_0_3_to_leave_whatever_it_states() {
        let binding = BindingType {
            name: "thing",
            parse: |_| Ok(Wanted::default()),
            describe: |_, _| Value::Null,
            wiring: Wiring::Glue(""),
        };
        let bound = PlatformBinding { r#type: "thing".into(), resource: None, settings: Settings::default() };
        let detail = Detail::Resource(ResourceDetail::new(THINGS.kind));
        let (id, tenant) = (NamespaceId([1; 16]), TenantId([1; 16]));
        let thing = Namespace { id, tenant, name: "a".into(), created_ms: 0, detail };
        for (format, needed) in [(Format::FIRST, Format::V0_4), (Format(9), Format(9))] {
            let offers =
                Offers(vec![Offer { format, binding: Some(binding), resource: Some(&THINGS) }].leak());
            let checks = |now| [offers.check_binding(now, "A", &bound), offers.check_resource(now, &thing)];
            assert!(checks(needed).iter().all(Result::is_ok));
            for refusal in checks(Format(needed.0 - 1)) {
                assert!(refusal.unwrap_err().message.contains(&format!("needs cluster format {needed}")));
            }
        }
    }
}
