//! What the first release stored and sent must stay readable, and no bytes may panic a decoder.

use std::fmt::Debug;

use ciborium::Value;
use leasehold_control::{
    Node, Span, Standing, StateVersion,
    state::{Batch, Change, State},
    term::{Claim, Term},
    wire::{Grant, Intent, Load, Renewal, Reply, Request},
};
use leasehold_model::{
    Epoch, Format, GroupId, Incarnation, Jurisdiction, ShardId, Slot, TenantId,
    catalog::{Edit, Tenant, Transaction},
    record::{Record, Unreadable, wrap},
};
use proptest::prelude::*;

use crate::stored::{Base, Entry};

const NODE: Incarnation = Incarnation([1; 8]);

fn batch() -> Batch {
    let node = Node {
        incarnation: NODE,
        name: "one".into(),
        address: "10.0.0.1:7000".into(),
        region: "west".into(),
        jurisdictions: vec![Jurisdiction::Eu],
        log_bucket: Some("s3://logs/west".parse().unwrap()),
        release: "0.1.0".into(),
        reads: Format::V0_3,
        knows_scribes: false,
        follows: false,
        standing: Standing::Serving,
    };
    let tenant = Tenant::new(TenantId([2; 16]), "shop", GroupId(0));
    let changes = vec![
        Change::Join(node),
        Change::Commit(
            7,
            Transaction { tenant: tenant.id, revision: 0, edits: vec![Edit::PutTenant(tenant)] },
        ),
        Change::Open(GroupId(0), "west".into()),
        Change::Assign(Span::new(0..256), NODE, Epoch(1)),
        Change::Recall(Span::new(0..20), None),
        Change::Vacate(Span::new(0..10), None),
        Change::Stand(NODE, Standing::Draining),
        Change::Depart(Incarnation([3; 8])),
    ];
    Batch { after: StateVersion(0), changes }
}

fn state() -> State {
    let mut state = State::default();
    state.follow(&batch()).unwrap();
    state
}

fn entry() -> Entry {
    let base = Base { version: StateVersion(8), slot: Slot(3), earlier_term: None };
    Entry {
        base: Some(base),
        batch: Some("a batch".into()),
        resignations: 1,
        resigned: true,
        ..Entry::default()
    }
}

fn claim() -> Claim {
    Claim { term: Term(2), id: 9, address: "10.0.0.2:7000".into(), reads: Format::V0_3 }
}

fn request() -> Request {
    Request::Renew(Renewal {
        number: 0,
        node: NODE,
        intent: Intent::Drain,
        applied: StateVersion(8),
        reads: Format::V0_3,
        first_term: None,
        log_lag_ms: 600,
        log_crawls: false,
        unreachable: vec![NODE],
        reached: Vec::new(),
        pauses: None,
        defect: None,
        bad_disk: false,
        has_stragglers: false,
        needed_slots: Slot(0),
        owners_lengths: Default::default(),
        shared_lengths: Default::default(),
        checkpoint: None,
        load: Some(Load {
            hot: vec![(ShardId(5), 2.5)],
            groups: [(GroupId(0), 1.0)].into(),
            ..Load::default()
        }),
    })
}

fn reply() -> Reply {
    Reply::Granted(Grant { inheriting: vec![GroupId(4)], ..Grant::default() })
}

fn reads_golden<T: Record + Debug>(name: &str, expected: T) {
    let path = format!("{}/golden/{name}", env!("CARGO_MANIFEST_DIR"));
    assert_eq!(format!("{:?}", T::decode(&std::fs::read(path).unwrap()).unwrap()), format!("{expected:?}"));
}

#[test]
fn the_golden_records_still_read() {
    reads_golden("batch", batch());
    reads_golden("state", state());
    reads_golden("entry", entry());
    reads_golden("claim", claim());
    reads_golden("request", request());
    reads_golden("reply", reply());
}

fn body(value: &impl serde::Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    ciborium::into_writer(value, &mut bytes).unwrap();
    bytes
}

#[test]
fn a_later_release_may_add_a_field_but_not_change_the_format() {
    let mut fields = Value::serialized(&claim()).unwrap();
    fields.as_map_mut().unwrap().push(("novelty".into(), true.into()));
    assert_eq!(Claim::decode(&wrap(Claim::MAGIC, &body(&fields))), Ok(claim()));
    let mut bytes = claim().encode().to_vec();
    bytes[4] = 99;
    assert_eq!(Claim::decode(&bytes), Err(Unreadable::TooNew(99)));
}

#[test]
fn a_state_is_stored_in_the_clusters_format_and_so_is_the_batch_that_raises_it() {
    let (mut state, mut batch) = (state(), batch());
    assert_eq!([state.encode()[4], batch.encode()[4]], [1, 1]);
    for format in 2..=3 {
        batch.changes.push(Change::raise(Format(format.into())));
        state.apply(batch.changes.last().unwrap()).unwrap();
        assert_eq!([state.encode()[4], batch.encode()[4]], [format; 2]);
        assert_eq!(State::decode(&state.encode()).as_ref(), Ok(&state));
    }
}

#[test]
fn a_map_that_claims_more_entries_than_memory_holds_is_damage() {
    let huge_map = [0xbb, 0xff, 0, 0, 0, 0, 0, 0, 0];
    let bytes = [&[0xa1], &*body(&"last_commits"), &huge_map].concat();
    assert!(matches!(State::decode(&wrap(State::MAGIC, &bytes)), Err(Unreadable::Damaged(_))));
}

/// Damages a record under a fresh checksum, so that the damage reaches the decoder. Whatever that
/// accepts must survive being stored again.
fn damaged<T: Record + Debug>(value: T, edits: &[(usize, u8)]) -> Result<T, Unreadable> {
    let mut bytes = body(&value);
    let length = bytes.len();
    edits.iter().for_each(|(at, byte)| bytes[at % length] = *byte);
    let decoded = T::decode(&wrap(T::MAGIC, &bytes))?;
    assert_eq!(format!("{:?}", T::decode(&decoded.encode()).unwrap()), format!("{decoded:?}"));
    Ok(decoded)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn damage_is_refused_or_can_be_stored_again(edits in prop::collection::vec(any::<(usize, u8)>(), 1..4)) {
        drop((damaged(state(), &edits), damaged(entry(), &edits), damaged(claim(), &edits)));
        drop((damaged(request(), &edits), damaged(reply(), &edits)));
        if let Ok(batch) = damaged(batch(), &edits) {
            let _ = State::default().follow(&batch);
        }
    }
}
