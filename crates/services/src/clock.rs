//! The witness for the services' clock. That is the store, but a store on this machine shares its mistakes. So where
//! most other nodes are further from this machine's clock than the store is, their time is taken instead.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use axum::Router;
use futures::future::join_all;
use leasehold_bucket::Bucket;
use leasehold_model::Env;
use leasehold_native::NativeNode;

const CALL: &str = "clock";
const ASKED: usize = 5;
/// One node that differs is as likely to be wrong as this one.
const LEAST_ANSWERS: usize = 2;
const PATIENCE: Duration = Duration::from_secs(1);

pub(crate) fn router() -> Router {
    let machine = Env::system();
    NativeNode::receiver(CALL, move |()| std::future::ready(machine.wall_ms()))
}

/// The node's `env`, with a wall clock that is checked.
pub(crate) fn witnessed(node: &NativeNode, bucket: &Bucket) -> Env {
    let (asker, bucket) = (node.clone(), bucket.clone());
    let has_answered = Arc::new(OnceLock::new());
    node.env.witnessed_by(move || {
        let (node, bucket, has_answered) = (asker.clone(), bucket.clone(), has_answered.clone());
        async move {
            node.member.ready().await;
            let (store_ms, nodes_ms) = futures::join!(bucket.clock_ms(node.env.clone()), ask_nodes(&node));
            let (store_ms, own_ms) = (store_ms?, node.env.wall_ms());
            // The services wait for the first answer. Later ones can wait for the other nodes.
            let is_first = has_answered.set(()).is_ok();
            let Some(nodes_ms) = nodes_ms else { return is_first.then_some(store_ms) };
            let nodes_ms = median_nearest(nodes_ms, own_ms);
            Some(if nodes_ms.abs_diff(own_ms) > store_ms.abs_diff(own_ms) { nodes_ms } else { store_ms })
        }
    })
}

/// Empty if there are too few other nodes, and `None` if too few of them answer.
async fn ask_nodes(node: &NativeNode) -> Option<Vec<u64>> {
    let mut others = node.member.nodes();
    others.retain(|other| other.address != *node.member.address());
    if others.len() < LEAST_ANSWERS {
        return Some(Vec::new());
    }
    // Neighbours in the list may share a machine.
    others.sort_by_cached_key(|_| node.env.random());
    let asks = others
        .iter()
        .take(ASKED)
        .map(|other| node.env.timeout(PATIENCE, node.send::<u64>(&other.address, CALL, &())));
    let answers = Vec::from_iter(join_all(asks).await.into_iter().flatten().flatten());
    (answers.len() >= LEAST_ANSWERS).then_some(answers)
}

/// The time nearest to `own_ms` that no majority of the readings is before, or after.
fn median_nearest(mut readings: Vec<u64>, own_ms: u64) -> u64 {
    readings.sort_unstable();
    match readings.len() {
        0 => own_ms,
        count => own_ms.clamp(readings[(count - 1) / 2], readings[count / 2]),
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn only_a_majority_is_believed() {
        let readings = [&[][..], &[1, 50], &[1, 50, 50], &[1, 99], &[3, 1], &[50, 90, 99]];
        assert_eq!(readings.map(|it| super::median_nearest(it.into(), 50)), [50, 50, 50, 50, 3, 90]);
    }
}
