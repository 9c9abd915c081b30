//! Seats a crowd that has moved before its object's process has it back.
//!
//! workerd takes a call to join each socket again, so a crowd needs seconds. But gathered messages need no line to the process. So
//! the owner takes such a call at once, spreads broadcasts to it, and makes the real call when that socket's turn has come.

use std::sync::Arc;

use leasehold_member::Miss;
use tokio::time::sleep;

use super::{
    NOT_KEPT, OVERLOAD_PAUSE,
    audience::{Audience, Place},
    feed, opening,
};
use crate::{
    CallsNode,
    callee::{self, StartedCall},
    failure::Failure,
    line::Line,
    trunk::ObjectCall,
};

/// Gives a call that has reached the process, and the socket's place if it has had one meanwhile.
pub async fn listen(
    node: &Arc<CallsNode>,
    started: Box<StartedCall>,
    entry: &Line,
) -> Result<(Box<StartedCall>, Option<Place>), Failure> {
    if !started.is_early {
        return Ok((started, None));
    }
    let (mut call, place, _returning) = take_seat(node, started, entry).ok_or(NOT_KEPT)?;
    leasehold_model::pause_point("socket-seated-early").await;
    // An entry that has hung up has its turn early too, and gives it back at once.
    let _turn =
        node.joins.take_turn(call.key(), entry.peek(|frames| (!frames.is_empty()).then_some(()))).await;
    // The process will write what it has queued, and nothing counts that until its answer has been read.
    place.close();
    call.rejoins.iter_mut().for_each(|socket| socket.is_due = true);
    Ok((Box::pin(start(node, &call, entry)).await?, Some(place)))
}

fn take_seat(
    node: &Arc<CallsNode>,
    mut started: Box<StartedCall>,
    entry: &Line,
) -> Option<(Box<ObjectCall>, Place, Option<Arc<()>>)> {
    let (company, call) = (started.visit.company(), started.upgrade.take()?);
    let place = company.shared::<Audience>().take_seat(started.visit.seat_of(&call.rejoins.as_ref()?.id)?)?;
    place.open(entry.outlet()?);
    feed::open_if_due(node, &company, &call);
    Some((call, place, started.visit.keep_returning()))
}

async fn start(node: &Arc<CallsNode>, call: &ObjectCall, entry: &Line) -> Result<Box<StartedCall>, Failure> {
    let id = call.rejoins.as_ref().map_or("", |socket| &socket.id);
    let (line, _sender, first) = opening(id, &node.backlogs.of_namespace(call.key().namespace)).await?;
    loop {
        if entry.is_given_up(&first) {
            return Err(Failure::LOST);
        }
        match callee::start(node, call, &line, &first).await {
            Ok(started) => return Ok(Box::new(started)),
            Err(Miss::Failed(failure)) if failure == Failure::OVERLOADED => sleep(OVERLOAD_PAUSE).await,
            Err(Miss::Failed(failure)) => return Err(failure),
            // The entry finds it again.
            Err(_) => return Err(Failure::LOST),
        }
    }
}
