//! Hyperdrive: functions reach a Postgres or MySQL database through a pool of the cluster's.
//!
//! workerd's binding opens a tunnel that doesn't say which binding it is. So the node plays the database, and
//! knows the config by the stand-in user that the driver logs in as. The real password never enters a process.

mod keeper;
mod link;
mod mysql;
mod pool;
mod postgres;
mod reading;
mod routes;
mod settings;
mod sql;
mod times;

use std::{collections::HashMap, io, ops::Deref, pin::pin, sync::Arc};

use axum::{Router, extract::Request, response::Response};
use hyper_util::rt::TokioIo;
use leasehold_api::service::{BindingType, Naming, Offer, ResourceType, Routes, Wanted};
use leasehold_model::{Format, Kind, NamespaceId, Shares, Tick, catalog::Namespace, service::Settings};
use leasehold_native::NativeNode;
use leasehold_peer::Secret;
use leasehold_runtime::{
    Requester, Runtimes,
    config::{Value, Wiring},
};
use leasehold_streams::Braked;
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::json;
use tokio_util::task::TaskTracker;

use self::{
    keeper::Wish,
    link::Link,
    pool::Pool,
    settings::{Config, Scheme, StandIn},
};
pub use self::{mysql::fuzz as fuzz_mysql, postgres::fuzz as fuzz_postgres};
use crate::service::{Definition, Node, Service};

/// For the prepared statements of all the sessions that a node keeps.
const STATEMENT_BYTES: u64 = 256 << 20;

const CONFIGS: ResourceType = ResourceType {
    kind: Kind::numbered(8),
    noun: "Hyperdrive config",
    path: "/hyperdrive/configs",
    codes: (2006, 2017),
    naming: Naming::ById(hex::encode),
    provision: None,
    runs: None,
};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Fields {
    id: String,
}

const BINDING: BindingType = BindingType {
    name: "hyperdrive",
    parse: |written| {
        let copied: fn(&Namespace) -> Settings = |config| Settings::of(&Config::of(config).stand_in);
        Ok(Wanted { copied: Some(copied), ..Wanted::resource(written.read::<Fields>()?.id) })
    },
    describe: |_, config| json!({ "id": config.map(|it| CONFIGS.public_id(it)) }),
    wiring: Wiring::Native(|node, settings| {
        let StandIn { scheme, key } = settings.read().unwrap_or_default();
        Value::Hyperdrive { node, scheme: scheme.name(), key }
    }),
};

/// A pool, and the config that it was made from.
type Kept = (Arc<Namespace>, Arc<Pool>);

#[derive(Clone)]
pub(crate) struct Hyperdrive(Arc<Shared>);

pub(crate) struct Shared {
    node: NativeNode,
    runtimes: Runtimes,
    secret: Secret,
    pools: Mutex<HashMap<NamespaceId, Kept>>,
    old_pools: Mutex<Vec<Arc<Pool>>>,
    witnessed_until: Mutex<HashMap<NamespaceId, Tick>>,
    /// Those that borrow from this node's pools. It is closed by a drain.
    sessions: TaskTracker,
    statements: Shares,
    cancellers: postgres::Cancellers,
}

impl Deref for Hyperdrive {
    type Target = Shared;

    fn deref(&self) -> &Shared {
        &self.0
    }
}

#[async_trait::async_trait]
impl Service for Hyperdrive {
    fn definition() -> Definition {
        let offer = Offer { format: Format::V0_4, binding: Some(BINDING), resource: Some(&CONFIGS) };
        Definition { name: "hyperdrive", offer, objects: Vec::new() }
    }

    fn start(node: &Node) -> Self {
        let service = Self(Arc::new(Shared {
            node: node.native.clone(),
            runtimes: node.runtimes.clone(),
            secret: node.options.secret.clone(),
            pools: Mutex::default(),
            old_pools: Mutex::default(),
            witnessed_until: Mutex::default(),
            sessions: TaskTracker::new(),
            statements: Shares::new(STATEMENT_BYTES),
            cancellers: postgres::Cancellers::default(),
        }));
        node.native.env.spawn(service.clone().sweep_forever());
        service
    }

    fn routes(&self) -> Routes {
        Routes { account: routes::router(), ..Routes::default() }
    }

    fn calls(&self) -> Router {
        self.receiver()
    }

    async fn finish(&self) {
        self.sessions.close();
        _ = tokio::time::timeout(times::DRAIN, self.sessions.wait()).await;
    }
}

impl Hyperdrive {
    /// Answers the `CONNECT` of any Hyperdrive binding. All that is read from it has passed the function's gate.
    pub fn connect(&self, requester: &Requester, mut request: Request) -> Response {
        let is_mysql = request.uri().port_u16() == Some(Scheme::Mysql.port());
        let scheme = if is_mysql { Scheme::Mysql } else { Scheme::Postgresql };
        let (service, requester, tunnel) =
            (self.clone(), requester.clone(), hyper::upgrade::on(&mut request));
        leasehold_tasks::spawn(async move {
            let mut client = Link::new(TokioIo::new(tunnel.await.map_err(io::Error::other)?));
            _ = Braked::new(pin!(service.welcome(&mut client, scheme, &requester)), requester.brake())
                .await?;
            client.close().await;
            io::Result::Ok(())
        });
        Response::default()
    }

    /// A MySQL client is greeted before it names its config. An older keeper would not know what a dialect's client asks for.
    fn shared_dialect(&self, requester: &Requester) -> mysql::Dialect {
        let (member, bindings) = (&self.node.member, requester.version.bindings.values());
        let catalog = member.catalog();
        let ours = bindings.filter_map(|it| it.platform()).filter(|it| it.r#type == BINDING.name);
        let configs = ours.filter_map(|it| Some(Config::of(catalog.namespace(it.resource?.1)?)));
        let dialects = configs.filter(|it| it.stand_in.scheme == Scheme::Mysql).map(|it| it.dialect);
        dialects
            .reduce(mysql::Dialect::shared)
            .filter(|_| member.format() >= Format::V0_5)
            .unwrap_or_default()
    }

    async fn welcome(&self, client: &mut Link, scheme: Scheme, requester: &Requester) -> io::Result<()> {
        let (greeted, refuse): (_, fn(&mut Link, &io::Error)) = match scheme {
            Scheme::Postgresql => (postgres::greet(client).await, postgres::refuse),
            Scheme::Mysql => {
                let greet = mysql::greet(client, requester.gate.is_some(), self.shared_dialect(requester));
                (greet.await, mysql::refuse)
            }
        };
        let found = greeted.and_then(|(user, wish)| {
            let is_meant = |it: StandIn| match wish {
                Wish::Session(_) => it.scheme == scheme && it.key == user,
                Wish::Cancel(_) => it.key.starts_with(&user),
            };
            let mut bindings = requester.version.bindings.values().filter_map(|it| it.platform());
            let binding =
                bindings.find(|it| it.r#type == BINDING.name && it.settings.read().is_some_and(is_meant));
            let unknown =
                || io::Error::other("log in with the binding's own `user`, or its `connectionString`");
            Ok((binding.and_then(|it| it.resource).ok_or_else(unknown)?.1, wish))
        });
        let (config, wish) = found.inspect_err(|error| refuse(client, error))?;
        self.lead_to_keeper(client, config, wish).await;
        Ok(())
    }
}
