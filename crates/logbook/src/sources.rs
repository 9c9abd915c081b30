//! Where entries come from: the door, which sees each request's outcome, and what processes print.

use std::{borrow::Cow, fmt::Display, time::Instant};

use http::{Method, Uri};
use leasehold_model::{FunctionId, TenantId, VersionId, version::Version};
use leasehold_runtime::{Cause, Collector, Event, Report, RunError};

use crate::{Entry, Kind, Logbook, Ray, entry::cut};

/// As nginx calls it.
const CLIENT_LEFT: u16 = 499;

/// A request that has been matched to a function. If it is dropped unanswered, its client has left.
pub struct Visit<'a> {
    logbook: &'a Logbook,
    function: FunctionId,
    version: VersionId,
    ray: Ray,
    method: Method,
    url: Uri,
    began: Instant,
    is_answered: bool,
}

impl Visit<'_> {
    /// `refusal` is what the platform answered in the function's place.
    pub fn answered(mut self, status: u16, refusal: Option<&dyn Display>, is_shed: bool) {
        self.is_answered = true;
        self.end(status, refusal, is_shed);
    }

    fn end(&self, status: u16, remark: Option<&dyn Display>, is_shed: bool) {
        let Self { logbook, ray, method, url, .. } = self;
        let (catalog, is_failure) = (logbook.member.catalog(), status >= 500);
        let Some(function) = catalog.function(self.function).filter(|_| logbook.days > 0) else { return };
        if !is_failure && !function.logged_share.is_some_and(|share| ray.is_within(share)) {
            return;
        }
        let entry = || {
            let took_ms = self.began.elapsed().as_millis() as u64;
            let mut text = cut(&format!("{method} {url}"));
            text.extend(remark.map(|remark| format!("\n{remark}")));
            Entry {
                at_ms: logbook.env.wall_ms().saturating_sub(took_ms),
                function: function.name.clone(),
                version: Some(uuid::Uuid::from_bytes(self.version.0)),
                kind: Kind::Request,
                ray: Some(*ray),
                status: Some(status),
                took_ms: Some(took_ms),
                text,
                ..Entry::default()
            }
        };
        (logbook.gathered).with(function.tenant, |book| {
            if is_shed { book.keep_shed(entry) } else { book.keep(is_failure, entry) }
        });
    }
}

impl Drop for Visit<'_> {
    fn drop(&mut self) {
        if !self.is_answered {
            self.end(CLIENT_LEFT, Some(&"The client left before the response began."), false);
        }
    }
}

impl Logbook {
    pub fn new_ray(&self) -> Ray {
        Ray::new(self.env.wall_ms(), self.env.random())
    }

    /// At the node where a request came in.
    pub fn visit<B>(
        &self,
        function: FunctionId,
        version: VersionId,
        ray: Ray,
        request: &http::Request<B>,
    ) -> Visit<'_> {
        let (method, url) = (request.method().clone(), request.uri().clone());
        Visit {
            logbook: self,
            function,
            version,
            ray,
            method,
            url,
            began: Instant::now(),
            is_answered: false,
        }
    }

    /// At the node that ran a request, which then keeps its console lines.
    pub fn note_failure(&self, tenant: TenantId, ray: Ray) {
        self.gathered.with(tenant, |book| book.note_failure(ray, self.env.wall_ms()));
    }

    /// Tells the tenant what its visitor is not told.
    pub fn explain(&self, version: &Version, ray: Ray, error: &RunError) {
        let text = match error {
            RunError::Script(complaint) => format!("The function failed to start: {complaint}"),
            RunError::Failed(cause) => format!("The function stopped before it answered: {cause}"),
            // Its cause is the operator's business.
            RunError::NotStarted(_) => "The node could not start a process for the function.".into(),
        };
        self.keep_failure(version, Entry { ray: Some(ray), ..self.entry(version, Kind::Notice, &text) });
    }

    fn entry(&self, version: &Version, kind: Kind, text: &str) -> Entry {
        let function = self.member.catalog().function(version.function).map(|it| it.name.clone());
        Entry {
            at_ms: self.env.wall_ms(),
            function: function.unwrap_or_else(|| version.function_name.clone()),
            version: Some(uuid::Uuid::from_bytes(version.id.0)),
            kind,
            text: cut(text),
            ..Entry::default()
        }
    }

    fn caused(&self, version: &Version, kind: Kind, text: &str, cause: &Cause) -> Entry {
        let ray = cause.ray.as_ref().and_then(|ray| ray.parse().ok());
        let object =
            cause.object.as_deref().map(|object| object[..object.floor_char_boundary(200)].to_owned());
        Entry { ray, object, ..self.entry(version, kind, text) }
    }

    fn keep_failure(&self, version: &Version, entry: Entry) {
        if self.days == 0 {
            return;
        }
        self.gathered.with(version.tenant, |book| {
            entry.ray.inspect(|ray| book.note_failure(*ray, self.env.wall_ms()));
            book.keep(true, || entry);
        });
    }

    /// What has no ray is sampled on its own.
    fn keep_if_sampled(&self, version: &Version, entry: Entry) {
        let share = self.member.catalog().function(version.function).and_then(|it| it.logged_share);
        let ray = entry.ray.unwrap_or_else(|| Ray::new(0, self.env.random()));
        if share.is_some_and(|share| ray.is_within(share)) {
            self.gathered.with(version.tenant, |book| book.keep(false, || entry));
        } else if entry.ray.is_some() && entry.kind == Kind::Console {
            self.gathered.with(version.tenant, |book| book.set_aside(entry));
        }
    }

    fn note_end(&self, version: &Version, Event { handler, detail, took_ms, thrown }: &Event, cause: &Cause) {
        let kinds = [("alarm", Kind::Alarm), ("queue", Kind::Queue), ("scheduled", Kind::Cron)];
        // The door has a request's outcome.
        if let Some((_, kind)) = kinds.into_iter().find(|(name, _)| name == handler) {
            let mut entry = Entry { took_ms: Some(*took_ms), ..self.caused(version, kind, detail, cause) };
            // No handler runs for an hour.
            entry.at_ms = entry.at_ms.saturating_sub(crate::page::HOUR_MS.min(*took_ms));
            if thrown.is_some() {
                self.keep_failure(version, entry)
            } else {
                self.keep_if_sampled(version, entry)
            }
        }
        if let Some(stack) = thrown {
            self.keep_failure(version, self.caused(version, Kind::Exception, &own_frames(stack), cause));
        }
    }
}

/// Leaves out the glue's.
fn own_frames(stack: &str) -> Cow<'_, str> {
    if !stack.contains("leasehold:") {
        return stack.into();
    }
    let is_ours = |line: &str| line.starts_with("    at ") && line.contains("leasehold:");
    // `console` opens an error's fields on the line of its last frame.
    let kept = |line| if is_ours(line) { line.ends_with('{').then_some("{") } else { Some(line) };
    Vec::from_iter(stack.split('\n').filter_map(kept)).join("\n").into()
}

impl Collector for Logbook {
    fn collect(&self, version: &Version, report: &Report) {
        match *report {
            _ if self.days == 0 => {}
            Report::Log { level, message, cause } => {
                let level = Some(level[..level.floor_char_boundary(8)].to_owned());
                self.keep_if_sampled(
                    version,
                    Entry { level, ..self.caused(version, Kind::Console, &own_frames(message), cause) },
                );
            }
            Report::Ended { event, cause } => self.note_end(version, event, cause),
            Report::Exit(exit) => {
                let text = format!("A process of the function ended, with all that it was running: {exit}");
                self.keep_failure(version, self.entry(version, Kind::Notice, &text));
            }
            Report::Exception { stack, rays, is_sure, is_told: false, .. } => {
                let entry = self.entry(version, Kind::Exception, &own_frames(stack));
                if !is_sure || rays.is_empty() {
                    return self.keep_failure(version, entry);
                }
                for ray in rays {
                    self.keep_failure(version, Entry { ray: ray.parse().ok(), ..entry.clone() });
                }
            }
            Report::Exception { .. } | Report::Point { .. } => {}
        }
    }
}
