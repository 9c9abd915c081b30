//! Which web pages may use a bucket, through the S3 API and its public hosts alike.

use axum::{
    Router,
    response::{IntoResponse, Response},
    routing::get,
};
use http::{HeaderMap, HeaderName, HeaderValue, Method, StatusCode, header, request::Parts};
use leasehold_api::{
    Api,
    service::{ApiError, Call, Json, Reply, Result, ensure, ok},
};
use leasehold_model::{TenantId, catalog::Namespace};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::{service::BUCKETS, settings::BucketSettings};
use crate::wire;

pub(super) const NO_RULES: u32 = 10059;
const MOST_RULES: usize = 100;
const METHODS: [&str; 5] = ["GET", "HEAD", "PUT", "POST", "DELETE"];

/// In the form of Cloudflare's API.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct Rule {
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub id: Option<String>,
    pub allowed: Allowed,
    #[serde(default)]
    pub expose_headers: Vec<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_age_seconds: Option<i32>,
}

/// An origin or a header may have one `*`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Allowed {
    pub origins: Vec<String>,
    pub methods: Vec<String>,
    #[serde(default)]
    pub headers: Vec<String>,
}

impl Rule {
    fn check(&self) -> std::result::Result<(), String> {
        let Allowed { origins, methods, headers } = &self.allowed;
        if origins.is_empty() || methods.is_empty() {
            return Err("it needs an origin and a method".into());
        }
        if let Some(method) = methods.iter().find(|method| !METHODS.contains(&method.as_str())) {
            return Err(format!("the method {method:?} is not one of {}", METHODS.join(", ")));
        }
        if let Some(pattern) = origins.iter().chain(headers).find(|it| it.matches('*').count() > 1) {
            return Err(format!("{pattern:?} has more than one *"));
        }
        if let Some(origin) =
            origins.iter().find(|it| it.splitn(2, "://").last().is_some_and(|it| it.contains('/')))
        {
            return Err(format!(
                "the origin {origin:?} has a path or a final slash, so it would match nothing"
            ));
        }
        let invalid = self.expose_headers.iter().find(|name| HeaderName::try_from(*name).is_err());
        invalid.map_or(Ok(()), |name| Err(format!("{name:?} can't name a header")))
    }

    fn allows(&self, origin: &str, method: &str, headers: &str) -> bool {
        let Allowed { origins, methods, headers: allowed } = &self.allowed;
        let mut asked = headers.split(',').map(str::trim).filter(|name| !name.is_empty());
        methods.iter().any(|it| it == method)
            && origins.iter().any(|pattern| fits(pattern, origin))
            && asked.all(|name| allowed.iter().any(|pattern| fits(pattern, name)))
    }
}

fn fits(pattern: &str, text: &str) -> bool {
    let Some((start, end)) = pattern.split_once('*') else { return pattern.eq_ignore_ascii_case(text) };
    let Some((front, rest)) = text.as_bytes().split_at_checked(start.len()) else { return false };
    front.eq_ignore_ascii_case(start.as_bytes())
        && rest[rest.len().saturating_sub(end.len())..].eq_ignore_ascii_case(end.as_bytes())
}

/// The headers that a bucket's rules add to the answer.
pub(super) fn headers(bucket: Option<&Namespace>, request: &Parts) -> HeaderMap {
    // Even with no rules, so that a cache doesn't go on giving this answer once there are some.
    let mut headers = HeaderMap::from_iter([(header::VARY, HeaderValue::from_static("Origin"))]);
    if let Some(bucket) = bucket.filter(|_| request.headers.contains_key(header::ORIGIN)) {
        let granted = granted(&BucketSettings::of(bucket).cors, request).into_iter().flatten();
        let granted = granted.filter(|(_, text)| !text.is_empty());
        headers.extend(granted.filter_map(|(name, text)| Some((name, HeaderValue::try_from(text).ok()?))));
    }
    headers
}

fn granted(rules: &[Rule], request: &Parts) -> Option<[(HeaderName, String); 5]> {
    let text = |name| wire::header(&request.headers, name);
    let (method, asked) = match request.method {
        Method::OPTIONS => (
            text("access-control-request-method")?,
            text("access-control-request-headers").unwrap_or_default(),
        ),
        _ => (request.method.as_str(), ""),
    };
    // Each is compared with every rule's, for a client that has shown no key.
    let origin = text("origin").filter(|_| asked.matches(',').count() < 100)?;
    let rule = rules.iter().find(|rule| rule.allows(origin, method, asked))?;
    let is_open = rule.allowed.origins.iter().any(|it| it == "*");
    Some([
        (header::ACCESS_CONTROL_ALLOW_ORIGIN, if is_open { "*" } else { origin }.to_owned()),
        (header::ACCESS_CONTROL_ALLOW_METHODS, rule.allowed.methods.join(", ")),
        (header::ACCESS_CONTROL_ALLOW_HEADERS, asked.to_owned()),
        (header::ACCESS_CONTROL_EXPOSE_HEADERS, rule.expose_headers.join(", ")),
        (header::ACCESS_CONTROL_MAX_AGE, rule.max_age_seconds.map(|it| it.to_string()).unwrap_or_default()),
    ])
}

/// The answer to an `OPTIONS` that was given these [`headers`].
pub(super) fn preflight(request: &Parts, granted: &HeaderMap) -> Response {
    let needed = [header::ORIGIN, header::ACCESS_CONTROL_REQUEST_METHOD];
    if let Some(name) = needed.iter().find(|name| !request.headers.contains_key(*name)) {
        (StatusCode::BAD_REQUEST, format!("A preflight request needs the header {name}.\n")).into_response()
    } else if granted.contains_key(header::ACCESS_CONTROL_ALLOW_ORIGIN) {
        StatusCode::OK.into_response()
    } else {
        (StatusCode::FORBIDDEN, "None of the bucket's CORS rules allows this request.\n").into_response()
    }
}

pub(super) fn rules_of(bucket: &Namespace) -> Result<Vec<Rule>> {
    let rules = BucketSettings::of(bucket).cors;
    ensure(!rules.is_empty(), || ApiError::missing(NO_RULES, "The CORS configuration does not exist."))?;
    Ok(rules)
}

pub(super) async fn replace(api: &Api, tenant: TenantId, bucket: &str, rules: Vec<Rule>) -> Result<()> {
    ensure(rules.len() <= MOST_RULES, || {
        ApiError::invalid(format!("a bucket may have {MOST_RULES} CORS rules"))
    })?;
    for (number, rule) in (1..).zip(&rules) {
        rule.check().map_err(|why| ApiError::invalid(format!("CORS rule {number} is not valid: {why}")))?;
    }
    let change = BucketSettings::change(api, tenant, bucket, |settings, _| {
        settings.cors.clone_from(&rules);
        Ok(())
    });
    change.await
}

pub(super) fn routes() -> Router<Api> {
    #[derive(Deserialize)]
    struct Rules {
        rules: Vec<Rule>,
    }
    async fn set(call: Call, rules: Vec<Rule>) -> Reply {
        ok(replace(&call, call.tenant.id, call.param("resource"), rules).await?)
    }
    let methods = get(async |call: Call| ok(json!({ "rules": rules_of(&*call.resource(&BUCKETS)?)? })))
        .put(|call, Json(Rules { rules })| set(call, rules))
        .delete(|call| set(call, Vec::new()));
    Router::new().route("/r2/buckets/{resource}/cors", methods)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wildcard_stands_for_any_text_but_its_two_sides_never_overlap() {
        for (pattern, text, expected) in [
            ("*", "null", true),
            ("https://*.example.com", "https://Shop.example.com", true),
            ("https://*.example.com", "https://example.com", false),
            ("https://*.example.com", "https://a.example.com.other.net", false),
            ("https://example.com", "https://example.com:8443", false),
            ("ab*ba", "aba", false),
            ("x-amz-*", "é", false),
        ] {
            assert_eq!(fits(pattern, text), expected, "{pattern} and {text}");
        }
    }
}
