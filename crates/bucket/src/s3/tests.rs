//! Every request here is answered inside the process, and every address given is on loopback.

use std::{sync::Arc, time::Duration};

use object_store::client::{HttpClient, HttpError, HttpRequest, HttpResponse, HttpService};
use parking_lot::Mutex;

use super::*;
use crate::BucketUrl;

/// A store, and every service that gives out keys.
#[derive(Clone, Debug, Default)]
struct Mock(Arc<Mutex<State>>);

#[derive(Debug, Default)]
struct State {
    /// The key that is given out now. With none, those services fail.
    key: Option<&'static str>,
    asked: Vec<String>,
    signed_with: String,
    /// Every second request to the store fails.
    is_flaky: bool,
}

#[async_trait::async_trait]
impl HttpService for Mock {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (mut state, uri) = (self.0.lock(), request.uri());
        state.asked.push(uri.to_string());
        // Soon enough that they are due for renewal.
        let end = jiff::Timestamp::now() + Duration::from_secs(60);
        let body = match (uri.port_u16(), state.key) {
            (Some(9000), _) if state.is_flaky && state.asked.len() % 2 == 0 => {
                return Ok(http::Response::builder().status(503).body(String::new().into()).unwrap());
            }
            (Some(9000), _) => {
                let signature = request.headers()["authorization"].to_str().unwrap();
                state.signed_with = signature.split(['=', '/']).nth(1).unwrap().into();
                let file = |key| {
                    format!(
                        "<Contents><Key>p/{key}</Key><Size>1</Size><LastModified>{end}</LastModified></Contents>"
                    )
                };
                let (keys, more) = match uri.query().unwrap().contains("continuation-token") {
                    false => (["a/3", "a/1"], "<NextContinuationToken>next</NextContinuationToken>"),
                    true => (["a/2", "a/0"], ""),
                };
                format!("<ListBucketResult>{more}{}</ListBucketResult>", keys.map(file).concat())
            }
            (_, None) => {
                return Ok(http::Response::builder().status(500).body(String::new().into()).unwrap());
            }
            (Some(9001), Some(key)) => format!(
                "<Response><AssumeRoleWithWebIdentityResult><Credentials><AccessKeyId>{key}</AccessKeyId>\
                 <SecretAccessKey>s</SecretAccessKey><SessionToken>t</SessionToken><Expiration>{end}</Expiration>\
                 </Credentials></AssumeRoleWithWebIdentityResult></Response>"
            ),
            (_, Some(key)) => match uri.path() {
                "/latest/api/token" | "/latest/meta-data/iam/security-credentials/" => "role".into(),
                _ => format!(
                    r#"{{"AccessKeyId":"{key}","SecretAccessKey":"s","Token":"t","Expiration":"{end}"}}"#
                ),
            },
        };
        Ok(http::Response::new(body.into()))
    }
}

fn open(
    mock: &(impl HttpService + Clone),
    query: &str,
    variables: &[(&str, &str)],
) -> Result<S3Store, OpenError> {
    let services = [
        ("AWS_ENDPOINT_URL", "http://127.0.0.1:9000"),
        ("AWS_ENDPOINT_URL_STS", "https://127.0.0.1:9001"),
        ("AWS_EC2_METADATA_SERVICE_ENDPOINT", "http://127.0.0.1:9002/"),
        ("AWS_CONTAINER_CREDENTIALS_FULL_URI", "http://127.0.0.1:9003/keys"),
    ];
    let variable =
        |name: &str| variables.iter().chain(&services).find(|it| it.0 == name).map(|it| it.1.to_owned());
    let url = format!("s3://shop/p{query}").parse().unwrap();
    S3Store::new(&url, &variable, Some(HttpClient::new(mock.clone())))
}

const FIXED_KEYS: [(&str, &str); 2] = [("AWS_ACCESS_KEY_ID", "fixed"), ("AWS_SECRET_ACCESS_KEY", "s")];

#[tokio::test]
async fn each_source_of_keys_is_followed_and_its_failure_costs_no_request() {
    let follow = async |source: &str| {
        let (mock, folder) = (Mock::default(), tempfile::tempdir().unwrap());
        let [file, token] = ["keys", "token"].map(|name| folder.path().join(name).display().to_string());
        std::fs::write(&token, "token").unwrap();
        let variables = [
            ("LEASEHOLD_STORE_KEYS", source),
            ("AWS_SHARED_CREDENTIALS_FILE", &file),
            ("AWS_WEB_IDENTITY_TOKEN_FILE", &token),
            ("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", &token),
            ("AWS_ROLE_ARN", "role"),
        ];
        let store = open(&mock, "", &[&variables[..], &FIXED_KEYS].concat()).unwrap();
        for (key, used) in [(Some("first"), "first"), (None, "first"), (Some("second"), "second")] {
            mock.0.lock().key = key;
            let text = |key| {
                format!(
                    "\u{feff}[default]\r\n# Renewed\r\naws_access_key_id = {key}\r\naws_secret_access_key=s/+=\r\n"
                )
            };
            std::fs::write(&file, key.map(text).unwrap_or_default()).unwrap();
            for _ in 0..2 {
                store.list("a/").await.unwrap();
                tokio::time::sleep(Duration::from_millis(1100)).await;
            }
            assert_eq!(mock.0.lock().signed_with, used, "{source}");
        }
    };
    futures::future::join_all(["file", "web-identity", "container", "instance"].map(follow)).await;
}

#[test]
fn no_source_stands_in_for_another() {
    let chosen = |source| [("LEASEHOLD_STORE_KEYS", source)];
    for (variables, missing) in [
        (&[][..], "AWS_ACCESS_KEY_ID"),
        (&chosen("file"), "AWS_SHARED_CREDENTIALS_FILE"),
        (&chosen("web-identity"), "AWS_WEB_IDENTITY_TOKEN_FILE"),
        (&chosen("container"), "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE"),
        (&chosen("imds"), "or instance"),
    ] {
        let error = open(&Mock::default(), "", variables).err().unwrap().to_string();
        assert!(error.contains(missing), "{error}");
    }
}

#[tokio::test]
async fn a_bucket_is_named_in_the_path_or_the_host_and_listed_in_order() {
    for (query, address) in [
        ("", "http://127.0.0.1:9000/shop?"),
        ("?endpoint=http://localhost:9000/&addressing=virtual", "http://shop.localhost:9000/?"),
    ] {
        let mock = Mock::default();
        let mut store = open(&mock, query, &FIXED_KEYS).unwrap();
        store.looked_up = OnceCell::from(());
        let keys: Vec<_> = store.list("a/").await.unwrap().into_iter().map(|file| file.key).collect();
        assert_eq!(keys, ["a/0", "a/1", "a/2", "a/3"]);
        let asked = &mock.0.lock().asked;
        assert!(asked.iter().all(|asked| asked.starts_with(address)), "{asked:?}");
    }
}

#[tokio::test]
async fn a_listing_outlasts_a_page_that_fails() {
    let mock = Mock::default();
    mock.0.lock().is_flaky = true;
    assert_eq!(open(&mock, "", &FIXED_KEYS).unwrap().list("a/").await.unwrap().len(), 4);
}

#[test]
fn a_directory_bucket_is_reached_in_its_zone() {
    let url = "s3://logs--usw2-az1--x-s3/p?region=us-west-2".parse().unwrap();
    let address = Service::with(&url, &|_| None).address_of(&url).unwrap();
    assert!(address.is_express);
    assert_eq!(
        address.base.as_str(),
        "https://logs--usw2-az1--x-s3.s3express-usw2-az1.us-west-2.amazonaws.com/"
    );
}

#[test]
fn a_log_bucket_on_another_store_than_the_control_bucket_says_so() {
    let control: BucketUrl = "s3://control/p?endpoint=http://127.0.0.1:1&region=east".parse().unwrap();
    let log: BucketUrl = "s3://logs/l".parse().unwrap();
    assert!(log.on_store_of(&control).shares_store_with(&control));
    assert!(log.apart_from(&control).on_store_of(&control).is_same_as(&log));
    assert_eq!(log.apart_from(&"s3://control/p".parse().unwrap()), log);
}

/// Answers everything with a 404 that has this body.
#[derive(Clone, Debug)]
struct Absent(&'static str);

#[async_trait::async_trait]
impl HttpService for Absent {
    async fn call(&self, _: HttpRequest) -> Result<HttpResponse, HttpError> {
        Ok(http::Response::builder().status(404).body(self.0.to_owned().into()).unwrap())
    }
}

#[tokio::test]
async fn only_the_stores_own_word_says_that_a_file_is_absent_or_deleted() {
    let store = |body| open(&Absent(body), "", &FIXED_KEYS).unwrap();
    let absent = store("<Error><Code>NoSuchKey</Code></Error>");
    assert_eq!(absent.get("a", None).await, Err(BucketError::NotFound));
    for body in ["404 page not found\n", "", "<Error><Code>NoSuchBucket</Code></Error>"] {
        let store = store(body);
        for answer in [store.get("a", None).await.map(drop), store.delete(vec!["a".into()]).await] {
            assert!(matches!(answer, Err(BucketError::Unavailable(_))), "{body}: {answer:?}");
        }
    }
}

/// Refuses a put without a checksum, as Amazon does in a bucket with a default retention.
#[derive(Clone, Debug)]
struct Locked;

#[async_trait::async_trait]
impl HttpService for Locked {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        // Of "abc", from FIPS 180.
        let is_right = |sum| sum == "ungWv48Bz+pBQUDeXa4iI7ADYaOWF3qctBD/YfIAFa0=";
        let status =
            if request.headers().get("x-amz-checksum-sha256").is_some_and(is_right) { 200 } else { 400 };
        Ok(http::Response::builder().status(status).header("etag", "0").body(String::new().into()).unwrap())
    }
}

#[tokio::test]
async fn a_bucket_with_object_lock_takes_puts() {
    let store = open(&Locked, "", &FIXED_KEYS).unwrap();
    assert_eq!(store.put("a", "abc".into()).await, Ok(()));
    assert_eq!(store.create("b", "abc".into()).await, Ok(()));
}
