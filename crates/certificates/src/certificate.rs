//! A chain with its key, and what its dates call for.

use std::sync::Arc;

use anyhow::Context;
use rustls::{
    pki_types::{CertificateDer, PrivateKeyDer, UnixTime},
    sign::CertifiedKey,
};

use crate::times::RUNNING_OUT;

#[derive(Debug)]
pub struct Certificate {
    pub key: Arc<CertifiedKey>,
    /// Host names and `*.` patterns, in lower case.
    pub names: Vec<String>,
    /// In seconds since 1970.
    pub from_s: i64,
    pub until_s: i64,
}

pub fn now_s() -> i64 {
    UnixTime::now().as_secs() as i64
}

impl Certificate {
    pub fn new(chain: Vec<CertificateDer<'static>>, key: PrivateKeyDer<'static>) -> anyhow::Result<Self> {
        let leaf = chain.first().context("it holds no PEM certificate")?;
        let names =
            webpki::EndEntityCert::try_from(leaf)?.valid_dns_names().map(str::to_ascii_lowercase).collect();
        let dates = x509_parser::parse_x509_certificate(leaf)?.1.validity().clone();
        let key = CertifiedKey::from_der(chain, key, &leasehold_peer::crypto())?.into();
        Ok(Self { key, names, from_s: dates.not_before.timestamp(), until_s: dates.not_after.timestamp() })
    }

    pub fn is_in_date(&self, now_s: i64) -> bool {
        (self.from_s..=self.until_s).contains(&now_s)
    }

    /// In the last third of its life, as Let's Encrypt advises.
    pub fn is_due(&self, now_s: i64) -> bool {
        self.until_s - now_s <= self.life_s() / 3
    }

    /// Whoever renews it should have by now.
    pub fn is_running_out(&self, now_s: i64) -> bool {
        self.until_s - now_s <= (self.life_s() / 6).min(RUNNING_OUT.as_secs() as i64)
    }

    fn life_s(&self) -> i64 {
        self.until_s - self.from_s
    }
}
