//! The cluster's one shared secret, and the keys that come from it.

use std::{fmt, str::FromStr};

use aws_lc_rs::{
    aead::{AES_256_GCM_SIV, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey},
    hmac,
};

const MIN_CHARACTERS: usize = 32;
const SEALED_VERSION: u8 = 1;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum SecretError {
    #[error(
        "the cluster secret must have {MIN_CHARACTERS} characters or more; `openssl rand -hex 32` makes one"
    )]
    TooShort,
    #[error("the data is damaged, or was encrypted under another cluster secret")]
    Unreadable,
}

#[derive(Clone)]
pub struct Secret(hmac::Key);

fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    aws_lc_rs::rand::fill(&mut bytes).expect("the system has a random source");
    bytes
}

impl Secret {
    /// The text of a new secret.
    pub fn generate() -> String {
        hex::encode(random::<32>())
    }

    /// A key for one purpose, which says nothing about the secret or about any other key.
    pub fn derive(&self, purpose: &str) -> [u8; 32] {
        hmac::sign(&self.0, purpose.as_bytes()).as_ref().try_into().expect("SHA-256 has 32 bytes")
    }

    /// The token that opens the operator's endpoints and every tenant's API.
    pub fn operator_token(&self) -> String {
        hex::encode(self.derive("operator token"))
    }

    /// The token that opens `/metrics` and nothing else.
    pub fn metrics_token(&self) -> String {
        hex::encode(self.derive("metrics token"))
    }

    /// Encrypts for the bucket: a version byte, a random nonce, then AES-256-GCM-SIV. `context`
    /// names where the data belongs, so that it can't be passed off as other data.
    pub fn seal(&self, context: &str, plain: &[u8]) -> Vec<u8> {
        let nonce = random::<NONCE_LEN>();
        let mut body = plain.to_vec();
        self.cipher()
            .seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::from(context), &mut body)
            .expect("the data is below the cipher's limit");
        [&[SEALED_VERSION][..], &nonce, &body].concat()
    }

    pub fn open(&self, context: &str, sealed: &[u8]) -> Result<Vec<u8>, SecretError> {
        let (nonce, body) = (sealed.strip_prefix(&[SEALED_VERSION]))
            .and_then(|rest| rest.split_first_chunk::<NONCE_LEN>())
            .ok_or(SecretError::Unreadable)?;
        let mut body = body.to_vec();
        let length = (self.cipher())
            .open_in_place(Nonce::assume_unique_for_key(*nonce), Aad::from(context), &mut body)
            .map_err(|_| SecretError::Unreadable)?
            .len();
        body.truncate(length);
        Ok(body)
    }

    fn cipher(&self) -> LessSafeKey {
        LessSafeKey::new(UnboundKey::new(&AES_256_GCM_SIV, &self.derive("stored data")).expect("32 bytes"))
    }
}

impl FromStr for Secret {
    type Err = SecretError;

    /// White space around the secret, such as a file's last newline, is not part of it.
    fn from_str(text: &str) -> Result<Self, SecretError> {
        let text = text.trim();
        if text.len() < MIN_CHARACTERS {
            return Err(SecretError::TooShort);
        }
        Ok(Self(hmac::Key::new(hmac::HMAC_SHA256, text.as_bytes())))
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret(..)")
    }
}
