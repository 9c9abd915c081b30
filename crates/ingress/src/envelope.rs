//! What the first node worked out about a request, as headers for the node that it is forwarded to.
//!
//! Most of `request.cf` is the same for every request, and the rest for a client's next one. So between nodes of one
//! release only that rest travels, in a header of its own, which HTTP/2 sends once and then names by a number.

use axum::body::Body;
use http::{HeaderName, HeaderValue, Request, header::TRANSFER_ENCODING};
use leasehold_model::{Address, FunctionId, VersionId};
use leasehold_runtime::CfBlob;
use leasehold_services::KvNews;
use serde::{Deserialize, Serialize};

use crate::{cf::PLACEHOLDERS, refusal::Refusal};

const ENVELOPE: HeaderName = HeaderName::from_static("leasehold-envelope");
/// `request.cf` without [`PLACEHOLDERS`].
const SHORT_CF: HeaderName = HeaderName::from_static("leasehold-short-cf");

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Envelope {
    pub function: FunctionId,
    pub version: VersionId,
    pub url: String,
    pub cf: String,
    pub kv_news: KvNews,
    /// The sender, which takes any [late news](crate::late_news).
    pub entry: Address,
    /// HTTP/2 drops the header that says so, and without it a GET would reach its function with no body.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_chunked: bool,
}

impl Envelope {
    /// `release` is the receiver's.
    pub fn put(mut self, release: &str, request: &mut Request<Body>) -> Result<(), Refusal> {
        let headers = request.headers_mut();
        headers.remove(SHORT_CF);
        if release == env!("CARGO_PKG_VERSION")
            && let Some(short) = self.cf.strip_suffix(PLACEHOLDERS)
            && let Ok(short) = HeaderValue::try_from(short)
        {
            headers.insert(SHORT_CF, short);
            self.cf.clear();
        }
        let mut envelope = to_header(&self)?;
        // It seldom repeats, and would only push others out of HTTP/2's table.
        envelope.set_sensitive(true);
        headers.insert(ENVELOPE, envelope);
        Ok(())
    }

    /// Gives the request its URL and `cf` again.
    pub fn take(request: &mut Request<Body>) -> Option<Self> {
        let json = request.headers_mut().remove(ENVELOPE)?;
        let mut envelope: Self = serde_json::from_slice(json.as_bytes()).ok()?;
        let cf = match request.headers_mut().remove(SHORT_CF) {
            Some(short) => [str::from_utf8(short.as_bytes()).ok()?, PLACEHOLDERS].concat(),
            None => std::mem::take(&mut envelope.cf),
        };
        *request.uri_mut() = std::mem::take(&mut envelope.url).try_into().ok()?;
        request.extensions_mut().insert(CfBlob(cf));
        if envelope.is_chunked {
            request.headers_mut().insert(TRANSFER_ENCODING, HeaderValue::from_static("chunked"));
        }
        Some(envelope)
    }
}

pub(crate) fn to_header(value: &impl Serialize) -> Result<HeaderValue, Refusal> {
    let mut json = Vec::with_capacity(256);
    serde_json::to_writer(&mut json, value).or(Err(Refusal::BadTarget))?;
    HeaderValue::try_from(json).or(Err(Refusal::BadTarget))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sent(release: &str, cf: &str) -> Request<Body> {
        let mut request = Request::get("/").header(SHORT_CF, "{\"forged\":1").body(Body::empty()).unwrap();
        let (function, version) = (FunctionId([1; 16]), VersionId([2; 16]));
        let url = "https://shop.example/a?b".into();
        let (kv_news, entry) = (KvNews::default(), "entry".into());
        let envelope = Envelope { function, version, url, cf: cf.into(), kv_news, entry, is_chunked: false };
        envelope.put(release, &mut request).unwrap();
        request
    }

    #[test]
    fn cf_and_the_url_arrive_as_they_were_and_no_header_is_left() {
        let usual = format!("{{\"city\":\"Zürich\"{PLACEHOLDERS}");
        for release in ["another", env!("CARGO_PKG_VERSION")] {
            for cf in [&usual, "{\"own\":1}", ""] {
                let mut request = sent(release, cf);
                Envelope::take(&mut request).unwrap();
                assert_eq!(request.extensions().get::<CfBlob>().unwrap().0, cf);
                assert_eq!(request.uri(), "https://shop.example/a?b");
                assert!(request.headers().is_empty());
            }
        }
    }

    #[test]
    fn only_another_release_is_sent_the_placeholders() {
        let has_them = |release| {
            let request = sent(release, &format!("{{\"asn\":0{PLACEHOLDERS}"));
            request.headers().values().any(|value| value.to_str().unwrap().contains("botManagement"))
        };
        assert!(has_them("another") && !has_them(env!("CARGO_PKG_VERSION")));
    }
}
