//! The operator's servers that stand behind bindings.

use std::path::PathBuf;

use leasehold_peer::Secret;
use leasehold_services::{AiEndpoint, AiModel, AiModels, Options};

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
}

impl Settings {
    pub fn options(&self, dir: PathBuf, secret: &Secret) -> anyhow::Result<Options> {
        let models = AiModels::new(self.ai_endpoint.clone(), self.ai_key.clone(), self.ai_model.clone());
        Ok(Options { dir, secret: secret.clone(), models: models.map_err(anyhow::Error::msg)? })
    }
}
