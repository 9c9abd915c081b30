//! Where the programs are that tests run. Missing ones are installed once, into the user's cache.

use std::env;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus};

const FOLDER: &str = "leasehold-tests";

/// A path in this repository.
pub fn repository(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2).expect("a crate in testing/").join(path)
}

/// `LEASEHOLD_BIN`, or else the `leasehold` that Cargo built along with the running test.
pub fn leasehold() -> PathBuf {
    env::var_os("LEASEHOLD_BIN").map(PathBuf::from).unwrap_or_else(|| {
        let test = env::current_exe().expect("the test's own path");
        test.ancestors().nth(2).expect("a test in target/PROFILE/deps").join("leasehold")
    })
}

pub fn minio() -> PathBuf {
    on_path("minio").unwrap_or_else(|| conda_forge("minio-server", "minio"))
}

/// `initdb` and `psql` are beside it. Root's tests run it as another user, who can't read root's home.
pub fn postgres() -> PathBuf {
    let cache = if rustix::process::geteuid().is_root() { "/var/cache".into() } else { own_cache() };
    conda_forge_in(&cache, "postgresql=18", "postgres")
}

pub fn mysqld() -> PathBuf {
    conda_forge("mysql-server=9", "mysqld")
}

/// conda-forge has no such server. If it was unpacked, its libraries are in a folder under `../lib`.
pub fn mariadbd() -> PathBuf {
    let packages = ["mariadb-server-core", "libaio1", "libnuma1", "liburing2"];
    on_path("mariadbd").unwrap_or_else(|| debian(&packages, "usr/sbin/mariadbd"))
}

/// Prometheus's tester of alert rules, which conda-forge's build leaves out.
pub fn promtool() -> PathBuf {
    on_path("promtool").unwrap_or_else(|| debian(&["prometheus"], "usr/bin/promtool"))
}

/// An ACME authority for tests. `pebble-challtestsrv` is beside it.
pub fn pebble() -> PathBuf {
    debian(&["pebble"], "usr/bin/pebble")
}

/// Node 24, which the newest Wrangler needs. `npm` and `npx` are beside it.
pub fn node24() -> PathBuf {
    conda_forge("nodejs=24", "node")
}

/// Cap'n Proto's compiler.
pub fn capnp() -> PathBuf {
    conda_forge("capnproto", "capnp")
}

/// LLVM's merger of profiles. Their format changes with LLVM's version, so it is the one of rustc's.
pub fn llvm_profdata() -> PathBuf {
    let about = Command::new("rustc").arg("-vV").output().expect("running rustc").stdout;
    let about = String::from_utf8_lossy(&about);
    let major = about.lines().find_map(|line| line.strip_prefix("LLVM version: ")?.split('.').next());
    conda_forge(&format!("llvm-tools={}", major.expect("rustc names its LLVM")), "llvm-profdata")
}

/// `CHROMIUM`, or else the browser on PATH.
pub fn chromium() -> Option<PathBuf> {
    let on_path = || ["chromium", "chromium-browser", "google-chrome"].into_iter().find_map(on_path);
    env::var_os("CHROMIUM").map(PathBuf::from).or_else(on_path)
}

pub fn on_path(program: &str) -> Option<PathBuf> {
    env::split_paths(&env::var_os("PATH")?).map(|folder| folder.join(program)).find(|path| path.is_file())
}

/// Unpacks Debian's packages, with no need for root.
fn debian(packages: &[&str], program: &str) -> PathBuf {
    let unpack = |prefix: &Path| {
        fs::create_dir_all(prefix).expect("creating the package's folder");
        let mut shell = Command::new("sh");
        const UNPACK: &str =
            r#"apt-get download -qq "$@" && for it in ./*.deb; do dpkg --extract "$it" .; done"#;
        shell.args(["-ec", UNPACK, "sh"]).args(packages);
        shell.current_dir(prefix).status()
    };
    install_once(&own_cache(), packages[0], unpack).join(program)
}

fn conda_forge(package: &str, program: &str) -> PathBuf {
    conda_forge_in(&own_cache(), package, program)
}

fn conda_forge_in(cache: &Path, package: &str, program: &str) -> PathBuf {
    let create = |prefix: &Path| {
        let installer = ["micromamba", "mamba", "conda"].into_iter().find_map(on_path).unwrap_or_else(|| {
            panic!("the tests need {program}: install micromamba, which gets {package} from conda-forge")
        });
        let mut install = Command::new(installer);
        install.args(["create", "--yes", "--quiet", "--override-channels", "--channel", "conda-forge"]);
        install.arg("--prefix").arg(prefix).arg(package).status()
    };
    install_once(cache, package, create).join("bin").join(program)
}

/// What the tests of all checkouts share.
pub fn cache() -> PathBuf {
    own_cache().join(FOLDER)
}

pub(crate) fn own_cache() -> PathBuf {
    let home = || env::home_dir().expect("a home folder").join(".cache");
    env::var_os("XDG_CACHE_HOME").map_or_else(home, PathBuf::from)
}

/// Returns the package's folder in the cache.
pub(crate) fn install_once(
    cache: &Path,
    package: &str,
    install: impl FnOnce(&Path) -> io::Result<ExitStatus>,
) -> PathBuf {
    let cache = cache.join(FOLDER);
    fs::create_dir_all(&cache).expect("creating the cache folder");
    let prefix = cache.join(package.replace('=', "-"));
    let lock = File::create(prefix.with_extension("lock")).expect("creating a lock file");
    lock.lock().expect("waiting for another install");
    let complete = prefix.join("complete");
    if !complete.exists() {
        let _ = fs::remove_dir_all(&prefix);
        eprintln!("Installing {package} into {}", prefix.display());
        assert!(install(&prefix).is_ok_and(|status| status.success()), "could not install {package}");
        fs::write(complete, "").expect("marking the install complete");
    }
    prefix
}
