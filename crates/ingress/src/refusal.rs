//! The answers that a client gets from the platform instead of from a function.
//!
//! Proxies and client libraries repeat a request that got 503, so only one that has not run gets it.

use axum::response::{IntoResponse, Response};
use http::{
    HeaderValue, StatusCode,
    header::{CONNECTION, RETRY_AFTER},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Refusal {
    #[error("The request has no usable Host header or path.")]
    BadTarget,
    #[error("The URL is longer than 16 KiB.")]
    UrlTooLong,
    #[error("The headers are larger than 128 KiB.")]
    HeadersTooLarge,
    #[error("The body is larger than 100 MiB.")]
    BodyTooLarge,
    #[error(
        "This request came through a proxy that the node has not been told of. Its operator must list it in `trusted-proxy`."
    )]
    UnknownProxy,
    #[error("No function is deployed for this host and path.")]
    NoFunction,
    #[error("This function's tenant is suspended.")]
    Suspended,
    #[error("This function is overloaded. The request was not run; try again.")]
    Overloaded { retry_seconds: u16 },
    #[error(
        "This function's tenant has too many connections on this node. The request was not run; try again."
    )]
    TooManyConnections,
    #[error("This function's code could not be loaded. The request was not run; try again.")]
    CodeUnavailable,
    #[error("The node that runs this function could not be reached. The request was not run; try again.")]
    NodeUnreachable,
    #[error("This node is cut off from its cluster. The request was not run; try again.")]
    OutOfDate,
    #[error("The node that ran this request was lost. It may have taken effect.")]
    NodeLost,
    #[error(
        "The origin behind this host could not be reached, or was lost. The request may have taken effect."
    )]
    OriginLost,
    #[error(
        "Error 1019: functions have passed this request on 16 times. If one fetches its own host, \
         that host needs an origin: see `leasehold tenant domain grant --help`."
    )]
    Loop,
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        let status = match self {
            Self::BadTarget => StatusCode::BAD_REQUEST,
            Self::UrlTooLong => StatusCode::URI_TOO_LONG,
            Self::HeadersTooLarge => StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE,
            Self::BodyTooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            Self::UnknownProxy => StatusCode::INTERNAL_SERVER_ERROR,
            Self::NoFunction => StatusCode::NOT_FOUND,
            Self::Suspended => StatusCode::FORBIDDEN,
            Self::NodeLost | Self::OriginLost => StatusCode::BAD_GATEWAY,
            Self::Loop => StatusCode::LOOP_DETECTED,
            Self::Overloaded { .. }
            | Self::CodeUnavailable
            | Self::NodeUnreachable
            | Self::OutOfDate
            | Self::TooManyConnections => StatusCode::SERVICE_UNAVAILABLE,
        };
        let mut response = (status, format!("{self}\n")).into_response();
        if status == StatusCode::SERVICE_UNAVAILABLE {
            let seconds = if let Self::Overloaded { retry_seconds } = self { retry_seconds } else { 1 };
            response.headers_mut().insert(RETRY_AFTER, HeaderValue::from(seconds));
        }
        if self == Self::TooManyConnections {
            response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        }
        response
    }
}
