//! A grant from its opening to its end. Each process that it passes through is one [`Stay`].

use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::{Duration, Instant, SystemTime},
};

use futures::future::OptionFuture;
use leasehold_member::Owner;
use leasehold_model::ObjectKey;
use leasehold_runtime::{Agent, Order, Process, Purpose, Seat};
use leasehold_storage::OpenObject;
use metrics::{counter, gauge};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::{Grant, Phase, Placement, Size, depart::CHECK_EVERY, kept::Kept, leave::Outcome, work::Renewals};
use crate::{
    Refusal, disk_shares,
    doors::can_call,
    gate::ObjectGate,
    guests::Guests,
    handover::{Departure, MOST_ABORTS, Manner, pause_after},
    host::Host,
    objects::ObjectsNode,
    room::{self, Place},
    suspects::Suspect,
    target::Target,
    timers::now_ms,
};

/// How often an object is looked at. workerd itself drops an instance after ten idle seconds.
pub const IDLE_CHECK: Duration = Duration::from_secs(12);
/// An idle object stays in its process this long, in case it is called again.
const IDLE_CHECKS_KEPT: u32 = 3;
/// It stays for an alarm that is this near, or is being retried.
const ALARM_HORIZON: Duration = Duration::from_secs(600);

/// Why a grant ends. Without a refusal, its callers ask for another.
type Ending = Option<Refusal>;

pub async fn live(node: Arc<ObjectsNode>, grant: Arc<Grant>) {
    gauge!("leasehold_objects_granted").increment(1);
    let mut kept = None;
    let Err(refusal) = pass_through_processes(&node, &grant, &mut kept).await;
    if let Some(kept) = kept {
        Box::pin(kept.discard()).await;
    }
    if let Some(Refusal::Corrupt(reason) | Refusal::Unavailable(reason)) = &refusal {
        counter!("leasehold_object_open_failures_total").increment(1);
        tracing::debug!(object = %grant.key, reason, "an object did not open");
    }
    node.grants.lock().remove(&grant.key);
    grant.enter_phase(Phase::Ended(refusal));
    gauge!("leasehold_objects_granted").decrement(1);
}

async fn pass_through_processes(
    node: &ObjectsNode,
    grant: &Arc<Grant>,
    kept: &mut Option<Kept>,
) -> Result<std::convert::Infallible, Ending> {
    loop {
        // Opening and leaving are boxed, so that the many grants that only wait stay small.
        let (stay, place) = Box::pin(Stay::begin(node, grant, kept)).await?;
        let object = stay.object.clone();
        let left = stay.run(place).await;
        if object.promise().is_some() {
            OptionFuture::from(left.ok().flatten().map(|kept| Box::pin(kept.discard()))).await;
            return Err(Box::pin(node.keep_promise(object)).await.err());
        }
        drop(object);
        let files = kept.insert(left?.ok_or(None)?);
        Box::pin(files.until_called(node, grant)).await.ok_or(None)?;
    }
}

/// Resolves when an object that is in no process should be given back.
pub async fn wanted_elsewhere(object: &OpenObject) {
    tokio::select! {
        () = object.wanted_back() => {}
        () = object.left_behind() => {}
    }
}

/// A move doesn't wait for an object to be opened.
async fn unless_wanted_back<T>(
    object: Option<&OpenObject>,
    work: impl Future<Output = Result<T, Refusal>>,
) -> Result<T, Ending> {
    tokio::select! {
        biased;
        Some(()) = OptionFuture::from(object.map(wanted_elsewhere)) => Err(None),
        done = work => Ok(done?),
    }
}

pub struct Stay<'a> {
    pub node: &'a ObjectsNode,
    pub grant: &'a Arc<Grant>,
    pub object: Arc<OpenObject>,
    pub seat: Seat<Host>,
    pub cut: CancellationToken,
    pub guests: Arc<Guests>,
    /// While this is held, a process that is retired stays for the object's files to be closed.
    pub files_to_keep: Mutex<Option<Arc<()>>>,
    /// The same for its calls and its work.
    pub keeps_process: Mutex<Option<Arc<()>>>,
    /// Set once its process has started.
    pub agent: OnceLock<Arc<Agent>>,
    pub counted_as_idle: OnceLock<Arc<()>>,
    needs_restore: bool,
    class: String,
    suspect: Option<Suspect>,
}

impl<'a> Stay<'a> {
    async fn begin(
        node: &'a ObjectsNode,
        grant: &'a Arc<Grant>,
        kept: &mut Option<Kept>,
    ) -> Result<(Self, Place), Ending> {
        let (tenant, version) =
            Target::of_object(&node.member.catalog(), &grant.key).map(|it| (it.tenant.id, it.version))?;
        let storage = node.member.storage().borrow().clone().ok_or(Refusal::NotHere)?;
        // Callers that belong elsewhere should not wait for a place here first.
        if !matches!(node.member.owner(grant.shard), Some(Owner::Local(_))) {
            return Err(Some(Refusal::NotHere));
        }
        if let Some(earlier) = storage.straggler_at(grant.shard, grant.key) {
            return Err(Some(Refusal::At(earlier)));
        }
        let place = room::take(node, &grant.key, tenant, version);
        let place = unless_wanted_back(kept.as_ref().map(|kept| &*kept.object), place).await?;
        let object = match kept {
            Some(kept) => kept.object.clone(),
            None => Arc::new(storage.open(grant.shard, grant.key).await.map_err(Refusal::from)?),
        };
        object.allow_straggling();
        // A revert may have removed it while its alarm waited. Granted now, it would run with no name.
        if object.is_new() && grant.is_for_alarm && grant.state.lock().name.is_none() {
            return Err(Some(Refusal::Unavailable("it has just been removed".into())));
        }
        grant.state.lock().files = Some((tenant, Arc::downgrade(&object)));
        let catalog = node.member.catalog();
        let target = Target::of_object(&catalog, &grant.key)?;
        let version = unless_wanted_back(Some(&object), node.version(target)).await?;
        let class = version.classes.iter().find(|(_, class)| class.namespace == grant.key.namespace);
        let class = class.ok_or(Refusal::Gone)?.0.clone();
        let suspect = node.suspects.get(&grant.key, version.id, object.alarm());
        let purpose = match (Size::of(object.size()), node.apart.purpose(&grant.key)) {
            (Size::Large, _) | (_, Some(Purpose::Heavy)) => Some(Purpose::Heavy),
            (_, apart) => suspect.map(|it| Purpose::Suspects(it.share)).or(apart),
        };
        let seat = node.hosts.seat(&storage, target.tenant, &version, purpose);
        let seat = seat.map_err(|error| Refusal::because("its process did not start", error))?;
        let place = place.in_process(&seat.host);
        let needs_restore = kept.is_none() && !object.is_new();
        if let Some(kept) = kept.take() {
            let moved = kept.move_into(seat.host.folder.of(grant.key.namespace)).await;
            let moved =
                moved.inspect_err(|error| seat.host.fail(&format!("removing an object's file: {error}")));
            moved.ok().filter(|has_moved| *has_moved).ok_or(None)?;
            counter!("leasehold_object_files_reused_total").increment(1);
        }
        let (cut, guests, files_to_keep, agent, counted_as_idle) = Default::default();
        let keeps_process = Mutex::new(Some(seat.host.in_use.clone()));
        Ok((
            Self {
                node,
                grant,
                object,
                seat,
                cut,
                guests,
                files_to_keep,
                keeps_process,
                agent,
                counted_as_idle,
                needs_restore,
                class,
                suspect,
            },
            place,
        ))
    }

    pub fn host(&self) -> &Host {
        &self.seat.host
    }

    pub fn key(&self) -> &ObjectKey {
        &self.grant.key
    }

    pub fn size(&self) -> Size {
        Size::of(self.object.size())
    }

    pub fn note_size(&self) {
        *self.files_to_keep.lock() =
            (self.size() >= Size::WorthKeeping).then(|| self.host().files_to_keep.clone());
    }

    pub fn due_alarm(&self) -> Option<u64> {
        self.object.alarm().filter(|at_ms| *at_ms <= now_ms())
    }

    async fn run(self, place: Place) -> Result<Option<Kept>, Refusal> {
        self.host().unsettled_objects.fetch_add(1, SeqCst);
        self.note_size();
        let placed = tokio::select! {
            biased;
            called_away = self.called_away() => called_away.map(|()| None),
            () = self.object.left_behind() => Ok(None),
            () = self.host().runner.retired() => self.host().failure_to_start().map_or(Ok(None), Err),
            placed = Box::pin(self.place(place)) => placed,
        };
        let kept = tokio::select! {
            biased;
            never = self.straggle() => match never {},
            kept = self.serve_until_gone(placed.as_ref().ok().and_then(Option::as_ref)) => kept,
        };
        if let Some(fault) = self.host().fault.get()
            && let Some(alarm_ms) = self.due_alarm()
        {
            self.node.suspects.add(*self.key(), self.host().version.id, alarm_ms, fault);
        }
        if let Some(fault) = self.host().fault.get().filter(|fault| fault.is_for_shared_memory)
            && self.grant.last_used().elapsed() < IDLE_CHECK
        {
            self.node.apart.add_out_of_memory(*self.key(), fault);
        }
        placed.map(|_| kept)
    }

    async fn serve_until_gone(&self, placement: Option<&Arc<Placement>>) -> Option<Kept> {
        let (mut tries, mut renewals, mut departure) = (0, Renewals::begin(self), None);
        loop {
            let manner = match placement {
                Some(placement) => self.serve(placement, tries, &mut renewals, &mut departure).await,
                None => Manner::Forced,
            };
            let began = Instant::now();
            match Box::pin(self.hand_over(manner)).await {
                Outcome::CalledOff if manner == Manner::Optional => tries += 1,
                Outcome::CalledOff => {
                    counter!("leasehold_object_hand_overs_called_off_total").increment(1);
                    let departure = departure.get_or_insert_with(|| self.new_departure());
                    // Only a hold shows that the timers of an object which is never without a call have ended.
                    let least = if self.grant.has_timers() { CHECK_EVERY } else { Duration::ZERO };
                    departure.called_off(Instant::now(), began.elapsed().max(least));
                    self.grant.state.lock().serves_on = true;
                }
                Outcome::Left(kept) => return kept,
            }
        }
    }

    /// Resolves when the object must leave though no call asks for that.
    async fn called_away(&self) -> Result<(), Refusal> {
        let host = self.host();
        tokio::select! {
            () = self.object.wanted_back() => {}
            // A database has no work but its calls, and its callers wait for it at the heir.
            () = self.object.left_behind(), if !can_call(self.key().kind) => {}
            () = host.ended() => {}
        }
        // Callers that heard nothing of a failed start would ask for another at once.
        host.failure_to_start().map_or(Ok(()), Err)
    }

    /// Returns when a hand-over is to begin.
    async fn serve(
        &self,
        placement: &Arc<Placement>,
        tries: u32,
        renewals: &mut Renewals,
        departure: &mut Option<Departure>,
    ) -> Manner {
        self.begin_serving(placement);
        tokio::select! {
            biased;
            _ = self.called_away() => Manner::Forced,
            () = self.until_told_to_leave() => {
                let may_stay = self.grant.state.lock().may_stay;
                if may_stay { Manner::Optional } else { self.first_trial().unwrap_or(Manner::Forced) }
            }
            manner = self.depart(departure) => manner,
            () = self.outgrown(tries) => Manner::Optional,
            () = self.keep_alive(renewals) => Manner::Forced,
            never = self.tend_guests(placement) => match never {},
        }
    }

    async fn until_told_to_leave(&self) {
        let mut idle_checks = 0;
        while !self.grant.is_leaving() {
            if timeout(IDLE_CHECK, self.grant.attention.notified()).await.is_ok() {
                continue;
            }
            let mut state = self.grant.state.lock();
            let is_idle = state.is_idle_for(IDLE_CHECK) && !self.host().intake().is_running(self.key());
            state.found_working.take_if(|_| is_idle);
            idle_checks = if is_idle { idle_checks + 1 } else { 0 };
            let may_stay = self.object.size() > 0 && !self.node.is_crowded();
            if idle_checks > 0 && !(may_stay && (idle_checks < IDLE_CHECKS_KEPT || self.alarm_is_near())) {
                self.grant.begin_leaving(&mut state);
            }
        }
    }

    fn alarm_is_near(&self) -> bool {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        self.object.alarm().is_some_and(|at_ms| Duration::from_millis(at_ms).abs_diff(now) < ALARM_HORIZON)
    }

    /// Puts the object's files in place, and tells the process that the object is its own. Gives nothing if it belongs in another.
    async fn place(&self, place: Place) -> Result<Option<Arc<Placement>>, Refusal> {
        let (host, key) = (self.host(), *self.key());
        if self.needs_restore {
            self.object.restore_on_demand(&host.folder.of(key.namespace)).await?;
        }
        if self.object.promise().is_some() {
            return Err(Refusal::Unavailable("it is being restored to a bookmark".into()));
        }
        let guest_list = Box::pin(self.read_guests()).await;
        if guest_list.as_ref().is_some_and(|guests| self.is_misplaced_with(guests)) {
            return Ok(None);
        }
        let process = host.process().await?.clone();
        disk_shares::admit(self.node, host, &self.object).await;
        let name = self.object.name().or_else(|| self.grant.state.lock().name.take());
        self.grant.state.lock().name.clone_from(&name);
        // An inert instance may have opened the database before its file was there...
        self.stop_instances().await;
        host.saved.enter(&self.object.gate());
        host.intake().hold(self.object.clone(), Arc::downgrade(self.grant), name.clone(), place);
        if let Some(suspect) = self.suspect.filter(|suspect| suspect.failures > 0) {
            self.count_failures(&process, suspect).await;
        }
        if let Some(list) = guest_list {
            self.expect_guests(list).await;
        }
        let named = AtomicBool::new(name.is_some());
        loop {
            let grant = Order::Grant { key, name: name.as_deref().map(Into::into) };
            if !self.post(&grant) {
                host.orders.change_grant(grant).await;
            }
            // ...or have been made just before the grant arrived. One that a timer made just after may have calls.
            if self.has_no_instance() || host.orders.change_grant(Order::Confirm(key)).await {
                break;
            }
            self.stop_instances().await;
        }

        counter!("leasehold_object_opens_total").increment(1);
        let gate = ObjectGate {
            host: self.seat.host.clone(),
            key,
            saved: self.object.gate(),
            cut: self.cut.clone(),
        };
        let class = self.class.clone();
        let agent = self.agent.get_or_init(|| Agent::within(process.agent())).clone();
        Ok(Some(Arc::new(Placement {
            process,
            class,
            gate: gate.into(),
            guests: self.guests.clone(),
            named,
            woken: AtomicBool::new(false),
            queue: OnceLock::new(),
            agent,
        })))
    }

    /// Comes before the grant, so that an alarm is given up even if its object's constructor never returns.
    async fn count_failures(&self, process: &Process, suspect: Suspect) {
        let (key, Suspect { alarm_ms, failures, .. }) = (*self.key(), suspect);
        self.host().orders.change_grant(Order::CountFailures { key, alarm_ms, failures }).await;
        if suspect.is_given_up() {
            let function = &self.host().version.function_name;
            tracing::warn!(function, object = %key, "giving up an alarm that keeps ending its process");
            // If this fails, the glue skips the handler, and workerd then clears the alarm.
            _ = process.order(&[Order::Disarm(key)]).await;
        }
    }

    /// Says whether it could. Only an object with no instance can do without the glue's answer.
    pub fn post(&self, order: &Order) -> bool {
        let host = self.host();
        let board =
            host.drained().ok().filter(|it| !it.is_running(self.key())).and_then(|it| it.noticeboard());
        let process = host.started().filter(|process| process.is_alive() && !host.runner.is_killed());
        board.zip(process).is_some_and(|(board, process)| host.orders.post(order, process, &board))
    }

    fn has_no_instance(&self) -> bool {
        self.host().drained().is_ok_and(|intake| !intake.is_running(self.key()))
    }

    /// Resolves once the ring shows that the object has no stray instance. If the process can't show
    /// that, it is being ended, and this never resolves.
    async fn stop_instances(&self) {
        let host = self.host();
        let mut aborts = 0;
        while !self.has_no_instance() {
            if aborts == MOST_ABORTS {
                host.fail("an object ignores the order to abort");
            }
            self.order_instance(Order::Abort(*self.key()), || ()).await;
            aborts += 1;
            sleep(pause_after(aborts)).await;
        }
    }
}
