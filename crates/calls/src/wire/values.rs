//! JavaScript values in RPC messages: the bytes that V8 wrote, and beside them a list of
//! "externals", which is where workerd puts the tokens of stubs.

use bytes::{BufMut, BytesMut};

use super::{
    Malformed,
    build::{self, Pipelined},
    message::tag,
    pointer::{Struct, frames, repoint},
    workerd::{JS_RPC_CALL, JS_RPC_SESSION},
};
use crate::failure::{Failure, Severity};

/// The member of `JsValue.External` that holds the token of a stub.
const STUB_TOKEN: u16 = 5;
/// An array of one host object, which is a stub.
const ONE_STUB: &[u8] = b"\xff\x0fA\x01\\\x0b$\x00\x01";
/// The ids of the two calls in a [`question`].
const SESSION: u32 = 1;
const CALL: u32 = 2;

pub struct Value {
    pub serialized: Vec<u8>,
    pub tokens: Vec<Vec<u8>>,
}

impl Value {
    /// The text in an `ArrayBuffer`.
    pub fn text(&self) -> Result<&str, Malformed> {
        let [0xff, _, rest @ ..] = &self.serialized[..] else { return Err(Malformed) };
        str::from_utf8(buffer(rest)?).map_err(|_| Malformed)
    }
}

/// The `ArrayBuffer` that these bytes start with: a tag, a length in groups of seven bits, its bytes.
fn buffer(serialized: &[u8]) -> Result<&[u8], Malformed> {
    let [b'B', rest @ ..] = serialized else { return Err(Malformed) };
    postcard::take_from_bytes(rest).map(|(bytes, _)| bytes).map_err(|_| Malformed)
}

/// The only argument of an RPC, which must be an `ArrayBuffer`.
pub fn buffer_argument(call: &[u8]) -> Result<&[u8], Malformed> {
    let Some([0xff, _, b'A', 1, rest @ ..]) = value(call).and_then(|value| value.bytes(0)) else {
        return Err(Malformed);
    };
    buffer(rest)
}

/// The frame that answers an RPC with an `ArrayBuffer`.
pub fn buffer_result(question: u32, bytes: &[u8]) -> BytesMut {
    let mut serialized = postcard::to_extend(&bytes.len(), b"\xff\x0fB".to_vec()).expect("it is a number");
    serialized.extend_from_slice(bytes);
    let mut out = BytesMut::with_capacity(serialized.len() + 128);
    let (mut answer, [results, _]) = build::result(&mut out, question);
    let [value] = answer.structure(results, &[]);
    let [slot, _externals] = answer.structure(value, &[]);
    answer.bytes(slot, &serialized);
    drop(answer);
    out
}

/// The arguments of an RPC, or a result. Other calls' results have nothing of this shape.
fn value(frame: &[u8]) -> Option<Struct<'_>> {
    let root = Struct::root(frame)?;
    let body = root.child(0)?;
    match root.u16(0) {
        tag::CALL if (body.u64(8), body.u16(4)) == JS_RPC_CALL => body.child(1)?.child(0)?.child(1),
        tag::RETURN if body.u16(6) == 0 => body.child(0)?.child(0)?.child(0),
        _ => None,
    }
}

/// Whether an RPC's arguments, or its outcome, hold no stub, stream or disposer.
pub fn is_only_data(frame: &[u8]) -> bool {
    let has_disposer = || {
        let answer = Struct::root(frame).filter(|root| root.u16(0) == tag::RETURN)?.child(0)?;
        Some(answer.u16(6) == 0 && answer.child(0)?.child(0)?.bit(0))
    };
    let mut externals = value(frame).and_then(|value| value.children(1)).into_iter().flatten();
    externals.next().is_none() && has_disposer() != Some(true)
}

/// Each token in a frame, with the position of the pointer to it.
fn tokens_in(frame: &[u8]) -> impl Iterator<Item = (usize, &[u8])> {
    let externals = value(frame).and_then(|value| value.children(1)).into_iter().flatten().flatten();
    externals.filter(|it| it.u16(0) == STUB_TOKEN).filter_map(|it| it.pointer_position(0).zip(it.bytes(0)))
}

pub fn tokens(bytes: &[u8]) -> Vec<&[u8]> {
    frames(bytes).flat_map(tokens_in).map(|(_, token)| token).collect()
}

/// The same frames, with `new` in place of their [`tokens`].
pub fn replace_tokens(bytes: &[u8], new: &[Vec<u8>]) -> Result<BytesMut, Malformed> {
    let (mut out, mut new) = (BytesMut::new(), new.iter());
    for frame in frames(bytes) {
        let edits: Vec<_> = tokens_in(frame).zip(&mut new).map(|((at, _), new)| (at, &new[..])).collect();
        if edits.is_empty() {
            out.put_slice(frame);
        } else {
            repoint(frame, &edits, &mut out)?;
        }
    }
    Ok(out)
}

/// The first frames of an RPC that the node makes itself, with a stub as its argument or with none.
pub fn question(method: &str, token: Option<&[u8]>) -> BytesMut {
    let mut out = BytesMut::new();
    drop(build::question(&mut out, SESSION, Pipelined::Result(0), JS_RPC_SESSION));
    let (mut call, [params, _]) = build::question(&mut out, CALL, Pipelined::Result(SESSION), JS_RPC_CALL);
    let [name, arguments] = call.structure(params, &[]);
    call.text(name, method);
    if let Some(token) = token {
        let [serialized, externals] = call.structure(arguments, &[]);
        call.bytes(serialized, ONE_STUB);
        let [external] = call.single(externals, STUB_TOKEN.into());
        call.bytes(external, token);
    }
    drop(call);
    out
}

/// The answer to a [`question`], if it is among these frames.
pub fn answer(bytes: &[u8]) -> Option<Result<Value, Failure>> {
    frames(bytes).find_map(|frame| {
        let body = Struct::root(frame).filter(|root| root.u16(0) == tag::RETURN)?.child(0)?;
        (body.u32(0) == CALL).then(|| {
            let serialized = value(frame).and_then(|value| value.bytes(0)).ok_or_else(|| refusal(body))?;
            let tokens = tokens_in(frame).map(|(_, token)| token.to_vec()).collect();
            Ok(Value { serialized: serialized.to_vec(), tokens })
        })
    })
}

fn refusal(answer: Struct) -> Failure {
    const DISCONNECTED: u16 = 2;
    let is_lost = answer.child(0).is_some_and(|exception| exception.u16(4) == DISCONNECTED);
    let severity = if is_lost { Severity::Retryable } else { Severity::Failed };
    Failure::new(severity, "A stub in this call could not be passed on.")
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;
    use crate::wire::Message;

    proptest! {
        #[test]
        fn tokens_can_be_replaced_again_and_again(rounds in vec(vec(vec(any::<u8>(), 0..40), 2), 1..5)) {
            let mut bytes = [question("a", Some(b"one")), question("b", None), question("c", Some(b"two"))].concat();
            prop_assert_eq!(tokens(&bytes), [b"one", b"two"]);
            for new in rounds {
                bytes = replace_tokens(&bytes, &new).unwrap().to_vec();
                prop_assert_eq!(tokens(&bytes), new);
                prop_assert_eq!(frames(&bytes).filter(|frame| Message::parse(frame).is_ok()).count(), 6);
            }
        }

        #[test]
        fn damaged_frames_keep_their_bounds_when_tokens_are_replaced(damage in vec((any::<prop::sample::Index>(), any::<u8>()), 1..8)) {
            let mut bytes = question("a", Some(b"a token"));
            for (at, byte) in damage {
                *at.get_mut(&mut bytes) = byte;
            }
            if let Ok(replaced) = replace_tokens(&bytes, &vec![vec![1; 9]; tokens(&bytes).len()]) {
                prop_assert_eq!(frames(&replaced).count(), frames(&bytes).count());
            }
            let _ = answer(&bytes).map(|answer| answer.map(|value| value.text().is_ok()));
        }
    }
}
