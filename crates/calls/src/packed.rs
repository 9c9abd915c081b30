//! A plain `fetch` on a stub, which its caller has packed into an RPC on the lasting connection.
//!
//! The caller's node makes the real `fetch`, so the callee can't tell it from any other. A short
//! response that is all there goes back as the RPC's result. For anything else the result is a ticket, with which the
//! caller takes the `fetch` over: see [`crate::collecting`]. `glue/calls/packing.js` is the other end.
//!
//! Both ways, the value is an `ArrayBuffer` of a line of JSON and then the body.

use std::{sync::Arc, time::Duration};

use bytes::BytesMut;
use leasehold_model::Format;
use leasehold_runtime::Requester;
use serde::Serialize;
use tokio::time::{Instant, sleep_until};

use crate::{
    CallsNode,
    failure::Failure,
    line::{Batch, Line},
    pipe::pipe,
    wire::{
        self, Malformed, Message, build,
        http::{self, RequestHead, ResponseHead, id},
        values,
        workerd::{BODY_END, BODY_WRITE, JS_RPC_CALL, JS_RPC_SESSION, START_RESPONSE},
    },
};

/// A longer response is streamed.
const MOST_BYTES: usize = 64 << 10;
/// How long a response's head waits for its body, which may depend on what the caller does next.
const BODY_PATIENCE: Duration = Duration::from_millis(2);

/// The RPC, and the node's end of the `fetch` that it stands for.
pub struct Packed {
    rpc: Line,
    call: u32,
    follows: bool,
    fetch: Line,
}

/// What the callee has sent so far comes to.
enum Reading {
    NoHead,
    NoEnd,
    /// The RPC's result, and the answers to the callee's own calls.
    Whole {
        result: Vec<u8>,
        answers: BytesMut,
    },
    Unpackable,
}

impl Packed {
    /// Also returns the line on which the `fetch` arrives as if from the process, and its `request.cf`.
    pub async fn open(rpc: Line, requester: &Requester) -> Result<(Self, Line, Option<String>), Failure> {
        // The `fetch` passes the gate instead.
        rpc.stay_inside();
        let first = rpc.receive().await?;
        let (session, _) = wire::call_of(&first.frames, JS_RPC_SESSION)?;
        let (call, frame) = wire::call_of(&first.frames, JS_RPC_CALL)?;
        let bytes = values::buffer_argument(frame)?;
        let (head, body) = bytes.split_at(bytes.iter().position(|byte| *byte == b'\n').ok_or(Malformed)? + 1);
        let head: RequestHead = serde_json::from_slice(head).map_err(|_| Malformed)?;

        let (line, fetch) = pipe(&first.backlog(), requester.gate.clone());
        fetch.send(&mut http::request(&head, body)).await;
        let packed = Self { rpc, call: call.question.value, follows: head.follows, fetch };
        // If the caller has given up already, the object still gets the request, as it would natively.
        if finishes(&first, session.question.value) {
            return Ok((Self { fetch: pipe(&first.backlog(), None).1, ..packed }, line, head.cf));
        }
        Ok((packed, line, head.cf))
    }

    /// Answers the RPC, and sees both it and the `fetch` to their ends.
    pub async fn answer(self, node: Arc<CallsNode>, requester: Arc<Requester>) {
        let mut received = BytesMut::new();
        let whole = match self.read(&mut received).await {
            Ok(whole) => whole,
            Err(failure) => return self.rpc.fail(failure),
        };
        let Self { rpc, call, fetch, .. } = self;
        if let Some((result, answers)) = whole {
            metrics::counter!("leasehold_packed_fetches_total", "response" => "packed").increment(1);
            answer_rpc(rpc, call, &result).await;
            if node.member.format() < Format::V0_4 {
                end_fetch(fetch, &received, answers).await;
            }
        } else {
            metrics::counter!("leasehold_packed_fetches_total", "response" => "collected").increment(1);
            let (ticket, collected) = node.tickets.issue(requester.process, fetch, received);
            answer_rpc(rpc, call, &pack(&ticket.to_string(), &[])).await;
            collected.await;
        }
    }

    async fn read(&self, received: &mut BytesMut) -> Result<Option<(Vec<u8>, BytesMut)>, Failure> {
        let mut deadline = None;
        loop {
            let late = async {
                sleep_until(deadline?).await;
                Some(())
            };
            tokio::select! {
                biased;
                batch = self.fetch.receive() => match batch {
                    Ok(batch) => received.extend_from_slice(&batch.frames),
                    // The caller has a right to the head, and to fail only while it reads the body.
                    Err(_) if deadline.is_some() => return Ok(None),
                    Err(failure) => return Err(failure),
                },
                // While it waits, a caller only ever says that it has given up.
                _ = self.rpc.receive_as_sent() => return Err(Failure::LOST),
                Some(()) = late => return Ok(None),
            }
            match read_response(received, self.follows) {
                Reading::NoHead => {}
                Reading::NoEnd => drop(deadline.get_or_insert_with(|| Instant::now() + BODY_PATIENCE)),
                Reading::Whole { result, answers } => return Ok(Some((result, answers))),
                Reading::Unpackable => return Ok(None),
            }
        }
    }
}

fn pack(head: &impl Serialize, body: &[&[u8]]) -> Vec<u8> {
    let mut bytes = serde_json::to_vec(head).expect("it is plain data");
    bytes.push(b'\n');
    body.iter().for_each(|part| bytes.extend_from_slice(part));
    bytes
}

/// Whether `new Response` can give the caller what its `fetch` would have.
fn is_plain(head: &ResponseHead, follows: bool) -> bool {
    let is_followed = follows && matches!(head.status, 301..=303 | 307 | 308);
    (200..600).contains(&head.status)
        && head.size.is_some_and(|size| size <= MOST_BYTES as u64 && (size == 0 || head.status != 205))
        && !is_followed
        && !head.headers.iter().any(|(name, _)| name.eq_ignore_ascii_case("content-encoding"))
}

fn read_response(received: &[u8], follows: bool) -> Reading {
    if received.len() > 2 * MOST_BYTES {
        return Reading::Unpackable;
    }
    let (mut head, mut body, mut answers) = (None, Vec::new(), BytesMut::new());
    for frame in wire::frames(received) {
        let call = match Message::parse(frame) {
            Ok(Message::Call(call)) if !call.is_tail_call && !call.no_return && call.caps.is_empty() => call,
            Ok(Message::Return(answer)) if answer.answer.value != id::REQUEST => continue,
            Ok(Message::Release { .. }) => continue,
            _ => return Reading::Unpackable,
        };
        let is_understood = match (call.method, &head) {
            (START_RESPONSE, None) => {
                head = http::response_head(frame).filter(|head| is_plain(head, follows));
                head.is_some()
            }
            (BODY_WRITE, Some(_)) => http::written(frame).map(|bytes| body.push(bytes)).is_some(),
            (BODY_END, Some(_)) => true,
            _ => false,
        };
        let (Some(head), true) = (&head, is_understood) else { return Reading::Unpackable };
        build::empty_result(&mut answers, call.question.value);
        if head.size == Some(0) || call.method == BODY_END {
            let is_whole = head.size == Some(body.iter().map(|part| part.len() as u64).sum());
            return if is_whole {
                Reading::Whole { result: pack(head, &body), answers }
            } else {
                Reading::Unpackable
            };
        }
    }
    if head.is_some() { Reading::NoEnd } else { Reading::NoHead }
}

fn finishes(batch: &Batch, id: u32) -> bool {
    wire::messages(&batch.frames)
        .any(|it| matches!(it, Message::Finish { question, .. } if question.value == id))
}

/// Its switch sees an answered call to its end.
async fn answer_rpc(rpc: Line, call: u32, result: &[u8]) {
    rpc.send(&mut values::buffer_result(call, result)).await;
}

/// An owner's switch does this itself when the line is dropped. One of 0.3 would tell the object that its client had gone.
async fn end_fetch(fetch: Line, received: &[u8], mut answers: BytesMut) {
    let returns = |bytes: &[u8]| {
        wire::messages(bytes).any(|it| matches!(it, Message::Return(it) if it.answer.value == id::REQUEST))
    };
    fetch.send(&mut answers).await;
    if !returns(received) {
        while fetch.receive().await.is_ok_and(|batch| !returns(&batch.frames)) {}
    }
}
