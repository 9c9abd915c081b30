//! What `wrangler hyperdrive` calls. A config is saved only once its database has let this node log in.

use axum::{Router, routing::get};
use leasehold_api::{
    Api,
    service::{ApiError, Call, Described, Json, Reply, Result, ensure, ok, time},
};
use leasehold_model::{
    catalog::{Detail, Namespace},
    service::{ResourceDetail, Settings},
};
use serde::Deserialize;
use serde_json::{Value, json};

use super::{
    CONFIGS, mysql,
    pool::Terms,
    settings::{Config, Origin, Scheme, StandIn},
    times,
};

const DESCRIBED: Described = Described(&CONFIGS, describe);
/// Leaves room for others on a database with Postgres's usual limit of 100.
const USUAL_CONNECTIONS: u16 = 60;
const MOST_CONNECTIONS: u16 = 1000;
const LONGEST_NAME: usize = 255;
const LONGEST_PASSWORD: usize = 2048;

#[derive(Default, Deserialize)]
#[serde(default)]
struct Change {
    name: Option<String>,
    origin: OriginChange,
    mtls: Mtls,
    origin_connection_limit: Option<i64>,
    #[serde(rename = "caching")]
    _caching: Caching,
}

#[derive(Default, Deserialize)]
struct OriginChange {
    scheme: Option<Scheme>,
    host: Option<String>,
    port: Option<u16>,
    database: Option<String>,
    user: Option<String>,
    password: Option<String>,
    access_client_id: Option<String>,
    service_id: Option<String>,
}

#[derive(Default, Deserialize)]
struct Mtls {
    sslmode: Option<String>,
    ca_certificate_id: Option<String>,
    mtls_certificate_id: Option<String>,
}

/// No query is cached, whatever this says. Its other fields are warned of.
#[derive(Default, Deserialize)]
struct Caching {
    #[serde(rename = "disabled")]
    _disabled: Option<bool>,
}

pub fn router() -> Router<Api> {
    let all = get(async |call| DESCRIBED.list(&call)).post(create);
    let one = get(async |call| DESCRIBED.show(&call)).patch(update).put(update);
    let one = one.delete(delete);
    Router::new().route(CONFIGS.path, all).route(&format!("{}/{{resource}}", CONFIGS.path), one)
}

fn describe(resource: &Namespace) -> Value {
    let Config { stand_in, host, port, database, user, sslmode, connections, modified_ms, .. } =
        Config::of(resource);
    json!({
        "id": CONFIGS.public_id(resource),
        "name": resource.name,
        "origin": { "scheme": stand_in.scheme, "host": host, "port": port, "database": database, "user": user },
        "caching": { "disabled": true },
        "mtls": sslmode.map_or(json!({}), |mode| json!({ "sslmode": mode })),
        "origin_connection_limit": connections,
        "created_on": time(resource.created_ms),
        "modified_on": time(modified_ms),
    })
}

async fn create(call: Call, Json(change): Json<Change>) -> Reply {
    let scheme = change.origin.scheme.unwrap_or_default();
    let stand_in = StandIn { scheme, key: hex::encode(call.env.random_bytes::<16>()) };
    let blank = Config { stand_in, port: scheme.port(), connections: USUAL_CONNECTIONS, ..Config::default() };
    let (detail, name) = (change.tried(&call, blank).await?, change.name.as_deref().unwrap_or_default());
    ok(describe(
        &call.edit(call.tenant.id, |draft| CONFIGS.create(&call, draft, name, detail.clone())).await?,
    ))
}

async fn update(call: Call, Json(change): Json<Change>) -> Reply {
    let old = call.resource(&CONFIGS)?;
    let detail = Detail::Resource(change.tried(&call, Config::of(&old)).await?);
    let new = Namespace { name: change.name.unwrap_or(old.name.clone()), detail, ..Namespace::clone(&old) };
    let edit = call.edit(call.tenant.id, |draft| {
        let now = CONFIGS.find(&draft.catalog, draft.tenant, &old.id.to_string())?;
        ensure(now == old || *now == new, || {
            ApiError::conflict(10020, "the config changed meanwhile; try again")
        })?;
        if now.name != new.name {
            CONFIGS.check_free(draft, &new.name)?;
        }
        draft.put_namespace(new.clone());
        Ok(describe(&new))
    });
    let changed = edit.await?;
    call.env.sleep(times::CHANGE).await;
    ok(changed)
}

async fn delete(call: Call) -> Reply {
    let (env, deleted) = (call.env.clone(), DESCRIBED.delete(call).await?);
    env.sleep(times::CHANGE).await;
    Ok(deleted)
}

impl Change {
    fn apply(&self, call: &Call, config: &mut Config) -> Result<()> {
        let (Self { origin, mtls, .. }, scheme) = (self, config.stand_in.scheme);
        for (given, what) in [
            (&origin.access_client_id, "a database behind Cloudflare Access"),
            (&origin.service_id, "a database behind Workers VPC"),
            (&mtls.mtls_certificate_id, "client certificates for a database"),
            (&mtls.ca_certificate_id, "an uploaded authority; the operator can trust one with --outbound-ca"),
        ] {
            ensure(given.is_none(), || ApiError::unsupported(what))?;
        }
        ensure(origin.scheme.is_none_or(|it| it == scheme), || {
            ApiError::invalid("a config's scheme can't change; create another config")
        })?;
        let check = |what, text: &str, most| {
            ensure((1..=most).contains(&text.len()) && !text.contains('\0'), || {
                ApiError::invalid(format!("the origin needs a {what} of 1 to {most} bytes, with no NUL"))
            })
        };
        for (what, field, given) in [
            ("host", &mut config.host, &origin.host),
            ("database", &mut config.database, &origin.database),
            ("user", &mut config.user, &origin.user),
        ] {
            given.iter().for_each(|given| field.clone_from(given));
            check(what, field, LONGEST_NAME)?;
        }
        if origin.password.is_some() || config.sealed_password.is_empty() {
            let password = origin.password.as_deref().unwrap_or_default();
            check("password", password, LONGEST_PASSWORD)?;
            config.set_password(&call.secret, call.tenant.id, password);
        }
        if let Some(mode) = &mtls.sslmode {
            let known = ["require", "verify-ca", "verify-full", "REQUIRED", "VERIFY_CA", "VERIFY_IDENTITY"];
            ensure(known.contains(&&**mode), || {
                ApiError::invalid(format!("sslmode must be one of {known:?}"))
            })?;
            config.sslmode = Some(mode.clone());
        }
        if let Some(limit) = self.origin_connection_limit {
            let limit = u16::try_from(limit).ok().filter(|it| (1..=MOST_CONNECTIONS).contains(it));
            let refusal =
                || ApiError::invalid(format!("origin_connection_limit must be 1 to {MOST_CONNECTIONS}"));
            config.connections = limit.ok_or_else(refusal)?;
        }
        (config.port, config.modified_ms) = (origin.port.unwrap_or(config.port), call.env.wall_ms());
        Ok(())
    }

    async fn tried(&self, call: &Call, mut config: Config) -> Result<ResourceDetail> {
        self.apply(call, &mut config)?;
        let terms = match config.stand_in.scheme {
            Scheme::Postgresql => Terms::Postgres(Vec::new()),
            Scheme::Mysql => Terms::Mysql(mysql::Terms::USUAL),
        };
        let log_in = async {
            let origin = Origin::new(config.clone(), call.tenant.id, &call.secret, &call.runtimes)?;
            let connection = terms.connect(&origin).await?;
            config.dialect = connection.dialect;
            terms.disconnect(connection).await;
            std::io::Result::Ok(())
        };
        let logged_in = tokio::time::timeout(times::BORROW, log_in).await;
        match logged_in.unwrap_or_else(|late| Err(late.into())) {
            // This may be the change that lowers the limit.
            Err(error) if error.kind() != super::pool::FULL => {
                Err(ApiError::refused(2015, format!("could not log in to the database: {error}")))
            }
            _ => Ok(ResourceDetail { settings: Settings::of(&config), ..ResourceDetail::new(CONFIGS.kind) }),
        }
    }
}
