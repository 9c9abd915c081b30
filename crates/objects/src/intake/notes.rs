//! Keeps an object's note, which lists its [guests](crate::guests), in its state only while nothing has happened since.
//!
//! An instance shows in the ring before it runs, and all output drains the ring first. So the gate waits for the note's
//! removal, and an heir that finds a note knows that nobody has heard from the object after it.

use std::sync::Arc;

use leasehold_model::{ObjectKey, flaw};
use leasehold_storage::{CommitError, JointGate};

use super::{Breach, Holding, Intake, local};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Note {
    Absent,
    /// One is being written, and nothing has happened since that began.
    Drafted,
    Standing,
    /// The object has been frozen and revoked, so any further instance is inert.
    Last,
}

/// Why a note is written.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Occasion {
    Sleeping,
    Leaving,
}

impl Holding {
    /// A facet goes on while its parent is frozen.
    pub(super) fn stir_for_edit(&mut self, saved: &JointGate) -> Result<(), CommitError> {
        if self.note == Note::Last {
            self.note = Note::Standing;
        }
        self.stir(saved)
    }

    pub(super) fn stir(&mut self, saved: &JointGate) -> Result<(), CommitError> {
        if self.note == Note::Standing && !flaw("guest-list-stays") {
            self.object.commit_note(None)?;
            saved.include(&self.object.gate());
        }
        if self.note != Note::Last {
            self.note = Note::Absent;
        }
        Ok(())
    }
}

impl Intake {
    /// Call it before the object is given a message.
    pub fn stir(&mut self, key: &ObjectKey) -> Result<(), Breach> {
        let holding = self.residents.by_key.get_mut(&local(key)).and_then(|it| it.holding.as_mut());
        let stirred = holding.map_or(Ok(()), |holding| holding.stir(&self.residents.saved));
        Ok(stirred.inspect_err(|_| self.breach())?)
    }

    /// Says whether the object sleeps and lacks a note.
    pub fn draft_note(&mut self, key: &ObjectKey) -> bool {
        let is_asleep = !self.is_running(key);
        let holding = self.holding_mut(key).filter(|it| is_asleep && it.note != Note::Standing);
        holding.map(|holding| holding.note = Note::Drafted).is_some()
    }

    /// Says whether it was committed.
    pub fn commit_note(&mut self, key: &ObjectKey, note: Arc<[u8]>, occasion: Occasion) -> bool {
        let is_sound = self.is_whole(key) && !self.is_closed();
        let Some(holding) = self.holding_mut(key).filter(|_| is_sound) else { return false };
        holding.note = match occasion {
            Occasion::Leaving => Note::Last,
            Occasion::Sleeping if holding.note == Note::Drafted => Note::Standing,
            Occasion::Sleeping => return false,
        };
        holding.object.commit_note(Some(note)).is_ok()
    }

    fn holding_mut(&mut self, key: &ObjectKey) -> Option<&mut Holding> {
        self.residents.by_key.get_mut(&local(key))?.holding.as_deref_mut()
    }
}
