//! Broken histories, each beside the sound one that it differs from.

use serde_json::{Value, json};

use super::lines::{Lines, Schedule};
use super::sightings::{Availability, OLDEST, Sightings};
use super::waiting::Standing;
use super::{Buyers, EventFigures, Share};
use crate::history::Breach::{self, *};
use crate::history::{Call, History, Micros, Outcome};
use crate::workload::seat_ledger::{self, Line, Part, key_of};
use crate::{Summary, Tallies};

const SEATS: u64 = 10;
const SECOND: Micros = 1_000_000;

fn line(cart: u64) -> Line {
    serde_json::from_value(
        json!({"key": cart.to_string(), "action": "hold", "cart": cart.to_string(), "seats": [cart]}),
    )
    .unwrap()
}

/// Cart n holds seat n as version n, and is told so at second n.
fn hold(cart: u64) -> Call {
    let outcome = Outcome::Wrote(key_of(&cart.to_string()), Part::Holder(cart).seen(cart, cart));
    Call { start: cart * SECOND - 10, end: cart * SECOND, outcome, timed: true }
}

fn breaches(calls: Vec<Call>, lines: &[Line]) -> Vec<Breach> {
    let ledger = seat_ledger::replay(lines, |breach, evidence| panic!("{breach:?}: {evidence}"));
    History { object: "block".into(), calls, ledger }.violations().iter().map(|found| found.breach).collect()
}

/// Of an idle block and one with two holds. Gives the oldest poll's age in milliseconds too.
fn judge(sightings: Sightings) -> (Vec<Breach>, f64) {
    let (mut blocks, mut found) = ([Vec::new(), vec![hold(1), hold(2)]], Vec::new());
    let ages = sightings.add_to(&mut blocks, SEATS, |_| found.push(GarbledAnswer));
    let [idle, busy] = blocks;
    found.extend([breaches(idle, &[]), breaches(busy, &[line(1), line(2)])].concat());
    (found, ages.iter().map(|ages| ages.quantile_ms(1.0)).fold(0.0, f64::max))
}

/// Each is the busy block's version and free seats, and when the poll began.
fn polled(polls: &[(u64, u64, Micros)]) -> (Vec<Breach>, f64) {
    let mut sightings = Sightings::default();
    for &(version, free, start) in polls {
        sightings.add_poll(
            Availability { versions: vec![0, version], free: vec![SEATS, free] },
            0,
            start,
            start + 5,
        );
    }
    judge(sightings)
}

#[test]
fn a_poll_may_be_a_second_old_and_no_older() {
    let (found, age) = polled(&[(1, 9, 2 * SECOND + OLDEST)]);
    assert!(found.is_empty() && (1000.0..1016.0).contains(&age), "{found:?} {age}");
    assert_eq!(polled(&[(1, 9, 2 * SECOND + OLDEST + 1)]).0, [StaleAnswer]);
    assert_eq!(polled(&[(2, 8, 60 * SECOND)]), (vec![], 0.0), "what has not changed is not old");
}

#[test]
fn one_wrong_poll_is_found_among_right_ones_with_the_same_answer() {
    let right = (1, 9, SECOND + 10);
    assert_eq!(polled(&[right, right]).0, []);
    assert_eq!(polled(&[right, (1, 9, 4 * SECOND), right]).0, [StaleAnswer]);
    assert_eq!(
        polled(&[right, (1, 9, 10), right]).0,
        [StaleAnswer],
        "it showed a hold that was yet to be sent"
    );
}

#[test]
fn a_poll_must_show_what_the_ledger_had() {
    for (version, free) in [(2, 9), (2, SEATS + 1), (3, 7)] {
        assert_eq!(polled(&[(version, free, 2 * SECOND)]).0, [ForkedState], "{version} {free}");
    }
    let mut short = Sightings::default();
    short.add_poll(Availability { versions: vec![0, 0], free: vec![SEATS] }, 0, 0, 1);
    assert_eq!(judge(short).0, [GarbledAnswer]);
}

#[test]
fn of_the_processes_that_share_a_block_just_one_answers_for_each_write() {
    let judged_by = |index, calls| {
        let share = Share { index, processes: 2, ..Share::alone(1) };
        let (buyers, mut lines) =
            (Buyers { sale: String::new(), share, secret: String::new() }, [line(1), line(2)]);
        lines.iter_mut().for_each(|line| line.disown_unless(|cart| buyers.owns(cart)));
        breaches(calls, &lines)
    };
    assert_eq!([judged_by(0, vec![hold(2)]), judged_by(1, vec![hold(1)])], [[], []]);
    assert_eq!([judged_by(0, vec![]), judged_by(1, vec![])], [[PhantomWrite], [PhantomWrite]]);
    assert!(judged_by(1, vec![hold(1), hold(3)]).contains(&LostWrite));
}

/// Two people, who arrive at the opening. Update n is due at second n.
fn lines() -> Lines {
    Lines::new(Schedule { opened: 0, every: SECOND as i64 }, 2, [0, 0].into_iter())
}

fn greeting(place: u64, sequence: u64) -> Value {
    json!({"room": 0, "place": place, "sequence": sequence})
}

fn update(sequence: u64, number: u64) -> Value {
    json!({"sequence": sequence, "number": number, "admitted": number, "versions": [0, 1], "free": [SEATS, 9]})
}

/// Null closes the person's socket.
fn first_breach(frames: &[(usize, Value)]) -> Option<Breach> {
    let mut lines = lines();
    frames.iter().find_map(|(person, frame)| {
        if frame.is_null() {
            lines.hang_up(*person);
            return None;
        }
        Some(lines.hear(*person, frame.to_string().as_bytes(), 9 * SECOND).err()?.0)
    })
}

#[test]
fn a_socket_brings_each_of_its_rooms_frames_once_and_in_order() {
    let after = |frames: &[Value]| {
        first_breach(&Vec::from_iter(
            [&[greeting(1, 0)], frames].concat().into_iter().map(|frame| (0, frame)),
        ))
    };
    assert_eq!(after(&[update(1, 1), update(2, 4)]), None, "a room may skip the board's updates");
    assert_eq!(after(&[update(2, 2)]), Some(LostFrame));
    assert_eq!(after(&[update(1, 1), update(3, 3), update(2, 2)]), Some(LostFrame));
    assert_eq!(after(&[update(1, 1), update(1, 1)]), Some(RepeatedFrame));
    assert_eq!(after(&[update(1, 2), update(2, 1)]), Some(StaleAnswer));
    assert_eq!(after(&[update(1, u64::MAX)]), Some(GarbledAnswer));
    assert_eq!(after(&[json!("pong")]), Some(GarbledAnswer));
}

#[test]
fn a_room_keeps_what_it_has_told_anyone() {
    let after = |frames: &[(usize, Value)]| {
        let before = [(0, greeting(1, 0)), (0, update(1, 1)), (0, update(2, 3)), (0, Value::Null)];
        first_breach(&[&before, frames].concat())
    };
    assert_eq!(
        after(&[(0, greeting(1, 5)), (0, update(5, 6)), (1, greeting(2, 2)), (1, update(2, 3))]),
        None
    );
    assert_eq!(after(&[(0, greeting(2, 2))]), Some(LostWrite));
    assert_eq!(after(&[(1, greeting(1, 2))]), Some(LostWrite));
    assert_eq!(after(&[(0, greeting(1, 1))]), Some(StaleAnswer));
    assert_eq!(after(&[(1, greeting(2, 2)), (1, update(2, 4))]), Some(ForkedState));
    assert_eq!(after(&[(1, greeting(2, 2)), (1, update(3, 4))]), Some(LostFrame));
    assert_eq!(after(&[(1, json!({"room": 2, "place": 1, "sequence": 0}))]), Some(GarbledAnswer));
}

#[test]
fn an_update_is_judged_by_the_ledger_as_a_poll_that_began_when_it_was_due() {
    let heard = |number| {
        let (mut lines, mut sightings) = (lines(), Sightings::default());
        for frame in [greeting(1, 0), update(1, number)] {
            lines.hear(0, frame.to_string().as_bytes(), 9 * SECOND).unwrap();
        }
        lines.show(&mut sightings);
        judge(sightings).0
    };
    assert_eq!([heard(2), heard(4)], [vec![], vec![StaleAnswer]]);
}

#[test]
fn the_last_receiver_is_timed_from_when_an_update_was_due_and_silence_is_endless() {
    let mut lines = lines();
    let hear = |lines: &mut Lines, person, frame: Value, ms: u64| {
        lines.hear(person, frame.to_string().as_bytes(), ms * 1000).unwrap();
    };
    let figures = |lines: &Lines, names: [&str; 3]| {
        let seconds =
            lines.tallies(2 * SECOND).into_iter().map(|event| Tallies { event, ..Tallies::default() });
        let all = EventFigures::of(&Summary { seconds: seconds.collect(), ..Summary::default() }, 0..3).0;
        names.map(|name| all.iter().find(|(row, _)| *row == name).unwrap().1)
    };
    let names = ["people with none", "updates never heard", "last receiver, worst update ms"];
    hear(&mut lines, 0, greeting(1, 0), 5);
    hear(&mut lines, 0, update(1, 1), 1010);
    hear(&mut lines, 0, update(2, 2), 2010);
    assert!(!lines.have_heard_until(2 * SECOND));
    assert_eq!(figures(&lines, names), [1.0, 2.0, f64::INFINITY]);

    hear(&mut lines, 1, greeting(2, 3), 3500);
    hear(&mut lines, 1, update(3, 3), 3500);
    assert!(lines.have_heard_until(2 * SECOND));
    let [unplaced, unheard, last] = figures(&lines, names);
    assert!(unplaced + unheard == 0.0 && (2500.0..2540.0).contains(&last), "{last}");
}

#[test]
fn a_person_keeps_their_place_and_gets_the_pass_that_they_were_promised() {
    let upholds = |place: Value, pass: Value, was_admitted| {
        let standing: Standing = serde_json::from_value(json!({"place": place, "pass": pass})).unwrap();
        standing.upholds(7, was_admitted, "right")
    };
    assert!(upholds(json!(7), json!("right"), true) && upholds(json!(7), Value::Null, false));
    assert!(!upholds(json!(7), Value::Null, true) && !upholds(json!(7), json!("wrong"), false));
    assert!(!upholds(json!(8), Value::Null, false) && !upholds(Value::Null, Value::Null, false));
}
