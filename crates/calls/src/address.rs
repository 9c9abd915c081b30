//! What a stub says that it points at. The glue writes this text, and the node believes none of it
//! until it has checked it against the catalog.
//!
//! An address is `<stub> <lane> <after> <is last> <target>`. The first four are a [`Place`].
//!
//! | Target | Text |
//! | --- | --- |
//! | Object | `object <namespace> <id>`, and then ` <name>` if the id came from one |
//! | Service binding | `service <binding name>` |
//! | One of the function's own entrypoints, being passed on | `entrypoint <name>` |
//! | A stub that was received | `passed <what the node sealed>` |
//! | None: the call only ends its lane | `nowhere` |

use std::str::FromStr;

use leasehold_model::{Kind, ObjectKey};

use crate::{failure::Failure, order::Place};

/// As on Cloudflare, a longer name works, but the object doesn't learn it.
const MAX_NAME_BYTES: usize = 1024;

pub const INVALID: Failure = Failure::permanent("This stub has no valid address.");

#[derive(Clone, Debug)]
pub struct Address {
    pub place: Place,
    pub target: Target,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Target {
    Object { key: ObjectKey, name: Option<String> },
    Service { binding: String },
    Entrypoint { name: String },
    Passed { sealed: String },
    Nowhere,
}

impl FromStr for Address {
    type Err = Failure;

    fn from_str(text: &str) -> Result<Self, Failure> {
        let mut words = text.splitn(5, ' ');
        let mut place = || {
            let mut number = || words.next()?.parse().ok();
            Some(Place::new(number()?, number()?, number()?, words.next()?.parse().ok()?))
        };
        Ok(Self { place: place().ok_or(INVALID)?, target: words.next().ok_or(INVALID)?.parse()? })
    }
}

impl FromStr for Target {
    type Err = Failure;

    fn from_str(text: &str) -> Result<Self, Failure> {
        let object = |rest: &str| {
            let mut words = rest.splitn(3, ' ');
            let (namespace, id) = (words.next()?.parse().ok()?, words.next()?.parse().ok()?);
            let name = words.next().filter(|name| name.len() <= MAX_NAME_BYTES).map(str::to_owned);
            Some(Self::Object { key: ObjectKey { kind: Kind::Durable, namespace, id }, name })
        };
        match text.split_once(' ').unwrap_or((text, "")) {
            ("object", rest) => object(rest).ok_or(INVALID),
            ("service", binding) => Ok(Self::Service { binding: binding.to_owned() }),
            ("entrypoint", name) => Ok(Self::Entrypoint { name: name.to_owned() }),
            ("passed", sealed) => Ok(Self::Passed { sealed: sealed.to_owned() }),
            ("nowhere", _) => Ok(Self::Nowhere),
            _ => Err(INVALID),
        }
    }
}
