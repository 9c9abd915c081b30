//! An object's file `.promise`: the state that it is to have before it next runs.
//!
//! | Field | |
//! | --- | --- |
//! | A [`PastState`] | As a frame |
//! | The object's own alarm | An option of an option, whose outer flag is set if the head has [`DUE`] in its place |
//! | Zeros | To the end of the page |
//!
//! An heir opens only the objects that are called or have an alarm due. So an object's head has one while it has a promise.

use bytes::Bytes;

use super::{Head, PAGE_BYTES, PastState, Wire, frame};

pub const DUE: Option<u64> = Some(0);

pub fn page(past: &PastState, own_alarm_ms: Option<u64>) -> Vec<u8> {
    let mut page = past.to_bytes().to_vec();
    Some(own_alarm_ms).put(&mut page);
    page.resize(PAGE_BYTES, 0);
    page
}

/// The alarm that an object has set, given its head and any promise.
pub fn own_alarm(head: &Head, page: Option<&[u8]>) -> Option<u64> {
    let rest = page.and_then(|page| page.get(frame::length(page).ok()?..));
    let kept: Option<Option<u64>> =
        rest.and_then(|rest| Wire::take(&mut Bytes::copy_from_slice(rest)).ok()?);
    kept.unwrap_or(head.alarm_ms)
}
