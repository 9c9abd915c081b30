use futures::StreamExt;
use http::{HeaderMap, Request};
use leasehold_model::{Shares, TenantId};
use s3s::{S3Request, dto::StreamingBlob};

use super::{Document, body, document, guard};

const PRESIGNED: &str = "/files/a?X-Amz-Signature=00&X-Amz-SignedHeaders=host";

/// The headers that the request goes on with, or the name of its refusal.
fn admitted(method: &str, url: &str, headers: &[(&str, &str)]) -> Result<HeaderMap, String> {
    let request = Request::builder().method(method).uri(url);
    let request = headers.iter().fold(request, |request, (name, value)| request.header(*name, *value));
    let (mut parts, ()) = request.body(()).unwrap().into_parts();
    guard::admit(&mut parts).map(|()| parts.headers).map_err(|error| error.code().as_str().into())
}

#[test]
fn only_a_header_that_is_signed_under_its_own_name_is_let_through() {
    let copy = ("x-amz-copy-source", "files/secret");
    assert_eq!(admitted("PUT", PRESIGNED, &[copy]).unwrap_err(), "AccessDenied");
    for (signed, is_let_through) in [
        ("host;x-amz-copy-source", true),
        ("host", false),
        ("host;host;x-amz-copy-source", false),
        ("x-amz-copy-source", false),
        ("host;X-Amz-Copy-Source", false),
        ("host;SignedHeaders=x-amz-copy-source", false),
        ("host, Signature=x-amz-copy-source", false),
    ] {
        let authorization = format!("AWS4-HMAC-SHA256 Credential=a, SignedHeaders={signed}, Signature=00");
        let admitted = admitted("PUT", "/files/a", &[("authorization", &authorization), copy]);
        assert_eq!(admitted.is_ok(), is_let_through, "{signed}");
    }
}

#[test]
fn a_presigned_query_stands_for_headers_and_meets_their_checks() {
    let with = |query| admitted("PUT", &format!("{PRESIGNED}&{query}"), &[]);
    let headers = with("x-amz-meta-seat=A%2012&x-amz-checksum-crc32=AAAAAA%3D%3D&x-amz-trailer=a").unwrap();
    assert_eq!(Vec::from_iter(headers.values()), ["A 12"]);
    for (query, refusal) in [
        ("x-amz-meta-a=b+%3D%3F%3D", "InvalidArgument"),
        ("x-amz-meta-a=b%0Ac", "InvalidArgument"),
        ("x-amz-server-side-encryption=AES256", "NotImplemented"),
        ("x-amz-tagging=a%3Db", "NotImplemented"),
        ("versionId=1", "NotImplemented"),
        ("X-Amz-Expires=604801", "AuthorizationQueryParametersError"),
        ("Signature=00", "InvalidRequest"),
    ] {
        assert_eq!(with(query).unwrap_err(), refusal, "{query}");
    }
    let form = [("content-type", "Multipart/Form-Data; boundary=a")];
    assert_eq!(admitted("POST", "/files", &form).unwrap_err(), "NotImplemented");
}

#[test]
fn a_write_to_an_unknown_subresource_is_not_one_to_the_whole() {
    let check = |operation, url: &str| guard::check_plain(operation, &url.parse().unwrap()).is_ok();
    assert!(
        check("PutObject", "/files/a?x-id=PutObject&x-amz-meta-a=") && check("ListObjects", "/files?prefix=")
    );
    assert!(!check("DeleteBucket", "/files?acl") && !check("PutObject", "/files/a?uploadId=1"));
}

#[test]
fn a_document_is_refused_if_any_of_it_would_be_passed_over() {
    let sound = "<?xml version='1.0' encoding='UTF-8'?>\n<Rule xmlns='a'>\n <!-- b --><Filter/><Filter> \
                 <Prefix> &lt;![CDATA[ é</Prefix></Filter><Days>30</Days>\n</Rule>\n";
    assert_eq!([document::check(sound.as_bytes()), document::check(b"")], [Ok(()), Ok(())]);
    for (xml, why) in [
        ("<Key>a<![CDATA[/b]]></Key>", "CDATA"),
        ("<Filter>tmp/</Filter>", "<Filter> holds text"),
        ("<And><Prefix></Prefix>&#97;</And>", "<And> holds text"),
        ("<Days>1,000</Days>", "only digits"),
        ("<Days>1&#44;000</Days>", "only digits"),
        ("<!DOCTYPE a [<!ENTITY amp 'b'>]><Key>&amp;</Key>", "DOCTYPE"),
        ("<?xml version='1.0' encoding='ISO-8859-1'?><Key>é</Key>", "UTF-8"),
    ] {
        assert!(document::check(xml.as_bytes()).unwrap_err().contains(why), "{xml}");
    }
}

#[tokio::test]
async fn a_body_that_is_short_or_lacks_its_checksum_ends_in_an_error() {
    for (headers, outcome) in [
        (&[("content-length", "3"), ("x-amz-checksum-crc32", "NSRBwg==")][..], "ok"),
        (&[("content-length", "3"), ("x-amz-checksum-crc32", "AAAAAA==")], "BadDigest"),
        (&[("content-length", "3"), ("x-amz-trailer", "x-amz-checksum-crc32")], "BadDigest"),
        (&[("content-length", "3"), ("x-amz-decoded-content-length", "4")], "IncompleteBody"),
    ] {
        let request = S3Request {
            input: (),
            method: Default::default(),
            uri: Default::default(),
            headers: headers
                .iter()
                .map(|(name, value)| (name.parse().unwrap(), value.parse().unwrap()))
                .collect(),
            extensions: Default::default(),
            credentials: None,
            region: None,
            service: None,
            trailing_headers: None,
        };
        let sent = StreamingBlob::from(s3s::Body::from("abc".to_owned()));
        let mut checked = body::Checked::sent(&request, Some(sent)).unwrap();
        let is_whole = checked.by_ref().all(async |piece| piece.is_ok()).await;
        let finished = checked.finish(if is_whole { Ok(()) } else { Err(crate::wire::Error::bad("")) });
        assert_eq!(finished.map_or_else(|error| error.code().as_str().into(), |_| "ok".to_owned()), outcome);
    }
}

#[tokio::test]
async fn pieces_that_are_kept_count_against_the_tenant_and_those_passed_on_do_not() {
    let pieces = || {
        let endless = futures::stream::repeat_with(|| std::io::Result::Ok(vec![0; 1 << 16]));
        let document = Document::new();
        document.accept().unwrap();
        body::counted(
            axum::body::Body::from_stream(endless),
            Shares::new(1 << 20),
            TenantId([1; 16]),
            document,
        )
        .take(100)
    };
    assert!(pieces().all(async |piece| piece.is_ok()).await);
    assert_eq!(pieces().collect::<Vec<_>>().await.iter().position(Result::is_err), Some(11));
}
