//! Follows one client's messages, to know when its connection is idle and to carry its prepared statements along.
//!
//! A statement is prepared again on each connection that needs it, and the client is not shown the answers to that.
//! After an error the server skips messages until the next `Sync`, so the answers that are still due go with that one's.

use std::{
    collections::{HashMap, VecDeque},
    io,
    sync::Arc,
};

use bytes::BytesMut;
use leasehold_model::{Share, Shares, TenantId};
use postgres_protocol::message::backend::Header;

use super::put;
use crate::hyperdrive::link::{BACKLOG_BYTES, Follower, malformed, pass};

const LONGEST_STATEMENT: usize = 16 << 20;
/// What keeping a statement costs beyond its text.
const STATEMENT_OVERHEAD: usize = 256;
/// Enough of a `Bind` for its two names. Postgres tells names apart by their first 63 bytes.
const NAMES_BYTES: usize = 512;
const MOST_UNANSWERED: usize = 4096;

type Name = Arc<[u8]>;

/// An answer that the server owes.
enum Due {
    Parsed { name: Name, batch: u64, is_shown: bool },
    Closed { is_shown: bool },
    Ready { is_for_sync: bool },
}

pub struct Session {
    memory: (Shares, TenantId),
    /// Each one's `Parse`, whole.
    statements: HashMap<Name, (Box<[u8]>, Share)>,
    /// For a `Parse` that has begun to arrive.
    reserved: Option<Share>,
    /// What this connection was told to prepare: in which batch, and whether it is known to have.
    prepared: HashMap<Name, (u64, bool)>,
    /// Counts the messages that the server answers with `ReadyForQuery`.
    batch: u64,
    due: VecDeque<Due>,
    needs_sync: bool,
    is_in_transaction: bool,
    /// The bytes left of the message that is passing each way.
    upward_left: usize,
    downward_left: usize,
    pub has_quit: bool,
}

/// The tag and whole length of the message that `bytes` start with.
fn head(bytes: &[u8]) -> io::Result<Option<(u8, usize)>> {
    Ok(Header::parse(bytes)?.map(|header| (header.tag(), header.len() as usize + 1)))
}

fn word(body: &[u8], place: usize) -> io::Result<Name> {
    let found = body[..body.len().min(NAMES_BYTES)].split_inclusive(|byte| *byte == 0).nth(place);
    found.filter(|it| it.ends_with(&[0])).map(Name::from).ok_or_else(malformed)
}

fn too_much(what: &str) -> io::Error {
    io::Error::new(io::ErrorKind::OutOfMemory, what)
}

impl Session {
    pub fn new(memory: Shares, tenant: TenantId) -> Self {
        Self {
            memory: (memory, tenant),
            statements: HashMap::new(),
            reserved: None,
            prepared: HashMap::new(),
            batch: 0,
            due: VecDeque::new(),
            needs_sync: false,
            is_in_transaction: false,
            upward_left: 0,
            downward_left: 0,
            has_quit: false,
        }
    }

    pub fn end_loan(&mut self) {
        (self.prepared, self.due) = Default::default();
    }

    pub fn is_between_answers(&self) -> bool {
        self.downward_left == 0
    }

    fn awaits_ready(&self) -> bool {
        self.due.iter().any(|due| matches!(due, Due::Ready { .. }))
    }

    /// Closes the name first, since an earlier `Parse` that is still unanswered may or may not succeed.
    fn prepare(&mut self, name: Name, is_shown: bool, to: &mut BytesMut) {
        let Some((name, (parse, _))) = self.statements.get_key_value(&name) else { return };
        if self.prepared.insert(name.clone(), (self.batch, false)).is_some() && **name != [0] {
            put(to, b'C', &[b"S", &**name].concat());
            self.due.push_back(Due::Closed { is_shown: false });
        }
        to.extend_from_slice(parse);
        self.due.push_back(Due::Parsed { name: name.clone(), batch: self.batch, is_shown });
    }

    /// If a `Parse` of the same batch fails, the message that uses it is skipped too.
    fn before_use(&mut self, name: Name, to: &mut BytesMut) {
        if !self.prepared.get(&name).is_some_and(|(batch, is_known)| *is_known || *batch == self.batch) {
            self.prepare(name, false, to);
        }
    }

    fn reserve(&mut self, length: usize) -> io::Result<Share> {
        if length > LONGEST_STATEMENT {
            return Err(too_much("a prepared statement may have 16 MiB at most"));
        }
        let (memory, tenant) = &self.memory;
        let share =
            self.reserved.take().or_else(|| memory.take(*tenant, (length + STATEMENT_OVERHEAD) as u64));
        share.ok_or_else(|| too_much("this account's open sessions have too many prepared statements"))
    }
}

impl Follower for Session {
    fn upward(&mut self, from: &mut BytesMut, to: &mut BytesMut) -> io::Result<()> {
        while pass(&mut self.upward_left, from, to) && to.len() < BACKLOG_BYTES && !self.is_sated() {
            let Some((tag, length)) = head(from)? else { break };
            if self.due.len() >= MOST_UNANSWERED {
                return Err(too_much("too many statements were sent with no Sync"));
            }
            if tag == b'P' {
                let share = self.reserve(length)?;
                if from.len() < length {
                    self.reserved = Some(share);
                    break;
                }
                let parse = Box::<[u8]>::from(&*from.split_to(length));
                if length > BACKLOG_BYTES {
                    // The buffer that grew for it is not counted.
                    *from = BytesMut::from(&**from);
                }
                let name = word(&parse[5..], 0)?;
                self.statements.insert(name.clone(), (parse, share));
                self.prepare(name, true, to);
                self.needs_sync = true;
                continue;
            }
            let wanted = if matches!(tag, b'B' | b'D' | b'C') { length.min(NAMES_BYTES) } else { 5 };
            let Some(body) = from.get(5..wanted) else { break };
            match (tag, body) {
                (b'X', _) => {
                    self.has_quit = true;
                    break;
                }
                (b'B', _) => self.before_use(word(body, 1)?, to),
                (b'D', [b'S', name @ ..]) => self.before_use(word(name, 0)?, to),
                (b'C', _) => {
                    if let [b'S', name @ ..] = body {
                        self.statements.remove(name);
                        self.prepared.remove(name);
                    }
                    self.due.push_back(Due::Closed { is_shown: true });
                }
                // A simple query ends the unnamed statement.
                (b'Q', _) => drop(self.statements.remove(&[0][..])),
                _ => {}
            }
            match tag {
                b'S' | b'Q' | b'F' => {
                    self.due.push_back(Due::Ready { is_for_sync: tag == b'S' });
                    self.batch += 1;
                    self.needs_sync = false;
                }
                // `Flush`, and the parts of a copy.
                b'H' | b'd' | b'c' | b'f' => {}
                _ => self.needs_sync = true,
            }
            self.upward_left = length;
        }
        if self.has_quit && !self.awaits_ready() && (self.is_in_transaction || self.needs_sync) {
            return Err(io::Error::other("the client left a transaction open"));
        }
        Ok(())
    }

    fn downward(&mut self, from: &mut BytesMut, to: &mut BytesMut) -> io::Result<()> {
        while pass(&mut self.downward_left, from, to) && !self.is_done() {
            let Some((tag, length)) = head(from)? else { break };
            if matches!(tag, b'1' | b'3') && length != 5 {
                return Err(malformed());
            }
            let is_shown = match tag {
                b'1' | b'3' => match (tag, self.due.pop_front()) {
                    (b'1', Some(Due::Parsed { name, batch, is_shown })) => {
                        self.prepared.entry(name).and_modify(|latest| latest.1 = latest.0 == batch);
                        is_shown
                    }
                    (b'3', Some(Due::Closed { is_shown })) => is_shown,
                    _ => return Err(malformed()),
                },
                b'Z' => {
                    let Some(status) = from.get(5) else { break };
                    self.is_in_transaction = *status != b'I';
                    while self.due.pop_front().is_some_and(|due| !matches!(due, Due::Ready { .. })) {}
                    true
                }
                // While it copies in, the server ignores a `Sync` that was sent ahead.
                b'G' => {
                    let ignored =
                        self.due.pop_front_if(|due| matches!(due, Due::Ready { is_for_sync: true }));
                    self.needs_sync |= ignored.is_some() && self.due.is_empty();
                    true
                }
                _ => true,
            };
            if is_shown {
                self.downward_left = length;
            } else {
                drop(from.split_to(length));
            }
        }
        Ok(())
    }

    fn is_sated(&self) -> bool {
        self.has_quit || self.due.len() >= MOST_UNANSWERED && self.upward_left == 0 && self.awaits_ready()
    }

    fn is_done(&self) -> bool {
        let is_between = self.upward_left == 0 && self.downward_left == 0;
        is_between && self.due.is_empty() && !self.needs_sync && !self.is_in_transaction
    }
}
