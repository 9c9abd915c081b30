//! What a session has on its connection, so that it can give that one up and be given the same on another.
//!
//! Its settings and prepared statements are sent again. A server numbers statements itself, so the client is told the node's numbers.

use std::{collections::HashMap, io};

use bytes::Buf;

use super::{
    CLOSE, EXECUTE, FETCH, MOVED, PING, PREPARE, QUERY, RESET_STATEMENT, answer,
    effects::{Effects, Leaves},
    next, put, row, run,
};
use crate::hyperdrive::link::{Link, malformed};

/// A longer command is not read, and is taken to leave state.
const LONGEST_COMMAND: usize = 1 << 20;
/// For all the commands that are sent again. They are sent at once, so they must fit in the sockets' buffers.
const STEPS_BYTES: usize = 32 << 10;
/// Four times what a server allows by default.
const MOST_STATEMENTS: usize = 1 << 16;
/// MariaDB's number for the statement that was prepared last.
const LATEST: u32 = u32::MAX;

#[derive(Default)]
pub struct Belongings {
    /// It may have something that can't be sent again, and so keeps its connection.
    pub is_tied: bool,
    pub has_no_escapes: bool,
    /// The one that is passing.
    command: Vec<u8>,
    /// The commands to send again, each with the client's number if it prepares a statement.
    steps: Vec<(Option<u32>, Box<[u8]>)>,
    /// The server's number for each of the client's.
    statements: HashMap<u32, u32>,
    prepares_sent: u32,
    prepares_answered: u32,
    /// The statements that ask about the one before them.
    has_prepared_look: bool,
    last_insert_id: u64,
    /// No statement has run since it came to this connection.
    has_just_moved: bool,
}

impl Belongings {
    pub fn read(&mut self, bytes: &[u8]) {
        let room = LONGEST_COMMAND - self.command.len();
        self.command.extend_from_slice(&bytes[..room.min(bytes.len())]);
    }

    /// Says whether the command is a setting, which the caller must see succeed. If it fails, the command must not be sent.
    pub fn end_command(&mut self) -> io::Result<bool> {
        let command = std::mem::take(&mut self.command);
        let (kind, sql) = match &command[..] {
            [] | [CLOSE | PING | RESET_STATEMENT | FETCH, ..] => return Ok(false),
            [kind @ (QUERY | PREPARE), sql @ ..] => (*kind, sql),
            [EXECUTE, ..] => (EXECUTE, &[][..]),
            _ => {
                self.is_tied = true;
                return Ok(false);
            }
        };
        let Effects { leaves, looks_back } = Effects::of(sql, !self.has_no_escapes);
        if kind == PREPARE {
            self.prepares_sent += 1;
            self.has_prepared_look |= looks_back;
        } else if std::mem::take(&mut self.has_just_moved)
            && (looks_back || kind == EXECUTE && self.has_prepared_look)
        {
            return Err(io::Error::new(
                MOVED,
                "the last statement's connection has been lent to another client; ask about a statement in its transaction",
            ));
        }
        let is_step = kind == PREPARE || leaves == Leaves::Setting;
        let kept = || self.steps.iter().map(|(_, step)| step.len()).sum::<usize>();
        self.is_tied |= looks_back
            || command.len() == LONGEST_COMMAND
            || leaves > if kind == PREPARE { Leaves::Nothing } else { Leaves::Setting }
            || is_step && kept() + command.len() > STEPS_BYTES;
        if is_step && !self.is_tied {
            self.steps.push(((kind == PREPARE).then_some(self.prepares_sent), command.into()));
        }
        Ok(leaves == Leaves::Setting)
    }

    /// Takes the start of a command that names a statement, and puts the server's number in it. No statement has 0.
    pub fn address(&mut self, command: &mut [u8]) {
        let Some(([kind], number)) = command.get_mut(..5).and_then(|it| it.split_first_chunk_mut()) else {
            return;
        };
        let ours = (&*number).get_u32_le();
        if ours == LATEST {
            // Its `PREPARE` is still unanswered, or else it can't be told from those that are sent again.
            self.is_tied |= self.prepares_sent == self.prepares_answered;
            return;
        }
        number.copy_from_slice(&self.statements.get(&ours).map_or([0; 4], |it| it.to_le_bytes()));
        if *kind == CLOSE {
            self.forget(ours);
        }
    }

    fn forget(&mut self, statement: u32) {
        self.statements.remove(&statement);
        self.steps.retain(|(number, _)| *number != Some(statement));
    }

    /// Takes the start of the answer to a `PREPARE`, and puts the client's number in it.
    pub fn hear_prepared(&mut self, answer: &mut [u8]) -> io::Result<()> {
        self.prepares_answered += 1;
        match answer.get_mut(..5) {
            Some([0, number @ ..]) if self.statements.len() < MOST_STATEMENTS => {
                self.statements.insert(self.prepares_answered, (&*number).get_u32_le());
                number.copy_from_slice(&self.prepares_answered.to_le_bytes());
            }
            Some([0, ..]) => return Err(io::Error::other("the session has too many prepared statements")),
            _ => self.forget(self.prepares_answered),
        }
        Ok(())
    }

    /// Fetches what only the connection knows.
    pub async fn take_from(&mut self, server: &mut Link) -> io::Result<()> {
        let [id] = row(server, "select last_insert_id()").await?;
        self.last_insert_id = id.parse().map_err(|_| malformed())?;
        Ok(())
    }

    pub async fn put_on(&mut self, server: &mut Link) -> io::Result<()> {
        self.has_just_moved = true;
        self.statements.clear();
        self.steps.iter().for_each(|(_, command)| put(&mut server.output, 0, &[command]));
        for (statement, _) in &self.steps {
            let Some(ours) = statement else {
                answer(server).await?;
                continue;
            };
            // If it fails now, as after a migration, so will each use of it.
            let (prepared, _) = next(server).await?;
            let Some([0, fields @ ..]) = prepared.get(..9) else { continue };
            let mut fields = fields;
            self.statements.insert(*ours, fields.get_u32_le());
            // The columns and the parameters each have a packet, and each list an end.
            for count in [fields.get_u16_le(), fields.get_u16_le()].into_iter().filter(|count| *count > 0) {
                for _ in 0..=count {
                    next(server).await?;
                }
            }
        }
        if self.last_insert_id != 0 {
            run(server, &format!("do last_insert_id({})", self.last_insert_id)).await?;
        }
        Ok(())
    }
}
