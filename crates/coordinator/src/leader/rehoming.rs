//! Changes a group's home region, in two steps. Placement then moves its shards, as it does any that are abroad.
//!
//! A node that is cut off with its log bucket serves its region's tenants, trusting that their changes wait for it.
//! So they must go on waiting until each node of the old home knows that the group is leaving, or is sealed.

use leasehold_control::{
    ChooseError,
    state::{Change, Rehoming, StateVersion},
};
use leasehold_model::GroupId;

use super::Leader;

impl Leader {
    pub fn rehome(&mut self, group: GroupId, to: String) -> Result<(), ChooseError> {
        let map = &self.state.map;
        let home = map.homes.get(&group);
        if map.rehomings.get(&group).map(|it| &it.to).or(home) == Some(&to) {
            return Ok(());
        }
        if home == Some(&to) {
            self.record(Change::Open(group, to));
        } else if map.serving_nodes().any(|node| node.region == to) {
            let since = StateVersion(self.state.version.0 + 1);
            self.record(Change::Rehome(group, Rehoming { to, since }));
        } else {
            return Err(ChooseError::UnknownRegion(to));
        }
        Ok(())
    }

    pub(super) fn finish_rehomings(&mut self) {
        for (group, Rehoming { to, since }) in self.state.map.rehomings.clone() {
            let home = self.state.map.homes.get(&group);
            if home.is_none_or(|home| !self.regions_behind(since).contains(home)) {
                tracing::info!(group = group.0, from = home, to, "a group has a new home");
                self.record(Change::Open(group, to));
            }
        }
    }
}
