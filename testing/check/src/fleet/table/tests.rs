use leasehold_timing::{Outcome, Part, Phase, Trace};

use super::*;
use crate::fleet::{Role, Second, Step};

const START: u64 = 1000;

fn record(host: &str, stolen: u32, steps: &[(u64, &str, u16)]) -> Record {
    let second = Second { computing: 100, stolen, idle: 300 - stolen, ..Second::default() };
    let step =
        |&(ms, name, group): &(u64, &str, u16)| Step { unix_ms: START * 1000 + ms, name: name.into(), group };
    Record {
        host: host.into(),
        roles: vec![Role::Node],
        plan: Plan { start_unix: START, faults: vec!["10:kill:c".parse().unwrap()], ..Plan::default() },
        round_trip_ms: Some(2.0),
        seconds: (START..START + 20).map(|time| (time, second)).collect(),
        steps: steps.iter().map(step).collect(),
        ..Record::default()
    }
}

fn write(weight: f64, parts: &[(Phase, &str, u32)]) -> Trace {
    let parts =
        parts.iter().map(|&(phase, node, ms)| Part { phase, node: node.into(), micros: ms * 1000 }).collect();
    let (ray, tenant, function) = Default::default();
    let began_unix_micros = (START + 1) * 1_000_000;
    Trace { ray, tenant, function, is_write: true, outcome: Outcome::Ok, began_unix_micros, weight, parts }
}

fn printed(records: Vec<Record>) -> String {
    let mut summary = Summary { began_unix: START as f64, length_seconds: 20.0, ..Summary::default() };
    let writes = &mut crate::summary::grown(&mut summary.seconds, 1).writes;
    (0..100).for_each(|number| writes.add_latency(if number == 0 { 1 << 19 } else { 1 << 14 }));
    writes.accepted = 100;
    Table { summary, records, ..Table::default() }.to_string()
}

fn assert_rows(table: &str, rows: &[&str]) {
    rows.iter().for_each(|row| assert!(table.contains(row), "no {row} in\n{table}"));
}

#[test]
fn the_slowest_writes_are_put_down_to_the_machine_whose_host_takes_its_cores() {
    let mut entry = record("a", 0, &[]);
    let usual = [(Phase::Handler, "a", 3), (Phase::Batching, "a", 1), (Phase::Put, "a", 6)];
    entry.traces =
        vec![write(99.0, &usual), write(1.0, &[(Phase::Handler, "a", 100), (Phase::Object, "b", 400)])];
    assert_rows(
        &printed(vec![entry, record("b", 200, &[]), record("c", 0, &[])]),
        &[
            "| Handler: queued and running | 3.0 | 100.0 | 1.0 |",
            "| Gate: the put, with its checks | 6.0 | 0.0 | 6.0 |",
            "| The rest: client to entry, and retries | 6.4 | 24.3 | 2.0 |",
            "| **In all, at the client** | 16.4 | 524.3 | 12.0 |",
            "| Taken by its host | 0.67 | 0.00 | 0.00 | 2.00 | 2.00 |",
            "| b | 80 | Objects: queued and running | 25 | 50 |  | a slower machine |",
        ],
    );
}

#[test]
fn steps_count_from_their_groups_order_or_from_the_fault_behind_its_expiry() {
    let leader = [(2000, "ordered", 1), (5000, "ordered", 2), (13_000, "expired", 1), (13_001, "expired", 2)];
    let first = [(1990, "told", 1), (2100, "adopted", 1), (13_200, "adopted", 1), (13_400, "adopted", 2)];
    let second = [
        (5300, "adopted", 2),
        (13_300, "adopted", 2),
        (13_500, "first call answered", 2),
        (19_000, "first call answered", 1),
    ];
    assert_rows(
        &printed(vec![record("leader", 0, &leader), record("a", 0, &first), record("b", 0, &second)]),
        &[
            "| told | 1 | 0.00 | 0.00 | 0.00 | a |\n| adopted | 2 | 0.10 | 0.30 | 0.30 | b |",
            "| A failover: seconds from the fault on c |",
            "| expired | 1 | 3.00 | 3.00 | 3.00 | leader |\n| adopted | 2 | 3.30 | 3.40 | 3.40 | a |\n| first call answered | 1 | 3.50 |",
        ],
    );
}
