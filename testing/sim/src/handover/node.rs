//! Stands in for the node's side of one object: it holds and admits calls, runs the [`HandOver`] only
//! when the real node would, and checks each of its actions.

use std::time::{Duration, Instant};

use leasehold_objects::handover::{
    Action, Activity, CALL_GRACE, DEADLINE, Departure, Facts, HandOver, LONGEST_STALL, Manner, Task,
    WORK_LIMIT, Work,
};

use super::{
    Check, ensure,
    process::{Call, Instance, Mood, Order, Process},
};
use crate::dice::Dice;

/// The next home is left this much of the 15 s, after the slowest reaping and saving here.
const NEXT_HOME: Duration = Duration::from_secs(2);

pub struct Leaving {
    hand_over: HandOver,
    began: Duration,
    manner: Manner,
    wake_at: Option<Duration>,
    /// Its present task, and when that ends unless it is an order.
    task: Option<(Task, Duration)>,
    tasks: u64,
    /// What it is woken for when they change: its calls, and whether it is needed, must stay, and has lost its process.
    noticed: Option<(u64, [bool; 3])>,
    work: Work,
    is_cut: bool,
}

pub enum Phase {
    Serving,
    Leaving(Box<Leaving>),
    Left { kept_files: bool },
}

pub struct Object {
    pub number: usize,
    pub phase: Phase,
    pub is_worth_keeping: bool,
    pub has_socket: bool,
    pub has_guests: bool,
    /// How many writes it had made when its guests were listed.
    pub listed_at: Option<u64>,
    pub has_facets: bool,
    /// In a thousand steps, how often it is called. Only an order moves one that never is.
    pub call_rate: u64,
    pub held_calls: Vec<usize>,
    pub departure: Option<Departure>,
    /// Whether it takes calls though its process is retired.
    pub serves_on: bool,
    /// Since when a move or a deploy has held its calls.
    pub needed_since: Option<Duration>,
    /// Whether it could still take calls when a move began.
    pub was_open_to_hold: bool,
    pub saved: u64,
    /// Whether its process need no longer stay for its files.
    pub is_closed: bool,
}

/// What the objects of one run share.
pub struct World<'a> {
    pub origin: Instant,
    pub now: Duration,
    pub dice: &'a Dice,
    pub process: Process,
    /// How often each call has run.
    pub runs: Vec<u32>,
    /// Whether a hand-over has had the process killed.
    pub has_killed: bool,
    /// Whether a move is waiting for all the objects to rest.
    pub is_hold_open: bool,
    pub is_retired: bool,
}

impl World<'_> {
    pub fn has_ended(&self) -> bool {
        self.process.reaped_at.is_some_and(|at| self.now >= at)
    }

    pub fn send(&mut self, object: usize, id: usize, is_awaited: bool) {
        let takes = self.dice.millis(0..self.dice.pick(&[20, 20, 20, 300, 300, 5000]));
        let (ends, is_quick) = (self.now + takes, takes < Duration::from_millis(20));
        self.process.residents[object].calls_ever += 1;
        self.process.residents[object].calls.push(Call {
            id,
            ends,
            has_run: false,
            is_answered: false,
            saved_at: ends,
            is_quick,
            is_awaited,
        });
    }
}

impl Object {
    pub fn leave(&mut self, world: &World, manner: Manner) {
        if matches!(self.phase, Phase::Serving) {
            self.phase = Phase::Leaving(Box::new(Leaving {
                hand_over: HandOver::new(
                    world.origin + world.now,
                    world.process.residents[self.number].calls_in_flight(),
                    manner,
                ),
                began: world.now,
                manner,
                wake_at: None,
                task: None,
                tasks: 0,
                noticed: None,
                work: Work::None,
                is_cut: false,
            }));
        }
    }

    /// `None` unless it is leaving.
    pub fn activity(&self) -> Option<Activity> {
        if let Phase::Leaving(leaving) = &self.phase { Some(leaving.hand_over.activity()) } else { None }
    }

    pub fn manner(&self) -> Option<Manner> {
        if let Phase::Leaving(leaving) = &self.phase { Some(leaving.manner) } else { None }
    }

    pub fn hear(&mut self, world: &World, order: &Order, has_succeeded: bool) {
        if let Phase::Leaving(leaving) = &mut self.phase
            && leaving.tasks == order.number
        {
            match order.task {
                Task::Probe => {
                    leaving.task = Some((Task::Probe, world.process.residents[self.number].saved_at))
                }
                Task::Look => {
                    leaving.work = world.process.residents[self.number].work(world.now);
                    // A call's answer can overtake it.
                    leaving.task = Some((Task::Look, world.now + world.dice.millis(0..40)));
                }
                Task::ListGuests => {
                    self.listed_at = Some(world.process.residents[self.number].written);
                    leaving.finish(world, true);
                }
                _ => leaving.finish(world, has_succeeded),
            }
        }
    }

    /// A call, or a socket, has been broken off.
    pub fn check_breaking_off(&self, world: &World) -> Check {
        let Phase::Leaving(leaving) = &self.phase else { return Ok(()) };
        let is_excused = world.process.reaped_at.is_some();
        let is_optional = leaving.manner == Manner::Optional && self.needed_since.is_none();
        ensure(is_excused || !is_optional, "a hand-over that could wait broke something off")
    }

    pub fn step(&mut self, world: &mut World) -> Check {
        let resident = &mut world.process.residents[self.number];
        if world.now >= resident.saved_at {
            self.saved = resident.committed;
        }
        let Phase::Leaving(leaving) = &mut self.phase else { return Ok(()) };
        match leaving.task {
            Some((Task::LetGo { .. }, ends)) if world.now >= ends => {
                resident.is_held = false;
                leaving.finish(world, true);
            }
            Some((Task::Save, _)) if world.now >= resident.saved_at => leaving.finish(world, true),
            Some((Task::Probe | Task::Look | Task::DropLaggards, ends)) if world.now >= ends => {
                leaving.finish(world, true)
            }
            _ => {}
        }
        let on_trial_since = matches!(leaving.manner, Manner::Trial(_)).then_some(leaving.began);
        let is_late = on_trial_since
            .or(self.needed_since)
            .is_some_and(|since| world.now > since + LONGEST_STALL - NEXT_HOME);
        ensure(!is_late, "a hand-over missed its deadline")?;
        loop {
            let facts = self.facts(world);
            let Phase::Leaving(leaving) = &mut self.phase else { return Ok(()) };
            let noticed =
                Some((facts.turnover, [facts.must_stay, facts.needed_since.is_some(), facts.has_ended]));
            let is_due = leaving.wake_at.is_some_and(|at| world.now >= at);
            if std::mem::replace(&mut leaving.noticed, noticed) == noticed && !is_due {
                return Ok(());
            }
            leaving.wake_at = Some(world.now);
            match leaving.hand_over.next(world.origin + world.now, facts) {
                Action::Wait(until) => {
                    leaving.wake_at = until.map(|until| until - world.origin);
                    ensure(leaving.wake_at.is_none_or(|at| at > world.now), "a hand-over spins")?;
                }
                action => self.act(world, action)?,
            }
        }
    }

    /// Every second object makes way for its neighbours, and so takes its guests along even when it could stay.
    fn is_kept_by_socket(&self) -> bool {
        self.has_socket && !(self.has_guests && self.number.is_multiple_of(2))
    }

    fn facts(&self, world: &World) -> Facts {
        let resident = &world.process.residents[self.number];
        Facts {
            needed_since: self.needed_since.map(|since| world.origin + since),
            calls: resident.calls_in_flight(),
            has_promised_calls: resident.calls.iter().any(|call| call.is_awaited),
            has_open_calls: resident.calls_in_flight() > 0,
            calling_since: None,
            turnover: 2 * resident.calls_ever - u64::from(resident.calls_in_flight()),
            must_stay: world.is_hold_open && !world.is_retired,
            has_sockets: self.has_socket,
            has_guests: self.has_guests,
            has_closed_guests: false,
            has_other_work: self.is_kept_by_socket(),
            work: if let Phase::Leaving(leaving) = &self.phase { leaving.work } else { Work::None },
            is_running: resident.instance.is_some(),
            is_whole: !resident.is_half_published,
            has_facets: self.has_facets,
            is_worth_keeping: self.is_worth_keeping,
            has_ended: world.has_ended(),
            signs: Some(world.process.signs),
        }
    }

    fn act(&mut self, world: &mut World, action: Action) -> Check {
        let is_kept_by_socket = self.is_kept_by_socket();
        let Phase::Leaving(leaving) = &mut self.phase else { return Ok(()) };
        let (object, now, is_ending) = (self.number, world.now, world.process.reaped_at.is_some());
        let resident = &mut world.process.residents[object];
        match action {
            Action::Start(task) => {
                let ends = if matches!(task, Task::Probe | Task::Look) {
                    Duration::MAX
                } else {
                    now + world.dice.millis(0..200)
                };
                (leaving.task, leaving.tasks) = (Some((task, ends)), leaving.tasks + 1);
                match task {
                    Task::LetGo { .. } => {
                        let is_live = resident.instance == Some(Instance::Real) && !world.process.is_dead();
                        ensure(!is_live, "an object was let go while it could still commit")?;
                    }
                    Task::Save => self.is_closed = true,
                    Task::DropLaggards => {}
                    _ => world.process.order(Order { object, task, number: leaving.tasks }),
                }
            }
            Action::Cut => {
                leaving.is_cut = true;
                // An object that ignores aborts has its process killed in any case.
                let is_doomed = is_ending || resident.ignores_aborts;
                ensure(is_doomed || !resident.has_facet_sockets, "a facet was woken with no grant")?;
                let had_grace = now >= leaving.began + CALL_GRACE;
                ensure(is_ending || had_grace || resident.calls.is_empty(), "a call was cut with no grace")?;
                let keeps_up = match world.process.mood {
                    Mood::Slow(pause) => pause < Duration::from_millis(150),
                    ref mood => *mood == Mood::Sound,
                };
                let could_finish = keeps_up && !is_ending && resident.blocked_until.is_zero();
                let is_quick = resident.calls.iter().any(|call| call.is_quick);
                ensure(
                    !(could_finish && is_quick),
                    "a call was cut that was only waiting for its turn or the store",
                )?;
                let work = resident.work(now);
                let since = self.needed_since.map_or(leaving.began, |since| since.min(leaving.began));
                let is_early = work == Work::Promised && now < since + DEADLINE * 2 / 3;
                ensure(is_ending || !is_early, "promised work was cut while its callers could still wait")?;
                let has_time = !is_ending && now < since + DEADLINE * 2 / 3;
                let is_called = resident.calls.iter().any(|call| call.is_awaited);
                ensure(!(has_time && is_called), "a step of another object's work was cut")?;
                let is_alone = world.is_hold_open && !world.is_retired && self.was_open_to_hold;
                ensure(!(has_time && is_alone), "an object left while another's work could still call it")?;
                // Only a process that has answered nothing loses its trial.
                let is_silent = !keeps_up && now >= leaving.began + WORK_LIMIT;
                let is_spared = matches!(leaving.manner, Manner::Trial(_)) && self.needed_since.is_none();
                let is_busy = work == Work::Promised || resident.calls_in_flight() > 0;
                ensure(
                    !(is_spared && is_busy) || is_ending || is_silent,
                    "a trial cut a call or promised work",
                )?;
                let has_work = is_kept_by_socket || !resident.calls.is_empty() || work.is_pending();
                resident.calls.clear();
                if self.has_socket && !self.has_guests && !is_ending {
                    resident.wake();
                }
                if has_work {
                    self.check_breaking_off(world)?;
                }
            }
            Action::Kill(reason) => {
                let is_blocked = resident.blocked_until > leaving.began + Duration::from_secs(2);
                let is_frozen = resident.ignores_aborts;
                let is_stuck = match world.process.mood {
                    Mood::Sound => is_blocked,
                    // A few turns are enough, and it has them well within the deadline.
                    Mood::Slow(pause) => is_blocked || pause > Duration::from_millis(150),
                    _ => true,
                };
                let is_needed = self.needed_since.is_some() || matches!(leaving.manner, Manner::Trial(_));
                ensure(
                    is_ending || is_frozen || is_needed && is_stuck,
                    format!("a needless kill: {reason}"),
                )?;
                world.process.kill(now, world.dice);
                world.has_killed = true;
            }
            Action::CallOff => {
                // A look that is left behind changes nothing.
                let is_looking = matches!(leaving.task, Some((Task::Look, _)));
                let stands = resident.is_granted
                    && !leaving.is_cut
                    && (is_looking || !world.process.owes_answer_for(object));
                if let (Manner::Trial(_), Some(departure)) = (leaving.manner, &mut self.departure) {
                    departure.called_off(world.origin + now, now - leaving.began);
                }
                self.serves_on = world.is_retired;
                ensure(stands, "a hand-over was called off too late")?;
                self.phase = Phase::Serving;
                self.held_calls.drain(..).for_each(|id| world.send(object, id, false));
            }
            Action::Done { keep_files } => self.reopen(world, keep_files)?,
            Action::Wait(_) => {}
        }
        Ok(())
    }

    /// The next process takes the object, and runs the calls that were held.
    fn reopen(&mut self, world: &mut World, kept_files: bool) -> Check {
        let (process, resident) = (&world.process, &world.process.residents[self.number]);
        let may_run = resident.is_granted || resident.instance == Some(Instance::Real);
        ensure(process.is_dead() || !may_run, "an object is in two processes")?;
        ensure(!process.owes_answer_for(self.number), "an order could meet the object's next grant")?;
        ensure(resident.calls.is_empty(), "a call was left in flight")?;
        ensure(self.saved == resident.committed, "the next process could confirm what is not saved")?;
        if kept_files {
            ensure(resident.written == self.saved, "a file was kept that differs from what is saved")?;
            let is_open = resident.instance == Some(Instance::Inert { has_file: true });
            ensure(process.is_dead() || !is_open, "a file was kept that the old process has open")?;
        }
        self.held_calls.drain(..).for_each(|id| world.runs[id] += 1);
        self.phase = Phase::Left { kept_files };
        Ok(())
    }
}

impl Leaving {
    fn finish(&mut self, world: &World, has_succeeded: bool) {
        (self.task, self.wake_at) = (None, Some(world.now));
        self.hand_over.finished(world.origin + world.now, has_succeeded);
    }
}
