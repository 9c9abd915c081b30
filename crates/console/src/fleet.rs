//! Asks many nodes one question. A node that is dead or paused costs one time limit, and no more.

use std::{sync::Arc, time::Duration};

use axum::body::{Body, to_bytes};
use futures::{StreamExt, stream};
use http::Request;
use leasehold_control::Node;
use leasehold_model::Address;
use serde::de::DeserializeOwned;

use crate::Console;

const AT_ONCE: usize = 256;
const MAX_ANSWER_BYTES: usize = 16 << 20;

impl Console {
    /// The error says why there was no answer.
    pub(crate) async fn ask<T: DeserializeOwned>(
        &self,
        node: &Address,
        path: &str,
        patience: Duration,
    ) -> Result<T, String> {
        let exchange = async {
            let response = self.peers.request(node, Request::get(path).body(Body::empty())?).await?;
            let body = to_bytes(response.into_body(), MAX_ANSWER_BYTES).await?;
            Ok::<_, axum::BoxError>(serde_json::from_slice(&body)?)
        };
        let answer = self.env.timeout(patience, exchange).await;
        answer.map_err(|_| format!("no answer in {patience:?}"))?.map_err(|error| error.to_string())
    }

    /// In the order of the nodes' names.
    pub(crate) async fn ask_all<T: DeserializeOwned>(
        &self,
        path: &str,
        patience: Duration,
    ) -> Vec<(Arc<Node>, Result<T, String>)> {
        let ask =
            |node: Arc<Node>| async move { (node.clone(), self.ask(&node.address, path, patience).await) };
        let mut answers: Vec<_> =
            stream::iter(self.member.nodes()).map(ask).buffer_unordered(AT_ONCE).collect().await;
        answers.sort_by(|(a, _), (b, _)| a.name.cmp(&b.name));
        answers
    }
}
