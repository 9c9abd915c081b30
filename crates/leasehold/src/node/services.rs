//! The operator's servers that stand behind bindings.

use std::{net::SocketAddr, path::PathBuf, sync::Arc};

use leasehold_peer::Secret;
use leasehold_services::{AiEndpoint, AiModel, AiModels, Options};

use crate::process::listen;

#[derive(clap::Args)]
#[group(id = "services")]
pub struct Settings {
    /// An OpenAI-compatible server for Workers AI, such as http://10.0.0.7:8080/v1
    #[arg(long, env = "LEASEHOLD_AI_ENDPOINT", value_name = "URL")]
    ai_endpoint: Option<AiEndpoint>,
    /// That server's API key
    #[arg(long, env = "LEASEHOLD_AI_KEY", value_name = "KEY", hide_env_values = true)]
    ai_key: Option<String>,
    /// The model that answers for a name of Cloudflare's, such as '@cf/meta/*=my-model'; may be repeated
    #[arg(long, env = "LEASEHOLD_AI_MODEL", value_name = "NAME=MODEL[@URL]", value_delimiter = ',')]
    ai_model: Vec<AiModel>,
    /// Where functions' mail goes: smtps://USER:PASSWORD@HOST, or smtp://HOST with ?tls=required for STARTTLS
    #[arg(long, env = "LEASEHOLD_SMTP_RELAY", value_name = "URL", hide_env_values = true)]
    smtp_relay: Option<String>,
    /// Where to take mail for functions, by LMTP or SMTP. Only your own mail server may reach it [default: nowhere]
    #[arg(long, env = "LEASEHOLD_MAIL_LISTEN", value_name = "ADDRESS")]
    mail_listen: Option<SocketAddr>,
}

impl Settings {
    pub fn options(&self, dir: PathBuf, secret: &Secret) -> anyhow::Result<Options> {
        let models = AiModels::new(self.ai_endpoint.clone(), self.ai_key.clone(), self.ai_model.clone());
        // Clap's own error would show the password.
        let relay = self.smtp_relay.as_deref().map(str::parse).transpose();
        let relay = relay.map_err(|why| anyhow::anyhow!("--smtp-relay is not valid: {why}"))?;
        let mail_listener =
            self.mail_listen.map(|address| listen(address, "mail").map(Arc::new)).transpose()?;
        Ok(Options {
            dir,
            relay,
            mail_listener,
            secret: secret.clone(),
            models: models.map_err(anyhow::Error::msg)?,
        })
    }
}
