//! Runs the production hand-over against a modelled process. A seed picks the objects, their calls and alarms,
//! what ails the process, and when each of a move, a deploy, an eviction and growth begins, so that any of
//! them can meet any step of another.

mod node;
mod process;

use std::time::{Duration, Instant};

use leasehold_objects::handover::{
    Activity, Departure, Doing, LONGEST_STALL, Manner, Step, Trial, WORK_LIMIT, Work,
};

use self::{
    node::{Object, Phase, World},
    process::{Instance, Mood, Process, Resident},
};
use crate::{Violation, dice::Dice};

/// The broken variants of the hand-over that [`run_hand_over`] must catch, with what each gets wrong.
pub const HAND_OVER_FLAWS: [(&str, &str); 18] = [
    ("leaves-alone", "an object leaves in a move as soon as its own work has ended"),
    ("stale-look", "a look at an object's work counts though a call has ended since it was sent"),
    ("no-grace", "calls in flight get no time to finish"),
    ("fixed-grace", "calls get no more time on a slow node or behind a slow store"),
    ("revokes-before-cut", "a call can meet an inert object, whose error is not retryable"),
    ("calls-off-unanswered", "a hand-over is called off while its order is on the way"),
    ("cuts-work", "a hand-over that nobody needs goes ahead though the object has work"),
    ("no-stall-for-work", "callers are never held for work that the object has promised"),
    ("facets-wake", "sockets are cut before the facets that they would wake are dropped"),
    ("aborts-unlisted", "an object is aborted before its sockets are listed"),
    ("trusts-abort", "the answer to an abort is taken for proof"),
    ("abort-left-behind", "an abort's answer is not waited for"),
    ("kill-is-the-end", "a process counts as gone once it is killed"),
    ("keeps-open-file", "a file is kept though its process died with it open"),
    ("no-second-close", "a file is kept without a second look for an instance"),
    ("reopens-unsaved", "the next process starts before the last one's commits are saved"),
    ("trial-cuts", "a hold that is on trial cuts calls and promised work, as a forced one does"),
    ("old-code-stays", "an object stays in an outdated process for as long as it has work left"),
];

const RUN: Duration = Duration::from_secs(45);

type Check<T = ()> = Result<T, String>;

fn ensure(holds: bool, otherwise: impl Into<String>) -> Check {
    holds.then_some(()).ok_or_else(|| otherwise.into())
}

enum Move {
    At(Duration),
    Hold { since: Duration },
    Releasing,
}

struct Run<'a> {
    world: World<'a>,
    objects: Vec<Object>,
    /// For each object, when it is evicted and when it outgrows its process.
    own_times: Vec<[Duration; 2]>,
    moving: Move,
    /// A queue of calls to other objects of the moving shards, and the share that finishes each second.
    crowd: (f64, f64),
    deploy_at: Duration,
    /// How long after that its objects may serve on.
    time_for_work: Duration,
    afterwork_until: Duration,
}

/// How many objects left with their files, and how many without.
pub fn run_hand_over(seed: u64, sockets_hibernate: bool) -> Result<[usize; 2], Violation> {
    let dice = Dice::new(seed);
    let mut run = Run::new(&dice);
    run.objects.iter_mut().for_each(|object| object.has_guests = object.has_socket && sockets_hibernate);
    while run.world.now < RUN && !run.objects.iter().all(|it| matches!(it.phase, Phase::Left { .. })) {
        run.step().map_err(|what| Violation { at: run.world.now, what })?;
    }
    let count = |kept| {
        run.objects
            .iter()
            .filter(|it| matches!(it.phase, Phase::Left { kept_files } if kept_files == kept))
            .count()
    };
    Ok([true, false].map(count))
}

impl<'a> Run<'a> {
    fn new(dice: &'a Dice) -> Self {
        let soon = || dice.millis(0..dice.pick(&[600, 600, 5000]));
        let perhaps = |chance| if dice.per_mille(chance) { soon() } else { Duration::MAX };
        let from = soon();
        let mood = match dice.within(0..8) {
            0 => Mood::Slow(dice.millis(0..dice.pick(&[150, 4000]))),
            1 => Mood::Looping(from..from + dice.millis(0..30_000)),
            2 => Mood::Hung(from),
            3 => Mood::Dies(from),
            _ => Mood::Sound,
        };
        let object = |number| {
            let (has_socket, has_facets) = (dice.per_mille(300), dice.per_mille(200));
            let instance = dice.pick(&[None, Some(Instance::Real)]);
            let work =
                instance.map_or(Work::None, |_| dice.pick(&[Work::None, Work::Background, Work::Promised]));
            let resident = Resident {
                is_granted: true,
                instance,
                calls: Vec::new(),
                calls_ever: 0,
                written: 0,
                committed: 0,
                saved_at: Duration::ZERO,
                is_half_published: false,
                is_held: true,
                is_frozen: false,
                has_facet_sockets: has_socket && has_facets,
                blocked_until: if dice.per_mille(50) { dice.millis(0..30_000) } else { Duration::ZERO },
                ignores_aborts: dice.per_mille(20),
                wakings: dice.pick(&[0, 0, 10, 50]),
                writes: dice.pick(&[0, 50]),
                work: (work, soon() * dice.pick(&[1, 9])),
            };
            let object = Object {
                number,
                phase: Phase::Serving,
                is_worth_keeping: dice.per_mille(500),
                has_socket,
                has_guests: false,
                listed_at: None,
                has_facets,
                call_rate: dice.pick(&[0, 15, 15, 15]),
                held_calls: Vec::new(),
                departure: None,
                serves_on: false,
                needed_since: None,
                was_open_to_hold: false,
                saved: 0,
                is_closed: false,
            };
            (object, resident)
        };
        let (objects, residents): (Vec<_>, _) = (0..dice.within(1..5) as usize).map(object).unzip();
        let process = Process::new(mood, dice.millis(0..dice.pick(&[30, 30, 700])), residents);
        Self {
            world: World {
                origin: Instant::now(),
                now: Duration::ZERO,
                dice,
                process,
                runs: Vec::new(),
                has_killed: false,
                is_hold_open: false,
                is_retired: false,
            },
            own_times: objects.iter().map(|_| [perhaps(300), perhaps(300)]).collect(),
            objects,
            moving: Move::At(perhaps(500)),
            crowd: (dice.pick(&[0.0, 0.0, 5.0, 5000.0]), dice.pick(&[0.0, 0.4, 5.0])),
            deploy_at: perhaps(500),
            time_for_work: Duration::from_secs(dice.pick(&[0, 3, 20])),
            afterwork_until: dice.millis(0..dice.pick(&[1, 3000, 40_000])),
        }
    }

    fn step(&mut self) -> Check {
        let elapsed = self.world.dice.millis(1..10);
        self.world.now += elapsed;
        let output = self.world.process.step(self.world.now, elapsed, self.world.dice)?;
        output.runs.iter().for_each(|id| self.world.runs[*id] += 1);
        ensure(output.runs.iter().all(|id| self.world.runs[*id] == 1), "a call ran twice")?;
        for object in output.broken_off {
            self.objects[object].check_breaking_off(&self.world)?;
        }
        for (order, has_succeeded) in output.answers {
            self.objects[order.object].hear(&self.world, &order, has_succeeded);
        }
        self.move_shards(elapsed);
        self.retire();
        (0..self.objects.len()).try_for_each(|number| self.step_object(number))
    }

    fn move_shards(&mut self, elapsed: Duration) {
        let (now, world) = (self.world.now, &mut self.world);
        match self.moving {
            Move::At(at) if now >= at => {
                for object in &mut self.objects {
                    object.needed_since.get_or_insert(now);
                    object.leave(world, Manner::Forced);
                    object.was_open_to_hold = object.activity() != Some(Activity::Stopping);
                }
                (self.moving, world.is_hold_open) = (Move::Hold { since: now }, true);
            }
            Move::Hold { since } => {
                self.crowd.0 *= 1.0 - self.crowd.1 * elapsed.as_secs_f64();
                let is_working = |object: &Object| object.activity() == Some(Activity::Working);
                if now >= since + WORK_LIMIT || self.crowd.0 < 1.0 && !self.objects.iter().any(is_working) {
                    (self.moving, world.is_hold_open) = (Move::Releasing, false);
                } else if now < since + WORK_LIMIT / 2 && !world.process.is_dead() {
                    let open = self
                        .objects
                        .iter()
                        .filter(|it| it.activity().is_some_and(|it| it != Activity::Stopping));
                    for object in open.filter(|_| world.dice.per_mille(5)).collect::<Vec<_>>() {
                        world.runs.push(0);
                        world.send(object.number, world.runs.len() - 1, true);
                    }
                }
            }
            _ => {}
        }
    }

    /// The process ends once its objects have all been stopped, and have closed what is worth keeping.
    fn retire(&mut self) {
        let world = &mut self.world;
        world.is_retired = world.now >= self.deploy_at;
        let is_done = |it: &Object| {
            let has_more = it.is_worth_keeping || it.has_guests && it.listed_at.is_none();
            it.is_closed || it.activity() == Some(Activity::Stopping) && !has_more
        };
        let may_end =
            world.is_retired && world.now >= self.afterwork_until && self.objects.iter().all(is_done);
        if may_end && world.process.reaped_at.is_none() {
            world.process.kill(world.now, world.dice);
        }
    }

    /// For an object that serves in a retired process.
    fn depart(object: &mut Object, world: &World, deadline: Duration) -> Option<Manner> {
        let (now, resident) = (world.origin + world.now, &world.process.residents[object.number]);
        let departure = object.departure.get_or_insert(Departure::new(now, world.origin + deadline));
        let at_once = if world.now < deadline { Manner::Trial(Trial::BRIEF) } else { Manner::Forced };
        if !object.held_calls.is_empty() {
            return Some(at_once);
        }
        let doing = match (resident.work(world.now), resident.calls_in_flight()) {
            (Work::Promised, _) => Doing::OldWork,
            (_, 0) => Doing::Nothing,
            _ => Doing::NewWork,
        };
        object.serves_on |= doing != Doing::Nothing;
        match departure.next(now, doing) {
            Step::Serve(_) | Step::BeginRound => None,
            Step::Pause => Some(at_once),
            Step::Try(trial) => Some(Manner::Trial(trial)),
            Step::Force => Some(Manner::Forced),
        }
    }

    fn step_object(&mut self, number: usize) -> Check {
        let (world, object) = (&mut self.world, &mut self.objects[number]);
        if matches!(object.phase, Phase::Left { .. }) {
            return Ok(());
        }
        let now = world.now;
        let is_open = matches!(object.phase, Phase::Serving) && matches!(self.moving, Move::At(_));
        if world.dice.per_mille(object.call_rate) && !world.process.is_dead() {
            let id = world.runs.len();
            world.runs.push(0);
            match is_open && (!world.is_retired || object.serves_on) {
                true => world.send(number, id, false),
                false => object.held_calls.push(id),
            }
        }

        let [evicted_at, outgrown_at] = &mut self.own_times[number];
        let deadline = self.deploy_at.saturating_add(self.time_for_work);
        if now >= *evicted_at || world.has_ended() {
            object.leave(world, Manner::Forced);
        } else if world.is_retired && matches!(object.phase, Phase::Serving) {
            Self::depart(object, world, deadline).inspect(|manner| object.leave(world, *manner));
        } else if now >= *outgrown_at && matches!(object.phase, Phase::Serving) {
            *outgrown_at = now + world.dice.millis(0..3000);
            object.leave(world, Manner::Optional);
        }
        let is_forced = object.manner() == Some(Manner::Forced);
        if world.is_retired && (is_forced || object.manner() == Some(Manner::Optional) && now >= deadline) {
            object.needed_since.get_or_insert(now);
        }
        object.step(world)?;

        let is_in_order = !world.has_killed && !matches!(world.process.mood, Mood::Dies(_));
        let has_lost_files =
            object.is_worth_keeping && matches!(object.phase, Phase::Left { kept_files: false });
        ensure(!(is_in_order && has_lost_files), "a file that could have been kept was not")?;
        let has_lost_guests = object.has_guests && object.is_closed && object.listed_at.is_none();
        ensure(!(is_in_order && has_lost_guests), "sockets that could have been kept were not")?;
        let written = world.process.residents[number].written;
        ensure(
            object.listed_at.is_none_or(|then| then == written),
            "an object ran after its sockets were listed",
        )?;
        ensure(now < deadline.saturating_add(LONGEST_STALL + WORK_LIMIT), "old code stayed after a deploy")
    }
}
