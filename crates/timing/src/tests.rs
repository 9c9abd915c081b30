use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use futures::executor::block_on;
use leasehold_model::{Address, Incarnation, Slot, TenantId};
use parking_lot::Mutex;

use crate::{
    Phase::*,
    timer::{Course, Leg},
    *,
};

/// A leg with made-up times, which count from `origin`.
fn leg(origin: Instant, stamps: &[(u32, Phase)], ended: Option<u32>, calls: Vec<Timer>) -> Timer {
    let start = stamps[0].0;
    let stamps = stamps.iter().map(|(at, phase)| (at - start, *phase)).collect();
    let course = Course { stamps, departures: Vec::new(), calls, ended: ended.map(|at| at - start) };
    Timer(Arc::new(Leg {
        began: origin + Duration::from_micros(start.into()),
        depth: 0,
        course: Mutex::new(course),
    }))
}

fn path(timer: &Timer, has_failed: bool) -> Vec<(Phase, u32)> {
    timer.path(u32::MAX, has_failed).iter().map(|stretch| (stretch.phase, stretch.micros)).collect()
}

fn request(outcome: Outcome) -> Request {
    Request { ray: 7, tenant: TenantId([1; 16]), function: None, is_write: true, outcome }
}

#[test]
fn of_calls_that_overlap_the_last_to_end_is_on_the_path() {
    let now = Instant::now();
    let call = |phase, from, until| leg(now, &[(from, phase)], Some(until), Vec::new());
    let calls = vec![call(Opening, 20, 30), call(Pacing, 40, 80), call(Held, 45, 90)];
    let handler = leg(now, &[(0, Routing), (10, Handler)], Some(100), calls);
    let expected = [(Routing, 10), (Handler, 10), (Opening, 10), (Handler, 15), (Held, 45), (Handler, 10)];
    assert_eq!(path(&handler, false), expected);
}

#[test]
fn a_call_that_has_not_ended_delayed_only_a_request_that_failed() {
    let now = Instant::now();
    let call = leg(now, &[(20, Relaying), (30, Held), (500, Opening)], None, Vec::new());
    let handler = leg(now, &[(0, Handler)], Some(100), vec![call]);
    assert_eq!(path(&handler, false), [(Handler, 100)]);
    assert_eq!(path(&handler, true), [(Handler, 20), (Relaying, 10), (Held, 70)]);
}

#[test]
fn a_path_adds_up_to_its_leg_whatever_its_calls() {
    use rand::{RngExt, SeedableRng, rngs::StdRng};
    fn random(rng: &mut StdRng, now: Instant, from: u32, depth: u32) -> Timer {
        let mut at = from;
        let mut stamps = Vec::new();
        for _ in 0..4 {
            stamps.push((at, [Handler, Object, Gate, Held][rng.random_range(0..4)]));
            at += rng.random_range(0..50);
        }
        let calls = (0..depth * 3).map(|_| {
            let from = rng.random_range(from..at + 20);
            random(rng, now, from, depth - 1)
        });
        let calls = calls.collect();
        leg(now, &stamps, (depth == 3 || rng.random_bool(0.8)).then_some(at), calls)
    }
    for seed in 0..200 {
        let timer = random(&mut StdRng::seed_from_u64(seed), Instant::now(), 0, 3);
        let length = timer.0.course.lock().ended.unwrap();
        assert_eq!(
            path(&timer, seed % 2 == 0).iter().map(|(_, micros)| micros).sum::<u32>(),
            length,
            "{seed}"
        );
    }
}

#[test]
fn a_wait_at_the_gate_is_explained_by_the_batch_that_ended_it() {
    let (owner, scribe) = (Incarnation([3; 8]), Address::from("scribe"));
    let before = Instant::now();
    saves::receipt(owner, Slot(5), &scribe);
    saves::receipt(owner, Slot(5), &"second".into());
    saves::saved(Slot(5), Duration::from_secs(20));
    let waiting = leg(before - Duration::from_secs(30), &[(0, Gate)], Some(90_000_000), Vec::new());
    let path = waiting.path(u32::MAX, false);
    assert_eq!(Vec::from_iter(path.iter().map(|it| it.phase)), [Batching, Scribe, Gate]);
    assert_eq!(path[1].away, Some((scribe, saves::leg_of(owner, Slot(5)))));
    assert!(path[1].micros.abs_diff(20_000_000) <= 1);
}

#[test]
fn a_call_belongs_to_its_callers_leg_only_while_that_is_the_only_one() {
    let (ours, theirs) = (Caller::Request(TenantId([1; 16]), 9), Caller::Request(TenantId([2; 16]), 9));
    let timer = Timer::begin(Handler);
    let first = block_on(Timer::time(timer.clone(), async { run_as(ours) }));
    assert!(Timer::for_call(ours).is_some() && Timer::for_call(theirs).is_none());
    let second = run_as(ours);
    assert!(Timer::for_call(ours).is_none());
    drop((first, second));
    assert!(Timer::for_call(ours).is_none());
    assert_eq!(timer.0.course.lock().calls.len(), 1);
}

#[test]
fn a_leg_ends_when_its_work_is_dropped_and_holds_only_so_many_stamps() {
    let timer = Timer::begin(Routing);
    let work = Timer::time(timer.clone(), async {
        (0..1000).for_each(|leg| leave_for(Calling, &"owner".into(), leg));
        std::future::pending::<()>().await;
    });
    assert!(futures::FutureExt::now_or_never(work).is_none());
    let course = timer.0.course.lock();
    assert!(course.ended.is_some() && course.stamps.len() == 64);
    assert_eq!((course.departures.len(), course.departures[62].2), (63, 999));
}

#[test]
fn other_nodes_fill_in_their_legs_and_a_silent_one_is_named() {
    let entry = leg(Instant::now(), &[(0, Routing), (90, Door), (100, Forwarding)], Some(1100), Vec::new());
    entry.0.course.lock().departures.push((2, "home".into(), 1));
    let ask = async |node: Address, question: Question| {
        let stretch = |phase, micros, away| Stretch { phase, micros, away };
        assert!(question.has_failed);
        (&*node.0 == "home")
            .then(|| vec![stretch(Handler, 200, None), stretch(Calling, 600, Some(("owner".into(), 2)))])
    };
    let sampled = Sampled { request: request(Outcome::Abandoned), timer: entry, weight: 1 };
    let trace = block_on(sampled.trace(&"entry".into(), ask));
    let parts = Vec::from_iter(trace.parts.iter().map(|part| (part.phase, &*part.node, part.micros)));
    let there = (Forwarding, "home", 100);
    assert_eq!(
        parts,
        [(Routing, "entry", 100), there, (Handler, "home", 200), (Unseen, "owner", 600), there]
    );
}

#[test]
fn the_sample_has_each_rare_slow_request_and_its_weights_give_the_true_bands() {
    let now = Instant::now();
    for number in 0..1000 {
        let (phase, micros, outcome) = match number {
            0..10 => (Held, 2_000_000, Outcome::Abandoned),
            10..500 => (Door, 100, Outcome::Shed),
            _ => (Handler, 5000, Outcome::Ok),
        };
        sample(&leg(now, &[(0, phase)], Some(micros), Vec::new()), request(outcome));
    }
    let sampled = take_sample();
    let traces =
        Vec::from_iter(sampled.iter().map(|it| block_on(it.trace(&"a".into(), |_, _| async { None }))));
    assert_eq!(Vec::from_iter(traces.iter().map(|trace| trace.weight)), [500.0, 490.0, 10.0]);
    let Breakdown { typical, slowest, culprits, .. } = Breakdown::of(&traces);
    assert!((typical.phases_ms[&Handler] - 5.0).abs() < 1e-6 && typical.failed_share == 0.0);
    assert!((slowest.ms() - 2000.0).abs() < 1e-6 && slowest.failed_share > 0.999);
    assert_eq!((&*culprits[0].node, culprits[0].phase), ("a", Held));
    assert!(take_sample().is_empty());
}
