//! Lets a cluster change its secret with nothing encrypted again: each secret opens the keys of those before it.
//!
//! The secrets are numbered, and `identity` is the file of the first. A later one has its file twice:
//!
//! 1. It is *offered* by the first process that also accepts it. That makes all of them agree on one.
//! 2. It is put *in use* before any process encrypts with it. From then on none starts without it.
//!
//! No file gives a key to an earlier secret, which may have leaked.

use std::collections::BTreeMap;

use bytes::Bytes;
use leasehold_model::Env;
use leasehold_peer::Secret;

use super::{IdentityError, SECRET_CHECK, first_writer_wins};
use crate::{Bucket, BucketError, first_answer, hedged};

pub struct Keyring {
    bucket: Bucket,
    identity: Bytes,
    files: BTreeMap<String, Bytes>,
    in_use: u32,
}

fn key(number: u32) -> String {
    if number == 0 { SECRET_CHECK.into() } else { format!("{}{number}", Keyring::FOLDER) }
}

fn offer_key(number: u32) -> String {
    format!("{}-offered", key(number))
}

impl Keyring {
    pub const FOLDER: &str = "keyring/";

    /// `identity` is that file among the cluster's.
    pub async fn read(env: &Env, bucket: &Bucket, identity: Bytes) -> Result<Self, BucketError> {
        let mut ring = Self { bucket: bucket.clone(), identity, files: BTreeMap::new(), in_use: 0 };
        for number in 1.. {
            let (used, offered) =
                futures::try_join!(find(env, bucket, key(number)), find(env, bucket, offer_key(number)))?;
            match (&used, &offered) {
                (Some(_), _) => ring.in_use = number,
                (None, Some(_)) => {}
                (None, None) => break,
            }
            ring.files.extend(used.into_iter().chain(offered));
        }
        Ok(ring)
    }

    /// What a backup must keep. There are none until a second secret is offered.
    pub fn files(&self) -> &BTreeMap<String, Bytes> {
        &self.files
    }

    fn file(&self, number: u32) -> Option<&Bytes> {
        let later = || self.files.get(&key(number)).or_else(|| self.files.get(&offer_key(number)));
        if number == 0 { Some(&self.identity) } else { later() }
    }

    /// A secret's number, and the keys of those before it.
    fn place_of(&self, secret: &Secret) -> Option<(u32, Vec<u8>)> {
        let secret = secret.alone();
        (0..=self.in_use + 1)
            .find_map(|number| Some((number, secret.open(&key(number), self.file(number)?).ok()?)))
    }

    /// Returns a secret that opens all that the cluster has ever encrypted.
    pub fn unlock(&self, secret: &Secret) -> Result<Secret, IdentityError> {
        let (url, file) = (self.bucket.url(), key(self.in_use));
        match secret.accepted().filter_map(|it| self.place_of(it)).max() {
            Some((number, keys)) if number >= self.in_use => Ok(secret.inheriting(&keys)),
            Some(_) => Err(IdentityError::Refused(format!(
                "this secret of {url} has been replaced, and can't be used alone again. Give the new one: as \
                 LEASEHOLD_OTHER_SECRET while the rotation is under way, and as LEASEHOLD_SECRET after it"
            ))),
            None => Err(IdentityError::Refused(format!(
                "{url} belongs to a cluster with another secret (or its file `{file}` is damaged)"
            ))),
        }
    }

    /// Whether a process with this secret would begin a rotation.
    pub fn is_new_to(&self, secret: &Secret) -> bool {
        secret.other().is_some_and(|other| self.place_of(other).is_none())
    }

    /// Saves the step of a rotation that a process is the first to take. Its secret is [unlocked](Self::unlock).
    pub async fn advance(&self, env: &Env, secret: &Secret) -> Result<(), IdentityError> {
        let (url, next) = (self.bucket.url(), self.in_use + 1);
        let own = self.place_of(secret).map(|(number, _)| number);
        let newcomer = secret.other().filter(|_| self.is_new_to(secret));
        let (file, content, heir) = match (own, newcomer, self.file(next)) {
            (Some(own), Some(heir), _) if own == self.in_use => {
                (offer_key(next), Bytes::from(secret.bequeath(heir, &key(next))), heir)
            }
            (Some(own), None, Some(offer)) if own == next => (key(next), offer.clone(), secret),
            (Some(_), None, _) => return Ok(()),
            (Some(_), Some(_), _) => {
                return Err(IdentityError::Refused(format!("LEASEHOLD_OTHER_SECRET is no secret of {url}")));
            }
            (None, ..) => {
                return Err(IdentityError::Refused(format!(
                    "LEASEHOLD_SECRET is new to {url}; first give it to every process as LEASEHOLD_OTHER_SECRET"
                )));
            }
        };
        let stored = hedged(env, 0, || first_writer_wins(&self.bucket, &file, content.clone())).await?;
        heir.alone().open(&key(next), &stored).map(drop).map_err(|_| {
            IdentityError::Refused(format!(
                "another process was given a different new secret. Give this one the same, or start the \
                 rotation again by deleting `{}` in {url}",
                offer_key(next)
            ))
        })
    }
}

async fn find(env: &Env, bucket: &Bucket, key: String) -> Result<Option<(String, Bytes)>, BucketError> {
    let found = first_answer(env, 0, || bucket.get(&key)).await;
    match found {
        Err(BucketError::NotFound) => Ok(None),
        found => Ok(Some((key, found?))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first letter stands for a process's own secret, and a second for its other one.
    fn secret(letters: &str) -> Secret {
        let each = letters.chars().map(|letter| letter.to_string().repeat(32).parse::<Secret>().unwrap());
        each.reduce(|own, other| own.with_other(other).unwrap()).unwrap()
    }

    async fn start(bucket: &Bucket, letters: &str) -> Result<Secret, IdentityError> {
        let env = Env::paused(0);
        let ring = Keyring::read(&env, bucket, secret("a").seal(SECRET_CHECK, &[]).into()).await?;
        let secret = ring.unlock(&secret(letters))?;
        ring.advance(&env, &secret).await.map(|()| secret)
    }

    async fn assert_refused(bucket: &Bucket, letters: &str, words: &str) {
        let before = bucket.list("").await.unwrap().len();
        let refusal = start(bucket, letters).await.unwrap_err().to_string();
        assert!(refusal.contains(words), "{letters}: {refusal}");
        assert_eq!(bucket.list("").await.unwrap().len(), before);
    }

    #[tokio::test(start_paused = true)]
    async fn in_any_order_of_starts_a_process_that_is_let_in_opens_all_that_was_sealed() {
        let settings = ["a", "b", "c", "ab", "ba", "ac", "ca", "bc", "cb"];
        let (env, mut rotated_twice) = (Env::paused(1), 0);
        for _ in 0..100 {
            let (bucket, mut sealed) = (Bucket::in_memory(), Vec::new());
            for _ in 0..40 {
                let letters = settings[env.random() as usize % settings.len()];
                let Ok(secret) = start(&bucket, letters).await else { continue };
                sealed.push((letters, secret.seal("here", b"kept")));
                for (by, data) in &sealed {
                    assert_eq!(secret.open("here", data), Ok(b"kept".to_vec()), "{letters} after {by}");
                }
            }
            rotated_twice += u32::from(bucket.get(&key(2)).await.is_ok());
        }
        assert!(rotated_twice > 20, "{rotated_twice}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_skipped_step_or_a_mistyped_secret_is_refused_by_name() {
        let bucket = Bucket::in_memory();
        assert_refused(&bucket, "b", "another secret").await;
        assert_refused(&bucket, "ba", "first give it to every process").await;
        start(&bucket, "ax").await.unwrap();
        assert_refused(&bucket, "ab", "deleting `keyring/1-offered`").await;
        start(&bucket, "a").await.unwrap();
        bucket.delete(vec![offer_key(1)]).await.unwrap();
        start(&bucket, "ab").await.unwrap();
        assert_refused(&bucket, "bx", "is no secret of").await;
        start(&bucket, "ba").await.unwrap();
        assert_refused(&bucket, "a", "has been replaced").await;
        assert_refused(&bucket, "ax", "has been replaced").await;
    }

    #[tokio::test(start_paused = true)]
    async fn any_one_file_may_be_lost_and_none_opens_with_an_earlier_secret() {
        for lost in [key(1), offer_key(1), key(2), offer_key(2)] {
            let bucket = Bucket::in_memory();
            for letters in ["ab", "ba", "bc", "cb"] {
                start(&bucket, letters).await.unwrap();
            }
            let file = bucket.get(&lost).await.unwrap();
            assert!(secret("a").open(lost.trim_end_matches("-offered"), &file).is_err());
            bucket.delete(vec![lost]).await.unwrap();
            let last = start(&bucket, "c").await.unwrap();
            assert!(last.open("here", &secret("a").seal("here", b"kept")).is_ok());
            assert_refused(&bucket, "b", "has been replaced").await;
        }
    }
}
