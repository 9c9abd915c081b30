//! Sends one slot until it has a verdict.
//!
//! A timeout, 409 or 412 is not an answer: the put may have landed. So a slot is never given up or
//! given other bytes. It is sent again, or read back, until it is known to be ours or someone
//! else's. An outage therefore leaves no gap.

use std::{
    pin::pin,
    sync::{Arc, Weak},
    time::Duration,
};

use bytes::Bytes;
use futures::{
    FutureExt, StreamExt,
    future::BoxFuture,
    stream::{self, FuturesUnordered},
};
use leasehold_bucket::{
    BYTES_PER_SECOND, Backoff, BucketError, LandedSlot, after_refusal, on_answer, with_proof,
};
use leasehold_model::{Slot, Tick, flaw};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::{HEDGE_AFTER, LONGEST_LULL, Shared, lookout, prefix::Verdict, sight::Neighbour};
use crate::Log;

/// How many times [`HEDGE_AFTER`] each further attempt waits. A node is dismissed once its log has stalled
/// for 2 s, and a few lost answers must not be enough for that.
const HEDGE_WAITS: &[f64] = &[1.0, 1.0, 1.0, 4.0, 8.0];
/// A store that has just been quick can bear two more attempts in that time.
const QUICK_HEDGE_WAITS: &[f64] = &[1.0, 1.0, 1.0, 0.3, 0.3, 4.0, 8.0];

/// What has become of one slot's puts.
#[derive(Default)]
struct Puts {
    unrefused: u32,
    is_accepted: bool,
    /// The slot was found before any put was accepted. A proxy may have landed the refused one by repeating it, and
    /// the other may then land in any store.
    may_be_astray: bool,
}

impl Puts {
    fn reach_one_store(&self) -> bool {
        self.unrefused == 1 && !self.may_be_astray
    }
}

/// Finds out whose the slot is, however long that takes.
pub(super) async fn resolve(log: Log, writer: Weak<Shared>, slot: Slot, bytes: Bytes) -> Option<()> {
    let (env, key, first_sent) = (&log.env, log.key(slot), log.env.now());
    let transfer = Duration::from_secs_f64(bytes.len() as f64 / BYTES_PER_SECOND);
    let patience = HEDGE_AFTER + transfer;
    let movement = leasehold_bucket::Progress::new(env);
    writer.upgrade()?.state.lock().prefix.undecided(slot)?.movement = Some(movement.clone());
    let puts = watch::Sender::new(Puts::default());
    let send = || {
        puts.send_modify(|puts| puts.unrefused += 1);
        let is_alone = writer.upgrade().is_some_and(|shared| shared.note_put(slot));
        let (log, key, bytes, writer, puts) = (&log, &key, &bytes, &writer, &puts);
        movement.watch(async move {
            let (began, own) = (env.now(), leasehold_bucket::Progress::new(env));
            let (told, answered_at) = (writer.clone(), Arc::new(Mutex::new(None)));
            let noted = answered_at.clone();
            let tell = move || *noted.lock() = told.upgrade().and_then(|shared| shared.note_answer(slot));
            let proof = lookout::prove(writer.clone(), slot, began).map(|is_seen| is_seen == Some(true));
            let attempt = attempt(log, key, bytes, proof.boxed(), puts);
            let ahead = lookout::list_ahead(writer, slot).then(|_| std::future::pending());
            let answer = tokio::select! {
                biased;
                answer = own.watch(on_answer(tell, attempt)) => answer,
                never = ahead => never,
            };
            if let Some(shared) = writer.upgrade() {
                let mut state = shared.state.lock();
                if let Some(sent) = state.prefix.undecided(slot) {
                    (sent.has_landed, sent.landed_at) =
                        (answer.is_ok(), answered_at.lock().unwrap_or(env.now()));
                }
                if answer.is_ok() {
                    state.pace.answered((env.now() - began).saturating_sub(transfer), is_alone);
                } else if own.moved_at() != Tick::default() {
                    state.prefix.undecided(slot).into_iter().for_each(|sent| sent.movement = None);
                }
            }
            answer
        })
    };
    let mut attempts = FuturesUnordered::from_iter([send()]);
    // On a very slow store, an attempt that has been given up may yet be the first to end.
    let mut given_up = FuturesUnordered::new();
    let late_after = writer.upgrade()?.state.lock().pace.late_after();
    let waits = if writer.upgrade()?.state.lock().pace.is_quick() { QUICK_HEDGE_WAITS } else { HEDGE_WAITS };
    let early =
        late_after.into_iter().flat_map(|late| [(late + transfer, false), (2 * late + transfer, true)]);
    let mut early = early.filter(|(after, _)| *after < patience).peekable();
    let (mut overdue_at, mut resends) = (first_sent + patience, 0);
    let (mut backoff, mut reported) = (Backoff::default(), false);
    let verdict = loop {
        let due = early.peek().map_or(overdue_at, |(after, _)| first_sent + *after);
        let answer = {
            let late = given_up.by_ref().filter(|answer: &Result<_, _>| std::future::ready(answer.is_ok()));
            env.timeout(due - env.now(), stream::select(&mut attempts, late).select_next_some()).await
        };
        let answer = match answer {
            Ok(Ok(Verdict::Ours)) => {
                let was_sent_once = puts.borrow().reach_one_store();
                let (landmark, content) = (log.landmark(slot, &bytes), bytes.clone());
                let landed = LandedSlot { landmark, content, first_sent, was_sent_once };
                let mut confirmed = pin!(log.bucket.confirm(landed));
                Ok(match confirmed.as_mut().now_or_never() {
                    Some(confirmed) => confirmed,
                    None => {
                        // The store has the slot, so the wait must not pass for a failing log.
                        writer.upgrade()?.note_failing(slot, false);
                        confirmed.await
                    }
                }
                .map(|()| Verdict::Ours))
            }
            answer => answer,
        };
        let shared = writer.upgrade()?;
        match answer {
            Ok(Ok(verdict)) => {
                shared.decide(slot, verdict);
                break verdict;
            }
            // The store may turn a copy away because the first is still being written.
            Ok(Err(_)) if resends == 0 && !attempts.is_empty() => continue,
            Ok(Err(cause)) => {
                shared.state.lock().pace.refused(first_sent, env.now());
                shared.note_failing(slot, true);
                drop(shared);
                if !std::mem::replace(&mut reported, true) {
                    tracing::warn!(key, %cause, "a log put failed; sending it again");
                }
                backoff.wait(env).await;
            }
            Err(_) => {
                if let Some(until) = shared.excuse(slot, patience) {
                    if shared.state.lock().is_abandoned {
                        return None;
                    }
                    early.by_ref().for_each(drop);
                    overdue_at = until.min(env.now() + patience);
                    continue;
                }
                if let Some((_, is_very_late)) = early.next() {
                    if attempts.len() == 1 && shared.state.lock().pace.allows_copy(is_very_late) {
                        metrics::counter!("leasehold_log_early_copies_total").increment(1);
                        attempts.push(send());
                    }
                    continue;
                }
                // The look and the reading back take twice as long as a put.
                let checked_by =
                    shared.state.lock().prefix.get(slot).and_then(|sent| sent.checked_by(patience));
                if let Some(until) = checked_by.filter(|until| *until > env.now()) {
                    shared.note_failing(slot, false);
                    overdue_at = until;
                    continue;
                }
                shared.note_failing(slot, true);
                // Attempts on dead connections must not keep a fresh one from being made.
                if attempts.len() >= waits.len() {
                    given_up = std::mem::take(&mut attempts);
                }
            }
        }
        early.by_ref().for_each(drop);
        resends += 1;
        attempts.push(send());
        overdue_at = env.now() + patience.mul_f64(waits[attempts.len().min(waits.len()) - 1]);
    };
    // On a slow store every put gets a copy, and there would be no landmark.
    let once_refused = async {
        if verdict == Verdict::Ours && puts.subscribe().wait_for(Puts::reach_one_store).await.is_ok() {
            let saved = Neighbour::new((slot, bytes.len() as u64), first_sent, env.now());
            writer.upgrade()?.state.lock().sight.note_sent_once(saved);
        }
        Some(())
    };
    // To cancel a request closes its connection, and would hide how slow the store can be.
    let rest = futures::future::join(stream::select(attempts, given_up).count(), once_refused);
    env.timeout(patience + (env.now() - first_sent).min(LONGEST_LULL), rest).await.ok().map(drop)
}

async fn attempt(
    log: &Log,
    key: &str,
    bytes: &Bytes,
    proof: BoxFuture<'static, bool>,
    puts: &watch::Sender<Puts>,
) -> Result<Verdict, BucketError> {
    if flaw("plain-puts") {
        return log.bucket.put(key, bytes.clone()).await.map(|()| Verdict::Ours);
    }
    match with_proof(proof, log.bucket.create(key, bytes.clone())).await {
        Ok(()) => {
            puts.send_modify(|puts| puts.is_accepted = true);
            Ok(Verdict::Ours)
        }
        Err(BucketError::Exists) if flaw("412-as-success") => Ok(Verdict::Ours),
        Err(BucketError::Exists) => {
            puts.send_modify(|puts| puts.unrefused -= 1);
            let stored = after_refusal(log.bucket.get(key)).await?;
            puts.send_modify(|puts| puts.may_be_astray |= !puts.is_accepted);
            Ok(if stored == bytes { Verdict::Ours } else { Verdict::Taken })
        }
        Err(error) => Err(error),
    }
}
