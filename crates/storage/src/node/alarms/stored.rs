//! Brings packs' alarms into memory. Those that a sheet lists come only as their time nears.
//!
//! A pack's alarm counts only if the object's last commit is in that pack. That is judged under the lock that a commit
//! takes to change its alarm. Otherwise:
//!
//! 1. A pack's alarm for noon is found to be current.
//! 2. A commit moves it to eleven.
//! 3. The pack's is put in its place, and the object wakes an hour late.

use std::sync::{Arc, Weak, atomic::Ordering::SeqCst};

use futures::{StreamExt, stream};
use leasehold_model::flaw;

use crate::{
    Fault,
    format::{Alarm, Cover, Entry, Pack, alarms_of},
    node::{StorageNode, grants::Phase},
    packs::Trail,
    times::{DAMAGED_ALARMS_RETRY, LONGEST_SLEEP},
};

const SHEETS_AT_ONCE: usize = 16;
/// The node's locks are held for this many alarms at a time, which is well under a millisecond.
const ALARMS_A_TURN: usize = 128;

impl StorageNode {
    /// Every pack that comes into the holdings must be shown to this, once it is there.
    pub(in crate::node) async fn take_alarms_of(self: &Arc<Self>, pack: Arc<Pack>) {
        if pack.index.sheets.iter().any(|sheet| !sheet.alarms.is_empty()) && !flaw("far-alarms-stay-stored") {
            self.spawn(self.clone().follow_sheets(Arc::downgrade(&pack)));
        }
        let node = self.clone();
        let take = move || {
            // An object's entries may run over a block's end, in a pack of an earlier release.
            let mut entries = Vec::<Entry>::new();
            for block in pack.index.blocks.iter().filter_map(|block| block.entries.as_deref()) {
                if entries.last().is_some_and(|last| last.place != block[0].place) {
                    node.admit(&pack, &Vec::from_iter(alarms_of(&std::mem::take(&mut entries))));
                }
                entries.extend_from_slice(block);
            }
            node.admit(&pack, &Vec::from_iter(alarms_of(&entries)));
            if !pack.index.sheets.is_empty() {
                node.drop_far_alarms();
            }
        };
        self.env.offload(take).await;
    }

    /// It doesn't pin the pack, and ends when that is gone.
    async fn follow_sheets(self: Arc<Self>, pack: Weak<Pack>) {
        let firsts = |pack: Arc<Pack>| {
            let first = |sheet: &Cover| Some((sheet.alarms.first()?.first_ms, self.env.now()));
            Vec::from_iter(pack.index.sheets.iter().map(first))
        };
        // For each sheet, the time of the first alarm that has not been taken, and when it may next be read.
        let mut cursors = pack.upgrade().map(firsts).unwrap_or_default();
        let lead_ms = self.options.alarm_lead.as_millis() as u64;
        while let Some(pack) = pack.upgrade().filter(|_| cursors.iter().any(Option::is_some)) {
            let soon_ms = self.env.wall_ms().max(self.alarms.latest_clock_ms.load(SeqCst)) + lead_ms;
            // Taking twice the lead means that a sheet is read at most once in each.
            let (through_ms, node, mut reads) = (soon_ms + lead_ms, &self, Vec::new());
            self.alarms.taken_through_ms.fetch_max(through_ms, SeqCst);
            for (sheet, cursor) in cursors.iter_mut().enumerate() {
                let due = cursor.filter(|(at_ms, again)| *at_ms <= soon_ms && *again <= node.env.now());
                let (Some((from_ms, again)), pack) = (due, pack.clone()) else { continue };
                reads.push(async move {
                    *cursor = match node.take_from_sheet(pack, sheet, from_ms, through_ms).await {
                        Ok(next_ms) => next_ms.map(|next_ms| (next_ms, again)),
                        Err(Fault::Unavailable(_)) => due,
                        Err(Fault::Damaged(cause)) => {
                            tracing::error!(%cause, "could not read some alarms; still trying");
                            Some((from_ms, node.env.now() + DAMAGED_ALARMS_RETRY))
                        }
                    };
                });
            }
            drop(pack);
            stream::iter(reads).buffer_unordered(SHEETS_AT_ONCE).collect::<()>().await;
            self.env.sleep(LONGEST_SLEEP).await;
        }
    }

    /// Returns the time of the sheet's next alarm. After an error, it has taken those that can be read.
    async fn take_from_sheet(
        self: &Arc<Self>,
        pack: Arc<Pack>,
        sheet: usize,
        from_ms: u64,
        through_ms: u64,
    ) -> Result<Option<u64>, Fault> {
        let (sheet, mut alarms, mut fault) = (&pack.index.sheets[sheet], Vec::new(), None);
        match self.files.read_alarms(&pack, sheet, from_ms, through_ms).await {
            Ok(listed) => alarms = listed,
            Err(Fault::Damaged(cause)) => {
                tracing::debug!(%cause, "reading alarms from the index in place of their list");
                for entries in self.files.read_blocks_of(&pack, &Vec::from_iter(sheet.blocks.clone())).await {
                    match entries {
                        Ok(entries) => alarms.extend(alarms_of(&entries)),
                        Err(cause) => fault = Some(cause),
                    }
                }
            }
            Err(outage) => return Err(outage),
        }
        let times = alarms.iter().map(|(at_ms, _)| *at_ms).chain(sheet.alarms.iter().map(|it| it.first_ms));
        let next_ms = times.filter(|at_ms| *at_ms > through_ms).min();
        alarms.retain(|(at_ms, _)| (from_ms..=through_ms).contains(at_ms));
        let node = self.clone();
        self.env.offload(move || node.admit(&pack, &alarms)).await;
        fault.map_or(Ok(next_ms), Err)
    }

    /// The other locks keep an alarm from coming after its shard's or its namespace's have been removed.
    fn admit(&self, pack: &Arc<Pack>, alarms: &[Alarm]) {
        // After a sale most have been cleared by later packs. Those are dropped first, with no lock held.
        let (layers, mut alarms) = (self.holdings.read().manifest.layers.clone(), alarms.to_vec());
        alarms.retain(|(_, place)| Trail::through(&layers, *place).ends_in(pack));
        for alarms in alarms.chunks(ALARMS_A_TURN) {
            self.grants.read(|grants| {
                let (holdings, forgotten) = (self.holdings.read(), self.compaction.forgotten.lock());
                for &(at_ms, place @ (shard, key)) in alarms {
                    let is_ours = grants.shards.get(&shard).is_some_and(|held| {
                        holdings.holds(shard, held.epoch)
                            && !matches!(held.phase, Phase::Released(_) | Phase::Discarded)
                    });
                    if is_ours && !forgotten.contains(&key.namespace) && holdings.trail(place).ends_in(pack) {
                        self.alarms.set(place, Some(at_ms));
                    }
                }
            });
        }
    }

    /// Drops the alarms that a sheet lists and has yet to give.
    fn drop_far_alarms(&self) {
        let is_far = |at_ms: u64| at_ms > self.alarms.taken_through_ms.load(SeqCst);
        let near_ms = self.env.wall_ms() + 2 * self.options.alarm_lead.as_millis() as u64;
        for (index, _) in &self.alarms.by_kind {
            let far = {
                let index = index.lock();
                Vec::from_iter(index.waiting.iter().rev().take_while(|(at_ms, _)| *at_ms > near_ms).copied())
            };
            for alarms in far.chunks(ALARMS_A_TURN) {
                let (holdings, mut index) = (self.holdings.read(), index.lock());
                for alarm @ &(at_ms, place) in alarms {
                    if is_far(at_ms)
                        && index.waiting.contains(alarm)
                        && holdings.trail(place).ends_in_a_sheet()
                    {
                        index.set(place, None);
                    }
                }
            }
        }
    }
}
