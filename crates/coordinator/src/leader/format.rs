//! Raises the cluster's [`Format`] once every process reads a higher one, and refuses those that read less.
//!
//! The raise can't be taken back, and the last older process may only be paused, restarting or about to
//! be rolled back. So it comes only once none has been heard for a while. Each leader counts that time
//! afresh, and takes a node that it has yet to hear for an older one.
//!
//! Safety doesn't rest on the wait. A node either joins before the raise and holds it up until its lease
//! is over, or is refused. An older coordinator can't read the state, and so can't lead.

use std::{collections::BTreeMap, time::Duration};

use leasehold_control::{FormatStatus, StateVersion, state::Change, timing::LONG_POLL, wire::Reply};
use leasehold_model::{Address, Format, Tick, flaw};

use super::Leader;

pub(super) struct Upgrade {
    /// The highest format that this leader reads.
    reads: Format,
    wait: Duration,
    /// When each standby that reads less was last heard.
    older_standbys: BTreeMap<Address, Tick>,
    /// The last time at which the cluster may have had an older process.
    held_at: Tick,
}

impl Upgrade {
    pub fn new(now: Tick) -> Self {
        Self { reads: Format::FIRST, wait: Duration::ZERO, older_standbys: BTreeMap::new(), held_at: now }
    }
}

impl Leader {
    /// Comes before any other event. A new cluster starts at the top, and any other at least in the format that every
    /// admitted process reads.
    pub fn with_format(mut self, reads: Format, wait: Duration) -> Self {
        self.upgrade = Upgrade { reads, wait, ..self.upgrade };
        let is_new = self.state.version == StateVersion::default();
        self.raise(if is_new { reads } else { Format::V0_3 });
        self
    }

    fn raise(&mut self, format: Format) {
        if self.state.map.format() < format {
            tracing::info!(%format, "raising the cluster's format; processes that read less are refused from now on");
            self.record(Change::raise(format));
        }
    }

    /// The answer to a process that can't read the cluster's format.
    pub(super) fn refuse_older(&self, reads: Format) -> Option<Reply> {
        let format = self.state.map.format();
        (reads < format).then(|| Reply::Unreadable(too_old(format, reads)))
    }

    pub fn hear_standby(&mut self, now: Tick, standby: Address, reads: Format) -> Reply {
        let refusal = self.refuse_older(reads);
        if reads >= self.upgrade.reads {
            self.upgrade.older_standbys.remove(&standby);
        } else if self.upgrade.older_standbys.insert(standby.clone(), now).is_none() && refusal.is_some() {
            tracing::error!(%standby, "a standby can't read the cluster's format, so it can't take over; upgrade it");
        }
        refusal.unwrap_or(Reply::Done)
    }

    pub(super) fn follow_upgrade(&mut self, now: Tick) {
        let Upgrade { reads, wait, .. } = self.upgrade;
        if self.state.map.format() < reads {
            // With no node at all, nothing shows which release they will come back with.
            let all_read = !self.leases.is_empty()
                && self.leases.values().all(|lease| lease.reads >= Some(reads) || flaw("early-format"));
            if !all_read || !self.upgrade.older_standbys.is_empty() {
                self.upgrade.held_at = now;
            } else if now - self.upgrade.held_at >= wait {
                self.raise(reads);
                self.descend();
            }
        }
        // Only now, or a pause of this leader's would count as the standbys' absence.
        self.upgrade.older_standbys.retain(|_, heard| now - *heard < LONG_POLL);
    }

    pub(super) fn format_status(&self, now: Tick) -> FormatStatus {
        let Upgrade { reads: highest, wait, ref older_standbys, held_at } = self.upgrade;
        let (map, current) = (&self.state.map, self.state.map.format());
        let nodes = self.leases.iter().filter(|(_, lease)| lease.reads.is_some_and(|reads| reads < highest));
        let names = nodes.map(|(node, _)| map.nodes[node].name.clone());
        let left = if current < highest { wait.saturating_sub(now - held_at) } else { Duration::ZERO };
        FormatStatus {
            current,
            highest,
            older: names.chain(older_standbys.keys().map(ToString::to_string)).collect(),
            wait_ms: left.as_millis() as u64,
        }
    }
}

pub(crate) fn too_old(format: Format, reads: Format) -> String {
    format!("the cluster is in format {format}, and this process reads only up to format {reads}; upgrade it")
}
