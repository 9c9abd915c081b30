use std::{cell::RefCell, collections::BTreeSet, convert::Infallible};

use bytes::Bytes;
use proptest::prelude::*;

use super::{
    Content, Entry, Files, Get, Job, PARTITIONS, Partition, Query, Refusal, Write, after,
    chunk::BodyId,
    ledger::{Abandon, Hold, KEEP_MS, Postpone, Reserve, Swept},
    listing::{Scan, merge},
    partition_of,
    rehoming::{Replace, Strays},
    reverting::{Begin, Revert},
};
use crate::testing::Driven;

const DAY_MS: u64 = 86_400_000;

impl Driven<Partition> {
    pub fn reserve(&mut self, size: u64) -> Files {
        let files = Files { id: BodyId::random(&leasehold_model::Env::system()), size, bucket: None };
        self.call(Reserve(files));
        files
    }

    /// Carries out the sweeps that have started, and gives what they deleted.
    pub fn swept(&mut self) -> Vec<Files> {
        let rows_of = |job| match job {
            Job::Sweep(sweep) => sweep.0,
            Job::Notify(_) => panic!("no event was expected"),
        };
        let rows: Vec<_> = self.jobs().into_iter().flat_map(rows_of).collect();
        self.call(Swept(rows.iter().map(|parts| parts[0].id).collect()));
        rows.concat()
    }

    fn write(&mut self, key: &str, files: Option<Files>, expires_ms: Option<u64>) -> Result<(), Refusal> {
        let content = files.map_or(Content::Inline("small".into()), |files| Content::Stored(vec![files]));
        self.call(Write(vec![(
            key.into(),
            Some(Entry { head: Bytes::new(), expires_ms, ttl_ms: None, content }),
        )]))
    }
}

#[test]
fn a_key_takes_only_the_newest_revert_that_covers_it() {
    let mut partition = Driven::<Partition>::new();
    let mut begin = |ticket, only: Option<&str>| {
        partition.call(Begin { ticket, only: only.map(str::to_owned) });
        partition.fail_over();
        assert_eq!(partition.call(Scan(Query { limit: 9, ..Query::default() })), []);
        ["", "a", "b"].map(|key| {
            let removal = |ticket| Revert { ticket, write: Write(vec![(key.into(), None)]) };
            Vec::from_iter((0..9).filter(|ticket| partition.call(removal(*ticket)).is_ok()))
        })
    };
    assert_eq!(begin(1, Some("a")), [vec![], vec![1], vec![]]);
    assert_eq!(begin(2, None), [[2], [2], [2]]);
    assert_eq!(begin(3, Some("")), [[3], [2], [2]]);
    assert_eq!(begin(4, Some("a")), [[3], [4], [2]]);
    assert_eq!(begin(5, Some("a")), [[3], [5], [2]]);
    assert_eq!(begin(6, None), [[6], [6], [6]]);
}

#[test]
fn keys_stay_in_their_partitions() {
    assert_eq!(["a", "seat/1", "é"].map(partition_of), [15, 12, 3]);
}

#[test]
fn a_body_is_kept_while_a_key_or_a_reader_has_it() {
    let mut partition = Driven::<Partition>::new();
    let files = partition.reserve(1);
    partition.write("key", Some(files), None).unwrap();
    // An uploader that never heard its answer gives the files up.
    partition.call(Abandon(files.id));
    partition.pass(DAY_MS);
    partition.write("key", None, None).unwrap();
    for _ in 0..3 {
        partition.pass(KEEP_MS - 1);
        partition.call(Hold(files.id));
        partition.fail_over();
    }
    assert!(partition.jobs().is_empty());
    partition.pass(KEEP_MS);
    assert_eq!(partition.swept(), [files]);
    assert_eq!(partition.wake_ms, None);
}

#[test]
fn an_uploader_that_was_paused_is_refused_and_its_late_files_are_deleted() {
    let mut partition = Driven::<Partition>::new();
    let files = partition.reserve(1);
    partition.pass(KEEP_MS);
    partition.call(Hold(files.id));
    assert_eq!(partition.write("key", Some(files), None), Err(Refusal::Lapsed));
    assert_eq!(partition.swept(), [files]);
    partition.pass(DAY_MS);
    assert_eq!(partition.swept(), [files]);
    assert_eq!((partition.count("loose"), partition.count("entries")), (0, 0));
}

#[test]
fn a_sweep_that_died_with_its_node_is_done_again() {
    let mut partition = Driven::<Partition>::new();
    let files = partition.reserve(1);
    partition.pass(KEEP_MS);
    assert_eq!(partition.jobs().len(), 1);
    partition.fail_over();
    assert_eq!(partition.swept(), [files]);
}

#[test]
fn an_expired_key_is_gone_at_once_and_its_space_soon_after() {
    let mut partition = Driven::<Partition>::new();
    let (files, expires_ms) = (partition.reserve(1), partition.now_ms + 1000);
    partition.write("large", Some(files), Some(expires_ms)).unwrap();
    (0..2500).for_each(|key| partition.write(&key.to_string(), None, Some(expires_ms - 1)).unwrap());
    partition.now_ms = expires_ms;
    assert_eq!(partition.call(Get { key: "large".into(), content: true }), None);
    assert_eq!(partition.call(Scan(Query { limit: 10, ..Query::default() })), []);
    partition.pass(KEEP_MS);
    assert_eq!((partition.count("entries"), partition.swept()), (0, vec![files]));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    /// `spread` of 1 puts every key in one partition, which then runs short on every page.
    #[test]
    fn pages_are_those_of_one_sorted_list(
        keys in prop::collection::btree_set("[ab/\0é]{0,6}", 0..400),
        prefix in "[ab/]{0,2}",
        delimiter in "|/|a/|é",
        limit in 1..80usize,
        spread in prop::sample::select(&[1, 3, PARTITIONS][..]),
    ) {
        let partitions: Vec<_> = (0..PARTITIONS).map(|_| RefCell::new(Driven::<Partition>::new())).collect();
        for key in &keys {
            partitions[usize::from(partition_of(key) % spread)].borrow_mut().write(key, None, None).unwrap();
        }
        let rolled_up = |rest: &str| match rest.find(&delimiter).filter(|_| !delimiter.is_empty()) {
            Some(at) => format!("{prefix}{}{delimiter}", &rest[..at]),
            None => format!("{prefix}{rest}"),
        };
        let expected: BTreeSet<_> = keys.iter().filter_map(|key| key.strip_prefix(&prefix)).map(rolled_up).collect();

        let mut found: Vec<String> = Vec::new();
        loop {
            let from = found.last().map_or(Bytes::new(), |name| after(name));
            let query = Query { prefix: prefix.clone(), delimiter: delimiter.clone(), from, limit, close_at: None };
            let scan = |index: u8, query| std::future::ready(Ok::<_, Infallible>(partitions[usize::from(index)].borrow_mut().call(Scan(query))));
            let Ok(page) = futures::executor::block_on(merge(query, scan));
            prop_assert_eq!(page.items.len(), limit.min(expected.len() - found.len()));
            found.extend(page.items.into_iter().map(|item| item.name));
            prop_assert_eq!(page.truncated, found.len() < expected.len());
            if !page.truncated {
                break;
            }
        }
        prop_assert_eq!(found, Vec::from_iter(expected));
    }
}

#[test]
fn a_countdown_ends_its_own_write_alone_and_only_in_its_own_process() {
    let mut partition = Driven::<Partition>::new();
    let expires_ms = Some(partition.now_ms + DAY_MS);
    let write = |key: &str, ttl_ms| {
        (
            key.into(),
            Some(Entry { head: Bytes::new(), expires_ms, ttl_ms, content: Content::Inline("".into()) }),
        )
    };
    partition.call(Write(vec![write("moved", Some(DAY_MS)), write("reopened", Some(DAY_MS))])).unwrap();
    let run_out = "UPDATE countdowns SET end_ms = 0, process = process + (row = CAST('moved' AS BLOB))";
    partition.turn(|_, turn| turn.execute(run_out, []));
    partition.fail_over();
    let writes = [("ended", Some(0)), ("long", Some(DAY_MS)), ("rewritten", Some(0)), ("rewritten", None)];
    partition.call(Write(writes.map(|(key, ttl_ms)| write(key, ttl_ms)).into())).unwrap();
    std::thread::sleep(std::time::Duration::from_millis(5));
    partition.turn(|_, _| Ok(()));
    let keys = "SELECT group_concat(key, ' ' ORDER BY key) FROM entries";
    assert_eq!(partition.turn(|_, turn| turn.value::<String>(keys, [])).unwrap(), "long moved rewritten");
}

#[test]
fn a_moved_body_takes_the_place_only_of_the_one_that_it_is_a_copy_of() {
    let (mut partition, bucket) = (Driven::<Partition>::new(), leasehold_bucket::BucketTag(7));
    let [moved, overwritten] = ["moved", "overwritten"].map(|key| {
        let files = Files { bucket: Some(bucket), ..partition.reserve(9) };
        partition.write(key, Some(files), None).unwrap();
        (key.to_owned(), vec![files])
    });
    partition.write("small", None, None).unwrap();
    let (strays, next) = partition.call(Strays { bucket, start: Vec::new() });
    assert_eq!(strays, [moved.clone(), overwritten.clone()]);
    assert_eq!(partition.call(Strays { bucket, start: next.unwrap() }), (Vec::new(), None));

    let [copy, late_copy, newer] = [(); 3].map(|()| partition.reserve(9));
    partition.write("overwritten", Some(newer), None).unwrap();
    assert!(partition.call(Replace { key: moved.0, old: moved.1.clone(), new: copy }));
    assert!(!partition.call(Replace { key: overwritten.0, old: overwritten.1.clone(), new: late_copy }));
    for (key, files) in [("moved", copy), ("overwritten", newer)] {
        let entry = partition.call(Get { key: key.into(), content: true }).unwrap();
        assert_eq!(entry.content, Content::Stored(vec![files]));
    }
    partition.pass(KEEP_MS);
    let swept = partition.swept();
    assert!(
        swept.len() == 3 && [moved.1[0], overwritten.1[0], late_copy].iter().all(|it| swept.contains(it))
    );
}

#[test]
fn files_in_a_bucket_that_is_down_hold_up_no_others_and_are_not_forgotten() {
    let mut partition = Driven::<Partition>::new();
    let stuck = partition.reserve(9);
    partition.pass(KEEP_MS);
    assert_eq!(partition.jobs().len(), 1);
    partition.call(Postpone(vec![stuck.id]));
    let other = partition.reserve(9);
    partition.pass(KEEP_MS);
    assert_eq!(partition.swept(), [other]);
    partition.pass(9 * KEEP_MS);
    assert_eq!(partition.swept(), [stuck]);
}
