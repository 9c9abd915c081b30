//! A panic in `s3s` would end the node, and anyone can reach its parsers.

use futures::executor::block_on;
use http::Request;
use s3s::{auth::SimpleAuth, service::S3ServiceBuilder};

use super::{AnyName, CONFIG, document, guard};

/// Refuses each operation, once its input has been read.
struct NoOperations;

impl s3s::S3 for NoOperations {}

/// An HTTP request, as from a stranger and then as if its signature had held.
pub fn fuzz(input: &[u8]) {
    let mut headers = [httparse::EMPTY_HEADER; 100];
    let mut head = httparse::Request::new(&mut headers);
    let Ok(httparse::Status::Complete(head_bytes)) = head.parse(input) else { return };
    let request = Request::builder().method(head.method.unwrap_or_default());
    let request = head.headers.iter().fold(request, |request, it| request.header(it.name, it.value));
    let Ok(request) = request.uri(head.path.unwrap_or_default()).body(()) else { return };
    let (mut parts, ()) = request.into_parts();
    if guard::admit(&mut parts).is_err() {
        return;
    }
    let body = &input[head_bytes..];
    let _ = document::check(body);
    parts.headers.insert("content-length", body.len().into());
    for is_stranger in [true, false] {
        let mut service = S3ServiceBuilder::new(NoOperations);
        service.set_config(CONFIG.clone());
        service.set_validation(AnyName);
        if is_stranger {
            service.set_auth(SimpleAuth::from_single("key", "secret"));
        } else {
            parts.headers.remove("authorization");
        }
        drop(block_on(service.build().call(Request::from_parts(parts.clone(), body.to_vec().into()))));
    }
}
