//! A WebSocket as `http-over-capnp.capnp` lays it out.
//!
//! The callee answers a `fetch` by calling `startWebSocket` with a capability, and gets one back. Each message is a call on
//! one of the two. The `fetch` returns when the socket has ended.

use bytes::BytesMut;
use leasehold_streams::websocket::{self, Kind};

use super::{
    Cap, Frames, Malformed, Message,
    build::{self, Pipelined},
    call_of,
    http::{self, RequestHead},
    is_exception,
    pointer::WORD,
    workerd::{HTTP_REQUEST, START_RESPONSE, START_WEB_SOCKET, WEB_SOCKET, params},
};

/// The ids that the node chooses, on both of a socket's lines.
pub mod id {
    pub const SOCKET: u32 = super::http::id::CONTEXT + 1;
    pub const START: u32 = super::http::id::END + 1;
    pub const MESSAGES: std::ops::Range<u32> = START + 1..START + 1 + (1 << 29);
    pub const HURRY: u32 = MESSAGES.end;
}

/// Has the id of a hibernatable socket. `glue/calls/hibernation.js` writes it in a response, and reads it in a request.
const HEADER: &str = "leasehold-socket";
/// Has its number in its object's audience, for the owner alone.
pub const SEAT_HEADER: &str = "leasehold-seat";
const LONGEST_ID: usize = 64;
const SEND_TEXT: u16 = 0;
const SEND_DATA: u16 = 1;
const CLOSE: u16 = 2;

/// The question of the `fetch` that these frames deliver, if it asks for a WebSocket and has not been given up.
pub fn upgrade(frames: &[u8]) -> Option<u32> {
    let (call, frame) = call_of(frames, HTTP_REQUEST).ok()?;
    // A common header has a text where this has a struct.
    let mut headers = params(frame)?.child(0)?.children(1)?.filter_map(|header| header?.child(0));
    let is = |text: Option<&[u8]>, wanted| text.is_some_and(|text| text.eq_ignore_ascii_case(wanted));
    let asks = headers.any(|header| is(header.bytes(0), b"upgrade\0") && is(header.bytes(1), b"websocket\0"));
    (asks && !super::cancels_event(&[frames])).then_some(call.question.value)
}

/// A `fetch` that joins the socket with this id again.
pub fn rejoin(id: &str) -> BytesMut {
    let headers = vec![("Upgrade".into(), "websocket".into()), (HEADER.into(), id.into())];
    http::request(
        &RequestHead { method: 0, url: "http://socket/".into(), headers, cf: None, follows: false },
        &[],
    )
}

/// An entry's word to an owner that a socket which waits to be joined again has something to deliver. Sent from format 5.
pub fn hurry() -> BytesMut {
    let mut frame = BytesMut::new();
    build::finish(&mut frame, id::HURRY, false);
    frame
}

pub fn is_hurry(frame: &[u8]) -> bool {
    matches!(Message::parse(frame), Ok(Message::Finish { question, .. }) if question.value == id::HURRY)
}

pub enum Answer {
    /// With its id, if it is hibernatable.
    Socket(Option<String>),
    Other,
}

/// How a callee's frames answer the `fetch` that is `request`, if they do yet. The id is taken out if it is `to_hide`.
pub fn answer(frames: &mut [u8], request: u32, to_hide: bool) -> Option<Answer> {
    let mut frames = Frames(frames);
    while let Some(frame) = frames.pop().ok()? {
        match Message::parse(frame).ok()? {
            Message::Call(call) if call.method == START_WEB_SOCKET => {
                return Some(Answer::Socket(read_header(frame, HEADER, to_hide)));
            }
            Message::Call(call) if call.method == START_RESPONSE => return Some(Answer::Other),
            Message::Return(answer) if answer.answer.value == request => return Some(Answer::Other),
            _ => {}
        }
    }
    None
}

/// Takes a header out of the `startWebSocket` among these frames.
pub fn take_header(frames: &mut [u8], name: &str) -> Option<String> {
    let mut frames = Frames(frames);
    loop {
        let frame = frames.pop().ok()??;
        if matches!(Message::parse(frame), Ok(Message::Call(call)) if call.method == START_WEB_SOCKET) {
            return read_header(frame, name, true);
        }
    }
}

fn read_header(start: &mut [u8], wanted: &str, to_hide: bool) -> Option<String> {
    let params = params(start)?;
    let (at, id) = params.children(0)?.enumerate().find_map(|(at, header)| {
        let (name, value) = http::header(header?)?;
        (name.eq_ignore_ascii_case(wanted) && value.len() <= LONGEST_ID).then(|| (at, value.to_owned()))
    })?;
    if to_hide {
        for (at, word) in params.without_child(0, at)? {
            start[at..at + WORD].copy_from_slice(&word.to_le_bytes());
        }
    }
    Some(id)
}

/// Answers a callee's `startWebSocket` with the node's capability. Returns that question, and the callee's own.
pub fn accept(frames: &[u8], out: &mut BytesMut) -> Result<(u32, u32), Malformed> {
    let (call, _) = call_of(frames, START_WEB_SOCKET)?;
    let [(Cap::Sender { export, .. }, _)] = call.caps[..] else { return Err(Malformed) };
    let (mut answer, [results, caps]) = build::lasting_result(out, call.question.value);
    let [socket] = answer.structure(results, &[]);
    answer.first_capability(socket);
    answer.export_promise(caps, id::SOCKET);
    Ok((call.question.value, export.value))
}

/// Passes a callee's `startWebSocket` on as the node's own.
pub fn offer(frames: &[u8], out: &mut BytesMut) -> Result<(), Malformed> {
    let (mut call, frame) = call_of(frames, START_WEB_SOCKET)?;
    let [(Cap::Sender { export, .. }, _)] = &mut call.caps[..] else { return Err(Malformed) };
    (call.question.value, export.value) = (id::START, id::SOCKET);
    let start = out.len();
    out.extend_from_slice(frame);
    Message::Call(call).rewrite(&mut out[start..])
}

/// A text, some bytes or a Close.
#[derive(Clone, Copy)]
pub struct Payload<'a> {
    method: u16,
    code: u16,
    /// A text ends with a zero.
    bytes: &'a [u8],
}

impl<'a> Payload<'a> {
    pub fn of(call: &'a [u8]) -> Option<Self> {
        let Event::Sent(_, payload) = Event::of(call, 0).ok()? else { return None };
        Some(payload)
    }

    pub const fn close(code: u16, reason: &'a std::ffi::CStr) -> Self {
        Self { method: CLOSE, code, bytes: reason.to_bytes_with_nul() }
    }

    pub fn is_close(self) -> bool {
        self.method == CLOSE
    }

    pub fn text(self) -> Option<&'a [u8]> {
        (self.method == SEND_TEXT).then(|| self.bytes())
    }

    pub fn is_text(self, text: &str) -> bool {
        self.text() == Some(text.as_bytes())
    }

    /// Its own, without a text's zero.
    pub fn bytes(self) -> &'a [u8] {
        self.bytes.strip_suffix(b"\0").filter(|_| self.method != SEND_DATA).unwrap_or(self.bytes)
    }

    pub fn from_message(message: &'a websocket::Message) -> Self {
        let (method, (code, bytes)) = match message.kind() {
            Kind::Text => (SEND_TEXT, (0, message.payload_and_zero())),
            Kind::Binary => (SEND_DATA, (0, message.payload())),
            Kind::Close => (CLOSE, message.code_and_reason_and_zero()),
        };
        Self { method, code, bytes }
    }

    pub fn to_message(self) -> websocket::Message {
        match self.method {
            CLOSE => websocket::Message::close(self.code, self.bytes()),
            SEND_TEXT => websocket::Message::new(Kind::Text, self.bytes()),
            _ => websocket::Message::new(Kind::Binary, self.bytes()),
        }
    }

    pub fn send(self, out: &mut BytesMut, question: u32, to: Pipelined) {
        let (mut call, [params, _]) = build::final_question(out, question, to, (WEB_SOCKET, self.method));
        let [slot] = call.structure(params, &[self.code.into()]);
        if !self.bytes.is_empty() {
            call.bytes(slot, self.bytes);
        }
    }
}

/// What one end of a socket tells the other.
pub enum Event<'a> {
    /// With the question that is answered when it has been taken.
    Sent(u32, Payload<'a>),
    /// The answer to one of the node's messages.
    Taken {
        question: u32,
        needs_finish: bool,
        is_refused: bool,
    },
    /// It will send no more.
    Hushed,
    /// It will take no more.
    Deaf,
    /// It offers a shorter way, which the node has no use for.
    Shortcut(u32),
    /// The `fetch` has returned.
    Ended,
    /// It has finished with a question, and this says whether with its results.
    Finished(u32, bool),
    Other,
}

impl<'a> Event<'a> {
    /// `request` is the question of the `fetch`.
    pub fn of(frame: &'a [u8], request: u32) -> Result<Self, Malformed> {
        Ok(match Message::parse(frame)? {
            Message::Call(call) if call.method.0 == WEB_SOCKET => {
                let params = params(frame).ok_or(Malformed)?;
                let bytes = params.bytes(0).ok_or(Malformed)?;
                Self::Sent(call.question.value, Payload { method: call.method.1, code: params.u16(0), bytes })
            }
            Message::Return(answer) if answer.answer.value == request => Self::Ended,
            Message::Return(answer) if id::MESSAGES.contains(&answer.answer.value) => Self::Taken {
                question: answer.answer.value,
                needs_finish: !answer.no_finish,
                is_refused: is_exception(frame),
            },
            Message::Release { export, .. } if export.value == id::SOCKET => Self::Hushed,
            Message::Resolve { caps, .. } => match caps[..] {
                [] => Self::Deaf,
                [(Cap::Sender { export, .. }, _)] => Self::Shortcut(export.value),
                _ => Self::Other,
            },
            Message::Finish { question, release_results } => Self::Finished(question.value, release_results),
            _ => Self::Other,
        })
    }
}
