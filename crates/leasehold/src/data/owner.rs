//! The node's side of `import` and `revert`. Any node takes the request, and passes it to the owner.

use std::{
    io,
    path::{Path, PathBuf},
    time::Duration,
};

use axum::{
    Json, Router,
    body::{Body, Bytes, to_bytes},
    extract::{DefaultBodyLimit, Query, State},
    http::{Request, StatusCode},
    routing::post,
};
use futures::TryStreamExt;
use leasehold_api::{ApiError, Reply, ok, require_operator};
use leasehold_backup::Source;
use leasehold_bucket::Bucket;
use leasehold_member::{Member, Miss, Owner, RouteError};
use leasehold_model::{Address, Epoch, FunctionId, Kind, ObjectKey, ShardId};
use leasehold_peer::Peers;
use leasehold_storage::{Change, OpenError, OpenObject, PAGE_BYTES, Remains, Storage};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::io::AsyncReadExt;
use tokio_util::io::StreamReader;

use super::{Selection, Tickets, losses};

/// A step of `accept-loss` says something of each lost shard.
const MOST_STEP_BYTES: usize = 256 << 20;
const PIECE_BYTES: u64 = 1 << 20;
/// The object serves nobody during an import, so a client that stalls is cut off.
const PIECE_PATIENCE: Duration = Duration::from_secs(30);

/// Each file's suffix and length. With none, the object is emptied.
pub type Index = Vec<(String, u64)>;

/// An import's body is an [`Index`] as JSON, and then the contents of its files, one after another.
#[derive(Serialize, Deserialize)]
pub struct Upload {
    pub key: ObjectKey,
    pub name: Option<String>,
    pub alarm_ms: Option<u64>,
    pub replace: bool,
    /// Without `replace`: overwrite it all the same if its owner can't read it.
    #[serde(default)]
    pub replace_if_lost: bool,
    /// For `replace`, from the owner's [`Tickets`].
    pub ticket: Option<u64>,
    /// Without `replace`: write it only if it is barred in this shard, with just this left of it.
    #[serde(default)]
    pub lost_in: Option<(ShardId, Remains)>,
    pub index_bytes: u32,
}

impl Upload {
    /// One that overwrites nothing.
    pub fn new(key: ObjectKey, name: Option<String>, alarm_ms: Option<u64>) -> Self {
        let (replace, replace_if_lost, ticket, lost_in, index_bytes) = Default::default();
        Self { key, name, alarm_ms, replace, replace_if_lost, ticket, lost_in, index_bytes }
    }
}

#[derive(Deserialize)]
struct UploadQuery {
    /// An [`Upload`] as JSON.
    upload: String,
    /// Between nodes: the epoch at which the receiver should own the shard.
    #[serde(default)]
    epoch: Epoch,
}

#[derive(Clone)]
pub struct Imports {
    pub member: Member,
    pub peers: Peers,
    pub objects: leasehold_objects::Objects,
    pub control: Bucket,
    /// An existing folder.
    pub scratch: PathBuf,
    pub tickets: Tickets,
}

impl Imports {
    pub fn admin_router(&self) -> Router {
        let routes = Router::new()
            .route("/resolve", post(resolve))
            .route("/fingerprint", post(fingerprint))
            .route("/lineage", post(lineage))
            .route("/ticket", post(ticket))
            .route("/import", post(import))
            .route("/losses", post(losses::step_everywhere).layer(DefaultBodyLimit::max(MOST_STEP_BYTES)))
            .route("/lost", post(losses::lost))
            .merge(Self::past_routes());
        Router::new().nest("/client/v4/operator/data", require_operator(routes)).with_state(self.clone())
    }

    pub fn peer_router(&self) -> Router {
        let routes = Router::new()
            .route("/ticket", post(ticket_here))
            .route("/import", post(import_here))
            .route("/losses", post(losses::step_here).layer(DefaultBodyLimit::max(MOST_STEP_BYTES)))
            .route("/lost", post(losses::lost_here))
            .merge(Self::past_peer_routes());
        Router::new().nest("/data", routes).with_state(self.clone())
    }

    fn locate(&self, query: &UploadQuery) -> Result<(ShardId, Upload), ApiError> {
        let upload: Upload = serde_json::from_str(&query.upload).map_err(ApiError::invalid)?;
        Ok((upload.lost_in.map_or_else(|| self.shard_of(upload.key), |(shard, _)| Ok(shard))?, upload))
    }

    fn shard_of(&self, key: ObjectKey) -> Result<ShardId, ApiError> {
        let catalog = self.member.catalog();
        let ObjectKey { kind, namespace, .. } = key;
        let tenant = match kind {
            Kind::CRON => catalog.function(FunctionId(namespace.0)).map(|function| function.tenant),
            _ => catalog.namespace(namespace).filter(|it| it.detail.kind() == kind).map(|it| it.tenant),
        };
        let tenant = tenant.and_then(|tenant| catalog.tenant(tenant));
        Ok(key.shard(tenant.ok_or_else(|| ApiError::invalid("no such namespace"))?.group))
    }

    pub(super) async fn ask(&self, peer: &Address, path: String, body: Body) -> Reply {
        let request = Request::post(path).body(body).map_err(ApiError::invalid)?;
        let (head, body) =
            self.peers.request(peer, request).await.map_err(ApiError::unavailable)?.into_parts();
        let body = to_bytes(Body::new(body), 1 << 20).await.map_err(ApiError::unavailable)?;
        let answer: Value = serde_json::from_slice(&body).map_err(|_| {
            ApiError::unavailable(format!("{peer} answered {}; it may run another release", head.status))
        })?;
        if head.status.is_success() {
            return Ok(Json(answer));
        }
        Err(ApiError::new(head.status, 10000, answer["errors"][0]["message"].as_str().unwrap_or_default()))
    }
}

async fn resolve(State(node): State<Imports>, Json(selection): Json<Selection>) -> Reply {
    ok(selection.resolve(&node.member.catalog()).map_err(ApiError::invalid)?)
}

async fn fingerprint(State(node): State<Imports>) -> Reply {
    ok(Source::fingerprint_of(&node.control).await.map_err(ApiError::unavailable)?)
}

async fn lineage(State(node): State<Imports>) -> Reply {
    ok(Source::lineage_of(&node.control).await.map_err(ApiError::unavailable)?)
}

async fn ticket(State(node): State<Imports>, Json(key): Json<ObjectKey>) -> Reply {
    let (shard, node) = (node.shard_of(key)?, &node);
    let attempt = |owner| async move {
        match owner {
            Owner::Local(_) => ok(node.tickets.issue(key, node.member.epoch(shard))),
            Owner::Remote { address, epoch } => {
                node.ask(&address, "/data/ticket".into(), json!((key, epoch)).to_string().into()).await
            }
        }
        .map_err(Miss::Failed)
    };
    node.member.with_owner(shard, attempt).await.map_err(unrouted)
}

async fn ticket_here(State(node): State<Imports>, body: Bytes) -> Reply {
    let (key, epoch) = serde_json::from_slice(&body).map_err(ApiError::invalid)?;
    ok(node.tickets.issue(key, epoch))
}

async fn import(
    State(node): State<Imports>,
    Query(query): Query<UploadQuery>,
    request: Request<Body>,
) -> Reply {
    let (shard, upload) = node.locate(&query)?;
    let (raw_query, mut body) =
        (request.uri().query().unwrap_or_default().to_owned(), Some(request.into_body()));
    let attempt = |owner| {
        let (node, upload, raw_query) = (&node, &upload, &raw_query);
        let body = body.take().expect("no attempt here asks to be repeated");
        async move {
            let outcome = match owner {
                Owner::Local(storage) => write(node, &storage, shard, upload, body).await,
                Owner::Remote { address, epoch } => {
                    node.ask(&address, format!("/data/import?{raw_query}&epoch={epoch}"), body).await
                }
            };
            outcome.map_err(Miss::Failed)
        }
    };
    node.member.with_owner(shard, attempt).await.map_err(unrouted)
}

pub(super) fn unrouted(error: RouteError<ApiError>) -> ApiError {
    match error {
        RouteError::Failed(error) => error,
        RouteError::Unavailable | RouteError::Cut => moved(),
    }
}

fn moved() -> ApiError {
    ApiError::unavailable("the object moved or lost its owner meanwhile; import it again with --replace")
}

async fn import_here(State(node): State<Imports>, Query(query): Query<UploadQuery>, body: Body) -> Reply {
    let (shard, upload) = node.locate(&query)?;
    let storage = node.member.hosting(shard, query.epoch).await.map_err(|_| moved())?;
    write(&node, &storage, shard, &upload, body).await
}

/// `None` if the object has state that the upload must not overwrite.
async fn open(
    storage: &Storage,
    shard: ShardId,
    upload: &Upload,
    scratch: &Path,
) -> Result<Option<OpenObject>, OpenError> {
    if upload.replace_if_lost {
        let dir = tempfile::tempdir_in(scratch).map_err(|error| OpenError::Unavailable(error.to_string()))?;
        return storage.open_if_lost(shard, upload.key, dir.path()).await;
    }
    // First so as not to disturb its holder, and again since that holder may have written meanwhile.
    let is_free = || async {
        Ok::<_, OpenError>(match upload.lost_in {
            Some((_, remains)) => storage.remains(shard, upload.key).await? == Some(remains),
            None => upload.replace || storage.describe(shard, upload.key).await?.is_none(),
        })
    };
    if !is_free().await? {
        return Ok(None);
    }
    let object = storage.open_to_replace(shard, upload.key).await?;
    Ok(is_free().await?.then_some(object))
}

/// The object keeps its old state unless the whole body arrives.
async fn write(node: &Imports, storage: &Storage, shard: ShardId, upload: &Upload, body: Body) -> Reply {
    let object = open(storage, shard, upload, &node.scratch).await.map_err(|error| match error {
        OpenError::NotHere | OpenError::Deposed => moved(),
        other => ApiError::unavailable(other),
    })?;
    let Some(object) = object else {
        let why = if upload.replace_if_lost {
            // A client that is still sending would miss the answer.
            _ = body.into_data_stream().try_for_each(async |_| Ok(())).await;
            "its owner could still read it, and has saved it again, so it needs no revert"
        } else if upload.lost_in.is_some() {
            "the object moved, or another command came for it meanwhile"
        } else {
            "the object has state; --replace overwrites it"
        };
        return Err(ApiError::new(StatusCode::CONFLICT, 10000, why));
    };
    let is_newest = |ticket| node.tickets.redeem(upload.key, object.epoch(), ticket);
    if upload.replace && !upload.ticket.is_some_and(is_newest) {
        return Err(ApiError::unavailable(
            "the object moved, or another command came for it meanwhile; try again",
        ));
    }
    tokio::select! {
        staged = stage(&object, upload.index_bytes, body) => staged.map_err(|error| ApiError::invalid(format!("{error:#}")))?,
        () = object.wanted_back() => return Err(moved()),
    }
    let mut last = Change::new();
    last.set_alarm(upload.alarm_ms);
    upload.name.iter().for_each(|name| last.set_name(name));
    object.commit_replacement(last).map_err(|_| moved())?;
    object.gate().pass().await.map_err(|_| moved())?;
    tracing::info!(object = %upload.key, bytes = object.size(), "imported");
    ok(())
}

async fn stage(object: &OpenObject, index_bytes: u32, body: Body) -> anyhow::Result<()> {
    let mut body = StreamReader::new(body.into_data_stream().map_err(io::Error::other));
    let (mut index, mut front) = (Vec::new(), (&mut body).take(index_bytes.into()));
    tokio::time::timeout(PIECE_PATIENCE, front.read_to_end(&mut index)).await??;
    for (suffix, length) in &serde_json::from_slice::<Index>(&index)? {
        let mut change = Change::new();
        change.set_pages(suffix, 0);
        object.stage(change)?;
        for start in (0..*length).step_by(PIECE_BYTES as usize) {
            let mut piece = vec![0; (length - start).min(PIECE_BYTES) as usize];
            tokio::time::timeout(PIECE_PATIENCE, body.read_exact(&mut piece)).await??;
            let mut change = Change::new();
            for (index, page) in ((start / PAGE_BYTES as u64) as u32..).zip(piece.chunks(PAGE_BYTES)) {
                change.put_page(suffix, index, page);
            }
            object.room().await?;
            object.stage(change)?;
        }
    }
    Ok(())
}
