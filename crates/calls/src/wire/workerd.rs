//! The methods of workerd's `worker-interface.capnp` that the node takes part in.
//!
//! Every event, whether a `fetch` or an RPC, is one pipelined chain:
//!
//! | Step | Call | Gives |
//! | --- | --- | --- |
//! | 1 | `Bootstrap` | the debug port, or for an `external` service the result of step 2 |
//! | 2 | `getActor` or `getEntrypoint` | a stub |
//! | 3 | `startEvent` | a dispatcher for one event |
//! | 4 | `jsRpcSession` or `getHttpService` | the event's target |
//! | 5 | `call`, `request` or `connect` | the event's outcome |
//!
//! Steps 1 to 3 end at the caller's node, and the callee's node makes its own. Only steps 4 and 5,
//! and what follows from them, are relayed.

use bytes::BytesMut;
use leasehold_model::ObjectId;
use leasehold_runtime::config::FUNCTION;

use super::{
    Malformed,
    build::{self, Pipelined},
    call_of,
    pointer::{Struct, WORD, frames, repoint},
};
use crate::destination::Props;

type Method = (u64, u16);

const DEBUG_PORT: u64 = 0xea5b_0b48_7aea_7327;
const EVENT_DISPATCHER: u64 = 0xf206_9747_5ec1_752d;
const HTTP_SERVICE: u64 = 0x9296_3bfd_ad2b_eb6a;
const HTTP_CLIENT_CONTEXT: u64 = 0xea32_5670_5c0b_63ba;
pub(super) const WEB_SOCKET: u64 = 0xb09c_33a9_f4ca_a823;
const BYTE_STREAM: u64 = 0xd2e7_d8a0_dc0a_9766;

pub const GET_ENTRYPOINT: Method = (DEBUG_PORT, 0);
pub const GET_ACTOR: Method = (DEBUG_PORT, 1);
pub const START_EVENT: Method = (0x8780_48cd_a334_ade3, 0);
pub const GET_HTTP_SERVICE: Method = (EVENT_DISPATCHER, 0);
pub const JS_RPC_SESSION: Method = (EVENT_DISPATCHER, 9);
pub const JS_RPC_CALL: Method = (0xa1a9_6525_142a_9d98, 0);
pub const HTTP_REQUEST: Method = (HTTP_SERVICE, 1);
pub const BODY_WRITE: Method = (BYTE_STREAM, 0);
pub const BODY_END: Method = (BYTE_STREAM, 1);
pub const START_RESPONSE: Method = (HTTP_CLIENT_CONTEXT, 0);
pub const START_WEB_SOCKET: Method = (HTTP_CLIENT_CONTEXT, 1);

/// The member of a JS RPC's parameters that names its method by a list.
const METHOD_PATH: u16 = 1;

/// Whether this is step 4. The dispatcher's other methods are for supervisors, not for callers.
pub fn opens_event(method: Method) -> bool {
    method == JS_RPC_SESSION || method == GET_HTTP_SERVICE
}

/// Whether this is step 5, the call that runs user code.
pub fn delivers_event(method: Method) -> bool {
    method == JS_RPC_CALL || method.0 == HTTP_SERVICE
}

/// Whether this starts code on a call that is already open: a call on a stub that was passed, or a
/// WebSocket's message. An answer and its body only let code go on.
pub fn starts_code(method: Method) -> bool {
    method == JS_RPC_CALL || method.0 == WEB_SOCKET
}

pub fn is_of_stream(method: Method) -> bool {
    method.0 == BYTE_STREAM
}

pub(super) fn params(call: &[u8]) -> Option<Struct<'_>> {
    Struct::root(call)?.child(0)?.child(1)?.child(0)
}

/// The first parameter of a call: the service of `getEntrypoint`, or `request.cf` of `startEvent`.
pub fn first_text(call: &[u8]) -> Result<&str, Malformed> {
    params(call).and_then(|params| params.text(0)).ok_or(Malformed)
}

fn request(bytes: &[u8]) -> Option<Struct<'_>> {
    params(call_of(bytes, HTTP_REQUEST).ok()?.1)?.child(0)
}

/// The method and URL of the `fetch` that these frames deliver. Any method but `GET` and `HEAD` reads as `POST`.
pub fn request_line(bytes: &[u8]) -> Option<(&'static str, &str)> {
    let request = request(bytes)?;
    Some((["GET", "HEAD"].get(usize::from(request.u16(0))).unwrap_or(&"POST"), request.text(0)?))
}

/// As much of that `fetch` as decides which version or asset answers it: its [`request_line`] and a few headers.
pub fn request_head(bytes: &[u8]) -> Option<http::Request<()>> {
    let (request, (method, url)) = (request(bytes)?, request_line(bytes)?);
    // A common header has a text where an uncommon one has a struct.
    let headers = request.children(1)?.filter_map(|header| header?.child(0));
    let mut head = http::Request::builder().method(method).uri(url);
    for header in headers {
        let name = header.bytes(0).and_then(|name| name.strip_suffix(b"\0")).unwrap_or_default();
        let mut wanted = leasehold_runtime::VERSION_HEADERS.into_iter().chain(["sec-fetch-mode"]);
        if let Some(name) = wanted.find(|wanted| wanted.as_bytes().eq_ignore_ascii_case(name)) {
            head = head.header(name, header.text(1)?);
        }
    }
    head.body(()).ok()
}

/// The same frames, with `url` as that of the `fetch` that they deliver.
pub fn with_url(bytes: &[u8], url: &str) -> Result<BytesMut, Malformed> {
    let (mut out, text) = (BytesMut::new(), format!("{url}\0"));
    for frame in frames(bytes) {
        if call_of(frame, HTTP_REQUEST).is_ok() {
            let at = params(frame).and_then(|params| params.child(0)?.pointer_position(0));
            repoint(frame, &[(at.ok_or(Malformed)?, text.as_bytes())], &mut out)?;
        } else {
            out.extend_from_slice(frame);
        }
    }
    Ok(out)
}

/// Removes the first name from the method path of a JS RPC call, and reads it with `read`.
pub fn pop_method_path<T>(call: &mut [u8], read: impl FnOnce(&str) -> T) -> Result<T, Malformed> {
    let params = params(call).filter(|params| params.u16(0) == METHOD_PATH);
    let (first, at, pointer) = params.and_then(|params| params.first_text(0)).ok_or(Malformed)?;
    let first = read(first);
    call[at..at + WORD].copy_from_slice(&pointer.to_le_bytes());
    Ok(first)
}

/// The name of the method that a JS RPC calls, unless it reads a property or follows a longer path.
pub fn called_method(call: &[u8]) -> Option<&str> {
    const WITH_ARGUMENTS: u16 = 0;
    let params = params(call).filter(|params| params.u16(2) == WITH_ARGUMENTS)?;
    if params.u16(0) == METHOD_PATH { params.only_text(0) } else { params.text(0) }
}

/// What an event is delivered to within a process.
#[derive(Clone, Copy)]
pub enum Recipient<'a> {
    Object {
        class: &'a str,
        id: ObjectId,
    },
    Entrypoint {
        name: Option<&'a str>,
        props: Option<&'a Props>,
    },
    /// One of the process's services other than the function.
    Service(&'a str),
}

/// Writes step 2 as `question`.
pub fn get_stub(out: &mut BytesMut, question: u32, debug_port: u32, to: Recipient) {
    let method = if let Recipient::Object { .. } = to { GET_ACTOR } else { GET_ENTRYPOINT };
    let (mut call, [params, _]) = build::call(out, question, Pipelined::Bootstrap(debug_port), method);
    let [first, second, third] = call.structure(params, &[]);
    call.text(first, if let Recipient::Service(service) = to { service } else { FUNCTION });
    match to {
        Recipient::Service(_) => {}
        Recipient::Object { class, id } => {
            call.text(second, class);
            call.text(third, &hex::encode(id.0));
        }
        Recipient::Entrypoint { name, props } => {
            if let Some(name) = name {
                call.text(second, name);
            }
            const JSON: u64 = 1;
            const CLONED: u64 = 2;
            match props {
                Some(Props::Json(json)) => {
                    let [slot] = call.structure(third, &[JSON]);
                    call.text(slot, json);
                }
                Some(Props::Cloned(bytes)) => {
                    let [slot] = call.structure(third, &[CLONED]);
                    call.bytes(slot, bytes);
                }
                None => {}
            }
        }
    }
}

/// Writes step 3 as `question`.
pub fn start_event(out: &mut BytesMut, question: u32, stub: u32, cf: Option<&str>) {
    let (mut call, [params, _]) = build::call(out, question, Pipelined::Result(stub), START_EVENT);
    let [text] = call.structure(params, &[]);
    if let Some(cf) = cf {
        call.text(text, cf);
    }
}

/// Writes an RPC's step 4 as `question`.
pub fn open_session(out: &mut BytesMut, question: u32, event: u32) {
    drop(build::question(out, question, Pipelined::Result(event), JS_RPC_SESSION));
}
