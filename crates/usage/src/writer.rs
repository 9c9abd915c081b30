//! One node's slips. Each put has the hour's totals so far, so a repeat counts nothing twice.
//!
//! A put that was not answered may land at any later time, over a newer one. So the slip then goes on under its next
//! edition, and readers take only the last.

use std::collections::BTreeMap;

use leasehold_bucket::BucketError;
use leasehold_model::{TenantId, record::Record};
use parking_lot::Mutex;

use crate::{
    ledger::{Ledger, SlipName},
    slip::{Slip, Use},
    times::{HOUR_MS, STORE_PATIENCE},
};

pub struct Writer {
    ledger: Ledger,
    open: Mutex<Open>,
    /// It is held throughout a save.
    edition: tokio::sync::Mutex<u64>,
}

struct Open {
    hour: u64,
    drafts: BTreeMap<u64, Draft>,
}

#[derive(Clone, Default)]
struct Draft {
    /// An hour that comes again, by a clock that was put back, has another.
    writer: u64,
    slip: Slip,
    changes: u64,
    saved_changes: u64,
}

impl Writer {
    pub fn new(ledger: Ledger) -> Self {
        let open = Mutex::new(Open { hour: ledger.env.wall_ms() / HOUR_MS, drafts: BTreeMap::new() });
        Self { ledger, open, edition: 0.into() }
    }

    pub fn add(&self, uses: impl IntoIterator<Item = (TenantId, Use)>) {
        let Open { hour, drafts } = &mut *self.open.lock();
        let new = || Draft { writer: self.ledger.env.random(), ..Draft::default() };
        let draft = drafts.entry(*hour).or_insert_with(new);
        draft.changes += u64::from(draft.slip.add(uses));
    }

    /// What is added from now on belongs to this hour.
    pub fn turn_to(&self, hour: u64) {
        let mut open = self.open.lock();
        open.hour = hour;
        open.drafts.retain(|of, draft| *of == hour || draft.saved_changes < draft.changes);
    }

    pub async fn save(&self) -> Result<(), BucketError> {
        let (mut next_edition, Ledger { env, bucket }) = (self.edition.lock().await, &self.ledger);
        let mut unsaved = self.open.lock().drafts.clone();
        unsaved.retain(|_, draft| draft.saved_changes < draft.changes);
        for (hour, Draft { writer, slip, changes, .. }) in unsaved {
            let (content, edition) = (env.offload(move || slip.encode()).await, *next_edition);
            let key = SlipName { hour, writer, edition }.key();
            // Raised first, since this may be dropped in mid-put.
            *next_edition += 1;
            let put = env.timeout(STORE_PATIENCE, bucket.put(&key, content)).await;
            put.map_err(|_| BucketError::Unavailable("a put was not answered".into()))??;
            *next_edition = edition;
            self.open.lock().drafts.entry(hour).and_modify(|draft| draft.saved_changes = changes);
        }
        Ok(())
    }
}
