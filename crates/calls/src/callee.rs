//! The owner's node: admits a call, starts it in the object's process, and holds all that comes
//! back at the object's gate.

use std::{
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use leasehold_member::Miss;
use leasehold_model::{Epoch, Format, ShardId};
use leasehold_objects::{
    Caller, Knock, Refusal, TurnedAway, Visit,
    handover::{CALL_GRACE, WORK_PATIENCE},
};
use leasehold_runtime::Agent;
use leasehold_timing::{Phase, Running, Timer};
use leasehold_turns::fates;
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    sync::Notify,
};

use crate::{
    CallsNode, awaited,
    caller::still_wanted,
    credit::{Debt, Debtor},
    failure::{Failure, Severity},
    kind,
    line::{Line, Opening, Progress},
    newcomers::Newcomer,
    socket,
    trunk::{ObjectCall, Trunk},
    wire::workerd::Recipient,
};

/// A call that is still open this long after its answer began is a stream or a WebSocket. It no
/// longer counts as in flight, and a move doesn't wait for it.
const LINGER: Duration = Duration::from_millis(500);
/// A stream or a stub that came with an RPC's result is taken to be in use until it has sent nothing for this long.
const SILENCE: Duration = Duration::from_secs(2);

/// Serves the calls of one peer.
pub async fn serve(node: Arc<CallsNode>, stream: impl AsyncRead + AsyncWrite) {
    let trunk = Trunk::new(node.backlogs.clone());
    let debtor = Debtor::new(node.debtors.clone());
    let arrive = |line: Line, epoch, call| {
        let tenant = node.tenant_of(&call).filter(|_| node.member.format() >= Format::V0_4);
        let debt = tenant.map(|tenant| debtor.arrive(tenant, |credit| trunk.give_credit(tenant, credit)));
        let timer = Timer::for_peer(line.id, Phase::Relaying);
        leasehold_tasks::spawn(Timer::time(
            timer,
            answer(node.clone(), trunk.clone(), line, epoch, call, debt),
        ));
    };
    if let Err(error) = trunk.serve(stream, Some(&arrive)).await {
        tracing::debug!(%error, "lost the connection for calls from a peer");
    }
}

async fn answer(
    node: Arc<CallsNode>,
    trunk: Arc<Trunk>,
    line: Line,
    epoch: Epoch,
    call: ObjectCall,
    debt: Option<Debt>,
) {
    let (is_alone, sent) = (call.is_alone, call.rejoins.as_ref().map_or(0, |socket| socket.received));
    let started = async {
        let (call, _debt) = (call, debt);
        let first = line.receive_opening().await.map_err(Miss::Failed)?;
        leasehold_timing::enter(Phase::Held);
        if !node.objects.has_straggler(&call.key()) {
            node.member.hosting(call.shard, epoch).await?;
        }
        let started = start(&node, &call, &line, &first);
        awaited::presuming(&node, call.caller.as_ref(), pin!(started))
            .await
            .map(|started| (started, first.upgrade()))
    };
    match started.await {
        Ok((started, upgrade)) => {
            let caller = started.caller.as_ref().filter(|_| node.member.format() >= Format::V0_5);
            if let Some(done) = caller.and_then(|caller| caller.reservation()) {
                trunk.reserve(line.id, done);
            }
            trunk.accept(line.id, is_alone);
            if let Some(request) = upgrade {
                return socket::host(&node, started, line, request, sent);
            }
            let failure = started.relay(&line).await;
            line.fail(failure);
        }
        Err(Miss::NotHere { epoch }) => trunk.refuse(line.id, epoch),
        Err(Miss::At(earlier)) => trunk.refer(line.id, earlier),
        Err(Miss::NotSent) => trunk.refuse(line.id, epoch),
        Err(Miss::Failed(failure)) => line.fail(failure),
    }
}

/// A call that has been handed to its object's process.
pub struct StartedCall {
    pub visit: Visit,
    pub object: Line,
    caller: Option<Arc<Agent>>,
    is_nested: bool,
    shard: ShardId,
    /// Until it responds, the calls that its object makes are timed as part of it.
    running: Option<Running>,
    is_fetch: bool,
    /// The call, if it asks for a WebSocket.
    pub upgrade: Option<Box<ObjectCall>>,
    /// Whether it joins a socket of a crowd again, and has yet to be made. `object` then leads nowhere.
    pub is_early: bool,
}

/// Starts a call on an object of this node. On an error, it has not run.
pub async fn start(
    node: &Arc<CallsNode>,
    call: &ObjectCall,
    from: &Line,
    first: &Opening,
) -> Result<StartedCall, Miss<Failure>> {
    let began = Instant::now();
    loop {
        if let Some(started) = try_to_start(node, call, from, first, began).await? {
            return Ok(started);
        }
    }
}

/// `None` if the call was still waiting for its turn when its object began to leave.
async fn try_to_start(
    node: &Arc<CallsNode>,
    call: &ObjectCall,
    from: &Line,
    first: &Opening,
    began: Instant,
) -> Result<Option<StartedCall>, Miss<Failure>> {
    let (key, is_fetch) = (call.key(), first.is_fetch());
    let is_upgrade = is_fetch && first.upgrade().is_some();
    let caller = if call.nested { Caller::Object } else { Caller::Outside };
    let knock = Knock { caller, agent: call.caller.as_deref() };
    let mut newcomer = Newcomer::default();
    if caller == Caller::Outside && !node.objects.is_open(&key) {
        leasehold_timing::enter(Phase::Pacing);
        newcomer = node.newcomers.take_turn(key.namespace).await;
        still_wanted(began, from, first)?;
    }
    let enter = pin!(node.objects.enter(call.shard, key, call.name.as_deref(), knock));
    let mut visit = newcomer.opening(enter).await.map_err(|refusal| {
        Miss::Failed(match refusal {
            Refusal::NotHere => return Miss::NotHere { epoch: node.member.epoch(call.shard) },
            Refusal::At(earlier) => return Miss::At(earlier),
            Refusal::Overloaded => Failure::OVERLOADED,
            Refusal::Gone => Failure::GONE,
            Refusal::Corrupt(_) => Failure::failed(refusal.to_string()),
            Refusal::Unavailable(_) => Failure::new(Severity::Retryable, refusal.to_string()),
        })
    })?;
    still_wanted(began, from, first)?;
    // A WebSocket never ends.
    if is_upgrade {
        visit.end_promise();
        visit.count_as_upgrade();
    }
    if call.rejoins.as_ref().is_some_and(|socket| !visit.expects(&socket.id, socket.received)) {
        return Err(Miss::Failed(socket::NOT_KEPT));
    }
    let switch = node.switches.to(node, visit.process().id(), visit.process().version());
    let recipient = Recipient::Object { class: visit.class(), id: key.id };
    let is_early = call.rejoins.as_ref().is_some_and(|it| !it.is_due && visit.seat_of(&it.id).is_some());
    let dial = async {
        if is_early {
            return Ok(Some((crate::pipe::pipe(&Default::default(), None).0, None)));
        }
        leasehold_timing::enter(Phase::Gate);
        let frames = first.frames_for(Some(&*visit.gate())).await?;
        leasehold_timing::enter(Phase::Pacing);
        let (kind, queued) = (kind::of(frames), Instant::now());
        let turn = match visit.take_turn(&*switch, kind, || from.is_given_up(first)).await {
            Ok(turn) => turn,
            Err(TurnedAway::Overloaded) => return Err(Failure::OVERLOADED),
            Err(TurnedAway::SentBack) => return Ok(None),
        };
        fates::note_wait(call.ray, queued.elapsed());
        if !is_upgrade && !visit.may_stay_open(kind) {
            return Err(Failure::TOO_MANY_OPEN);
        }
        switch.wait_for_session(recipient, frames).await;
        let mut frames = switch.import(frames).await?;
        leasehold_timing::enter(Phase::Object);
        let running =
            leasehold_timing::run_as(leasehold_timing::Caller::Object(visit.process().version().tenant, key));
        let object = switch.dial(recipient, call.cf.as_deref(), &mut frames, Some(visit.gate()))?;
        turn.sent(&switch);
        Ok(Some((object, Some(running))))
    };
    let object = tokio::select! {
        biased;
        () = visit.cut() => return Err(Miss::NotHere { epoch: node.member.epoch(call.shard) }),
        object = dial => object.map_err(Miss::Failed)?,
    };
    Ok(object.map(|(object, running)| StartedCall {
        running,
        is_early,
        shard: call.shard,
        object,
        visit,
        caller: call.caller.clone(),
        is_nested: call.nested,
        is_fetch,
        upgrade: is_upgrade.then(|| Box::new(call.clone())),
    }))
}

/// An object's work may go on using a stub or a stream that came with its answer. But one that it has merely left
/// unread stays open too.
async fn until_unused(is_used: impl Fn() -> bool) {
    let (answered, mut used) = (Instant::now(), Instant::now());
    while used.elapsed() < CALL_GRACE && answered.elapsed() < WORK_PATIENCE {
        tokio::time::sleep(CALL_GRACE / 4).await;
        if is_used() {
            used = Instant::now();
        }
    }
}

impl StartedCall {
    /// Relays the rest of the call, and says why it ended.
    pub async fn relay(self, caller: &Line) -> Failure {
        let callee = self.caller.as_ref().map(|_| self.visit.agent().clone());
        let await_callee = |due| callee.as_ref().map(|callee| callee.await_until(due));
        let (cut, visit, responding) = (self.visit.cut(), Mutex::new(self.visit), Notify::new());
        let mut running = self.running;
        let (has_sent, is_lingering, streaming) =
            (AtomicBool::new(false), AtomicBool::new(false), Notify::new());
        let began = Instant::now();
        let note = |progress| {
            has_sent.store(true, Relaxed);
            if progress >= Progress::Responding {
                responding.notify_one();
                running.take().inspect(|_| leasehold_timing::steps::answered(self.shard));
            }
            if progress == Progress::Answered {
                let mut visit = visit.lock();
                visit.idle();
                if self.upgrade.is_some() {
                    visit.linger();
                }
            } else if is_lingering.load(Relaxed) {
                streaming.notify_one();
            }
        };
        let linger = async {
            responding.notified().await;
            let become_socket = async {
                tokio::time::sleep(LINGER).await;
                // A `fetch` is answered only once its body has ended.
                let mut open = (!self.is_fetch).then(|| visit.lock().keep_open());
                visit.lock().linger();
                is_lingering.store(!self.is_fetch, Relaxed);
                loop {
                    while tokio::time::timeout(SILENCE, streaming.notified()).await.is_ok() {}
                    drop(open);
                    streaming.notified().await;
                    open = Some(visit.lock().keep_open());
                }
            };
            let is_used = || {
                let is_awaited = self.caller.as_ref().is_some_and(|caller| caller.due().is_some());
                has_sent.swap(false, Relaxed) || is_awaited || self.object.owes_answer()
            };
            let end_promise = async {
                if self.is_nested {
                    Box::pin(until_unused(is_used)).await;
                    visit.lock().end_promise();
                }
            };
            tokio::join!(become_socket, end_promise).0
        };
        let (join, crowd) = (pin!(caller.join(&self.object, note)), visit.lock().crowd());
        let join = async {
            match crowd {
                Some(crowd) => Box::pin(crowd.behind_others(join)).await,
                None => join.await,
            }
        };
        let failure = tokio::select! {
            biased;
            failure = join => failure,
            () = cut => Failure::RESET,
            never = linger => never,
            never = awaited::pass_on(self.caller.as_deref(), await_callee) => match never {},
        };
        failure.or_limit(visit.lock().process(), began)
    }
}
