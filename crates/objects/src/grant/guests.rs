//! What a stay does for its [guests](crate::guests): it expects them, lets their messages in, and lists them.

use std::{convert::Infallible, error::Error, sync::Arc, time::Duration};

use leasehold_model::Format;
use leasehold_runtime::Order;
use tokio::{task::spawn_blocking, time::sleep};

use super::{Grant, Phase, Placement, Size, State, life::Stay};
use crate::{
    doors::Stake,
    gate::probe,
    guests::{GuestList, LEAST_FOR_A_FEED},
    intake::Occasion,
};

/// How often an object with guests is looked at. Those that it expects are given up after a whole round in which none came.
const ROUND: Duration = Duration::from_secs(4);
/// For an entry to pass a frame on, and say so.
const ANSWER: Duration = Duration::from_millis(200);

impl State {
    pub(super) fn is_served_at(&self, placement: &Placement) -> bool {
        matches!(&self.phase, Phase::Serving(at) if std::ptr::eq(&**at, placement))
    }
}

impl Grant {
    pub async fn until_served_at(&self, placement: &Placement) {
        self.until(|state| state.is_served_at(placement)).await;
    }

    /// For the end of a socket that its object has closed. That can't move, so only this process can hear of it.
    pub fn begin_last_delivery(&self, placement: &Placement) -> bool {
        let mut state = self.state.lock();
        let is_taken = state.is_ajar_at(placement) && state.stake.as_mut().is_none_or(Stake::resume_work);
        if is_taken {
            state.deliveries += 1;
            self.note_turnover(&mut state);
        }
        is_taken
    }

    pub fn begin_delivery(&self, placement: &Placement) -> bool {
        let mut state = self.state.lock();
        let is_served = state.is_served_at(placement);
        state.deliveries += usize::from(is_served);
        is_served
    }

    /// Breaks the sockets that were given up, and finishes the delivery that stands for them.
    async fn dismiss(self: Arc<Self>, placement: Arc<Placement>, absent: Vec<String>) {
        let orders = &placement.host().orders;
        let _turn = orders.aborts.acquire().await;
        _ = placement.process.order(&[Order::DismissSockets(self.key)]).await;
        drop(orders.change_grant(Order::ForgetSockets(self.key, absent)));
        self.finish_delivery();
    }

    pub fn finish_delivery(&self) {
        let mut state = self.state.lock();
        state.deliveries -= 1;
        self.note_turnover(&mut state);
    }
}

impl Stay<'_> {
    /// Those that its last process listed. Call it once it has been restored.
    pub async fn read_guests(&self) -> Option<GuestList> {
        let saved = self.object.note()?;
        let read = spawn_blocking(move || GuestList::decode(&saved)).await;
        let warn = |error: &_| tracing::warn!(object = %self.key(), %error, "can't read the list of an object's WebSockets");
        read.unwrap_or_else(|error| Err(error.into())).inspect_err(warn).ok()
    }

    pub async fn expect_guests(&self, guests: GuestList) {
        let has_feed = guests.sent.len() >= LEAST_FOR_A_FEED && self.node.member.format() >= Format::V0_6;
        self.guests.expect(&guests, has_feed, self.host().files_to_keep.clone());
        let order = Order::ExpectSockets { key: *self.key(), list: guests.list.into(), has_feed };
        self.host().orders.change_grant(order).await;
    }

    pub async fn tend_guests(&self, placement: &Arc<Placement>) -> Infallible {
        loop {
            self.guests.until_any().await;
            Box::pin(self.make_round(placement)).await;
        }
    }

    async fn make_round(&self, placement: &Arc<Placement>) {
        sleep(ROUND).await;
        let (host, key) = (self.host(), *self.key());
        if !self.grant.begin_delivery(placement) {
            return;
        }
        let absent = self.guests.take_absent();
        if !absent.is_empty() {
            // A hand-over breaks this round off. They are on no list now, so it must wait for the object to hear of them.
            _ = tokio::spawn(self.grant.clone().dismiss(placement.clone(), absent)).await;
            return;
        }
        self.grant.finish_delivery();
        // A message that is let in from here on spoils the draft.
        if host.drained().is_ok_and(|mut intake| intake.draft_note(&key)) && self.grant.calls() == 0 {
            self.list_guests(Occasion::Sleeping).await;
        }
    }

    /// Drops the sockets whose clients have not taken what was sent before now, once that has been saved and had time to reach
    /// them. Says whether there were any.
    pub async fn drop_laggards(&self, may_have_frames: bool) -> bool {
        let mut owing = self.guests.owing();
        owing.retain(|(wire, _)| may_have_frames || wire.tally().owes_close);
        if !owing.is_empty() {
            probe(&self.seat.host).await;
            sleep(ANSWER).await;
            owing.retain(|(wire, sent)| wire.tally().lags_behind(*sent));
        }
        let absent = if may_have_frames { self.guests.give_up_expected() } else { Vec::new() };
        if owing.is_empty() && absent.is_empty() {
            return false;
        }
        // No look from before their close handlers holds.
        self.grant.note_turnover(&mut self.grant.state.lock());
        self.guests.break_off(owing.into_iter().map(|(wire, _)| wire).collect()).await;
        if !absent.is_empty() {
            self.order_instance(Order::DismissSockets(*self.key()), || ()).await;
        }
        true
    }

    /// Before an abort: gives a crowded process the chance to end instead.
    pub async fn spare_abort(&self) {
        let host = self.host();
        if self.guests.let_process_go()
            && host.crowd.is_large()
            && self.size() < Size::Large
            && !self.object.is_only_copy()
        {
            // A restore costs less than the abort.
            self.files_to_keep.lock().take();
            host.crowd.await_end_of(&host.runner).await;
        }
    }

    pub async fn list_guests(&self, occasion: Occasion) {
        let (host, key) = (self.host(), *self.key());
        let listed = async {
            self.guests.catch_up().await;
            let guests = self.guests.choose(host.process().await?.list_sockets(key).await?);
            let (note, guests) = spawn_blocking(|| guests.encode().map(|note| (note, guests))).await??;
            if occasion == Occasion::Sleeping {
                self.object.room().await?;
            }
            if !guests.sent.is_empty()
                && host.drained().is_ok_and(|mut intake| intake.commit_note(&key, note.into(), occasion))
            {
                metrics::counter!("leasehold_socket_lists_total").increment(1);
                if occasion == Occasion::Leaving {
                    self.guests.note_moved(guests.list);
                }
            }
            Ok::<_, Box<dyn Error + Send + Sync>>(())
        };
        if let Err(error) = listed.await {
            tracing::debug!(object = %key, error, "an object's WebSockets were not listed");
        }
    }
}
