//! `leasehold revert --at`: takes an object, a class or a D1 database back to a time in its history.
//!
//! Each shard's owner does the work. All are asked first whether they could, so a gap in the history changes nothing.

use std::cell::Cell;

use anyhow::{Context, Result, ensure};
use axum::{
    Json, Router,
    body::Bytes,
    extract::{Path, Query, State},
    http::Method,
    routing::post,
};
use futures::{StreamExt, TryStreamExt, stream};
use jiff::Timestamp;
use leasehold_api::{ApiError, Client, Reply, ok, service::note};
use leasehold_member::{Miss, Owner, RouteError};
use leasehold_model::{Epoch, Format, GroupId, Jurisdiction, Kind, ObjectId, ObjectKey, ShardId};
use leasehold_services::has_history;
use leasehold_storage::{HistoryError, Storage};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::{Imports, Resolved, Selection, ids::Which, meter::shown, time};

const SHARDS_AT_ONCE: usize = 16;
const UNFINISHED: &str = "the revert is unfinished; run it again";

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Step {
    /// Gives the number of objects that would change.
    Check,
    /// Gives a ticket, after which no earlier order for the same objects begins.
    Ticket,
    Revert(u64),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Order {
    shard: ShardId,
    /// For a whole shard, its id only stands for that.
    key: ObjectKey,
    is_whole_shard: bool,
    at_ms: u64,
    step: Step,
}

pub fn parse_time(text: &str) -> Result<Timestamp> {
    text.parse()
        .ok()
        .context("give a time with its offset, such as 2026-07-13T08:46:42Z or 2026-07-13T10:46+02:00")
}

pub(super) async fn run(client: Client, selection: Selection, which: Which, at: Timestamp) -> Result<()> {
    let live: Resolved = client.call(Method::POST, &["data", "resolve"], json!(selection)).await?;
    ensure!(
        has_history(live.kind),
        "only classes and D1 databases have a history; revert this from a backup"
    );
    let only = match (live.kind, which.resolve(&live)?) {
        (Kind::Durable, only) => only,
        (_, None) => Some(live.signer().sign(ObjectId([0; 32]))),
        _ => anyhow::bail!("--name and --id are for a class"),
    };
    let (now_ms, groups): (u64, Vec<GroupId>) =
        client.call(Method::POST, &["data", "past", "survey"], json!({})).await?;
    let at_ms = at.as_millisecond().max(0).cast_unsigned();
    ensure!(at_ms <= now_ms, HistoryError::InFuture(now_ms));
    let key = |id| ObjectKey { kind: live.kind, namespace: live.id, id };
    let order =
        |shard, id| Order { shard, key: key(id), is_whole_shard: only.is_none(), at_ms, step: Step::Check };
    let of_shard =
        |shard: ShardId| order(shard, ObjectId(std::array::from_fn(|at| shard.0.to_le_bytes()[at % 4])));
    let orders = match only {
        Some(id) => vec![order(key(id).shard(live.group), id)],
        None => groups.into_iter().chain([live.group]).flat_map(GroupId::shards).map(of_shard).collect(),
    };

    let (client, done) = (&client, &Cell::new(0));
    let ask = async |step, order: Order| {
        client.call::<u64>(Method::POST, &["data", "past", step], json!(order)).await
    };
    let checks =
        stream::iter(&orders).map(async |order| ask("check", *order).await.map(|count| (*order, count)));
    let checks = checks.buffer_unordered(SHARDS_AT_ONCE).inspect(|_| done.update(|it| it + 1)).try_collect();
    let checked = shown(checks, || format!("Shards checked: {} of {}.", done.get(), orders.len())).await;
    let mut changed: Vec<(Order, u64)> = checked.context("nothing was changed")?;
    changed.retain(|(_, count)| *count > 0);

    done.set(0);
    let total: u64 = changed.iter().map(|(_, count)| count).sum();
    let reverts = stream::iter(changed).map(async |(order, count)| {
        let step = Step::Revert(ask("ticket", order).await?);
        // A large object takes longer than a call may.
        let query = [("order", json!(Order { step, ..order }).to_string())];
        client.upload(&["data", "past", "revert", &selection.tenant], &query, Vec::new().into()).await?;
        done.update(|it| it + count as usize);
        anyhow::Ok(())
    });
    let line = || format!("Objects put back: {} of {total}.", done.get());
    let outcome = shown(reverts.buffer_unordered(SHARDS_AT_ONCE).try_collect(), line).await;
    println!("{}", line());
    if total > 0 {
        println!("To undo this, revert with --at {}", time(now_ms));
    }
    outcome.context(UNFINISHED)
}

#[derive(Deserialize)]
struct OrderQuery {
    /// An [`Order`] as JSON.
    order: String,
}

impl Imports {
    /// A check changes nothing, so it has a route that a read-only token may use, and is not recorded.
    pub(super) fn past_routes() -> Router<Self> {
        let at_step =
            |step| async move |State(node), Json(order)| route(&node, Order { step, ..order }).await;
        Router::new()
            .route("/past/survey", post(survey))
            .route("/past/check", post(at_step(Step::Check)))
            .route("/past/ticket", post(at_step(Step::Ticket)))
            .route("/past/revert/{tenant}", post(revert))
    }

    pub(super) fn past_peer_routes() -> Router<Self> {
        Router::new().route("/past", post(obey_here))
    }

    async fn obey(
        &self,
        storage: &Storage,
        Order { shard, key, is_whole_shard, at_ms, step }: Order,
    ) -> Reply {
        let (tickets, epoch) = (&self.tickets, self.member.epoch(shard));
        let is_real = match step {
            Step::Check => false,
            Step::Ticket => return ok(tickets.issue(key, epoch)),
            Step::Revert(ticket) if tickets.redeem(key, epoch, ticket) => true,
            Step::Revert(_) => {
                return Err(ApiError::unavailable("the objects moved, or another command came for them"));
            }
        };
        match self.objects.revert(storage, (shard, key), is_whole_shard, at_ms, is_real).await {
            Ok(count) => ok(count),
            Err(error) if error.is_lasting() => Err(ApiError::invalid(error)),
            Err(error) => Err(ApiError::unavailable(error)),
        }
    }
}

/// The node's time, and the groups of the jurisdictions that have objects.
async fn survey(State(node): State<Imports>) -> Reply {
    let mut groups = node.member.open_groups();
    groups.retain(|group| Jurisdiction::ALL.iter().any(|area| area.group() == *group));
    ok((Timestamp::now().as_millisecond(), groups))
}

/// The path names the tenant, so that the request is in that tenant's audit record.
async fn revert(
    State(node): State<Imports>,
    Path(tenant): Path<String>,
    Query(query): Query<OrderQuery>,
) -> Reply {
    let order: Order = serde_json::from_str(&query.order).map_err(ApiError::invalid)?;
    let (catalog, namespace) = (node.member.catalog(), order.key.namespace.to_string());
    Selection { tenant, namespace, kind: Some(order.key.kind) }
        .resolve(&catalog)
        .map_err(ApiError::invalid)?;
    let name = catalog.namespace(order.key.namespace).map_or("", |it| &it.name);
    let which =
        if order.is_whole_shard { format!("shard {}", order.shard) } else { order.key.id.to_string() };
    note(&format!("{name} back to {}: {which}", time(order.at_ms)));
    route(&node, order).await.and(ok(()))
}

async fn route(node: &Imports, order: Order) -> Reply {
    node.member.format().require(Format::V0_6, "--at").map_err(ApiError::invalid)?;
    let attempt = |owner| async move {
        match owner {
            Owner::Local(storage) => node.obey(&storage, order).await,
            Owner::Remote { address, epoch } => {
                node.ask(&address, "/data/past".into(), json!((order, epoch)).to_string().into()).await
            }
        }
        .map_err(Miss::Failed)
    };
    node.member.with_owner(order.shard, attempt).await.map_err(|error| match error {
        RouteError::Failed(error) => error,
        lost => ApiError::unavailable(lost),
    })
}

async fn obey_here(State(node): State<Imports>, body: Bytes) -> Reply {
    let (order, epoch): (Order, Epoch) = serde_json::from_slice(&body).map_err(ApiError::invalid)?;
    node.obey(&node.member.hosting(order.shard, epoch).await.map_err(ApiError::unavailable)?, order).await
}
