//! The errors that the platform, and not user code, gives a caller.

use std::{borrow::Cow, time::Instant};

use leasehold_runtime::{Exit, Process};
use serde::{Deserialize, Serialize};

use crate::wire::Malformed;

/// Which flag the caller's JavaScript finds on the error.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Severity {
    /// None: trying again won't help.
    Failed,
    /// `.overloaded`: the caller should back off.
    Overloaded,
    /// `.retryable`: the call may or may not have run.
    Retryable,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Failure {
    pub severity: Severity,
    pub message: Cow<'static, str>,
}

impl Failure {
    /// These begin with Cloudflare's words, since applications match on the text.
    pub const LOST: Self = Self::retryable("Network connection lost.");
    pub const RESET: Self =
        Self::retryable("Durable Object reset because its code was updated. Or else it moved.");
    pub const UNAVAILABLE: Self =
        Self::retryable("Cannot resolve Durable Object due to transient issue on remote node.");
    pub const OVERLOADED: Self = Self::overloaded("Durable Object is overloaded. Too many requests queued.");
    pub const TOO_MANY_OPEN: Self = Self::overloaded(
        "Durable Object is overloaded. Too many calls like this one are waiting for their answers.",
    );
    pub const GONE: Self =
        Self::permanent("This Durable Object class has been deleted, or is not bound to this Worker.");
    pub const BACKLOG: Self = Self::overloaded("Too many calls or too much data are queued.");
    const OBJECTS_CPU: Self = Self::permanent("Durable Object exceeded its CPU time limit and was reset.");
    const OBJECTS_MEMORY: Self =
        Self::permanent("Durable Object's isolate exceeded its memory limit and was reset.");
    const WORKERS_CPU: Self = Self::permanent("Worker exceeded CPU time limit.");
    const WORKERS_MEMORY: Self = Self::permanent("Worker exceeded memory limit.");

    /// Whether the caller finds `.durableObjectReset` on the error.
    pub fn is_reset(&self) -> bool {
        // A node of 0.5 ends that sentence otherwise.
        self.message.starts_with("Durable Object reset")
            || [Self::OBJECTS_CPU, Self::OBJECTS_MEMORY].contains(self)
    }

    /// What to say instead to a call that `process` was given at `began`, if that call may have broken its limit. A retry would do so again.
    pub fn or_limit(self, process: &Process, began: Instant) -> Self {
        match (process.limit_broken_by_call_from(began), process.hosts_objects()) {
            _ if self.severity != Severity::Retryable => self,
            (Some(Exit::CpuLimit), true) => Self::OBJECTS_CPU,
            (Some(Exit::CpuLimit), false) => Self::WORKERS_CPU,
            (Some(_), true) => Self::OBJECTS_MEMORY,
            (Some(_), false) => Self::WORKERS_MEMORY,
            (None, _) => self,
        }
    }

    pub const fn permanent(message: &'static str) -> Self {
        Self { severity: Severity::Failed, message: Cow::Borrowed(message) }
    }

    const fn retryable(message: &'static str) -> Self {
        Self { severity: Severity::Retryable, message: Cow::Borrowed(message) }
    }

    const fn overloaded(message: &'static str) -> Self {
        Self { severity: Severity::Overloaded, message: Cow::Borrowed(message) }
    }

    pub fn new(severity: Severity, message: impl Into<Cow<'static, str>>) -> Self {
        Self { severity, message: message.into() }
    }

    pub fn failed(message: impl Into<Cow<'static, str>>) -> Self {
        Self::new(Severity::Failed, message)
    }
}

impl From<Malformed> for Failure {
    fn from(malformed: Malformed) -> Self {
        Self::failed(malformed.to_string())
    }
}
