//! Takes parties' deeds and asks to their shards' owners.
//!
//! An heir has one round on its way at a time, for all of its parties, so rounds grow by themselves under load. It also has
//! one watch. Rounds are paced, or each output of a process whose shards went to 50 heirs would cost its node 50 messages.
//! Nothing is tried again at once after a failure: every party reports at each heartbeat anyway.

use std::{collections::BTreeMap, mem, sync::Arc};

use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, OptionFuture},
    stream::FuturesUnordered,
};
use leasehold_model::{Address, Epoch, Incarnation, Slot, Tick, flaw};

use super::{
    Directions, Heir,
    message::{Answer, Errand, Verdict},
    party::{Extent, Load, Party},
};
use crate::{
    format::Framed,
    node::{StorageNode, ship::INLINE_BYTES},
    times::{PARTY_HEARTBEAT, PARTY_SILENCE, REPORT_COST, ROUND_COST, ROUNDS_AHEAD},
};

/// What is to pass once the heir has saved a batch.
struct Receipt {
    party: Arc<Party>,
    covered: Extent,
    batch: Slot,
}

#[derive(Default)]
struct Lane {
    waiting: Vec<(Arc<Party>, Epoch)>,
    is_busy: bool,
}

impl Lane {
    fn is_ready(&self) -> bool {
        !self.is_busy && !self.waiting.is_empty()
    }
}

struct Way {
    address: Address,
    /// By whether the heir has taken these parties before. A round for new ones waits there for their shards' adoption.
    lanes: [Lane; 2],
    receipts: Vec<Receipt>,
    is_watching: bool,
}

enum Done {
    Round { is_known: bool, at: Tick, sent: Vec<(Arc<Party>, Epoch, Extent)> },
    Watch(Vec<Receipt>),
}

struct Carrier {
    node: Arc<StorageNode>,
    directions: Option<Directions>,
    ways: BTreeMap<Incarnation, Way>,
    /// When the rounds so far are paid for.
    paid_at: Tick,
    running: FuturesUnordered<BoxFuture<'static, (Incarnation, Done, Option<Answer>)>>,
}

pub async fn carry(node: Arc<StorageNode>) {
    let (stragglers, env) = (&node.stragglers, &node.env);
    let mut maps = stragglers.directions.subscribe();
    let (directions, ways, paid_at, running) = Default::default();
    let mut carrier = Carrier { node: node.clone(), directions, ways, paid_at, running };
    let mut heartbeat = env.sleep(PARTY_HEARTBEAT);
    loop {
        let has_parties = !stragglers.parties.lock().is_empty();
        let is_held_back = carrier.ways.values().flat_map(|way| &way.lanes).any(Lane::is_ready);
        let turn = is_held_back.then(|| env.sleep_until(carrier.next_turn()));
        let (mut is_heartbeat, mut has_new_map) = (!has_parties, false);
        tokio::select! {
            biased;
            () = &mut heartbeat, if has_parties => is_heartbeat = true,
            _ = maps.changed(), if has_parties => has_new_map = true,
            Some((heir, done, answer)) = carrier.running.next() => carrier.finish(heir, done, answer),
            () = stragglers.filled.notified() => {}
            Some(()) = OptionFuture::from(turn) => {}
        }
        let mut due = mem::take(&mut *stragglers.due.lock());
        if is_heartbeat || has_new_map {
            carrier.directions.clone_from(&maps.borrow_and_update());
            carrier.ways.values_mut().flat_map(|way| &mut way.lanes).for_each(|lane| lane.waiting.clear());
            due = stragglers.parties.lock().values().cloned().collect();
        }
        if is_heartbeat {
            heartbeat = env.sleep(PARTY_HEARTBEAT);
            due.retain(|party| {
                party.endures(&node, carrier.heir_of(party).map(|heir| heir.epoch), env.now())
            });
        } else if has_new_map {
            due.retain(|party| party.is_due_under(carrier.heir_of(party).map(|heir| heir.epoch)));
        }
        due.into_iter().for_each(|party| _ = carrier.route(party));
        carrier.send();
    }
}

impl Carrier {
    fn heir_of(&self, party: &Party) -> Option<Heir> {
        self.directions.as_ref()?.owners.of(party.id.shard)
    }

    /// A party with no owner to go to stays due, and is routed with the next map.
    fn route(&mut self, party: Arc<Party>) -> Option<()> {
        let Heir { node, address, epoch } = self.heir_of(&party)?;
        let is_known = party.is_known_at(epoch)?;
        let (lanes, receipts) = Default::default();
        let way = self.ways.entry(node).or_insert(Way { address, lanes, receipts, is_watching: false });
        way.lanes[usize::from(is_known)].waiting.push((party, epoch));
        Some(())
    }

    fn next_turn(&self) -> Tick {
        Tick(self.paid_at.0.saturating_sub(ROUNDS_AHEAD))
    }

    fn send(&mut self) {
        let now = self.node.env.now();
        let has_turn = self.next_turn() <= now;
        let Self { node, ways, paid_at, running, directions: Some(directions) } = self else { return };
        for (&to, Way { address, lanes, receipts, is_watching }) in ways.iter_mut() {
            let start = |errand, bytes, follows, done| {
                let sending = send(node.clone(), directions.clone(), address.clone(), errand, bytes, follows);
                running.push(sending.map(move |answer| (to, done, answer)).boxed());
            };
            let is_ready = |(lane, _): &(&mut Lane, bool)| has_turn && lane.is_ready();
            for (lane, is_known) in lanes.iter_mut().zip([false, true]).filter(is_ready) {
                let (mut reports, mut sent, mut load) = (Vec::new(), Vec::new(), Load::default());
                for (party, epoch) in lane.waiting.drain(..) {
                    let (report, extent) = party.report(epoch, &mut load);
                    reports.push(report);
                    sent.push((party, epoch, extent));
                }
                lane.is_busy = true;
                *paid_at = now.max(*paid_at) + ROUND_COST + REPORT_COST * load.with_news;
                let round = Errand::Round { to, from: node.incarnation, reports };
                start(round, load.bytes, load.follows, Done::Round { is_known, at: now, sent });
            }
            if let Some(batch) = receipts.iter().map(|receipt| receipt.batch).min().filter(|_| !*is_watching)
            {
                *is_watching = true;
                start(Errand::Watch { to, batch }, 0, None, Done::Watch(mem::take(receipts)));
            }
        }
        ways.retain(|_, way| way.is_watching || way.lanes.iter().any(|lane| lane.is_busy || lane.is_ready()));
    }

    fn finish(&mut self, heir: Incarnation, done: Done, answer: Option<Answer>) {
        let (node, way) = (&self.node, self.ways.get_mut(&heir).expect("a way is kept while it is in use"));
        match done {
            Done::Round { is_known, at, sent } => {
                way.lanes[usize::from(is_known)].is_busy = false;
                let Some(Answer::Verdicts { verdicts }) = answer else {
                    return sent.iter().for_each(|(party, epoch, _)| party.unanswered(*epoch, at));
                };
                for ((party, epoch, extent), verdict) in sent.into_iter().zip(verdicts) {
                    match verdict {
                        Verdict::Taken { count, batch, wanted } => {
                            let Some(covered) = party.taken(node, epoch, (count, extent), &wanted) else {
                                continue;
                            };
                            match batch.filter(|_| !flaw("passes-on-receipt")) {
                                Some(batch) => way.receipts.push(Receipt { party, covered, batch }),
                                None => party.pass(node, covered),
                            }
                        }
                        Verdict::NotYet {} => party.not_yet(node),
                        Verdict::Moved {} => party.moved(epoch),
                        Verdict::Dropped {} => party.lose(node, "its shard's owner has dropped it"),
                    }
                }
            }
            Done::Watch(mut receipts) => {
                way.is_watching = false;
                let Some(Answer::Passed { through }) = answer else { return };
                for Receipt { party, covered, .. } in
                    receipts.extract_if(.., |receipt| receipt.batch < through)
                {
                    party.pass(node, covered);
                }
                way.receipts.extend(receipts);
            }
        }
    }
}

pub(in crate::node) async fn send(
    node: Arc<StorageNode>,
    Directions { transport, .. }: Directions,
    address: Address,
    errand: Errand,
    bytes: u64,
    follows: Option<Slot>,
) -> Option<Answer> {
    let exchange = async {
        if !node.standing.borrow().saved(follows) {
            node.clone().pass(Ok(follows)).await.ok()?;
        }
        if errand.to() == node.incarnation {
            return node.answer_errand(errand).await;
        }
        let encode = move || errand.to_frame();
        let frame = if bytes > INLINE_BYTES { node.env.offload(encode).await } else { encode() };
        Answer::from_frame(&transport.call(&address, frame).await.ok()?).ok()
    };
    node.env.timeout(PARTY_SILENCE / 2, exchange).await.ok()?
}
