//! R2's S3 API. The `s3s` crate reads requests, checks their signatures and writes answers. Each operation then makes
//! the calls that the binding makes, so the two see the same objects with the same promises.
//!
//! The host names the tenant. Only that tenant's tokens are keys, and every bucket's name is looked up within it.

mod body;
mod buckets;
mod document;
mod errors;
mod fuzz;
mod guard;
mod keys;
mod listing;
mod multipart;
mod objects;
mod rules;
#[cfg(test)]
mod tests;

use std::sync::{Arc, LazyLock};

use axum::{
    body::Body,
    response::{IntoResponse, Response},
};
use http::{HeaderValue, Request, StatusCode, header::HOST, request::Parts};
use leasehold_api::Api;
use leasehold_model::{Format, catalog::Tenant};
use s3s::{
    S3Request, S3Response, S3Result,
    config::{S3Config, StaticConfigProvider},
    dto::{self, Timestamp},
    host::{S3Host, VirtualHost},
    s3_error,
    service::S3ServiceBuilder,
    validation::NameValidation,
};

pub(super) use self::body::BUFFERED_BYTES;
use self::document::Document;
pub use self::fuzz::{fuzz, fuzz_chunks};
use super::{R2, service::BUCKETS, web::system_time};
use crate::{
    service::{Resource, Site},
    table::Table,
};

/// Room for 10,000 parts with their checksums, or 1,000 long keys.
const XML_BYTES: usize = 4 << 20;
/// What clients are told, as on Cloudflare. A signature may name any region.
const REGION: &str = "auto";

/// One request.
#[derive(Clone)]
struct Visit {
    r2: R2,
    api: Api,
    tenant: Arc<Tenant>,
    /// The bucket that the host names, if it does.
    in_host: Option<String>,
    document: Document,
}

type Answer<T> = S3Result<S3Response<T>>;

fn answer<T>(output: T) -> Answer<T> {
    Ok(S3Response::new(output))
}

fn timestamp(ms: u64) -> Option<Timestamp> {
    Some(system_time(ms).into())
}

impl Visit {
    fn bucket(&self, name: &str) -> S3Result<Resource> {
        let namespace = BUCKETS.find(&self.api.member.catalog(), self.tenant.id, name);
        Ok(Resource { tenant: self.tenant.clone(), namespace: namespace.map_err(errors::of)? })
    }

    fn table(&self, bucket: &str) -> S3Result<Table> {
        Ok(self.bucket(bucket)?.table())
    }
}

/// Hands each of these to the method of the same name. `s3s` refuses the others by name.
macro_rules! operations {
    ($($(#[$wrap:ident])? $name:ident($input:ident) -> $output:ident;)*) => {
        #[async_trait::async_trait]
        impl s3s::S3 for Visit {
            $(async fn $name(&self, request: S3Request<dto::$input>) -> Answer<dto::$output> {
                self.document.accept()?;
                let run = |request| Visit::$name(self, request);
                $(let run = |request| self.$wrap(request, run);)?
                run(request).await
            })*
        }
    };
}

operations! {
    list_buckets(ListBucketsInput) -> ListBucketsOutput;
    #[recorded] create_bucket(CreateBucketInput) -> CreateBucketOutput;
    head_bucket(HeadBucketInput) -> HeadBucketOutput;
    #[recorded] delete_bucket(DeleteBucketInput) -> DeleteBucketOutput;
    get_bucket_location(GetBucketLocationInput) -> GetBucketLocationOutput;
    get_bucket_versioning(GetBucketVersioningInput) -> GetBucketVersioningOutput;
    get_bucket_cors(GetBucketCorsInput) -> GetBucketCorsOutput;
    #[recorded] put_bucket_cors(PutBucketCorsInput) -> PutBucketCorsOutput;
    #[recorded] delete_bucket_cors(DeleteBucketCorsInput) -> DeleteBucketCorsOutput;
    get_bucket_lifecycle_configuration(GetBucketLifecycleConfigurationInput) -> GetBucketLifecycleConfigurationOutput;
    #[recorded] put_bucket_lifecycle_configuration(PutBucketLifecycleConfigurationInput) -> PutBucketLifecycleConfigurationOutput;
    #[recorded] delete_bucket_lifecycle(DeleteBucketLifecycleInput) -> DeleteBucketLifecycleOutput;
    list_objects(ListObjectsInput) -> ListObjectsOutput;
    list_objects_v2(ListObjectsV2Input) -> ListObjectsV2Output;
    get_object(GetObjectInput) -> GetObjectOutput;
    head_object(HeadObjectInput) -> HeadObjectOutput;
    get_object_tagging(GetObjectTaggingInput) -> GetObjectTaggingOutput;
    put_object(PutObjectInput) -> PutObjectOutput;
    copy_object(CopyObjectInput) -> CopyObjectOutput;
    delete_object(DeleteObjectInput) -> DeleteObjectOutput;
    delete_objects(DeleteObjectsInput) -> DeleteObjectsOutput;
    create_multipart_upload(CreateMultipartUploadInput) -> CreateMultipartUploadOutput;
    upload_part(UploadPartInput) -> UploadPartOutput;
    upload_part_copy(UploadPartCopyInput) -> UploadPartCopyOutput;
    complete_multipart_upload(CompleteMultipartUploadInput) -> CompleteMultipartUploadOutput;
    abort_multipart_upload(AbortMultipartUploadInput) -> AbortMultipartUploadOutput;
    list_parts(ListPartsInput) -> ListPartsOutput;
    list_multipart_uploads(ListMultipartUploadsInput) -> ListMultipartUploadsOutput;
}

impl S3Host for Visit {
    fn parse_host_header<'a>(&'a self, host: &'a str) -> S3Result<VirtualHost<'a>> {
        Ok(self.in_host.iter().fold(VirtualHost::new(host), VirtualHost::with_bucket))
    }
}

/// Wrangler makes buckets with names that S3 would refuse. Creating one checks its name.
struct AnyName;

impl NameValidation for AnyName {
    fn validate_bucket_name(&self, _: &str) -> bool {
        true
    }
}

static CONFIG: LazyLock<Arc<StaticConfigProvider>> = LazyLock::new(|| {
    let mut config = S3Config::default();
    config.xml_max_body_size = XML_BYTES;
    Arc::new(StaticConfigProvider::new(config.into()))
});

impl R2 {
    pub(super) async fn serve_s3(&self, api: &Api, site: Site, mut request: Parts, body: Body) -> Response {
        // It is signed, and a function's `fetch` comes without it.
        if let Some(Ok(host)) = request.uri.authority().map(|host| HeaderValue::from_str(host.as_str())) {
            request.headers.insert(HOST, host);
        }
        let admitted = (api.member.format().require(Format::V0_6, "R2's S3 API"))
            .map_err(|why| s3_error!(ServiceUnavailable, "{why}"))
            .and_then(|()| guard::admit(&mut request));
        let answered = match admitted {
            Err(refusal) => refusal.to_http_response().ok(),
            Ok(()) => {
                let (Site { tenant, resource: in_host, .. }, document) = (site, Document::new());
                let body = body::counted(body, self.buffered.clone(), tenant.id, document.clone());
                let visit =
                    Visit { r2: self.clone(), api: api.clone(), tenant, in_host, document: document.clone() };
                let mut service = S3ServiceBuilder::new(visit.clone());
                service.set_config(CONFIG.clone());
                service.set_host(visit.clone());
                service.set_validation(AnyName);
                service.set_auth(visit.clone());
                service.set_access(visit);
                match service.build().call(Request::from_parts(request, body)).await {
                    // `s3s` takes a document that fails its hash for a fault of its own.
                    Ok(answer)
                        if answer.status() == StatusCode::INTERNAL_SERVER_ERROR && document.is_unused() =>
                    {
                        body::wrong_hash().to_http_response().ok()
                    }
                    answer => answer.ok(),
                }
            }
        };
        let Some(mut response) = answered else { return StatusCode::INTERNAL_SERVER_ERROR.into_response() };
        // `s3s` gives each operation one status, so a read brings its own.
        if let Some(status) = response.extensions_mut().remove() {
            *response.status_mut() = status;
        }
        response.map(Body::new)
    }
}
