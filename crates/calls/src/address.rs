//! What a stub says that it points at. The glue writes this text, and the node believes none of it
//! until it has checked it against the catalog.
//!
//! An address is `<stub> <lane> <after> <is last> <target>`. The first four are a [`Place`].
//! `packed ` or `collect <ticket> ` may come before them: see [`CallKind`].
//! `depth <number> ` may come before those, `ticket <number> ` before that, and `url <URL> ` first. A call from a process that runs objects
//! begins with its [`Origin`]: `from <milliseconds> <namespace> <id> `, with a `?` for each of the two that is unknown.
//! One from a handler may begin with `ray <its request's ray> `.
//!
//! | Target | Text |
//! | --- | --- |
//! | Object | `object <namespace> <id>`, and then ` <name as JSON>` if the id came from one |
//! | Service binding | `service <binding name>` |
//! | Script in a dispatch namespace | `script <JSON: the binding's name, the script's, and the text of any props>` |
//! | One of the function's own entrypoints, being passed on | `entrypoint <name>` |
//! | A stub that was received | `passed <what the node sealed>` |
//! | None: the call only ends its lane | `nowhere` |

use std::str::FromStr;

use leasehold_model::{Kind, ObjectKey};
use leasehold_runtime::Origin;

use crate::{failure::Failure, order::Place};

/// As on Cloudflare, a longer name works, but the object doesn't learn it.
const MAX_NAME_BYTES: usize = 1024;

pub const INVALID: Failure = Failure::permanent("This stub has no valid address.");

#[derive(Clone, Debug)]
pub struct Address {
    pub origin: Option<Origin>,
    pub ray: Option<u64>,
    /// The URL of a `fetch`, where workerd will have sent a tidier one.
    pub url: Option<String>,
    /// By which a handler may hand the WebSocket that it asks for to its client.
    pub ticket: Option<u64>,
    /// How deep in a possible loop the caller is. Only an object knows better than its process.
    pub depth: u8,
    pub kind: CallKind,
    pub place: Place,
    pub target: Target,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum CallKind {
    /// The call is relayed as it is.
    #[default]
    Relayed,
    /// The call is an RPC that stands for a `fetch`.
    Packed,
    /// The call takes over the packed `fetch` with this ticket.
    Collect(u64),
}

impl Address {
    /// The address for a stub's next call. Only the first has a URL or collects: the others follow its redirects.
    pub fn next_call(&mut self) -> Self {
        Self { url: self.url.take(), kind: std::mem::take(&mut self.kind), ..self.clone() }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Target {
    Object { key: ObjectKey, name: Option<String> },
    Service { binding: String },
    Script { binding: String, name: String, props: Option<String> },
    Entrypoint { name: String },
    Passed { sealed: String },
    Nowhere,
}

impl FromStr for Address {
    type Err = Failure;

    fn from_str(text: &str) -> Result<Self, Failure> {
        let (origin, text) = match text.strip_prefix("from ") {
            Some(rest) => read_origin(rest).map(|(origin, rest)| (Some(origin), rest)).ok_or(INVALID)?,
            None => (None, text),
        };
        let (ray, text) = match text.strip_prefix("ray ").and_then(|rest| rest.split_once(' ')) {
            Some((ray, rest)) => (u64::from_str_radix(ray, 16).ok(), rest),
            None => (None, text),
        };
        let (url, text) = match text.strip_prefix("url ").and_then(|rest| rest.split_once(' ')) {
            Some((url, rest)) => (Some(url.to_owned()), rest),
            None => (None, text),
        };
        let (ticket, text) = match text.strip_prefix("ticket ").and_then(|rest| rest.split_once(' ')) {
            Some((ticket, rest)) => (ticket.parse().ok(), rest),
            None => (None, text),
        };
        let (depth, text) = match text.strip_prefix("depth ").and_then(|rest| rest.split_once(' ')) {
            Some((depth, rest)) => (depth.parse().map_err(|_| INVALID)?, rest),
            None => (0, text),
        };
        let (kind, text) = match text.split_once(' ').ok_or(INVALID)? {
            ("packed", rest) => (CallKind::Packed, rest),
            ("collect", rest) => {
                let (ticket, rest) = rest.split_once(' ').ok_or(INVALID)?;
                (CallKind::Collect(ticket.parse().map_err(|_| INVALID)?), rest)
            }
            _ => (CallKind::Relayed, text),
        };
        let mut words = text.splitn(5, ' ');
        let mut place = || {
            let mut number = || words.next()?.parse().ok();
            Some(Place::new(number()?, number()?, number()?, words.next()?.parse().ok()?))
        };
        Ok(Self {
            origin,
            ray,
            url,
            ticket,
            depth,
            kind,
            place: place().ok_or(INVALID)?,
            target: words.next().ok_or(INVALID)?.parse()?,
        })
    }
}

fn read_origin(text: &str) -> Option<(Origin, &str)> {
    let mut words = text.splitn(4, ' ');
    let (at_ms, namespace, id) = (words.next()?.parse().ok()?, words.next()?, words.next()?);
    let object = namespace.parse().ok().zip(id.parse().ok());
    let object = object.map(|(namespace, id)| ObjectKey { kind: Kind::Durable, namespace, id });
    Some((Origin::new(at_ms, object), words.next()?))
}

impl FromStr for Target {
    type Err = Failure;

    fn from_str(text: &str) -> Result<Self, Failure> {
        let object = |rest: &str| {
            let mut words = rest.splitn(3, ' ');
            let (namespace, id) = (words.next()?.parse().ok()?, words.next()?.parse().ok()?);
            let name = words.next().and_then(|quoted| serde_json::from_str::<String>(quoted).ok());
            let name = name.filter(|name| name.len() <= MAX_NAME_BYTES);
            Some(Self::Object { key: ObjectKey { kind: Kind::Durable, namespace, id }, name })
        };
        match text.split_once(' ').unwrap_or((text, "")) {
            ("object", rest) => object(rest).ok_or(INVALID),
            ("service", binding) => Ok(Self::Service { binding: binding.to_owned() }),
            ("script", rest) => {
                let (binding, name, props) = serde_json::from_str(rest).map_err(|_| INVALID)?;
                Ok(Self::Script { binding, name, props })
            }
            ("entrypoint", name) => Ok(Self::Entrypoint { name: name.to_owned() }),
            ("passed", sealed) => Ok(Self::Passed { sealed: sealed.to_owned() }),
            ("nowhere", _) => Ok(Self::Nowhere),
            _ => Err(INVALID),
        }
    }
}
