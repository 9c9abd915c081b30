//! Has objects leave a process before they fill its heap, which would reset them all.
//!
//! Only the whole heap can be weighed, garbage included, and what a leaver frees shows only after the next collection.
//! So each step is taken because the heap has *grown*, and one that stays as it is costs no object its instance.
//!
//! | Each sixteenth of growth past | Who leaves, if that cuts nothing |
//! | --- | --- |
//! | Half | Those that are wanted and have no instance: the rest of a burst, and sleepers with sockets |
//! | Three quarters | Also a quarter of those that run, the longest unused first. So one that keeps growing is left alone |

use leasehold_runtime::{FILLED, Runtimes};
use metrics::counter;

use crate::host::Host;

const STEP: f32 = 1.0 / 16.0;
const NEARLY_FULL: f32 = 0.75;
const RUNNING_A_LEAVER: usize = 4;

/// The heap's least share since the last step.
#[derive(Default)]
pub struct Growth(f32);

impl Growth {
    /// Whether it is time for a step.
    pub fn note(&mut self, share: f32) -> bool {
        let is_due = share >= FILLED.max(self.0 + STEP);
        self.0 = if is_due { share } else { self.0.min(share) };
        is_due
    }
}

pub async fn relieve(host: &Host, runtimes: &Runtimes) -> std::convert::Infallible {
    loop {
        host.heap_grew.notified().await;
        if host.runner.seats() < 2 || !runtimes.has_heap_beside(&host.runner, &host.version) {
            continue;
        }
        let (mut running, mut leavers) = (Vec::new(), Vec::new());
        let grants = host.intake().granted();
        for grant in grants.into_iter().filter(|grant| grant.may_make_way(host)) {
            let worked =
                Some(host.intake()).filter(|it| it.is_running(&grant.key)).map(|it| it.worked(&grant.key));
            match worked {
                Some(worked) => running.push((worked.max(Some(grant.last_used())), grant)),
                None => leavers.extend(grant.idle_since().is_none().then_some(grant)),
            }
        }
        if host.runner.heap_share() >= NEARLY_FULL && host.runner.instances() > 1 {
            running.sort_unstable_by_key(|(used, _)| *used);
            let count = running.len().div_ceil(RUNNING_A_LEAVER);
            leavers.extend(running.into_iter().take(count).map(|(_, grant)| grant));
        }
        counter!("leasehold_object_heap_departures_total").increment(leavers.len() as u64);
        leavers.iter().for_each(|grant| grant.make_way(host));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_growth_past_half_of_the_heap_calls_for_a_step() {
        let mut growth = Growth::default();
        let shares = [0.1, 0.49, 0.5, 0.55, 0.5, 0.55, 0.57, 0.8, 0.8, 0.84, 0.6, 0.65, 0.67];
        assert_eq!(Vec::from_iter(shares.into_iter().filter(|it| growth.note(*it))), [0.5, 0.57, 0.8, 0.67]);
    }
}
