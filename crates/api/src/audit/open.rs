//! The entry of the request that is running. It is saved with what is known so far, however the request ends.

use std::sync::Arc;

use axum::response::Response;
use futures::future::Either;
use http::StatusCode;
use leasehold_model::TenantId;
use parking_lot::Mutex;

use super::{AuditEntry, notes::Notes, pages::Line};
use crate::{
    Api,
    envelope::{ApiError, Result},
};

tokio::task_local! {
    static OPEN: Arc<OpenEntry>;
}

/// Marks an answer that reports a failure under a status of 200, as Wrangler expects of a D1 import.
#[derive(Clone)]
pub struct Failed;

pub(super) struct OpenEntry {
    api: Api,
    tenant: TenantId,
    entry: AuditEntry,
    notes: Mutex<Notes>,
    /// `None` until the request first may change something, and again once it has ended.
    line: Mutex<Option<Line>>,
}

/// Gives `work` the current request's entry, on whichever task it runs.
pub(crate) fn carried<F: Future>(work: F) -> impl Future<Output = F::Output> {
    match OPEN.try_with(Arc::clone) {
        Ok(open) => Either::Left(OPEN.scope(open, work)),
        Err(_) => Either::Right(work),
    }
}

/// Adds to the current request's entry, if it has one.
pub fn note(text: &str) {
    _ = OPEN.try_with(|open| open.notes.lock().add(text));
}

/// Returns once the current request is in the bucket with its notes so far. If it fails, nothing may be changed.
pub async fn save_entry() -> Result<()> {
    let Ok(open) = OPEN.try_with(Arc::clone) else { return Ok(()) };
    let OpenEntry { api, tenant, entry, notes, line } = &*open;
    let add = || api.open_pages.add(*tenant, AuditEntry { at_ms: api.env.wall_ms(), ..entry.clone() });
    let line = line.lock().get_or_insert_with(add).clone();
    line.update(None, notes.lock().list());
    line.save(&api.env, &api.unpaced_bucket).await.map_err(|failure| {
        ApiError::unavailable(format!("{failure}, so the change can't be recorded, and was not made"))
    })
}

impl OpenEntry {
    pub fn new(api: &Api, tenant: TenantId, entry: AuditEntry) -> Arc<Self> {
        Arc::new(Self { api: api.clone(), tenant, entry, notes: Mutex::default(), line: Mutex::default() })
    }

    pub async fn run(self: Arc<Self>, answer: impl Future<Output = Result<Response>>) -> Result<Response> {
        let answer = OPEN.scope(self.clone(), answer).await;
        let Some(line) = self.line.lock().take() else { return answer };
        let status = match &answer {
            Ok(response) if response.extensions().get::<Failed>().is_some() => StatusCode::BAD_REQUEST,
            Ok(response) => response.status(),
            Err(unsaved) => unsaved.status,
        };
        line.update(Some(status.as_u16()), self.notes.lock().list());
        // Otherwise the bucket is not answering. A later request may yet save the page.
        if answer.is_ok() {
            line.save_soon(&self.api.env, &self.api.unpaced_bucket).await;
        }
        answer
    }
}

/// The client has left, perhaps after its change was made.
impl Drop for OpenEntry {
    fn drop(&mut self) {
        let Some(line) = self.line.get_mut().take() else { return };
        line.update(None, self.notes.get_mut().list());
        let api = self.api.clone();
        self.api.env.spawn(async move { line.save_soon(&api.env, &api.unpaced_bucket).await });
    }
}
