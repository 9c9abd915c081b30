//! The caller's node: checks what a stub points at, finds its callee, and relays the call.
//!
//! A call's first frames are kept until an owner accepts them. They go to another owner only after
//! "not here", or if they never left. Anything else that goes wrong on the way is a retryable
//! error, since the call may have run.

use std::{io, sync::Arc};

use bytes::BytesMut;
use leasehold_annex::Held;
use leasehold_control::{Miss, Owner, RouteError};
use leasehold_model::{Address as PeerAddress, Epoch, ObjectKey, ShardId};
use leasehold_runtime::Origin;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::UnixStream,
};

use crate::{
    Node,
    address::Address,
    callee::{self, Attended},
    desk::Desk,
    destination::Destination,
    failure::Failure,
    line::{Line, Verdict},
    order::Turn,
    service,
    switch::{Arrival, Switch},
    trunk::ObjectCall,
};

pub async fn serve(node: Arc<Node>, origin: Origin, mut stream: Held<UnixStream>) {
    let Ok(unread) = skip_tunnel_request(&mut stream).await else { return };
    let desk = Desk { node: node.clone(), process: origin.process, version: origin.version.clone() };
    let (gate, origin) = (origin.gate.clone(), Arc::new(origin));
    let order = node.orders.of(origin.process);
    let arrive = |line: Line, Arrival { address, cf, is_fetch }| {
        let Address { place, target } = match address {
            Ok(address) => address,
            Err(failure) => return line.fail(failure),
        };
        let (node, origin, turn) = (node.clone(), origin.clone(), order.join(place));
        match node.notary.check(&origin.version, target) {
            Ok(Destination::Object { key, name }) => drop(tokio::spawn(async move {
                let failure = call_object(&node, &origin, &line, turn, key, name, cf).await;
                line.fail(failure);
            })),
            Ok(Destination::Service(service)) => drop(tokio::spawn(async move {
                let (Ok(failure) | Err(failure)) =
                    service::call(&node, &origin, &line, turn, service, cf, is_fetch).await;
                line.fail(failure);
            })),
            Err(failure) => {
                turn.pass();
                line.fail(failure);
            }
        }
    };
    Switch::for_caller(desk).serve_caller(stream, unread, gate, arrive).await;
}

/// An `external` service asks for a tunnel before it speaks Cap'n Proto. A debug port doesn't.
async fn skip_tunnel_request(stream: &mut Held<UnixStream>) -> io::Result<BytesMut> {
    const REQUEST: &[u8] = b"CONNECT node HTTP/1.1\r\n\r\n";
    // A debug port's first frame is longer than this.
    let mut start = [0; REQUEST.len()];
    stream.read_exact(&mut start).await?;
    if start != REQUEST {
        return Ok(start[..].into());
    }
    stream.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await?;
    Ok(BytesMut::new())
}

/// An owner that has accepted a call.
enum Callee {
    Local(Attended),
    Remote(Line, Epoch),
}

/// Relays a call until it ends, and says what to tell whatever is still waiting on it.
async fn call_object(
    node: &Arc<Node>,
    origin: &Origin,
    line: &Line,
    mut turn: Turn,
    key: ObjectKey,
    name: Option<String>,
    cf: Option<String>,
) -> Failure {
    let first = match line.receive().await {
        Ok(first) => first,
        Err(failure) => {
            turn.pass();
            return failure;
        }
    };
    let started = async {
        turn.wait().await?;
        let call = ObjectCall::new(shard_of(node, origin, key)?, key, name, cf, origin.gate.is_some());
        Ok((call.shard, start(node, &call, &first.frames).await?))
    };
    let (shard, callee) = match started.await {
        Ok(started) => started,
        Err(failure) => {
            metrics::counter!("leasehold_object_calls_refused_total").increment(1);
            turn.fail(Failure::clone(&failure));
            return failure;
        }
    };
    drop((turn, first));
    match callee {
        Callee::Local(attended) => attended.relay(line).await,
        Callee::Remote(owner, epoch) => tokio::select! {
            biased;
            failure = line.join(&owner, |_| ()) => failure,
            () = node.member.lost(shard, epoch) => Failure::RESET,
        },
    }
}

/// The object's shard, if it is the caller's tenant's. That is known by the socket.
fn shard_of(node: &Node, origin: &Origin, key: ObjectKey) -> Result<ShardId, Failure> {
    let catalog = node.member.catalog();
    let namespace = catalog.namespace(key.namespace).filter(|it| it.tenant == origin.tenant);
    let tenant = namespace.and_then(|namespace| catalog.tenant(namespace.tenant));
    tenant.map(|tenant| key.shard(tenant.group)).ok_or(Failure::GONE)
}

async fn start(node: &Arc<Node>, call: &ObjectCall, frames: &[u8]) -> Result<Callee, Failure> {
    let attempt = move |owner| async move {
        match owner {
            Owner::Local(_) => callee::start(node, call, frames).await.map(Callee::Local),
            Owner::Remote { address, epoch } => start_remotely(node, &address, epoch, call, frames).await,
        }
    };
    node.member.with_owner(call.shard, attempt).await.map_err(|error| match error {
        RouteError::Unavailable => Failure::UNAVAILABLE,
        RouteError::Cut => Failure::RESET,
        RouteError::Failed(failure) => failure,
    })
}

async fn start_remotely(
    node: &Node,
    owner: &PeerAddress,
    epoch: Epoch,
    call: &ObjectCall,
    frames: &[u8],
) -> Result<Callee, Miss<Failure>> {
    let send = async { node.trunks.to(owner).await?.open(epoch, call, frames).await };
    let line = node.member.dial(call.shard, epoch, send).await?;
    match line.verdict().await.map_err(Miss::Failed)? {
        Verdict::Accepted => Ok(Callee::Remote(line, epoch)),
        Verdict::NotHere(epoch) => Err(Miss::NotHere { epoch }),
    }
}
