//! Checks every answer at the moment that it leaves its node.
//!
//! Each object is a list that writes append unique numbers to, and every answer is the whole list.
//! Such an object is linearizable exactly if all answers are prefixes of one list, and none is
//! shorter than an answer that had left before its call began. So no search is needed.
//!
//! An answer also shows what its object has heard of others, and what each of its writes followed from.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use leasehold_model::{TenantId, catalog::Catalog};
use parking_lot::Mutex;

/// By object.
pub type Lists = BTreeMap<usize, Vec<u64>>;

#[derive(Default)]
struct Object {
    /// The longest answer so far.
    seen: Vec<u64>,
    members: BTreeSet<u64>,
    /// Writes whose callers were told that they didn't run.
    refused: BTreeSet<u64>,
}

pub struct History {
    objects: Vec<Mutex<Object>>,
    /// What each write followed from, until it is shown.
    causes: Mutex<BTreeMap<u64, Lists>>,
    /// What the last deploy that returned put in the catalog.
    deployed: Mutex<Option<TenantId>>,
    /// While the store hides files, a call may be told of damage. It must pass when the lie does.
    damage_excused_until: Mutex<Duration>,
    /// How many stragglers have been dropped, which only a fault excuses.
    pub dropped: Mutex<u64>,
    pub bookmarks: Mutex<Vec<crate::travel::Taken>>,
    is_closed: Mutex<bool>,
}

impl History {
    pub fn new(objects: usize) -> Self {
        Self {
            objects: (0..objects).map(|_| Mutex::default()).collect(),
            causes: Mutex::default(),
            deployed: Mutex::default(),
            damage_excused_until: Mutex::default(),
            dropped: Mutex::default(),
            bookmarks: Mutex::default(),
            is_closed: Mutex::default(),
        }
    }

    /// Ends the checking of answers, and gives each object's list.
    pub fn close(&self) -> Vec<Vec<u64>> {
        *self.is_closed.lock() = true;
        self.objects.iter().map(|object| object.lock().seen.clone()).collect()
    }

    pub fn is_closed(&self) -> bool {
        *self.is_closed.lock()
    }

    pub fn excuse_damage_until(&self, time: Duration) {
        let mut until = self.damage_excused_until.lock();
        *until = time.max(*until);
    }

    pub fn excuses_damage(&self, now: Duration) -> bool {
        now < *self.damage_excused_until.lock()
    }

    pub fn deployed(&self, tenant: TenantId) {
        *self.deployed.lock() = Some(tenant);
    }

    /// Whether a call that begins now under this catalog must not be answered.
    pub fn is_outdated(&self, catalog: &Catalog) -> bool {
        self.deployed.lock().is_some_and(|tenant| catalog.tenant(tenant).is_none())
    }

    /// What a call that begins now must see at least.
    pub fn floor(&self, object: usize) -> usize {
        self.objects[object].lock().seen.len()
    }

    pub fn follows_from(&self, write: u64, heard: Lists) {
        self.causes.lock().insert(write, heard);
    }

    pub fn shown(&self, lists: &Lists) {
        lists.iter().for_each(|(number, list)| self.answered(*number, 0, list));
    }

    pub fn answered(&self, number: usize, floor: usize, list: &[u64]) {
        if self.is_closed() {
            return;
        }
        let known = self.floor(number);
        self.check(number, floor, list);
        for write in list.iter().skip(known) {
            let cause = self.causes.lock().remove(write);
            cause.inspect(|lists| self.shown(lists));
        }
    }

    fn check(&self, number: usize, floor: usize, list: &[u64]) {
        let object = &mut *self.objects[number].lock();
        let fork = object.seen.iter().zip(list).position(|(seen, now)| seen != now);
        assert!(fork.is_none(), "lost write: object {number} has changed at entry {}", fork.unwrap_or(0));
        assert!(list.len() >= floor, "stale read: object {number} showed {} of {floor} entries", list.len());
        for write in list.iter().skip(object.seen.len()) {
            assert!(object.members.insert(*write), "a write ran twice on object {number}");
            assert!(!object.refused.contains(write), "a refused write ran on object {number}");
            object.seen.push(*write);
        }
    }

    pub fn refused(&self, number: usize, write: u64) {
        let mut object = self.objects[number].lock();
        assert!(!object.members.contains(&write), "a refused write ran on object {number}");
        object.refused.insert(write);
    }

    pub fn writes(&self) -> usize {
        self.objects.iter().map(|object| object.lock().seen.len()).sum()
    }
}
