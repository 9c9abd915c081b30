//! Gives the D1 databases that a deploy creates their `database_name`, which Wrangler doesn't upload.

use std::{collections::BTreeSet, ffi::OsString, path::Path};

use anyhow::{Context, Result, ensure};
use leasehold_api::Client;
use reqwest::Method;
use serde::Deserialize;
use serde_json::{Value, json};

/// Prints the config's databases as the project's own Wrangler reads them, on its last line.
const READ_CONFIG: &str = "
    const [script, ...args] = process.argv.slice(1);
    const options = { config: { type: 'string', short: 'c' }, env: { type: 'string', short: 'e' } };
    const { config, env } = require('node:util').parseArgs({ args, options, strict: false }).values;
    const { unstable_readConfig } = require(require('node:path').join(script, '../..'));
    const read = unstable_readConfig({ config, env }, { useRedirectIfAvailable: true, hideWarnings: true });
    console.log(JSON.stringify(read.d1_databases));";

#[derive(Deserialize)]
struct Configured {
    database_id: Option<String>,
    database_name: Option<String>,
}

pub async fn ids(client: &Client, account: &str) -> Result<BTreeSet<String>> {
    let all: Vec<Value> = client.call_account(Method::GET, account, &["d1", "database"], Value::Null).await?;
    Ok(all.iter().filter_map(|database| Some(database["uuid"].as_str()?.to_owned())).collect())
}

/// Names those that are not among `before`. `wrangler` is its script, and then the deploy's arguments.
pub async fn name_new(
    client: &Client,
    account: &str,
    before: &BTreeSet<String>,
    folder: &Path,
    wrangler: &[OsString],
) -> Result<()> {
    let new = &ids(client, account).await? - before;
    if new.is_empty() {
        return Ok(());
    }
    let output = super::node_in(folder).args(["--eval", READ_CONFIG, "--"]).args(wrangler).output().await?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let printed = String::from_utf8(output.stdout)?;
    for database in serde_json::from_str::<Vec<Configured>>(printed.lines().last().context("no answer")?)? {
        if let Some((id, name)) =
            database.database_id.filter(|id| new.contains(id)).zip(database.database_name)
        {
            let path = ["d1", "database", &id];
            client.call_account::<Value>(Method::PUT, account, &path, json!({ "name": name })).await?;
        }
    }
    Ok(())
}
