//! Turns a site's decision into an HTTP response.

use axum::{
    body::{Body, HttpBody},
    response::IntoResponse,
};
use http::{HeaderValue, Method, Request, Response, StatusCode, header, request::Parts};
use leasehold_model::version::{Code, Version};
use url::Url;

use crate::{
    AssetError, Assets,
    manifest::File,
    rules::parse_path,
    site::{Answer, Site},
};

pub enum Routed {
    Served(Response<Body>),
    /// The request is for the function's own code.
    Function(Request<Body>),
}

impl Assets {
    /// Answers a request from outside, unless it is for the function.
    pub async fn route(&self, version: &Version, request: Request<Body>) -> Routed {
        let Some(assets) = &version.assets else { return Routed::Function(request) };
        if matches!(version.code, Code::None) {
            return Routed::Served(self.fetch(version, request).await);
        }
        let (head, body) = request.into_parts();
        let site = match self.site(version.tenant, &assets.manifest).await {
            Ok(site) => site,
            Err(error) => return Routed::Served(failure(&error)),
        };
        match Self::answer_of(&site, version, &head) {
            Some((answer, url)) => Routed::Served(self.respond(version, &site, answer, &head, &url).await),
            None => Routed::Function(Request::from_parts(head, body)),
        }
    }

    /// Whether [`Self::route`] would pass a request on to a version that has code. It reads no file.
    pub async fn leaves_to_code(&self, version: &Version, head: &Parts) -> bool {
        let Some(assets) = &version.assets else { return true };
        let site = self.site(version.tenant, &assets.manifest).await;
        site.is_ok_and(|site| Self::answer_of(&site, version, head).is_none())
    }

    fn answer_of<'a>(site: &'a Site, version: &Version, head: &Parts) -> Option<(Answer<'a>, Url)> {
        let navigating = head.headers.get("sec-fetch-mode").is_some_and(|mode| mode == "navigate")
            && navigation_prefers_assets(version);
        url_of(head).and_then(|url| Some((site.route(&head.method, &url, navigating)?, url)))
    }

    /// Answers from the assets alone, as the `ASSETS` binding does.
    pub async fn fetch(&self, version: &Version, request: Request<Body>) -> Response<Body> {
        let (head, _) = request.into_parts();
        let (Some(assets), Some(url)) = (&version.assets, url_of(&head)) else {
            return StatusCode::NOT_FOUND.into_response();
        };
        match self.site(version.tenant, &assets.manifest).await {
            Ok(site) => self.respond(version, &site, site.answer(&head.method, &url), &head, &url).await,
            Err(error) => failure(&error),
        }
    }

    async fn respond(
        &self,
        version: &Version,
        site: &Site,
        answer: Answer<'_>,
        head: &Parts,
        url: &Url,
    ) -> Response<Body> {
        let mut response = match answer {
            Answer::Empty(status) => status.into_response(),
            Answer::Redirect(status, location) => (status, [(header::LOCATION, location)]).into_response(),
            Answer::File(file, status) => match self.file(version, site, file, status, head).await {
                Ok(response) => response,
                Err(error) => return failure(&error),
            },
        };
        let framing = response.headers().get(header::CONTENT_LENGTH).cloned();
        let headers = response.headers_mut();
        if site.headers.apply(host_of(head), url.path(), headers).is_err() {
            let why = "The rules in _headers give this URL more than 1,000 headers, or more than 128 KiB.\n";
            return (StatusCode::INTERNAL_SERVER_ERROR, why).into_response();
        }
        // A tenant's rules don't get to say where a response ends.
        headers.remove(header::TRANSFER_ENCODING);
        headers.remove(header::CONTENT_LENGTH);
        headers.extend(framing.map(|length| (header::CONTENT_LENGTH, length)));
        response
    }

    async fn file(
        &self,
        version: &Version,
        site: &Site,
        file: &File,
        status: StatusCode,
        head: &Parts,
    ) -> Result<Response<Body>, AssetError> {
        let etag = format!("\"{}\"", file.hash);
        let unchanged = (head.headers.get_all(header::IF_NONE_MATCH).iter())
            .flat_map(|tags| tags.to_str().unwrap_or_default().split(','))
            .any(|tag| tag.trim().trim_start_matches("W/") == etag);
        let mut response = if unchanged {
            StatusCode::NOT_MODIFIED.into_response()
        } else if head.method == Method::HEAD {
            (status, [(header::CONTENT_LENGTH, file.length)]).into_response()
        } else {
            let content = self.content(version.tenant, site, file).await?;
            let length =
                content.size_hint().exact().is_none().then_some([(header::CONTENT_LENGTH, file.length)]);
            (status, length, content).into_response()
        };
        let shared =
            !head.headers.contains_key(header::AUTHORIZATION) && !head.headers.contains_key(header::RANGE);
        for (name, value) in [
            (header::ETAG, Some(etag.as_str())),
            (header::CONTENT_TYPE, file.content_type.as_deref()),
            (header::CACHE_CONTROL, shared.then_some("public, max-age=0, must-revalidate")),
        ] {
            if let Some(Ok(value)) = value.map(|text| HeaderValue::from_bytes(text.as_bytes())) {
                response.headers_mut().insert(name, value);
            }
        }
        Ok(response)
    }
}

fn navigation_prefers_assets(version: &Version) -> bool {
    let flag = |name: &str| version.compatibility_flags.iter().any(|flag| flag == name);
    flag("assets_navigation_prefers_asset_serving")
        || (version.compatibility_date.as_str() >= "2025-04-01" && !flag("assets_navigation_has_no_effect"))
}

fn url_of(head: &Parts) -> Option<Url> {
    parse_path(head.uri.path_and_query()?.as_str())
}

fn host_of(head: &Parts) -> &str {
    let from_header = || head.headers.get(header::HOST)?.to_str().ok()?.split([':', '/']).next();
    head.uri.host().or_else(from_header).unwrap_or_default()
}

fn failure(error: &AssetError) -> Response<Body> {
    tracing::warn!(%error, "an asset could not be served");
    match error {
        AssetError::Unavailable => {
            (StatusCode::SERVICE_UNAVAILABLE, [(header::RETRY_AFTER, "1")]).into_response()
        }
        _ => StatusCode::INTERNAL_SERVER_ERROR.into_response(),
    }
}
