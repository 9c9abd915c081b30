//! Takes a request to the node and the process that will run it.
//!
//! A request shares the fate of the node that it is sent to. One that calls that node's objects would
//! anyway, and is sent at once. Any other is first [offered](crate::offer).

use std::{pin::pin, sync::Arc, time::Duration};

use axum::{body::Body, response::IntoResponse};
use http::{Request, Response, header::UPGRADE};
use leasehold_assets::Routed;
use leasehold_control::Node;
use leasehold_model::{GroupId, Jurisdiction};
use leasehold_runtime::NoObjects;
use tokio::time::{sleep, timeout};

use crate::{
    Ingress,
    admission::{Class, Fingerprint},
    homes::Rate,
    offer::Reply,
    paths::{Lessons, Need, Shape},
    refusal::Refusal,
    resolve::Target,
};

/// How long a request waits for its objects' heir. It then runs apart, and its calls wait in turn.
const LONGEST_WAIT: Duration = Duration::from_secs(6);
const LOOK_EVERY: Duration = Duration::from_millis(25);
/// A log that is this late may be about to be lost, with every request that waits at its gate.
const LATE: Duration = Duration::from_millis(100);

/// On the answer to a request that might have run beside its objects, and did not.
#[derive(Clone, Copy)]
pub(crate) struct RanApart;

/// Whether a request can run beside its objects.
enum Beside {
    Here,
    There(Arc<Node>),
    /// Their node is lost or doesn't answer, so they will soon have another.
    Later,
    No,
    /// It needs none.
    Needless,
}

impl Ingress {
    pub(crate) async fn dispatch(
        &self,
        target: Target,
        request: Request<Body>,
    ) -> Result<Response<Body>, Refusal> {
        // A socket stays where it came in: it would gain nothing from a second hop but a second
        // node whose loss closes it. A depth is not passed between nodes.
        if request.headers().contains_key(UPGRADE) || target.depth > 0 {
            return Box::pin(self.run_apart_here(&target, request)).await;
        }
        let shape = Shape::of(request.method(), request.uri().path());
        let (mut need, rate) = self.homes.arrive(&self.member, &target, shape);
        let mut beside = Beside::No;
        if need != Need::Nothing && rate.suits_one_node {
            beside = self.find_objects(&target, shape, need).await;
        }
        // Rare steps are boxed, here and below, since every request's future is copied several times.
        if matches!(beside, Beside::Later) && self.may_wait(&target, need, rate) {
            beside = Box::pin(self.wait_for_heir(&target, shape)).await;
        }
        if matches!(beside, Beside::Needless) {
            need = Need::Nothing;
        }
        let is_at_owner = matches!(beside, Beside::There(_));
        let home = match beside {
            Beside::Here => None,
            Beside::There(owner) => Some(owner),
            _ if self.runtimes.is_warm(target.version) => None,
            _ => Box::pin(self.find_process(&target, shape, need, rate)).await,
        };
        let Some(home) = home else { return self.run_here(&target, shape, need, request).await };

        let send = Box::pin(self.forwarder.send(&self.member, &home, &target, need, request));
        let mut response = send.await?;
        if let Some(lessons) = response.extensions_mut().remove::<Lessons>() {
            self.homes.with_paths(&target, |paths| paths.hear(shape, &lessons));
            if lessons.ran_apart && is_at_owner {
                self.homes.spare_owner(target.function);
            }
        }
        Ok(response)
    }

    pub(crate) fn class_of(&self, target: &Target, request: &Request<Body>) -> Class {
        let shape = Shape::of(request.method(), request.uri().path());
        let is_stateless = self.homes.with_paths(target, |paths| paths.is_stateless(shape)) == Some(true);
        Class { function: target.function, is_stateless }
    }

    async fn find_objects(&self, target: &Target, shape: Shape, need: Need) -> Beside {
        let (member, group) = (&self.member, target.tenant.group);
        let Some(owner) = member.sole_owner(group) else {
            return if self.has_owner(group) { Beside::No } else { Beside::Later };
        };
        if owner.address == *member.address() {
            // It may be this node's last incarnation.
            return if member.owns_whole(group) { Beside::Here } else { Beside::Later };
        }
        if need == Need::Objects {
            let answers = Box::pin(self.forwarder.answers(member, &owner.address)).await;
            return if answers { Beside::There(owner) } else { Beside::Later };
        }
        // After a deploy a stateless path runs beside the objects once more, unless that would keep it waiting.
        let was_stateless = self.homes.with_paths(target, |paths| paths.was_stateless(shape)) == Some(true);
        let offer = self.forwarder.offer(member, &owner.address, target, Some(shape), !was_stateless);
        let reply = Box::pin(offer).await;
        if let Reply::Ready(lessons) = &reply {
            self.homes.with_paths(target, |paths| paths.hear(shape, lessons));
        }
        match reply {
            Reply::Ready(Lessons { need: Need::Nothing, .. }) => Beside::Needless,
            Reply::Starting | Reply::None if was_stateless => Beside::Needless,
            Reply::Ready(_) | Reply::Starting => Beside::There(owner),
            Reply::None => Beside::Later,
        }
    }

    fn has_owner(&self, group: GroupId) -> bool {
        group.shards().take(1).any(|shard| self.member.owner(shard).is_some())
            || !self.member.nodes_of(group).is_empty()
    }

    /// A process that was started for a request now could only wait for the heir too, and its start would take
    /// a core from the heirs' own. But a request that could be answered meanwhile must not wait: one that
    /// only seems to call objects since its function's requests overlap, or whose object is in a jurisdiction.
    fn may_wait(&self, target: &Target, need: Need, rate: Rate) -> bool {
        need == Need::Objects
            && rate.seldom_overlaps()
            && !self.runtimes.is_warm(target.version)
            && !Jurisdiction::ALL.into_iter().any(|it| self.has_owner(it.group()))
    }

    async fn wait_for_heir(&self, target: &Target, shape: Shape) -> Beside {
        metrics::counter!("leasehold_requests_held_total").increment(1);
        let wait = async {
            loop {
                sleep(LOOK_EVERY).await;
                match self.find_objects(target, shape, Need::Objects).await {
                    Beside::Later => {}
                    found => return found,
                }
            }
        };
        timeout(LONGEST_WAIT, wait).await.unwrap_or(Beside::No)
    }

    /// Another node for a request that runs apart, if this one shouldn't start its function.
    async fn find_process(&self, target: &Target, shape: Shape, need: Need, rate: Rate) -> Option<Arc<Node>> {
        for node in self.homes.elsewhere(&self.member, target, need, rate, &self.runtimes) {
            let takes_it = match need {
                Need::Objects => self.forwarder.answers(&self.member, &node.address).await,
                _ => {
                    let shape = (need != Need::Nothing).then_some(shape);
                    let reply = self.forwarder.offer(&self.member, &node.address, target, shape, true).await;
                    !matches!(reply, Reply::None)
                }
            };
            if takes_it {
                return Some(node);
            }
        }
        None
    }

    /// Whether a request should try the objects' process. While the log is late it would wait there, perhaps in vain.
    pub(crate) fn is_for_objects(&self, need: Need) -> bool {
        let is_late = || self.member.storage().borrow().as_ref().is_some_and(|it| it.lateness() > LATE);
        need == Need::Objects || (need != Need::Nothing && !is_late())
    }

    pub(crate) async fn run_apart_here(
        &self,
        target: &Target,
        request: Request<Body>,
    ) -> Result<Response<Body>, Refusal> {
        self.run_here(target, Shape::of(request.method(), request.uri().path()), Need::Nothing, request).await
    }

    pub(crate) async fn run_here(
        &self,
        target: &Target,
        shape: Shape,
        need: Need,
        request: Request<Body>,
    ) -> Result<Response<Body>, Refusal> {
        let &Target { ref tenant, version, depth, .. } = target;
        let (class, fingerprint) = (self.class_of(target, &request), Fingerprint::of(&request));
        let run = pin!(async {
            let code = self.runtimes.versions().get(version).await.map_err(|error| {
                tracing::warn!(%version, %error, "could not load a function's code");
                Refusal::CodeUnavailable
            })?;
            let routed = match code.assets {
                Some(_) => Box::pin(self.assets.route(&code, request)).await,
                None => Routed::Function(request),
            };
            let request = match routed {
                Routed::Served(response) => return Ok(response),
                Routed::Function(request) => request,
            };
            if self.is_for_objects(need)
                && let Some(together) = self.objects.together(tenant, &code).await
            {
                let response = together.fetch(request).await.into_response();
                let called_objects = response.extensions().get::<NoObjects>().is_none();
                // A refusal says nothing of what the path's other requests do.
                if !(called_objects && need == Need::Objects) && response.status().as_u16() < 400 {
                    self.homes.with_paths(target, |paths| paths.answered(shape, called_objects));
                }
                return Ok(response);
            }
            // Its objects' node is behind. A start for each of its functions would leave this one no time either.
            if need == Need::Objects
                && !self.runtimes.is_warm(version)
                && self.member.sole_owner(tenant.group).is_some()
            {
                self.admission.afford_more(class)?;
            }
            let mut response = match self.runtimes.book_at(depth, tenant, version).await {
                Ok(booking) => booking.fetch(request).await.into_response(),
                Err(error) => error.into_response(),
            };
            if need == Need::Objects {
                response.extensions_mut().insert(RanApart);
            }
            Ok(response)
        });
        self.admission.admit(tenant, class, fingerprint, run).await
    }
}
