//! Answers nodes. Each answer waits for a slot that was first sent after its request arrived, so a
//! whole fleet's renewals share a few puts a second, and a sealed leader can grant nothing.

use futures::FutureExt;
use leasehold_control::{
    state::StateVersion,
    timing::LONG_POLL,
    watch::until,
    wire::{Renewal, Reply, Request},
};
use leasehold_model::{Address, Format, Tick, Transport, flaw};

use super::leadership::Leadership;
use crate::leader::Leader;

/// While the log is this far behind, transactions are turned away.
const MAX_UNLOGGED: usize = 4096;

impl Leadership {
    pub async fn answer(&self, request: Request, transport: &dyn Transport) -> Reply {
        match request {
            Request::Renew(Renewal { applied, .. }) | Request::Follow { have: Some(applied), .. }
                if self.is_behind(applied) =>
            {
                Reply::NotLeader
            }
            Request::Renew(renewal) => {
                self.core.lock().lengths.hear(&renewal);
                let (mut reply, slot) = self.decide(|leader, now| leader.renew(now, renewal));
                if let Reply::Granted(grant) = &mut reply {
                    grant.anchors = self.anchors(&self.core.lock());
                }
                if flaw("early-grant") || self.saved(slot).await.is_ok() { reply } else { Reply::Interrupted }
            }
            // A node keeps its trust in the buckets by the first answer, and a standby regains it by the anchors.
            Request::Hello if self.buckets.is_in_touch() => Reply::Done,
            Request::Hello => Reply::NotYet,
            Request::LastChange(node) => self.last_change(transport, node).await,
            Request::Standby(standby, reads) => match self.hear_standby(standby, reads) {
                Reply::Done if self.buckets.is_in_touch() => Reply::Anchors(self.anchors(&self.core.lock())),
                reply => reply,
            },
            Request::StandsBy(standby) => self.hear_standby(standby, Format::unsaid()),
            Request::DeclareDead(coordinator) => {
                tracing::warn!(%coordinator, "the operator has declared an earlier coordinator dead");
                self.promptly(|leader, _| {
                    leader.note_coordinator(&coordinator);
                    Reply::Done
                })
                .await
            }
            Request::IsLatest(_) => Reply::NotLeader,
            // This address was a node's once.
            Request::Leads(_)
            | Request::Settle(_)
            | Request::Prepare(_)
            | Request::Probe
            | Request::Survey => Reply::NotLeader,
            Request::Join(term, node) => self.promptly(|leader, now| leader.join(now, term, node)).await,
            // The herald has only to be heard.
            Request::Died(node, last_renewal) => {
                self.decide(|leader, now| leader.died(now, node, last_renewal));
                Reply::Done
            }
            Request::Released(node, handover) => {
                self.promptly(|leader, now| {
                    leader.released(now, node, &handover);
                    Reply::Done
                })
                .await
            }
            Request::Commit(id, transaction) => {
                self.promptly(|leader, now| {
                    if leader.unlogged() >= MAX_UNLOGGED {
                        return Reply::NotLeader;
                    }
                    let (version, outcome) = leader.commit(now, id, transaction);
                    Reply::Committed(version, outcome)
                })
                .await
            }
            Request::ChooseGroup(home) => {
                self.promptly(|leader, now| Reply::Group(leader.choose_group(now, home))).await
            }
            Request::Rehome(group, to) => {
                self.promptly(|leader, _| Reply::Group(leader.rehome(group, to).map(|()| group))).await
            }
            Request::Open(group) => {
                self.promptly(|leader, now| {
                    leader.open(now, group);
                    Reply::Done
                })
                .await
            }
            Request::Follow { node, have } => {
                if let Some((node, have)) = node.zip(have) {
                    self.core.lock().leader.applied(node, have);
                }
                let news = until(&self.feed, |feed| feed.has_news(have));
                let news = news.map(|()| self.anchors(&self.core.lock()));
                self.long_poll(news.map(|anchors| self.feed.borrow().since(have, anchors))).await
            }
            Request::Everywhere(version) => self.long_poll(self.applied_by_all(version)).await,
            Request::Upload(bytes) => self.long_poll(self.upload_turn(bytes)).await,
            // Operators want this most when the log is stuck, so it doesn't wait.
            Request::Status => Reply::Status(
                self.decide(|leader, now| leader.status(now, self.claim.address.clone())).0.into(),
            ),
            Request::Ping => self.promptly(|_, _| Reply::Done).await,
        }
    }

    fn hear_standby(&self, standby: Address, reads: Format) -> Reply {
        let (mut core, now) = (self.core.lock(), self.env.now());
        core.leader.note_coordinator(&standby);
        core.standbys.hear(now, standby.clone());
        core.leader.hear_standby(now, standby, reads)
    }

    /// Decides, and answers after a slot that is sent without waiting for the next heartbeat.
    async fn promptly(&self, decision: impl FnOnce(&mut Leader, Tick) -> Reply) -> Reply {
        let (reply, slot) = self.decide(decision);
        self.wanted.notify_one();
        self.saved(slot).await.map_or(Reply::Interrupted, |()| reply)
    }

    async fn applied_by_all(&self, version: StateVersion) -> Reply {
        self.note_applied();
        self.core.lock().leader.warn_of_rivals();
        self.void_vouchers_before(version).await;
        until(&self.everywhere, |applied| *applied >= version).await;
        // To a deposed leader, every node looks as if its lease had run out.
        self.promptly(|leader, _| match leader.groups_behind(version) {
            groups if groups.is_empty() || flaw("deploy-skips-silent") => Reply::Done,
            groups => Reply::DoneExcept(groups),
        })
        .await
    }

    async fn long_poll(&self, reply: impl Future<Output = Reply>) -> Reply {
        tokio::select! {
            biased;
            reply = reply => reply,
            () = until(&self.is_over, |over| *over) => Reply::NotLeader,
            () = self.env.sleep(LONG_POLL) => Reply::NotYet,
        }
    }
}
