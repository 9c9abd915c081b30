//! A callee's table, driven by hand. What real processes say is the differential suite's part.

use std::{sync::Arc, time::Duration};

use bytes::BytesMut;
use leasehold_model::ObjectId;
use proptest::prelude::*;
use tokio::time::{Instant, timeout};

use super::{
    sessions::Purpose,
    table::{DEBUG_PORT, Table},
};
use crate::{
    failure::Failure,
    line::{Inbox, LineId},
    wire::{
        Cap, Frames, Message,
        build::{self, Pipelined, Refusal},
        http, is_exception, values,
        workerd::{self, Recipient},
    },
};

/// Where `sendResultsTo` lies in a call that the builder wrote.
const RESULTS_TO_AT: usize = 38;
/// Where the kind of outcome lies in a `Return` that the builder wrote.
const OUTCOME_AT: usize = 38;

/// A call that expects a `Return`, and may export a capability.
fn call(question: u32, on: Pipelined, method: (u64, u16), export: Option<u32>) -> BytesMut {
    let mut out = BytesMut::new();
    let (mut builder, [_, caps]) = build::question(&mut out, question, on, method);
    export.into_iter().for_each(|export| builder.export(caps, export));
    drop(builder);
    out
}

fn frame(write: impl FnOnce(&mut BytesMut)) -> BytesMut {
    let mut out = BytesMut::new();
    write(&mut out);
    out
}

fn parse(mut bytes: BytesMut) -> Vec<Message> {
    let mut frames = Frames(&mut bytes);
    std::iter::from_fn(|| frames.pop().unwrap().map(|frame| Message::parse(frame).unwrap())).collect()
}

#[derive(Default)]
struct Callee(Table);

impl Callee {
    fn dial(&mut self) -> (LineId, Arc<Inbox>) {
        let recipient = Recipient::Object { class: "Room", id: ObjectId([7; 32]) };
        self.0.open_event(recipient, None, None, &mut BytesMut::new()).unwrap()
    }

    /// Starts an RPC as questions 1 and 2, and returns what the process is sent.
    fn start(&mut self) -> (LineId, Arc<Inbox>, Vec<Message>) {
        let (line, inbox) = self.dial();
        (line, inbox, self.start_on(line))
    }

    fn start_on(&mut self, line: LineId) -> Vec<Message> {
        let mut frames = call(1, Pipelined::Result(0), workerd::JS_RPC_SESSION, None);
        frames.extend(call(2, Pipelined::Result(1), workerd::JS_RPC_CALL, Some(0)));
        self.send(line, frames)
    }

    fn send(&mut self, line: LineId, mut frames: BytesMut) -> Vec<Message> {
        parse(frame(|out| self.0.send(line, &mut frames, out)))
    }

    fn receive(&mut self, mut bytes: BytesMut) -> BytesMut {
        let message = Message::parse(&bytes).unwrap();
        frame(|out| {
            self.0.receive_from_callee(&message, &mut bytes, out).unwrap();
            self.0.flush(out);
        })
    }

    fn close(&mut self, line: LineId) -> BytesMut {
        frame(|out| self.0.close(line, &Failure::RESET, out))
    }
}

fn question(message: &Message) -> u32 {
    let Message::Call(call) = message else { panic!("not a call") };
    call.question.value
}

#[test]
fn lines_that_use_the_same_ids_each_get_their_own_answer() {
    let mut callee = Callee::default();
    let [(_, first, _), (_, second, asked)] = [callee.start(), callee.start()];
    callee.receive(frame(|out| build::refusal(out, question(&asked[1]), Refusal::Cancelled)));
    assert!(first.waiting().is_empty());
    assert!(matches!(&parse(second.waiting())[..], [Message::Return(it)] if it.answer.value == 2));
}

#[test]
fn a_line_starts_only_with_a_fetch_or_an_rpc_session() {
    const ABANDON_ALARM: (u64, u16) = (workerd::JS_RPC_SESSION.0, 11);
    for method in [workerd::GET_ACTOR, workerd::GET_ENTRYPOINT, workerd::START_EVENT, ABANDON_ALARM] {
        let mut callee = Callee::default();
        let (line, _) = callee.dial();
        let sent = callee.send(line, call(1, Pipelined::Bootstrap(DEBUG_PORT), method, None));
        assert!(sent.iter().all(|message| matches!(message, Message::Finish { .. })), "{sent:?}");
        assert!(callee.0.is_empty());
    }
}

#[test]
fn a_caller_reaches_neither_the_debug_port_nor_another_line() {
    let mut callee = Callee::default();
    let [(_, _, others), (line, inbox, own)] = [callee.start(), callee.start()];
    assert!(callee.send(line, frame(|out| build::bootstrap(out, 9))).is_empty());
    let own_dispatcher = question(&own[0]) - 1;
    for target in [DEBUG_PORT, own_dispatcher, question(&others[0]), question(&others[1])] {
        assert!(
            callee.send(line, call(9, Pipelined::Bootstrap(target), workerd::GET_ACTOR, None)).is_empty()
        );
    }
    let answers = parse(inbox.waiting());
    assert!(answers.iter().all(|it| matches!(it, Message::Return(it) if it.answer.value == 9)));
    assert_eq!(answers.len(), 5);
}

/// Makes the process call the capability that the line's caller exported, as its question 0.
fn call_back(callee: &mut Callee, asked: &[Message], is_tail_call: bool) {
    let [(Cap::Sender { export, .. }, _)] = asked[1].caps() else { panic!("no export") };
    const TARGET_AT: usize = 80;
    let mut bytes = call(0, Pipelined::Bootstrap(0), workerd::JS_RPC_CALL, Some(5));
    bytes[TARGET_AT..TARGET_AT + 8].copy_from_slice(&u64::from(export.value).to_le_bytes());
    bytes[RESULTS_TO_AT] = is_tail_call.into();
    assert!(callee.receive(bytes).is_empty());
}

#[test]
fn a_cut_answers_the_process_and_frees_all_that_it_held() {
    const EXCEPTION: u8 = 1;
    const SENT_ELSEWHERE: u8 = 3;
    for (is_tail_call, outcome) in [(false, EXCEPTION), (true, SENT_ELSEWHERE)] {
        let mut callee = Callee::default();
        let (line, _, asked) = callee.start();
        call_back(&mut callee, &asked, is_tail_call);
        let sent = callee.close(line);
        assert_eq!(sent[OUTCOME_AT], outcome);
        let sent = parse(sent);
        assert_eq!(sent.iter().filter(|it| matches!(it, Message::Finish { .. })).count(), 4);
        assert!(
            sent.iter().any(|it| matches!(it, Message::Release { export, count: 1 } if export.value == 5))
        );
        assert!(callee.0.is_empty());
    }
}

#[test]
fn a_line_ends_by_itself_once_nothing_on_it_is_live() {
    let mut callee = Callee::default();
    // A plain call to an object ends sooner, with its answer.
    let entrypoint = Recipient::Entrypoint { name: None, props: None };
    let (line, _) = callee.0.open_event(entrypoint, None, None, &mut BytesMut::new()).unwrap();
    let asked = callee.start_on(line);
    let [(Cap::Sender { export, .. }, _)] = asked[1].caps() else { panic!("no export") };
    for (id, asked) in [1, 2].into_iter().zip(&asked) {
        callee.receive(frame(|out| build::refusal(out, question(asked), Refusal::Cancelled)));
        callee.send(line, frame(|out| build::finish(out, id, false)));
    }
    assert!(!callee.0.is_empty());
    callee.receive(frame(|out| build::release(out, export.value, 1)));
    assert!(callee.0.is_empty());
}

#[test]
fn only_the_end_of_a_plain_and_answered_call_to_an_object_can_wait_long() {
    let object = Recipient::Object { class: "Room", id: ObjectId([7; 32]) };
    let entrypoint = Recipient::Entrypoint { name: None, props: None };
    // A stub that is passed, and whether the result has a disposer, if there is a result.
    for (recipient, stub, has_disposer, is_awaited) in [
        (object, None, Some(false), false),
        (object, None, Some(true), true),
        (object, None, None, true),
        (object, Some(&b"token"[..]), Some(false), true),
        (entrypoint, None, Some(false), true),
    ] {
        let mut callee = Callee::default();
        let (line, _) = callee.0.open_event(recipient, None, None, &mut BytesMut::new()).unwrap();
        let asked = callee.send(line, values::question("method", stub));
        callee.receive(frame(|out| build::empty_result(out, question(&asked[0]))));
        callee.0.is_awaited = false;
        if let Some(has_disposer) = has_disposer {
            callee.receive(frame(|out| {
                let (mut answer, [results, _]) = build::result(out, question(&asked[1]));
                let [_value] = answer.structure(results, &[has_disposer.into()]);
            }));
        } else {
            callee.close(line);
        }
        assert!(callee.0.is_empty());
        assert_eq!(callee.0.is_awaited, is_awaited, "{stub:?} {has_disposer:?}");
    }
}

/// Otherwise a move would wait for it, and it would come to count as a socket.
#[test]
fn a_plain_call_is_over_before_its_process_hears_so() {
    let mut callee = Callee::default();
    let (_, _, asked) = callee.start();
    for asked in &asked {
        callee.receive(frame(|out| build::empty_result(out, question(asked))));
    }
    assert!(callee.0.is_empty());
}

/// Here the process is the caller, and its callee says nothing, as when the store is down.
#[tokio::test(start_paused = true)]
async fn only_a_plain_call_that_is_wholly_taken_back_ends_without_its_answer() {
    for (stub, finished, ends) in
        [(None, 0..2, true), (None, 0..1, false), (None, 1..2, false), (Some(&b"token"[..]), 0..2, false)]
    {
        let (mut table, mut out) = (Table::default(), BytesMut::new());
        let (line, inbox) = table.open().unwrap();
        let mut said = values::question("method", stub);
        parse(said.clone())[finished]
            .iter()
            .for_each(|asked| build::finish(&mut said, question(asked), true));
        let (mut frames, mut is_first) = (Frames(&mut said), true);
        while let Some(frame) = frames.pop().unwrap() {
            let message = Message::parse(frame).unwrap();
            table.receive(Some(line), std::mem::take(&mut is_first), &message, frame, &mut out).unwrap();
        }
        table.flush(&mut out);
        assert_eq!(inbox.next().await.unwrap().frames, said);
        let next = timeout(Duration::from_secs(5), inbox.next()).await;
        assert_eq!(next.ok().and_then(Result::err), ends.then_some(Failure::LOST));
    }
}

/// What a callee's process is sent for a new event: steps 2 to 5.
const NEW_EVENT: usize = 4;

impl Callee {
    /// One with a spare session for `Room.look`, which the process breaks as its export 9.
    fn with_a_session() -> Self {
        let mut callee = Self::default();
        let (line, _, sent) = callee.ask("Room", values::question("look", None));
        callee.answer(line, &sent);
        let (line, _, sent) = callee.ask("Room", values::question("look", None));
        callee.receive(frame(|out| {
            const SENDER_PROMISE: u64 = 2;
            let (mut answer, [_, caps]) = build::result(out, question(&sent[2]));
            answer.single::<1>(caps, SENDER_PROMISE | 9 << 32);
        }));
        callee.answer(line, &sent[3..]);
        callee
    }

    fn ask(&mut self, class: &str, mut frames: BytesMut) -> (LineId, Arc<Inbox>, Vec<Message>) {
        let (recipient, mut out) = (Recipient::Object { class, id: ObjectId([7; 32]) }, BytesMut::new());
        let (line, inbox) =
            self.0.open_event(recipient, None, Purpose::of(recipient, &frames), &mut out).unwrap();
        self.0.send(line, &mut frames, &mut out);
        (line, inbox, parse(out))
    }

    /// The process answers, and then the caller ends its session.
    fn answer(&mut self, line: LineId, asked: &[Message]) {
        asked.iter().for_each(|it| drop(self.receive(frame(|out| build::empty_result(out, question(it))))));
        self.send(line, frame(|out| build::finish(out, 1, true)));
    }

    /// Says how many messages the call took.
    fn call_plainly(&mut self, class: &str, method: &str) -> usize {
        let (line, _, sent) = self.ask(class, values::question(method, None));
        self.answer(line, &sent[sent.len() - 1..]);
        sent.len()
    }

    /// The third speaker is the process.
    fn talk_and_close(&mut self, lines: [LineId; 2], talk: Vec<(usize, BytesMut)>) {
        for (speaker, bytes) in talk {
            match lines.get(speaker) {
                Some(line) => drop(self.send(*line, bytes)),
                None => drop(self.receive(bytes)),
            }
        }
        lines.into_iter().for_each(|line| drop(self.close(line)));
    }

    fn expire(&mut self) -> Vec<Message> {
        parse(frame(|out| _ = self.0.expire_sessions(Instant::now(), out)))
    }
}

#[test]
fn a_kept_session_serves_one_method_of_one_class_and_leaves_nothing_when_it_expires() {
    let mut callee = Callee::with_a_session();
    let calls = [("Room", "look"), ("Room", "hold"), ("Hall", "look"), ("Room", "look")];
    assert_eq!(calls.map(|(class, method)| callee.call_plainly(class, method)), [1, NEW_EVENT, NEW_EVENT, 1]);
    assert_eq!(callee.expire().len(), 3 * (NEW_EVENT - 1));
    assert!(callee.0.is_empty() && callee.0.sessions.is_empty());
}

#[test]
fn the_end_of_an_answered_call_is_a_leftover_only_once_its_caller_waits_for_nothing() {
    let mut callee = Callee::with_a_session();
    let (line, _, sent) = callee.ask("Room", values::question("look", None));
    callee.receive(frame(|out| build::empty_result(out, question(&sent[0]))));
    let is_open_after = [2, 1].map(|finished| {
        callee.0.is_for_open_line = false;
        callee.send(line, frame(|out| build::finish(out, finished, true)));
        callee.0.is_for_open_line
    });
    assert_eq!(is_open_after, [true, false]);
}

#[test]
fn a_kept_session_is_not_lent_twice_nor_to_a_call_that_passes_a_stub() {
    for (stub, messages) in [(None, 1), (Some(&b"token"[..]), NEW_EVENT)] {
        let mut callee = Callee::with_a_session();
        assert_eq!(callee.ask("Room", values::question("look", stub)).2.len(), messages);
        assert_eq!(callee.call_plainly("Room", "look"), NEW_EVENT);
    }
}

#[test]
fn a_call_in_a_kept_session_cannot_overtake_a_new_event() {
    let (mut callee, look) = (Callee::with_a_session(), values::question("look", None));
    let (_, _, sent) = callee.ask("Room", values::question("hold", None));
    let room = Recipient::Object { class: "Room", id: ObjectId([7; 32]) };
    assert!(callee.0.sessions.is_worth_a_wait(room, &look));
    callee.receive(frame(|out| build::empty_result(out, question(&sent[3]))));
    assert!(!callee.0.sessions.is_worth_a_wait(room, &look));
    assert_eq!(callee.call_plainly("Room", "look"), 1);

    // Nothing need be heard of a `fetch` until it is answered.
    callee.ask("Room", packed_fetch());
    assert!(!callee.0.sessions.is_worth_a_wait(room, &look));
    assert_eq!(callee.call_plainly("Room", "look"), NEW_EVENT);
}

#[test]
fn a_session_that_breaks_tells_its_caller_and_is_not_lent_again() {
    for is_lent in [false, true] {
        let mut callee = Callee::with_a_session();
        let inbox = is_lent.then(|| callee.ask("Room", values::question("look", None)).1);
        callee.receive(frame(|out| build::broken_promise(out, 9, &Failure::RESET)));
        if let Some(told) = inbox.map(|inbox| inbox.waiting()) {
            assert!(is_exception(&told));
            assert!(matches!(&parse(told)[..], [Message::Return(it)] if it.answer.value == 1));
        }
        assert_eq!(callee.call_plainly("Room", "look"), NEW_EVENT);
    }
}

fn packed_fetch() -> BytesMut {
    let head =
        http::RequestHead { method: 0, url: "http://a/".into(), headers: vec![], cf: None, follows: true };
    http::request(&head, &[])
}

#[test]
fn a_hang_up_cancels_a_packed_fetch_only_until_it_has_sent_its_whole_response() {
    for (last, is_whole) in [(workerd::BODY_WRITE, false), (workerd::BODY_END, true)] {
        let mut callee = Callee::default();
        let (line, _, sent) = callee.ask("Room", packed_fetch());
        let [(Cap::Sender { export: context, .. }, _)] = sent[3].caps() else { panic!("no context") };
        callee.receive(call_on_export(5, context.value, last));
        let told = parse(frame(|out| callee.0.hang_up(line, &Failure::LOST, out)));
        assert_eq!(told.iter().all(|it| matches!(it, Message::Return(_))), is_whole);
        callee.receive(frame(|out| build::empty_result(out, question(&sent[3]))));
        assert!(callee.0.is_empty());
    }
}

fn call_on_export(question: u32, export: u32, method: (u64, u16)) -> BytesMut {
    /// Where the target lies in a call that the builder wrote.
    const TARGET_AT: usize = 80;
    let mut call = call(question, Pipelined::Result(0), method, None);
    call[TARGET_AT..][..8].copy_from_slice(&u64::from(export).to_le_bytes());
    call
}

fn any_frame() -> impl Strategy<Value = BytesMut> {
    (0..6, 0..12u32, 0..12u32).prop_map(|(kind, a, b)| match kind {
        0 => call(a, Pipelined::Result(b), workerd::JS_RPC_CALL, Some(b)),
        1 => frame(|out| build::refusal(out, a, Refusal::Cancelled)),
        2 => frame(|out| build::finish(out, a, b % 2 == 0)),
        3 => frame(|out| build::release(out, a, b)),
        4 => frame(|out| build::broken_promise(out, a, &Failure::LOST)),
        _ => frame(|out| build::embargo_echo(out, a)),
    })
}

proptest! {
    #[test]
    fn whatever_both_ends_say_closing_leaves_nothing(talk in prop::collection::vec((0..3usize, any_frame()), 0..80)) {
        let mut callee = Callee::default();
        let lines = [callee.start().0, callee.start().0];
        callee.talk_and_close(lines, talk);
        prop_assert!(callee.0.is_empty());
    }

    #[test]
    fn whatever_both_ends_say_in_kept_sessions_leaves_nothing(talk in prop::collection::vec((0..3usize, any_frame()), 0..80)) {
        let mut callee = Callee::with_a_session();
        let lines = [(); 2].map(|()| callee.ask("Room", values::question("look", None)).0);
        callee.talk_and_close(lines, talk);
        callee.expire();
        prop_assert!(callee.0.is_empty());
    }
}
