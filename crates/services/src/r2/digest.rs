//! The hashes of a body on its way in: always MD5, for the etag, and more if the writer asks.

use std::collections::BTreeMap;

use base64::{Engine, prelude::BASE64_STANDARD};
use md5::{Digest, Md5};
use serde::Deserialize;
use sha2::digest::DynDigest;

use super::Fault;
use crate::table::Inspect;

/// The checksums that a writer says its body has.
#[derive(Default, Deserialize)]
pub(super) struct Expected {
    /// In base64. The others are in hexadecimal.
    md5: Option<String>,
    sha1: Option<String>,
    sha256: Option<String>,
    sha384: Option<String>,
    sha512: Option<String>,
}

impl Expected {
    pub fn md5(md5: Option<String>) -> Self {
        Self { md5, ..Self::default() }
    }
}

struct Check {
    number: u8,
    name: &'static str,
    expected: Option<String>,
    hash: Box<dyn DynDigest + Send>,
}

fn check<D: Default + DynDigest + Send + 'static>(
    number: u8,
    name: &'static str,
    expected: Option<String>,
) -> Check {
    Check { number, name, expected, hash: Box::<D>::default() }
}

pub(crate) struct Digests(Vec<Check>);

impl Digests {
    pub fn md5_only() -> Self {
        Self::new(Expected::default())
    }

    pub(super) fn new(expected: Expected) -> Self {
        let md5 = expected.md5.map(|text| hex::encode(BASE64_STANDARD.decode(text).unwrap_or_default()));
        let others = [
            expected.sha1.map(|sum| check::<sha1::Sha1>(1, "SHA-1", Some(sum))),
            expected.sha256.map(|sum| check::<sha2::Sha256>(2, "SHA-256", Some(sum))),
            expected.sha384.map(|sum| check::<sha2::Sha384>(3, "SHA-384", Some(sum))),
            expected.sha512.map(|sum| check::<sha2::Sha512>(4, "SHA-512", Some(sum))),
        ];
        Self([check::<Md5>(0, "MD5", md5)].into_iter().chain(others.into_iter().flatten()).collect())
    }

    pub fn md5(mut self) -> String {
        hex::encode(self.0.swap_remove(0).hash.finalize())
    }

    /// The sums by algorithm number, MD5 first.
    pub(super) fn finish(self) -> Result<BTreeMap<String, String>, Fault> {
        let sums = self.0.into_iter().map(|Check { number, name, expected, hash }| {
            let actual = hex::encode(hash.finalize());
            match expected.filter(|expected| !expected.eq_ignore_ascii_case(&actual)) {
                Some(given) => Err(Fault::BadDigest { name: name.to_owned(), given, actual }),
                None => Ok((number.to_string(), actual)),
            }
        });
        sums.collect()
    }
}

impl Inspect for Digests {
    fn update(&mut self, bytes: &[u8]) {
        self.0.iter_mut().for_each(|check| check.hash.update(bytes));
    }
}

/// The etag of an object made of parts with these MD5s, as S3 and R2 compute it.
pub(super) fn multipart_etag<'a>(parts: impl ExactSizeIterator<Item = &'a str>) -> String {
    let count = parts.len();
    let sums: Vec<u8> = parts.flat_map(|etag| hex::decode(etag).unwrap_or_default()).collect();
    format!("{}-{count}", hex::encode(Md5::digest(sums)))
}
