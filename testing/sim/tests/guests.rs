//! The rule by which a WebSocket outlives its object's owner, in every order of events for one socket.
//! It models journal/sockets-that-move.md, and runs none of the product's code.

use std::collections::{HashSet, VecDeque};

/// How many messages the client sends, and how many calls make the object send one.
const MOST: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    Built,
    /// The list stands while the object runs, so any quiet socket is kept.
    KeepsQuietSockets,
    RemovalIsNotWaitedFor,
    FramesAreNotCounted,
    MessagesInDoubtAreResent,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Output {
    Frame,
    Taken,
    Moved,
    /// A caller hears that so many frames have been sent.
    Answer(u8),
}

/// What the object had done.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Past {
    /// Each changes the attachment.
    messages: u8,
    frames: u8,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Stored {
    at_last_write: Past,
    list: Option<Past>,
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct World {
    // The entry.
    sent: u8,
    taken: u8,
    received: u8,
    has_heard_of_move: bool,
    // The owner.
    past: Past,
    calls: u8,
    is_stopped: bool,
    committed: Stored,
    unsaved: VecDeque<Stored>,
    /// Each with how many commits it waits for.
    gate: VecDeque<(Output, usize)>,
    // Between and around them.
    trunk: VecDeque<Output>,
    saved: Stored,
    frames_told_of: u8,
}

impl World {
    fn commit(&mut self, stored: Stored) {
        self.committed = stored;
        self.unsaved.push_back(stored);
    }

    fn run(&mut self, rule: Rule, is_message: bool, writes: bool) {
        let mut awaited = self.unsaved.len();
        if self.committed.list.is_some() && rule != Rule::KeepsQuietSockets {
            self.commit(Stored { list: None, ..self.committed });
            awaited += usize::from(rule != Rule::RemovalIsNotWaitedFor);
        }
        self.gate.extend(is_message.then_some((Output::Taken, awaited)));
        self.past =
            Past { messages: self.past.messages + u8::from(is_message), frames: self.past.frames + 1 };
        self.calls += u8::from(!is_message);
        if writes {
            self.commit(Stored { at_last_write: self.past, ..self.committed });
            awaited = self.unsaved.len();
        }
        self.gate.push_back((Output::Frame, awaited));
        self.gate.extend((!is_message).then_some((Output::Answer(self.past.frames), awaited)));
    }

    fn step(mut self, rule: Rule, event: u8) -> Option<Self> {
        match event {
            0 if self.sent < MOST => self.sent += 1,
            1 | 2 if !self.is_stopped && self.past.messages < self.sent => self.run(rule, true, event == 1),
            3 | 4 if !self.is_stopped && self.calls < MOST => self.run(rule, false, event == 3),
            5 if self.committed.list.is_none() => {
                self.commit(Stored { list: Some(self.past), ..self.committed })
            }
            6 if !self.is_stopped => {
                self.is_stopped = true;
                self.commit(Stored { list: Some(self.past), ..self.committed });
                self.gate.push_back((Output::Moved, 0));
            }
            7 => {
                self.saved = self.unsaved.pop_front()?;
                self.gate.iter_mut().for_each(|(_, awaited)| *awaited = awaited.saturating_sub(1));
            }
            8 => match self.gate.pop_front().filter(|(_, awaited)| *awaited == 0)?.0 {
                Output::Answer(frames) => self.frames_told_of = frames,
                output => self.trunk.push_back(output),
            },
            9 => match self.trunk.pop_front()? {
                Output::Frame => self.received += 1,
                Output::Taken => self.taken += 1,
                _ => self.has_heard_of_move = true,
            },
            _ => return None,
        }
        Some(self)
    }

    /// Whether the socket is kept if the owner is lost now.
    fn fail_over(&self, rule: Rule) -> Result<bool, &'static str> {
        let is_sure =
            self.has_heard_of_move || self.taken == self.sent || rule == Rule::MessagesInDoubtAreResent;
        let has_all = |list: &Past| self.received >= list.frames || rule == Rule::FramesAreNotCounted;
        match self.saved.list.filter(|list| is_sure && has_all(list)) {
            None => Ok(false),
            Some(_) if self.received < self.frames_told_of.max(self.saved.at_last_write.frames) => {
                Err("a frame is lost")
            }
            Some(_) if self.past.messages > self.taken => Err("a message runs twice"),
            Some(list) if list.messages != self.taken => Err("the attachment is old"),
            Some(_) => Ok(true),
        }
    }
}

fn outcomes(rule: Rule) -> HashSet<Result<bool, &'static str>> {
    let (mut seen, mut open) = (HashSet::new(), vec![World::default()]);
    while let Some(world) = open.pop() {
        if seen.insert(world.clone()) {
            open.extend((0..10).filter_map(|event| world.clone().step(rule, event)));
        }
    }
    println!("{rule:?}: {} states", seen.len());
    let has_moved = |world: &&World| world.has_heard_of_move && world.unsaved.is_empty();
    assert!(
        seen.iter().filter(has_moved).all(|world| world.fail_over(rule) == Ok(true)),
        "a planned move closes it"
    );
    seen.iter().map(|world| world.fail_over(rule)).collect()
}

#[test]
fn a_socket_that_is_kept_loses_and_repeats_nothing() {
    assert_eq!(outcomes(Rule::Built), [Ok(true), Ok(false)].into());
}

#[test]
fn each_part_of_the_rule_is_needed() {
    for (rule, harm) in [
        (Rule::KeepsQuietSockets, "a frame is lost"),
        (Rule::RemovalIsNotWaitedFor, "the attachment is old"),
        (Rule::FramesAreNotCounted, "a frame is lost"),
        (Rule::MessagesInDoubtAreResent, "a message runs twice"),
    ] {
        assert!(outcomes(rule).contains(&Err(harm)), "{rule:?}");
    }
}
