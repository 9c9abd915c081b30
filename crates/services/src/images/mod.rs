//! The Images binding. The node only carries bytes: each job is done by a process of its own, in `job.rs`.

mod job;

use std::{num::NonZero, thread::available_parallelism, time::Duration};

use axum::response::{IntoResponse, Response};
use futures::TryStreamExt;
use http::{StatusCode, header::CONTENT_TYPE, request::Parts};
use leasehold_api::service::{BindingType, Offer, Wanted};
use leasehold_model::{Format, Shares, TenantId};
use leasehold_runtime::config::{self, Wiring};
use serde::Deserialize;
use serde_json::json;

use self::job::Workshop;
use crate::{
    service::{Bound, Definition, Node, Service},
    table::UploadError,
    wire::{self, Error, Incoming, Result},
};

/// Cloudflare's limit for one image, and room for the rest of the form.
const INPUT_BYTES: usize = (20 << 20) + (64 << 10);
/// For all of a node's inputs, and the results that have yet to be read.
const ROOM_BYTES: u64 = 512 << 20;
/// How long a job waits for a process, and how long that may then take.
const PATIENCE: Duration = Duration::from_secs(30);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Fields {}

const BINDING: BindingType = BindingType {
    name: "images",
    parse: |written| written.read().map(|Fields {}| Wanted::default()),
    describe: |_, _| json!({}),
    wiring: Wiring::Native(|node, _| config::Value::fetching("cloudflare-internal:images-api", node)),
};

pub(crate) struct Images {
    workshop: std::io::Result<Workshop>,
    room: Shares,
    processes: Shares,
}

/// The numbers are Cloudflare's.
fn refused(code: u32, message: impl ToString) -> Error {
    Error::bad(message).code(code)
}

fn busy() -> Error {
    refused(9522, "this node has too many images in progress; try again")
}

#[async_trait::async_trait]
impl Service for Images {
    fn definition() -> Definition {
        let offer = Offer { format: Format::V0_6, binding: Some(BINDING), resource: None };
        Definition { name: "images", offer, objects: Vec::new() }
    }

    fn start(node: &Node) -> Self {
        Self {
            workshop: Workshop::new(node.options.dir.join("images"), node.runtimes.is_sandboxed()),
            room: Shares::new(ROOM_BYTES),
            processes: Shares::new(available_parallelism().map_or(1, NonZero::get).max(2) as u64),
        }
    }

    async fn serve(&self, bound: Bound<'_>, request: &Parts, body: &mut Incoming) -> Result<Response> {
        let action = request.uri.path().strip_prefix('/').filter(|it| matches!(*it, "info" | "transform"));
        let form =
            wire::header(&request.headers, "content-type").and_then(|it| multer::parse_boundary(it).ok());
        let (action, boundary) = action.zip(form).ok_or_else(Error::no_route)?;
        let answer = self.run(bound.requester.tenant, [action, &boundary], body).await;
        let outcome =
            answer.as_ref().map_or_else(|error| if error.code == 9522 { "limit" } else { "error" }, |_| "ok");
        metrics::counter!("leasehold_images_total", "outcome" => outcome).increment(1);
        answer
    }

    fn refusal(&self, Error { code, message, .. }: &Error) -> Response {
        let mark = [("cf-images-binding", format!("err={code}"))];
        (StatusCode::BAD_REQUEST, mark, format!("ERROR {code}: {message}")).into_response()
    }
}

impl Images {
    async fn run(&self, tenant: TenantId, arguments: [&str; 2], body: &mut Incoming) -> Result<Response> {
        let take = |bytes: usize| self.room.take(tenant, bytes as u64).ok_or_else(busy);
        let (mut form, mut held) = (Vec::new(), Vec::new());
        while let Some(piece) = body.try_next().await.map_err(|_| refused(9523, UploadError::Cut))? {
            if form.len() + piece.len() > INPUT_BYTES {
                return Err(refused(9413, "the input is over the limit of 20 MiB"));
            }
            held.push(take(piece.len())?);
            form.extend_from_slice(&piece);
        }
        let workshop = self.workshop.as_ref().map_err(job::not_started)?;
        let _turn =
            tokio::time::timeout(PATIENCE, self.processes.wait(tenant, 1)).await.map_err(|_| busy())?;
        let (media_type, result) = workshop.run(tenant, arguments, form).await?;
        drop(held);
        Ok(wire::keeping(take(result.len())?, ([(CONTENT_TYPE, media_type)], result).into_response()))
    }
}
