//! Which of Cloudflare's programs deploys a project, and how it is called.

use std::{
    ffi::OsString,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use leasehold_runtime::Tools;

/// The last is where build tools such as Vite tell Wrangler about the config that they wrote.
const WRANGLERS_CONFIGS: [&str; 4] =
    ["wrangler.jsonc", "wrangler.json", "wrangler.toml", ".wrangler/deploy/config.json"];
const CFS_CONFIG: &str = "cloudflare.config.ts";

#[derive(Clone, Copy, PartialEq)]
pub enum Tool {
    Wrangler,
    Cf,
}

pub struct Project {
    pub tool: Tool,
    pub folder: PathBuf,
    /// For the tool's `deploy`.
    pub arguments: Vec<OsString>,
}

impl Project {
    /// `path` is its folder or its config. A folder with both tools' configs is Wrangler's.
    pub fn at(path: &Path, env: Option<&str>, mut arguments: Vec<OsString>) -> Result<Self> {
        let mut folder =
            path.canonicalize().with_context(|| format!("cannot find the project {}", path.display()))?;
        let config = folder.is_file().then(|| folder.clone());
        folder = config.as_deref().and_then(Path::parent).map_or(folder, Path::to_owned);
        let has = |name: &str| folder.join(name).is_file();
        let tool = match &config {
            Some(config) if config.ends_with(CFS_CONFIG) => Tool::Cf,
            Some(_) => Tool::Wrangler,
            None if WRANGLERS_CONFIGS.into_iter().any(has) => Tool::Wrangler,
            None if has(CFS_CONFIG) => Tool::Cf,
            None => {
                ensure!(
                    env.is_some() || !arguments.is_empty(),
                    "{} has no wrangler.jsonc, wrangler.json, wrangler.toml or {CFS_CONFIG}",
                    folder.display()
                );
                Tool::Wrangler
            }
        };
        match tool {
            Tool::Wrangler => {
                arguments.extend(env.map(|name| format!("--env={name}").into()));
                arguments.extend(config.into_iter().flat_map(|config| ["--config".into(), config.into()]));
            }
            Tool::Cf => {
                arguments.extend(env.map(|name| format!("--mode={name}").into()));
                // Or it would look for updates.
                arguments.push("--quiet".into());
            }
        }
        Ok(Self { tool, folder, arguments })
    }

    /// The tool's script, to be run with `node`.
    pub async fn script(&self) -> Result<PathBuf> {
        let own = |script: &str| {
            let places = self.folder.ancestors().map(|folder| folder.join("node_modules").join(script));
            places.into_iter().find(|path| path.is_file())
        };
        match self.tool {
            Tool::Wrangler => match own("wrangler/bin/wrangler.js") {
                Some(own) => Ok(own),
                None => Ok(Tools::new(Tools::default_cache()).wrangler().await?),
            },
            // Its config imports it, so no other copy would do.
            Tool::Cf => own("cf/bin/cf").with_context(|| {
                format!("{CFS_CONFIG} needs the package cf; install the project's packages")
            }),
        }
    }
}

impl std::fmt::Display for Tool {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str(match self {
            Self::Wrangler => "Wrangler",
            Self::Cf => "cf",
        })
    }
}
