//! What a node asks of the leader on behalf of tenants and operators. Each request rides out a
//! change of leader, and gives up after [`PATIENCE`].

use std::time::Duration;

use futures::FutureExt;
use leasehold_bucket::Bucket;
use leasehold_control::{
    ChooseError, StateVersion, Status,
    timing::LONG_POLL,
    watch::until,
    wire::{Reply, Request},
};
use leasehold_model::{
    Address, Format, GroupId,
    catalog::{Conflict, Transaction},
};

use super::{Member, link::NoAnswer};

pub(super) const PATIENCE: Duration = Duration::from_secs(15);
const RETRY: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
#[error("no coordinator answers")]
pub struct Unavailable;

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum CommitError {
    /// Nothing changed. [`Member::catalog`] now shows why, so make the transaction afresh.
    #[error(transparent)]
    Conflict(#[from] Conflict),
    /// Nothing changed.
    #[error("no coordinator answers")]
    Unavailable,
    #[error("the coordinator was lost during the change, which may or may not have been made")]
    OutcomeUnknown,
}

impl Member {
    /// Saves a transaction. When this returns, this node's catalog shows the outcome.
    pub async fn commit(&self, transaction: Transaction) -> Result<StateVersion, CommitError> {
        let mut sent_before = false;
        let request = Request::Commit(self.shared.env.random(), transaction);
        let Ok(Reply::Committed(version, outcome)) = self.insist(&request, &mut sent_before).await else {
            return Err(if sent_before { CommitError::OutcomeUnknown } else { CommitError::Unavailable });
        };
        let applied = until(&self.shared.applied, |applied| *applied >= version);
        match (self.shared.env.timeout(PATIENCE, applied).await, outcome) {
            // It may be stale because of its own first copy, if another transaction followed that.
            (_, Err(Conflict::Stale)) if sent_before => Err(CommitError::OutcomeUnknown),
            (_, Err(conflict)) => Err(conflict.into()),
            (Ok(()), Ok(())) => Ok(version),
            (Err(_), Ok(())) => Err(CommitError::OutcomeUnknown),
        }
    }

    /// Waits until every node has applied `version`, or has been silent for longer than its lease.
    /// A node that any of `groups` awaits has no such excuse: it must apply it, or be sealed.
    pub async fn everywhere(
        &self,
        version: StateVersion,
        groups: impl IntoIterator<Item = GroupId>,
    ) -> Result<(), Unavailable> {
        let (env, request) = (&self.shared.env, Request::Everywhere(version));
        let groups = Vec::from_iter(groups);
        let confirmed = async {
            while let Reply::DoneExcept(behind) = self.insist(&request, &mut false).await?
                && behind.iter().any(|late| groups.contains(late))
            {
                env.sleep(RETRY).await;
            }
            Ok(())
        };
        env.timeout(PATIENCE, confirmed).await.unwrap_or(Err(Unavailable))
    }

    /// The control bucket, for tenants' code and assets. The leader paces its writes behind its own log.
    pub fn upload_bucket(&self) -> Bucket {
        let member = self.clone();
        self.shared.buckets.control().clone().paced_by(move |bytes| member.clone().upload_turn(bytes).boxed())
    }

    /// If no leader answers, the wait for one is pace enough, and the commit that follows says what is wrong.
    async fn upload_turn(self, bytes: u64) {
        if self.format() >= Format::V0_4 {
            _ = self.insist(&Request::Upload(bytes), &mut false).await;
        }
    }

    /// The group for a new tenant, in its home region if it has one.
    pub async fn choose_group(&self, home: Option<&str>) -> Result<GroupId, ChooseError> {
        self.ask_for_group(Request::ChooseGroup(home.map(str::to_owned))).await
    }

    /// Starts a group's move to another region. The leader finishes it.
    pub async fn rehome(&self, group: GroupId, to: &str) -> Result<(), ChooseError> {
        self.ask_for_group(Request::Rehome(group, to.to_owned())).await.map(drop)
    }

    async fn ask_for_group(&self, request: Request) -> Result<GroupId, ChooseError> {
        match self.insist(&request, &mut false).await {
            Ok(Reply::Group(group)) => group,
            _ => Err(ChooseError::Unavailable),
        }
    }

    /// Passes on the operator's word that an earlier leader's coordinator has stopped.
    pub async fn declare_dead(&self, coordinator: Address) -> Result<(), Unavailable> {
        self.insist(&Request::DeclareDead(coordinator), &mut false).await.map(drop)
    }

    pub async fn status(&self) -> Result<Status, Unavailable> {
        match self.insist(&Request::Status, &mut false).await? {
            Reply::Status(status) => Ok(*status),
            _ => Err(Unavailable),
        }
    }

    /// Asks until there is an answer. Sets `unanswered` if a copy may have run without one.
    async fn insist(&self, request: &Request, unanswered: &mut bool) -> Result<Reply, Unavailable> {
        let (env, link) = (&self.shared.env, &self.shared.link);
        let mut deadline = env.now() + PATIENCE;
        while env.now() < deadline {
            match link.ask(request, LONG_POLL + Duration::from_secs(1)).await {
                Ok(Reply::NotYet) => {
                    // An upload that gave up would go unpaced, just when the queue is longest.
                    if matches!(request, Request::Upload(_)) {
                        deadline = env.now() + PATIENCE;
                    }
                    continue;
                }
                Ok(reply) => return Ok(reply),
                Err(failure) => *unanswered |= failure == NoAnswer::MayHaveRun,
            }
            link.pause(RETRY).await;
        }
        Err(Unavailable)
    }
}
