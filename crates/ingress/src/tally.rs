//! Counts and times each request by its outcome. A function that hangs never answers, so its requests count when their clients leave.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use leasehold_logbook::Ray;
use leasehold_member::Member;
use leasehold_model::{FunctionId, catalog::Tenant};
use leasehold_timing::{Outcome, Phase, Request, Timer};

/// A client that leaves sooner, with no answer, has only changed its mind.
const PATIENCE: Duration = Duration::from_secs(5);

pub(crate) struct Tally<'a> {
    member: &'a Member,
    ray: Ray,
    is_write: bool,
    pub start: Instant,
    pub timer: Timer,
    pub tenant: Option<Arc<Tenant>>,
    pub function: Option<FunctionId>,
    pub outcome: Option<&'static str>,
}

impl<'a> Tally<'a> {
    pub fn begin(member: &'a Member, ray: Ray, is_write: bool) -> Self {
        let timer = Timer::begin(Phase::Routing);
        Self {
            member,
            ray,
            is_write,
            timer,
            start: Instant::now(),
            tenant: None,
            function: None,
            outcome: None,
        }
    }

    pub fn tenant_name(&self) -> &str {
        self.tenant.as_ref().map_or("", |tenant| &tenant.name)
    }
}

impl Drop for Tally<'_> {
    fn drop(&mut self) {
        if let Some(tenant) = &self.tenant {
            let outcome = match self.outcome {
                Some("ok") => Outcome::Ok,
                Some("shed") => Outcome::Shed,
                Some(_) => Outcome::Error,
                None => Outcome::Abandoned,
            };
            let (ray, function, is_write) = (self.ray.into(), self.function, self.is_write);
            leasehold_timing::sample(
                &self.timer,
                Request { ray, tenant: tenant.id, function, is_write, outcome },
            );
            // A quick refusal would make a tenant in an overload look well served.
            if outcome != Outcome::Shed {
                metrics::histogram!("leasehold_tenant_request_seconds", "tenant" => tenant.name.clone())
                    .record(self.start.elapsed());
            }
        }
        let Some(outcome) = self.outcome.or_else(|| (self.start.elapsed() >= PATIENCE).then_some("error"))
        else {
            return;
        };
        let tenant = self.tenant_name().to_owned();
        if outcome != "ok" {
            let function =
                self.function.and_then(|id| Some(self.member.catalog().function(id)?.name.clone()));
            let labels = [("tenant", tenant.clone()), ("function", function.unwrap_or_default())];
            metrics::counter!("leasehold_function_failures_total", &labels).increment(1);
        }
        metrics::counter!("leasehold_requests_total", "tenant" => tenant, "outcome" => outcome).increment(1);
    }
}
