//! A tenant's tokens as S3 keys. As on Cloudflare, the key's id is the token's, and its secret is the token's SHA-256.
//! Nothing is cached, so a key and the URLs that it signed end with its token.

use axum::response::IntoResponse;
use http::StatusCode;
use leasehold_api::service::{Act, Caller, unlimited};
use leasehold_model::catalog::{Need, Token};
use s3s::{
    S3Error, S3Request, S3Result,
    access::{S3Access, S3AccessContext},
    auth::{S3Auth, SecretKey},
    s3_error,
};

use super::{Answer, Visit, errors, guard};

impl Visit {
    fn token(&self, id: &str) -> S3Result<Token> {
        let token =
            self.api.member.catalog().token_with_id(id).filter(|it| it.tenant == self.tenant.id).cloned();
        token.ok_or_else(|| {
            s3_error!(InvalidAccessKeyId, "The tenant {} has no token with that id.", self.tenant.name)
        })
    }

    /// Runs an operation that changes the catalog, once it is in the tenant's audit record.
    pub(super) async fn recorded<I, O, F>(
        &self,
        request: S3Request<I>,
        run: impl FnOnce(S3Request<I>) -> F,
    ) -> Answer<O>
    where
        F: Future<Output = Answer<O>>,
    {
        let token = self.token(request.credentials.as_ref().map_or("", |key| &key.access_key))?;
        // The query may hold a signature.
        let part =
            ["cors", "lifecycle"].into_iter().find(|name| crate::wire::param(&request.uri, name).is_some());
        let bucket = self.in_host.as_deref().unwrap_or(request.uri.path().trim_matches('/'));
        let path = Vec::from_iter(["/s3", bucket].into_iter().chain(part)).join("/");
        let (method, mut outcome) = (request.method.clone(), None);
        let act = Act {
            tenant: token.tenant,
            caller: Caller::Token(token.hash),
            token: Some(&token),
            method: &method,
            path: &path,
        };
        let answer = async {
            // The key has been checked for this operation.
            let failure = outcome.insert(unlimited(run(request)).await).as_ref().err();
            failure.and_then(S3Error::status_code).unwrap_or(StatusCode::OK).into_response()
        };
        self.api.record(act, answer).await.map_err(errors::of)?;
        outcome.expect("a recorded request has run")
    }
}

#[async_trait::async_trait]
impl S3Auth for Visit {
    async fn get_secret_key(&self, id: &str) -> S3Result<SecretKey> {
        let secret = self.api.s3_secret(&self.token(id)?).map(SecretKey::from);
        secret.ok_or_else(|| {
            s3_error!(InvalidAccessKeyId, "That token is older than the S3 API. Make a new one.")
        })
    }
}

#[async_trait::async_trait]
impl S3Access for Visit {
    /// The signature has been checked by now.
    async fn check(&self, request: &mut S3AccessContext<'_>) -> S3Result {
        let key =
            request.credentials().ok_or_else(|| s3_error!(AccessDenied, "The request is not signed."))?;
        let need = if request.method().is_safe() { Need::Read } else { Need::Write };
        if !self.token(&key.access_key)?.allows(self.api.env.wall_ms(), need) {
            return Err(s3_error!(
                AccessDenied,
                "This key's token has expired, or its limits don't allow this."
            ));
        }
        guard::check_plain(request.s3_op().name(), request.uri())
    }
}
