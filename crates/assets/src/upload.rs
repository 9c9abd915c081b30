//! Takes a site's files in. An upload keeps all its state in the bucket, so each of its requests
//! may reach a different node, and it asks only for files that the last version lacks.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::Arc,
};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use leasehold_model::{TenantId, record::Record};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    AssetError, Assets,
    content::damage_mark,
    manifest::{Config, File, MAX_PATH_BYTES, Manifest, WorkerFirst},
    rules::{Headers, Redirects},
    skipped::Skipped,
};

const MAX_FILES: usize = 100_000;
const MAX_FILE_BYTES: u64 = 25 << 20;
const MAX_WORKER_FIRST_RULES: usize = 100;
const MAX_RULE_FILE_BYTES: usize = 4 << 20;
/// A pack stays as long as any of its files is in use, so packs are kept small.
const PACK_BYTES: u64 = 4 << 20;
const PACK_FILES: usize = 500;

/// A file as the uploader announces it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Declared {
    pub hash: String,
    pub size: u64,
}

/// A file as it arrives.
pub struct Part {
    pub hash: String,
    pub content_type: Option<String>,
    pub content: Bytes,
}

/// An upload in progress. The caller hands it to the uploader in a form that can't be forged.
#[derive(Clone, Serialize, Deserialize)]
pub struct Upload {
    pub tenant: TenantId,
    pub function: String,
    pub started_ms: u64,
    /// The manifest whose files it reuses, which must still be in use when it is deployed.
    pub base: Option<String>,
    nonce: u64,
    missing: usize,
}

/// Something that an upload left in the bucket.
pub struct Stored {
    pub key: String,
    pub function: String,
    pub started_ms: u64,
}

impl Stored {
    /// The key that a manifest must need for this to stay. A mark of damage stays with its pack.
    pub fn kept_for(&self) -> &str {
        self.key.strip_suffix(&damage_mark("")).unwrap_or(&self.key)
    }
}

#[derive(Serialize, Deserialize)]
struct Plan {
    paths: BTreeMap<String, Declared>,
    reused: Vec<File>,
}

impl Record for Plan {
    const MAGIC: [u8; 4] = *b"LHap";
}

#[derive(Serialize, Deserialize)]
struct Receipt(Vec<File>);

impl Record for Receipt {
    const MAGIC: [u8; 4] = *b"LHar";
}

impl Upload {
    fn key(&self, name: &str) -> String {
        format!("{}{}-{:016x}/{name}", folder(self.tenant, &self.function), self.started_ms, self.nonce)
    }
}

/// Where all of a function's uploads lie.
pub fn folder(tenant: TenantId, function: &str) -> String {
    format!("assets/{tenant}/{function}/")
}

fn ensure(holds: bool, otherwise: impl FnOnce() -> String) -> Result<(), AssetError> {
    if holds { Ok(()) } else { Err(AssetError::Invalid(otherwise())) }
}

fn check(path: &str, Declared { hash, size }: &Declared) -> Result<(), AssetError> {
    ensure(path.starts_with('/') && path.len() <= MAX_PATH_BYTES, || {
        format!("the asset path {path:?} must start with a slash and have {MAX_PATH_BYTES} bytes at most")
    })?;
    ensure((1..=64).contains(&hash.len()) && hash.bytes().all(|byte| byte.is_ascii_hexdigit()), || {
        format!("the hash of the asset {path:?} must be hexadecimal")
    })?;
    ensure(*size <= MAX_FILE_BYTES, || format!("the asset {path:?} is over {} MiB", MAX_FILE_BYTES >> 20))
}

/// Gives a warning for each file that has lines which don't apply.
fn check_rules(config: &Config) -> Result<Vec<String>, AssetError> {
    if let WorkerFirst::Paths(rules) = &config.run_worker_first {
        ensure(
            rules.len() <= MAX_WORKER_FIRST_RULES && rules.iter().all(|it| it.len() <= MAX_PATH_BYTES),
            || {
                format!(
                    "run_worker_first may have {MAX_WORKER_FIRST_RULES} rules of {MAX_PATH_BYTES} bytes at most"
                )
            },
        )?;
    }
    let headers = check_file("_headers", &config.headers, Headers::parse)?;
    let redirects = check_file("_redirects", &config.redirects, |text, skipped| {
        Redirects::parse(text, config.html_handling, skipped)
    })?;
    Ok(headers.into_iter().chain(redirects).collect())
}

fn check_file<T>(
    name: &str,
    text: &Option<String>,
    parse: impl Fn(&str, &mut Skipped) -> T,
) -> Result<Option<String>, AssetError> {
    let (text, mut skipped) = (text.as_deref().unwrap_or_default(), Skipped::default());
    ensure(text.len() <= MAX_RULE_FILE_BYTES, || {
        format!("{name} is over {} MiB", MAX_RULE_FILE_BYTES >> 20)
    })?;
    ensure(!text.contains('\0'), || format!("{name} has a NUL character, as UTF-16 does. Save it as UTF-8"))?;
    parse(text, &mut skipped);
    skipped.verdict(name).map_err(AssetError::Invalid)
}

/// Groups hashes into what one request should carry.
fn batches(missing: BTreeMap<&str, u64>) -> Vec<Vec<String>> {
    let mut batches: Vec<Vec<String>> = Vec::new();
    let mut bytes = 0;
    for (hash, size) in missing {
        bytes += size;
        match batches.last_mut() {
            Some(batch) if bytes <= PACK_BYTES && batch.len() < PACK_FILES => batch.push(hash.into()),
            _ => {
                batches.push(vec![hash.into()]);
                bytes = size;
            }
        }
    }
    batches
}

impl Assets {
    /// Returns the upload, and the hashes to send in each request. `function` is a valid name.
    pub async fn begin(
        &self,
        tenant: TenantId,
        function: &str,
        started_ms: u64,
        base: Option<String>,
        paths: BTreeMap<String, Declared>,
    ) -> Result<(Upload, Vec<Vec<String>>), AssetError> {
        ensure(paths.len() <= MAX_FILES, || format!("a function may have {MAX_FILES} assets at most"))?;
        paths.iter().try_for_each(|(path, file)| check(path, file))?;
        let mut missing: BTreeMap<_, _> =
            paths.values().map(|file| (file.hash.as_str(), file.size)).collect();
        let mut reused = Vec::new();
        if let Some(base) = &base {
            let reusable = self.reusable(tenant, function, base).await?;
            reused.extend(reusable.into_iter().filter(|file| missing.remove(&*file.hash).is_some()));
        }
        let upload = Upload {
            tenant,
            function: function.to_owned(),
            started_ms,
            base: base.filter(|_| !reused.is_empty()),
            nonce: self.env.random(),
            missing: missing.len(),
        };
        let batches = batches(missing);
        self.write(&upload.key("plan"), self.env.offload(|| Plan { paths, reused }.encode()).await).await?;
        Ok((upload, batches))
    }

    /// A manifest's files, less those that may be lost or damaged. They are sent again, so a deploy mends them.
    async fn reusable(
        &self,
        tenant: TenantId,
        function: &str,
        manifest: &str,
    ) -> Result<Vec<File>, AssetError> {
        let site = match self.site(tenant, manifest).await {
            Err(AssetError::Damaged { .. }) => return Ok(Vec::new()),
            site => site?,
        };
        let folder = format!("assets/{tenant}/{function}/");
        let listed = self.ask(&folder, || self.bucket.list(&folder)).await?;
        let sizes: HashMap<_, _> = listed.into_iter().map(|listed| (listed.key, listed.size)).collect();
        let is_sound = move |file: &&File| {
            sizes.get(&*file.pack).is_some_and(|size| *size >= file.offset.saturating_add(file.length))
                && !sizes.contains_key(&damage_mark(&file.pack))
        };
        let listed =
            self.env.offload(move || site.manifest.files.values().filter(is_sound).cloned().collect());
        Ok(self.without_damage(tenant, listed.await).await)
    }

    /// Stores some files, and says whether all have now arrived.
    pub async fn receive(&self, upload: &Upload, parts: Vec<Part>) -> Result<bool, AssetError> {
        let name = format!("{:016x}", self.env.random());
        let pack: Arc<str> = upload.key(&format!("{name}.pack")).into();
        let mut bytes = Vec::new();
        let mut files = Vec::new();
        for Part { hash, content_type, content } in parts {
            let (offset, length, checksum) = (bytes.len() as u64, content.len() as u64, xxh3_64(&content));
            files.push(File { hash, content_type, pack: pack.clone(), offset, length, checksum });
            bytes.extend_from_slice(&content);
        }
        self.write(&pack, bytes.into()).await?;
        self.write(&upload.key(&format!("{name}.{}.receipt", files.len())), Receipt(files).encode()).await?;

        // The counts in the names spare all but the last requests from reading the receipts.
        let receipts = self.receipts(upload).await?;
        let counted: usize =
            receipts.iter().filter_map(|key| key.rsplit('.').nth(1)?.parse::<usize>().ok()).sum();
        Ok(counted >= upload.missing && self.received(receipts).await?.len() >= upload.missing)
    }

    /// Writes the manifest, and returns its key, with warnings about the rules.
    pub async fn finish(&self, upload: &Upload, config: Config) -> Result<(String, Vec<String>), AssetError> {
        let (warnings, config) =
            self.env.offload(|| check_rules(&config).map(|warnings| (warnings, config))).await?;
        let Plan { paths, reused } = self.read(&upload.key("plan")).await?;
        let mut by_hash = self.received(self.receipts(upload).await?).await?;
        by_hash.extend(reused.into_iter().map(|file| (file.hash.clone(), file)));
        let mut files = BTreeMap::new();
        for (path, Declared { hash, size }) in paths {
            let file = by_hash.get(&hash).filter(|file| file.length == size).ok_or_else(|| {
                AssetError::Invalid(format!(
                    "the asset {path:?} was not uploaded with the size that was declared"
                ))
            })?;
            files.insert(path, file.clone());
        }
        let key = upload.key(&format!("{:016x}.manifest", self.env.random()));
        self.write(&key, self.env.offload(|| Manifest { config, files }.encode()).await).await?;
        Ok((key, warnings))
    }

    /// Everything that a tenant's uploads have stored, in use or not.
    pub async fn stored(&self, tenant: TenantId) -> Result<Vec<Stored>, AssetError> {
        let parse = |key: String| {
            let mut parts = key.split('/').skip(2);
            let function = parts.next()?.to_owned();
            let started_ms = parts.next()?.split('-').next()?.parse().ok()?;
            Some(Stored { key, function, started_ms })
        };
        Ok(self.list(&crate::folder_of_tenant(tenant)).await?.filter_map(parse).collect())
    }

    /// The keys that must stay for a manifest to be served, its own included.
    pub async fn needed_by(&self, manifest: &str) -> Result<BTreeSet<Arc<str>>, AssetError> {
        let Manifest { files, .. } = self.read(manifest).await?;
        Ok(files.into_values().map(|file| file.pack).chain([manifest.into()]).collect())
    }

    async fn list(&self, prefix: &str) -> Result<impl Iterator<Item = String> + use<>, AssetError> {
        Ok(self.ask(prefix, || self.bucket.list(prefix)).await?.into_iter().map(|listed| listed.key))
    }

    async fn receipts(&self, upload: &Upload) -> Result<Vec<String>, AssetError> {
        Ok(self.list(&upload.key("")).await?.filter(|key| key.ends_with(".receipt")).collect())
    }

    async fn received(&self, receipts: Vec<String>) -> Result<BTreeMap<String, File>, AssetError> {
        let reads = stream::iter(receipts).map(|key| async move { self.read::<Receipt>(&key).await });
        let receipts: Vec<_> = reads.buffered(16).try_collect().await?;
        Ok(receipts
            .into_iter()
            .flat_map(|Receipt(files)| files)
            .map(|file| (file.hash.clone(), file))
            .collect())
    }
}
