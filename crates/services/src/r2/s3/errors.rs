//! R2's errors, under the names that S3's clients act on.

use http::StatusCode;
use s3s::{S3Error, S3ErrorCode as Code};

use crate::{r2::cors, wire};

pub(super) fn of(error: impl Into<wire::Error>) -> S3Error {
    let wire::Error { status, code, message } = error.into();
    let code = match (code, status) {
        (10004, _) => Code::BucketAlreadyOwnedByYou,
        (10006, _) => Code::NoSuchBucket,
        (10007, _) => Code::NoSuchKey,
        (10008, _) => Code::BucketNotEmpty,
        (10011, _) => Code::EntityTooSmall,
        (10012, _) => Code::MetadataTooLarge,
        (10016, _) => Code::InvalidBucketName,
        (10020, _) => Code::KeyTooLongError,
        (10024, _) => Code::NoSuchUpload,
        (10025, _) => Code::InvalidPart,
        (10031, _) => Code::PreconditionFailed,
        (10037, _) => Code::BadDigest,
        (10039, _) => Code::InvalidRange,
        (10048, _) => {
            let rule = "Every part but the last must have the same size, and the last may be no larger.";
            return S3Error::with_message(Code::InvalidPart, rule);
        }
        (cors::NO_RULES, _) => Code::NoSuchCORSConfiguration,
        (100100, _) => Code::EntityTooLarge,
        (_, StatusCode::TOO_MANY_REQUESTS) => Code::SlowDown,
        // Clients would repeat a 5xx, to no end.
        (_, StatusCode::FORBIDDEN | StatusCode::INSUFFICIENT_STORAGE) => Code::AccessDenied,
        // Not 503, which this port keeps for requests that have not run.
        (_, status) if status.is_server_error() => Code::InternalError,
        _ => Code::InvalidArgument,
    };
    S3Error::with_message(code, message)
}
