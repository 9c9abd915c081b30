//! Why a process's latest connections failed, for `glue/fetch.js` to put into its errors.

use std::{collections::VecDeque, error::Error, io};

use http::Uri;
use parking_lot::Mutex;

/// Answers with the cause for the host in its path.
pub(super) const HOST: &str = "failures.leasehold.invalid";
const REMEMBERED: usize = 64;

/// A failure that trying again won't mend, unlike a connection that was refused or lost.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(super) struct Lasting(String);

pub(super) fn lasting(cause: impl ToString) -> io::Error {
    io::Error::other(Lasting(cause.to_string()))
}

/// Hosts with their causes, the newest last. The cause is empty if it was not a lasting one.
#[derive(Default)]
pub(super) struct Failures(Mutex<VecDeque<(String, String)>>);

impl Failures {
    pub fn record(&self, url: &Uri, error: &(dyn Error + 'static)) {
        let host = url.authority().map_or("", |authority| authority.as_str());
        let mut failures = self.0.lock();
        failures.retain(|(known, _)| known != host);
        if failures.len() == REMEMBERED {
            failures.pop_front();
        }
        failures.push_back((host.to_owned(), cause(error).unwrap_or_default()));
    }

    pub fn explain(&self, question: &Uri) -> String {
        let host = question.path().trim_start_matches('/');
        self.0.lock().iter().find(|(known, _)| known == host).map(|(_, why)| why.clone()).unwrap_or_default()
    }
}

fn cause(error: &(dyn Error + 'static)) -> Option<String> {
    if let Some(Lasting(cause)) = error.downcast_ref() {
        return Some(cause.clone());
    }
    if let Some(error) = error.downcast_ref::<rustls::Error>() {
        return Some(format!("TLS handshake failed: {error}"));
    }
    // The source of an `io::Error` is that of what it wraps, and skips the wrapped error itself.
    match error.downcast_ref::<io::Error>() {
        Some(error) => cause(error.get_ref()?),
        None => cause(error.source()?),
    }
}
