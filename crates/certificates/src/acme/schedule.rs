//! Which orders to place now. All tenants share the account's orders, so none may use them up or hold them up.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
    time::Duration,
};

use leasehold_model::{TenantId, Tick, catalog::Tenant};

use super::hosts::Wanted;
use crate::times::{FIRST_PAUSE, LONGEST_PAUSE, LONGEST_PAUSE_IN_RENEWAL};

const ORDERS_AT_ONCE: usize = 16;
/// An order for a host that doesn't answer takes as long as the authority waits.
const A_TENANTS_AT_ONCE: usize = 2;
/// A tenant with a wildcard can route any number of hosts. Those that it has had ordered count, routed or not.
const MOST_HOSTS: usize = 100;

/// By host. A new renewer starts with none.
#[derive(Default)]
pub struct Schedule {
    running: HashMap<String, TenantId>,
    failures: HashMap<String, Failure>,
    past_limit: HashSet<String>,
}

struct Failure {
    count: u32,
    next_try: Tick,
    cause: String,
    /// As it was then. A grant makes a new record, so granting again is the way to try at once.
    tenant: Arc<Tenant>,
}

impl Schedule {
    /// Why a host's certificate is held up.
    pub fn cause(&self, host: &str) -> Option<String> {
        let limit =
            || format!("its tenant has had {MOST_HOSTS} hosts ordered, so this one must be granted by name");
        self.failures.get(host).map(|it| it.cause.clone()).or(self.past_limit.contains(host).then(limit))
    }

    /// Renewals come first, and hosts that keep failing last. `held` are the hosts that have certificates.
    pub fn begin(
        &mut self,
        wanted: &Wanted,
        held: HashMap<String, TenantId>,
        is_due: impl Fn(&str) -> bool,
        now: Tick,
    ) -> Vec<(String, Arc<Tenant>)> {
        // A route that comes and goes keeps its pause.
        self.failures.retain(|host, it| wanted.hosts.contains_key(host) || now < it.next_try + LONGEST_PAUSE);
        let due = wanted.hosts.iter().filter(|(host, tenant)| is_due(host) && self.allows(host, tenant, now));
        let mut due = Vec::from_iter(due);
        due.sort_by_cached_key(|(host, _)| (self.failure_count(host), !held.contains_key(*host)));

        let mut ordered = held;
        ordered.extend(self.failures.iter().map(|(host, it)| (host.clone(), it.tenant.id)));
        ordered.extend(self.running.clone());
        let mut counts = HashMap::<TenantId, usize>::new();
        ordered.values().for_each(|tenant| *counts.entry(*tenant).or_default() += 1);

        self.past_limit.clear();
        let mut begun = Vec::new();
        for (host, tenant) in due {
            let (count, is_new) = (counts.entry(tenant.id).or_default(), !ordered.contains_key(host));
            let own = self.running.values().filter(|it| **it == tenant.id).count();
            if is_new && *count >= MOST_HOSTS && !wanted.granted.contains(host) {
                self.past_limit.insert(host.clone());
            } else if self.running.len() < ORDERS_AT_ONCE && own < A_TENANTS_AT_ONCE {
                *count += usize::from(is_new);
                self.running.insert(host.clone(), tenant.id);
                begun.push((host.clone(), tenant.clone()));
            }
        }
        begun
    }

    pub fn succeed(&mut self, host: &str) {
        self.running.remove(host);
        self.failures.remove(host);
    }

    /// Returns the pause before the next try.
    pub fn fail(
        &mut self,
        host: &str,
        tenant: Arc<Tenant>,
        cause: String,
        is_renewal: bool,
        now: Tick,
    ) -> Duration {
        let longest = if is_renewal { LONGEST_PAUSE_IN_RENEWAL } else { LONGEST_PAUSE };
        let count = self.failure_count(host);
        let pause = FIRST_PAUSE.saturating_mul(4_u32.saturating_pow(count)).min(longest);
        self.running.remove(host);
        self.failures.insert(host.into(), Failure { count: count + 1, next_try: now + pause, cause, tenant });
        pause
    }

    fn failure_count(&self, host: &str) -> u32 {
        self.failures.get(host).map_or(0, |failure| failure.count)
    }

    fn allows(&self, host: &str, tenant: &Arc<Tenant>, now: Tick) -> bool {
        let is_regranted =
            |old: &Arc<Tenant>| !Arc::ptr_eq(old, tenant) && (old == tenant || old.domains != tenant.domains);
        !self.running.contains_key(host)
            && self.failures.get(host).is_none_or(|it| it.next_try <= now || is_regranted(&it.tenant))
    }
}

#[cfg(test)]
mod tests {
    use leasehold_model::GroupId;

    use super::*;

    const START: Tick = Tick(Duration::ZERO);

    fn routed(tenant: u8, hosts: std::ops::Range<u32>) -> Wanted {
        let record = Arc::new(Tenant::new(TenantId([tenant; 16]), "acme", GroupId(0)));
        let hosts = hosts.map(|host| (format!("{tenant}-{host}.example"), record.clone())).collect();
        Wanted { hosts, ..Wanted::default() }
    }

    #[test]
    fn a_failing_host_is_tried_at_most_five_times_in_any_hour() {
        for is_renewal in [false, true] {
            let (wanted, mut schedule, mut tries) = (routed(1, 0..1), Schedule::default(), Vec::new());
            for minute in 0..7 * 24 * 60 {
                let now = START + Duration::from_secs(60 * minute);
                for (host, tenant) in schedule.begin(&wanted, HashMap::new(), |_| true, now) {
                    schedule.fail(&host, tenant, String::new(), is_renewal, now);
                    tries.push(minute);
                }
            }
            assert!(tries.len() > 10 && tries.windows(6).all(|six| six[5] - six[0] > 60));
        }
    }

    #[test]
    fn one_tenants_silent_hosts_hold_up_no_other() {
        let (mut wanted, mut schedule) = (routed(1, 0..40), Schedule::default());
        assert!(!schedule.begin(&wanted, HashMap::new(), |_| true, START).is_empty());
        wanted.hosts.extend(routed(2, 0..1).hosts);
        let begun = schedule.begin(&wanted, HashMap::new(), |_| true, START);
        assert_eq!(Vec::from_iter(begun.iter().map(|(host, _)| host)), ["2-0.example"]);
    }

    #[test]
    fn routes_that_are_replaced_still_count_whether_their_orders_failed_or_not() {
        let (mut schedule, mut held, mut orders) = (Schedule::default(), HashMap::new(), 0);
        let mut settle = |wanted: &Wanted| {
            for _ in 0..60 {
                for (host, tenant) in schedule.begin(wanted, held.clone(), |it| !held.contains_key(it), START)
                {
                    orders += 1;
                    if orders % 2 == 0 {
                        schedule.succeed(&host);
                        held.insert(host, tenant.id);
                    } else {
                        schedule.fail(&host, tenant, String::new(), false, START);
                    }
                }
            }
            orders
        };
        assert_eq!([0, 60, 120].map(|first| settle(&routed(1, first..first + 60))), [60, 100, 100]);
        let granted = Wanted { granted: ["1-500.example".into()].into(), ..routed(1, 500..502) };
        assert_eq!(settle(&granted), 101);
        assert!(schedule.cause("1-501.example").unwrap().contains("granted by name"));
    }
}
