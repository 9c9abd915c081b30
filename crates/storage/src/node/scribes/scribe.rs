//! A node as a scribe: it puts other nodes' batches in a shared log, and answers once they are saved.
//!
//! It is paced as an owner is: it puts at once while the store and its budget have room, and its slots grow as they fill.
//!
//! A batch is dropped only when its owner says that its own log holds it, or the map shows that the
//! owner is settled. Whoever settles an owner seals this log, and the scribe starts another.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
    sync::Arc,
};

use bytes::Bytes;
use leasehold_bucket::{Bucket, BucketError, persist};
use leasehold_log::{Deposed, Log, LogWriter, SEAL_BYTES};
use leasehold_model::{Incarnation, Slot, flaw};
use leasehold_timing::{Phase, Timer, saves};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

use super::{
    format::{
        Account, Delivery, Message, Parcel, RELEASED, Receipt, Released, SHARED_PREFIX, SharedBatch,
        SharedLogId, SharedSlot,
    },
    witness::Witnessed,
};
use crate::{
    format::Framed,
    node::{Storage, StorageNode, budget::Budget},
    times::{HIDDEN_DELAY, TIDY_AFTER, TRIM_EVERY},
};

const WINDOW: usize = 32;
/// More than this is refused, and its owners go on without this scribe.
const QUEUE_BYTES: usize = 8 << 20;
/// A larger slot is encoded away from other tasks.
const INLINE_BYTES: usize = 128 << 10;

#[derive(Default)]
struct Inbox {
    /// The present log, and the slot of it that the batches will take.
    number: u64,
    next_slot: Slot,
    batches: Vec<SharedBatch>,
    bytes: usize,
    is_second: bool,
    /// How far each owner has said that its own log holds its batches.
    logged: BTreeMap<Incarnation, Slot>,
}

#[derive(Default)]
pub struct ScribeState {
    inbox: Mutex<Inbox>,
    filled: Notify,
    saved: watch::Sender<Receipt>,
    pub(super) witnessed: Mutex<Witnessed>,
}

impl Storage {
    /// The keys in each scribe's shared logs that may go once the scribe is settled and no unsettled node
    /// has it [in use](Self::scribes_in_use).
    ///
    /// A log's seals are not among them until its scribe has given it up. A scribe and an owner may both be
    /// settled and only paused, and without the seal one would go on confirming for the other.
    pub async fn list_shared(bucket: &Bucket) -> Result<BTreeMap<Incarnation, Vec<String>>, BucketError> {
        let (files, mut scribes) = (bucket.list(SHARED_PREFIX).await?, BTreeMap::<_, Vec<_>>::new());
        let released = BTreeSet::from_iter(files.iter().filter_map(|file| file.key.strip_suffix(RELEASED)));
        let is_given_up = |key: &str| {
            key.ends_with(RELEASED) || key.rsplit_once('/').is_some_and(|(log, _)| released.contains(log))
        };
        for file in files.iter().filter(|file| file.size != SEAL_BYTES || is_given_up(&file.key)) {
            if let Some(scribe) = SharedLogId::scribe_of(&file.key) {
                scribes.entry(scribe).or_default().push(file.key.clone());
            }
        }
        Ok(scribes)
    }

    pub fn is_for_scribe(message: &[u8]) -> bool {
        message.starts_with(&Delivery::MAGIC)
    }

    /// Answers an owner once its batch is in the bucket. `None` is a refusal.
    pub async fn act_as_scribe(&self, message: Bytes) -> Option<Bytes> {
        let (node, scribe) = (&self.node, &self.node.scribe);
        let Delivery { log, owner, logged, needed_slots, batch } = Delivery::decode(message).ok()?;
        // Only then does its later absence from the map mean that it is settled.
        if log.scribe != node.incarnation || !node.scribes.advice()?.nodes.contains(&owner) {
            return None;
        }
        {
            let mut witnessed = scribe.witnessed.lock();
            let known = witnessed.own_logs.entry(owner).or_default();
            *known = needed_slots.max(*known);
        }
        let timer =
            batch.as_ref().map(|batch| Timer::for_peer(saves::leg_of(owner, batch.number), Phase::Put));
        let (present, slot) = {
            let inbox = &mut *scribe.inbox.lock();
            let known = inbox.logged.entry(owner).or_default();
            *known = logged.max(*known);
            match batch.filter(|batch| log.number == inbox.number && batch.number >= *known) {
                Some(_) if inbox.bytes > QUEUE_BYTES => return None,
                Some(Parcel { number, frame, is_second }) => {
                    inbox.is_second = is_second;
                    inbox.bytes += frame.len();
                    inbox.batches.push(SharedBatch { owner, number, frame });
                    (inbox.number, if flaw("early-receipt") { Slot(0) } else { inbox.next_slot })
                }
                None => (inbox.number, Slot(0)),
            }
        };
        scribe.filled.notify_one();
        let mut saved = scribe.saved.subscribe();
        let is_answer = |now: &Receipt| (now.number, now.saved) > (present, slot);
        let receipt = async { saved.wait_for(is_answer).await.map(|now| *now) };
        Some(Timer::time(timer, node.unless_deposed(receipt)).await.ok()?.ok()?.encode(0))
    }
}

/// For each owner, one past its highest batch, and the slots and numbers of those that are still needed.
#[derive(Default)]
struct Ledger(BTreeMap<Incarnation, (Slot, VecDeque<(Slot, Slot)>)>);

impl Ledger {
    fn note(&mut self, slot: Slot, batches: &[SharedBatch]) {
        for batch in batches {
            let (next_batch, needed) = self.0.entry(batch.owner).or_default();
            *next_batch = batch.number.next().max(*next_batch);
            needed.push_back((slot, batch.number));
        }
    }

    fn accounts(&mut self, node: &StorageNode) -> Vec<Account> {
        let advice = node.scribes.advice().expect("a scribe has had advice");
        node.scribe.witnessed.lock().own_logs.retain(|owner, _| advice.nodes.contains(owner));
        let logged = &mut node.scribe.inbox.lock().logged;
        logged.retain(|owner, _| advice.nodes.contains(owner));
        self.0.retain(|owner, _| advice.nodes.contains(owner));
        Vec::from_iter(self.0.iter_mut().map(|(owner, (next_batch, needed))| {
            let logged = logged.get(owner).copied().unwrap_or_default();
            while needed.pop_front_if(|(_, batch)| *batch < logged).is_some() {}
            let slots = needed.front().zip(needed.back()).map(|(first, last)| (first.0, last.0));
            Account { owner: *owner, logged, next_batch: *next_batch, slots }
        }))
    }
}

pub async fn serve(node: Arc<StorageNode>) {
    // Slot 0 stays for good, so it takes no batches.
    node.scribe.inbox.lock().next_slot = Slot(1);
    node.scribe.filled.notified().await;
    for number in 0.. {
        let id = SharedLogId { scribe: node.incarnation, number };
        let writer = Log::new(node.env.clone(), node.bucket.clone(), &id.folder())
            .writer(WINDOW)
            .tolerating(HIDDEN_DELAY);
        let (mut ledger, needed_from) = (Ledger::default(), Mutex::default());
        tokio::select! {
            biased;
            _ = give_receipts(&node.scribe, &writer, number) => {}
            _ = fill(&node, &writer, &mut ledger, &needed_from) => {}
            _ = trim(&node, &writer, &needed_from) => {}
        }
        tracing::info!(log = id.folder(), "a shared log was sealed; starting the next");
        let inbox = &mut *node.scribe.inbox.lock();
        let logged = mem::take(&mut inbox.logged);
        *inbox = Inbox { number: number + 1, next_slot: Slot(1), logged, ..Inbox::default() };
        node.spawn(retire(node.clone(), id, ledger));
    }
}

async fn give_receipts(scribe: &ScribeState, writer: &LogWriter, number: u64) -> Result<(), Deposed> {
    let mut saved = Slot(0);
    loop {
        writer.saved(saved).await?;
        saved = writer.progress().borrow().saved_through;
        scribe.witnessed.lock().shared_logs.insert(number, saved);
        scribe.saved.send_replace(Receipt { number, saved });
    }
}

/// `needed_from` is given each slot that is sent, with the first slot that its accounts lead to.
async fn fill(
    node: &StorageNode,
    writer: &LogWriter,
    ledger: &mut Ledger,
    needed_from: &Mutex<(Slot, Slot)>,
) -> Result<(), Deposed> {
    let (env, scribe) = (&node.env, &node.scribe);
    writer.append(SharedSlot { accounts: Vec::new(), batches: Vec::new() }.to_frame());
    let (mut last_accounts, mut had_batches, mut last_put) = (Vec::new(), false, env.now());
    let mut period_ends = last_put;
    let mut budget = Budget::for_scribe(&node.options);
    loop {
        let is_second = scribe.inbox.lock().is_second;
        let due = budget.next_shared_put(env.now(), env.wall_ms(), is_second).max(last_put + writer.gap());
        let due = due.max(period_ends);
        if due > env.now() {
            env.sleep_until(due).await;
        }
        writer.unhindered().await?;
        if scribe.inbox.lock().batches.is_empty() {
            let tidy_in = last_put + TIDY_AFTER - env.now();
            if !tidy_in.is_zero() || (!had_batches && ledger.accounts(node) == last_accounts) {
                let pause = if tidy_in.is_zero() { TIDY_AFTER } else { tidy_in };
                drop(env.timeout(pause, scribe.filled.notified()).await);
                continue;
            }
        }
        let (slot, batches, bytes) = {
            let inbox = &mut *scribe.inbox.lock();
            let next = inbox.next_slot.next();
            (
                mem::replace(&mut inbox.next_slot, next),
                mem::take(&mut inbox.batches),
                mem::take(&mut inbox.bytes),
            )
        };
        budget.spend_on_put(env.now());
        if leasehold_model::knob!("TICK", 0) == 1 {
            let phase = (env.wall_ms() + u64::from(is_second) * 5) % 10;
            period_ends = env.now() + std::time::Duration::from_millis(10 - phase);
        }
        ledger.note(slot, &batches);
        metrics::counter!("leasehold_storage_shared_slots_total").increment(1);
        metrics::counter!("leasehold_storage_shared_batches_total").increment(batches.len() as u64);
        (last_accounts, had_batches, last_put) = (ledger.accounts(node), !batches.is_empty(), env.now());
        let content = SharedSlot { accounts: last_accounts.clone(), batches };
        let encode = move || content.to_frame();
        let frame = if bytes > INLINE_BYTES { env.offload(encode).await } else { encode() };
        assert_eq!(writer.append(frame), slot, "a shared log has one writer");
        let firsts = last_accounts.iter().filter_map(|account| Some(account.slots?.0));
        *needed_from.lock() = (slot, firsts.fold(slot, Slot::min));
    }
}

/// A sealer goes by the last saved accounts, so a trim may not run ahead of those.
async fn trim(
    node: &StorageNode,
    writer: &LogWriter,
    needed_from: &Mutex<(Slot, Slot)>,
) -> Result<(), Deposed> {
    let (mut trimmed_at, mut began) = (Slot(0), node.env.now());
    loop {
        node.env.sleep_until(began + TRIM_EVERY).await;
        began = node.env.now();
        let (slot, below) = *needed_from.lock();
        if slot > trimmed_at {
            writer.saved(slot).await?;
            match writer.trim_gradually(below).await {
                Ok(()) => trimmed_at = slot,
                Err(cause) => tracing::debug!(%cause, "could not trim a shared log yet"),
            }
        }
    }
}

/// Empties a sealed log once no owner needs it. If the scribe dies first, the sweep does.
async fn retire(node: Arc<StorageNode>, id: SharedLogId, mut ledger: Ledger) {
    while ledger.accounts(&node).iter().any(|account| account.slots.is_some()) && !flaw("early-retirement") {
        node.env.sleep(TIDY_AFTER).await;
    }
    // A roster may still name the log, so a mark says why it is empty.
    let logged = ledger.accounts(&node).into_iter().map(|account| (account.owner, account.logged));
    let mark = Released(logged.collect()).to_frame();
    let release = || async {
        node.bucket.put(&id.released_key(), mark.clone()).await?;
        Log::new(node.env.clone(), node.bucket.clone(), &id.folder()).keep_only_seals().await
    };
    drop(persist(&node.env, release).await);
    node.scribe.witnessed.lock().shared_logs.remove(&id.number);
}
