use bytes::Bytes;
use leasehold_model::{Incarnation, Slot};

use super::{
    format::{Deposit, Entry, STREAM_NUMBERS, Stream},
    journal::entries_of,
};
use crate::{
    format::{Framed, tests::matches_golden},
    node::scribes::format::{Bundle, Followed, Roster, Saver, SharedLogId},
};

const FILE: u64 = 7;

fn stream(batch: Bytes) -> Stream {
    let batches = [(Slot(4), batch)].into();
    Stream { owner: Incarnation([7; 8]), number: STREAM_NUMBERS | 2, logged: Slot(3), batches }
}

fn entry(file: u64, reach: u64, batch: Bytes) -> Entry {
    Entry { file, reach: Slot(reach), bucket: "s3://logs/eu".parse().ok(), parts: vec![stream(batch)] }
}

fn three_entries() -> [Bytes; 3] {
    [1, 2, 3].map(|reach| entry(FILE, reach, "a batch".into()).to_frame())
}

fn read(bytes: &[u8]) -> (Vec<u64>, bool) {
    let (entries, is_damaged) = entries_of(FILE, &[bytes, &[0; 100]].concat()).unwrap();
    (entries.iter().map(|entry| entry.reach.0).collect(), is_damaged)
}

#[test]
fn a_wrong_byte_is_a_torn_write_in_the_last_entry_and_damage_in_any_other() {
    let (sound, length) = (three_entries().concat(), three_entries()[0].len());
    assert_eq!(read(&sound), (vec![1, 2, 3], false));
    for at in 0..sound.len() {
        let (mut bytes, hit) = (sound.clone(), 1 + (at / length) as u64);
        bytes[at] ^= 0x55;
        assert_eq!(read(&bytes), ((1..=3).filter(|reach| *reach != hit).collect(), hit < 3), "byte {at}");
    }
}

#[test]
fn an_entry_of_another_file_counts_for_nothing() {
    let [first, ..] = three_entries();
    assert_eq!(read(&[first, entry(FILE + 1, 9, "a batch".into()).to_frame()].concat()), (vec![1], false));
}

#[test]
fn the_files_of_followers_are_still_read() {
    let (stream, batch) = (stream("a batch".into()), Bytes::from("a batch"));
    let logs = vec![(SharedLogId { scribe: stream.owner, number: stream.number }, Slot(5))];
    let roster = Roster { next_batch: Slot(9), logs, saver: Saver::default() };
    let bundle = Bundle { checkpoint: Some(6), previous: Vec::new(), roster, batches: vec![batch.clone()] };
    matches_golden("followed.v1", Followed(bundle));
    matches_golden("journal.v1", entry(FILE, 5, batch));
    matches_golden("deposit.v1", Deposit { stream, reach: Some(Slot(5)) });
}
