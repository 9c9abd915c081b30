//! Lists a class's objects, a page at a time, by shard and then by id. No object is woken.
//!
//! An id fixes its shard, so the last one of a page is the whole cursor, and outlasts any move. An object that has
//! state from the first page to the last is listed once. A page that can't be known to be whole is an error.

use axum::{
    Json, Router,
    body::{Body, to_bytes},
    extract::State,
    routing::{get, post},
};
use http::{Request, header::CONTENT_TYPE};
use leasehold_member::{Miss, Owner, RouteError};
use leasehold_model::{Address, Epoch, GroupId, Kind, NamespaceId, ObjectId, ObjectKey, ShardId};
use leasehold_storage::{Fault, Storage};
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::{
    Api,
    auth::Call,
    envelope::{ApiError, Reply, ok, parse_id},
};

const PATH: &str = "/api/objects";
const USUAL_PAGE: usize = 1000;
const LONGEST_PAGE: usize = 10_000;
const ANSWER_BYTES: usize = 4 << 20;

pub fn router() -> Router<Api> {
    Router::new().route("/workers/durable_objects/namespaces/{namespace}/objects", get(list))
}

pub fn peer_router() -> Router<Api> {
    let answer = async |State(api): State<Api>, Json((question, epoch)): Json<(Question, Epoch)>| {
        Json(match api.member.hosting(question.shard, epoch).await {
            Ok(storage) => question.answer(&storage).await,
            Err(_) => Answer::NotHere,
        })
    };
    Router::new().route(PATH, post(answer))
}

/// For the owner of `shard`, which goes on through the group's next shards for as long as it has them.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Question {
    namespace: NamespaceId,
    shard: ShardId,
    after: Option<(ShardId, ObjectId)>,
    limit: usize,
}

#[derive(Serialize, Deserialize)]
enum Answer {
    /// If there are fewer than the limit, they are all that lie before `next`.
    Found {
        ids: Vec<ObjectId>,
        next: ShardId,
    },
    /// Or not at the moment.
    NotHere,
    Damaged,
}

impl Question {
    async fn answer(self, storage: &Storage) -> Answer {
        let is_here =
            |shard: &ShardId| shard.group() == self.shard.group() && storage.serving_epoch(*shard).is_some();
        let (mut ids, mut next, mut stride) = (Vec::new(), self.shard, 1);
        // Each look reads whole shards. Doubling takes few looks for a small class, and few shards for a large one.
        while ids.len() < self.limit
            && let Some(last) = (next.0..next.0 + stride).map(ShardId).take_while(is_here).last()
        {
            let found = match storage.list(next..=last, self.namespace).await {
                Ok(Some(found)) => found,
                Err(Fault::Damaged(_)) => return Answer::Damaged,
                Ok(None) | Err(Fault::Unavailable(_)) => break,
            };
            let later = found.into_iter().filter(|place| Some(*place) > self.after);
            ids.extend(later.map(|(_, id)| id).take(self.limit - ids.len()));
            (next, stride) = (ShardId(last.0 + 1), stride * 2);
        }
        if next == self.shard { Answer::NotHere } else { Answer::Found { ids, next } }
    }

    async fn send(self, api: &Api, owner: &Address, epoch: Epoch) -> Option<Answer> {
        let request = Request::post(PATH).header(CONTENT_TYPE, "application/json");
        let request = request.body(Body::from(json!((self, epoch)).to_string())).ok()?;
        let answer = api.peers.request(owner, request).await.ok()?.into_body();
        serde_json::from_slice(&to_bytes(answer, ANSWER_BYTES).await.ok()?).ok()
    }

    /// It changes nothing, so it is asked again after any failure.
    async fn ask(self, api: &Api) -> Result<(Vec<ObjectId>, ShardId), RouteError<()>> {
        let attempt = |owner| async move {
            let answer = match owner {
                Owner::Local(storage) => self.answer(&storage).await,
                Owner::Remote { address, epoch } => {
                    api.member.dial(self.shard, epoch, self.send(api, &address, epoch)).await?
                }
            };
            match answer {
                Answer::Found { ids, next } => Ok((ids, next)),
                Answer::NotHere => Err(Miss::NotHere { epoch: Epoch::default() }),
                Answer::Damaged => Err(Miss::Failed(())),
            }
        };
        api.member.with_owner(self.shard, attempt).await
    }
}

async fn list(call: Call) -> Reply {
    let class = parse_id(call.param("namespace")).and_then(|id| call.catalog.namespace(id));
    let class = class.filter(|it| it.tenant == call.tenant.id && it.detail.kind() == Kind::Durable);
    let namespace =
        class.ok_or_else(|| ApiError::missing(10066, "there is no such Durable Object namespace"))?.id;
    let limit = call.query("limit").map_or(Some(USUAL_PAGE), |text| text.parse().ok());
    let limit = limit.filter(|limit| (1..=LONGEST_PAGE).contains(limit));
    let limit = limit.ok_or_else(|| ApiError::invalid(format!("limit must be from 1 to {LONGEST_PAGE}")))?;
    let cursor = call.query("cursor").filter(|text| !text.is_empty()).map(str::parse).transpose();
    let cursor = cursor.map_err(|_| ApiError::invalid("that is not a cursor from an earlier page"))?;
    let after =
        cursor.map(|id| (ObjectKey { kind: Kind::Durable, namespace, id }.shard(call.tenant.group), id));

    let mut groups = call.member.open_groups();
    groups.retain(|group| group.jurisdiction().is_some());
    groups.push(call.tenant.group);
    groups.sort();
    let (mut ids, mut next) = (Vec::new(), after.map_or(ShardId(0), |(shard, _)| shard));
    for shard in groups.into_iter().flat_map(GroupId::shards) {
        // One more than the page shows that another follows.
        if shard >= next && ids.len() <= limit {
            let question = Question { namespace, shard, after, limit: limit + 1 - ids.len() };
            let (found, reached) = question.ask(&call).await.map_err(|error| match error {
                RouteError::Failed(()) => ApiError::damaged(
                    "stored state is damaged, so the list might lack objects; the operator can run `leasehold verify`",
                ),
                _ => ApiError::unavailable("some objects have no owner that can list them just now; try again"),
            })?;
            ids.extend(found);
            next = reached;
        }
    }
    let cursor = if ids.len() > limit { ids[limit - 1].to_string() } else { String::new() };
    ids.truncate(limit);
    let mut reply =
        ok(Vec::from_iter(ids.iter().map(|id| json!({ "id": id.to_string(), "hasStoredData": true }))))?;
    // Cloudflare's documents have the first form, and its libraries read the second.
    reply["result_info"] = json!({ "count": ids.len(), "cursor": cursor, "cursors": { "after": cursor } });
    Ok(reply)
}
