//! The cluster's shared secret, and the keys that come from it.
//!
//! | Secret | Is shown and encrypts | Is accepted from peers and clients | Opens what is stored |
//! | --- | --- | --- | --- |
//! | A process's own | Yes | Yes | Yes |
//! | Its other one, during a rotation | No | Yes | Yes |
//! | A former one | No | No | Yes |

use std::{fmt, str::FromStr, sync::Arc};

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
    #[error("the two secrets are the same; one must be the old and one the new")]
    Same,
}

#[derive(Clone)]
pub struct Secret {
    own: hmac::Key,
    other: Option<Arc<Self>>,
    former: Arc<[DataKey]>,
}

type DataKey = [u8; 32];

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

    pub fn with_other(self, other: Self) -> Result<Self, SecretError> {
        if self.data_key() == other.data_key() {
            return Err(SecretError::Same);
        }
        Ok(Self { other: Some(other.into()), ..self })
    }

    pub fn other(&self) -> Option<&Self> {
        self.other.as_deref()
    }

    /// This one, and then any other.
    pub fn accepted(&self) -> impl Iterator<Item = &Self> {
        [self].into_iter().chain(self.other())
    }

    #[must_use]
    pub fn alone(&self) -> Self {
        Self { own: self.own.clone(), other: None, former: Arc::default() }
    }

    /// Seals for the next secret what it needs to open stored data. No token or peer's key follows from that.
    pub fn bequeath(&self, heir: &Self, context: &str) -> Vec<u8> {
        heir.seal(context, &[&self.data_key()[..], self.former.as_flattened()].concat())
    }

    /// Takes what was [bequeathed](Self::bequeath), once it has been opened.
    #[must_use]
    pub fn inheriting(&self, keys: &[u8]) -> Self {
        Self { former: keys.as_chunks::<32>().0.into(), ..self.clone() }
    }

    /// A key for one purpose, which says nothing about the secret or about any other key.
    pub fn derive(&self, purpose: &str) -> [u8; 32] {
        hmac::sign(&self.own, purpose.as_bytes()).as_ref().try_into().expect("SHA-256 has 32 bytes")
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
        cipher(&self.data_key())
            .seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::from(context), &mut body)
            .expect("the data is below the cipher's limit");
        [&[SEALED_VERSION][..], &nonce, &body].concat()
    }

    /// For what comes from the bucket.
    pub fn open(&self, context: &str, sealed: &[u8]) -> Result<Vec<u8>, SecretError> {
        self.open_presented(context, sealed)
            .or_else(|failure| self.former.iter().find_map(|key| open(key, context, sealed)).ok_or(failure))
    }

    /// For what comes from a client, who may hold a former secret.
    pub fn open_presented(&self, context: &str, sealed: &[u8]) -> Result<Vec<u8>, SecretError> {
        self.accepted().find_map(|it| open(&it.data_key(), context, sealed)).ok_or(SecretError::Unreadable)
    }

    fn data_key(&self) -> DataKey {
        self.derive("stored data")
    }
}

fn cipher(key: &DataKey) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&AES_256_GCM_SIV, key).expect("32 bytes"))
}

fn open(key: &DataKey, context: &str, sealed: &[u8]) -> Option<Vec<u8>> {
    let (nonce, body) = sealed.strip_prefix(&[SEALED_VERSION])?.split_first_chunk::<NONCE_LEN>()?;
    let (nonce, mut body) = (Nonce::assume_unique_for_key(*nonce), body.to_vec());
    let length = cipher(key).open_in_place(nonce, Aad::from(context), &mut body).ok()?.len();
    body.truncate(length);
    Some(body)
}

impl FromStr for Secret {
    type Err = SecretError;

    /// White space around the secret, such as a file's last newline, is not part of it.
    fn from_str(text: &str) -> Result<Self, SecretError> {
        let text = text.trim();
        if text.len() < MIN_CHARACTERS {
            return Err(SecretError::TooShort);
        }
        Ok(Self {
            own: hmac::Key::new(hmac::HMAC_SHA256, text.as_bytes()),
            other: None,
            former: Arc::default(),
        })
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret(..)")
    }
}
