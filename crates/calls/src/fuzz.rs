//! Targets for `cargo xtask fuzz`.

use bytes::BytesMut;

use crate::{
    address::{Address, Target},
    wire::{
        Frames, Message, answer_with_exception,
        build::{self, Pipelined},
        http, is_exception, only_tidy_up, socket, values, workerd,
    },
};

/// What a tenant's process may send on its socket.
pub fn wire(input: &[u8]) {
    only_tidy_up(input);
    if let Some(Ok(value)) = values::answer(input) {
        let _ = value.text();
    }
    let _ = values::replace_tokens(input, &vec![b"token".to_vec(); values::tokens(input).len()]);
    let mut bytes = input.to_vec();
    let mut frames = Frames(&mut bytes);
    while let Ok(Some(frame)) = frames.pop() {
        let _ = (workerd::first_text(frame), values::buffer_argument(frame));
        let _ = (http::response_head(frame), http::written(frame));
        let _ = (workerd::called_method(frame), values::is_only_data(frame));
        if is_exception(frame) {
            let _ = answer_with_exception(frame, 1);
        }
        if let Ok(message) = Message::parse(frame) {
            http::ends_response(&message, frame);
            let _ = message.rewrite(frame);
        }
        let _ = workerd::pop_method_path(frame, str::len);
    }
}

pub fn address(input: &[u8]) {
    let text = String::from_utf8_lossy(input);
    let _ = (text.parse::<Address>(), text.parse::<Target>());
}

/// What a tenant's process may send to open a WebSocket, and on one.
pub fn web_socket(input: &[u8]) {
    let (mut bytes, mut out) = (input.to_vec(), BytesMut::new());
    let _ = (socket::upgrade(input), workerd::request_head(input), workerd::with_url(input, "http://a/"));
    socket::answer(&mut bytes, http::id::REQUEST, true);
    let _ = (socket::accept(&bytes, &mut out), socket::offer(&bytes, &mut out));
    let mut frames = Frames(&mut bytes);
    while let Ok(Some(frame)) = frames.pop() {
        if let Ok(socket::Event::Sent(question, payload)) = socket::Event::of(frame, http::id::REQUEST) {
            out.clear();
            payload.send(&mut out, question, Pipelined::Export(0));
            assert_eq!(socket::Payload::of(&out).map(socket::Payload::is_close), Some(payload.is_close()));
        }
    }
}

/// A request for a socket, its acceptance, and a Close with its answer.
pub fn web_socket_seeds() -> Vec<Vec<u8>> {
    let (mut start, mut close) = (BytesMut::new(), BytesMut::new());
    let (mut call, [params, caps]) =
        build::question(&mut start, 1, Pipelined::Export(0), workerd::START_WEB_SOCKET);
    let [headers, capability] = call.structure(params, &[]);
    for (header, text) in call.list(headers, &[0, 1], 2).zip(["leasehold-socket", "other"]) {
        call.structure::<2>(header, &[]).into_iter().for_each(|slot| call.text(slot, text));
    }
    call.first_capability(capability);
    call.export(caps, 1);
    drop(call);
    assert!(matches!(socket::answer(&mut start, 0, false), Some(socket::Answer::Socket(Some(_)))));
    socket::Payload::close(1000, c"bye").send(&mut close, 2, Pipelined::Export(0));
    build::empty_result(&mut close, socket::id::MESSAGES.start);
    [socket::rejoin("a"), start, close].map(Vec::from).into()
}
