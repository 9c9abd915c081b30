//! A panic in `s3s` would end the node, and anyone can reach its parsers.

use futures::{StreamExt, executor::block_on, stream};
use hmac::{Hmac, KeyInit, Mac};
use http::Request;
use s3s::{S3Request, S3Response, S3Result, auth::SimpleAuth, dto, service::S3ServiceBuilder};
use sha2::{Digest, Sha256};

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

/// Reads an upload to its end or its first error.
struct Uploads;

#[async_trait::async_trait]
impl s3s::S3 for Uploads {
    async fn put_object(
        &self,
        put: S3Request<dto::PutObjectInput>,
    ) -> S3Result<S3Response<dto::PutObjectOutput>> {
        let mut body = put.input.body.expect("it was sent with one");
        while let Some(Ok(_)) = body.next().await {}
        Ok(S3Response::new(dto::PutObjectOutput::default()))
    }
}

/// The chunks of an upload, which only a true signature leads to. The first byte chooses the framing, and the
/// length of the pieces in which the rest arrives.
pub fn fuzz_chunks(input: &[u8]) {
    const FRAMINGS: [&str; 3] =
        ["UNSIGNED-PAYLOAD-TRAILER", "AWS4-HMAC-SHA256-PAYLOAD", "AWS4-HMAC-SHA256-PAYLOAD-TRAILER"];
    let Some((choice, body)) = input.split_first() else { return };
    let framing = format!("STREAMING-{}", FRAMINGS[usize::from(choice % 3)]);
    let time = jiff::Timestamp::now().strftime("%Y%m%dT%H%M%SZ").to_string();
    let request = Request::put("/bucket/key")
        .header("host", "a")
        .header("authorization", authorization(&time, &framing))
        .header("content-length", body.len())
        .header("x-amz-content-sha256", framing)
        .header("x-amz-date", time)
        .header("x-amz-decoded-content-length", 3);
    let pieces = Vec::from_iter(body.chunks(1 + usize::from(choice / 3)).map(<[u8]>::to_vec));
    let body = axum::body::Body::from_stream(stream::iter(pieces).map(Ok::<_, std::io::Error>));
    let mut service = S3ServiceBuilder::new(Uploads);
    service.set_auth(SimpleAuth::from_single("key", "secret"));
    let request = request.body(s3s::Body::http_body_unsync(body)).expect("its headers are plain");
    let answer = block_on(service.build().call(request)).expect("it has an answer for everything");
    assert!(answer.status().is_success(), "the upload was not read: {answer:?}");
}

fn authorization(time: &str, framing: &str) -> String {
    const SIGNED: &str = "host;x-amz-content-sha256;x-amz-date";
    let sign = |key: Vec<u8>, text: &str| {
        let mac = Hmac::<Sha256>::new_from_slice(&key).expect("any length will do");
        mac.chain_update(text).finalize().into_bytes().to_vec()
    };
    let scope = format!("{}/auto/s3/aws4_request", &time[..8]);
    let request = format!(
        "PUT\n/bucket/key\n\nhost:a\nx-amz-content-sha256:{framing}\nx-amz-date:{time}\n\n{SIGNED}\n{framing}"
    );
    let text = format!("AWS4-HMAC-SHA256\n{time}\n{scope}\n{}", hex::encode(Sha256::digest(request)));
    let signature = hex::encode(sign(scope.split('/').fold(b"AWS4secret".to_vec(), sign), &text));
    format!("AWS4-HMAC-SHA256 Credential=key/{scope},SignedHeaders={SIGNED},Signature={signature}")
}
