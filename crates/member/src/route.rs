//! The one routing loop. The map is a hint and the owner decides.
//!
//! A call is held while its shard has no owner, and sent again only when it is known not to have
//! run. "Not here" comes back to the node that the call entered at, so calls never form chains. So does an
//! owner's word that the object is a straggler on another node.

use std::{convert::Infallible, pin::pin, sync::Arc, task::Poll, time::Duration};

use futures::{FutureExt, future::OptionFuture};
use leasehold_bucket::Backoff;
use leasehold_control::{Standing, watch::until, wire::Request};
use leasehold_model::{Address, Epoch, Incarnation, ShardId};
use leasehold_storage::Storage;

use super::{Member, View};

/// The longest that a call is held for want of an owner.
const HOLD: Duration = Duration::from_secs(10);
/// How long an owner waits for its map to catch up with a caller's.
const CATCH_UP: Duration = Duration::from_secs(1);
/// After a planned move, how long the old owner's last answers get to arrive.
const LAST_ANSWERS: Duration = Duration::from_secs(2);
const FIRST_RETRY: Duration = Duration::from_millis(25);
const SLOWEST_RETRY: Duration = Duration::from_millis(400);

#[derive(Clone)]
pub enum Owner {
    Local(Storage),
    /// Send the epoch with the call, for [`Member::hosting`].
    Remote {
        address: Address,
        epoch: Epoch,
    },
}

/// The node that an attempt goes to.
#[derive(Clone, Copy)]
pub struct Venue {
    shard: ShardId,
    epoch: Epoch,
    node: Incarnation,
    /// Otherwise it has the object as a straggler.
    is_owner: bool,
}

/// How long a node may take over an attempt once the shard has left it.
#[derive(Clone, Copy)]
pub enum Patience {
    LastAnswers,
    /// For an object that may stay behind. The attempt has to notice a broken connection by itself, or have a time limit.
    WhileItLives,
}

/// Why one attempt at a call gave no answer.
#[derive(Debug)]
pub enum Miss<E> {
    /// The node refused the call without running it. `epoch` is the newest that it knows of, or
    /// the default if it didn't say.
    NotHere { epoch: Epoch },
    /// The owner refused it, since the object still runs on this earlier one.
    At(Incarnation),
    /// The call never left this node.
    NotSent,
    /// Anything else. The call is not sent again.
    Failed(E),
}

/// This node doesn't own the shard, whose epoch is at least this.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
#[error("the shard is not on this node")]
pub struct NotHere {
    pub epoch: Epoch,
}

impl<E> From<NotHere> for Miss<E> {
    fn from(NotHere { epoch }: NotHere) -> Self {
        Self::NotHere { epoch }
    }
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum RouteError<E> {
    /// The call didn't run.
    #[error("the object has no reachable owner at the moment")]
    Unavailable,
    /// The call may have run.
    #[error("the object's owner was lost during the call")]
    Cut,
    #[error(transparent)]
    Failed(E),
}

impl View {
    fn epoch(&self, shard: ShardId) -> Epoch {
        self.map.holdings.get(shard).epoch
    }

    fn owner(&self, shard: ShardId, own_address: &Address) -> Option<(Owner, Epoch)> {
        let holding = self.map.holdings.get(shard);
        Some((self.way_to(holding.owner?, holding.epoch, own_address)?, holding.epoch))
    }

    fn way_to(&self, node: Incarnation, epoch: Epoch, own_address: &Address) -> Option<Owner> {
        let address = &self.map.nodes.get(&node).filter(|_| self.map.is_live(node))?.address;
        match &self.local {
            Some((local, storage)) if *local == node => Some(Owner::Local(storage.clone())),
            // An earlier incarnation, which the leader has yet to expire.
            _ if address == own_address => None,
            _ => Some(Owner::Remote { address: address.clone(), epoch }),
        }
    }

    fn is_sound(&self, node: Incarnation) -> bool {
        matches!(self.map.standing(node), Some(Standing::Serving | Standing::Draining))
    }

    /// Whether a call that has not been sent there should go elsewhere.
    fn is_over(&self, venue: Venue) -> bool {
        if venue.is_owner { self.has_ended(venue.shard, venue.epoch) } else { !self.is_sound(venue.node) }
    }

    /// Whether the shard's owner at `epoch` has lost it, or has been expired.
    fn has_ended(&self, shard: ShardId, epoch: Epoch) -> bool {
        let holding = self.map.holdings.get(shard);
        let is_owned = holding.owner.is_some_and(|node| self.map.is_live(node));
        holding.epoch > epoch || (holding.epoch == epoch && !is_owned)
    }
}

impl Member {
    /// Who owns a shard, as far as this node knows. `None` in the middle of a failover.
    pub fn owner(&self, shard: ShardId) -> Option<Owner> {
        Some(self.shared.view.borrow().owner(shard, self.address())?.0)
    }

    /// The shard's newest epoch that this node knows of.
    pub fn epoch(&self, shard: ShardId) -> Epoch {
        self.shared.view.borrow().epoch(shard)
    }

    /// For the receiver of a call: the storage that holds `shard`. The caller believed that this
    /// node owns it at `epoch`, and may have heard so a moment sooner.
    pub async fn hosting(&self, shard: ShardId, epoch: Epoch) -> Result<Storage, NotHere> {
        if self.epoch(shard) < epoch {
            self.view_until(CATCH_UP, |view| view.epoch(shard) >= epoch).await;
        }
        match self.owner(shard) {
            Some(Owner::Local(storage)) => Ok(storage),
            _ => Err(NotHere { epoch: self.epoch(shard) }),
        }
    }

    /// Waits until the shard's owner at `epoch` is no longer its owner.
    pub async fn deposed(&self, shard: ShardId, epoch: Epoch) {
        until(&self.shared.view, |view| view.has_ended(shard, epoch)).await;
    }

    /// Waits until no answer can be expected of a call that an object has taken there. That outlasts a move of its shard.
    pub async fn lost(&self, venue: Venue) {
        let view = &self.shared.view;
        until(view, |view| view.is_over(venue) && !view.is_sound(venue.node)).await;
        let address = view.borrow().map.nodes.get(&venue.node).map(|node| node.address.clone());
        let peer = address.filter(|address| address != self.address());
        // It may have been sidelined for its disk, and not for a cut.
        let silent = OptionFuture::from(peer.as_ref().map(|peer| self.until_silent(peer)));
        if peer.as_ref().is_none_or(|peer| self.is_answering(peer)) {
            tokio::select! {
                biased;
                () = until(view, |view| !view.map.is_live(venue.node)) => {}
                Some(()) = silent => {}
            }
        }
    }

    /// For an attempt of [`Self::with_owner`]: gets through to the shard's owner at `epoch`.
    ///
    /// Dialling a silent owner may outlast its failover, so `reach` is dropped then, and the heir can
    /// have the call. It must have sent nothing while it is pending, or if it gives `None`.
    pub fn dial<T, E>(
        &self,
        shard: ShardId,
        epoch: Epoch,
        reach: impl Future<Output = Option<T>>,
    ) -> impl Future<Output = Result<T, Miss<E>>> {
        self.reach_until(move |view| view.has_ended(shard, epoch), reach)
    }

    /// The same for an attempt of [`Self::with_object`].
    pub fn dial_at<T, E>(
        &self,
        venue: Venue,
        reach: impl Future<Output = Option<T>>,
    ) -> impl Future<Output = Result<T, Miss<E>>> {
        self.reach_until(move |view| view.is_over(venue), reach)
    }

    async fn reach_until<T, E>(
        &self,
        is_over: impl Fn(&Arc<View>) -> bool,
        reach: impl Future<Output = Option<T>>,
    ) -> Result<T, Miss<E>> {
        // A watch wakes its waiters one by one, so `with_owner` may hear of a failover first. It then
        // polls its attempt a last time, and that poll must read the view, not wait to be woken.
        let mut deposed = pin!(until(&self.shared.view, &is_over));
        let deposed = std::future::poll_fn(|context| {
            let has_ended = is_over(&self.shared.view.borrow());
            if has_ended { Poll::Ready(()) } else { deposed.as_mut().poll(context) }
        });
        tokio::select! {
            biased;
            reached = reach => reached.ok_or(Miss::NotSent),
            () = deposed => Err(Miss::NotSent),
        }
    }

    /// Makes a call on a shard's owner, through moves and failovers.
    ///
    /// `attempt` is called again only after a [`Miss`] that says that the call didn't run. An
    /// attempt that is stuck on a deposed owner is dropped, since its socket may never close.
    pub fn with_owner<T, E, F: Future<Output = Result<T, Miss<E>>>>(
        &self,
        shard: ShardId,
        mut attempt: impl FnMut(Owner) -> F,
    ) -> impl Future<Output = Result<T, RouteError<E>>> {
        self.route(HOLD, Patience::LastAnswers, shard, move |owner, _| attempt(owner))
    }

    /// The same for an object that may stay behind a move. An attempt lasts until its venue is [lost](Self::lost).
    pub fn with_object<T, E, F: Future<Output = Result<T, Miss<E>>>>(
        &self,
        shard: ShardId,
        attempt: impl FnMut(Owner, Venue) -> F,
    ) -> impl Future<Output = Result<T, RouteError<E>>> {
        self.route(HOLD, Patience::WhileItLives, shard, attempt)
    }

    /// The same for a call that may wait for an owner for `hold`.
    pub async fn route<T, E, F: Future<Output = Result<T, Miss<E>>>>(
        &self,
        hold: Duration,
        patience: Patience,
        shard: ShardId,
        mut attempt: impl FnMut(Owner, Venue) -> F,
    ) -> Result<T, RouteError<E>> {
        let env = &self.shared.env;
        let mut deadline = None;
        let mut backoff = Backoff::new(FIRST_RETRY, SLOWEST_RETRY);
        let (mut refused_at, mut redirects) = (None, 0u32);
        let (mut straggles_at, mut has_missed_straggler) = (None, false);
        loop {
            let view = self.shared.view.borrow().clone();
            let holding = view.map.holdings.get(shard);
            // An owner that has refused a recalled shard has released it, and will refuse again.
            let is_released = holding.leaving && refused_at == Some(holding.epoch);
            let (epoch, is_owner) = (holding.epoch, straggles_at.is_none());
            let node = straggles_at.take().or(holding.owner.filter(|_| !is_released));
            let way = node.and_then(|node| {
                Some((view.way_to(node, epoch, self.address())?, Venue { shard, epoch, node, is_owner }))
            });
            // Its owner is about to drop a straggler that nobody can reach.
            let way = way.filter(|(way, _)| {
                is_owner || !matches!(way, Owner::Remote { address, .. } if !self.is_answering(address))
            });
            // A group stays open for good, and one that no node may own would pass for an outage.
            let can_open = shard.group().jurisdiction().is_some_and(|jurisdiction| {
                !view.map.homes.contains_key(&shard.group())
                    && view.map.live_nodes().any(|node| node.jurisdictions.contains(&jurisdiction))
            });
            drop(view);
            if can_open {
                let _ = self.shared.link.ask(&Request::Open(shard.group()), CATCH_UP).await;
            }
            if let Some((owner, venue)) = way {
                let peer = match &owner {
                    Owner::Remote { address, .. } => Some(address.clone()),
                    Owner::Local(_) => None,
                };
                let outcome = {
                    let mut attempting = pin!(attempt(owner, venue));
                    tokio::select! {
                        biased;
                        outcome = &mut attempting => Some(outcome),
                        // The view may have changed since the attempt was polled: see `dial`.
                        () = self.stuck(venue, patience) => attempting.now_or_never(),
                        never = self.watch_owner(peer.as_ref()) => match never {},
                    }
                };
                let Some(outcome) = outcome else {
                    metrics::counter!("leasehold_calls_cut_total").increment(1);
                    return Err(RouteError::Cut);
                };
                match outcome {
                    Ok(answer) => return Ok(answer),
                    Err(Miss::Failed(error)) => return Err(RouteError::Failed(error)),
                    Err(Miss::NotSent) => drop(peer.map(|peer| self.shared.peers.watch(&peer))),
                    Err(Miss::At(node)) if is_owner => {
                        metrics::counter!("leasehold_calls_to_stragglers_total").increment(1);
                        straggles_at = Some(node);
                        continue;
                    }
                    // It has just left for its owner.
                    Err(Miss::NotHere { .. } | Miss::At(_))
                        if !is_owner && !std::mem::replace(&mut has_missed_straggler, true) =>
                    {
                        continue;
                    }
                    Err(Miss::At(_)) => {}
                    Err(Miss::NotHere { .. }) if !is_owner => {}
                    Err(Miss::NotHere { epoch: known }) => {
                        metrics::counter!("leasehold_calls_redirected_total").increment(1);
                        redirects += 1;
                        if redirects == 2 {
                            metrics::counter!("leasehold_calls_redirected_twice_total").increment(1);
                        }
                        refused_at = Some(epoch);
                        if known > epoch {
                            self.view_until(CATCH_UP, |view| view.epoch(shard) >= known).await;
                        }
                    }
                }
            }
            let now = env.now();
            if now >= *deadline.get_or_insert(now + hold) {
                return Err(RouteError::Unavailable);
            }
            self.view_until(env.jitter(backoff.next_pause()), |view| view.epoch(shard) > holding.epoch).await;
        }
    }

    /// An owner that falls silent may yet answer, so the call goes on. But the leader hears of it.
    async fn watch_owner(&self, peer: Option<&Address>) -> Infallible {
        OptionFuture::from(peer.map(|peer| self.until_silent(peer))).await;
        std::future::pending().await
    }

    /// Waits until no answer can be expected from there any more.
    async fn stuck(&self, venue: Venue, patience: Patience) {
        until(&self.shared.view, |view| view.is_over(venue)).await;
        match patience {
            Patience::LastAnswers => self.view_until(LAST_ANSWERS, |view| !view.is_sound(venue.node)).await,
            Patience::WhileItLives => Box::pin(self.lost(venue)).await,
        }
    }

    async fn view_until(&self, limit: Duration, test: impl Fn(&Arc<View>) -> bool) {
        let _ = self.shared.env.timeout(limit, until(&self.shared.view, test)).await;
    }
}
