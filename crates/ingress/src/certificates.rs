//! TLS certificates from a folder, chosen by SNI and reloaded while serving.
//!
//! Each `NAME.crt` is a PEM chain, with its key in `NAME.key`. A pair that stops loading, as it
//! does between the two writes of a renewal, keeps serving as it last was, and is tried again in
//! every round: its cure, such as a `chown`, may leave no mark on the files' times.

use std::{
    collections::{BTreeMap, HashMap},
    error::Error,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, SystemTime},
};

use arc_swap::ArcSwap;
use leasehold_peer::read_pem;
use rustls::{
    ServerConfig,
    pki_types::{CertificateDer, PrivateKeyDer},
    server::{ClientHello, ResolvesServerCert},
    sign::CertifiedKey,
};
use tokio_rustls::TlsAcceptor;

const RELOAD_EVERY: Duration = Duration::from_secs(1);

#[derive(Debug, thiserror::Error)]
#[error("cannot load the certificate {path}: {cause}")]
pub struct CertificateError {
    path: PathBuf,
    cause: Box<dyn Error + Send + Sync>,
}

#[derive(Default)]
struct Pair {
    modified: [Option<SystemTime>; 2],
    /// Why the last load failed, so that each cause is reported once.
    failure: Option<String>,
    loaded: Option<(Vec<String>, Arc<CertifiedKey>)>,
}

struct Folder {
    path: PathBuf,
    pairs: BTreeMap<PathBuf, Pair>,
    resolver: Arc<Resolver>,
}

/// By host name or `*.` pattern. Clients that send no name get the first pair, under "".
#[derive(Debug, Default)]
struct Resolver(ArcSwap<HashMap<String, Arc<CertifiedKey>>>);

impl ResolvesServerCert for Resolver {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let (names, host) = (self.0.load(), hello.server_name().unwrap_or_default());
        names.get(host).or_else(|| names.get(&format!("*.{}", host.split_once('.')?.1))).cloned()
    }
}

/// Loads the folder, in which every pair must be sound to begin with, and keeps following it.
pub fn tls_acceptor(path: &Path) -> Result<TlsAcceptor, CertificateError> {
    let mut folder = Folder { path: path.into(), pairs: BTreeMap::new(), resolver: Arc::default() };
    if let Some(error) = folder.reload().into_iter().next() {
        return Err(error);
    }
    let mut config = ServerConfig::builder_with_provider(leasehold_peer::crypto())
        .with_safe_default_protocol_versions()
        .expect("the provider supports the default versions")
        .with_no_client_auth()
        .with_cert_resolver(folder.resolver.clone());
    config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
    std::thread::spawn(move || {
        while Arc::strong_count(&folder.resolver) > 1 {
            std::thread::sleep(RELOAD_EVERY);
            folder.reload().iter().for_each(|error| tracing::warn!(%error, "keeping the old certificate"));
        }
    });
    Ok(Arc::new(config).into())
}

impl Folder {
    fn reload(&mut self) -> Vec<CertificateError> {
        let chains: Vec<PathBuf> = match self.path.read_dir() {
            Ok(files) => (files.flatten().map(|file| file.path()))
                .filter(|path| path.extension().is_some_and(|extension| extension == "crt"))
                .collect(),
            Err(error) => return vec![CertificateError { path: self.path.clone(), cause: error.into() }],
        };
        let mut errors = Vec::new();
        let mut before = std::mem::take(&mut self.pairs);
        for path in chains {
            let mut pair = before.remove(&path).unwrap_or_default();
            let key = path.with_extension("key");
            let modified = [&path, &key].map(|file| file.metadata().and_then(|file| file.modified()).ok());
            let is_changed = std::mem::replace(&mut pair.modified, modified) != modified;
            let failure = pair.failure.take();
            if is_changed || failure.is_some() {
                match load(&path, &key) {
                    Ok(loaded) => pair.loaded = Some(loaded),
                    Err(cause) => {
                        pair.failure = Some(cause.to_string());
                        if is_changed || pair.failure != failure {
                            errors.push(CertificateError { path: path.clone(), cause });
                        }
                    }
                }
            }
            self.pairs.insert(path, pair);
        }
        let mut by_name = HashMap::new();
        for (names, key) in self.pairs.values().filter_map(|pair| pair.loaded.as_ref()) {
            for name in names.iter().cloned().chain([String::new()]) {
                by_name.entry(name).or_insert_with(|| key.clone());
            }
        }
        self.resolver.0.store(by_name.into());
        errors
    }
}

fn load(chain: &Path, key: &Path) -> Result<(Vec<String>, Arc<CertifiedKey>), Box<dyn Error + Send + Sync>> {
    let chain = read_pem::<CertificateDer>(chain)?;
    let leaf = webpki::EndEntityCert::try_from(chain.first().ok_or("it holds no PEM certificate")?)?;
    let names = leaf.valid_dns_names().map(str::to_ascii_lowercase).collect();
    let keys = read_pem::<PrivateKeyDer>(key).map_err(|error| format!("{}: {error}", key.display()))?;
    let key = keys.into_iter().next().ok_or_else(|| format!("{} holds no PEM key", key.display()))?;
    Ok((names, CertifiedKey::from_der(chain, key, &leasehold_peer::crypto())?.into()))
}

#[cfg(test)]
mod tests {
    use std::fs::{self, File};

    use super::*;

    #[test]
    fn a_pair_that_failed_is_loaded_once_it_can_be_though_its_times_are_the_same() {
        let path = tempfile::tempdir().unwrap();
        let write = |name, text: String| {
            fs::write(path.path().join(name), text).unwrap();
            File::open(path.path().join(name)).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
        };
        let mut folder =
            Folder { path: path.path().into(), pairs: BTreeMap::new(), resolver: Arc::default() };
        let issued = rcgen::generate_simple_self_signed(["shop.example".to_owned()]).unwrap();
        write("shop.crt", issued.cert.pem());
        // Permissions would not stop a test that runs as root.
        write("shop.key", String::new());
        assert_eq!((folder.reload().len(), folder.reload().len()), (1, 0));

        write("shop.key", issued.signing_key.serialize_pem());
        assert!(folder.reload().is_empty());
        assert!(folder.resolver.0.load().contains_key("shop.example"));
    }
}
