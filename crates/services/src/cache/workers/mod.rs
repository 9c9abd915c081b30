//! Workers Cache: a function's answers, kept in front of it by the node that its clients come in at.
//!
//! An answer goes to another request only if the function allowed that, its time has not run out, and no purge
//! that had returned when that request arrived covers it. journal/workers-cache.md has the design.
//!
//! | Module | Job |
//! | --- | --- |
//! | `terms` | What may be kept, and for how long |
//! | `entry` | A kept answer, and its key |
//! | `flights`, `region` | One call of the function for all who miss, on a node and across its region |
//! | `fill` | That call |
//! | `purges`, `register`, `following` | A function's purges, the node that orders them, and the nodes that heed them |
//! | `inner` | The same for calls from inside, which the callee's process asks about |
//! | `asking` | The ways to ask for a purge |

mod asking;
mod entry;
mod fill;
mod flights;
mod following;
mod inner;
mod purges;
mod region;
mod register;
mod terms;

use std::{ops::Deref, sync::Arc, time::Duration};

use axum::{Router, body::HttpBody, extract::Request, response::Response};
use http::{HeaderMap, HeaderValue, Method, header::UPGRADE};
use leasehold_model::{FairLru, FunctionId, GroupId, Shares, TenantId, VersionId};
use leasehold_native::NativeNode;
use serde::{Deserialize, Serialize};

use self::{
    entry::{Entry, Slot, Use},
    fill::Fill,
    flights::{Flights, Outcome, Role},
    following::Following,
    inner::{Runs, WantsRefresh},
    register::Register,
};

const STORE_BYTES: usize = 256 << 20;
/// For all bodies in memory: those in the store, those that are arriving, and those that have left it and are still being sent.
const BODIES_BYTES: u64 = 2 * STORE_BYTES as u64;
/// For the purges that a node orders, and as much for those that it heeds.
const PURGES_BYTES: usize = 32 << 20;
const PURGES_AT_ONCE: u64 = 1024;
/// How many calls of others a request may wait for before it makes its own. One that fails or is late counts twice.
const MOST_WAITS: usize = 8;
/// The least time between calls for one key while purges can't be heard of, when each serves only those who came before it.
const UNSURE_PACE: Duration = Duration::from_millis(100);

/// Whose cache is meant.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Scope {
    pub tenant: TenantId,
    pub group: GroupId,
    pub function: FunctionId,
    /// `None` if its versions share their answers.
    pub version: Option<VersionId>,
}

/// Microseconds on this node's lease clock. An answer may be older than the process, so it has a sign.
type Micros = i64;

fn micros(time: Duration) -> Micros {
    time.as_micros().try_into().unwrap_or(Micros::MAX)
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Status {
    Hit,
    Miss,
    Expired,
    Revalidated,
    Updating,
    Stale,
    Bypass,
}

const STATUS_NAMES: [&str; 7] = ["HIT", "MISS", "EXPIRED", "REVALIDATED", "UPDATING", "STALE", "BYPASS"];

/// Who fetches the next answer while a stale one may be served.
#[derive(Clone, Copy, PartialEq)]
enum Refresher {
    Task,
    /// It is told to, and asks again.
    Caller,
    ThisRequest,
}

#[derive(Clone)]
enum Kept {
    Entry(Arc<Entry>),
    /// The last answer could not be kept, so requests don't wait for each other.
    Pass,
}

#[derive(Clone)]
pub struct WorkersCache(Arc<Shared>);

pub struct Shared {
    node: NativeNode,
    store: FairLru<Slot, Kept>,
    bodies: Shares,
    /// This node's own requests that miss.
    flights: Flights,
    /// Those of the region's nodes, for the keys that are settled here. Apart, so that no two nodes wait for each other.
    claims: Flights,
    registers: FairLru<FunctionId, Arc<Register>>,
    followed: FairLru<FunctionId, Arc<Following>>,
    purging: Shares,
    runs: Runs,
    answers: [metrics::Counter; STATUS_NAMES.len()],
}

impl Deref for WorkersCache {
    type Target = Shared;

    fn deref(&self) -> &Shared {
        &self.0
    }
}

impl WorkersCache {
    pub(super) fn new(node: NativeNode) -> Self {
        Self(Arc::new(Shared {
            node,
            store: FairLru::new(STORE_BYTES),
            bodies: Shares::new(BODIES_BYTES),
            flights: Flights::default(),
            claims: Flights::default(),
            registers: FairLru::new(PURGES_BYTES),
            followed: FairLru::new(PURGES_BYTES),
            runs: Runs::default(),
            purging: Shares::new(PURGES_AT_ONCE),
            answers: STATUS_NAMES
                .map(|it| metrics::counter!("leasehold_cache_answers_total", "status" => it)),
        }))
    }

    pub(super) fn calls(&self) -> Router {
        self.register_calls().merge(self.recall_calls()).merge(self.claim_calls())
    }

    /// Erases what deleted functions left. An answer whose time is over stays, since it may stand in for an error.
    pub(super) fn sweep(&self) {
        let catalog = self.node.member.catalog();
        self.store.retain(|slot| catalog.function(slot.function).is_some());
    }

    /// A body is no part of the key, so a request that has one could spoil the answer for others.
    pub fn may_answer(request: &Request) -> bool {
        matches!(*request.method(), Method::GET | Method::HEAD)
            && !request.headers().contains_key(UPGRADE)
            && request.body().is_end_stream()
    }

    /// For the answer to a request that the cache [may not answer](Self::may_answer).
    pub fn bypassed(&self, mut response: Response) -> Response {
        entry::carry_instructions(response.headers_mut());
        self.label(response, Status::Bypass)
    }

    /// For every answer that goes to a client: a function with no cache may have called one that has.
    pub fn for_client(mut response: Response) -> Response {
        entry::drop_carried(response.headers_mut());
        response
    }

    /// `function` is called once at most. If that is after the answer, it is on a task of its own.
    pub async fn serve<E, F>(
        &self,
        scope: Scope,
        request: Request,
        function: impl FnOnce(Request) -> F + Send + 'static,
    ) -> Result<Response, E>
    where
        F: Future<Output = Result<Response, E>> + Send + 'static,
        E: Send + 'static,
    {
        self.serve_as(scope, Slot::within(&scope, "", None, &request), Refresher::Task, request, function)
            .await
    }

    async fn serve_as<E: Send + 'static, F: Future<Output = Result<Response, E>> + Send + 'static>(
        &self,
        scope: Scope,
        key: Slot,
        refresher: Refresher,
        request: Request,
        function: impl FnOnce(Request) -> F + Send + 'static,
    ) -> Result<Response, E> {
        let arrived = self.now();
        let following = self.following(&scope);
        let (mut waits, mut last_wait, mut offered, mut purges) = (0, Outcome::Done, None, None);
        let fill = loop {
            let (slot, kept) = self.look(scope.tenant, key, request.headers());
            let mut fill = Fill::new(scope, slot, &following);
            let entry = match kept {
                Some(Kept::Entry(entry)) => Some(entry),
                Some(Kept::Pass) => break fill.passing(),
                None => None,
            };
            if waits == 0 {
                purges = self.purges_until(arrived, &scope, &following).await;
            }
            let known = offered.or(entry.as_ref().map(|entry| entry.id()));
            let fit = entry.as_ref().map_or(Use::None, |entry| entry.use_at(arrived, purges.as_deref()));
            let answer = |status| {
                let entry = entry.as_ref().expect("only an entry has a use");
                self.label(entry.answer(request.method(), request.headers(), self.now()), status)
            };
            if fit == Use::Fresh {
                return Ok(answer(Status::Hit));
            }
            fill.old = entry.clone().filter(|_| fit != Use::None);
            fill.old_stands_in = matches!(fit, Use::OnError | Use::WhileUpdating);
            if fit == Use::WhileUpdating && refresher != Refresher::ThisRequest {
                let mut response = answer(Status::Updating);
                match self.flights.join(slot) {
                    Role::Lead(_) if refresher == Refresher::Caller => {
                        _ = response.extensions_mut().insert(WantsRefresh)
                    }
                    Role::Lead(lead) => {
                        fill.lead = Some(lead);
                        leasehold_tasks::spawn(self.clone().refresh(fill, known, request, function));
                    }
                    Role::Wait(_) => {}
                }
                return Ok(response);
            }
            if last_wait == Outcome::Failed && fill.old_stands_in {
                return Ok(answer(Status::Stale));
            }
            // Waiting is of use only if the next answer is likely to be shared.
            if !entry.as_ref().map_or(last_wait == Outcome::Done, |it| it.is_shared()) || waits >= MOST_WAITS
            {
                break fill;
            }
            match self.flights.join(slot) {
                Role::Wait(_) if last_wait == Outcome::Late && fill.old_stands_in => {
                    return Ok(answer(Status::Stale));
                }
                Role::Wait(flight) => last_wait = flight.outcome().await,
                Role::Lead(lead) if purges.is_none() => {
                    let since = entry.map_or(UNSURE_PACE, |entry| entry.time_held(self.now()));
                    self.node.env.sleep(UNSURE_PACE.saturating_sub(since)).await;
                    fill.lead = Some(lead);
                    break fill;
                }
                Role::Lead(lead) => match Box::pin(self.ask_region(&mut fill, known)).await {
                    Some(id) => (offered, _) = (Some(id), lead.end(Outcome::Done)),
                    None => {
                        fill.lead = Some(lead);
                        break fill;
                    }
                },
            }
            waits += if last_wait == Outcome::Done { 1 } else { 2 };
            // It may be a long poll, which nobody should wait for again.
            if last_wait == Outcome::Late {
                self.store.get_or_insert(scope.tenant, &slot, || Kept::Pass, 0);
            }
        };
        Box::pin(self.fill(fill, request, function)).await
    }

    /// The key's own slot holds one variant, whose `Vary` leads to the slots of the others.
    fn look(&self, tenant: TenantId, key: Slot, request: &HeaderMap) -> (Slot, Option<Kept>) {
        let (first, suits) = (self.store.get(tenant, &key), |entry: &Entry| entry.suits(request));
        let slot = match &first {
            Some(Kept::Entry(entry)) if !suits(entry) => key.of_variant(entry, request),
            _ => return (key, first),
        };
        (slot, self.store.get(tenant, &slot).filter(|it| !matches!(it, Kept::Entry(entry) if !suits(entry))))
    }

    /// An answer that was asked for earlier doesn't replace one that was asked for later.
    fn keep(&self, tenant: TenantId, slot: Slot, entry: &Arc<Entry>) {
        self.store.update(tenant, slot, |old| match old {
            Some(Kept::Entry(old)) if old.asked > entry.asked => None,
            _ => Some((Kept::Entry(entry.clone()), entry.weight())),
        });
    }

    fn label(&self, mut response: Response, status: Status) -> Response {
        self.answers[status as usize].increment(1);
        response.headers_mut().insert(super::STATUS, HeaderValue::from_static(STATUS_NAMES[status as usize]));
        response
    }

    fn now(&self) -> Micros {
        micros(self.node.env.lease_now().0)
    }
}
