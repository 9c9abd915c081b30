//! Creating, listing, renaming and deleting a resource that has nothing but a name.

use axum::{Router, routing::get};
use http::HeaderMap;
use leasehold_model::{
    catalog::{Edit, Namespace},
    service::ResourceDetail,
};
use serde::Deserialize;
use serde_json::Value;

use super::refuse_jurisdiction;
use crate::{
    Api,
    auth::Call,
    envelope::{Json, Reply, ok},
    service::ResourceType,
};

/// A type of resource, and how the API shows one.
#[derive(Clone, Copy)]
pub struct Described(pub &'static ResourceType, pub fn(&Namespace) -> Value);

#[derive(Deserialize)]
pub struct NewResource {
    #[serde(alias = "title")]
    name: String,
    jurisdiction: Option<String>,
}

impl Described {
    pub fn routes(self) -> Router<Api> {
        let all = get(async move |call| self.list(&call))
            .post(move |call, headers, new| self.add(call, headers, new));
        let one = get(async move |call| self.show(&call))
            .put(move |call, new| self.rename(call, new))
            .delete(move |call| self.delete(call));
        Router::new().route(self.0.path, all).route(&format!("{}/{{resource}}", self.0.path), one)
    }

    pub fn list(self, call: &Call) -> Reply {
        let (Self(of, describe), wanted) = (self, call.query("name").unwrap_or_default());
        call.page(call.resources(of).iter().filter(|it| it.name.contains(wanted)).map(|it| describe(it)))
    }

    pub fn show(self, call: &Call) -> Reply {
        let Self(of, describe) = self;
        ok(describe(&*of.find(&call.member.catalog(), call.tenant.id, call.param("resource"))?))
    }

    pub async fn add(self, call: Call, headers: HeaderMap, Json(new): Json<NewResource>) -> Reply {
        let Self(of, describe) = self;
        let in_header = headers.get("cf-r2-jurisdiction").and_then(|value| value.to_str().ok());
        refuse_jurisdiction(new.jurisdiction.as_deref().or(in_header))?;
        let change = call
            .edit(call.tenant.id, |draft| of.create(&call, draft, &new.name, ResourceDetail::new(of.kind)));
        ok(describe(&change.await?))
    }

    async fn rename(self, call: Call, Json(new): Json<NewResource>) -> Reply {
        let Self(of, describe) = self;
        let change = call.edit(call.tenant.id, |draft| {
            let old = of.find(&draft.catalog, draft.tenant, call.param("resource"))?;
            if old.name != new.name {
                of.check_free(draft, &new.name)?;
            }
            let renamed = Namespace { name: new.name.clone(), ..Namespace::clone(&old) };
            draft.put_namespace(renamed.clone());
            Ok(describe(&renamed))
        });
        ok(change.await?)
    }

    pub async fn delete(self, call: Call) -> Reply {
        let id = call.resource(self.0)?.id;
        let change = call.edit(call.tenant.id, |draft| {
            draft.push(Edit::DeleteNamespace(id));
            Ok(())
        });
        ok(change.await?)
    }
}
