//! A `fetch` as `http-over-capnp.capnp` lays it out, for the ones that the node makes itself.

use bytes::BytesMut;
use serde::{Deserialize, Serialize};

use super::{
    Message,
    build::{self, Pipelined},
    pointer::Struct,
    workerd::{BODY_END, BODY_WRITE, GET_HTTP_SERVICE, HTTP_REQUEST, START_RESPONSE, params},
};

/// The ids that the node chooses. workerd's own count up from 0 and from 2^31, so they never meet these.
pub mod id {
    pub const OPENING: u32 = 1 << 30;
    pub const REQUEST: u32 = OPENING + 1;
    pub const WRITE: u32 = OPENING + 2;
    pub const END: u32 = OPENING + 3;
    /// The export on which the callee starts its response.
    pub const CONTEXT: u32 = 1 << 30;
}

/// The member of `bodySize` that gives one.
const FIXED_SIZE: u16 = 1;
/// `CommonHeaderName`, from 1 up.
const COMMON_NAMES: &str = "Accept-Charset Accept-Encoding Accept-Language Accept-Ranges Accept \
    Access-Control-Allow-Origin Age Allow Authorization Cache-Control Content-Disposition Content-Encoding \
    Content-Language Content-Length Content-Location Content-Range Content-Type Cookie Date ETag Expect Expires \
    From Host If-Match If-Modified-Since If-None-Match If-Range If-Unmodified-Since Last-Modified Link Location \
    Max-Forwards Proxy-Authenticate Proxy-Authorization Range Referer Refresh Retry-After Server Set-Cookie \
    Strict-Transport-Security Transfer-Encoding User-Agent Vary Via WWW-Authenticate";

/// As `glue/calls/packing.js` writes it.
#[derive(Deserialize)]
pub struct RequestHead {
    /// A member of `HttpMethod`.
    pub method: u8,
    pub url: String,
    pub headers: Vec<(String, String)>,
    /// `request.cf` as JSON.
    pub cf: Option<String>,
    pub follows: bool,
}

/// As `glue/calls/packing.js` reads it.
#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub struct ResponseHead<'a> {
    pub status: u16,
    pub status_text: &'a str,
    pub headers: Vec<(&'a str, &'a str)>,
    #[serde(skip)]
    pub size: Option<u64>,
}

/// Steps 4 and 5 of a `fetch`, and the whole of its body.
pub fn request(head: &RequestHead, body: &[u8]) -> BytesMut {
    const UNCOMMON: [u64; 2] = [0, 1];
    let mut out = BytesMut::with_capacity(1024 + body.len());
    drop(build::call(&mut out, id::OPENING, Pipelined::Result(0), GET_HTTP_SERVICE));

    let (mut call, [params, caps]) =
        build::question(&mut out, id::REQUEST, Pipelined::Result(id::OPENING), HTTP_REQUEST);
    let [request, context] = call.structure(params, &[]);
    call.first_capability(context);
    let method_and_size = [u64::from(head.method) | u64::from(FIXED_SIZE) << 16, body.len() as u64];
    let [url, headers] = call.structure(request, &method_and_size);
    call.text(url, &head.url);
    for (header, (name, value)) in call.list(headers, &UNCOMMON, head.headers.len()).zip(&head.headers) {
        let [name_slot, value_slot] = call.structure(header, &[]);
        call.text(name_slot, name);
        call.text(value_slot, value);
    }
    call.export(caps, id::CONTEXT);
    drop(call);

    if !body.is_empty() {
        let stream = Pipelined::Result(id::REQUEST);
        let (mut write, [params, _]) = build::final_question(&mut out, id::WRITE, stream, BODY_WRITE);
        let [bytes] = write.structure(params, &[]);
        write.bytes(bytes, body);
        drop(write);
        drop(build::final_question(&mut out, id::END, stream, BODY_END));
    }
    out
}

/// The parameter of `startResponse`. `None` if any of it is not UTF-8, or is unknown to us.
pub fn response_head(call: &[u8]) -> Option<ResponseHead<'_>> {
    let response = params(call)?.child(0)?;
    // Pointers can overlap, so that a small frame would stand for a great deal of text.
    let mut room = call.len();
    let headers = response.children(1)?.map(|it| {
        let (name, value) = header(it?)?;
        room = room.checked_sub(value.len() + name.len().saturating_sub(32))?;
        Some((name, value))
    });
    Some(ResponseHead {
        status: response.u16(0),
        status_text: response.text(0)?,
        headers: headers.collect::<Option<_>>()?,
        size: body_size(response),
    })
}

pub(super) fn header(header: Struct<'_>) -> Option<(&str, &str)> {
    let (is_common, has_text) = (header.u16(8) == 0, header.u16(4) == 1);
    if !is_common {
        let pair = header.child(0)?;
        return pair.text(0).zip(pair.text(1));
    }
    let name = COMMON_NAMES.split(' ').nth(usize::from(header.u16(0)).checked_sub(1)?);
    name.zip(header.text(0).filter(|_| has_text))
}

/// The parameter of a body's `write`.
pub fn written(call: &[u8]) -> Option<&[u8]> {
    params(call)?.bytes(0)
}

/// Whether this is the last call of a response: the end of its body, or a head that says it has none.
pub fn ends_response(message: &Message, frame: &[u8]) -> bool {
    let Message::Call(call) = message else { return false };
    let size = || body_size(params(frame)?.child(0)?);
    call.method == BODY_END || call.method == START_RESPONSE && size() == Some(0)
}

fn body_size(response: Struct) -> Option<u64> {
    (response.u16(2) == FIXED_SIZE).then(|| response.u64(8))
}
