//! One account of the memory of all a node's processes, and who gives way when it is short.
//!
//! A tenant that holds over a quarter of the budget is *greedy*. It meets each limit before the others do,
//! and the budget is overdrawn for their sake, so that they stay warm and can start.

use std::{cmp::Reverse, collections::HashMap, time::Duration};

use leasehold_model::TenantId;

/// A process that has been idle for less than this is never stopped because another tenant is greedy.
pub(super) const WARM: Duration = Duration::from_secs(10);

/// How much of the budget is in use, in sixteenths, and what happens past that.
#[derive(Clone, Copy)]
pub enum Mark {
    /// A tenant that holds more than this by itself is greedy.
    Greedy = 4,
    /// Functions get no further processes for their objects, and idle objects make way for new ones.
    Tight = 8,
    /// No process is started ahead of its first call.
    NoWarming = 11,
    /// A greedy tenant's objects and cron runs get no more.
    GreedyWait = 13,
    /// Processes that hold few or no objects are stopped.
    Trim = 14,
    /// Idle processes are stopped, a greedy tenant's first.
    Evict = 15,
    /// No stateless process starts, but for a modest tenant beside a greedy one.
    Full = 16,
    /// Calls that have long waited for their objects overdraw only a few at a time.
    SlowOverdraft = 17,
    /// Nobody's objects or cron runs get more.
    AllWait = 18,
    /// A greedy tenant loses busy processes of any kind, the largest first.
    Kill = 19,
    /// No process starts.
    NoStarts = 20,
}

impl Mark {
    pub(crate) fn of(self, budget: u64) -> u64 {
        (budget / 16).saturating_mul(self as u64)
    }
}

pub(super) struct Candidate<T> {
    pub process: T,
    pub tenant: TenantId,
    pub bytes: u64,
    /// `None` if it may be working.
    pub idle: Option<Duration>,
}

/// The memory of each tenant's processes, those of objects included.
#[derive(Default)]
pub(super) struct MemoryUse {
    pub budget: u64,
    pub by_tenant: HashMap<TenantId, u64>,
}

impl MemoryUse {
    pub fn total(&self) -> u64 {
        self.by_tenant.values().sum()
    }

    /// The most that all processes may use for one more of this tenant's to start.
    pub fn limit_for(&self, tenant: TenantId) -> u64 {
        if self.is_greedy(tenant) { self.budget } else { self.limit_for_modest() }
    }

    pub fn limit_for_modest(&self) -> u64 {
        if self.any_greedy() { Mark::NoStarts.of(self.budget) } else { self.budget }
    }

    /// How much more the tenant's objects or cron runs may take, when all processes need `needed` bytes
    /// and it has claimed `claimed` more than it holds.
    pub fn room_for(&self, tenant: TenantId, needed: u64, claimed: u64) -> i64 {
        let left = |mark: Mark, used: u64| {
            mark.of(self.budget).min(i64::MAX as u64).cast_signed() - used.cast_signed()
        };
        let until_greedy = left(Mark::Greedy, self.by_tenant.get(&tenant).unwrap_or(&0) + claimed);
        left(Mark::GreedyWait, needed).max(until_greedy).min(left(Mark::AllWait, needed))
    }

    /// Takes away processes until `spare` bytes of the budget are free, as far as that is fair.
    pub fn make_room<T>(&mut self, mut candidates: Vec<Candidate<T>>, spare: u64) -> Vec<Candidate<T>> {
        // The longest idle first, and of the busy ones the largest.
        candidates.sort_by_key(|it| Reverse((it.idle, it.bytes)));
        // A process that has the node to itself harms nobody, and has limits of its own.
        let is_alone =
            self.by_tenant.len() == 1 && candidates.iter().filter(|it| it.idle.is_none()).count() == 1;
        let (goal, mut victims) = (self.budget.saturating_sub(spare), Vec::new());
        let mut take = |this: &mut Self, goal, may_go: &dyn Fn(&Self, &Candidate<T>) -> bool| {
            let mut total = this.total();
            victims.extend(candidates.extract_if(.., |it| {
                let goes = total > goal && may_go(this, it);
                if goes {
                    total = total.saturating_sub(it.bytes);
                    this.by_tenant.entry(it.tenant).and_modify(|held| *held = held.saturating_sub(it.bytes));
                }
                goes
            }));
        };
        take(self, goal, &|this, it| it.idle.is_some() && this.is_greedy(it.tenant));
        let least_idle = if self.any_greedy() { WARM } else { Duration::ZERO };
        take(self, goal, &|_, it| it.idle >= Some(least_idle));
        let most = Mark::Kill.of(self.budget);
        if !is_alone {
            take(self, most, &|this, it| this.is_greedy(it.tenant));
        }
        take(self, most, &|_, it| it.idle.is_some());
        victims
    }

    fn is_greedy(&self, tenant: TenantId) -> bool {
        self.by_tenant.get(&tenant).is_some_and(|held| *held > Mark::Greedy.of(self.budget))
    }

    fn any_greedy(&self) -> bool {
        self.by_tenant.values().any(|held| *held > Mark::Greedy.of(self.budget))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GREEDY: TenantId = TenantId([1; 16]);
    const MODEST: TenantId = TenantId([2; 16]);

    /// Each process is its tenant, its bytes, and for how many seconds it has been idle. The budget is 80.
    fn victims(processes: &[(TenantId, u64, Option<u64>)], spare: u64) -> (Vec<usize>, MemoryUse) {
        let mut memory = MemoryUse { budget: 80, ..MemoryUse::default() };
        let candidates = processes.iter().enumerate().map(|(process, &(tenant, bytes, seconds))| {
            *memory.by_tenant.entry(tenant).or_default() += bytes;
            Candidate { process, tenant, bytes, idle: seconds.map(Duration::from_secs) }
        });
        let candidates = candidates.collect();
        (memory.make_room(candidates, spare).iter().map(|it| it.process).collect(), memory)
    }

    #[test]
    fn a_greedy_tenant_gives_way_first_and_then_the_longest_idle() {
        let processes = [(MODEST, 9), (GREEDY, 1), (GREEDY, 3), (GREEDY, 2), (MODEST, 0)]
            .map(|(tenant, seconds)| (tenant, 10, Some(seconds)));
        assert!(victims(&processes, 30).0.is_empty());
        assert_eq!(victims(&processes, 40).0, [2]);
        assert_eq!(victims(&processes, 55).0, [2, 0, 3]);
        assert_eq!(victims(&processes, 80).0, [2, 0, 3, 1, 4]);
    }

    #[test]
    fn a_busy_hog_neither_turns_others_cold_nor_keeps_them_out() {
        let beside = |bytes| {
            victims(
                &[(GREEDY, 30, None), (GREEDY, bytes, None), (MODEST, 5, Some(1)), (MODEST, 5, Some(60))],
                10,
            )
        };
        let (stopped, memory) = beside(60);
        assert_eq!((stopped, memory.limit_for(GREEDY), memory.limit_for(MODEST)), (vec![3], 80, 100));
        assert_eq!(beside(70).0, [3, 1]);
        assert!(victims(&[(GREEDY, 200, None)], 10).0.is_empty(), "it is alone");
        assert_eq!(victims(&[(GREEDY, 50, None), (GREEDY, 60, None)], 10).0, [1]);
    }
}
