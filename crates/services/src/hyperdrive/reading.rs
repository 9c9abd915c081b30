//! A config as a session last read it. No transaction begins on one that may have changed since.
//!
//! A node with no lease asks a witness, whose word holds for a while. So a change is confirmed only after that while.

use std::{io, sync::Arc};

use leasehold_member::Member;
use leasehold_model::{NamespaceId, catalog::Namespace};

use super::{
    Hyperdrive,
    settings::{Config, Origin},
    times,
};

pub struct Reading {
    member: Member,
    pub resource: Arc<Namespace>,
}

impl Reading {
    pub fn of(member: &Member, config: NamespaceId) -> io::Result<Self> {
        let found = member.catalog().namespace(config).cloned();
        let resource = found.ok_or_else(|| io::Error::other("the config has been deleted"))?;
        Ok(Self { member: member.clone(), resource })
    }

    /// Fails if a connection that was opened with `origin` may begin no more transactions.
    pub fn allowing(self, origin: &Origin) -> io::Result<Self> {
        let is_same = Config::of(&self.resource).has_login_of(&origin.config);
        is_same.then_some(self).ok_or_else(|| io::Error::other("the config has changed; connect again"))
    }

    pub fn is_surely_current(&self) -> bool {
        self.member.is_caught_up()
            && self.member.catalog().namespace(self.resource.id) == Some(&self.resource)
    }
}

impl Hyperdrive {
    /// Fails on a node that is cut off, and may have missed a change.
    pub(super) async fn confirmed(&self, config: NamespaceId) -> io::Result<Reading> {
        let (member, now) = (&self.node.member, self.node.env.lease_now());
        if !member.is_caught_up() && self.witnessed_until.lock().get(&config).is_none_or(|end| *end <= now) {
            let checked = member.check_up_to_date(|| Some(member.catalog().namespace(config)?.tenant)).await;
            checked.map_err(|_| {
                io::Error::other("the pool's node can't tell whether the config has changed; try again")
            })?;
            let mut all = self.witnessed_until.lock();
            let end = all.entry(config).or_insert(now);
            *end = (now + times::WITNESSED).max(*end);
        }
        Reading::of(member, config)
    }
}
