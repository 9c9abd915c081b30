//! Follows a fleet during a run: which nodes were expired, what they owned, and how many puts the stores took.

use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::Result;
use futures::future::try_join_all;
use rand::seq::IndexedRandom;
use reqwest::Client;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::{Machine, Machines, Role};
use crate::{Operator, api_result};

const INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default, Serialize, Deserialize)]
pub struct Watched {
    pub losses: Vec<Loss>,
    /// Running totals, by Unix time.
    pub puts: BTreeMap<u64, u64>,
    pub shards_moved: BTreeMap<u64, u64>,
}

/// A node that ended without having drained.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Loss {
    pub node: String,
    /// The Unix time of the last renewal that was seen. The fault came up to one look later.
    pub time: f64,
    /// Ranges, each without its end.
    pub shards: Vec<(u32, u32)>,
}

#[derive(Deserialize)]
struct Status {
    nodes: Vec<ListedNode>,
    shards: Vec<Run>,
    shards_moved: u64,
    shards_failed_over: u64,
}

#[derive(Deserialize)]
struct ListedNode {
    incarnation: Value,
    name: String,
    standing: String,
    silent_ms: f64,
}

#[derive(Deserialize)]
struct Run {
    span: (u32, u32),
    owner: Value,
}

/// Looks every two seconds until a Unix time, and hands `save` all that it has seen after each look.
pub async fn watch(
    machines: &Machines,
    token: &Operator,
    until: u64,
    save: impl Fn(&Watched) -> Result<()>,
) -> Result<()> {
    let client = Client::builder().no_proxy().timeout(INTERVAL).build()?;
    let (api_urls, mut watched, mut living) = (machines.api_urls(), Watched::default(), HashMap::new());
    let mut failed_over = 0;
    let mut looks = tokio::time::interval(INTERVAL);
    looks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    while now() < until as f64 {
        looks.tick().await;
        let (time, api_url) = (now(), api_urls.choose(&mut rand::rng()).expect("a node"));
        let request = client.get(format!("{api_url}/operator/status")).bearer_auth(&token.api_token);
        let stores = machines.with(Role::Control).chain(machines.with(Role::Store));
        let (status, puts) =
            tokio::join!(api_result(request), try_join_all(stores.map(|store| puts(&client, store))));
        // A node or store that has a fault gives no answer, and the next look makes up for it.
        watched.puts.extend(puts.ok().map(|puts| (time as u64, puts.iter().sum())));
        if let Ok(mut answer) = status
            && let Some(status) = serde_json::from_value::<Option<Status>>(answer["coordinator"].take())?
        {
            watched.shards_moved.insert(time as u64, status.shards_moved);
            for loss in status.losses(&mut living, &mut failed_over, time) {
                eprintln!("{} was expired; it was last heard from at {:.1}", loss.node, loss.time);
                watched.losses.push(loss);
            }
        }
        save(&watched)?;
    }
    Ok(())
}

impl Status {
    /// `living` holds, by incarnation, what each node's loss would be.
    fn losses(&self, living: &mut HashMap<Value, Loss>, failed_over: &mut u64, time: f64) -> Vec<Loss> {
        let mut before = std::mem::take(living);
        for node in self.nodes.iter().filter(|node| node.standing != "expired") {
            before.remove(&node.incarnation);
            if node.standing != "draining" {
                let shards = self
                    .shards
                    .iter()
                    .filter(|run| run.owner == node.incarnation)
                    .map(|run| run.span)
                    .collect();
                let loss = Loss { node: node.name.clone(), time: time - node.silent_ms / 1e3, shards };
                living.insert(node.incarnation.clone(), loss);
            }
        }
        // A node may also drain and leave between two looks, but then no shard fails over.
        let any_failed = std::mem::replace(failed_over, self.shards_failed_over) != self.shards_failed_over;
        let is_listed = |incarnation: &Value| self.nodes.iter().any(|node| node.incarnation == *incarnation);
        before
            .into_iter()
            .filter(|(incarnation, _)| any_failed || is_listed(incarnation))
            .map(|(_, loss)| loss)
            .collect()
    }
}

async fn puts(client: &Client, store: &Machine) -> Result<u64> {
    let url = format!("http://{}:{}/minio/metrics/v3/api/requests", store.host, store.port());
    let text = client.get(url).send().await?.error_for_status()?.text().await?;
    let counts = text.lines().filter(|line| line.starts_with(r#"minio_api_requests_total{name="PutObject""#));
    Ok(counts.filter_map(|line| line.rsplit(' ').next()?.parse::<f64>().ok()).sum::<f64>() as u64)
}

/// As a Unix time.
pub fn now() -> f64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64()
}
