//! The pinned workerd and Wrangler, installed through npm on first use.
//!
//! A package is installed into a scratch folder under a lock, then renamed into place. So any
//! number of processes may start at once, and an install that was cut short is never mistaken for
//! a whole one.

use std::{
    env, fs,
    io::{self, Write},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    process::{Command, Stdio},
    sync::mpsc::{RecvTimeoutError, channel},
    thread,
    time::{Duration, Instant},
};

pub const WORKERD_VERSION: &str = "1.20270101.1";
pub const WRANGLER_VERSION: &str = "4.86.0";

const WORKERD_PACKAGE: &str = if cfg!(target_arch = "aarch64") {
    "@cloudflare/workerd-linux-arm64"
} else {
    "@cloudflare/workerd-linux-64"
};

#[derive(Debug, thiserror::Error)]
pub enum InstallError {
    #[error(
        "npm is needed to install {package}, and could not be run ({cause}). Install Node.js 20 or later"
    )]
    NoNpm { package: String, cause: io::Error },
    #[error("npm could not install {package}:\n{output}")]
    Npm { package: String, output: String },
    #[error("could not write to the cache folder {} ({cause}). Set LEASEHOLD_CACHE to another", folder.display())]
    Cache { folder: PathBuf, cause: io::Error },
}

#[derive(Clone, Debug)]
pub struct Tools {
    cache: PathBuf,
}

impl Tools {
    pub fn new(cache: impl Into<PathBuf>) -> Self {
        Self { cache: cache.into() }
    }

    /// `$LEASEHOLD_CACHE`, or else `leasehold` in the user's cache folder.
    pub fn default_cache() -> PathBuf {
        let variable = |name| env::var_os(name).filter(|value| !value.is_empty()).map(PathBuf::from);
        variable("LEASEHOLD_CACHE").unwrap_or_else(|| {
            let home = || env::home_dir().unwrap_or_default().join(".cache");
            variable("XDG_CACHE_HOME").unwrap_or_else(home).join("leasehold")
        })
    }

    /// The workerd program. One beside this program, as in a release archive, needs no install.
    pub async fn workerd(&self) -> Result<PathBuf, InstallError> {
        match env::current_exe().map(|program| program.with_file_name("workerd")) {
            Ok(beside) if beside.is_file() => Ok(beside),
            _ => self.file(WORKERD_PACKAGE, WORKERD_VERSION, "bin/workerd").await,
        }
    }

    /// A copy of [`Self::workerd`] in the cache, laid out so that processes can map it in huge pages.
    pub async fn aligned_workerd(&self) -> Result<PathBuf, InstallError> {
        let (stock, cache) = (self.workerd().await?, self.cache.clone());
        let copy = tokio::task::spawn_blocking(move || aligned_copy(&stock, &cache)).await;
        copy.unwrap_or_else(|error| Err(error.into()))
            .map_err(|cause| InstallError::Cache { folder: self.cache.clone(), cause })
    }

    /// Wrangler's main script, to be run with `node`.
    pub async fn wrangler(&self) -> Result<PathBuf, InstallError> {
        self.wrangler_at(WRANGLER_VERSION).await
    }

    /// Another release of Wrangler than the pinned one.
    pub async fn wrangler_at(&self, version: &str) -> Result<PathBuf, InstallError> {
        self.file("wrangler", version, "bin/wrangler.js").await
    }

    async fn file(&self, name: &str, version: &str, path: &str) -> Result<PathBuf, InstallError> {
        let unwritable = |cause| InstallError::Cache { folder: self.cache.clone(), cause };
        let short_name = name.rsplit('/').next().unwrap_or(name);
        let cache = std::path::absolute(&self.cache).map_err(unwritable)?;
        let folder = cache.join(format!("{short_name}-{version}"));
        let file = folder.join("node_modules").join(name).join(path);
        if !file.is_file() {
            let (package, file) = (format!("{name}@{version}"), file.clone());
            let install = tokio::task::spawn_blocking(move || install(&package, &folder, &file));
            install.await.map_err(|error| unwritable(error.into()))??;
        }
        Ok(file)
    }
}

/// The variables that keep Wrangler from sending telemetry and looking for updates. No setting
/// stops the look that follows a crash, so it finds a fresh answer in `scratch`, its new `TMPDIR`.
pub fn quiet_wrangler(scratch: &Path) -> std::io::Result<[(&'static str, &std::ffi::OsStr); 4]> {
    let answer = format!(r#"{{"latest": "0.0.0", "lastUpdate": {}}}"#, i64::MAX);
    fs::create_dir_all(scratch.join("update-check"))?;
    fs::write(scratch.join("update-check/wrangler-latest.json"), answer)?;
    Ok([
        ("WRANGLER_SEND_METRICS", "false".as_ref()),
        ("WRANGLER_SEND_ERROR_REPORTS", "false".as_ref()),
        ("WRANGLER_HIDE_BANNER", "true".as_ref()),
        ("TMPDIR", scratch.as_os_str()),
    ])
}

fn install(package: &str, folder: &Path, file: &Path) -> Result<(), InstallError> {
    let cache = folder.parent().unwrap_or(folder);
    let unwritable = |cause| InstallError::Cache { folder: cache.to_owned(), cause };
    fs::create_dir_all(cache).map_err(unwritable)?;
    let lock = fs::File::create(folder.with_added_extension("lock")).map_err(unwritable)?;
    lock.lock().map_err(unwritable)?;
    if file.is_file() {
        return Ok(());
    }

    // A name of its own, since the npm of an installer that was killed may still be writing.
    let scratch = tempfile::tempdir_in(cache).map_err(unwritable)?;
    _ = writeln!(io::stderr(), "Installing {package} into {} (first use only)", cache.display());
    let mut npm = Command::new("npm");
    npm.args(["install", "--no-audit", "--no-fund", "--no-update-notifier", "--ignore-scripts", "--prefix"]);
    npm.arg(scratch.path()).arg(package).current_dir(scratch.path()).stdin(Stdio::null());
    let output = with_progress(package, || npm.output())
        .map_err(|cause| InstallError::NoNpm { package: package.to_owned(), cause })?;
    if !output.status.success() {
        let output = String::from_utf8_lossy(&output.stderr).trim().to_owned();
        return Err(InstallError::Npm { package: package.to_owned(), output });
    }

    if folder.exists() {
        fs::remove_dir_all(folder).map_err(unwritable)?;
    }
    fs::rename(scratch.keep(), folder).map_err(unwritable)?;
    // Whatever the umask: a sandbox may run it as another user.
    fs::set_permissions(file, fs::Permissions::from_mode(0o755)).map_err(unwritable)?;
    crate::program::unload(file).map_err(unwritable)?;
    _ = writeln!(io::stderr(), "Installed {package}");
    Ok(())
}

fn aligned_copy(stock: &Path, cache: &Path) -> io::Result<PathBuf> {
    let folder = cache.join(format!("workerd-{WORKERD_VERSION}-widened-{}", fs::metadata(stock)?.len()));
    fs::create_dir_all(&folder)?;
    let (copy, lock) = (folder.join("workerd"), fs::File::create(folder.join("lock"))?);
    lock.lock()?;
    if !copy.is_file() {
        let aligned = crate::program::align(&fs::read(stock)?).and_then(crate::program::widen_code);
        let aligned = aligned.ok_or(io::Error::other("workerd is no ELF program"))?;
        let partial = copy.with_extension("partial");
        fs::write(&partial, aligned)?;
        fs::set_permissions(&partial, fs::Permissions::from_mode(0o755))?;
        crate::program::unload(&partial)?;
        fs::rename(partial, &copy)?;
    }
    Ok(copy)
}

fn with_progress<T>(package: &str, work: impl FnOnce() -> T) -> T {
    let (working, done) = channel::<()>();
    let start = Instant::now();
    thread::scope(|scope| {
        scope.spawn(move || {
            while done.recv_timeout(Duration::from_secs(5)) == Err(RecvTimeoutError::Timeout) {
                _ = writeln!(io::stderr(), "  still installing {package} ({} s)", start.elapsed().as_secs());
            }
        });
        let result = work();
        drop(working);
        result
    })
}
