//! One partition, on a clock that the test sets.

use leasehold_model::{
    Incarnation,
    catalog::{Detail, Edit, Namespace},
    service::{ResourceDetail, Settings},
};
use proptest::prelude::*;

use super::{
    DAY_MS, Fault, KIND,
    asks::{Act, Answer, Ask, EndRun, Ending, RunId},
    history::{Inspect, List},
    instance::{Record, Status, Trigger},
    orders::{Command, Create, New, Order},
    partition::{Attend, Partition, Relieve},
    settings::{Retention, WorkflowSettings},
    steps::{How, StepKind, StepName, Terms},
};
use crate::testing::{Driven, FUNCTION, NAMESPACE, START_MS, TENANT};

const NODE: Incarnation = Incarnation([1; 8]);

fn workflow(settings: &WorkflowSettings) -> Edit {
    let detail = ResourceDetail {
        function: Some(FUNCTION),
        settings: Settings::of(settings),
        ..ResourceDetail::new(KIND)
    };
    let (name, detail) = ("flow".into(), Detail::Resource(detail));
    Edit::PutNamespace(Namespace { id: NAMESPACE, tenant: TENANT, name, created_ms: 0, detail })
}

fn creation(nonce: u64) -> Create {
    let new = New { id: "a".into(), params: "{}".into(), retention: Retention::default() };
    Create { instances: vec![new], trigger: Trigger::Binding, nonce }
}

/// A partition whose one instance has a run.
fn running(settings: &WorkflowSettings) -> (Driven<Partition>, RunId) {
    let mut flow = Driven::new();
    flow.edit(workflow(settings));
    flow.call(creation(1)).unwrap();
    let run = flow.claim().unwrap();
    (flow, run)
}

fn name(kind: StepKind, count: u32) -> StepName {
    StepName { kind, name: "step".into(), count }
}

fn begin(kind: StepKind, count: u32, retries: u64) -> Ask {
    Ask::Begin {
        step: name(kind, count),
        terms: Terms { retries, has_rollback: kind == StepKind::Do, ..Terms::default() },
    }
}

fn end(kind: StepKind, count: u32, attempt: u64) -> Ask {
    Ask::End { step: name(kind, count), attempt, how: How::Returned(Some(attempt.to_string())) }
}

fn wait(ms: u64, event: Option<&str>) -> Ask {
    Ask::Wait { step: name(StepKind::WaitForEvent, 1), ms, date: None, event: event.map(Into::into) }
}

fn event(r#type: &str) -> Order {
    Order::Event { r#type: r#type.into(), payload: "7".into() }
}

impl Driven<Partition> {
    fn claim(&mut self) -> Option<RunId> {
        self.call(Attend { by: NODE, room: 1 }).runs.pop().map(|duty| duty.run)
    }

    /// It is sent twice, as after a lost reply.
    fn ask(&mut self, run: RunId, ask: Ask) -> Answer {
        let act = Act { run, nonce: self.env.random(), ask };
        self.call(act.clone());
        self.call(act)
    }

    fn order(&mut self, order: Order) -> Option<Status> {
        self.call(Command { id: "a".into(), order }).ok()
    }

    fn record(&mut self) -> Option<Record> {
        self.call(Inspect { id: "a".into(), with_output: false }).map(|(record, _)| record)
    }

    /// How a run that has nothing else to do ends.
    fn rest(&mut self, run: RunId, ask: Ask) -> EndRun {
        let Answer::Pending { until_ms, news } = self.ask(run, ask) else { panic!("it goes on") };
        EndRun(run, Ending::Rested { until_ms: until_ms.unwrap_or(u64::MAX), news })
    }
}

#[test]
fn a_sleep_of_months_needs_no_turn_and_a_pause_stops_its_clock() {
    let (mut flow, run) = running(&WorkflowSettings::default());
    let rest = flow.rest(run, wait(180 * DAY_MS, None));
    flow.call(rest);
    flow.fail_over();
    assert_eq!(flow.wake_ms, Some(START_MS + 180 * DAY_MS));
    flow.pass(80 * DAY_MS);
    assert_eq!((flow.order(Order::Pause), flow.wake_ms), (Some(Status::Paused), None));
    flow.pass(500 * DAY_MS);
    assert_eq!(flow.order(Order::Resume), Some(Status::Waiting));
    let run = flow.claim().unwrap();
    let rest = flow.rest(run, wait(0, None));
    flow.call(rest);
    flow.pass(100 * DAY_MS - 1);
    assert_eq!(flow.claim(), None);
    flow.jobs();
    flow.pass(1);
    assert_eq!(flow.jobs()[0].due, 1);
    let run = flow.claim().unwrap();
    assert!(matches!(flow.ask(run, wait(0, None)), Answer::Ended(it) if it.error.is_none()));
}

#[test]
fn an_event_wakes_its_instance_even_if_it_comes_as_the_run_is_ending() {
    for (r#type, delay_ms, expected) in [("go", 0, Some(true)), ("other", 0, None), ("go", 1001, Some(false))]
    {
        let (mut flow, run) = running(&WorkflowSettings::default());
        let rest = flow.rest(run, wait(1000, Some("go")));
        flow.pass(delay_ms);
        flow.order(event(r#type));
        flow.call(rest);
        let is_heard = flow.claim().map(|run| {
            // What counts is when the event came, and not when the run looks.
            flow.pass(5000);
            matches!(flow.ask(run, wait(0, None)), Answer::Ended(it) if it.value.as_deref() == Some("7"))
        });
        assert_eq!(is_heard, expected);
    }
}

#[test]
fn a_creation_that_is_sent_again_is_not_taken_for_another() {
    let (mut flow, _) = running(&WorkflowSettings::default());
    assert_eq!([1, 2].map(|nonce| flow.call(creation(nonce)).unwrap()), [[true], [false]]);
}

#[test]
fn a_creation_that_is_sent_again_does_not_bring_back_a_deleted_instance() {
    let (mut flow, run) = running(&WorkflowSettings::default());
    flow.ask(run, Ask::Finish(None));
    flow.order(Order::Delete).unwrap();
    flow.fail_over();
    flow.pass(30_000);
    assert_eq!((flow.call(creation(1)).unwrap(), flow.record()), (vec![true], None));
    assert_eq!([2, 1, 3].map(|nonce| flow.call(creation(nonce)).unwrap()), [[true], [true], [false]]);
    flow.pass(31_000);
    flow.order(Order::Delete).unwrap();
    assert_eq!(flow.count("deleted"), 1);
}

#[test]
fn no_rollback_or_restart_begins_until_the_last_run_has_stopped_or_its_node_is_sealed() {
    for order in [Order::Terminate { rollback: true }, Order::Restart { from: None }] {
        for is_sealed in [false, true] {
            let (mut flow, run) = running(&WorkflowSettings::default());
            let elsewhere = Attend { by: Incarnation([2; 8]), room: 1 };
            flow.ask(run, begin(StepKind::Do, 1, 0));
            flow.order(order.clone());
            flow.fail_over();
            assert!(flow.call(elsewhere.clone()).runs.is_empty());
            assert!(flow.call(Attend { by: NODE, room: 1 }).runs[0].is_stopping);
            assert_eq!(flow.ask(run, end(StepKind::Do, 1, 1)), Answer::Stop);
            if is_sealed {
                flow.call(Relieve(NODE))
            } else {
                flow.call(EndRun(run, Ending::BrokeOff("".into())))
            }
            assert_eq!(flow.call(elsewhere).runs[0].crashes, 0);
        }
    }
}

#[test]
fn a_run_is_not_waited_for_while_its_node_may_be_of_the_last_release() {
    let (mut flow, run) = running(&WorkflowSettings::default());
    flow.format = leasehold_model::Format::V0_4;
    flow.order(Order::Restart { from: None });
    assert_ne!(flow.claim().unwrap(), run);
}

#[test]
fn a_cut_attempt_counts_and_a_rollback_outlives_its_node() {
    let (mut flow, run) = running(&WorkflowSettings { steps: Some(2), ..WorkflowSettings::default() });
    flow.ask(run, begin(StepKind::Do, 1, 0));
    flow.ask(run, begin(StepKind::Do, 2, 1));
    assert!(matches!(flow.ask(run, begin(StepKind::Do, 3, 0)), Answer::Refused(_)));
    flow.call(Relieve(NODE));
    assert_eq!(flow.ask(run, end(StepKind::Do, 1, 1)), Answer::Over);

    let run = flow.claim().unwrap();
    assert!(matches!(flow.ask(run, begin(StepKind::Do, 1, 0)), Answer::Ended(it) if it.error.is_some()));
    assert_eq!(flow.ask(run, begin(StepKind::Do, 2, 1)), Answer::Attempt(2));
    flow.ask(run, Ask::Fail { cause: Fault::fatal("no"), shown: Fault::fatal("no") });
    flow.call(Relieve(NODE));

    let run = flow.claim().unwrap();
    let Answer::Opened { undo: Some(undo), .. } = flow.ask(run, Ask::Open) else { panic!() };
    assert_eq!(undo.steps, [2, 1].map(|count| name(StepKind::Do, count)));
    assert_eq!(flow.ask(run, begin(StepKind::Do, 2, 9)), Answer::Parked);
    assert_eq!(flow.ask(run, begin(StepKind::Rollback, 2, 0)), Answer::Attempt(1));
    flow.ask(run, Ask::RolledBack(true));
    assert_eq!(flow.record().unwrap().status, Status::Errored);
}

#[test]
fn an_instance_whose_runs_keep_breaking_off_fails_and_is_kept_for_its_retention() {
    let retention = Retention { success_ms: Some(1), error_ms: Some(DAY_MS) };
    let (mut flow, run) = running(&WorkflowSettings { retention, ..WorkflowSettings::default() });
    flow.ask(run, Ask::Begin { step: name(StepKind::Do, 1), terms: Terms::default() });
    flow.order(event("unheard"));
    for _ in 0..20 {
        flow.pass(10_000);
        let run = flow.claim().unwrap();
        flow.call(EndRun(run, Ending::BrokeOff("memory".into())));
    }
    flow.pass(DAY_MS - 1);
    assert_eq!(flow.record().unwrap().status, Status::Errored);
    flow.pass(1);
    let counts = ["instances", "steps", "payloads", "inbox", "history"].map(|table| flow.count(table));
    assert_eq!((counts, flow.wake_ms), ([0; 5], None));
}

#[test]
fn an_instance_whose_runs_keep_breaking_off_is_rolled_back_unless_that_keeps_breaking_off_too() {
    let (mut flow, run) = running(&WorkflowSettings::default());
    flow.ask(run, begin(StepKind::Do, 1, 0));
    for (crashes, status) in [(20, Status::RollingBack), (19, Status::Errored)] {
        for _ in 0..crashes {
            flow.pass(10_000);
            let run = flow.claim().unwrap();
            flow.call(EndRun(run, Ending::BrokeOff("memory".into())));
        }
        assert_eq!(flow.record().unwrap().status, status);
    }
}

#[test]
fn a_terminated_instance_takes_no_event_and_is_kept_as_long_as_one_that_failed() {
    let retention = Retention { success_ms: Some(1), error_ms: Some(DAY_MS) };
    let (mut flow, run) = running(&WorkflowSettings { retention, ..WorkflowSettings::default() });
    flow.call(EndRun(run, Ending::GaveWay));
    flow.order(Order::Terminate { rollback: false });
    assert_eq!(flow.order(event("paid")), None);
    flow.pass(DAY_MS - 1);
    assert_eq!(flow.call(creation(2)).unwrap(), [false]);
    flow.pass(1);
    assert_eq!(flow.record(), None);
}

#[test]
fn a_schedule_starts_one_instance_for_each_occurrence() {
    let mut flow = Driven::<Partition>::new();
    flow.edit(workflow(&WorkflowSettings {
        schedules: vec!["*/2 * * * *".into()],
        ..WorkflowSettings::default()
    }));
    for _ in 0..5 {
        flow.pass(60_000);
        flow.fail_over();
    }
    flow.edit(workflow(&WorkflowSettings::default()));
    flow.pass(300_000);
    let (after, before) = ((0, String::new()), (2 * START_MS, String::new()));
    let listed = flow.call(List { status: None, after, before, is_ascending: true, limit: 9 });
    let expected = [2, 4].map(|minute| format!("*/2 * * * *-{}", START_MS + minute * 60_000));
    assert_eq!(Vec::from_iter(listed.into_iter().map(|it| it.id)), expected);
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 64, rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() })]

    /// Old runs go on asking, as those of a paused node would.
    #[test]
    fn a_saved_step_never_begins_again_and_none_begins_in_a_pause(
        moves in prop::collection::vec((0..12_u8, 1..4_u32, 0..4_usize), 0..120),
    ) {
        let (mut flow, run) = running(&WorkflowSettings::default());
        let (mut runs, mut attempts, mut saved, mut is_paused) = (vec![run], Vec::new(), [None; 4], false);
        for (action, count, pick) in moves {
            let run = runs[runs.len().saturating_sub(1 + pick / 3)];
            match action {
                0..4 => match flow.ask(run, begin(StepKind::Do, count, 1000)) {
                    Answer::Attempt(attempt) => {
                        prop_assert!(saved[count as usize].is_none() && !is_paused && Some(&run) == runs.last());
                        attempts.push((run, count, attempt));
                    }
                    Answer::Ended(it) => prop_assert_eq!(it.value, saved[count as usize].map(|it: u64| it.to_string())),
                    _ => {}
                },
                4 | 5 if !attempts.is_empty() => {
                    let (run, count, attempt) = attempts.remove(pick % attempts.len());
                    if let Answer::Ended(it) = flow.ask(run, end(StepKind::Do, count, attempt)) {
                        prop_assert_eq!(*saved[count as usize].get_or_insert(attempt), it.attempts);
                    }
                }
                6 => flow.call(Relieve(NODE)),
                7 => flow.fail_over(),
                8 => is_paused = flow.order(Order::Pause).is_some(),
                9 => is_paused &= flow.order(Order::Resume).is_none(),
                _ => runs.extend(flow.claim()),
            }
        }
    }
}
