//! Finds the shards behind stalled calls, so that the stalls of a lost node's objects can be told from the rest.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use anyhow::{Context, Result};
use futures::{StreamExt, stream};
use hmac::{Hmac, KeyInit, Mac};
use reqwest::Client;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use sha2::{Digest, Sha256};

use crate::{Operator, Stall, api_result};

const LOCATED_A_SECOND: usize = 100;
const PATIENCE: Duration = Duration::from_secs(45);
const PARALLEL: usize = 32;

/// An object that a call needs.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Dependency {
    /// `FUNCTION.TENANT.DOMAIN`
    pub host: String,
    pub class: &'static str,
    pub name: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LongStall {
    pub stall: Stall,
    /// Those of the objects that the call needed. One that could not be found out is missing.
    pub shards: Vec<u32>,
}

/// Keeps the longest stalls that began in each second, and locates as many as time allows, earliest first.
pub(crate) async fn locate(
    operator: &Operator,
    mut stalls: Vec<(Stall, Vec<Dependency>)>,
) -> Result<Vec<LongStall>> {
    stalls.sort_by_key(|(stall, _)| (stall.from.as_secs(), std::cmp::Reverse(stall.length)));
    let seconds = stalls.chunk_by(|(a, _), (b, _)| a.from.as_secs() == b.from.as_secs());
    let kept: Vec<_> = seconds.flat_map(|second| second.iter().take(LOCATED_A_SECOND)).collect();

    let client = Client::builder().no_proxy().timeout(Duration::from_secs(10)).build()?;
    let get = |path: &str| {
        api_result(client.get(format!("{}{path}", operator.api_url)).bearer_auth(&operator.api_token))
    };
    let tenants = get("/accounts").await.unwrap_or_default();
    let shard = async |object: &Dependency| {
        let mut labels = object.host.split('.');
        let (function, tenant) = labels.next().zip(labels.next()).context("a host with no tenant")?;
        let tenant = id_of(&tenants, tenant)?;
        let classes = get(&format!("/accounts/{tenant}/workers/durable_objects/namespaces")).await?;
        let namespace = id_of(&classes, &format!("{function}_{}", object.class))?;
        let location =
            get(&format!("/operator/objects/{namespace}/{}", object_id(namespace, &object.name))).await?;
        anyhow::Ok(serde_json::from_value::<u32>(location["shard"].clone())?)
    };
    let mut asked = HashSet::new();
    let objects = kept.iter().flat_map(|(_, objects)| objects).filter(|object| asked.insert(*object));
    let answers = stream::iter(objects)
        .map(async |object| (object, shard(object).await.ok()))
        .buffer_unordered(PARALLEL);
    let shards: HashMap<_, _> = answers.take_until(tokio::time::sleep(PATIENCE)).collect().await;
    let located = kept.iter().map(|(stall, objects)| LongStall {
        stall: stall.clone(),
        shards: objects.iter().filter_map(|object| *shards.get(object)?).collect(),
    });
    Ok(located.collect())
}

fn id_of<'a>(list: &'a Value, name: &str) -> Result<&'a str> {
    let item = list.as_array().and_then(|items| items.iter().find(|item| item["name"] == name));
    item.and_then(|item| item["id"].as_str()).with_context(|| format!("{name} is not listed"))
}

/// workerd's `idFromName`: half a keyed hash of the name, and then half a keyed hash of that.
fn object_id(namespace: &str, name: &str) -> String {
    let key = Hmac::<Sha256>::new_from_slice(&Sha256::digest(namespace)).expect("any length of key");
    let half = |bytes: &[u8]| key.clone().chain_update(bytes).finalize().into_bytes()[..16].to_vec();
    let first = half(name.as_bytes());
    hex::encode(&first) + &hex::encode(half(&first))
}
