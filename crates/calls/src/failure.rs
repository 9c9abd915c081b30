//! The errors that the platform, and not user code, gives a caller.

use std::borrow::Cow;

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
    /// Worded as workerd words it, since applications match on the text.
    pub const LOST: Self = Self::retryable("Network connection lost.");
    pub const RESET: Self = Self::retryable("Durable Object reset because it moved or its code was updated.");
    pub const UNAVAILABLE: Self = Self::retryable("Durable Object is unavailable for now.");
    pub const OVERLOADED: Self = Self::overloaded("Durable Object is overloaded. Too many requests queued.");
    pub const GONE: Self =
        Self::permanent("This Durable Object class has been deleted, or is not bound to this Worker.");
    pub const BACKLOG: Self = Self::overloaded("Too many calls or too much data are queued.");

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
