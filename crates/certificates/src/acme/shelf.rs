//! Issued certificates, in the bucket and in a node's memory.
//!
//! A file is written once, so a late put can't bring an old certificate back. A node forgets none
//! for being absent from a listing.

use std::{collections::HashMap, sync::Arc};

use anyhow::Context;
use futures::{StreamExt, stream};
use leasehold_bucket::{Bucket, BucketError, persist};
use leasehold_model::{Digest, Env, Format, TenantId, catalog::Catalog, record::Record};
use leasehold_peer::Secret;
use parking_lot::RwLock;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};

use super::hosts::Wanted;
use crate::certificate::{Certificate, now_s};

const FOLDER: &str = "certificates/hosts/";
const FILES_AT_ONCE: usize = 32;

/// What is sealed in a file.
#[derive(Serialize, Deserialize)]
pub struct Saved {
    pub host: String,
    pub tenant: TenantId,
    /// The authority's.
    pub directory: String,
    pub chain_pem: String,
    pub key_pem: String,
}

impl Record for Saved {
    const MAGIC: [u8; 4] = *b"LHCT";

    fn format(&self) -> Format {
        Format::V0_6
    }
}

pub struct Issued {
    pub file: String,
    pub host: String,
    pub tenant: TenantId,
    pub directory: String,
    pub certificate: Arc<Certificate>,
}

impl Issued {
    pub fn read(saved: &Saved) -> anyhow::Result<Self> {
        let chain = CertificateDer::pem_slice_iter(saved.chain_pem.as_bytes()).collect::<Result<_, _>>()?;
        let certificate = Certificate::new(chain, PrivateKeyDer::from_pem_slice(saved.key_pem.as_bytes())?)?;
        let Saved { host, tenant, directory, chain_pem, .. } = saved;
        anyhow::ensure!(certificate.names.contains(host), "the certificate is for another host");
        // A host can be longer than a store lets a key's part be. A later certificate's file sorts later.
        let [folder, tail] = [host, chain_pem].map(|text| digest(text));
        let file = format!("{FOLDER}{}/{:016x}-{}", &folder[..32], certificate.from_s, &tail[..16]);
        let (host, directory) = (host.clone(), directory.clone());
        Ok(Self { file, host, tenant: *tenant, directory, certificate: certificate.into() })
    }
}

/// The newest certificate of each host.
#[derive(Default)]
pub struct Shelf(RwLock<HashMap<String, Arc<Issued>>>);

impl Shelf {
    pub fn get(&self, host: &str) -> Option<Arc<Issued>> {
        self.0.read().get(host).cloned()
    }

    fn add(&self, new: Issued) {
        let mut all = self.0.write();
        if all.get(&new.host).is_none_or(|old| old.file < new.file) {
            all.insert(new.host.clone(), new.into());
        }
    }

    pub fn tenants(&self) -> HashMap<String, TenantId> {
        self.0.read().values().map(|it| (it.host.clone(), it.tenant)).collect()
    }

    /// The file that is held, by its host's folder.
    fn files(&self) -> HashMap<String, String> {
        self.0.read().values().map(|it| (folder_of(&it.file).to_owned(), it.file.clone())).collect()
    }

    /// Returns their files. One that is merely unwanted stays while it is in date, since its route may
    /// come back and authorities limit repeats.
    pub fn remove_useless(&self, catalog: &Catalog, wanted: &Wanted) -> Vec<String> {
        let (mut all, now_s) = (self.0.write(), now_s());
        let useless = all.extract_if(|host, it| {
            !wanted.hosts.contains_key(host)
                && (it.certificate.until_s < now_s || catalog.has_deleted_tenant(it.tenant))
        });
        useless.map(|(_, it)| it.file.clone()).collect()
    }
}

pub fn digest(text: &str) -> String {
    Digest(Sha256::digest(text).into()).to_string()
}

fn folder_of(file: &str) -> &str {
    file.rsplit_once('/').unwrap_or_default().0
}

/// Each request waits for as long as the store is down.
pub struct Files {
    pub env: Env,
    pub bucket: Bucket,
    pub secret: Secret,
    pub shelf: Arc<Shelf>,
}

impl Files {
    pub async fn read(&self, file: &str) -> anyhow::Result<Option<Vec<u8>>> {
        match persist(&self.env, || self.bucket.get(file)).await {
            Err(BucketError::NotFound) => Ok(None),
            sealed => Ok(Some(self.secret.open(file, &sealed?).with_context(|| format!("reading {file}"))?)),
        }
    }

    /// A file that is there already stays as it is.
    pub async fn create(&self, file: &str, plain: &[u8]) {
        _ = persist(&self.env, || self.bucket.create(file, self.secret.seal(file, plain).into())).await;
    }

    pub async fn save(&self, issued: Issued, saved: &Saved) {
        self.create(&issued.file, &saved.encode()).await;
        self.shelf.add(issued);
    }

    /// A damaged file is passed over, so its host gets a new certificate.
    pub async fn load(&self, file: &str) {
        let issued = async {
            let Some(plain) = self.read(file).await? else { return Ok(()) };
            self.shelf.add(Issued::read(&Saved::decode(&plain)?)?);
            anyhow::Ok(())
        };
        if let Err(error) = issued.await {
            tracing::warn!(file, "passing over a certificate: {error:#}");
        }
    }

    /// Returns the files that newer ones have replaced.
    pub async fn load_all(&self) -> Vec<String> {
        let listed = persist(&self.env, || self.bucket.list(FOLDER)).await.unwrap_or_default();
        let (mut files, held) = (Vec::from_iter(listed.into_iter().map(|it| it.key)), self.shelf.files());
        let new = files.iter().filter(|file| held.get(folder_of(file)).is_none_or(|held| held < *file));
        stream::iter(new).for_each_concurrent(FILES_AT_ONCE, |file| self.load(file)).await;
        let held = self.shelf.files();
        files.retain(|file| held.get(folder_of(file)).is_some_and(|held| file < held));
        files
    }

    pub async fn delete(&self, files: &[String]) {
        for files in files.chunks(1000) {
            _ = persist(&self.env, || self.bucket.delete(files.to_vec())).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOST: &str = "shop.example";

    fn node(bucket: &Bucket) -> Files {
        let secret = "5".repeat(32).parse().unwrap();
        Files { env: Env::system(), bucket: bucket.clone(), secret, shelf: Arc::default() }
    }

    async fn save(files: &Files, year: i32) -> String {
        let mut parameters = rcgen::CertificateParams::new([HOST.to_owned()]).unwrap();
        parameters.not_before = rcgen::date_time_ymd(year, 1, 1);
        let key = rcgen::KeyPair::generate().unwrap();
        let saved = Saved {
            host: HOST.into(),
            tenant: TenantId([1; 16]),
            directory: "https://authority.example/directory".into(),
            chain_pem: parameters.self_signed(&key).unwrap().pem(),
            key_pem: key.serialize_pem(),
        };
        let issued = Issued::read(&saved).unwrap();
        let file = issued.file.clone();
        files.save(issued, &saved).await;
        file
    }

    #[tokio::test]
    async fn the_newest_sound_file_is_served_in_whatever_order_they_came() {
        let bucket = Bucket::in_memory();
        let (writer, reader) = (node(&bucket), node(&bucket));
        let [second, first, third] =
            [save(&writer, 2002).await, save(&writer, 2001).await, save(&writer, 2003).await];
        assert_eq!(writer.shelf.get(HOST).unwrap().file, third);

        bucket.put(&third, "damaged".into()).await.unwrap();
        assert_eq!(reader.load_all().await, [first]);
        assert_eq!(reader.shelf.get(HOST).unwrap().file, second);

        reader.delete(&[second, third]).await;
        reader.load_all().await;
        assert!(reader.shelf.get(HOST).is_some(), "a listing made it forget");
    }

    #[test]
    fn the_first_format_can_be_read() {
        let saved = Saved::decode(include_bytes!("../../golden/certificate")).unwrap();
        assert_eq!(Issued::read(&saved).unwrap().certificate.names, [HOST]);
    }
}
