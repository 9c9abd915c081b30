//! Decides which entries are kept, and holds those of the current second.
//!
//! A console line is printed before anyone knows whether its request will fail. So one that sampling leaves out is
//! set aside for a while, and is kept after all if that request does.

use std::collections::{HashMap, VecDeque};

use leasehold_model::TenantId;
use parking_lot::Mutex;

use crate::{
    Entry, Ray, count_dropped,
    page::{Folder, HOUR_MS, Lines},
};

/// For a tenant, each second: of failures, and again of the rest.
const STREAM_BYTES: usize = 1 << 20;
/// In an overload these are all alike, and would crowd out the failures that tell more.
const MOST_SHED: u32 = 10;
const ASIDE_BYTES: usize = 512 << 10;
/// What a line that is set aside weighs besides its text.
const ENTRY_BYTES: usize = 300;
/// For lines that are set aside, and for rays that have failed.
const REMEMBERED_MS: u64 = 60_000;
const MOST_FAILED_RAYS: usize = 10_000;

#[derive(Default)]
pub struct Gathered(Mutex<HashMap<TenantId, Book>>);

/// One tenant's.
#[derive(Default)]
pub struct Book {
    /// By hour, and by whether they are failures.
    lines: HashMap<(u64, bool), Lines>,
    /// Of the rest, and of failures.
    bytes: [usize; 2],
    shed: u32,
    /// Of which the tenant has not been told.
    dropped: u64,
    aside: VecDeque<Entry>,
    aside_bytes: usize,
    /// Each with its time.
    failed: HashMap<Ray, u64>,
}

/// Lines on their way to the bucket.
pub struct Taken {
    pub folder: Folder,
    pub lines: Lines,
    /// The dropped entries that one of these lines tells of.
    pub told_of: u64,
}

impl Gathered {
    pub fn with(&self, tenant: TenantId, change: impl FnOnce(&mut Book)) {
        change(self.0.lock().entry(tenant).or_default());
    }

    /// Begins a new second.
    pub fn take(&self, now_ms: u64) -> Vec<Taken> {
        let mut taken = Vec::new();
        self.0.lock().retain(|tenant, book| {
            taken.extend(book.take(*tenant, now_ms));
            !book.aside.is_empty() || !book.failed.is_empty()
        });
        taken
    }
}

impl Book {
    /// `entry` is made only if there is room.
    pub fn keep(&mut self, is_failure: bool, entry: impl FnOnce() -> Entry) {
        if self.bytes[usize::from(is_failure)] >= STREAM_BYTES {
            return self.drop_one();
        }
        self.push(&Entry { failed: is_failure, ..entry() });
    }

    pub fn keep_shed(&mut self, entry: impl FnOnce() -> Entry) {
        self.shed += 1;
        if self.shed > MOST_SHED { self.drop_one() } else { self.keep(true, entry) }
    }

    fn push(&mut self, entry: &Entry) {
        let lines = self.lines.entry((entry.at_ms / HOUR_MS, entry.failed)).or_default();
        self.bytes[usize::from(entry.failed)] += lines.push(entry);
    }

    fn drop_one(&mut self) {
        count_dropped(1);
        self.dropped += 1;
    }

    /// Has the tenant told of entries that were lost on their way.
    pub fn note_dropped(&mut self, entries: u64) {
        self.dropped += entries;
    }

    pub fn set_aside(&mut self, entry: Entry) {
        self.aside_bytes += weight(&entry);
        self.aside.push_back(entry);
        while self.aside_bytes > ASIDE_BYTES
            && let Some(oldest) = self.aside.pop_front()
        {
            self.aside_bytes -= weight(&oldest);
            if self.has_failed(&oldest) {
                self.keep(false, || oldest);
            }
        }
    }

    pub fn note_failure(&mut self, ray: Ray, now_ms: u64) {
        if self.failed.len() >= MOST_FAILED_RAYS {
            self.review_aside(now_ms);
            self.failed.clear();
        }
        self.failed.insert(ray, now_ms);
    }

    fn has_failed(&self, entry: &Entry) -> bool {
        entry.ray.is_some_and(|ray| self.failed.contains_key(&ray))
    }

    fn review_aside(&mut self, now_ms: u64) {
        let is_old = |entry: &mut Entry| entry.at_ms.abs_diff(now_ms) >= REMEMBERED_MS;
        // The usual case, which must not hold the lock for long.
        if self.failed.is_empty() {
            while let Some(entry) = self.aside.pop_front_if(is_old) {
                self.aside_bytes -= weight(&entry);
            }
            return;
        }
        for mut entry in std::mem::take(&mut self.aside) {
            let has_failed = self.has_failed(&entry);
            if !has_failed && !is_old(&mut entry) {
                self.aside.push_back(entry);
                continue;
            }
            self.aside_bytes -= weight(&entry);
            if has_failed {
                self.keep(false, || entry);
            }
        }
    }

    fn take(&mut self, tenant: TenantId, now_ms: u64) -> impl Iterator<Item = Taken> + use<> {
        self.review_aside(now_ms);
        self.failed.retain(|_, at_ms| at_ms.abs_diff(now_ms) < REMEMBERED_MS);
        let dropped = std::mem::take(&mut self.dropped);
        if dropped > 0 {
            let text =
                format!("{dropped} entries were dropped, as they came too fast or the bucket was too slow.");
            self.push(&Entry { at_ms: now_ms, failed: true, text, ..Entry::default() });
        }
        (self.bytes, self.shed) = Default::default();
        std::mem::take(&mut self.lines).into_iter().map(move |((hour, has_failures), lines)| Taken {
            folder: Folder { tenant, hour, has_failures },
            lines,
            told_of: if has_failures && hour == now_ms / HOUR_MS { dropped } else { 0 },
        })
    }
}

fn weight(entry: &Entry) -> usize {
    entry.text.len() + ENTRY_BYTES
}

#[cfg(test)]
mod tests {
    use super::*;

    const TENANT: TenantId = TenantId([1; 16]);

    fn line(ray: u64, text: &str) -> Entry {
        Entry { ray: Some(Ray::new(0, ray)), text: text.into(), ..Entry::default() }
    }

    /// How many failures and other entries, and how many dropped ones are told of.
    fn take(gathered: &Gathered, now_ms: u64) -> [u64; 3] {
        gathered.take(now_ms).iter().fold([0; 3], |mut counts, taken| {
            counts[usize::from(!taken.folder.has_failures)] += taken.lines.entries;
            counts[2] += taken.told_of;
            counts
        })
    }

    #[test]
    fn a_line_that_was_left_out_is_kept_if_its_request_fails_before_or_after() {
        let gathered = Gathered::default();
        gathered.with(TENANT, |book| [1, 2].into_iter().for_each(|ray| book.set_aside(line(ray, "before"))));
        assert_eq!(take(&gathered, 1000), [0; 3]);
        gathered.with(TENANT, |book| {
            book.note_failure(Ray::new(0, 1), 1500);
            book.set_aside(line(1, "after"));
            (0..5000).for_each(|_| book.set_aside(line(3, "a flood")));
        });
        assert_eq!(take(&gathered, 2000), [0, 2, 0]);
        assert_eq!(take(&gathered, 2000 + REMEMBERED_MS), [0; 3]);
        assert!(gathered.0.lock().is_empty());
    }

    #[test]
    fn a_flood_is_counted_and_leaves_room_for_failures() {
        let gathered = Gathered::default();
        gathered.with(TENANT, |book| {
            (0..2000).for_each(|_| book.keep(false, || line(1, &"x".repeat(1000))));
            (0..20_000).for_each(|_| book.keep_shed(|| line(2, "shed")));
            book.keep(true, || line(3, "failed"));
        });
        let [failures, rest, dropped] = take(&gathered, 1000);
        assert_eq!((failures, rest + dropped), (10 + 1 + 1, 2000 + 19_990));
        assert!((900..1100).contains(&rest));
    }
}
