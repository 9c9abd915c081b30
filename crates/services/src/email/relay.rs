//! The operator's SMTP server, which takes every message that functions send.

use std::str::FromStr;

use lettre::{AsyncSmtpTransport, AsyncTransport, Tokio1Executor, address::Envelope};
use reqwest::Url;

use super::{Refusal, Sent, times};

#[derive(Clone)]
pub struct SmtpRelay(AsyncSmtpTransport<Tokio1Executor>);

impl FromStr for SmtpRelay {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let url = Url::parse(text).map_err(|_| "it must be a URL such as smtps://USER:PASSWORD@HOST")?;
        if url.password().is_some() && url.scheme() != "smtps" && url.query() != Some("tls=required") {
            return Err("a password needs TLS: use smtps://, or add ?tls=required for STARTTLS".into());
        }
        let transport = AsyncSmtpTransport::<Tokio1Executor>::from_url(text);
        transport.map(|it| Self(it.build())).map_err(|error| error.to_string())
    }
}

impl SmtpRelay {
    /// It is tried once, for all of its recipients or for none.
    pub(super) async fn send(&self, envelope: &Envelope, text: &[u8]) -> Sent<()> {
        let error = match tokio::time::timeout(times::RELAY, self.0.send_raw(envelope, text)).await {
            Ok(Ok(_)) => return Ok(()),
            Ok(Err(error)) if error.status().is_some() || error.is_client() => {
                let refusal =
                    Refusal::new("E_DELIVERY_FAILED", format!("the relay refused the message: {error}"));
                // The other permanent errors are about the session, such as 535 for a wrong password.
                let is_final = error.status().is_some_and(|code| (550..=554).contains(&u16::from(code)));
                return Err(Refusal { is_final, ..refusal });
            }
            Ok(Err(error)) => error.to_string(),
            Err(late) => late.to_string(),
        };
        tracing::warn!(error, "the mail relay failed");
        Err(Refusal::internal("the relay did not answer; the message may or may not have been sent"))
    }
}
