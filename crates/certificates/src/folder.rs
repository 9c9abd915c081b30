//! TLS certificates from a folder, chosen by SNI and reloaded while serving.
//!
//! Each `NAME.crt` is a PEM chain, with its key in `NAME.key`; so are `fullchain.pem` and
//! `privkey.pem`. They may lie in subfolders, as certbot keeps them, and whatever is not used is named in the log.
//! A pair that is out of date serves only names that no other has.
//!
//! A change is told by the files' contents, since a renewal may have the times of what it replaces. A pair
//! that stops loading, as it does between the two writes of a renewal, keeps serving as it last was.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    error::Error,
    io,
    net::IpAddr,
    path::{Path, PathBuf},
    sync::Arc,
};

use arc_swap::ArcSwap;
use leasehold_peer::read_pem;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    certificate::{Certificate, now_s},
    times::LOOK_EVERY,
};

/// Enough for certbot's `live/DOMAIN/`, and for Caddy's `certificates/ISSUER/DOMAIN/`.
const DEEPEST: usize = 3;
const PAIRS: &str = "NAME.crt or fullchain.pem";
/// certbot's parts of `fullchain.pem`.
const BESIDE_A_PAIR: [&str; 2] = ["cert.pem", "chain.pem"];

#[derive(Debug, thiserror::Error)]
#[error("cannot load the certificate {path}: {cause}")]
pub struct CertificateError {
    path: PathBuf,
    cause: Box<dyn Error + Send + Sync>,
}

#[derive(Default)]
struct Pair {
    hashes: [Option<u64>; 2],
    /// Why the last load failed, so that each cause is reported once.
    failure: Option<String>,
    loaded: Option<Arc<Certificate>>,
}

#[derive(Default)]
struct Folder {
    path: PathBuf,
    pairs: BTreeMap<PathBuf, Pair>,
    served: Arc<ArcSwap<Served>>,
    /// What the last round found amiss, so that each thing is said once.
    warnings: BTreeSet<String>,
}

#[derive(Default)]
pub struct Served {
    /// By host name or `*.` pattern.
    by_name: HashMap<String, Arc<Certificate>>,
    /// Those that are in date come first.
    all: Vec<Arc<Certificate>>,
}

impl Served {
    pub fn for_host(&self, host: &str) -> Option<Arc<Certificate>> {
        find(&self.by_name, host)
    }

    /// A client that asks for an address sends no name. If no pair has the address, it gets the first.
    pub fn for_address(&self, address: IpAddr) -> Option<Arc<Certificate>> {
        let has_address = |it: &&Arc<Certificate>| {
            let leaf = webpki::EndEntityCert::try_from(&it.key.cert[0]);
            leaf.is_ok_and(|leaf| leaf.verify_is_valid_for_subject_name(&address.into()).is_ok())
        };
        self.all.iter().find(has_address).or(self.all.first()).cloned()
    }

    pub fn names(&self) -> impl Iterator<Item = &String> {
        self.by_name.keys()
    }
}

fn find(names: &HashMap<String, Arc<Certificate>>, host: &str) -> Option<Arc<Certificate>> {
    names.get(host).or_else(|| names.get(&format!("*.{}", host.split_once('.')?.1))).cloned()
}

pub fn follow(path: &Path) -> Result<Arc<ArcSwap<Served>>, CertificateError> {
    let mut folder = Folder { path: path.into(), ..Folder::default() };
    if let Some(error) = folder.reload().into_iter().next() {
        return Err(error);
    }
    let served = folder.served.clone();
    std::thread::spawn(move || {
        while Arc::strong_count(&folder.served) > 1 {
            std::thread::sleep(LOOK_EVERY);
            folder.reload().iter().for_each(|error| tracing::warn!(%error, "keeping the old certificate"));
        }
    });
    Ok(served)
}

impl Folder {
    fn reload(&mut self) -> Vec<CertificateError> {
        let (mut files, mut unread) = (BTreeSet::new(), Vec::new());
        if let Err(error) = list(&self.path, DEEPEST, &mut files, &mut unread) {
            return vec![CertificateError { path: self.path.clone(), cause: error.into() }];
        }
        let mut errors = Vec::new();
        let mut before = std::mem::take(&mut self.pairs);
        self.pairs.extend(
            before.extract_if(.., |path, _| unread.iter().any(|(folder, _)| path.starts_with(folder))),
        );
        for (path, key) in files.iter().filter_map(|chain| Some((chain.clone(), key_of(chain)?))) {
            // One in a subfolder may be an authority's, or the like, and must not keep a node from starting.
            let is_required = path.parent() == Some(&self.path);
            let mut pair = before.remove(&path).unwrap_or_default();
            let hashes = [&path, &key].map(|file| std::fs::read(file).ok().map(|bytes| xxh3_64(&bytes)));
            let is_changed = std::mem::replace(&mut pair.hashes, hashes) != hashes;
            let failure = pair.failure.take();
            if is_changed || failure.is_some() {
                match load(&path, &key) {
                    Ok(loaded) => pair.loaded = Some(loaded),
                    Err(cause) => {
                        pair.failure = Some(cause.to_string());
                        if is_required && (is_changed || pair.failure != failure) {
                            errors.push(CertificateError { path: path.clone(), cause });
                        }
                    }
                }
            }
            self.pairs.insert(path, pair);
        }
        self.publish(&files, &unread);
        errors
    }

    fn publish(&mut self, files: &BTreeSet<PathBuf>, unread: &[(PathBuf, io::Error)]) {
        let loaded = self.pairs.iter().filter_map(|(path, pair)| Some((path, pair.loaded.as_ref()?)));
        let mut loaded = Vec::from_iter(loaded);
        // A subfolder may be where a pair was put when it was replaced.
        loaded.sort_by_key(|(path, _)| path.components().count());
        let (current, outdated): (Vec<_>, Vec<_>) =
            loaded.into_iter().partition(|(_, it)| it.is_in_date(now_s()));
        let all = current.iter().chain(&outdated).map(|(_, it)| Arc::clone(it)).collect();
        let mut by_name = HashMap::new();
        for (_, certificate) in current {
            for name in &certificate.names {
                by_name.entry(name.clone()).or_insert_with(|| certificate.clone());
            }
        }
        let mut warnings = BTreeSet::new();
        for (path, certificate) in outdated {
            warnings.insert(format!("{} has expired, or is not valid yet", path.display()));
            for name in Vec::from_iter(certificate.names.iter().filter(|name| find(&by_name, name).is_none()))
            {
                by_name.insert(name.clone(), certificate.clone());
            }
        }
        self.served.store(Served { by_name, all }.into());

        let keys: BTreeSet<_> = self.pairs.keys().filter_map(|chain| key_of(chain)).collect();
        let folders: BTreeSet<_> = keys.iter().filter_map(|key| key.parent()).collect();
        for file in files.iter().filter(|file| !keys.contains(*file) && !self.pairs.contains_key(*file)) {
            let folder = file.parent().unwrap_or(file);
            let is_expected =
                BESIDE_A_PAIR.iter().any(|name| file.ends_with(name)) && folders.contains(folder);
            warnings.extend(match file.extension().and_then(|extension| extension.to_str()) {
                _ if is_expected || file.ends_with("README") => None,
                Some("key") => Some(format!("{} has no .crt file beside it", file.display())),
                _ if folder == self.path || folders.contains(folder) => {
                    Some(format!("{} is not used, as it is not {PAIRS}", file.display()))
                }
                _ => Some(format!("{} is not used, as it has no {PAIRS}", folder.display())),
            });
        }
        warnings.extend(
            unread.iter().map(|(folder, error)| format!("{} is not read: {error}", folder.display())),
        );
        for (path, pair) in self.pairs.iter().filter(|(path, _)| path.parent() != Some(&self.path)) {
            warnings
                .extend(pair.failure.iter().map(|cause| format!("cannot load {}: {cause}", path.display())));
        }
        if self.pairs.is_empty() {
            warnings.insert(format!("{} has no {PAIRS}, so it serves no host", self.path.display()));
        }
        warnings.difference(&self.warnings).for_each(|warning| tracing::warn!("{warning}"));
        self.warnings = warnings;
    }
}

/// Follows links. Hidden folders are left out, since Kubernetes keeps a second copy of each file under them.
fn list(
    folder: &Path,
    depth: usize,
    files: &mut BTreeSet<PathBuf>,
    unread: &mut Vec<(PathBuf, io::Error)>,
) -> io::Result<()> {
    for entry in folder.read_dir()? {
        let entry = entry?;
        let path = entry.path();
        if !path.is_dir() {
            files.insert(path);
        } else if entry.file_name().as_encoded_bytes().starts_with(b".") {
            continue;
        } else if depth == 0 {
            unread.push((path, io::Error::other("it lies too deep")));
        } else if let Err(error) = list(&path, depth - 1, files, unread) {
            unread.push((path, error));
        }
    }
    Ok(())
}

/// Where the key is, if the file is a chain.
fn key_of(chain: &Path) -> Option<PathBuf> {
    if chain.ends_with("fullchain.pem") {
        return Some(chain.with_file_name("privkey.pem"));
    }
    (chain.extension()? == "crt").then(|| chain.with_extension("key"))
}

fn load(chain: &Path, key: &Path) -> Result<Arc<Certificate>, Box<dyn Error + Send + Sync>> {
    let chain = read_pem::<CertificateDer>(chain)?;
    let keys = read_pem::<PrivateKeyDer>(key).map_err(|error| format!("{}: {error}", key.display()))?;
    let key = keys.into_iter().next().ok_or_else(|| format!("{} holds no PEM key", key.display()))?;
    Ok(Certificate::new(chain, key)?.into())
}

#[cfg(test)]
mod tests {
    use std::{
        fs::{self, File},
        time::SystemTime,
    };

    use super::*;

    /// A certificate and its key, in PEM.
    fn issue(name: &str, last_year: i32) -> (String, String) {
        let mut parameters = rcgen::CertificateParams::new([name.to_owned()]).unwrap();
        parameters.not_after = rcgen::date_time_ymd(last_year, 1, 1);
        let key = rcgen::KeyPair::generate().unwrap();
        (parameters.self_signed(&key).unwrap().pem(), key.serialize_pem())
    }

    /// The chain that `www.shop.example` gets from a folder, and the warnings.
    fn served(files: &[(&str, &str)]) -> (Vec<CertificateDer<'static>>, String) {
        let path = tempfile::tempdir().unwrap();
        for (file, text) in files.iter().map(|(name, text)| (path.path().join(name), text)) {
            fs::create_dir_all(file.parent().unwrap()).unwrap();
            fs::write(file, text).unwrap();
        }
        let mut folder = Folder { path: path.path().into(), ..Folder::default() };
        assert!(folder.reload().is_empty());
        let chain = find(&folder.served.load().by_name, "www.shop.example").map(|it| it.key.cert.clone());
        (chain.unwrap_or_default(), folder.warnings.into_iter().collect())
    }

    #[test]
    fn chains_are_served_whole_however_they_were_joined_and_named() {
        let ((leaf, key), (issuer, _)) = (issue("www.shop.example", 4000), issue("issuer", 4000));
        let plain = served(&[("shop.crt", &format!("{leaf}{issuer}")), ("shop.key", &key)]);
        assert_eq!((plain.0.len(), plain.1.as_str()), (2, ""));
        for chain in [format!("{}{issuer}", leaf.trim_end()), format!("\u{feff}{leaf}\u{feff}{issuer}")] {
            assert_eq!(served(&[("shop.crt", &chain), ("shop.key", &key)]), plain);
            assert_eq!(served(&[("fullchain.pem", &chain), ("privkey.pem", &key)]), plain);
        }
        let (chain, warnings) = served(&[("shop.pem", &leaf), ("shop.key", &key)]);
        assert!(
            chain.is_empty()
                && warnings.contains("shop.key has no .crt")
                && warnings.contains("serves no host")
        );
    }

    #[test]
    fn a_pair_in_a_subfolder_is_served_and_whatever_is_not_used_is_named() {
        let (leaf, key) = issue("www.shop.example", 4000);
        let certbot = [
            ("live/shop/fullchain.pem", &*leaf),
            ("live/shop/privkey.pem", &key),
            ("live/shop/cert.pem", &leaf),
            ("live/README", ""),
        ];
        let (chain, warnings) = served(&certbot);
        assert_eq!((chain.len(), warnings.as_str()), (1, ""));
        for (other, said) in [
            ("other.pem", "other.pem is not used"),
            ("archive/shop/fullchain1.pem", "archive/shop is not used"),
            ("authority/root.crt", "root.key"),
            ("a/b/c/d/fullchain.pem", "a/b/c/d is not read"),
        ] {
            let (chain, warnings) = served(&[&certbot[..], &[(other, &leaf)]].concat());
            assert!(chain.len() == 1 && warnings.contains(said), "{warnings}");
        }
    }

    #[test]
    fn a_pair_in_a_subfolder_gives_way_to_one_above_it() {
        let ((new, new_key), (old, old_key)) =
            (issue("www.shop.example", 4000), issue("www.shop.example", 4001));
        let own = [("shop.crt", &*new), ("shop.key", &new_key)];
        let replaced = [("old/shop.crt", &*old), ("old/shop.key", &old_key)];
        assert_eq!(served(&[own, replaced].concat()).0, served(&own).0);
    }

    #[test]
    fn an_expired_certificate_gives_way_to_any_that_is_in_date() {
        let (old, old_key) = issue("www.shop.example", 2001);
        assert_eq!(served(&[("a.crt", &old), ("a.key", &old_key)]).0.len(), 1);
        for (new, key) in [issue("www.shop.example", 4000), issue("*.shop.example", 4000)] {
            let (chain, warnings) =
                served(&[("a.crt", &old), ("a.key", &old_key), ("b.crt", &new), ("b.key", &key)]);
            assert_eq!(chain, served(&[("b.crt", &new), ("b.key", &key)]).0);
            assert!(warnings.contains("a.crt has expired"), "{warnings}");
        }
    }

    #[test]
    fn a_pair_that_failed_is_loaded_once_it_can_be_though_its_times_are_the_same() {
        let path = tempfile::tempdir().unwrap();
        let write = |name, text: String| {
            fs::write(path.path().join(name), text).unwrap();
            File::open(path.path().join(name)).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
        };
        let mut folder = Folder { path: path.path().into(), ..Folder::default() };
        let issued = rcgen::generate_simple_self_signed(["shop.example".to_owned()]).unwrap();
        write("shop.crt", issued.cert.pem());
        // Permissions would not stop a test that runs as root.
        write("shop.key", String::new());
        assert_eq!((folder.reload().len(), folder.reload().len()), (1, 0));

        write("shop.key", issued.signing_key.serialize_pem());
        assert!(folder.reload().is_empty());
        assert!(folder.served.load().by_name.contains_key("shop.example"));
    }

    #[test]
    fn a_renewal_with_the_old_times_is_served_and_so_is_the_pair_for_an_address() {
        let path = tempfile::tempdir().unwrap();
        let put = |file: &str, name: &str| {
            let issued = rcgen::generate_simple_self_signed([name.to_owned()]).unwrap();
            for (ending, text) in [("crt", issued.cert.pem()), ("key", issued.signing_key.serialize_pem())] {
                let file = path.path().join(file).with_extension(ending);
                fs::write(&file, text).unwrap();
                File::open(file).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
            }
            issued.cert.der().clone()
        };
        let mut folder = Folder { path: path.path().into(), ..Folder::default() };
        let mut chosen = |name: Option<&str>, address: &str| {
            assert!(folder.reload().is_empty());
            let tls = crate::Tls { own: folder.served.clone(), ..crate::Tls::new(None).unwrap() };
            crate::Resolver(tls, address.parse().unwrap()).choose(name).unwrap().cert[0].clone()
        };
        let (first, by_address) = (put("a", "shop.example"), put("b", "10.0.0.7"));
        assert_eq!([chosen(None, "10.0.0.7"), chosen(None, "10.0.0.8")], [by_address, first]);
        let renewed = put("a", "shop.example");
        assert_eq!(chosen(Some("shop.example"), "10.0.0.7"), renewed);
    }
}
