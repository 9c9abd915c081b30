//! Keeps each name to one process.
//!
//! A name is how the leader knows a node that has restarted, and how operators' figures are filed. But nodes
//! on one machine have the same default name. A node that joins under a name in use looks just like a restart,
//! until the earlier one is heard again. It is then given a name of its own.

use std::collections::BTreeMap;

use leasehold_control::{Node, state::Change, timing::SUSPICION};

use super::Leader;

impl Leader {
    pub(super) fn part_namesakes(&mut self) {
        let (mut holders, mut renamed) = (BTreeMap::<&str, &Node>::new(), Vec::new());
        let mut nodes = Vec::from_iter(self.state.map.live_nodes());
        nodes.sort_by_key(|node| self.leases[&node.incarnation].began);
        for node in nodes {
            let holder = *holders.entry(&node.name).or_insert(node);
            let [earlier, later] = [holder, node].map(|node| &self.leases[&node.incarnation]);
            // A dead node's last renewal may arrive after its successor has joined.
            if holder.address != node.address && earlier.heard.min(later.heard) > later.began + SUSPICION {
                let name = Node::namesake(&node.name, &node.address);
                renamed.push((holder.name.clone(), Node { name, ..Node::clone(node) }));
            }
        }
        for (taken, node) in renamed {
            tracing::warn!(taken, name = node.name, "two nodes have one name; give each its own --name");
            // The later one's joining was taken for a crash of the earlier.
            self.hold_offs.forget(&taken);
            self.record(Change::Join(node));
        }
    }
}
