//! Remembers requests that were refused or left unanswered, so that their next attempt keeps its place.
//!
//! A request is known by its client's address and its URL. The table has a fixed size, and a request that
//! finds its slot taken is simply new again next time.

use http::{Request, Uri};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const SLOTS: usize = 1 << 19;
const REMEMBERED_TICKS: u32 = 450;
/// One that comes again sooner is another request for the same thing, as from a crowd behind one address.
/// Counting those would set popular reads apart from writes, and give the writes half of all turns.
const LEAST_TICKS_AWAY: u32 = 5;

#[derive(Clone, Copy)]
pub(crate) struct Fingerprint(u64);

impl Fingerprint {
    pub fn of<Body>(request: &Request<Body>) -> Self {
        let client = request.headers().get("cf-connecting-ip").map_or(&[][..], |address| address.as_bytes());
        Self::new(client, request.uri())
    }

    pub fn new(client: &[u8], url: &Uri) -> Self {
        let (host, path) = (url.host(), url.path_and_query().map(|it| it.as_str()));
        let parts = [client, host.unwrap_or_default().as_bytes(), path.unwrap_or_default().as_bytes()];
        Self(parts.into_iter().fold(0, |seed, part| xxh3_64_with_seed(part, seed)))
    }

    fn slot_and_tag(self) -> (usize, u32) {
        (self.0 as usize % SLOTS, (self.0 >> 32) as u32 | 1)
    }
}

#[derive(Default)]
pub(super) struct Retries {
    slots: Vec<Slot>,
    now: u32,
    last_failure: u32,
}

/// The ticks of a request's first failure and of its latest. A tag of 0 marks a free slot.
#[derive(Clone, Copy, Default)]
struct Slot {
    tag: u32,
    first: u32,
    latest: u32,
}

impl Retries {
    pub fn tick(&mut self) {
        self.now += 1;
        if self.now - self.last_failure > REMEMBERED_TICKS {
            *self = Self::default();
        }
    }

    /// When the request first failed, if it has since it was last answered.
    pub fn since(&self, request: Fingerprint) -> Option<u32> {
        let (slot, tag) = request.slot_and_tag();
        let &Slot { tag: found, first, latest } = self.slots.get(slot)?;
        (found == tag && self.now - first <= REMEMBERED_TICKS && self.now - latest >= LEAST_TICKS_AWAY)
            .then_some(first)
    }

    pub fn failed(&mut self, request: Fingerprint) {
        if self.slots.is_empty() {
            self.slots = vec![Slot::default(); SLOTS];
        }
        let (slot, tag) = request.slot_and_tag();
        let slot = &mut self.slots[slot];
        if slot.tag == 0 || self.now - slot.first > REMEMBERED_TICKS {
            *slot = Slot { tag, first: self.now, latest: self.now };
        } else if slot.tag == tag {
            slot.latest = self.now;
        }
        self.last_failure = self.now;
    }

    pub fn answered(&mut self, request: Fingerprint) {
        let (slot, tag) = request.slot_and_tag();
        if let Some(slot) = self.slots.get_mut(slot).filter(|slot| slot.tag == tag) {
            *slot = Slot::default();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_keeps_the_time_of_its_first_failure_until_it_is_answered() {
        let [mine, other] = ["192.0.2.1", "192.0.2.2"].map(|client| {
            Fingerprint::of(
                &Request::get("http://shop/cart").header("cf-connecting-ip", client).body(()).unwrap(),
            )
        });
        let mut retries = Retries::default();
        for _ in 0..3 {
            retries.tick();
            retries.failed(mine);
        }
        assert_eq!(retries.since(mine), None, "it has not been away");
        (0..LEAST_TICKS_AWAY).for_each(|_| retries.tick());
        assert_eq!([mine, other].map(|it| retries.since(it)), [Some(1), None]);
        retries.answered(mine);
        assert_eq!(retries.since(mine), None);
    }
}
