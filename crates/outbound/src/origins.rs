//! The servers behind tenants' routes. The operator names each, so the guard is not asked about it.

use std::{collections::HashMap, io, sync::Arc};

use http::{
    HeaderValue, Uri,
    header::{CONNECTION, HOST, UPGRADE},
};
use leasehold_model::TenantId;
use parking_lot::Mutex;

use crate::{
    Pool, Request, Response, exchange,
    network::{Line, Network},
};

/// Past this many, the idle connections to all of them are closed.
const MOST_POOLS: usize = 1024;

/// Where a function's `fetch` goes.
pub enum Way {
    Network(Request),
    /// To the origin at this URL, past the routes of the request's host.
    Origin(Uri, Request),
    Answered(Response),
}

/// Connections are kept alive, and never shared between tenants.
#[derive(Default)]
pub(crate) struct Origins(Mutex<HashMap<(TenantId, Uri), Pool>>);

impl Network {
    /// The request keeps its host, in `Host` and in the TLS handshake, as on Cloudflare.
    pub async fn send_to_origin(
        self: &Arc<Self>,
        tenant: TenantId,
        origin: Uri,
        mut request: Request,
    ) -> io::Result<Response> {
        let mut url = std::mem::take(request.uri_mut()).into_parts();
        url.scheme = origin.scheme().cloned();
        let host = url.authority.as_ref().map_or("", |authority| authority.as_str());
        let headers = request.headers_mut();
        super::count_hop(headers);
        headers.insert(HOST, HeaderValue::try_from(host).map_err(io::Error::other)?);
        headers.remove(CONNECTION);
        if headers.contains_key(UPGRADE) {
            headers.insert(CONNECTION, HeaderValue::from_static("upgrade"));
        }
        *request.uri_mut() = Uri::from_parts(url).map_err(io::Error::other)?;
        let pool = {
            let mut pools = self.origins.0.lock();
            if pools.len() > MOST_POOLS {
                pools.clear();
            }
            let open = || super::pool(Line::unguarded(self.clone(), tenant), Some(origin.clone()));
            pools.entry((tenant, origin.clone())).or_insert_with(open).clone()
        };
        exchange(&pool, request).await.map_err(super::plain)
    }
}
