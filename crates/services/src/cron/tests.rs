use leasehold_model::{
    Env, Incarnation,
    catalog::{Edit, Function},
};
use proptest::prelude::*;

use super::{
    expression::Expression,
    routes::check_cron,
    schedule::{Claim, Finish, MarkSlow, OFFER_EVERY_MS, Schedule},
};
use crate::testing::{Driven, FUNCTION, START_MS, function};

const MINUTE: u64 = 60_000;

#[test]
fn occurrences_follow_cloudflares_dialect() {
    for (cron, expected) in [
        ("*/20 * * * *", "01-01T00:20 01-01T00:40 01-01T01:00"),
        ("5,50/5 22-1/2 * * *", "01-01T00:05 01-01T00:50 01-01T00:55 01-01T22:05"),
        ("0 9 * * 1", "01-03T09:00 01-10T09:00"),
        ("0 9 * * sat-sun", "01-02T09:00 01-03T09:00 01-09T09:00"),
        ("0 0 15 feb MON", "02-01T00:00 02-08T00:00 02-15T00:00"),
        ("0 0 L * *", "01-31T00:00 02-28T00:00"),
        ("0 0 L-2 * *", "01-29T00:00 02-26T00:00"),
        ("0 0 LW * *", "01-29T00:00 02-26T00:00 03-31T00:00"),
        ("0 0 1W 5,8 *", "05-03T00:00 08-02T00:00"),
        ("0 0 * * 6L", "01-29T00:00 02-26T00:00"),
        ("0 0 * * FRI#5", "01-29T00:00 04-30T00:00"),
    ] {
        let expression = Expression::parse(cron).unwrap();
        let times =
            std::iter::successors(expression.next_after(START_MS), |time| expression.next_after(*time));
        let times = times.map(|time| {
            jiff::Timestamp::from_millisecond(time as i64).unwrap().to_string()[5..16].to_owned()
        });
        assert_eq!(times.take(expected.split(' ').count()).collect::<Vec<_>>().join(" "), expected, "{cron}");
    }
}

#[test]
fn a_bad_expression_is_told_what_is_wrong() {
    for (cron, reason) in [
        ("* * * *", "five fields"),
        ("60 * * * *", "minute must be from 0 to 59"),
        ("* * * * 0", "day of week must be from 1 to 7"),
        ("*/0 * * * *", "step"),
        ("* * * * 2#6", "week of the month"),
        ("0 0 30 2 *", "never matches"),
    ] {
        assert!(check_cron(cron).unwrap_err().contains(reason), "{cron}");
    }
    check_cron("0 0 29 2 *").unwrap();
}

proptest! {
    /// Most fields are `*`, so that parsing gets past the first.
    #[test]
    fn any_text_is_refused_or_comes_due_on_a_later_minute(
        cron in r"((\*|\*|\*|([*LW#/,é-]|[0-9]{1,3}|SUN){1,4}) ){5}",
    ) {
        if check_cron(&cron).is_ok() {
            let next = Expression::parse(&cron).unwrap().next_after(START_MS);
            prop_assert!(next.is_some_and(|next| next > START_MS && next.is_multiple_of(MINUTE)), "{next:?}");
        }
    }
}

fn every_minute() -> Driven<Schedule> {
    let mut schedule = Driven::new();
    schedule.edit(Edit::PutFunction(Function { crons: vec!["* * * * *".into()], ..function() }));
    schedule
}

#[tokio::test]
async fn a_node_that_is_behind_runs_no_occurrence_from_before_the_schedule_existed() {
    for (behind_minutes, skipped_minutes) in [(10, 10), (600, 15)] {
        let (mut schedule, right) = (Driven::<Schedule>::new(), Env::system());
        schedule.env = right.witnessed_by(|| async { Some(Env::system().wall_ms()) });
        schedule.now_ms = (right.wall_ms() - behind_minutes * MINUTE) / MINUTE * MINUTE;
        let start_ms = schedule.now_ms + skipped_minutes * MINUTE;
        schedule.edit(Edit::PutFunction(Function { crons: vec!["* * * * *".into()], ..function() }));
        schedule.pass(20 * MINUTE);
        let first_ms = schedule.jobs()[0].run.time_ms;
        assert!((start_ms + MINUTE..=start_ms + 2 * MINUTE).contains(&first_ms), "{behind_minutes}");
    }
}

/// A schedule for every minute, 90 s after it was made beside a clock that is ten minutes fast, and when that was.
fn begun_beside_a_fast_clock() -> (Driven<Schedule>, u64) {
    let (mut schedule, fast) = (Driven::<Schedule>::new(), Env::system());
    schedule.env = fast.witnessed_by(|| async { Some(Env::system().wall_ms()) });
    schedule.now_ms = (fast.wall_ms() - 10 * MINUTE) / MINUTE * MINUTE;
    let made_ms = schedule.now_ms;
    schedule.edit(Edit::PutFunction(Function { crons: vec!["* * * * *".into()], ..function() }));
    schedule.pass(MINUTE + MINUTE / 2);
    (schedule, made_ms)
}

/// An open bug. Nothing tells it from a schedule that a slow clock would begin too early.
#[tokio::test]
#[should_panic(expected = "an occurrence was skipped")]
async fn expected_failure_a_new_schedule_skips_nothing_while_one_clock_is_fast() {
    assert!(!begun_beside_a_fast_clock().0.jobs().is_empty(), "an occurrence was skipped");
}

#[tokio::test]
async fn a_new_schedule_waits_no_longer_for_a_fast_clock_once_that_is_set_right() {
    let (mut schedule, made_ms) = begun_beside_a_fast_clock();
    assert!(schedule.jobs().is_empty());
    schedule.env = Env::system();
    schedule.pass(MINUTE);
    assert_eq!(schedule.jobs()[0].run.time_ms, made_ms + 2 * MINUTE);
}

const FIRST: Incarnation = Incarnation([1; 8]);
const SECOND: Incarnation = Incarnation([2; 8]);

/// Claims and finishes the runs on offer, and gives their minutes.
fn finish(schedule: &mut Driven<Schedule>, retry: bool) -> Vec<u64> {
    let mut minutes = Vec::new();
    for offer in schedule.jobs() {
        if schedule.call(Claim { run: offer.run.clone(), from: offer.runner, by: FIRST, is_slow: false }) {
            minutes.push((offer.run.time_ms - START_MS) / MINUTE);
            schedule.call(Finish::new(offer.run, FIRST, retry));
        }
    }
    minutes
}

#[test]
fn a_run_has_one_runner_and_is_offered_until_that_one_finishes_it() {
    let mut schedule = every_minute();
    schedule.pass(MINUTE);
    let run = schedule.jobs().remove(0).run;
    let claim = |from, by| Claim { run: run.clone(), from, by, is_slow: false };
    assert!(schedule.call(claim(None, FIRST)) && schedule.call(claim(None, FIRST)));
    assert!(!schedule.call(claim(None, SECOND)));

    schedule.fail_over();
    assert_eq!(schedule.jobs().pop().unwrap().runner, Some(FIRST));
    assert!(schedule.call(claim(Some(FIRST), SECOND)));
    schedule.call(Finish::new(run.clone(), FIRST, false));
    schedule.jobs();
    schedule.pass(OFFER_EVERY_MS);
    assert_eq!(schedule.jobs().pop().unwrap().runner, Some(SECOND));

    schedule.call(Finish::new(run.clone(), SECOND, false));
    schedule.fail_over();
    assert!(schedule.jobs().is_empty() && !schedule.call(claim(None, FIRST)));
}

#[test]
fn a_long_outage_owes_its_first_occurrence_and_the_latest() {
    let mut schedule = every_minute();
    schedule.now_ms += 100 * MINUTE;
    schedule.fail_over();
    assert_eq!(finish(&mut schedule, false), [1, 96, 97, 98, 99, 100]);
}

#[test]
fn a_failing_run_is_tried_seven_times_and_holds_no_other_back() {
    let mut schedule = every_minute();
    let mut minutes = Vec::new();
    for _ in 0..300 {
        schedule.pass(1000);
        minutes.extend(finish(&mut schedule, true));
    }
    assert_eq!(minutes.iter().filter(|minute| **minute == 1).count(), 7);
    assert!(minutes.contains(&5));
}

#[test]
fn a_deleted_function_stops() {
    let mut schedule = every_minute();
    schedule.edit(Edit::DeleteFunction(FUNCTION));
    assert_eq!((schedule.wake_ms, schedule.count("crons")), (None, 0));
}

#[test]
fn every_heir_of_a_slow_run_knows_that_it_is() {
    let mut schedule = every_minute();
    schedule.pass(MINUTE);
    let run = schedule.jobs().remove(0).run;
    let claim = |from, by, is_slow| Claim { run: run.clone(), from, by, is_slow };
    let mark = |by| MarkSlow { run: run.clone(), by };
    assert!(schedule.call(claim(None, FIRST, false)));
    assert!(!schedule.call(mark(SECOND)) && !schedule.jobs().pop().unwrap().is_slow);
    assert!(schedule.call(mark(FIRST)));
    assert!(!schedule.call(claim(Some(FIRST), SECOND, false)));
    assert!(schedule.call(claim(Some(FIRST), SECOND, true)) && !schedule.call(mark(FIRST)));

    schedule.fail_over();
    assert!(schedule.jobs().pop().unwrap().is_slow);
    schedule.call(Finish::new(run.clone(), SECOND, true));
    assert_eq!(schedule.count("slow_runs"), 0);
}
