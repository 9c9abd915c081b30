//! What the renewer tells every node. The authority's request may come in at any of them.

use axum::{Json, Router, body::Body, extract::State, routing::post};
use futures::future::join_all;
use http::{Request, header::CONTENT_TYPE};
use leasehold_model::Address;
use serde::{Deserialize, Serialize};

use super::{Acme, hosts::Wanted};
use crate::times::{LIST_EVERY, LOOK_EVERY, NEWS_PATIENCE, ORDER_PATIENCE};

const PATH: &str = "/certificates/news";

#[derive(Serialize, Deserialize)]
pub enum News {
    Challenge {
        token: String,
        answer: String,
    },
    Saved {
        file: String,
    },
    /// Earlier news did not arrive.
    Missed,
}

impl Acme {
    /// The answer, if this is the path of one of the cluster's own challenges. Any other is the tenant's to
    /// answer, whose origin may have a certificate of its own to renew.
    pub fn answer(&self, path: &str) -> Option<String> {
        let token = path.strip_prefix("/.well-known/acme-challenge/")?;
        Some(self.challenges.lock().get(token)?.0.clone())
    }

    /// For the peer port.
    pub fn peer_router(&self) -> Router {
        Router::new().route(PATH, post(hear)).with_state(self.clone())
    }

    /// This node is told as the others are.
    pub(super) async fn tell_all(&self, news: &News) {
        join_all(self.member.nodes().iter().map(|node| self.tell(&node.address, news))).await;
    }

    async fn tell(&self, node: &Address, news: &News) {
        let body = Body::from(serde_json::to_vec(news).expect("news is plain data"));
        let request = Request::post(PATH).header(CONTENT_TYPE, "application/json").body(body);
        let told = self.peers.request(node, request.expect("a constant head"));
        if !matches!(self.env.timeout(NEWS_PATIENCE, told).await, Ok(Ok(_))) {
            self.behind.lock().insert(node.clone());
        }
    }

    pub(super) async fn remind_forever(self) {
        loop {
            self.env.sleep(LOOK_EVERY).await;
            let behind = std::mem::take(&mut *self.behind.lock());
            if !behind.is_empty() {
                let nodes = self.member.nodes();
                let living = nodes.iter().filter(|node| behind.contains(&node.address));
                join_all(living.map(|node| self.tell(&node.address, &News::Missed))).await;
            }
        }
    }

    /// Catches up on missed news. A node misses all of it until it has joined, and between incarnations.
    pub(super) async fn follow_bucket(self) {
        self.member.ready().await;
        let mut lives = self.member.storage();
        loop {
            lives.mark_unchanged();
            let mut garbage = self.files.load_all().await;
            let catalog = self.member.catalog();
            garbage.extend(self.tls.issued.remove_useless(&catalog, &Wanted::by(&catalog)));
            if self.is_renewer() {
                self.files.delete(&garbage).await;
            }
            tokio::select! {
                () = self.env.sleep(self.env.jitter(LIST_EVERY)) => {}
                () = self.has_missed_news.notified() => {}
                Ok(()) = lives.changed() => {}
            }
        }
    }
}

async fn hear(State(acme): State<Acme>, Json(news): Json<News>) {
    match news {
        News::Challenge { token, answer } => {
            let (mut challenges, now) = (acme.challenges.lock(), acme.env.now());
            challenges.retain(|_, (_, until)| now < *until);
            challenges.insert(token, (answer, now + ORDER_PATIENCE));
        }
        News::Missed => acme.has_missed_news.notify_one(),
        // It goes on when the renewer stops waiting.
        News::Saved { file } => acme.env.clone().spawn(async move { acme.files.load(&file).await }),
    }
}
