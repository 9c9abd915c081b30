//! The caller's node: carries a socket, and joins it to its object's next process or closes it.

use std::{sync::Arc, time::Duration};

use futures::future::OptionFuture;
use leasehold_member::Venue;
use leasehold_model::Format;
use leasehold_runtime::Visitor;
use leasehold_streams::websocket::Message;
use metrics::counter;
use tokio::{
    sync::{Notify, oneshot},
    time::{sleep, timeout},
};

use super::{
    BEHIND, DELIVERY_PATIENCE, MOVED, NOT_KEPT, OVERLOAD_PAUSE, REJOIN_PATIENCE, Rejoining, SERVICE_RESTART,
    far::Far, host, junction::Junction, opening, peek_answer,
};
use crate::{
    CallsNode,
    backlog::Backlog,
    caller::{self, Callee},
    failure::{Failure, Severity},
    line::Line,
    pipe::pipe,
    trunk::ObjectCall,
    wire::{
        http::id::REQUEST,
        socket::{self, Answer},
    },
};

/// For a client to answer a Close. Hanging up sooner could reset its connection before it has read that.
const CLOSE_PATIENCE: Duration = Duration::from_secs(2);

const RESET: &str = "The Durable Object was reset.";
const UNREACHABLE: &str = "The Durable Object is unavailable for now.";

/// Relays an upgrade that `callee` has started, and the socket that comes of it.
pub fn keep(node: &Arc<CallsNode>, caller: Line, request: u32, call: ObjectCall, callee: Callee) {
    let mut entry =
        Entry { node: node.clone(), backlog: node.backlogs.of_namespace(call.key().namespace), call };
    entry.call.cf = None;
    let owner = entry.reach(callee, request, 0);
    leasehold_tasks::spawn(async move {
        match Box::pin(entry.open(&caller, request, &owner)).await {
            Ok((junction, offer)) => entry.run(junction, Far::new(caller, offer), owner).await,
            Err(failure) => caller.fail(failure),
        }
    });
}

struct Entry {
    node: Arc<CallsNode>,
    call: ObjectCall,
    backlog: Backlog,
}

/// A line to the object's node, and which that is if it is another.
struct Owner(Line, Option<Venue>);

impl Entry {
    fn reach(&self, callee: Callee, request: u32, sent: u64) -> Owner {
        match callee {
            Callee::Remote(line, venue) => Owner(line, Some(venue)),
            Callee::Local(started) => {
                let (near, far) = pipe(&self.backlog, None);
                host(&self.node, started, far, request, sent);
                Owner(near, None)
            }
        }
    }

    async fn unless_lost<T>(
        &self,
        owner: &Owner,
        work: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, Failure> {
        let lost = OptionFuture::from(owner.1.map(|venue| self.node.member.lost(venue)));
        tokio::select! {
            biased;
            done = work => done,
            Some(()) = lost => Err(Failure::RESET),
        }
    }

    /// Any answer but a socket is relayed to its end.
    async fn open(
        &self,
        caller: &Line,
        request: u32,
        owner: &Owner,
    ) -> Result<(Box<Junction>, Option<oneshot::Receiver<Visitor>>), Failure> {
        let answer = self.unless_lost(owner, peek_answer(caller, &owner.0, request, true)).await?;
        let Answer::Socket(id) = answer else {
            return self.unless_lost(owner, async { Err(caller.join(&owner.0, |_| ()).await) }).await;
        };
        let offer = self.call.ticket.as_ref().and_then(|ticket| self.node.runtimes.offer_socket(**ticket));
        let (first, namespace) = (owner.0.receive_as_sent().await?, self.call.key().namespace);
        let mut junction = Junction::new(request, id, namespace, self.backlog.clone(), offer.is_some());
        socket::offer(&first.frames, &mut junction.caller.out)?;
        junction.join(request, &first.frames, owner.0.tray())?;
        Ok((Box::new(junction), offer))
    }

    async fn run(&self, mut junction: Box<Junction>, mut far: Far, mut owner: Owner) {
        let junction = &mut *junction;
        while let Err(failure) = self.unless_lost(&owner, carry(junction, &owner.0, &mut far)).await {
            let failure = junction.take_gathered(owner.0.tray()).err().unwrap_or(failure);
            drop(owner);
            let is_in_doubt = failure != MOVED && !junction.callee.has_taken_all();
            let may_be_listed = failure == MOVED || failure.severity == Severity::Retryable;
            let may_go_on = !junction.callee.has_closed && !junction.is_accepted;
            let rejoined = match junction.id.clone().filter(|_| may_be_listed && !is_in_doubt && may_go_on) {
                Some(id) => Box::pin(timeout(REJOIN_PATIENCE, self.rejoin(&id, junction, &mut far))).await,
                None if failure == BEHIND => Ok(Err(BEHIND)),
                None => Ok(Err(NOT_KEPT)),
            };
            let outcome = if matches!(rejoined, Ok(Ok(_))) { "kept" } else { "closed" };
            counter!("leasehold_sockets_moved_total", "outcome" => outcome).increment(1);
            match rejoined.unwrap_or(Err(Failure::UNAVAILABLE)) {
                Ok(next) => owner = next,
                Err(failure) => {
                    let reason = match failure.severity {
                        _ if failure == BEHIND => &failure.message,
                        Severity::Failed => RESET,
                        _ => UNREACHABLE,
                    };
                    junction.callee.has_left = true;
                    junction.send_close(Message::close(SERVICE_RESTART, reason.as_bytes()));
                    Box::pin(await_close(junction, &mut far)).await;
                    return Box::pin(far.finish(junction)).await;
                }
            }
        }
        drop(owner);
        Box::pin(far.finish(junction)).await;
    }

    /// It carries no message, and a process lets a socket be joined only once. So it can be tried again.
    async fn rejoin(&self, id: &str, junction: &mut Junction, far: &mut Far) -> Result<Owner, Failure> {
        loop {
            match self.try_to_rejoin(id, junction, far).await {
                Err(failure)
                    if [Failure::OVERLOADED, Failure::LOST].contains(&failure) || failure.is_reset() =>
                {
                    sleep(OVERLOAD_PAUSE).await;
                }
                rejoined => return rejoined,
            }
        }
    }

    async fn try_to_rejoin(
        &self,
        id: &str,
        junction: &mut Junction,
        far: &mut Far,
    ) -> Result<Owner, Failure> {
        let (spoken, received) = (Notify::new(), junction.received);
        let call = async {
            let _turn = self.node.returns.take_turn(self.call.key(), spoken.notified()).await;
            Box::pin(self.call_again(id, received)).await
        };
        let listen = async {
            loop {
                if junction.has_news_for_callee() {
                    spoken.notify_one();
                }
                far.exchange(junction).await;
            }
        };
        let owner = tokio::select! {
            biased;
            owner = call => owner?,
            never = listen => never,
        };
        junction.begin_line();
        let may_hurry = self.node.member.format() >= Format::V0_6;
        let answered = self.unless_lost(&owner, await_answer(junction, &owner.0, far, may_hurry)).await;
        junction.take_gathered(owner.0.tray()).and(answered)?;
        junction.join(REQUEST, &owner.0.receive_as_sent().await?.frames, owner.0.tray())?;
        Ok(owner)
    }

    async fn call_again(&self, id: &str, received: u64) -> Result<Owner, Failure> {
        let mut call = self.call.clone();
        call.rejoins = Some(Box::new(Rejoining { id: id.into(), received, is_due: false }));
        let (line, _sender, first) = opening(id, &self.backlog).await?;
        Ok(self.reach(caller::start(&self.node, &call, &line, &first).await?, REQUEST, received))
    }
}

/// A crowd's owner spreads broadcasts to a socket long before it is that socket's turn to join the process.
async fn await_answer(
    junction: &mut Junction,
    owner: &Line,
    far: &mut Far,
    mut may_hurry: bool,
) -> Result<(), Failure> {
    loop {
        if junction.has_news_for_callee() && std::mem::take(&mut may_hurry) {
            owner.send(&mut socket::hurry()).await;
        }
        tokio::select! {
            biased;
            answer = owner.peek(|frames| socket::answer(frames, REQUEST, false)) => {
                return if let Answer::Socket(_) = answer? { Ok(()) } else { Err(NOT_KEPT) };
            }
            () = far.exchange(junction) => {}
            () = owner.tray().filled() => junction.take_gathered(owner.tray())?,
        }
    }
}

/// Returns when one end has left and the other has its messages. Fails if the callee is lost.
///
/// A socket that can move is carried until its callee has left. That may be leaving its process, and can then hear of
/// the caller's end only in its next one, which nothing else may start.
async fn carry(junction: &mut Junction, callee: &Line, far: &mut Far) -> Result<(), Failure> {
    let can_move = junction.id.is_some();
    loop {
        if can_move && junction.caller.has_left {
            junction.break_off();
        }
        callee.flush(&mut junction.callee.out).await;
        let is_ending = junction.caller.has_left || junction.callee.has_left;
        let has_ended = if can_move { junction.callee.has_left } else { is_ending };
        if has_ended && junction.caller.has_taken_all() && junction.callee.has_taken_all() {
            return Ok(());
        }
        let patience = OptionFuture::from(is_ending.then(|| Box::pin(sleep(DELIVERY_PATIENCE))));
        tokio::select! {
            biased;
            batch = callee.receive_as_sent(), if !junction.callee.has_left => junction.hear_callee(&batch?.frames, callee.tray())?,
            () = far.exchange(junction) => {}
            () = callee.tray().filled() => junction.take_gathered(callee.tray())?,
            Some(()) = patience => return Ok(()),
        }
    }
}

async fn await_close(junction: &mut Junction, far: &mut Far) {
    while !(junction.caller.has_left || junction.caller.has_closed && junction.caller.has_taken_all()) {
        let patience = if junction.caller.has_taken_all() { CLOSE_PATIENCE } else { DELIVERY_PATIENCE };
        let Ok(()) = timeout(patience, far.exchange(junction)).await else { break };
    }
}
