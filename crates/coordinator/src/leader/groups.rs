//! Gives each new tenant a group, and each group a home region.
//!
//! A group has no owners until it is first used. So nodes join an empty cluster without a shard
//! moving.
//!
//! Whole groups are what the balancer moves, so a node needs several. A larger cluster opens more.

use std::collections::BTreeMap;

use leasehold_control::{ChooseError, state::Change};
use leasehold_model::{GroupId, Tick};

use super::Leader;

/// Groups that are held back for regions that are added later.
const SPARE_GROUPS: usize = 29;
/// A region's tenants share groups only once it has this many for each node.
const GROUPS_A_NODE: usize = 8;
/// And this many in any case: its nodes may still be joining, and tenants that share a group do so for good.
const LEAST_GROUPS: usize = 480;

impl Leader {
    pub fn choose_group(&mut self, now: Tick, home: Option<String>) -> Result<GroupId, ChooseError> {
        let nodes = self.nodes_by_region();
        let tenants = self.tenants_by_group();
        // Tenants that are created together all ask before any of them is in the catalog.
        let tenants_of =
            |group: &GroupId| tenants.get(group).max(self.promised_tenants.get(group)).copied().unwrap_or(0);
        let home = match home {
            Some(home) if nodes.contains_key(&home) => home,
            Some(home) => return Err(ChooseError::UnknownRegion(home)),
            None => self.roomiest_region().ok_or(ChooseError::Unavailable)?,
        };
        let homes = &self.state.map.homes;
        let all_nodes = nodes.values().sum::<usize>();
        let groups = self.tenant_groups();
        let opened = || homes.iter().filter(|(group, _)| group.jurisdiction().is_none());
        let at_home =
            Vec::from_iter(opened().filter(|(_, region)| **region == home).map(|(group, _)| *group));
        let mut opened = opened().map(|(group, _)| *group).peekable();
        let unopened = Vec::from_iter(groups.clone().filter(|group| opened.next_if_eq(group).is_none()));
        let in_use = (GROUPS_A_NODE * all_nodes).min(groups.count() - SPARE_GROUPS);
        let share = (in_use * nodes[&home] / all_nodes).max(LEAST_GROUPS);
        let staying = at_home.iter().filter(|group| !self.state.map.rehomings.contains_key(*group));
        let emptiest = staying.copied().min_by_key(tenants_of);
        let wants_another = emptiest.is_none_or(|group| {
            tenants_of(&group) > 0 && at_home.len() < share && unopened.len() > SPARE_GROUPS
        });
        let new = unopened.first().copied().filter(|_| wants_another);
        let group = new.or(emptiest).ok_or_else(|| ChooseError::NoGroupLeft(home.clone()))?;
        self.promised_tenants.insert(group, tenants_of(&group) + 1);
        if new.is_some() {
            self.open_in(now, group, home);
        }
        Ok(group)
    }

    /// Puts a group into use, if it isn't yet.
    pub fn open(&mut self, now: Tick, group: GroupId) {
        if group.0 < GroupId::count_in(self.state.map.format()) && !self.state.map.homes.contains_key(&group)
        {
            let home = if group.jurisdiction().is_some() { None } else { self.roomiest_region() };
            self.open_in(now, group, home.unwrap_or_default());
        }
    }

    fn open_in(&mut self, now: Tick, group: GroupId, home: String) {
        self.record(Change::Open(group, home));
        self.assign_vacant(now);
        self.schedule.opened(now);
    }

    fn tenant_groups(&self) -> impl Iterator<Item = GroupId> + Clone + use<> {
        (0..GroupId::count_in(self.state.map.format()))
            .map(GroupId)
            .filter(|group| group.jurisdiction().is_none())
    }

    pub(super) fn tenants_by_group(&self) -> BTreeMap<GroupId, usize> {
        count(self.state.catalog.tenants().map(|tenant| tenant.group))
    }

    fn nodes_by_region(&self) -> BTreeMap<String, usize> {
        count(self.state.map.serving_nodes().map(|node| node.region.clone()))
    }

    /// The region with the fewest tenants for each node, among those that have or can get a group.
    fn roomiest_region(&self) -> Option<String> {
        let homes = &self.state.map.homes;
        let tenants = count(self.state.catalog.tenants().filter_map(|tenant| homes.get(&tenant.group)));
        let any_unopened = self.tenant_groups().any(|group| !homes.contains_key(&group));
        let crowding = |region: &String, nodes| (tenants.get(region).unwrap_or(&0) + 1) * 1_000_000 / nodes;
        let regions = self.nodes_by_region().into_iter();
        let usable = regions.filter(|(region, _)| any_unopened || homes.values().any(|home| home == region));
        usable.min_by_key(|(region, nodes)| crowding(region, *nodes)).map(|(region, _)| region)
    }
}

fn count<T: Ord>(items: impl Iterator<Item = T>) -> BTreeMap<T, usize> {
    let mut counts = BTreeMap::new();
    items.for_each(|item| *counts.entry(item).or_default() += 1);
    counts
}
