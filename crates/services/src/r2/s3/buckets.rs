//! Listing, creating and deleting buckets.

use leasehold_model::service::ResourceDetail;
use s3s::{S3Request, dto::*};

use super::{Answer, REGION, Visit, answer, errors, timestamp};
use crate::r2::service::BUCKETS;

impl Visit {
    pub(super) fn owner(&self) -> Owner {
        Owner { id: Some(self.tenant.id.to_string()), display_name: Some(self.tenant.name.clone()) }
    }

    pub(super) async fn list_buckets(
        &self,
        request: S3Request<ListBucketsInput>,
    ) -> Answer<ListBucketsOutput> {
        let ListBucketsInput { prefix, continuation_token: after, max_buckets, .. } = request.input;
        let catalog = self.api.member.catalog();
        let mut found = Vec::from_iter(BUCKETS.all(&catalog, self.tenant.id).filter(|it| {
            it.name.starts_with(prefix.as_deref().unwrap_or_default()) && Some(&it.name) > after.as_ref()
        }));
        found.sort_by_key(|bucket| &bucket.name);
        let size = max_buckets.map_or(usize::MAX, |size| size.max(1) as usize);
        let continuation_token = found.get(size).map(|_| found[size - 1].name.clone());
        let buckets = found.iter().take(size).map(|bucket| Bucket {
            name: Some(bucket.name.clone()),
            creation_date: timestamp(bucket.created_ms),
            bucket_region: None,
        });
        answer(ListBucketsOutput {
            buckets: Some(buckets.collect()),
            continuation_token,
            prefix,
            owner: Some(self.owner()),
        })
    }

    pub(super) async fn create_bucket(
        &self,
        request: S3Request<CreateBucketInput>,
    ) -> Answer<CreateBucketOutput> {
        let name = &request.input.bucket;
        let create = self.api.edit(self.tenant.id, |draft| {
            BUCKETS.create(&self.api, draft, name, ResourceDetail::new(BUCKETS.kind))
        });
        create.await.map_err(errors::of)?;
        answer(CreateBucketOutput { location: Some(format!("/{name}")) })
    }

    pub(super) async fn head_bucket(&self, request: S3Request<HeadBucketInput>) -> Answer<HeadBucketOutput> {
        self.bucket(&request.input.bucket)?;
        answer(HeadBucketOutput { bucket_region: Some(REGION.into()), ..Default::default() })
    }

    pub(super) async fn delete_bucket(
        &self,
        request: S3Request<DeleteBucketInput>,
    ) -> Answer<DeleteBucketOutput> {
        self.r2.delete_bucket(&self.api, &self.bucket(&request.input.bucket)?).await.map_err(errors::of)?;
        answer(Default::default())
    }

    pub(super) async fn get_bucket_location(
        &self,
        request: S3Request<GetBucketLocationInput>,
    ) -> Answer<GetBucketLocationOutput> {
        self.bucket(&request.input.bucket)?;
        answer(GetBucketLocationOutput {
            location_constraint: Some(BucketLocationConstraint::from_static(REGION)),
        })
    }

    /// It has never been on.
    pub(super) async fn get_bucket_versioning(
        &self,
        request: S3Request<GetBucketVersioningInput>,
    ) -> Answer<GetBucketVersioningOutput> {
        self.bucket(&request.input.bucket)?;
        answer(Default::default())
    }
}
