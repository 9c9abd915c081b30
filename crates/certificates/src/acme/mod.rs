//! Certificates by ACME, for the hosts that tenants are granted.
//!
//! One node, the *renewer*, orders them and saves each in the bucket. Every node answers the
//! authority's challenges and serves the results. Nothing depends on there being only one renewer:
//! while nodes disagree, the worst is a second order.

mod hosts;
mod news;
mod order;
mod renewer;
mod schedule;
mod shelf;

use std::{
    collections::{HashMap, HashSet},
    ops::Deref,
    sync::Arc,
};

use leasehold_bucket::Bucket;
use leasehold_control::{Node, Standing};
use leasehold_member::Member;
use leasehold_model::{Address, Env, Tick};
use leasehold_peer::{Peers, Secret};
use parking_lot::Mutex;
pub(crate) use shelf::Shelf;
use url::Url;

use self::{hosts::Wanted, schedule::Schedule, shelf::Files};
use crate::{Tls, Trouble};

pub struct Authority {
    pub directory: Url,
    /// An address for its notices.
    pub email: Option<String>,
}

pub struct Parts {
    pub authority: Authority,
    pub tls: Tls,
    pub env: Env,
    pub member: Member,
    pub peers: Peers,
    pub bucket: Bucket,
    pub secret: Secret,
}

#[derive(Clone)]
pub struct Acme(Arc<Shared>);

pub struct Shared {
    authority: Authority,
    tls: Tls,
    env: Env,
    member: Member,
    peers: Peers,
    files: Files,
    /// The answer for each token, and when it may be forgotten.
    challenges: Mutex<HashMap<String, (String, Tick)>>,
    schedule: Mutex<Schedule>,
    /// Its lock lets only one order make the account.
    account: tokio::sync::Mutex<Option<instant_acme::Account>>,
    /// The nodes that have missed this one's news.
    behind: Mutex<HashSet<Address>>,
    has_missed_news: tokio::sync::Notify,
}

impl Deref for Acme {
    type Target = Shared;

    fn deref(&self) -> &Shared {
        &self.0
    }
}

impl Acme {
    /// Returns once the node has the bucket's certificates, so call it before the node joins.
    pub async fn start(parts: Parts) -> Self {
        let Parts { authority, tls, env, member, peers, bucket, secret } = parts;
        let files = Files { env: env.clone(), bucket, secret, shelf: tls.issued.clone() };
        files.load_all().await;
        let (challenges, schedule, account, behind, has_missed_news) = Default::default();
        let acme = Self(Arc::new(Shared {
            authority,
            tls,
            env,
            member,
            peers,
            files,
            challenges,
            schedule,
            account,
            behind,
            has_missed_news,
        }));
        acme.env.spawn(acme.clone().remind_forever());
        acme.env.spawn(acme.clone().follow_bucket());
        acme.env.spawn(acme.clone().renew_forever());
        acme
    }

    /// The serving node with the first name.
    fn renewer(&self) -> Option<Arc<Node>> {
        let serving = self.member.nodes().into_iter().filter(|node| node.standing == Standing::Serving);
        serving.min_by(|a, b| a.name.cmp(&b.name))
    }

    fn is_renewer(&self) -> bool {
        self.renewer().is_some_and(|node| node.address == *self.member.address())
    }

    pub(crate) fn troubles(&self) -> Vec<Trouble> {
        let mut troubles = self.tls.troubles(Wanted::by(&self.member.catalog()).hosts.into_keys().collect());
        let (renewer, is_renewer) = (self.renewer(), self.is_renewer());
        for Trouble { host, what, .. } in &mut troubles {
            if let Some(cause) = self.schedule.lock().cause(host).filter(|_| is_renewer) {
                *what += &format!(" ({cause})");
            } else if let Some(renewer) = renewer.as_ref().filter(|_| !is_renewer) {
                *what += &format!(" ({} places the orders)", renewer.name);
            }
        }
        troubles
    }
}
