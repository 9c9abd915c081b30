//! The operator's map from the models that functions name to those that their servers have.

use std::str::FromStr;

use reqwest::Url;

/// The start of an OpenAI-compatible server's paths, which usually ends in `/v1`.
#[derive(Clone, PartialEq)]
pub struct AiEndpoint(Url);

impl FromStr for AiEndpoint {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let url = Url::parse(text).ok().filter(|url| ["http", "https"].contains(&url.scheme()));
        url.map(Self).ok_or("it must be a URL such as http://10.0.0.7:8080/v1")
    }
}

impl AiEndpoint {
    pub(super) fn at(&self, path: &str) -> Url {
        let mut url = self.0.clone();
        url.set_path(&format!("{}/{path}", self.0.path().trim_end_matches('/')));
        url
    }
}

/// `NAME=MODEL`, or `NAME=MODEL@URL`.
#[derive(Clone)]
pub struct AiModel {
    pub(super) pattern: String,
    pub(super) model: String,
    endpoint: Option<AiEndpoint>,
}

impl FromStr for AiModel {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        const FORM: &str = "it must be NAME=MODEL or NAME=MODEL@URL, and NAME may have a * only at its end";
        let (pattern, rest) = text.split_once('=').ok_or(FORM)?;
        let (model, endpoint) = match rest.split_once('@').filter(|_| rest.contains("://")) {
            Some((model, url)) => (model, Some(url.parse()?)),
            None => (rest, None),
        };
        let (pattern, model) = (pattern.trim().to_owned(), model.trim().to_owned());
        let is_valid = is_pattern(&pattern) && !model.is_empty() && !model.contains("://");
        is_valid.then_some(Self { pattern, model, endpoint }).ok_or(FORM)
    }
}

/// A name, or the start of some names and then `*`.
pub(super) fn is_pattern(text: &str) -> bool {
    let start = text.strip_suffix('*').unwrap_or(text);
    (1..=128).contains(&text.len()) && start.bytes().all(|byte| byte.is_ascii_graphic() && byte != b'*')
}

/// Every pattern that takes in this one, the narrowest first.
pub(super) fn patterns_for(name: &str) -> impl Iterator<Item = String> {
    let starts = (0..=name.len()).rev().filter_map(|length| Some(format!("{}*", name.get(..length)?)));
    [name.to_owned()].into_iter().chain(starts)
}

#[derive(Clone, Default)]
pub struct AiModels {
    endpoint: Option<AiEndpoint>,
    key: Option<String>,
    pub(super) all: Vec<AiModel>,
}

impl AiModels {
    /// `key` is sent to `endpoint` alone.
    pub fn new(endpoint: Option<AiEndpoint>, key: Option<String>, all: Vec<AiModel>) -> Result<Self, String> {
        if let Some(model) = all.iter().find(|it| it.endpoint.is_none() && endpoint.is_none()) {
            return Err(format!("--ai-model {} needs --ai-endpoint, or a URL of its own", model.pattern));
        }
        if endpoint.is_some() && all.is_empty() {
            return Err("--ai-endpoint needs at least one --ai-model, such as '@cf/meta/*=my-model'".into());
        }
        Ok(Self { endpoint, key: key.map(|key| key.trim().to_owned()), all })
    }

    pub(super) fn find(&self, name: &str) -> Option<(&AiModel, &AiEndpoint, Option<&String>)> {
        let model =
            patterns_for(name).find_map(|pattern| self.all.iter().rfind(|it| it.pattern == pattern))?;
        let endpoint = model.endpoint.as_ref().or(self.endpoint.as_ref())?;
        Some((model, endpoint, self.key.as_ref().filter(|_| Some(endpoint) == self.endpoint.as_ref())))
    }
}
