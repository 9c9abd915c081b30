//! Targets for `cargo xtask fuzz`.

use std::fmt::Debug;

use crate::{
    follower::format::{Deposit, Entry},
    format::{
        AlarmBlock, Assigned, Bequest, Checkpoint, Contents, Descent, Framed, IndexBlock, Manifest, Owed,
        PastState, Patch, Segment, Sheet, Since, UndoBlock, frame,
    },
    node::{
        scribes::format::{Bundle, Delivery, Message, Released, SharedSlot},
        stragglers::message::{Answer, Errand},
    },
};

/// Takes the input as a frame, and as the body of a sound one. What is read must survive being stored.
fn read<T: Framed + PartialEq + Debug>(input: &[u8]) -> Option<T> {
    let value = T::from_frame(input).or_else(|_| T::from_frame(&frame::wrap(T::MAGIC, input))).ok()?;
    assert_eq!(T::from_frame(&value.to_frame()).as_ref(), Ok(&value));
    Some(value)
}

pub fn formats(input: &[u8]) {
    read::<IndexBlock>(input);
    read::<AlarmBlock>(input);
    for summary in read::<Sheet>(input).into_iter().flat_map(|sheet| sheet.summaries) {
        summary.find(&summary.last);
    }
    read::<Manifest>(input);
    read::<Bequest>(input);
    read::<Errand>(input);
    read::<Answer>(input);
    read::<Checkpoint>(input);
    read::<Assigned>(input);
    read::<Descent>(input);
    read::<Contents>(input);
    read::<Owed>(input);
    read::<Since>(input);
    read::<PastState>(input);
    drop(PastState::from_bytes(input));
    crate::format::promise::own_alarm(&crate::format::Head::NOTHING, Some(input));
    read::<UndoBlock>(input).into_iter().flat_map(|block| block.0).for_each(|undo| drop(undo.decode()));
    read::<Segment>(input);
    read::<SharedSlot>(input);
    read::<Released>(input);
    read::<Entry>(input);
    read::<Deposit>(input);
    if let Some(bundle) = read::<Bundle>(input) {
        drop(Bundle::open(&bundle.to_frame()));
    }
    drop(Delivery::decode([&Delivery::MAGIC, input].concat().into()));
    if let Some(mut patch) = read::<Patch>(input) {
        patch.then(patch.clone());
    }
}
