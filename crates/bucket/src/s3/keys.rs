//! Where the store's keys come from. `LEASEHOLD_STORE_KEYS` names one source, and no other is tried,
//! so no metadata service is ever asked unless the operator has said so.

use std::{fmt, path::PathBuf, sync::Arc, time::Duration};

use leasehold_model::Recent;
use object_store::{
    CredentialProvider,
    aws::{AmazonS3Builder, AmazonS3ConfigKey as Key, AwsCredential, AwsCredentialProvider},
};

use super::Variables;

const SOURCE: &str = "LEASEHOLD_STORE_KEYS";
/// A file is read this often. The other sources keep their keys until five minutes before they end.
const ASK_EVERY: Duration = Duration::from_secs(1);

/// `client` says how to make requests, and has no keys. The error finishes the sentence "It ...".
pub(super) fn provider(
    client: AmazonS3Builder,
    variable: Variables<'_>,
) -> Result<AwsCredentialProvider, String> {
    let needed = |name: &str| variable(name).ok_or_else(|| format!("needs {name} to be set"));
    // The library picks a source by which of its settings are present, so it is given only one's.
    let library = |required: &[(Key, &str)], optional: &[(Key, &str)]| {
        let mut client = client.clone();
        for (key, name) in required.iter().chain(optional.iter().filter(|(_, name)| variable(name).is_some()))
        {
            client = client.with_config(*key, needed(name)?);
        }
        client
            .build()
            .map(|store| store.credentials().clone())
            .map_err(|error| format!("can't be opened: {error}"))
    };
    const RELATIVE_URI: &str = "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI";
    let source = match variable(SOURCE).as_deref().unwrap_or("environment") {
        "environment" => {
            let keys =
                [(Key::AccessKeyId, "AWS_ACCESS_KEY_ID"), (Key::SecretAccessKey, "AWS_SECRET_ACCESS_KEY")];
            return library(&keys, &[(Key::Token, "AWS_SESSION_TOKEN")])
                .map_err(|why| format!("{why}, unless {SOURCE} names another source of keys"));
        }
        "file" => Arc::new(KeysFile {
            path: needed("AWS_SHARED_CREDENTIALS_FILE")?.into(),
            profile: variable("AWS_PROFILE").unwrap_or("default".into()),
        }),
        "web-identity" => library(
            &[(Key::WebIdentityTokenFile, "AWS_WEB_IDENTITY_TOKEN_FILE"), (Key::RoleArn, "AWS_ROLE_ARN")],
            &[(Key::RoleSessionName, "AWS_ROLE_SESSION_NAME"), (Key::StsEndpoint, "AWS_ENDPOINT_URL_STS")],
        )?,
        "container" if variable(RELATIVE_URI).is_some() => {
            library(&[(Key::ContainerCredentialsRelativeUri, RELATIVE_URI)], &[])?
        }
        "container" => library(
            &[
                (Key::ContainerCredentialsFullUri, "AWS_CONTAINER_CREDENTIALS_FULL_URI"),
                (Key::ContainerAuthorizationTokenFile, "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE"),
            ],
            &[],
        )?,
        "instance" => {
            // Amazon's own examples end this address in a slash, and the library adds another.
            let endpoint = variable("AWS_EC2_METADATA_SERVICE_ENDPOINT");
            let client = endpoint.iter().fold(client.clone(), |client, endpoint| {
                client.with_metadata_endpoint(endpoint.trim_end_matches('/'))
            });
            client.build().map_err(|error| format!("can't be opened: {error}"))?.credentials().clone()
        }
        other => {
            return Err(format!(
                "has no keys: {SOURCE} is {other:?}, and not environment, file, web-identity, container or instance"
            ));
        }
    };
    Ok(Arc::new(Renewed { source, recent: Recent::new(ASK_EVERY) }))
}

fn failure(cause: String) -> object_store::Error {
    object_store::Error::Generic { store: "key source", source: cause.into() }
}

/// Keeps using the last keys while their source is slow or failing. The library would hold every
/// request behind a renewal, and fail them with it, though the keys have minutes left.
struct Renewed {
    source: AwsCredentialProvider,
    recent: Recent<Arc<AwsCredential>>,
}

impl fmt::Debug for Renewed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Renewed(..)")
    }
}

#[async_trait::async_trait]
impl CredentialProvider for Renewed {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let source = self.source.clone();
        let ask = || async move {
            let keys = source.get_credential().await.map_err(|error| error.to_string());
            keys.inspect_err(|cause| tracing::warn!(cause, "can't get new keys for the store"))
        };
        self.recent.get(ask).await.map_err(failure)
    }
}

/// A file in the format of `~/.aws/credentials`.
#[derive(Debug)]
struct KeysFile {
    path: PathBuf,
    profile: String,
}

impl KeysFile {
    async fn read(&self) -> Result<AwsCredential, String> {
        let text = tokio::fs::read_to_string(&self.path).await.map_err(|error| error.to_string())?;
        // The parser's own message may quote a key.
        let file = ini::Ini::load_from_str_noescape(text.trim_start_matches('\u{feff}'))
            .map_err(|error| format!("line {} is not in the format of ~/.aws/credentials", error.line))?;
        let profile =
            file.section(Some(&self.profile)).ok_or_else(|| format!("it has no [{}]", self.profile))?;
        let value = |name: &str| {
            let found =
                profile.iter().find(|(key, value)| key.eq_ignore_ascii_case(name) && !value.is_empty());
            found
                .map(|(_, value)| value.to_owned())
                .ok_or_else(|| format!("[{}] has no {name}", self.profile))
        };
        let (key_id, secret_key) = (value("aws_access_key_id")?, value("aws_secret_access_key")?);
        Ok(AwsCredential { key_id, secret_key, token: value("aws_session_token").ok() })
    }
}

#[async_trait::async_trait]
impl CredentialProvider for KeysFile {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        self.read().await.map(Arc::new).map_err(|cause| failure(format!("{}: {cause}", self.path.display())))
    }
}
