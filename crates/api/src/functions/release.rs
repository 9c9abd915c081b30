//! Makes a new version. It is started once in a real runtime before anything is stored, and its
//! migrations, its new resources and its deployment are one transaction. So a version that is
//! refused changes nothing, and the old one goes on serving.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
};

use leasehold_assets::Upload;
use leasehold_model::{
    Format, FunctionId, VersionId,
    catalog::{CodeUpdate, Function},
    dispatch,
    version::{self, Code, Version},
};
use leasehold_runtime::{Exports, RunError};
use tokio::sync::{Mutex, OwnedSemaphorePermit};

use super::{
    bindings::{self, Declared, Keep},
    classes::{self, Migrations},
    ignored::UNCALLED_HANDLERS,
    masking::mask,
    predecessor::predecessor,
};
use crate::{
    access::function::check_reach,
    auth::Call,
    change::Draft,
    envelope::{ApiError, Result, ensure},
    history::{Annotations, Deployment, History, Uploaded},
    warnings,
};

const MAX_ANNOTATION_BYTES: usize = 1000;

/// How to make a version out of the function's latest one.
pub struct Recipe {
    /// `None` keeps the code and the classes.
    pub program: Option<Program>,
    pub bindings: BTreeMap<String, Declared>,
    pub keep: Keep,
    pub files: Files,
    pub annotations: Annotations,
    pub deploy: bool,
}

pub struct Program {
    pub code: Code,
    pub compatibility_date: String,
    pub compatibility_flags: Vec<String>,
    pub cpu_ms: Option<u32>,
    pub cache: Option<version::Caching>,
    pub migrations: Option<Migrations>,
    pub exports: classes::Exports,
    pub code_update: Option<CodeUpdate>,
    /// It belongs to the function, and so changes only with a deploy.
    pub observability: super::ignored::Observability,
    pub source_maps: Option<bytes::Bytes>,
}

pub enum Files {
    None,
    Kept,
    New { upload: Upload, manifest: String },
}

pub struct Released {
    pub version: Version,
    /// With the new version in it.
    pub history: History,
    /// How long the trial start took, the process's own start included.
    pub startup_ms: u128,
}

/// Keeps a client's message, tag and alias, and adds the cause.
pub fn annotate(mut annotations: Annotations, cause: &str) -> Result<Annotations> {
    let others = annotations.extract_if(.., |name, _| {
        !matches!(name.as_str(), "workers/message" | "workers/tag" | super::previews::ALIAS)
    });
    others.for_each(|(name, _)| warnings::has_no_effect(&format!("annotations.{name}")));
    ensure(annotations.values().all(|text| text.len() <= MAX_ANNOTATION_BYTES), || {
        ApiError::invalid(format!("a message or tag may have {MAX_ANNOTATION_BYTES} bytes at most"))
    })?;
    annotations.insert("workers/triggered_by".into(), cause.into());
    Ok(annotations)
}

pub async fn release(call: &Call, recipe: Recipe, turn: OwnedSemaphorePermit) -> Result<Released> {
    let recipe = &recipe;
    super::previews::check_alias(&recipe.annotations, call.param("function"))?;
    // The trial start is slow, so it runs on a draft of its own, outside the tenant's turn.
    let Built { version: trial, basis: tried_basis, .. } =
        build(call, recipe, &mut call.draft(call.tenant.id)).await?;
    let started = call.env.now();
    let tried = &Mutex::new((tried_basis, start(call, trial).await?));
    let startup_ms = (call.env.now() - started).as_millis();
    let saved = call.save(call.tenant.id, |mut draft| async move {
        let Built { mut function, mut history, version, basis } = build(call, recipe, &mut draft).await?;
        // Another change came between, so this is not the version that was tried.
        // The new trial is kept, or one that lost a race for being slow would be as slow the next time.
        let mut tried = tried.lock().await;
        if basis != tried.0 {
            *tried = (basis, start(call, version.clone()).await?);
        }
        let exports = &tried.1;
        check_classes(&version, exports)?;
        let maps = match (&recipe.program, history.versions.first()) {
            // The sweep of 0.5.0 would not delete them.
            _ if call.member.format() < Format::V0_6 => None,
            (Some(program), _) => program.source_maps.clone(),
            (None, Some(latest)) => call.source_maps_of(latest.id).await?,
            (None, None) => None,
        };
        history.versions.insert(0, summary(&version, &history, recipe, exports));
        if recipe.deploy {
            function.code_update = recipe.program.as_ref().and_then(|program| program.code_update);
            if let Some(program) = &recipe.program {
                program.observability.apply(&mut function);
            }
            let (id, created_ms, annotations) =
                (call.env.random_bytes(), draft.now_ms, recipe.annotations.clone());
            history
                .deployments
                .insert(0, Deployment { id, created_ms, versions: vec![(version.id, 100.0)], annotations });
        }
        call.put_history(&mut draft, function, history.clone()).await?;
        call.runtimes.versions().put(&version).await.map_err(ApiError::unavailable)?;
        if let Some(maps) = maps {
            let key = crate::source_maps::key(version.id);
            call.store(|| call.bucket.put(&key, maps.clone())).await?;
        }
        Ok((draft, (version, history)))
    });
    let saved = saved.await?;
    drop(turn);
    let (version, history) = call.spread(saved).await?;
    metrics::counter!("leasehold_versions_uploaded_total").increment(1);
    let (tenant, function) = (&call.tenant.name, &version.function_name);
    tracing::info!(tenant, function, version = %version.id, deployed = recipe.deploy, "new version");
    Ok(Released { version, history, startup_ms })
}

struct Built {
    function: Function,
    history: History,
    version: Version,
    /// The version that it takes secrets, and perhaps code, from.
    basis: Option<VersionId>,
}

async fn build(call: &Call, recipe: &Recipe, draft: &mut Draft) -> Result<Built> {
    let before = draft.catalog.clone();
    let function = match draft.catalog.function_named(draft.tenant, call.param("function")) {
        None if recipe.program.is_some() && recipe.deploy => new_function(call, draft)?,
        _ => draft.function(call.param("function"))?,
    };
    let mut history = History::clone(&*call.history(&function).await?);
    let latest = predecessor(call, recipe, &history).await?;
    let mut version = match (&recipe.program, &latest) {
        (Some(program), _) => {
            with_program(call, program, recipe.deploy, draft, &function, &mut history).await?
        }
        (None, Some(latest))
            if !recipe.deploy || function.deployment.first() == Some(&(latest.id, 100.0)) =>
        {
            Version::clone(latest)
        }
        (None, _) => {
            let why = "the latest version of this Worker isn't deployed, and this change would deploy it";
            return Err(ApiError::refused(10215, why));
        }
    };
    version.id = VersionId::random(&call.env);
    version.created_ms = draft.now_ms;
    version.tag = recipe.annotations.get("workers/tag").cloned().unwrap_or_default();
    version.assets = assets(&recipe.files, draft, &history)?.map(|manifest| version::Assets { manifest });
    version.bindings = bindings::resolve(call, draft, recipe, &version, latest.as_deref())?;
    check_reach(&before, &draft.catalog, &version, latest.as_deref())?;
    version.bucket_names = bindings::bucket_names(call.offers, &draft.catalog, &version, latest.as_deref());
    Ok(Built { function, history, version, basis: latest.map(|latest| latest.id) })
}

fn new_function(call: &Call, draft: &Draft) -> Result<Function> {
    let limit = call.tenant.limits.functions;
    ensure(draft.catalog.functions_of(draft.tenant).count() < limit as usize, || {
        ApiError::refused(10037, format!("this account has reached its limit of {limit} Workers"))
    })?;
    let function = Function::new(FunctionId::random(&call.env), draft.tenant, call.param("function"));
    let namespace = dispatch::namespace_of(&function.name);
    // It may have been deleted during the upload.
    namespace.map(|name| call.dispatch_namespace(&draft.catalog, draft.tenant, name)).transpose()?;
    // It stays private until Wrangler says otherwise, which is after the upload. Another client
    // may never say, and under `localhost` is spared that.
    let subdomain = call.base_domain == "localhost" && !call.is_wrangler && namespace.is_none();
    Ok(Function { created_ms: draft.now_ms, subdomain, ..function })
}

/// Migrates the function's classes, and begins a version with the new code.
async fn with_program(
    call: &Call,
    program: &Program,
    deploy: bool,
    draft: &mut Draft,
    function: &Function,
    history: &mut History,
) -> Result<Version> {
    let limit = call.tenant.limits.cpu_ms;
    ensure(program.cpu_ms.is_none_or(|ms| (1..=limit).contains(&ms)), || {
        ApiError::invalid(format!("limits.cpu_ms must be between 1 and {limit} for this account"))
    })?;
    let mut classes = classes::Editor::new(&call.env, draft, function);
    if let Some(migrations) = &program.migrations {
        classes.migrate(migrations, history)?;
    }
    classes.reconcile(&program.exports)?;
    let outcome = classes.finish();
    ensure(deploy || (draft.edits() == 0 && program.migrations.is_none()), || {
        ApiError::refused(
            10211,
            "a version that changes Durable Object classes must go out with `wrangler deploy`",
        )
    })?;
    if !outcome.deleted.is_empty() {
        let deleted: HashMap<_, _> = outcome.deleted.iter().map(|class| (class.id, &class.name)).collect();
        for (user, history) in call.histories_of(&draft.catalog, draft.tenant).await? {
            let mut bound = history.deployed().flat_map(|version| &version.namespaces);
            if let Some(class) = bound.find_map(|id| deleted.get(id)).filter(|_| user.id != function.id) {
                let why =
                    format!("the class {class:?} can't be deleted while the Worker {:?} binds it", user.name);
                return Err(ApiError::refused(10061, why));
            }
        }
    }
    for (class, heir) in &outcome.given_away {
        let hosted = match heir.primary_version() {
            Some(version) => {
                call.version(version).await?.classes.values().any(|hosted| hosted.namespace == class.id)
            }
            None => false,
        };
        ensure(hosted, || {
            let (heir, class) = (&heir.name, &class.name);
            ApiError::invalid(format!(
                "deploy {heir:?} with {class:?} in the state \"expecting-transfer\" first"
            ))
        })?;
    }
    Ok(Version {
        id: VersionId([0; 16]),
        tenant: function.tenant,
        function: function.id,
        function_name: function.name.clone(),
        created_ms: 0,
        tag: String::new(),
        code: program.code.clone(),
        compatibility_date: program.compatibility_date.clone(),
        compatibility_flags: program.compatibility_flags.clone(),
        bindings: BTreeMap::new(),
        classes: outcome.hosted,
        assets: None,
        cpu_ms: program.cpu_ms,
        bucket_names: BTreeMap::new(),
        cache: program.cache.clone(),
    })
}

fn assets(files: &Files, draft: &Draft, history: &History) -> Result<Option<String>> {
    let (upload, manifest) = match files {
        Files::None => return Ok(None),
        Files::Kept => return Ok(history.versions.first().and_then(|latest| latest.assets.clone())),
        Files::New { upload, manifest } => (upload, manifest),
    };
    // Otherwise a sweep may be deleting files that it counts on.
    let unfenced =
        draft.catalog.tenant(draft.tenant).is_some_and(|tenant| upload.started_ms >= tenant.uploads_from_ms);
    let base_kept = upload.base.is_none() || history.versions.iter().any(|kept| kept.assets == upload.base);
    ensure(unfenced && base_kept, || ApiError::invalid("the asset upload is out of date; deploy again"))?;
    Ok(Some(manifest.clone()))
}

async fn start(call: &Call, version: Version) -> Result<Exports> {
    if matches!(version.code, Code::None) {
        return Ok(Exports::default());
    }
    let version = Arc::new(version);
    let mut refusal = match call.runtimes.check(&call.tenant, version.clone()).await {
        Ok(exports) => return Ok(exports),
        Err(RunError::Script(text)) => ApiError::invalid(text),
        Err(other) => ApiError::unavailable(other),
    };
    let masked = move || {
        refusal.message = mask(&refusal.message, version.secrets().map(|(_, text)| text));
        refusal
    };
    Err(call.env.offload(masked).await)
}

fn check_classes(version: &Version, exports: &Exports) -> Result<()> {
    match version.classes.keys().find(|class| !exports.named.get(*class).is_some_and(|export| export.class)) {
        Some(class) => Err(ApiError::refused(
            10064,
            format!(
                "the script does not export the Durable Object class {class:?}; \
                 export it, or rename or delete it in a migration"
            ),
        )),
        None => Ok(()),
    }
}

fn summary(version: &Version, history: &History, recipe: &Recipe, exports: &Exports) -> Uploaded {
    let number = history.versions.first().map_or(1, |latest| latest.number + 1);
    // A router that is exported has dozens of methods, and the warning needs these.
    let mut handlers = exports.handlers.clone();
    handlers.sort_by_key(|name| !UNCALLED_HANDLERS.contains(&name.as_str()));
    handlers.truncate(16);
    Uploaded::new(version, number, recipe.annotations.clone(), handlers)
}
