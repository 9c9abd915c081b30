//! Follows one client's commands and their answers, to know when its connection can be taken from it with no work cut.

use std::{collections::VecDeque, io};

use bytes::{Buf, BytesMut};
use tokio::time::Instant;

use super::{
    CLOSE, EXECUTE, FETCH, FIELD_LIST, LONG_DATA, PREPARE, PROCESS_INFO, QUERY, QUIT, RESET_STATEMENT,
    belongings::Belongings,
};
use crate::hyperdrive::{
    link::{Follower, pass},
    reading::Reading,
    sql, times,
};

/// A packet of this length has the rest of its message in the next.
const LONGEST_PACKET: usize = 0xff_ffff + 4;
/// Enough of any packet for its status.
const START_BYTES: usize = 25;
const MOST_UNANSWERED: usize = 4096;

const IN_TRANSACTION: u16 = 1;
const MORE_RESULTS: u16 = 1 << 3;
const HAS_CURSOR: u16 = 1 << 6;
const NO_ESCAPES: u16 = 1 << 9;

/// Of SQL that may take a lock which outlasts transactions. The server's status doesn't tell of those.
const LOCKING_WORDS: [&[u8]; 3] = [b"lock", b"call", b"flush"];
/// The last eight letters of SQL that may end one transaction and begin the next, as `COMMIT AND CHAIN` does. The status hides that.
const CHAINING_WORDS: [&[u8]; 6] = [b"commit", b"rollback", b"begin", b"nsaction", b"call", b"execute"];
/// Of one statement that may commit, and then do more.
const COMMITTING_WORDS: [&[u8]; 9] =
    [b"call", b"execute", b"create", b"alter", b"drop", b"rename", b"truncate", b"grant", b"revoke"];

#[derive(Clone, Copy, PartialEq)]
enum Transaction {
    None,
    Open,
    /// The last command failed, or may have begun another.
    Unknown,
}

pub struct Session {
    reading: Option<Reading>,
    /// The config has been confirmed for the command that waits.
    has_leave: bool,
    /// The client's next command waits for answers, or for leave.
    is_held: bool,
    unanswered: VecDeque<u8>,
    /// How many EOF packets are left of the answer that is passing.
    ends_left: u8,
    transaction: Transaction,
    answered_at: Instant,
    may_hold_locks: bool,
    /// An unanswered command has one of [`CHAINING_WORDS`].
    may_chain: bool,
    has_prepared_chain: bool,
    /// It has prepared a statement for which [`may_outlast_transaction`] holds.
    has_prepared_commit: bool,
    /// The last letters of the word that the client is sending.
    word: u64,
    pub belongings: Belongings,
    /// An unanswered command is a setting.
    is_setting: bool,
    /// An answer has ended since the last call of [`Session::resume`].
    has_been_answered: bool,
    upward: Packet,
    downward: Packet,
    pub has_quit: bool,
}

/// The one that is passing.
#[derive(Default)]
struct Packet {
    left: usize,
    goes_on: bool,
}

impl Packet {
    /// The one that `bytes` begin with, its number, and the start of its body.
    fn at(bytes: &[u8]) -> Option<(Self, u8, &[u8])> {
        let left = { bytes }.try_get_uint_le(3).ok()? as usize + 4;
        let start = bytes.get(4..left.min(START_BYTES))?;
        Some((Self { left, goes_on: left == LONGEST_PACKET }, bytes[3], start))
    }
}

fn number_at(bytes: &[u8], at: usize) -> u16 {
    bytes.get(at..).and_then(|mut rest| rest.try_get_u16_le().ok()).unwrap_or_default()
}

/// It follows two numbers, whose first bytes give their lengths.
fn status_of_ok(body: &[u8]) -> u16 {
    let after = |at: usize| match body.get(at) {
        Some(0xfc) => at + 3,
        Some(0xfd) => at + 4,
        Some(0xfe) => at + 9,
        _ => at + 1,
    };
    number_at(body, after(after(1)))
}

/// `sql` is absent until all of it has come.
fn may_outlast_transaction(sql: Option<&[u8]>) -> bool {
    sql.is_none_or(|it| sql::may_go_on_after_transaction(it) || sql::has_word(it, &COMMITTING_WORDS))
}

impl Session {
    pub fn new(reading: Option<Reading>) -> Self {
        Self {
            reading,
            has_leave: false,
            is_held: false,
            unanswered: VecDeque::new(),
            ends_left: 0,
            transaction: Transaction::None,
            answered_at: Instant::now(),
            may_hold_locks: false,
            may_chain: false,
            has_prepared_chain: false,
            has_prepared_commit: false,
            word: 0,
            belongings: Belongings::default(),
            is_setting: false,
            has_been_answered: false,
            upward: Packet::default(),
            downward: Packet::default(),
            has_quit: false,
        }
    }

    pub fn is_between_commands(&self) -> bool {
        self.upward.left == 0 && !self.upward.goes_on
    }

    fn is_idle(&self) -> bool {
        self.is_between_commands() && self.unanswered.is_empty() && self.downward.left == 0
    }

    /// Whether a reset would leave its connection as good as new.
    pub fn leaves_no_trace(&self) -> bool {
        self.is_idle() && !self.belongings.is_tied
    }

    pub fn may_move(&self) -> bool {
        self.leaves_no_trace() && self.transaction == Transaction::None
    }

    pub fn resume(&mut self) {
        self.has_been_answered = false;
    }

    pub fn begin_loan(&mut self, reading: Reading) {
        self.reading = Some(reading);
    }

    fn doubts_config(&self) -> bool {
        self.reading.as_ref().is_some_and(|it| !it.is_surely_current())
    }

    /// Whether the next command might begin a transaction on a config that has changed.
    pub fn is_recalled(&self) -> bool {
        self.is_idle() && self.transaction != Transaction::Open && self.doubts_config()
    }

    pub fn awaits_leave(&self) -> bool {
        self.is_held && self.is_idle() && self.transaction != Transaction::Open
    }

    pub fn give_leave(&mut self, reading: Reading) {
        (self.reading, self.has_leave, self.is_held) = (Some(reading), true, false);
    }

    pub fn seems_forgotten(&self) -> bool {
        let holds_nothing = self.transaction == Transaction::None && !self.may_hold_locks;
        self.is_idle() && holds_nothing && self.answered_at.elapsed() >= times::FORGOTTEN
    }

    fn read_words(&mut self, bytes: &[u8]) {
        for byte in bytes {
            if byte.is_ascii_alphabetic() {
                self.word = self.word << 8 | u64::from(byte.to_ascii_lowercase());
            } else {
                let word = std::mem::take(&mut self.word);
                let letters = &word.to_be_bytes()[word.leading_zeros() as usize / 8..];
                self.may_hold_locks |= LOCKING_WORDS.contains(&letters);
                if CHAINING_WORDS.contains(&letters) {
                    self.may_chain = true;
                    self.has_prepared_chain |= self.unanswered.back() == Some(&PREPARE);
                }
            }
        }
    }

    /// Takes the start of one of the server's messages.
    fn hear(&mut self, body: &[u8]) {
        let Some(&command) = self.unanswered.front() else { return };
        let is_eof = matches!(body, [0xfe, _, _, _, _]);
        let status = match (body.first(), self.ends_left, command) {
            (Some(0xff), ..) => {
                if self.transaction == Transaction::Open {
                    self.transaction = Transaction::Unknown;
                }
                self.belongings.is_tied |= self.is_setting;
                self.ends_left = 0;
                None
            }
            (_, left, _) if is_eof => {
                let status = number_at(body, 3);
                let has_cursor = command == EXECUTE && status & HAS_CURSOR != 0;
                self.belongings.is_tied |= has_cursor;
                self.ends_left = if has_cursor { 0 } else { left.saturating_sub(1) };
                Some(status)
            }
            (_, 1.., _) | (_, _, FIELD_LIST | FETCH) => return,
            (_, _, PREPARE) => {
                self.ends_left = u8::from(number_at(body, 5) > 0) + u8::from(number_at(body, 7) > 0);
                None
            }
            (Some(0), ..) => Some(status_of_ok(body)),
            (_, _, QUERY | EXECUTE | PROCESS_INFO) => {
                self.ends_left = 2;
                None
            }
            _ => None,
        };
        if let Some(status) = status {
            self.belongings.has_no_escapes = status & NO_ESCAPES != 0;
            self.transaction =
                if status & IN_TRANSACTION == 0 { Transaction::None } else { Transaction::Open };
        }
        let has_more = matches!(command, QUERY | EXECUTE) && status.is_some_and(|it| it & MORE_RESULTS != 0);
        if self.ends_left == 0 && !has_more {
            self.unanswered.pop_front();
            (self.answered_at, self.has_been_answered) = (Instant::now(), true);
            self.is_setting &= !self.unanswered.is_empty();
            if self.may_chain && self.transaction == Transaction::Open && self.doubts_config() {
                self.transaction = Transaction::Unknown;
            }
            self.may_chain &= !self.unanswered.is_empty();
        }
    }
}

impl Follower for Session {
    fn upward(&mut self, from: &mut BytesMut, to: &mut BytesMut) -> io::Result<()> {
        self.is_held = false;
        loop {
            let passing = &from[..from.len().min(self.upward.left)];
            self.read_words(passing);
            self.belongings.read(passing);
            let has_passed = pass(&mut self.upward.left, from, to);
            if self.is_between_commands() {
                self.read_words(b" ");
                self.is_setting |= self.belongings.end_command()?;
            }
            if !has_passed || self.is_sated() {
                return Ok(());
            }
            let Some((mut packet, number, start)) = Packet::at(from) else { return Ok(()) };
            if let (false, 0, &[command, ..]) = (self.upward.goes_on, number, start) {
                self.has_quit = from.starts_with(&QUIT);
                let may_outlast = || may_outlast_transaction(from.get(5..packet.left));
                let (is_open, has_leave) = (
                    self.is_idle() && self.transaction == Transaction::Open,
                    std::mem::take(&mut self.has_leave),
                );
                self.has_prepared_commit |= command == PREPARE && may_outlast();
                let may_leave = is_open
                    && self.doubts_config()
                    && (command == QUERY && may_outlast() || command == EXECUTE && self.has_prepared_commit);
                if may_leave {
                    self.transaction = Transaction::Unknown;
                }
                let may_pass = self.has_quit || has_leave || is_open && !may_leave;
                self.is_held = !may_pass && self.doubts_config();
                if self.has_quit || self.is_held {
                    return Ok(());
                }
                self.may_chain |= command == EXECUTE && self.has_prepared_chain;
                self.unanswered.extend(Some(command).filter(|it| !matches!(*it, LONG_DATA | CLOSE)));
                if matches!(command, EXECUTE | LONG_DATA | CLOSE | RESET_STATEMENT | FETCH) {
                    self.belongings.address(&mut from[4..packet.left.min(START_BYTES)]);
                }
            }
            // The head is no part of a word.
            to.extend_from_slice(&from.split_to(4));
            packet.left -= 4;
            self.upward = packet;
        }
    }

    fn downward(&mut self, from: &mut BytesMut, to: &mut BytesMut) -> io::Result<()> {
        while pass(&mut self.downward.left, from, to)
            && let Some((packet, _, start)) = Packet::at(from)
        {
            if !self.downward.goes_on {
                let is_prepared = self.ends_left == 0 && self.unanswered.front() == Some(&PREPARE);
                self.hear(start);
                if is_prepared {
                    self.belongings.hear_prepared(&mut from[4..packet.left.min(START_BYTES)])?;
                }
            }
            self.downward = packet;
        }
        Ok(())
    }

    fn is_sated(&self) -> bool {
        self.is_held || self.unanswered.len() >= MOST_UNANSWERED && self.is_between_commands()
    }

    fn is_done(&self) -> bool {
        self.has_quit || self.awaits_leave() || self.has_been_answered && self.may_move()
    }
}
