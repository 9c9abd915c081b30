//! Email: `send_email` through the operator's relay, and `email` handlers behind the operator's mail server.
//!
//! Those servers do the queueing, so nothing is kept here. A tenant sends and receives only for the domains that it was granted.

mod compose;
mod delivery;
mod listener;
mod message;
mod relay;
mod rules;
mod times;

use std::sync::LazyLock;

use axum::{
    Json,
    response::{IntoResponse, Response},
};
use http::{StatusCode, request::Parts};
use leasehold_api::service::{ApiError, BindingType, Offer, Routes, Wanted, ensure};
use leasehold_member::Member;
use leasehold_model::{Format, Kind, Shares, TenantId, service::Settings};
use leasehold_runtime::{
    Runtimes,
    config::{OUTGOING_MAIL, Wiring, joined},
};
use lettre::{Address, address::Envelope};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio_util::task::TaskTracker;

pub use self::{compose::fuzz, relay::SmtpRelay};
use self::{
    compose::{Letter, Outgoing},
    message::{LONGEST_JSON, address, is_same},
};
use crate::{
    grants::Grants,
    service::{Bound, Definition, Node, Service},
    wire::{Error, Incoming, Result},
};

/// For all the messages that a node has in hand.
const ROOM_BYTES: u64 = 512 << 20;
/// Postfix takes 50 from one client.
const RELAY_CONNECTIONS: u64 = 32;
const MOST_LISTED: usize = 200;

pub(crate) static GRANTS: Grants = Grants {
    kind: Kind::numbered(10),
    word: "email",
    parse: |text| match address(&format!("postmaster@{text}")) {
        Ok(address) => Ok(address.domain().to_owned()),
        Err(_) => {
            Err(ApiError::invalid(format!("{text:?} must be a domain such as example.com, with no wildcard")))
        }
    },
    is_exclusive: true,
};

/// Why a message was not sent, with Cloudflare's code for it.
#[derive(Debug, Serialize)]
#[serde(rename_all = "camelCase")]
struct Refusal {
    code: &'static str,
    message: String,
    /// No later try could work.
    is_final: bool,
}

type Sent<T> = std::result::Result<T, Refusal>;

impl Refusal {
    fn new(code: &'static str, message: impl ToString) -> Self {
        Self { code, message: message.to_string(), is_final: false }
    }

    fn invalid(message: impl ToString) -> Self {
        Self { is_final: true, ..Self::new("E_VALIDATION_ERROR", message) }
    }

    fn internal(message: &str) -> Self {
        Self::new("E_INTERNAL_SERVER_ERROR", message)
    }

    fn too_large() -> Self {
        Self::new("E_CONTENT_TOO_LARGE", "a message may have 25 MiB at most")
    }

    fn busy() -> Self {
        Self::new(
            "E_RATE_LIMIT_EXCEEDED",
            "this account has too much mail in progress; the message was not sent",
        )
    }
}

/// A binding's settings.
#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Allowed {
    #[serde(skip_serializing_if = "Option::is_none")]
    destination_address: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    allowed_destination_addresses: Option<Vec<String>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    allowed_sender_addresses: Option<Vec<String>>,
}

impl Allowed {
    fn check(&self, Letter { from, to, .. }: &Letter) -> Sent<()> {
        let lacks = |list: Option<&[String]>, address| {
            list.is_some_and(|it| !it.iter().any(|it| is_same(address, it)))
        };
        if lacks(self.allowed_sender_addresses.as_deref(), from) {
            return Err(Refusal::new("E_SENDER_NOT_VERIFIED", format!("email from {from} not allowed")));
        }
        let lists = [
            self.destination_address.as_ref().map(std::slice::from_ref),
            self.allowed_destination_addresses.as_deref(),
        ];
        match to.iter().find(|to| lists.iter().any(|list| lacks(*list, to))) {
            Some(to) => Err(Refusal::new("E_RECIPIENT_NOT_ALLOWED", format!("email to {to} not allowed"))),
            None => Ok(()),
        }
    }
}

static GLUE: LazyLock<String> = LazyLock::new(|| joined(&[OUTGOING_MAIL, include_str!("binding.js")]));

fn binding() -> BindingType {
    BindingType {
        name: "send_email",
        parse: |written| {
            let allowed: Allowed = written.read()?;
            let lists = [&allowed.allowed_destination_addresses, &allowed.allowed_sender_addresses];
            for (count, text) in
                lists.into_iter().flatten().flatten().chain(&allowed.destination_address).enumerate()
            {
                written.short(text)?;
                ensure(count < MOST_LISTED, || {
                    written.invalid(format!("it may list {MOST_LISTED} addresses"))
                })?;
            }
            Ok(Wanted { settings: Settings::of(&allowed), ..Wanted::default() })
        },
        describe: |settings, _| json!(settings.read::<Allowed>().unwrap_or_default()),
        wiring: Wiring::Glue(&GLUE),
    }
}

#[derive(Clone)]
pub(crate) struct Email {
    member: Member,
    runtimes: Runtimes,
    relay: Option<SmtpRelay>,
    room: Shares,
    connections: Shares,
    /// The mail server's connections that await a handler.
    handlers: Shares,
    /// It is closed by a drain.
    deliveries: TaskTracker,
}

#[async_trait::async_trait]
impl Service for Email {
    fn definition() -> Definition {
        let offer = Offer { format: Format::V0_4, binding: Some(binding()), resource: None };
        Definition { name: "email", offer, objects: Vec::new() }
    }

    fn start(node: &Node) -> Self {
        let service = Self {
            member: node.native.member.clone(),
            runtimes: node.runtimes.clone(),
            relay: node.options.relay.clone(),
            room: Shares::new(ROOM_BYTES),
            connections: Shares::new(RELAY_CONNECTIONS),
            handlers: Shares::new(listener::MOST_CONNECTIONS as u64),
            deliveries: TaskTracker::new(),
        };
        if let Some(listener) = &node.options.mail_listener {
            node.native.env.spawn(service.clone().listen(listener.clone()));
        }
        service
    }

    async fn serve(&self, bound: Bound<'_>, _: &Parts, body: &mut Incoming) -> Result<Response> {
        let (tenant, allowed) = (bound.requester.tenant, bound.settings::<Allowed>()?);
        let take = |bytes| {
            self.room.take(tenant, bytes).ok_or_else(|| Error::new(StatusCode::TOO_MANY_REQUESTS, ""))
        };
        let (outgoing, _share): (Outgoing, _) = body.weighed_json(LONGEST_JSON, take).await?;
        let send = async {
            let letter = outgoing.or_to(allowed.destination_address.clone()).compose().await?;
            allowed.check(&letter)?;
            self.post(tenant, letter).await
        };
        Ok(Json(send.await.unwrap_or_else(|refusal| json!(refusal))).into_response())
    }

    fn refusal(&self, error: &Error) -> Response {
        Json(match error.status {
            StatusCode::PAYLOAD_TOO_LARGE => Refusal::too_large(),
            StatusCode::TOO_MANY_REQUESTS => Refusal::busy(),
            _ => Refusal::invalid(&error.message),
        })
        .into_response()
    }

    fn routes(&self) -> Routes {
        let unset = Vec::from_iter(self.relay.is_none().then(|| binding().name));
        Routes { operator: GRANTS.routes(), unset, ..rules::routes() }
    }

    async fn finish(&self) {
        self.deliveries.close();
        self.deliveries.wait().await;
    }
}

impl Email {
    fn check_granted(&self, tenant: TenantId, address: &Address) -> Sent<()> {
        let (catalog, domain) = (self.member.catalog(), address.domain());
        let refusal = || Refusal::new("E_SENDER_NOT_VERIFIED", GRANTS.advice(&catalog, tenant, domain));
        GRANTS.find(&catalog, tenant, domain).map(drop).ok_or_else(refusal)
    }

    /// Gives what the function is told.
    async fn post(&self, tenant: TenantId, Letter { from, to, header, text }: Letter) -> Sent<Value> {
        self.check_granted(tenant, &from)?;
        self.hand_to_relay(tenant, Some(from), to, &text).await?;
        Ok(json!({ "messageId": header.get("message-id") }))
    }

    async fn hand_to_relay(
        &self,
        tenant: TenantId,
        from: Option<Address>,
        to: Vec<Address>,
        text: &[u8],
    ) -> Sent<()> {
        let unset = || {
            Refusal::internal(
                "there is no mail relay; the operator can start the nodes with --smtp-relay URL",
            )
        };
        let (relay, envelope) = (self.relay.as_ref().ok_or_else(unset)?, Envelope::new(from, to));
        let turn = tokio::time::timeout(times::RELAY, self.connections.wait(tenant, 1)).await;
        let _turn = turn.map_err(|_| Refusal::busy())?;
        relay.send(&envelope.map_err(Refusal::invalid)?, text).await
    }
}
