//! Ends a request that functions pass round in a circle, as a route's function does when its own
//! host leads back to the cluster. The count travels in Cloudflare's header, and has its limit.
//!
//! A fresh request has no count. One to a host of the cluster's is given its depth, from `nesting.rs`.

use http::{HeaderMap, HeaderName};
use leasehold_model::{FunctionId, version::Version};

/// How many more functions may run for the request.
const VIA: HeaderName = HeaderName::from_static("cf-ew-via");
/// The function's id and the depth. A client that lacks the id can't have processes started with it.
const DEPTH: HeaderName = HeaderName::from_static("leasehold-depth");
/// A namespace of the function's and a depth, which the glue puts on what an object sends at that depth.
const OBJECT_DEPTH: HeaderName = HeaderName::from_static("leasehold-object-depth");
pub const MOST_FUNCTIONS: u8 = 16;

/// `None` for a request that no function has passed on.
pub fn hops_left(headers: &HeaderMap) -> Option<u8> {
    headers.get(VIA)?.to_str().ok()?.parse().ok()
}

/// Counts a request as passed on. Only one that has its visitor's headers can carry a count.
pub fn count_hop(headers: &mut HeaderMap) {
    if headers.contains_key(VIA) || headers.contains_key("cf-ray") {
        let left = hops_left(headers).unwrap_or(MOST_FUNCTIONS).min(MOST_FUNCTIONS);
        headers.insert(VIA, u16::from(left.saturating_sub(1)).into());
    }
}

pub fn mark_depth(headers: &mut HeaderMap, function: FunctionId, depth: u8) {
    if depth > 0 {
        let left = hops_left(headers).unwrap_or(MOST_FUNCTIONS);
        headers.insert(VIA, u16::from(left).into());
        headers.insert(DEPTH, format!("{function} {depth}").try_into().expect("it is plain text"));
    }
}

/// The depth that a request claims, and the function for which it holds.
pub fn marked_depth(headers: &HeaderMap) -> Option<(FunctionId, u8)> {
    let (function, depth) = headers.get(DEPTH)?.to_str().ok()?.split_once(' ')?;
    Some((function.parse().ok()?, depth.parse().ok()?))
}

/// Takes the depth of the object that sent it off a request.
pub fn take_object_depth(headers: &mut HeaderMap, sender: &Version) -> Option<u8> {
    let mark = headers.remove(OBJECT_DEPTH)?;
    let (namespace, depth) = mark.to_str().ok()?.split_once(' ')?;
    let namespace = namespace.parse().ok()?;
    depth.parse().ok().filter(|_| sender.classes.values().any(|class| class.namespace == namespace))
}
