//! The caller's node: carries a socket, and joins it to its object's next process or closes it.

use std::{pin::pin, sync::Arc, time::Duration};

use futures::{Stream, StreamExt, future::OptionFuture, stream};
use leasehold_model::Epoch;
use metrics::counter;
use tokio::time::{sleep, timeout};

use super::{MOVED, NOT_KEPT, Rejoining, host, junction::Junction, peek_answer};
use crate::{
    CallsNode,
    backlog::Backlog,
    caller::{self, Callee},
    failure::{Failure, Severity},
    line::{Batch, Line},
    pipe::pipe,
    trunk::ObjectCall,
    wire::{
        http::id::REQUEST,
        socket::{self, Answer, Payload},
    },
};

/// How long one end may take over a message once the other has left. One that never accepted its socket takes none.
const DELIVERY_PATIENCE: Duration = Duration::from_secs(30);
/// Twice the longest that an object may stall, since a crowd returns in turns.
const REJOIN_PATIENCE: Duration = Duration::from_secs(30);
/// An object that is overloaded is asked again, well before it gives its sockets up.
const OVERLOAD_PAUSE: Duration = Duration::from_millis(250);
/// For a client to answer a Close. Hanging up sooner could reset its connection before it has read that.
const CLOSE_PATIENCE: Duration = Duration::from_secs(2);

const SERVICE_RESTART: u16 = 1012;
const RESET: Payload = Payload::close(SERVICE_RESTART, c"The Durable Object was reset.");
const UNREACHABLE: Payload = Payload::close(SERVICE_RESTART, c"The Durable Object is unavailable for now.");

/// Relays an upgrade that `callee` has started, and the socket that comes of it.
pub async fn keep(
    node: &Arc<CallsNode>,
    caller: &Line,
    request: u32,
    call: ObjectCall,
    callee: Callee,
) -> Failure {
    let mut entry = Entry { node, caller, backlog: node.backlogs.of_namespace(call.key().namespace), call };
    entry.call.cf = None;
    let (Ok(failure) | Err(failure)) = entry.run(request, entry.reach(callee, request, 0)).await;
    failure
}

struct Entry<'a> {
    node: &'a Arc<CallsNode>,
    caller: &'a Line,
    call: ObjectCall,
    backlog: Backlog,
}

/// A line to the object's node, with the shard's epoch if that is another.
struct Owner(Line, Option<Epoch>);

impl Entry<'_> {
    fn reach(&self, callee: Callee, request: u32, sent: u64) -> Owner {
        match callee {
            Callee::Remote(line, epoch) => Owner(line, Some(epoch)),
            Callee::Local(started) => {
                let (node, (near, far)) = (self.node.clone(), pipe(&self.backlog, None));
                leasehold_tasks::spawn(async move {
                    let failure = host(&node, started, &far, request, sent).await;
                    far.fail(failure);
                });
                Owner(near, None)
            }
        }
    }

    async fn unless_lost<T>(
        &self,
        owner: &Owner,
        work: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, Failure> {
        let lost = OptionFuture::from(owner.1.map(|epoch| self.node.member.lost(self.call.shard, epoch)));
        tokio::select! {
            biased;
            done = work => done,
            Some(()) = lost => Err(Failure::RESET),
        }
    }

    async fn run(&self, request: u32, mut owner: Owner) -> Result<Failure, Failure> {
        let answer = self.unless_lost(&owner, peek_answer(self.caller, &owner.0, request, true)).await?;
        let Answer::Socket(id) = answer else {
            return self
                .unless_lost(&owner, Box::pin(async { Ok(self.caller.join(&owner.0, |_| ()).await) }))
                .await;
        };
        let mut junction = Junction::new(
            request,
            &owner.0.receive_as_sent().await?.frames,
            self.call.key().namespace,
            self.backlog.clone(),
        )?;
        // What has been received may be waiting at the caller's gate, so that is never broken off.
        let mut from_caller = pin!(stream::repeat(()).then(|()| self.caller.receive_as_sent()));
        while let Err(failure) = self
            .unless_lost(&owner, self.carry(&mut junction, &owner.0, id.is_some(), &mut from_caller))
            .await
        {
            drop(owner);
            let is_in_doubt = failure != MOVED && !junction.callee.has_taken_all();
            let may_be_listed = failure == MOVED || failure.severity == Severity::Retryable;
            let may_go_on = !junction.callee.has_closed && !junction.is_accepted;
            let rejoined = match id.as_ref().filter(|_| may_be_listed && !is_in_doubt && may_go_on) {
                Some(id) => {
                    timeout(REJOIN_PATIENCE, Box::pin(self.rejoin(id, &mut junction, &mut from_caller))).await
                }
                None => Ok(Err(NOT_KEPT)),
            };
            let outcome = if matches!(rejoined, Ok(Ok(_))) { "kept" } else { "closed" };
            counter!("leasehold_sockets_moved_total", "outcome" => outcome).increment(1);
            match rejoined.unwrap_or(Err(Failure::UNAVAILABLE)) {
                Ok(next) => owner = next,
                Err(failure) => {
                    junction.close(if failure.severity == Severity::Failed { RESET } else { UNREACHABLE });
                    self.await_close(&mut junction, &mut from_caller).await;
                    break;
                }
            }
        }
        self.caller.send(&mut junction.finish()?).await;
        Ok(Failure::LOST)
    }

    /// Returns when one end has left and the other has its messages. Fails if the callee is lost.
    ///
    /// A socket that `can_move` is carried until its callee has left. That may be leaving its process, and can then hear of
    /// the caller's end only in its next one, which nothing else may start.
    async fn carry(
        &self,
        junction: &mut Junction,
        callee: &Line,
        can_move: bool,
        from_caller: &mut impl Batches,
    ) -> Result<(), Failure> {
        loop {
            if can_move && junction.caller.has_left {
                junction.break_off();
            }
            callee.flush(&mut junction.callee.out).await;
            self.caller.flush(&mut junction.caller.out).await;
            let is_ending = junction.caller.has_left || junction.callee.has_left;
            let has_ended = if can_move { junction.callee.has_left } else { is_ending };
            if has_ended && junction.caller.has_taken_all() && junction.callee.has_taken_all() {
                return Ok(());
            }
            let patience = OptionFuture::from(is_ending.then(|| sleep(DELIVERY_PATIENCE)));
            tokio::select! {
                biased;
                batch = callee.receive_as_sent(), if !junction.callee.has_left => junction.hear_callee(&batch?.frames)?,
                batch = from_caller.next(), if !junction.caller.has_left => hear_caller(junction, batch),
                Some(()) = patience => return Ok(()),
            }
        }
    }

    async fn await_close(&self, junction: &mut Junction, from_caller: &mut impl Batches) {
        while !(junction.caller.has_left || junction.caller.has_closed && junction.caller.has_taken_all()) {
            self.caller.flush(&mut junction.caller.out).await;
            let patience = if junction.caller.has_taken_all() { CLOSE_PATIENCE } else { DELIVERY_PATIENCE };
            let Ok(batch) = timeout(patience, from_caller.next()).await else { break };
            hear_caller(junction, batch);
        }
    }

    async fn rejoin(
        &self,
        id: &str,
        junction: &mut Junction,
        from_caller: &mut impl Batches,
    ) -> Result<Owner, Failure> {
        let has_spoken = async {
            while junction.callee.has_taken_all() && !junction.caller.has_left {
                hear_caller(junction, from_caller.next().await);
            }
        };
        let _turn = self.node.returns.take_turn(self.call.key(), has_spoken).await;
        let mut call = self.call.clone();
        call.rejoins = Some(Box::new(Rejoining { id: id.into(), received: junction.received }));
        let (line, sender) = pipe(&self.backlog, None);
        sender.send(&mut socket::rejoin(id)).await;
        let first = line.receive_opening().await?;
        let owner = loop {
            match caller::start(self.node, &call, &line, &first).await {
                // It carries no message, and a process lets a socket be joined only once.
                Err(failure)
                    if [Failure::OVERLOADED, Failure::LOST].contains(&failure) || failure.is_reset() =>
                {
                    sleep(OVERLOAD_PAUSE).await;
                }
                callee => break self.reach(callee?, REQUEST, junction.received),
            }
        };
        match self.unless_lost(&owner, peek_answer(&line, &owner.0, REQUEST, false)).await? {
            Answer::Socket(_) => junction.join(REQUEST, &owner.0.receive_as_sent().await?.frames)?,
            Answer::Other => return Err(NOT_KEPT),
        }
        Ok(owner)
    }
}

fn hear_caller(junction: &mut Junction, batch: Option<Result<Batch, Failure>>) {
    if !matches!(batch, Some(Ok(batch)) if junction.hear_caller(&batch.frames).is_ok()) {
        junction.caller.has_left = true;
    }
}

trait Batches: Stream<Item = Result<Batch, Failure>> + Unpin {}

impl<T: Stream<Item = Result<Batch, Failure>> + Unpin> Batches for T {}
