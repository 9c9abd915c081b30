//! The open questions and live exports of one line.
//!
//! A line has two ends: the process that the switch is connected to, and the far end. The process
//! shares its connection between many lines, so the ids that it chooses are already distinct and
//! pass unchanged. The ids that the far end chooses get an alias. An id that is not in a line's
//! ledger means nothing on that line, which is what confines a caller to the one object it called.

use std::collections::{BTreeMap, btree_map::Entry};

use bytes::BytesMut;
use foldhash::HashMap;
use smallvec::SmallVec;

use crate::{
    failure::Failure,
    line::LineId,
    wire::{
        Call, Cap, Id, Message, Reference, Return,
        build::{self, Refusal},
    },
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum End {
    Process,
    Far,
}

impl End {
    fn other(self) -> Self {
        if self == Self::Process { Self::Far } else { Self::Process }
    }
}

/// Aliases stay below this, and a process's own ids are small or have the highest bit. An alias with this
/// bit set is the id that the bridge uses for the same thing on another line.
pub const MIRRORED: u32 = 1 << 30;

/// Finds the line that a message from the process belongs to.
#[derive(Default)]
pub struct Index {
    questions: HashMap<u32, LineId>,
    promises: HashMap<u32, LineId>,
    /// The far ends' questions and exports, each with the id that its far end knows it by.
    aliases: HashMap<u32, (LineId, u32)>,
    last_alias: u32,
}

impl Index {
    pub fn line_of(&self, message: &Message) -> Option<LineId> {
        match message {
            Message::Call(Call { target, .. }) | Message::Disembargo { target, .. } => match target {
                Reference::Export(id) => self.line_of_alias(id.value),
                Reference::Answer(id) => self.questions.get(&id.value).copied(),
            },
            Message::Return(Return { answer: id, .. }) | Message::Release { export: id, .. } => {
                self.line_of_alias(id.value)
            }
            Message::Finish { question, .. } => self.questions.get(&question.value).copied(),
            Message::Resolve { promise, .. } => self.promises.get(&promise.value).copied(),
            Message::Bootstrap { .. } => None,
        }
    }

    pub fn line_of_alias(&self, alias: u32) -> Option<LineId> {
        self.aliases.get(&alias).map(|(line, _)| *line)
    }

    /// Aliases count upward and skip zero, which is the switch's own `Bootstrap`. So one is not
    /// used again while a late message about it may still be on its way.
    pub fn alias(&mut self, line: LineId, id: u32) -> u32 {
        loop {
            self.last_alias = self.last_alias % (MIRRORED - 1) + 1;
            if let std::collections::hash_map::Entry::Vacant(free) = self.aliases.entry(self.last_alias) {
                free.insert((line, id));
                return self.last_alias;
            }
        }
    }

    fn forget_alias(&mut self, alias: u32) {
        self.aliases.remove(&alias);
    }

    /// An id for a question of the switch's own. Line 0 doesn't exist, so no message is ever routed by it.
    pub fn own_question(&mut self) -> u32 {
        self.alias(0, 0)
    }

    /// Ends such questions, the last first.
    pub fn finish(&mut self, own: &[u32], out: &mut BytesMut) {
        for question in own.iter().rev() {
            build::finish(out, *question, true);
            self.forget_alias(*question);
        }
    }

    #[cfg(test)]
    pub fn is_empty(&self) -> bool {
        self.questions.is_empty() && self.promises.is_empty() && self.aliases.is_empty()
    }
}

type Exports = SmallVec<[u32; 2]>;

#[derive(Default)]
struct Question {
    /// The id that the process knows it by.
    alias: u32,
    is_tail_call: bool,
    returned: bool,
    finished: bool,
    release_results: bool,
    params: Exports,
    results: Exports,
}

struct Export {
    alias: u32,
    references: u32,
    unresolved: bool,
}

/// What one end has started, by the ids that it chose.
#[derive(Default)]
struct Page {
    questions: BTreeMap<u32, Question>,
    exports: BTreeMap<u32, Export>,
    embargoes: Vec<u32>,
}

#[derive(Default)]
pub struct Ledger([Page; 2]);

/// A message that names something which the line doesn't hold. Nothing was recorded.
///
/// That is no fault in itself: messages cross, and a line may be cut while some are on their way.
pub struct Stray;

impl Ledger {
    /// How many entries are live. A line with none has ended.
    pub fn entries(&self) -> usize {
        self.0.iter().map(|page| page.questions.len() + page.exports.len() + page.embargoes.len()).sum()
    }

    /// Whether all that is live is what this end has exported, and questions whose answers it no longer wants.
    pub fn has_only_exports_of(&self, end: End) -> bool {
        let Page { questions, exports, .. } = &self.0[end as usize];
        self.entries() == exports.len() + questions.values().filter(|question| question.finished).count()
    }

    /// The questions of this end that have had no answer.
    pub fn unanswered(&self, end: End) -> impl Iterator<Item = u32> {
        self.0[end as usize].questions.iter().filter(|(_, question)| !question.returned).map(|(id, _)| *id)
    }

    pub fn posting<'a>(&'a mut self, line: LineId, index: &'a mut Index, from: End) -> Posting<'a> {
        Posting { pages: &mut self.0, line, index, from }
    }

    /// Tells the process what it would conclude if a connection of the line's own had broken.
    pub fn close(self, line: LineId, index: &mut Index, failure: &Failure, out: &mut BytesMut) {
        let [process, far] = self.0;
        for (id, question) in process.questions {
            index.questions.remove(&id);
            match question {
                Question { returned: true, .. } => {}
                Question { finished: true, is_tail_call: false, .. } => {
                    build::refusal(out, id, Refusal::Cancelled)
                }
                _ => build::refusal(out, id, Refusal::of(question.is_tail_call, failure)),
            }
        }
        for export in far.exports.into_values() {
            index.forget_alias(export.alias);
            if export.unresolved {
                build::broken_promise(out, export.alias, failure);
            }
        }
        for question in far.questions.into_values() {
            index.forget_alias(question.alias);
            if !question.finished {
                build::finish(out, question.alias, question.results.is_empty());
            }
        }
        for (id, export) in process.exports {
            index.forget_promise(id, line);
            build::release(out, id, export.references);
        }
        process.embargoes.into_iter().for_each(|embargo| build::embargo_echo(out, embargo));
    }
}

impl Index {
    fn forget_promise(&mut self, promise: u32, line: LineId) {
        if self.promises.get(&promise) == Some(&line) {
            self.promises.remove(&promise);
        }
    }
}

/// Records one message, and changes its ids to those that its receiver knows.
pub struct Posting<'a> {
    pages: &'a mut [Page; 2],
    line: LineId,
    index: &'a mut Index,
    from: End,
}

impl Posting<'_> {
    pub fn post(mut self, message: &mut Message) -> Result<(), Stray> {
        let (sender, receiver) = (self.from, self.from.other());
        match message {
            Message::Bootstrap { .. } => return Err(Stray),
            Message::Call(call) => {
                self.reference(&mut call.target)?;
                self.ask(call)?;
            }
            Message::Return(answer) => self.answer(answer)?,
            Message::Finish { question, release_results } => {
                let (id, question) = self.question(sender, question)?;
                question.finished = true;
                question.release_results = *release_results;
                self.retire(sender, id);
            }
            Message::Resolve { promise, caps } => {
                // workerd shortens the path of a stream that it pipes from one call to another.
                // If the far end isn't told, the process goes on forwarding, which is as good.
                if let Some((Cap::Receiver(mut reference), _)) = caps.first().copied() {
                    self.reference(&mut reference)?;
                }
                let (id, export) = self.export(sender, promise)?;
                export.unresolved = false;
                if sender == End::Process {
                    self.index.forget_promise(id, self.line);
                }
                self.hand_over(caps);
            }
            Message::Release { export, count } => {
                let (id, _) = self.export(receiver, export)?;
                self.release(receiver, id, *count);
            }
            Message::Disembargo { target, embargo, is_echo } => {
                self.reference(target)?;
                if *is_echo {
                    let embargoes = &mut self.pages[receiver as usize].embargoes;
                    let position = embargoes.iter().position(|open| open == embargo).ok_or(Stray)?;
                    embargoes.swap_remove(position);
                } else {
                    self.pages[sender as usize].embargoes.push(*embargo);
                }
            }
        }
        Ok(())
    }

    /// Records a call without looking at its target, which is how a line's first call gets in.
    pub fn ask(&mut self, call: &mut Call) -> Result<(), Stray> {
        let (sender, id) = (self.from, call.question.value);
        if self.pages[sender as usize].questions.contains_key(&id) {
            return Err(Stray);
        }
        match sender {
            End::Process => drop(self.index.questions.insert(id, self.line)),
            End::Far => call.question.value = self.index.alias(self.line, id),
        }
        let question = Question {
            alias: call.question.value,
            is_tail_call: call.is_tail_call,
            returned: call.no_return,
            params: self.hand_over(&mut call.caps),
            ..Question::default()
        };
        self.pages[sender as usize].questions.insert(id, question);
        Ok(())
    }

    fn answer(&mut self, answer: &mut Return) -> Result<(), Stray> {
        let asker = self.from.other();
        if let Some(tail_call) = &mut answer.take_from {
            self.question(self.from, tail_call)?;
        }
        let (id, _) = self.question(asker, &mut answer.answer)?;
        let results = self.hand_over(&mut answer.caps);
        let question = self.pages[asker as usize].questions.get_mut(&id).ok_or(Stray)?;
        question.returned = true;
        question.finished |= answer.no_finish;
        question.results = results;
        if answer.release_params {
            for export in std::mem::take(&mut question.params) {
                self.release(asker, export, 1);
            }
        }
        self.retire(asker, id);
        Ok(())
    }

    /// Drops a question once both ends are done with it.
    fn retire(&mut self, asker: End, id: u32) {
        let Entry::Occupied(entry) = self.pages[asker as usize].questions.entry(id) else { return };
        if !(entry.get().returned && entry.get().finished) {
            return;
        }
        let question = entry.remove();
        match asker {
            End::Process => drop(self.index.questions.remove(&id)),
            End::Far => self.index.forget_alias(question.alias),
        }
        if question.release_results {
            question.results.into_iter().for_each(|export| self.release(asker.other(), export, 1));
        }
    }

    fn release(&mut self, exporter: End, id: u32, count: u32) {
        let Entry::Occupied(mut entry) = self.pages[exporter as usize].exports.entry(id) else {
            return;
        };
        entry.get_mut().references = entry.get().references.saturating_sub(count);
        if entry.get().references == 0 {
            let export = entry.remove();
            match exporter {
                End::Process => self.index.forget_promise(id, self.line),
                End::Far => self.index.forget_alias(export.alias),
            }
        }
    }

    /// Records the capabilities of a payload, and returns those that the sender exported.
    /// One that the line doesn't hold becomes null.
    fn hand_over(&mut self, caps: &mut [(Cap, usize)]) -> Exports {
        let mut exported = Exports::new();
        for (cap, _) in caps {
            match cap {
                Cap::Null => {}
                Cap::Receiver(reference) => {
                    if self.reference(reference).is_err() {
                        *cap = Cap::Null;
                    }
                }
                Cap::Sender { export: id, promise } => {
                    exported.push(id.value);
                    let exports = &mut self.pages[self.from as usize].exports;
                    let export = exports.entry(id.value).or_insert_with(|| {
                        if self.from == End::Process && *promise {
                            self.index.promises.insert(id.value, self.line);
                        }
                        let alias = match self.from {
                            End::Process => id.value,
                            End::Far => self.index.alias(self.line, id.value),
                        };
                        Export { alias, references: 0, unresolved: *promise }
                    });
                    export.references = export.references.saturating_add(1);
                    id.value = export.alias;
                }
            }
        }
        exported
    }

    fn reference(&mut self, reference: &mut Reference) -> Result<(), Stray> {
        match reference {
            Reference::Export(id) => self.export(self.from.other(), id).map(drop),
            Reference::Answer(id) => self.question(self.from, id).map(drop),
        }
    }

    fn question(&mut self, asker: End, id: &mut Id) -> Result<(u32, &mut Question), Stray> {
        let key = self.key(asker, *id)?;
        let question = self.pages[asker as usize].questions.get_mut(&key).ok_or(Stray)?;
        id.value = if self.from == End::Far { question.alias } else { key };
        Ok((key, question))
    }

    fn export(&mut self, exporter: End, id: &mut Id) -> Result<(u32, &mut Export), Stray> {
        let key = self.key(exporter, *id)?;
        let export = self.pages[exporter as usize].exports.get_mut(&key).ok_or(Stray)?;
        id.value = if self.from == End::Far { export.alias } else { key };
        Ok((key, export))
    }

    /// The id that `chooser` gave to what the sender calls `id`.
    fn key(&self, chooser: End, id: Id) -> Result<u32, Stray> {
        if (chooser, self.from) != (End::Far, End::Process) {
            return Ok(id.value);
        }
        let found = self.index.aliases.get(&id.value).filter(|(line, _)| *line == self.line);
        found.map(|(_, key)| *key).ok_or(Stray)
    }
}

/// Answers a stray message so that its sender is left waiting for nothing and holding nothing.
pub fn bounce(message: &Message, out: &mut BytesMut) {
    match message {
        Message::Bootstrap { question } => {
            build::refusal(out, question.value, Refusal::Exception(&Failure::LOST))
        }
        Message::Call(Call { question, no_return: false, is_tail_call, .. }) => {
            build::refusal(out, question.value, Refusal::of(*is_tail_call, &Failure::LOST));
        }
        Message::Disembargo { embargo, is_echo: false, .. } => build::embargo_echo(out, *embargo),
        // The `Finish` that made it stray has released its capabilities.
        Message::Return(_) => return,
        _ => {}
    }
    for (cap, _) in message.caps() {
        if let Cap::Sender { export, .. } = cap {
            build::release(out, export.value, 1);
        }
    }
}
