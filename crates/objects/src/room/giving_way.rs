//! Ends a process whose memory the pool wants, if none of its objects has anything to do.
//!
//! A later alarm keeps no process, since the node wakes its object. Hibernating sockets go on in another process, which starts
//! at once. So theirs gives way only if that one will be much smaller.

use std::{sync::Arc, time::Duration};

use tokio::time::timeout;

use super::{LEAST_IDLE, LEAST_PLACES, end};
use crate::{host::Host, objects::ObjectsNode, timers::now_ms};

/// An object whose alarm is nearer would only be opened again.
const ALARM_NOTICE_MS: u64 = 1000;
/// A process that takes longer to say whether it has work has some.
const ASK_PATIENCE: Duration = Duration::from_millis(500);

pub async fn answer_notices(node: &ObjectsNode) {
    loop {
        for host in node.hosts.runtimes.hosts_given_notice().await {
            tokio::spawn(answer(host));
        }
    }
}

async fn answer(host: Arc<Host>) {
    let is_idle = is_at_rest(&host)
        && timeout(ASK_PATIENCE, has_work(&host)).await == Ok(false)
        && !host.runner.is_wanted_again();
    if is_idle {
        end(&host, "memory is short, and its objects have nothing to do");
    } else {
        host.runner.decline_notice();
    }
}

async fn has_work(host: &Host) -> bool {
    while host.runner.may_have_afterwork() {
        tokio::time::sleep(super::WAITING_PAUSE).await;
    }
    host.has_working_object().await
}

/// As far as can be told without asking the process.
fn is_at_rest(host: &Host) -> bool {
    let Ok(residents) = host.drained().map(|intake| intake.granted()) else { return false };
    let would_shrink = host.runner.vacancies() > host.runner.instances() + LEAST_PLACES as usize;
    // The others are being restored.
    residents.len() == host.runner.seats()
        && residents.iter().all(|grant| {
            let (is_uncalled, has_sockets) = (grant.idle_since().is_some(), grant.sockets() > 0);
            let (intake, key) = (host.intake(), &grant.key);
            (is_uncalled || has_sockets && would_shrink && !intake.is_running(key))
                && intake.worked(key).is_some_and(|at| at.elapsed() >= LEAST_IDLE)
                // One that is due may be waiting for a retry, and its process has the count.
                && intake.alarm(key).is_none_or(|at_ms| at_ms > now_ms() + ALARM_NOTICE_MS)
        })
}
