use std::{fmt::Debug, path::Path, sync::Arc};

use leasehold_bucket::BucketUrl;
use leasehold_model::{Epoch, Incarnation, Kind, NamespaceId, ObjectId, ObjectKey, ShardId, Slot};
use proptest::prelude::*;

use super::*;

fn page(words: &[(usize, u8)]) -> Page {
    let mut page = [0; PAGE_BYTES];
    words.iter().for_each(|(at, byte)| page[*at] = *byte);
    page
}

fn patch() -> Patch {
    let mut database = FilePatch::new(Some(3), Some(16384));
    database.paint(2, PageDiff::between(&page(&[(9, 1)]), &page(&[(9, 2), (4095, 7)])));
    let suffix = |text| Suffix::new(text).unwrap();
    Patch {
        files: [(suffix(".sqlite"), database), (suffix(".facets"), FilePatch::new(Some(0), None))].into(),
    }
}

fn entry() -> Entry {
    let key = ObjectKey { kind: Kind::Durable, namespace: NamespaceId([1; 16]), id: ObjectId([2; 32]) };
    let after = Head {
        checksum: Checksum([4; 8]),
        size: 16384,
        alarm_ms: Some(1 << 40),
        name: Some("cart".into()),
        ..Head::NOTHING
    };
    let step = Step { continues: true, unfinished: false, before: Checksum([3; 8]), after };
    Entry { place: (ShardId(70_000), key), step, bytes: 100..300 }
}

fn manifest() -> Manifest {
    let bucket = Some("s3://logs/eu".parse::<BucketUrl>().unwrap());
    let id = Arc::new(FileId { incarnation: Incarnation([5; 8]), number: 6, bucket });
    let spans = vec![IndexSpan { first: ShardId(1), last: ShardId(70_000), bytes: 300..400 }];
    let shards = [ShardId(1), ShardId(70_000)].into_iter().collect();
    let object = Some(Fingerprint::of(&entry().place.1));
    Manifest {
        epochs: [(ShardId(1), Epoch(2)), (ShardId(2), Epoch(1)), (ShardId(70_000), Epoch(2))].into(),
        layers: vec![Layer { pack: Arc::new(Pack { id, spans, index: Arc::default() }), shards }],
        losses: vec![Loss { shard: ShardId(1), object, cause: "a cause".into() }],
    }
}

fn bequest() -> Bequest {
    let (id, members) =
        (PartyId { shard: ShardId(70_000), since: Epoch(1) }, vec![(entry().place.1, Checksum([4; 8]))]);
    Bequest {
        manifest: manifest(),
        parties: vec![ListedParty { id, node: Incarnation([7; 8]), taken: 300, members }],
    }
}

fn listings() -> Segment {
    let (party, key) = (bequest().parties.remove(0), entry().place.1);
    let (id, members) = (party.id, vec![(key, Some(Checksum([3; 8]))), (key, None)]);
    let listings = [
        Listing::Whole { epoch: Epoch(2), party },
        Listing::Taken { id, count: 302, members },
        Listing::Dropped { id },
    ];
    Segment { checkpoint: None, previous: Vec::new(), records: listings.map(Record::Stragglers).into() }
}

fn round() -> crate::node::stragglers::message::Errand {
    use crate::node::stragglers::message::*;

    let Entry { place: (_, key), step, .. } = entry();
    let deeds =
        [Deed::Commit { key, step, patch: patch(), bytes: 600 }, Deed::Back { key }].map(Arc::new).into();
    let reports = vec![Report { party: bequest().parties[0].id, epoch: Epoch(3), first: 300, deeds }];
    Errand::Round { to: Incarnation([5; 8]), from: Incarnation([7; 8]), reports }
}

fn sheet() -> Sheet {
    let (shard, key) = entry().place;
    let staged = Entry {
        place: (shard, ObjectKey { id: ObjectId([3; 32]), ..key }),
        step: Step { unfinished: true, ..entry().step },
        bytes: 300..350,
    };
    Sheet {
        pack: (Incarnation([5; 8]), 6),
        first_block: 128,
        summaries: Vec::from_iter(Summary::of(&[entry(), staged])),
        alarms: vec![AlarmSpan { first_ms: 1 << 40, last_ms: 1 << 41, bytes: 0..80 }],
    }
}

fn alarm_block() -> AlarmBlock {
    AlarmBlock(alarms_of(&[entry()]).collect())
}

fn checkpoint() -> Checkpoint {
    let pinned = vec![FileId { incarnation: Incarnation([7; 8]), number: 8, bucket: None }];
    Checkpoint { manifest: manifest(), replay_from: Slot(900), pinned, next_number: 10 }
}

fn segment() -> Segment {
    let Entry { place, step, .. } = entry();
    let records = vec![
        Record::Adopt(manifest()),
        Record::Commit(Commit { place, epoch: Epoch(2), step, patch: patch(), reversal: None }),
        Record::Release(manifest().epochs),
        Record::Discard(manifest().epochs),
        Record::AcceptLoss(manifest().epochs, None),
    ];
    let segment = Segment { checkpoint: Some(9), previous: Vec::new(), records };
    Segment { previous: segment.touched(), ..segment }
}

/// Compares decoded values, since a compressor is free to choose other bytes.
pub fn matches_golden<T: Framed + PartialEq + Debug>(name: &str, value: T) {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("golden").join(name);
    assert_eq!(T::from_frame(&std::fs::read(path).unwrap()).as_ref(), Ok(&value));
    assert_eq!(T::from_frame(&value.to_frame()), Ok(value));
}

#[test]
fn version_1_files_are_still_read() {
    matches_golden("patch.v1", patch());
    matches_golden("index.v1", IndexBlock(vec![entry()]));
    matches_golden("sheet.v1", sheet());
    matches_golden("alarms.v1", alarm_block());
    matches_golden("estate.v1", manifest());
    matches_golden("bequest.v1", bequest());
    matches_golden("listings.v1", listings());
    matches_golden("checkpoint.v1", checkpoint());
    matches_golden("segment.v1", segment());
    matches_golden("log-end.v1", LogEnd(Slot(900)));
    matches_golden("descent.v1", Descent::since(2).followed_by(TermId(2, 0xa7)).followed_by(TermId(5, 0x3c)));
    let earlier = FileId::clone(&manifest().layers[0].pack.id);
    matches_golden(
        "earlier-sources.v1",
        EarlierSources(vec![(ShardId(3), None), (ShardId(4), Some(earlier))]),
    );
}

#[test]
fn an_estate_is_read_with_or_without_its_stragglers() {
    assert_eq!(Manifest::from_frame(&bequest().to_frame()), Ok(manifest()));
    let plain = Bequest { parties: Vec::new(), ..bequest() };
    assert_eq!(plain.to_frame(), manifest().to_frame());
    assert_eq!(Bequest::from_frame(&plain.to_frame()), Ok(plain));
}

#[test]
fn the_files_of_history_are_still_read() {
    let mut entry = entry();
    entry.step.after.stamp = Stamp::NONE.next(1 << 40);
    let (place, head) = (entry.place, entry.step.after.clone());
    matches_golden("stamped-index.v1", IndexBlock(vec![entry]));
    let (after, patch) = ((head.stamp.next(1 << 40), Checksum([5; 8])), Undo::encode(&patch()));
    let undo = Undo { place, after, before: head.clone(), piece: 2, pieces: 3, ends_session: true, patch };
    let blocks = vec![UndoSpan { first: place, last: place, bytes: 0..200 }];
    matches_golden("contents.v1", Contents { namespaces: vec![undo.namespace()], blocks });
    matches_golden("undos.v1", UndoBlock(vec![undo]));
    matches_golden("owed.v1", Owed(vec![(place.0, Fingerprint::of(&place.1))]));
    matches_golden("since.v1", Since(1 << 40));
    matches_golden("past-state.v1", PastState { head, present: Head::NOTHING });
}

#[test]
fn a_promise_keeps_its_objects_alarm_unless_it_leaves_that_to_the_head() {
    let (past, head) = (
        PastState { head: Head::NOTHING, present: Head::NOTHING },
        Head { alarm_ms: Some(9), ..Head::NOTHING },
    );
    let frame = past.to_bytes();
    for (own, bytes) in [(None, [1, 0, 0]), (Some(7), [1, 1, 7])] {
        let page = promise::page(&past, own);
        assert_eq!(page[frame.len()..][..3], bytes);
        assert_eq!(
            (promise::own_alarm(&head, Some(&page)), PastState::from_bytes(&page)),
            (own, Some(past.clone()))
        );
    }
    assert_eq!(promise::own_alarm(&head, Some(&[&frame[..], &[0; 16]].concat())), Some(9));
}

#[test]
fn the_files_of_scribes_are_still_read() {
    use crate::node::scribes::format::*;

    let (owner, frame) = (leasehold_model::Incarnation([7; 8]), bytes::Bytes::from("a batch"));
    let [first, last, next_batch] = [3, 4, 9].map(leasehold_model::Slot);
    let logs = vec![(SharedLogId { scribe: owner, number: 2 }, last)];
    let roster = Roster { next_batch, logs, saver: Saver::Scribe };
    let Segment { checkpoint, previous, .. } = segment();
    matches_golden("bundle.v1", Bundle { checkpoint, previous, roster, batches: vec![frame.clone()] });
    matches_golden("released.v1", Released(vec![(owner, next_batch)]));
    let accounts = vec![Account { owner, logged: first, next_batch, slots: Some((first, last)) }];
    matches_golden(
        "shared.v1",
        SharedSlot { accounts, batches: vec![SharedBatch { owner, number: last, frame }] },
    );
}

#[test]
fn a_file_name_cannot_leave_its_directory() {
    for bad in ["", "sqlite", "./x", ".a/../../b", ".a\0", &".x".repeat(40)] {
        assert_eq!(Suffix::new(bad), None, "{bad:?}");
    }
}

type Damage = Vec<(prop::sample::Index, u8, u8)>;

fn damage(bytes: &mut Vec<u8>, edits: &Damage) {
    for (at, how, byte) in edits {
        let at = at.index(bytes.len() + 1);
        match how % 4 {
            0 => bytes.insert(at, *byte),
            1 if *byte < 32 => bytes.truncate(at),
            _ => bytes.get_mut(at).into_iter().for_each(|old| *old = *byte),
        }
    }
}

/// Damages the frame, which must be noticed. Then damages the body under a good checksum, which
/// reaches the decoder itself: whatever that accepts must survive being stored again.
fn fuzz<T: Framed + PartialEq + Debug>(value: T, edits: &Damage) -> Option<T> {
    let mut frame = value.to_frame().to_vec();
    damage(&mut frame, edits);
    assert_eq!(T::from_frame(&frame).is_ok(), frame == value.to_frame());

    let mut body = Vec::new();
    value.put(&mut body);
    damage(&mut body, edits);
    let decoded = T::from_frame(&frame::wrap(T::MAGIC, &body)).ok()?;
    assert_eq!(T::from_frame(&decoded.to_frame()).as_ref(), Ok(&decoded));
    Some(decoded)
}

fn any_page() -> impl Strategy<Value = Page> {
    prop::collection::vec((0..PAGE_BYTES, 0..3_u8), 0..400).prop_map(|words| page(&words))
}

fn any_patch() -> impl Strategy<Value = Patch> {
    let diff = (any_page(), any_page()).prop_map(|(old, new)| PageDiff::between(&old, &new));
    let file = (prop::option::of(0..4_u32), prop::collection::btree_map(0..4_u32, diff, 0..3), 4..6_u64);
    let file = file.prop_map(|(keep, pages, count)| FilePatch { keep, length: Some(count * 4096), pages });
    let file = prop_oneof![4 => file, 1 => Just(FilePatch::new(Some(0), None))];
    let suffix = prop::sample::select(vec![".a", ".b"]).prop_map(|text| Suffix::new(text).unwrap());
    prop::collection::btree_map(suffix, file, 0..3).prop_map(|files| Patch { files })
}

fn then(mut first: Patch, later: &Patch) -> Patch {
    first.then(later.clone());
    first
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(4000))]

    #[test]
    fn decoders_survive_damage(edits in prop::collection::vec(any::<(prop::sample::Index, u8, u8)>(), 1..4)) {
        fuzz(IndexBlock(vec![entry()]), &edits);
        fuzz(alarm_block(), &edits);
        for summary in fuzz(sheet(), &edits).into_iter().flat_map(|sheet| sheet.summaries) {
            summary.find(&entry().place);
        }
        fuzz(manifest(), &edits);
        fuzz(bequest(), &edits);
        fuzz(round(), &edits);
        fuzz(listings(), &edits);
        fuzz(checkpoint(), &edits);
        fuzz(segment(), &edits);
        if let Some(decoded) = fuzz(patch(), &edits) {
            then(then(patch(), &decoded), &decoded);
        }
    }

    #[test]
    fn hostile_compression_is_refused(compressed: Vec<u8>, length: u16) {
        let mut frame = [*b"LHS\x01", (compressed.len() as u32).to_le_bytes(), u32::from(length).to_le_bytes()].concat();
        frame.extend(compressed);
        frame.extend(xxhash_rust::xxh3::xxh3_64(&frame).to_le_bytes());
        if let Ok(segment) = Segment::from_frame(&frame) {
            prop_assert_eq!(Segment::from_frame(&segment.to_frame()), Ok(segment));
        }
    }
}

proptest! {
    #[test]
    fn differences_compose(first in any_page(), second in any_page(), third in any_page()) {
        let mut page = first;
        PageDiff::between(&first, &second).then(&PageDiff::between(&second, &third)).paint(&mut page);
        prop_assert!(page == third);
    }

    #[test]
    fn patches_compose_associatively(a in any_patch(), b in any_patch(), c in any_patch()) {
        prop_assert_eq!(then(then(a.clone(), &b), &c), then(a, &then(b, &c)));
    }
}
