//! Chooses the processes that make way when memory is short.
//!
//! A tenant that holds over a quarter of the budget is *greedy*. Its idle processes go first. If it
//! keeps the rest busy, the budget is overdrawn for the others' sake, so that they stay warm and can
//! start. Once it is overdrawn by a quarter, the greedy tenant loses busy processes too.

use std::{cmp::Reverse, collections::HashMap, time::Duration};

use leasehold_model::TenantId;

/// A process that has been idle for less than this is never stopped because another tenant is greedy.
const WARM: Duration = Duration::from_secs(10);

/// What all processes may use, if that lets work start that would otherwise be wronged or not run at all.
pub(crate) fn overdraft_limit(budget: u64) -> u64 {
    budget / 2 * 3
}

/// A stateless process.
pub(super) struct Candidate<T> {
    pub process: T,
    pub tenant: TenantId,
    pub bytes: u64,
    /// `None` if it may be working.
    pub idle: Option<Duration>,
}

/// The memory of each tenant's processes, those of objects included.
#[derive(Default)]
pub(super) struct Holdings {
    pub budget: u64,
    pub by_tenant: HashMap<TenantId, u64>,
}

impl Holdings {
    pub fn total(&self) -> u64 {
        self.by_tenant.values().sum()
    }

    /// The most that all processes may use for one more of this tenant's to start.
    pub fn limit_for(&self, tenant: TenantId) -> u64 {
        let is_wronged = !self.is_greedy(tenant) && self.any_greedy();
        if is_wronged { overdraft_limit(self.budget) } else { self.budget }
    }

    /// Takes away processes until `spare` bytes of the budget are free, as far as that is fair.
    pub fn make_room<T>(&mut self, mut candidates: Vec<Candidate<T>>, spare: u64) -> Vec<Candidate<T>> {
        // The longest idle first, and of the busy ones the largest.
        candidates.sort_by_key(|it| Reverse((it.idle, it.bytes)));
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
        // A tenant that is alone on the node harms nobody.
        if self.by_tenant.len() > 1 {
            take(self, self.budget / 4 * 5, &|this, it| this.is_greedy(it.tenant));
            take(self, self.budget / 4 * 5, &|_, it| it.idle.is_some());
        }
        victims
    }

    fn is_greedy(&self, tenant: TenantId) -> bool {
        self.by_tenant.get(&tenant).is_some_and(|held| *held > self.budget / 4)
    }

    fn any_greedy(&self) -> bool {
        self.by_tenant.values().any(|held| *held > self.budget / 4)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GREEDY: TenantId = TenantId([1; 16]);
    const MODEST: TenantId = TenantId([2; 16]);

    /// Each process is its tenant, its bytes, and for how many seconds it has been idle. The budget is 80.
    fn victims(processes: &[(TenantId, u64, Option<u64>)], spare: u64) -> (Vec<usize>, Holdings) {
        let mut holdings = Holdings { budget: 80, ..Holdings::default() };
        let candidates = processes.iter().enumerate().map(|(process, &(tenant, bytes, seconds))| {
            *holdings.by_tenant.entry(tenant).or_default() += bytes;
            Candidate { process, tenant, bytes, idle: seconds.map(Duration::from_secs) }
        });
        let candidates = candidates.collect();
        (holdings.make_room(candidates, spare).iter().map(|it| it.process).collect(), holdings)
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
        let (stopped, holdings) = beside(60);
        assert_eq!((stopped, holdings.limit_for(GREEDY), holdings.limit_for(MODEST)), (vec![3], 80, 120));
        assert_eq!(beside(70).0, [3, 1]);
        assert!(victims(&[(GREEDY, 200, None)], 10).0.is_empty(), "it is alone");
    }
}
