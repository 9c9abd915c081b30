//! How many requests may be at work in one process, going by its memory.
//!
//! The heap's size can't be read, and a process's memory is often near that limit with garbage alone. So growth is put
//! down to work only as far as the requests of that time added to the most that were ever at work. A cache
//! that the first requests fill looks the same, until work is replaced and the memory stands still.

use crate::watchdog::REQUEST_BYTES;

/// So many may be at work in a process whose memory is full of something else.
const LEAST_WORKING: f32 = 64.0;
/// So many more may be at each report that finds memory again.
const EASING: f32 = 8.0;

#[derive(Clone, Copy)]
pub(crate) struct Memory {
    pub bytes: u64,
    /// How many requests the process has been given.
    pub requests: u64,
    pub limit_bytes: u64,
    pub heap_bytes: u64,
}

#[derive(Default)]
pub(super) struct Room {
    last: Option<Memory>,
    most_working: f32,
    /// What work is taken to hold when that many are at it.
    held_bytes: f32,
    pub bound: Option<f32>,
    /// How many requests of the kinds that leave work have been let in during this trial, and the least and most memory in it.
    pub passed: f32,
    range: (u64, u64),
}

impl Room {
    pub fn hear(&mut self, working: f32, now: Memory) {
        let before = self.last.replace(now).unwrap_or(now);
        let added = (working - self.most_working).max(0.0);
        let share = (added / (now.requests - before.requests).max(1) as f32).min(1.0);
        self.held_bytes += share * (now.bytes as f32 - before.bytes as f32);
        self.most_working += added;

        self.range = (self.range.0.min(now.bytes), self.range.1.max(now.bytes));
        if self.bound.is_none_or(|bound| self.passed >= bound / 2.0) {
            if self.bound.is_some() && ((self.range.1 - self.range.0) as f32) < self.held_bytes / 16.0 {
                self.held_bytes = 0.0;
            }
            (self.passed, self.range) = (0.0, (now.bytes, now.bytes));
        }

        // Both leave room for the requests that are on their way.
        let in_heap = self.held_bytes - self.most_working * REQUEST_BYTES as f32;
        let is_short = in_heap > now.heap_bytes as f32 / 2.0 || now.bytes > now.limit_bytes * 3 / 5;
        self.bound = match is_short {
            true => self.bound.or(Some(self.most_working.max(LEAST_WORKING))),
            // If it were lifted at once, all who wait would rush in.
            false => self.bound.map(|bound| bound.max(working + EASING)),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After reports 8 requests apart. Each gives the requests at work, and the process's kilobytes.
    fn bound(reports: u64, report: fn(u64) -> (u64, u64)) -> Option<f32> {
        let mut room = Room::default();
        for requests in (1..=reports).map(|number| 8 * number) {
            let (working, kilobytes) = report(requests);
            let memory =
                Memory { bytes: kilobytes << 10, requests, limit_bytes: 640 << 20, heap_bytes: 128 << 20 };
            room.hear(working as f32, memory);
        }
        room.bound
    }

    #[test]
    fn work_is_bounded_before_it_fills_the_heap_or_the_process() {
        assert_eq!(bound(12, |requests| (requests, 15_000 + 1024 * requests)), Some(88.0));
        assert_eq!(bound(2000, |requests| (requests, 40 * requests)), Some(9832.0));
    }

    #[test]
    fn a_bound_is_lifted_if_memory_stands_still_while_work_is_replaced() {
        for (swing_mb, is_lifted) in [(0, true), (20, false)] {
            let mut room = Room::default();
            for requests in (1..50).map(|number| 8 * number) {
                let bytes =
                    (requests.min(88) + requests % 16 / 8 * swing_mb * u64::from(requests > 88)) << 20;
                room.passed += 8.0;
                room.hear(
                    requests.min(88) as f32,
                    Memory { bytes, requests, limit_bytes: 640 << 20, heap_bytes: 128 << 20 },
                );
            }
            assert_eq!(room.bound > Some(88.0), is_lifted);
        }
    }

    #[test]
    fn garbage_is_not_put_down_to_work() {
        assert_eq!(
            bound(2000, |requests| (requests.min(80) + requests / 100, (200 * requests).min(250_000))),
            None
        );
    }
}
