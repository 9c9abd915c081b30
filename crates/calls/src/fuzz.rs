//! Targets for `cargo xtask fuzz`.

use crate::{
    address::{Address, Target},
    wire::{Frames, Message, answer_with_exception, http, is_exception, only_tidy_up, values, workerd},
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
        let _ = workerd::called_method(frame);
        if is_exception(frame) {
            let _ = answer_with_exception(frame, 1);
        }
        if let Ok(message) = Message::parse(frame) {
            let _ = message.rewrite(frame);
        }
        let _ = workerd::pop_method_path(frame, str::len);
    }
}

pub fn address(input: &[u8]) {
    let text = String::from_utf8_lossy(input);
    let _ = (text.parse::<Address>(), text.parse::<Target>());
}
