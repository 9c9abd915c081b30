//! Follows one client's messages, to know when its connection is idle and to carry its prepared statements along.
//!
//! A statement is prepared again on each connection that needs it, and the client is not shown the answers to that.
//! A migration may have changed its columns. So the message that uses it waits until they are known, since a driver that is
//! told of the change runs the statement again.
//! After an error the server skips messages until the next `Sync`, so the answers that are still due go with that one's.

use std::{
    collections::{HashMap, VecDeque},
    io,
    sync::Arc,
};

use bytes::BytesMut;
use leasehold_model::{Share, Shares, TenantId};
use postgres_protocol::message::backend::Header;

use super::{MOVED, TOO_MUCH, put, statement::Statement};
use crate::hyperdrive::{
    link::{BACKLOG_BYTES, Follower, malformed, pass},
    reading::Reading,
    sql,
};

const LONGEST_STATEMENT: usize = 16 << 20;
/// What keeping a statement costs beyond its text.
const STATEMENT_OVERHEAD: usize = 256;
/// Enough of a `Bind` for its two names. Postgres tells names apart by their first 63 bytes.
const NAMES_BYTES: usize = 512;
const MOST_UNANSWERED: usize = 4096;
/// Enough for the types of 65,535 parameters.
const LONGEST_DESCRIPTION: usize = 257 << 10;
/// Postgres's own error. Drivers know it by its routine.
const OTHER_COLUMNS: &[u8] =
    b"SERROR\0VERROR\0C0A000\0Mcached plan must not change result type\0RRevalidateCachedQuery\0\0";
/// How the tags begin of the commands that end a transaction.
const ENDINGS: [&[u8]; 2] = [b"COMMIT", b"PREPARE T"];

type Name = Arc<[u8]>;

/// An answer that the server owes.
enum Due {
    Parsed {
        name: Name,
        number: u64,
        is_shown: bool,
    },
    /// To the `Describe` that the node sends after each `Parse`.
    Described {
        name: Name,
        number: u64,
    },
    /// The error for a statement that the node has closed, since its columns have changed.
    Missing,
    Closed {
        is_shown: bool,
    },
    Ready {
        is_for_sync: bool,
    },
}

/// What has become of a name's latest `Parse` on this connection.
#[derive(Clone, Copy)]
enum Standing {
    Sent { batch: u64, is_clients: bool },
    Usable,
    OtherColumns,
    Failed,
}

pub struct Session {
    memory: (Shares, TenantId),
    /// The config that its connection was lent by.
    reading: Option<Reading>,
    statements: HashMap<Name, Statement>,
    /// For a `Parse` that has begun to arrive.
    reserved: Option<Share>,
    /// What this connection was told to prepare: the number of each name's latest `Parse`, and its fate.
    prepared: HashMap<Name, (u64, Standing)>,
    parses: u64,
    /// Counts the messages that the server answers with `ReadyForQuery`.
    batch: u64,
    due: VecDeque<Due>,
    needs_sync: bool,
    /// The server has reported an error, and no `Sync` has been sent since.
    is_skipping: bool,
    /// The client's next message waits for answers.
    is_held: bool,
    is_in_transaction: bool,
    /// A transaction has ended since the config came into doubt. So one that is open is new, as after `COMMIT AND CHAIN`.
    needs_leave: bool,
    /// This loan may have sent `AND CHAIN`. Otherwise a `ROLLBACK` that leaves a transaction open was to a savepoint.
    may_chain: bool,
    /// A statement that may end a transaction has been bound since the last `Sync`.
    may_have_ended: bool,
    /// The client's next message may run a transaction of its own, and waits for the config to be confirmed.
    asks_leave: bool,
    /// It has been, for that message.
    has_leave: bool,
    /// The bytes left of the message that is passing each way.
    upward_left: usize,
    downward_left: usize,
    /// What has come of an answer that is not for the client.
    hidden: Option<BytesMut>,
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
    io::Error::new(TOO_MUCH, what)
}

fn take((memory, tenant): &(Shares, TenantId), bytes: usize) -> io::Result<Share> {
    let share = memory.take(*tenant, bytes as u64);
    share.ok_or_else(|| too_much("this account's open sessions have too many prepared statements"))
}

impl Session {
    pub fn new(memory: Shares, tenant: TenantId) -> Self {
        Self {
            memory: (memory, tenant),
            reading: None,
            statements: HashMap::new(),
            reserved: None,
            prepared: HashMap::new(),
            parses: 0,
            batch: 0,
            due: VecDeque::new(),
            needs_sync: false,
            is_skipping: false,
            is_held: false,
            is_in_transaction: false,
            needs_leave: false,
            may_chain: false,
            may_have_ended: false,
            asks_leave: false,
            has_leave: false,
            upward_left: 0,
            downward_left: 0,
            hidden: None,
            has_quit: false,
        }
    }

    pub fn begin_loan(&mut self, reading: Reading, is_same_database: bool) {
        self.reading = Some(reading);
        if !is_same_database {
            self.statements.values_mut().for_each(Statement::leave_database);
        }
    }

    pub fn end_loan(&mut self) {
        (self.reading, self.prepared, self.due, self.needs_leave, self.may_chain) = Default::default();
    }

    /// For a session that is done: whether it keeps its connection, and waits for the config to be confirmed.
    pub fn awaits_leave(&self) -> bool {
        self.is_in_transaction || self.asks_leave
    }

    pub fn give_leave(&mut self, reading: Reading) {
        (self.reading, self.needs_leave) = (Some(reading), false);
        self.has_leave = std::mem::take(&mut self.asks_leave);
    }

    fn doubts_config(&self) -> bool {
        self.reading.as_ref().is_some_and(|it| !it.is_surely_current())
    }

    pub fn is_between_answers(&self) -> bool {
        self.downward_left == 0
    }

    fn awaits_ready(&self) -> bool {
        self.due.iter().any(|due| matches!(due, Due::Ready { .. }))
    }

    /// A client that keeps its pipeline full is never idle. So once the config may have changed, what may begin a transaction
    /// waits for all earlier answers. If the last says that none is open, the loan ends.
    fn is_recalled_before(&self, tag: u8) -> bool {
        let may_begin = !self.needs_sync && matches!(tag, b'P' | b'B' | b'D' | b'C' | b'Q' | b'F');
        may_begin && self.awaits_ready() && self.doubts_config()
    }

    /// Whether this may begin a transaction with no `ReadyForQuery` since the last. `message` is absent until all of it has come.
    fn may_begin_unseen(&self, tag: u8, message: Option<&[u8]>) -> bool {
        let holds_two = || message.is_none_or(|it| sql::may_go_on_after_transaction(&it[5..]));
        self.may_have_ended && matches!(tag, b'B' | b'Q' | b'F') || tag == b'Q' && holds_two()
    }

    fn close(&mut self, name: &[u8], to: &mut BytesMut) {
        put(to, b'C', &[b"S", name].concat());
        self.due.push_back(Due::Closed { is_shown: false });
    }

    /// Closes the name first, since an earlier `Parse` that is still unanswered may or may not succeed.
    fn prepare(&mut self, name: Name, is_clients: bool, to: &mut BytesMut) {
        self.parses += 1;
        let sent = (self.parses, Standing::Sent { batch: self.batch, is_clients });
        if self.prepared.insert(name.clone(), sent).is_some() && *name != [0] {
            self.close(&name, to);
        }
        self.statements[&name].put_parse(to);
        put(to, b'D', &[b"S", &*name].concat());
        self.due.push_back(Due::Parsed { name, number: self.parses, is_shown: is_clients });
        self.needs_sync = true;
    }

    fn before_use(&mut self, name: Name, to: &mut BytesMut) -> io::Result<()> {
        let Some(statement) = self.statements.get(&name).filter(|_| !self.is_skipping) else { return Ok(()) };
        if statement.is_foreign {
            let why = "the config names another database now, whose types this statement doesn't know; connect again";
            return Err(io::Error::new(MOVED, why));
        }
        match self.prepared.get(&name).copied() {
            Some((_, Standing::Usable)) => {}
            // If a `Parse` of the same batch fails, the message that uses it is skipped too.
            Some((_, Standing::Sent { batch, is_clients })) => {
                self.is_held = !is_clients || batch != self.batch
            }
            // The server itself must fail, to end its transaction and skip the rest of the batch.
            Some((number, Standing::OtherColumns)) => {
                self.close(&name, to);
                self.due.push_back(Due::Missing);
                self.settle(&name, number, Standing::Failed);
            }
            Some((_, Standing::Failed)) | None => {
                self.prepare(name, false, to);
                put(to, b'H', &[]);
                self.is_held = true;
            }
        }
        Ok(())
    }

    fn settle(&mut self, name: &[u8], number: u64, standing: Standing) {
        if let Some(latest) = self.prepared.get_mut(name).filter(|latest| latest.0 == number) {
            latest.1 = standing;
        }
    }

    /// Notes an answer that begins, and says whether it is for the client.
    fn is_shown(&mut self, tag: u8) -> io::Result<bool> {
        match (tag, self.due.front()) {
            (b'1' | b'3', _) => {
                return match (tag, self.due.pop_front()) {
                    (b'1', Some(Due::Parsed { name, number, is_shown })) => {
                        self.due.push_front(Due::Described { name, number });
                        Ok(is_shown)
                    }
                    (b'3', Some(Due::Closed { is_shown })) => Ok(is_shown),
                    _ => Err(malformed()),
                };
            }
            (b't' | b'T' | b'n', Some(Due::Described { .. })) => return Ok(false),
            (b'E', first) => {
                self.is_skipping = self.needs_sync && !self.awaits_ready();
                return Ok(!matches!(first, Some(Due::Missing)));
            }
            (b'Z', _) => loop {
                match self.due.pop_front() {
                    // The client was told that its own `Parse` failed, so it has no such statement.
                    Some(Due::Parsed { name, number, is_shown: true }) => {
                        if self.prepared.get(&name).is_some_and(|latest| latest.0 == number) {
                            self.statements.remove(&name);
                        }
                    }
                    Some(Due::Parsed { name, number, .. } | Due::Described { name, number }) => {
                        self.settle(&name, number, Standing::Failed);
                    }
                    Some(Due::Closed { .. } | Due::Missing) => {}
                    Some(Due::Ready { .. }) | None => break,
                }
            },
            // While it copies in, the server ignores a `Sync` that was sent ahead.
            (b'G', _) => {
                let ignored = self.due.pop_front_if(|due| matches!(due, Due::Ready { is_for_sync: true }));
                self.needs_sync |= ignored.is_some() && self.due.is_empty();
            }
            _ => {}
        }
        Ok(true)
    }

    /// Takes the whole of an answer that is not for the client.
    fn hear(&mut self, answer: &[u8], to: &mut BytesMut) -> io::Result<()> {
        let (tag, body) = (answer[0], &answer[5..]);
        match (tag, self.due.front()) {
            (b'E', _) => {
                let is_missing = body.split(|byte| *byte == 0).any(|field| field == b"C26000");
                put(to, tag, if is_missing { OTHER_COLUMNS } else { body });
            }
            (b't' | b'T' | b'n', Some(Due::Described { name, number })) => {
                let latest = self.prepared.get_mut(name).filter(|latest| latest.0 == *number);
                match latest.zip(self.statements.get_mut(name)) {
                    Some((_, statement)) if tag == b't' => {
                        statement.learn_parameters(body, |bytes| take(&self.memory, bytes))?;
                    }
                    Some((latest, statement)) => {
                        latest.1 = if statement.has_columns(body)? {
                            Standing::Usable
                        } else {
                            Standing::OtherColumns
                        };
                    }
                    None => {}
                }
                self.due.pop_front_if(|_| tag != b't');
            }
            _ => {}
        }
        Ok(())
    }

    fn reserve(&mut self, length: usize) -> io::Result<Share> {
        if length > LONGEST_STATEMENT {
            return Err(too_much("a prepared statement may have 16 MiB at most"));
        }
        self.reserved.take().map_or_else(|| take(&self.memory, length + STATEMENT_OVERHEAD), Ok)
    }
}

impl Follower for Session {
    fn upward(&mut self, from: &mut BytesMut, to: &mut BytesMut) -> io::Result<()> {
        (self.is_held, self.asks_leave) = (false, false);
        while pass(&mut self.upward_left, from, to) && to.len() < BACKLOG_BYTES && !self.is_sated() {
            let Some((tag, length)) = head(from)? else { break };
            if self.due.len() >= MOST_UNANSWERED {
                return Err(too_much("too many statements were sent with no Sync"));
            }
            if self.is_recalled_before(tag) {
                self.is_held = true;
                break;
            }
            let has_leave = std::mem::take(&mut self.has_leave);
            if !has_leave && self.doubts_config() && self.may_begin_unseen(tag, from.get(..length)) {
                (self.is_held, self.asks_leave) = (true, true);
                break;
            }
            if tag == b'P' {
                let share = self.reserve(length)?;
                if from.len() < length {
                    self.reserved = Some(share);
                    break;
                }
                let parse = from.split_to(length);
                if length > BACKLOG_BYTES {
                    // The buffer that grew for it is not counted.
                    *from = BytesMut::from(&**from);
                }
                let name = word(&parse[5..], 0)?;
                self.statements.insert(name.clone(), Statement::new(&parse[5..], share)?);
                self.prepare(name, true, to);
                continue;
            }
            let wanted = if matches!(tag, b'B' | b'D' | b'C') { length.min(NAMES_BYTES) } else { 5 };
            let Some(body) = from.get(5..wanted) else { break };
            match (tag, body) {
                (b'X', _) => {
                    self.has_quit = true;
                    break;
                }
                (b'B', _) => {
                    let name = word(body, 1)?;
                    let statement = self.statements.get(&name);
                    let may_end = statement.is_none_or(Statement::may_end_transaction);
                    self.may_chain |= may_end && statement.is_none_or(Statement::may_chain);
                    self.before_use(name, to)?;
                    self.may_have_ended |= may_end && !self.is_held;
                }
                (b'D', [b'S', name @ ..]) => self.before_use(word(name, 0)?, to)?,
                (b'C', _) => {
                    if let [b'S', name @ ..] = body {
                        self.statements.remove(name);
                        self.prepared.remove(name);
                    }
                    self.due.push_back(Due::Closed { is_shown: true });
                }
                (b'Q', _) => {
                    self.may_chain |= from.get(5..length).is_none_or(sql::may_chain);
                    // A simple query ends the unnamed statement.
                    self.statements.remove(&[0][..]);
                }
                _ => {}
            }
            match tag {
                _ if self.is_held => break,
                b'Q' | b'F' if self.is_skipping => {}
                b'S' | b'Q' | b'F' => {
                    self.due.push_back(Due::Ready { is_for_sync: tag == b'S' });
                    self.batch += 1;
                    (self.needs_sync, self.is_skipping, self.may_have_ended) = (false, false, false);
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
        while pass(&mut self.downward_left, from, self.hidden.as_mut().unwrap_or(to)) {
            if let Some(answer) = self.hidden.take() {
                self.hear(&answer, to)?;
            }
            let Some((tag, length)) = head(from)?.filter(|_| !self.is_done()) else { break };
            if tag == b'Z' {
                let Some(status) = from.get(5) else { break };
                self.is_in_transaction = *status != b'I';
            }
            if tag == b'C' {
                let Some(command) = from.get(5..length.min(16)) else { break };
                let may_end = ENDINGS.iter().any(|it| command.starts_with(it))
                    || self.may_chain && command.starts_with(b"ROLLBACK");
                self.needs_leave |= may_end && self.doubts_config();
            }
            if !self.is_shown(tag)? {
                if length > LONGEST_DESCRIPTION {
                    return Err(malformed());
                }
                self.hidden = Some(BytesMut::new());
            }
            self.downward_left = length;
        }
        Ok(())
    }

    fn is_sated(&self) -> bool {
        self.has_quit
            || self.is_held
            || self.due.len() >= MOST_UNANSWERED && self.upward_left == 0 && self.awaits_ready()
    }

    fn is_done(&self) -> bool {
        let is_between = self.upward_left == 0 && self.downward_left == 0;
        let is_answered = self.due.is_empty() && !self.needs_sync;
        is_between && (self.asks_leave || is_answered && (!self.is_in_transaction || self.needs_leave))
    }
}
