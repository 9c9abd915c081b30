//! Where a call may go. This is the one place that decides what a function can reach: what its
//! version hosts or is bound to, and what it was passed. Nothing leads out of its tenant.

use aws_lc_rs::{hmac, rand::SystemRandom};
use base64::{Engine, prelude::BASE64_STANDARD_NO_PAD as BASE64};
use leasehold_model::{
    ObjectKey, TenantId, VersionId,
    dispatch::{self, Dispatcher},
    version::{Binding, Version},
};
use serde::{Deserialize, Serialize};

use crate::{
    address::{INVALID, Target},
    failure::Failure,
};

/// A target that has been checked, in terms that mean the same on every node.
///
/// Nodes of neighbouring versions exchange these: add variants at the end, and change none.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Destination {
    Object { key: ObjectKey, name: Option<String> },
    Service(Service),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Service {
    pub function: String,
    pub entrypoint: Option<String>,
    pub props: Option<Props>,
    /// The version whose binding this is, and the binding's position there.
    pub binding: Option<(VersionId, usize)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Props {
    Json(String),
    /// As V8 serialized them.
    Cloned(Vec<u8>),
}

/// Vouches for the destinations that this node hands to its processes.
pub struct DestinationSigner(hmac::Key);

const SIGNATURE_BYTES: usize = 32;

impl Default for DestinationSigner {
    fn default() -> Self {
        Self(hmac::Key::generate(hmac::HMAC_SHA256, &SystemRandom::new()).expect("the system has randomness"))
    }
}

impl DestinationSigner {
    /// The target by which processes of `tenant` can name an encoded destination.
    pub fn seal(&self, tenant: TenantId, destination: &[u8]) -> String {
        let signature = hmac::sign(&self.0, &[&tenant.0, destination].concat());
        format!("passed {}", BASE64.encode([signature.as_ref(), destination].concat()))
    }

    fn open(&self, tenant: TenantId, sealed: &str) -> Option<Destination> {
        let sealed = BASE64.decode(sealed).ok()?;
        let (signature, destination) = sealed.split_at_checked(SIGNATURE_BYTES)?;
        hmac::verify(&self.0, &[&tenant.0, destination].concat(), signature).ok()?;
        postcard::from_bytes(destination).ok()
    }

    /// What a process of `version` means by `target`, if it may reach that.
    pub fn check(&self, version: &Version, target: Target) -> Result<Destination, Failure> {
        match target {
            Target::Object { key, name } => {
                let binds = |it: &Binding| matches!(it, Binding::DurableObject(id) if *id == key.namespace);
                let is_bound = version.bindings.values().any(binds)
                    || version.classes.values().any(|class| class.namespace == key.namespace);
                is_bound.then_some(Destination::Object { key, name }).ok_or(Failure::GONE)
            }
            Target::Service { binding } => {
                let found = version.bindings.iter().enumerate().find(|(_, (name, _))| **name == binding);
                let Some((position, (_, Binding::Service { function, entrypoint, props }))) = found else {
                    return Err(Failure::permanent("This Worker has no such service binding."));
                };
                Ok(Destination::Service(Service {
                    function: function.clone(),
                    entrypoint: entrypoint.clone(),
                    props: props.clone().map(Props::Json),
                    binding: Some((version.id, position)),
                }))
            }
            Target::Script { binding, name, props } => {
                let position = version.bindings.keys().position(|it| *it == binding).ok_or(INVALID)?;
                let Dispatcher { namespace } = Dispatcher::of(&version.bindings[&binding]).ok_or(INVALID)?;
                Ok(Destination::Service(Service {
                    function: dispatch::function_name(&namespace, &name),
                    entrypoint: None,
                    props: props.map(Props::Json),
                    binding: Some((version.id, position)),
                }))
            }
            Target::Entrypoint { name } => Ok(Destination::Service(Service {
                function: version.function_name.clone(),
                entrypoint: Some(name).filter(|name| name != "default"),
                props: None,
                binding: None,
            })),
            Target::Passed { sealed } => self.open(version.tenant, &sealed).ok_or(INVALID),
            Target::Nowhere => Err(INVALID),
        }
    }
}

#[cfg(test)]
mod tests {
    use leasehold_model::{FunctionId, Kind, NamespaceId, ObjectId, version::Code};

    use super::*;

    /// Postcard has neither names nor types, so a change that CBOR's readers would forgive breaks it.
    #[test]
    fn an_object_is_sent_as_0_3_reads_it() {
        let key =
            ObjectKey { kind: Kind::Durable, namespace: NamespaceId([0x11; 16]), id: ObjectId([0x22; 32]) };
        let sent = [&[0, 0, 32][..], &[b'1'; 32], &[64], &[b'2'; 64], &[0]].concat();
        assert_eq!(postcard::to_stdvec(&Destination::Object { key, name: None }).unwrap(), sent);
        assert_eq!(postcard::from_bytes(&sent), Ok(Destination::Object { key, name: None }));
    }

    #[test]
    fn a_seal_opens_only_whole_and_for_its_own_node_and_tenant() {
        let version = |tenant| Version::new(VersionId([1; 16]), tenant, FunctionId([2; 16]), Code::None);
        let (signer, ours, theirs) = (DestinationSigner::default(), TenantId([3; 16]), TenantId([4; 16]));
        let service = Service { function: "a".into(), entrypoint: None, props: None, binding: None };
        let destination = Destination::Service(service);
        let sealed = signer.seal(ours, &postcard::to_stdvec(&destination).unwrap());
        let check =
            |signer: &DestinationSigner, tenant, text: &str| signer.check(&version(tenant), text.parse()?);

        assert_eq!(check(&signer, ours, &sealed), Ok(destination));
        assert_eq!(check(&signer, theirs, &sealed), Err(INVALID));
        assert_eq!(check(&DestinationSigner::default(), ours, &sealed), Err(INVALID));
        for at in 0..sealed.len() {
            let other = if &sealed[at..=at] == "A" { "B" } else { "A" };
            assert_eq!(
                check(&signer, ours, &[&sealed[..at], other, &sealed[at + 1..]].concat()),
                Err(INVALID)
            );
            assert_eq!(check(&signer, ours, &sealed[..at]), Err(INVALID));
        }
    }
}
