//! Cron triggers. A function's schedule is one object, so one node in the cluster fires it.
//!
//! A run belongs to one incarnation of a node, and all that it sends out passes that incarnation's
//! gate. Another may take it over only once that one is sealed, and so can send nothing more:
//!
//! ```text
//! runner   claim ── run ── paused ··························· resumes ── gate is closed
//! heir                            runner sealed ── claim ── run ── finish
//! ```

mod expression;
mod fence;
mod routes;
mod schedule;
#[cfg(test)]
mod tests;

use std::{collections::HashSet, sync::Arc, time::Duration};

use axum::Router;
use leasehold_api::service::{self as api, Routes};
use leasehold_model::{
    Format, FunctionId, Incarnation, Kind, NamespaceId, ObjectId, ObjectKey, TenantId, catalog::Catalog,
};
use leasehold_native::{ByIdentity, Call, Native, Place};
use leasehold_runtime::{RunError, Runtimes};
use leasehold_storage::Storage;
use parking_lot::Mutex;
use tokio_util::task::TaskTracker;

pub(crate) use self::{
    expression::Expression,
    fence::{Fence, Pace, heirs_wait},
    routes::{WrittenSchedule, checked_schedules},
};
use self::{
    fence::Retired,
    schedule::{Claim, Finish, MarkSlow, Offer, Run, Schedule},
};
use crate::service::{Definition, Layout, Node, Service};

const ASK_AGAIN: Duration = Duration::from_millis(500);
const START_AGAIN: Duration = Duration::from_secs(2);
/// Between the starts of a run that the memory budget keeps cutting. A drain waits for it.
const LONGEST_PAUSE: Duration = Duration::from_secs(16);

#[derive(Clone)]
pub(crate) struct Crons {
    schedules: Native<Schedule>,
    runtimes: Runtimes,
    /// The offers that this node is working on. The same one comes again and again meanwhile.
    taken: Arc<Mutex<HashSet<(ObjectKey, Run)>>>,
    runs: TaskTracker,
    retired: Retired,
    pace: Arc<Pace>,
}

#[async_trait::async_trait]
impl Service for Crons {
    fn definition() -> Definition {
        let offer = api::Offer { format: Format::FIRST, binding: None, resource: None };
        Definition { name: "cron", offer, objects: vec![(Kind::CRON, Layout::Native)] }
    }

    fn start(node: &Node) -> Self {
        let (schedules, jobs) = Native::start(&node.native);
        let crons = Self {
            schedules,
            runtimes: node.runtimes.clone(),
            taken: Arc::default(),
            runs: TaskTracker::new(),
            retired: Retired::default(),
            pace: Arc::default(),
        };
        jobs.run_with(crons.clone(), Self::consider);
        crons.schedules.follow_catalog(Self::configured);
        crons
    }

    fn routes(&self) -> Routes {
        Routes { account: routes::router(), ..Routes::default() }
    }

    fn calls(&self) -> Router {
        self.schedules
            .route::<Finish>()
            .merge(self.schedules.route::<Claim>())
            .merge(self.schedules.route::<MarkSlow>())
    }

    /// Leaves further runs to other nodes, and waits for those in progress.
    async fn finish(&self) {
        self.runs.close();
        self.runs.wait().await;
        // A run that has begun returns with no saved end only if its node is deposed.
        if let Some((me, storage)) = self.schedules.node().member.incarnation()
            && !storage.is_deposed()
        {
            _ = self.retired.set(me);
        }
    }
}

impl Crons {
    /// A schedule that has dropped out of this list finds that out at its next occurrence.
    fn configured(
        catalog: &Catalog,
        tenant: TenantId,
    ) -> Vec<(Place, impl PartialEq + Clone + Send + use<>)> {
        let functions = catalog.functions_of(tenant).filter(|function| !function.crons.is_empty());
        let schedules = functions.filter_map(|function| {
            let (tenant, _) = crate::runnable(catalog, function.id)?;
            let key =
                ObjectKey { kind: Kind::CRON, namespace: NamespaceId(function.id.0), id: ObjectId([0; 32]) };
            Some((Place::new(key, tenant.group), (ByIdentity::of(function), ByIdentity::of(tenant))))
        });
        schedules.collect()
    }

    async fn consider(self, place: Place, Offer { run, runner, is_slow }: Offer) {
        let member = &self.schedules.node().member;
        let Some((me, storage)) = member.incarnation() else { return };
        let is_free = runner.is_none_or(|runner| member.has_departed(runner));
        let (_counted, key) = (self.runs.token(), (place.key, run.clone()));
        if !is_free || self.runs.is_closed() || !self.taken.lock().insert(key.clone()) {
            return;
        }
        if self.insist(&storage, place, Claim { run: run.clone(), from: runner, by: me, is_slow }).await
            == Some(true)
        {
            if runner.is_some() {
                self.schedules.node().env.sleep(heirs_wait(is_slow)).await;
            }
            let brisk = (!is_slow).then(|| self.pace.brisk_runs.token());
            let keep_pace = async {
                self.pace.until_slow(&self.schedules.node().env, &storage).await;
                let is_slow = self.insist(&storage, place, MarkSlow { run: run.clone(), by: me }).await;
                let _brisk = brisk.filter(|_| is_slow != Some(true));
                std::future::pending().await
            };
            tokio::select! { biased; () = keep_pace => {}, () = self.run(place, run.clone(), me, &storage) => {} }
        }
        self.taken.lock().remove(&key);
    }

    /// If it returns with no `Finish`, the run goes to another node once this one has departed.
    async fn run(&self, place: Place, run: Run, me: Incarnation, storage: &Storage) {
        let (function, cron, node) = (FunctionId(place.key.namespace.0), &run.cron, self.schedules.node());
        let wanted = || {
            let catalog = node.member.catalog();
            let (tenant, version) = crate::runnable(&catalog, function)?;
            catalog.function(function)?.crons.contains(cron).then(|| (tenant.clone(), version))
        };
        let mut pause = START_AGAIN;
        let retry = loop {
            let Some((tenant, version)) = wanted() else { break false };
            let is_current = || async {
                let is_up_to_date = node.member.check_up_to_date(|| Some(tenant.id)).await.is_ok();
                is_up_to_date && wanted().is_some_and(|(_, now)| now == version)
            };
            let (retired, pace) = (self.retired.clone(), self.pace.clone());
            let gate = Arc::new(Fence::new(node.env.clone(), me, storage.clone(), retired, pace));
            let ran = tokio::select! {
                biased;
                () = storage.deposed() => return,
                ran = self.runtimes.scheduled(&tenant, version, cron, run.time_ms, Some(gate), is_current) => ran,
            };
            // A handler may swallow the errors of a closed gate, and return as if it had done its work.
            if storage.is_deposed() {
                return;
            }
            match ran.transpose() {
                None => {
                    tracing::warn!(%function, cron, "a cron run was cut for want of memory; will try again");
                    pause = LONGEST_PAUSE.min(2 * pause);
                }
                Some(Err(error @ RunError::NotStarted(_))) => {
                    tracing::warn!(%function, cron, %error, "a cron run has yet to start; will try again");
                }
                Some(ran) => {
                    metrics::counter!("leasehold_cron_runs_total").increment(1);
                    let ran =
                        ran.inspect_err(|error| tracing::warn!(%function, cron, %error, "a cron run failed"));
                    break !ran.is_ok_and(|outcome| outcome.ok || outcome.no_retry);
                }
            }
            // The handler has not had its turn, so this uses none of its retries.
            node.env.sleep(pause).await;
            if self.runs.is_closed() {
                return;
            }
        };
        self.insist(storage, place, Finish::new(run, me, retry)).await;
    }

    /// Nobody else may touch a run that this incarnation holds, so it asks for as long as it lives.
    async fn insist<C: Call<Object = Schedule>>(
        &self,
        storage: &Storage,
        place: Place,
        call: C,
    ) -> Option<C::Reply> {
        loop {
            match self.schedules.call(place, call.clone()).await {
                Ok(reply) => return Some(reply),
                Err(_) if storage.is_deposed() => return None,
                Err(_) => self.schedules.node().env.sleep(ASK_AGAIN).await,
            }
        }
    }
}

pub fn fuzz(input: &[u8]) {
    let Ok(expression) = Expression::parse(&String::from_utf8_lossy(input)) else { return };
    let now_ms = 1_800_000_000_123;
    if let Some(next_ms) = expression.next_after(now_ms) {
        assert!(next_ms > now_ms && expression.next_after(next_ms - 1) == Some(next_ms));
    }
}
