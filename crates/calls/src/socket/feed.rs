//! An object's *feed*: a hidden socket on which it sends its gathered messages. Its node is the entry, and to everything else it is
//! a guest like any other. So it passes the object's gate, sleeps with the object, and ends with its stay.

use std::sync::Arc;

use bytes::BytesMut;
use leasehold_objects::Company;

use super::{NOT_KEPT, Rejoining, audience::Audience, batch::Batch, host, opening};
use crate::{
    CallsNode,
    backlog::Backlog,
    callee,
    failure::Failure,
    line::Line,
    trunk::ObjectCall,
    wire::{
        self, build,
        http::id::REQUEST,
        socket::{self, Answer, Event},
    },
};

/// `glue/calls/hibernation.js` knows a feed by this start of its id. Its number follows.
const ID: &str = "feed ";

pub fn is_feed(id: &str) -> bool {
    id.starts_with(ID)
}

/// Opens a feed if the object has enough sockets, and none yet. `call` is that of one of them.
pub fn open_if_due(node: &Arc<CallsNode>, company: &Company, call: &ObjectCall) {
    if company.needs_feed()
        && let Some(number) = company.shared::<Audience>().begin_feed()
    {
        leasehold_tasks::spawn(run(node.clone(), company.clone(), call.clone(), number));
    }
}

async fn run(node: Arc<CallsNode>, company: Company, call: ObjectCall, number: u64) {
    let (audience, id) = (company.shared::<Audience>(), format!("{ID}{number}"));
    // The call is then refused by any later stay.
    company.expect(&id);
    let mut counted = None;
    let run_dry = async {
        company.until_none_but(&id).await;
        if let Some((batches, _)) = counted.insert(company.count_batches(number).await) {
            audience.until_spread(*batches).await;
        }
    };
    tokio::select! {
        ended = carry(&node, &audience, call, &id) => tracing::debug!(?ended, "an object's feed ended"),
        () = run_dry => {}
    }
    company.give_up(&id);
    audience.end_feed(match counted {
        Some(sent) => sent,
        None => company.count_batches(number).await,
    });
}

async fn carry(
    node: &Arc<CallsNode>,
    audience: &Audience,
    mut call: ObjectCall,
    id: &str,
) -> Result<(), Failure> {
    (call.nested, call.caller, call.cf) = (false, None, None);
    call.rejoins = Some(Box::new(Rejoining { id: id.into(), received: 0, is_due: true }));
    let backlog = node.backlogs.of_namespace(call.key().namespace);
    let (far, near, first) = opening(id, &backlog).await?;
    let started = callee::start(node, &call, &far, &first).await.or(Err(NOT_KEPT))?;
    host(node, started, far, REQUEST, 0);
    let Answer::Socket(_) = near.peek(|frames| socket::answer(frames, REQUEST, false)).await? else {
        return Err(NOT_KEPT);
    };
    take_batches(audience, &near, &backlog).await
}

async fn take_batches(audience: &Audience, line: &Line, backlog: &Backlog) -> Result<(), Failure> {
    let (mut read, mut out) = (line.receive_as_sent().await?, BytesMut::new());
    socket::accept(&read.frames, &mut out)?;
    loop {
        for frame in wire::frames(&read.frames) {
            match Event::of(frame, REQUEST)? {
                Event::Sent(question, payload) if !payload.is_close() => {
                    let batch = Batch::decode(payload.bytes(), backlog)?;
                    metrics::counter!("leasehold_socket_messages_gathered_total")
                        .increment(batch.deliveries.len() as u64);
                    audience.spread(batch)?;
                    build::empty_result(&mut out, question);
                }
                Event::Sent(..) | Event::Hushed | Event::Ended => return Ok(()),
                Event::Shortcut(export) => build::release(&mut out, export, 1),
                _ => {}
            }
        }
        line.flush(&mut out).await;
        read = line.receive_as_sent().await?;
    }
}
