//! A function's versions and deployments. Only the API reads them, so they lie in the bucket, and
//! the catalog that every node holds has just the file's name.
//!
//! The key is `functions/<tenant>/<function>/<revision>-<random>`, and the content is a [`Record`].
//! A file is written once, before the version that it adds, and can be committed only at that
//! revision of its tenant. So the histories name every version in the bucket, and one that the
//! catalog has passed without taking up is garbage for good.

mod damage;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{StreamExt, TryStreamExt, stream};
use leasehold_bucket::{BucketError, persist_for};
use leasehold_model::{
    Format, FunctionId, NamespaceId, TenantId, VersionId,
    catalog::{Cached, Catalog, Function},
    record::{Record, Unreadable},
    version::{Binding, Caching, Version},
};
use serde::{Deserialize, Serialize};

use crate::{
    Api,
    change::Draft,
    envelope::{ApiError, DAMAGED, Result, ensure, parse_id},
};

/// Besides those that a kept deployment names.
const KEPT_VERSIONS: usize = 20;
const KEPT_DEPLOYMENTS: usize = 10;
/// How long a request waits for a store that is down.
const PATIENCE: Duration = Duration::from_secs(20);

/// The error code for a file that is gone, which a request that began before a change can meet.
pub const REPLACED: u32 = 10035;

/// Cloudflare's `workers/message`, `workers/tag` and `workers/triggered_by`.
pub type Annotations = BTreeMap<String, String>;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct History {
    /// Newest first.
    pub versions: Vec<Uploaded>,
    /// Newest first.
    pub deployments: Vec<Deployment>,
    pub migration_tag: Option<String>,
    pub tags: Vec<String>,
    /// From when a damaged history is rebuilt until an upload says which migrations have been made.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub migration_tag_is_lost: bool,
    /// It stands in for a file that was not found. That proves nothing, so it is never stored.
    #[serde(skip)]
    pub is_stand_in: bool,
}

impl Record for History {
    const MAGIC: [u8; 4] = *b"LHfh";

    fn format(&self) -> Format {
        if self.has_unread() { Format::V0_5 } else { Format::FIRST }
    }
}

/// What is known of a version without reading its code and secrets.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Uploaded {
    pub id: VersionId,
    pub number: u64,
    pub created_ms: u64,
    pub annotations: Annotations,
    pub handlers: Vec<String>,
    /// The key of its asset manifest.
    pub assets: Option<String>,
    /// What its bindings lead to.
    pub namespaces: Vec<NamespaceId>,
    pub services: Vec<String>,
    /// Their names. Release 0.2.1 kept none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub secrets: Option<Vec<String>>,
    /// Neither it nor its history could be read, so only its id is known. It may need any of the function's assets.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_unread: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cache: Option<Caching>,
}

impl Uploaded {
    pub(crate) fn new(
        version: &Version,
        number: u64,
        annotations: Annotations,
        handlers: Vec<String>,
    ) -> Self {
        let service = |binding: &Binding| match binding {
            Binding::Service { function, .. } => Some(function.clone()),
            _ => None,
        };
        Self {
            id: version.id,
            number,
            created_ms: version.created_ms,
            annotations,
            handlers,
            assets: version.assets.as_ref().map(|assets| assets.manifest.clone()),
            namespaces: version.bindings.values().filter_map(Binding::namespace).collect(),
            services: version.bindings.values().filter_map(service).collect(),
            secrets: Some(version.secrets().map(|(name, _)| name.to_owned()).collect()),
            is_unread: false,
            cache: version.cache.clone(),
        }
    }

    fn cached(&self) -> Option<Cached> {
        let is_across_versions = self.cache.as_ref().filter(|it| it.is_on_for(None))?.is_across_versions;
        Some(Cached { version: self.id, is_across_versions, has_assets: self.assets.is_some() })
    }

    fn unread(id: VersionId, number: u64, created_ms: u64, handlers: Vec<String>) -> Self {
        let (annotations, assets, namespaces, services, secrets) = Default::default();
        Self {
            id,
            number,
            created_ms,
            annotations,
            handlers,
            assets,
            namespaces,
            services,
            secrets,
            is_unread: true,
            cache: None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Deployment {
    pub id: [u8; 16],
    pub created_ms: u64,
    /// With their shares in percent.
    pub versions: Vec<(VersionId, f64)>,
    pub annotations: Annotations,
}

impl Deployment {
    pub(crate) fn has(&self, version: VersionId) -> bool {
        self.versions.iter().any(|(id, _)| *id == version)
    }
}

impl History {
    pub fn version(&self, id: &str) -> Result<&Uploaded> {
        let wanted = parse_id(id);
        (self.versions.iter().find(|version| Some(version.id) == wanted))
            .ok_or_else(|| ApiError::missing(100_146, format!("this Worker has no version {id:?}")))
    }

    pub fn latest(&self) -> Result<&Uploaded> {
        self.versions.first().ok_or_else(|| ApiError::missing(10222, "this Worker has no versions"))
    }

    pub fn deployed(&self) -> impl Iterator<Item = &Uploaded> {
        self.versions.iter().filter(|version| self.deployments.first().is_some_and(|now| now.has(version.id)))
    }

    pub(crate) fn has_unread(&self) -> bool {
        self.versions.iter().any(|version| version.is_unread)
    }

    fn prune(&mut self) {
        self.deployments.truncate(KEPT_DEPLOYMENTS);
        let mut newer = 0..;
        self.versions.retain(|version| {
            newer.next() < Some(KEPT_VERSIONS) || self.deployments.iter().any(|kept| kept.has(version.id))
        });
    }
}

pub fn folder(tenant: TenantId) -> String {
    format!("functions/{tenant}/")
}

pub fn key(function: &Function) -> Option<String> {
    Some(format!("{}{}/{}", folder(function.tenant), function.id, function.history.as_ref()?))
}

/// The tenant, function and revision in a key.
pub fn parse_key(key: &str) -> Option<(TenantId, FunctionId, u64)> {
    let mut parts = key.split(['/', '-']).skip(1);
    Some((parts.next()?.parse().ok()?, parts.next()?.parse().ok()?, parts.next()?.parse().ok()?))
}

impl Api {
    pub(crate) async fn store<T, F>(&self, request: impl FnMut() -> F) -> Result<T>
    where
        F: Future<Output = std::result::Result<T, BucketError>>,
    {
        match persist_for(&self.env, PATIENCE, request).await {
            Err(BucketError::NotFound) => Err(ApiError {
                code: REPLACED,
                ..ApiError::unavailable("the Worker changed meanwhile; try again")
            }),
            Ok(answer) => Ok(answer),
            Err(_) => Err(ApiError::unavailable("the cluster's bucket is not answering")),
        }
    }

    pub(crate) async fn read_history(&self, key: &str) -> Result<Arc<History>> {
        let load = || {
            let (api, key) = (self.clone(), key.to_owned());
            async move {
                let bytes = api.store(|| api.bucket.get(&key)).await?;
                History::decode(&bytes).map(Arc::new).map_err(|why| match why {
                    Unreadable::Damaged(_) => ApiError::damaged(format!("{key}: {why}")),
                    Unreadable::TooNew(_) => ApiError::unavailable(format!("{key}: {why}")),
                })
            }
        };
        self.histories.get_or_load(&key.to_owned(), load).await
    }

    /// Exactly the file that `function` names. Only this may decide that something is garbage.
    pub(crate) async fn stored_history(&self, function: &Function) -> Result<Arc<History>> {
        match key(function) {
            Some(key) => self.read_history(&key).await,
            None => Ok(Arc::default()),
        }
    }

    /// A function's history, the next one if a deploy has just replaced it, or what remains of it.
    /// A draft that was given the next one can't commit, since its tenant has changed.
    pub(crate) async fn history(&self, function: &Function) -> Result<Arc<History>> {
        let mut newer: Option<Arc<Function>> = None;
        loop {
            let function = newer.as_deref().unwrap_or(function);
            let error = match self.stored_history(function).await {
                Err(error) if matches!(error.code, REPLACED | DAMAGED) => error,
                other => return other,
            };
            match self.member.catalog().function(function.id) {
                None => return Err(error),
                Some(now) if now.history != function.history => newer = Some(now.clone()),
                Some(_) => return self.remains(function, error.code == REPLACED).await.map(Arc::new),
            }
        }
    }

    /// Every function of a tenant, with its history. One that has been deleted meanwhile may be left out.
    pub async fn histories_of(
        &self,
        catalog: &Catalog,
        tenant: TenantId,
    ) -> Result<Vec<(Arc<Function>, Arc<History>)>> {
        let functions: Vec<_> = catalog.functions_of(tenant).cloned().collect();
        let read = |function: Arc<Function>| async move {
            match self.history(&function).await {
                Err(_) if self.member.catalog().function(function.id).is_none() => Ok(None),
                history => history.map(|history| Some((function, history))),
            }
        };
        let all: Vec<_> = stream::iter(functions).map(read).buffered(16).try_collect().await?;
        Ok(all.into_iter().flatten().collect())
    }

    pub(crate) async fn version(&self, id: VersionId) -> Result<Arc<Version>> {
        self.runtimes.versions().get(id).await.map_err(ApiError::unavailable)
    }

    /// Stores a function's next history, and drafts the edit that makes it count.
    pub(crate) async fn put_history(
        &self,
        draft: &mut Draft,
        mut function: Function,
        mut history: History,
    ) -> Result<()> {
        ensure(!history.is_stand_in, || {
            let key = self.bucket.full_key(&key(&function).unwrap_or_default());
            ApiError::damaged(format!(
                "this Worker's history, {key}, is not in the bucket. The operator can put it back, \
                 or put an empty file there to give up the versions that don't serve"
            ))
        })?;
        let serving = function.primary_version();
        history.prune();
        self.member
            .format()
            .require(history.format(), "replacing a version that is lost with its history")
            .map_err(ApiError::unavailable)?;
        function.previews = function.previews.map(|_| crate::functions::previews::of(&history));
        let name = format!("{}-{:016x}", draft.catalog.revision(draft.tenant), self.env.random());
        function.history = Some(name);
        // A version with no share stays, for requests that ask for it by name.
        function.deployment = history.deployments.first().map(|now| now.versions.clone()).unwrap_or_default();
        function.cached = history.versions.iter().filter_map(Uploaded::cached).collect();
        let handlers = |id| Some(&history.versions.iter().find(|version| Some(version.id) == id)?.handlers);
        for resource in draft.catalog.namespaces_run_by(function.id) {
            let Some((handler, refusal)) = self.offers.runs(resource).and_then(|it| it.handler) else {
                continue;
            };
            let has = |id| handlers(id).map(|names| names.iter().any(|name| name == handler));
            let is_lost = (has(serving), has(function.primary_version())) == (Some(true), Some(false));
            ensure(!is_lost, || refusal(resource, &function))?;
        }
        let (key, bytes) = (key(&function).expect("it was just named"), history.encode());
        self.store(|| self.bucket.put_hedged(&self.env, &key, &bytes)).await?;
        self.histories.insert(key, history.into());
        draft.put_function(function);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use leasehold_model::record::wrap;
    use proptest::prelude::*;

    use super::*;

    /// Versions numbered from `count` down to 1, of which only the first was ever deployed.
    fn history(count: u8) -> History {
        let annotations = Annotations::from([("workers/message".into(), "hello".into())]);
        let version = |number: u8| Uploaded {
            id: VersionId([number; 16]),
            number: number.into(),
            created_ms: 5,
            annotations: annotations.clone(),
            handlers: vec!["fetch".into()],
            assets: Some("assets/manifest".into()),
            namespaces: vec![NamespaceId([7; 16])],
            services: vec!["other".into()],
            secrets: None,
            is_unread: false,
            cache: None,
        };
        let versions = vec![(VersionId([1; 16]), 100.0)];
        History {
            versions: (1..=count).rev().map(version).collect(),
            deployments: vec![Deployment { id: [9; 16], created_ms: 6, versions, annotations }],
            migration_tag: Some("v1".into()),
            tags: vec!["team:a".into()],
            ..History::default()
        }
    }

    #[test]
    fn pruning_keeps_the_newest_and_the_deployed() {
        let mut history = history(30);
        history.prune();
        let numbers: Vec<_> = history.versions.iter().map(|version| version.number).collect();
        assert_eq!(numbers, (11..=30).rev().chain([1]).collect::<Vec<_>>());
    }

    #[test]
    fn the_golden_history_still_reads() {
        assert_eq!(History::decode(include_bytes!("../golden/history")), Ok(history(2)));
    }

    proptest! {
        #[test]
        fn any_bytes_decode_without_panic(body: Vec<u8>) {
            prop_assert!(History::decode(&body).is_err());
            let _ = History::decode(&wrap(History::MAGIC, &body));
        }
    }
}
