//! Why code didn't run, or didn't finish.

use axum::response::IntoResponse;
use http::{StatusCode, header::RETRY_AFTER};

use leasehold_workerd::config::Unfit;

use crate::Response;

/// Why a response that workerd has sent can't be passed on.
pub(crate) const UNFIT_HEADERS: &str =
    "The function's response has a control character in a header, or more headers than can be sent.";

#[derive(Clone, Debug, thiserror::Error)]
pub enum RunError {
    /// The code doesn't start, and only another deploy will help. The text is for its author.
    #[error("{0}")]
    Script(String),
    /// Nothing ran, so the work may be tried again, here or on another node.
    #[error("the function could not be started: {0}")]
    NotStarted(String),
    /// The code may have run.
    #[error("the function did not finish: {0}")]
    Failed(String),
}

impl RunError {
    pub(crate) fn not_started(cause: impl ToString) -> Self {
        Self::NotStarted(cause.to_string())
    }

    pub(crate) fn failed(cause: impl ToString) -> Self {
        Self::Failed(cause.to_string())
    }
}

impl From<Unfit> for RunError {
    fn from(unfit: Unfit) -> Self {
        match unfit {
            Unfit::NoCode | Unfit::NoModules => Self::Script(unfit.to_string()),
            Unfit::FolderName => Self::not_started(unfit),
        }
    }
}

/// The answer for a visitor, who is told nothing of the code or the node.
impl IntoResponse for RunError {
    fn into_response(self) -> Response {
        match self {
            Self::Script(_) => {
                (StatusCode::INTERNAL_SERVER_ERROR, "The function failed to start.\n").into_response()
            }
            Self::NotStarted(_) => {
                let text = "The function is unavailable. Try again.\n";
                (StatusCode::SERVICE_UNAVAILABLE, [(RETRY_AFTER, "1")], text).into_response()
            }
            Self::Failed(cause) if cause == UNFIT_HEADERS => {
                (StatusCode::BAD_GATEWAY, cause + "\n").into_response()
            }
            Self::Failed(_) => {
                (StatusCode::BAD_GATEWAY, "The function stopped before it answered.\n").into_response()
            }
        }
    }
}
