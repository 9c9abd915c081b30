//! The conversation with the authority (RFC 8555).

use anyhow::{Context, Result, bail};
use instant_acme::{
    Account, AuthorizationStatus, ChallengeType, Error, Identifier, NewAccount, NewOrder, Order, OrderStatus,
    RetryPolicy,
};
use leasehold_model::TenantId;

use super::{
    Acme,
    news::News,
    shelf::{Saved, digest},
};
use crate::times::ORDER_PATIENCE;

const NO_SUCH_ACCOUNT: &str = "urn:ietf:params:acme:error:accountDoesNotExist";

impl Acme {
    /// The cluster has one account with each authority.
    fn account_file(&self) -> String {
        format!("certificates/accounts/{}", digest(self.authority.directory.as_str()))
    }

    async fn open_account(&self) -> Result<Account> {
        let (directory, file) = (self.authority.directory.to_string(), self.account_file());
        if let Some(saved) = self.files.read(&file).await? {
            return Ok(Account::builder()?.from_credentials(serde_json::from_slice(&saved)?).await?);
        }
        let contact = self.authority.email.as_ref().map(|email| format!("mailto:{email}"));
        let contact = contact.as_deref();
        let terms = NewAccount {
            contact: contact.as_slice(),
            terms_of_service_agreed: true,
            only_return_existing: false,
        };
        let (account, credentials) = Account::builder()?.create(&terms, directory, None).await?;
        self.files.create(&file, &serde_json::to_vec(&credentials)?).await;
        Ok(account)
    }

    async fn new_order(&self, host: &str) -> Result<Order> {
        let mut held = self.account.lock().await;
        let account = match held.take() {
            Some(account) => account,
            None => self
                .open_account()
                .await
                .with_context(|| format!("no account at {}", self.authority.directory))?,
        };
        match account.new_order(&NewOrder::new(&[Identifier::Dns(host.into())])).await {
            // As after a private authority is reset. The next order makes a new one.
            Err(Error::Api(problem)) if problem.r#type.as_deref() == Some(NO_SUCH_ACCOUNT) => {
                self.files.delete(&[self.account_file()]).await;
                Err(problem.into())
            }
            order => {
                *held = Some(account);
                Ok(order?)
            }
        }
    }

    pub(super) async fn order(&self, host: &str, tenant: TenantId) -> Result<Saved> {
        let mut order = self.new_order(host).await?;
        let mut authorizations = order.authorizations();
        while let Some(mut authorization) = authorizations.next().await.transpose()? {
            if authorization.status == AuthorizationStatus::Pending {
                let challenge = authorization.challenge(ChallengeType::Http01);
                let mut challenge = challenge.context("the authority offers no challenge over HTTP")?;
                let (token, answer) =
                    (challenge.token.clone(), challenge.key_authorization().as_str().into());
                self.tell_all(&News::Challenge { token, answer }).await;
                challenge.set_ready().await?;
            }
        }
        let polls = RetryPolicy::new().timeout(ORDER_PATIENCE);
        if order.poll_ready(&polls).await? != OrderStatus::Ready {
            bail!("{}", refusal(&mut order).await?);
        }
        let key_pem = order.finalize().await?;
        let chain_pem = order.poll_certificate(&polls).await?;
        let directory = self.authority.directory.to_string();
        Ok(Saved { host: host.into(), tenant, directory, chain_pem, key_pem })
    }
}

/// What the authority met when it tried the challenge.
async fn refusal(order: &mut Order) -> Result<String> {
    let mut authorizations = order.authorizations();
    let mut authorization = authorizations.next().await.context("the order has no authorization")??;
    let problem = authorization.refresh().await?.challenges.iter().find_map(|it| it.error.as_ref());
    Ok(problem.map_or("the authority refused the order".into(), ToString::to_string))
}
