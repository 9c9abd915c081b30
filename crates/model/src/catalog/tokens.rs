//! Tokens, of which the catalog holds only hashes, and what each is good for.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Digest, Format, TenantId};

impl TenantId {
    /// Owns the operators' tokens. It is no tenant, so they open nothing that asks for one.
    pub const OPERATORS: Self = Self(*b"leasehold:admins");
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Token {
    pub hash: Digest,
    pub tenant: TenantId,
    pub created_ms: u64,
    /// With none, it opens its whole tenant for good. They never change.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub terms: Option<Terms>,
    /// Its secret for R2's S3 API, sealed. An operator's token has none, nor does one of release 0.5.0.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub s3_secret: Option<Bytes>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Terms {
    pub name: String,
    pub expires_ms: Option<u64>,
    pub read_only: bool,
    /// The only function that it opens. It goes by name, so that it can make the first deploy.
    pub function: Option<String>,
}

/// What is asked of a tenant's data.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Need {
    Read,
    Write,
}

impl Token {
    /// The start of its hash. The rest is never shown.
    pub fn id_of(hash: Digest) -> String {
        hex::encode(&hash.0[..8])
    }

    pub fn id(&self) -> String {
        Self::id_of(self.hash)
    }

    pub fn name(&self) -> Option<&str> {
        self.terms.as_ref().map(|terms| terms.name.as_str())
    }

    pub fn expires_ms(&self) -> Option<u64> {
        self.terms.as_ref()?.expires_ms
    }

    pub fn has_expired(&self, now_ms: u64) -> bool {
        self.expires_ms().is_some_and(|end_ms| end_ms <= now_ms)
    }

    /// Its terms, if they keep it from anything.
    pub fn limits(&self) -> Option<&Terms> {
        self.terms.as_ref().filter(|terms| terms.read_only || terms.function.is_some())
    }

    /// Whether it opens its tenant's stored data now.
    pub fn allows(&self, now_ms: u64, need: Need) -> bool {
        !self.has_expired(now_ms)
            && self.limits().is_none_or(|limits| limits.function.is_none() && need == Need::Read)
    }

    /// Release 0.5.0 skips a field that it doesn't know, and would take any token for a full one.
    pub fn format(&self) -> Format {
        if self.terms.is_some() || self.s3_secret.is_some() { Format::V0_6 } else { Format::FIRST }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn data_is_open_only_within_a_tokens_terms() {
        let allowed = |terms, now_ms| {
            let token = Token {
                hash: Digest([1; 32]),
                tenant: TenantId([1; 16]),
                created_ms: 0,
                terms,
                s3_secret: None,
            };
            [Need::Read, Need::Write].map(|need| token.allows(now_ms, need))
        };
        let until = || Some(Terms { expires_ms: Some(5), ..Terms::default() });
        assert_eq!(allowed(None, u64::MAX), [true, true]);
        assert_eq!([allowed(until(), 4), allowed(until(), 5)], [[true, true], [false, false]]);
        assert_eq!(allowed(Some(Terms { read_only: true, ..Terms::default() }), 0), [true, false]);
        assert_eq!(
            allowed(Some(Terms { function: Some("a".into()), ..Terms::default() }), 0),
            [false, false]
        );
    }
}
