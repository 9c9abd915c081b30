//! Settings from a TOML file. Its keys are the flags of `node` and `coordinator`, so one file can
//! serve both. A flag beats its environment variable, which beats the file.

use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use clap::{Command, Parser};
use toml::{Table, Value};

const ROLES: [&str; 2] = ["node", "coordinator"];

/// Parses the command line, with defaults from the file that `--config` names.
pub fn parse<Cli: Parser>() -> anyhow::Result<Cli> {
    let mut command = Cli::command();
    let first_look = command.clone().ignore_errors(true).get_matches();
    if let Some((role, flags)) = first_look.subcommand()
        && ROLES.contains(&role)
        && let Some(path) = flags.get_one::<PathBuf>("config")
    {
        command = with_defaults(command, role, path).with_context(|| format!("in {}", path.display()))?;
    }
    Ok(Cli::from_arg_matches(&command.get_matches())?)
}

fn with_defaults(mut command: Command, role: &str, path: &Path) -> anyhow::Result<Command> {
    let text = std::fs::read_to_string(path)?;
    // The parser's own report quotes the line, which may hold the secret.
    let settings: Table = text.parse().map_err(|error: toml::de::Error| {
        let before = error.span().and_then(|span| text.get(..span.start)).unwrap_or_default();
        anyhow::anyhow!("line {}: {}", before.matches('\n').count() + 1, error.message())
    })?;
    for (key, value) in settings {
        let flag = key.replace('_', "-");
        let find = |role: &str| {
            let mut flags = command.find_subcommand(role)?.get_arguments();
            flags.find(|known| known.get_long() == Some(&flag)).map(|known| known.get_id().clone())
        };
        match find(role) {
            Some(id) => {
                let values = texts(value).with_context(|| format!("`{key}`"))?;
                let set = |flag: clap::Arg| {
                    // A value may be the secret, which `--help` must not show. A switch shows none.
                    let shows_value = flag.get_action().takes_values();
                    flag.required(false).default_values(values).hide_default_value(shows_value)
                };
                command = command.mut_subcommand(role, |role| role.mut_arg(id, set));
            }
            None if ROLES.into_iter().any(|other| find(other).is_some()) => {}
            None => bail!("`{key}` is not a setting; `leasehold {role} --help` lists them"),
        }
    }
    Ok(command)
}

fn texts(value: Value) -> anyhow::Result<Vec<String>> {
    Ok(match value {
        Value::String(text) => vec![text],
        Value::Array(items) => items.into_iter().map(texts).collect::<anyhow::Result<Vec<_>>>()?.concat(),
        Value::Table(_) => bail!("a setting is a value or a list, not a table"),
        other => vec![other.to_string()],
    })
}
