//! A bucket's CORS and lifecycle rules, between S3's form and that of Cloudflare's API.

use s3s::{S3Request, S3Result, dto::*, s3_error};

use super::{Answer, Visit, answer, errors, listing::some, timestamp};
use crate::r2::{
    cors,
    head::INFREQUENT,
    lifecycle::{self, Conditions, Step, When},
    settings::BucketSettings,
};

const DAY_SECONDS: u64 = 86_400;

impl Visit {
    pub(super) async fn get_bucket_cors(
        &self,
        request: S3Request<GetBucketCorsInput>,
    ) -> Answer<GetBucketCorsOutput> {
        let rules = cors::rules_of(&self.bucket(&request.input.bucket)?.namespace).map_err(errors::of)?;
        let rules =
            rules.into_iter().map(|cors::Rule { id, allowed, expose_headers, max_age_seconds }| CORSRule {
                id,
                allowed_origins: allowed.origins,
                allowed_methods: allowed.methods,
                allowed_headers: some(allowed.headers),
                expose_headers: some(expose_headers),
                max_age_seconds,
            });
        answer(GetBucketCorsOutput { cors_rules: Some(rules.collect()) })
    }

    pub(super) async fn put_bucket_cors(
        &self,
        request: S3Request<PutBucketCorsInput>,
    ) -> Answer<PutBucketCorsOutput> {
        let PutBucketCorsInput { bucket, cors_configuration, .. } = request.input;
        let rules = cors_configuration.cors_rules.into_iter().map(|rule| cors::Rule {
            id: rule.id,
            allowed: cors::Allowed {
                origins: rule.allowed_origins,
                methods: rule.allowed_methods,
                headers: rule.allowed_headers.unwrap_or_default(),
            },
            expose_headers: rule.expose_headers.unwrap_or_default(),
            max_age_seconds: rule.max_age_seconds,
        });
        cors::replace(&self.api, self.tenant.id, &bucket, rules.collect()).await.map_err(errors::of)?;
        answer(Default::default())
    }

    pub(super) async fn delete_bucket_cors(
        &self,
        request: S3Request<DeleteBucketCorsInput>,
    ) -> Answer<DeleteBucketCorsOutput> {
        cors::replace(&self.api, self.tenant.id, &request.input.bucket, Vec::new())
            .await
            .map_err(errors::of)?;
        answer(Default::default())
    }

    pub(super) async fn get_bucket_lifecycle_configuration(
        &self,
        request: S3Request<GetBucketLifecycleConfigurationInput>,
    ) -> Answer<GetBucketLifecycleConfigurationOutput> {
        let rules = BucketSettings::of(&self.bucket(&request.input.bucket)?.namespace).lifecycle;
        let rules = some(rules.into_iter().map(describe).collect());
        let rules = rules
            .ok_or_else(|| s3_error!(NoSuchLifecycleConfiguration, "The bucket has no lifecycle rules."))?;
        answer(GetBucketLifecycleConfigurationOutput { rules: Some(rules), ..Default::default() })
    }

    pub(super) async fn put_bucket_lifecycle_configuration(
        &self,
        request: S3Request<PutBucketLifecycleConfigurationInput>,
    ) -> Answer<PutBucketLifecycleConfigurationOutput> {
        let PutBucketLifecycleConfigurationInput { bucket, lifecycle_configuration, .. } = request.input;
        let rules = lifecycle_configuration
            .ok_or_else(|| s3_error!(MalformedXML, "The request has no rules."))?
            .rules;
        let rules = (1..).zip(rules).map(|(number, rule)| read(number, rule)).collect::<S3Result<_>>()?;
        lifecycle::replace(&self.api, self.tenant.id, &bucket, rules).await.map_err(errors::of)?;
        answer(Default::default())
    }

    pub(super) async fn delete_bucket_lifecycle(
        &self,
        request: S3Request<DeleteBucketLifecycleInput>,
    ) -> Answer<DeleteBucketLifecycleOutput> {
        lifecycle::replace(&self.api, self.tenant.id, &request.input.bucket, Vec::new())
            .await
            .map_err(errors::of)?;
        answer(Default::default())
    }
}

fn step(days: Option<i32>, date: Option<Timestamp>, storage_class: Option<String>) -> S3Result<Step> {
    let condition = match (days.map(u64::try_from), date.map(time::OffsetDateTime::from)) {
        (Some(Ok(days)), None) => When::Age { seconds: days * DAY_SECONDS },
        // Later dates could not be written out again.
        (None, Some(date)) if (1971..9999).contains(&date.year()) => {
            When::Date { ms: date.unix_timestamp().unsigned_abs() * 1000 }
        }
        _ => {
            return Err(s3_error!(
                InvalidArgument,
                "A rule's action needs a number of days, or a date after 1970."
            ));
        }
    };
    Ok(Step { condition, storage_class })
}

fn read(number: u32, rule: LifecycleRule) -> S3Result<lifecycle::Rule> {
    let mut filter = rule.filter.unwrap_or_default();
    let mut and = filter.and.take().unwrap_or_default();
    let mut prefixes = [rule.prefix, filter.prefix.take(), and.prefix.take()].into_iter().flatten();
    let prefix = prefixes.next().unwrap_or_default();
    if filter != Default::default() || and != Default::default() || prefixes.next().is_some() {
        return Err(s3_error!(
            NotImplemented,
            "A lifecycle rule can choose objects by one prefix, and by nothing else."
        ));
    }
    if rule.noncurrent_version_expiration.is_some()
        || rule.noncurrent_version_transitions.is_some()
        || rule.expiration.as_ref().is_some_and(|it| it.expired_object_delete_marker == Some(true))
    {
        return Err(s3_error!(NotImplemented, "Buckets here keep no versions, so a rule can't name any."));
    }
    let transitions =
        rule.transitions.into_iter().flatten().map(|Transition { days, date, storage_class }| {
            let is_offered =
                storage_class.is_some_and(|it| it.as_str() == TransitionStorageClass::STANDARD_IA);
            step(days, date, is_offered.then(|| INFREQUENT.into()))
        });
    Ok(lifecycle::Rule {
        id: rule.id.unwrap_or_else(|| format!("rule-{number}")),
        enabled: match rule.status.as_str() {
            ExpirationStatus::ENABLED => true,
            ExpirationStatus::DISABLED => false,
            _ => return Err(s3_error!(MalformedXML, "A rule's status must be Enabled or Disabled.")),
        },
        conditions: Conditions { prefix },
        delete_objects_transition: rule.expiration.map(|it| step(it.days, it.date, None)).transpose()?,
        abort_multipart_uploads_transition: (rule.abort_incomplete_multipart_upload)
            .map(|it| step(it.days_after_initiation, None, None))
            .transpose()?,
        storage_class_transitions: transitions.collect::<S3Result<_>>()?,
    })
}

/// An age is rounded up, so that writing it back deletes nothing sooner.
fn days_or_date(step: &Step) -> (Option<i32>, Option<Timestamp>) {
    match step.condition {
        When::Age { seconds } => (Some(seconds.div_ceil(DAY_SECONDS) as i32), None),
        When::Date { ms } => (None, timestamp(ms)),
    }
}

fn describe(rule: lifecycle::Rule) -> LifecycleRule {
    let transitions =
        rule.storage_class_transitions.iter().map(days_or_date).map(|(days, date)| Transition {
            days,
            date,
            storage_class: Some(TransitionStorageClass::from_static(TransitionStorageClass::STANDARD_IA)),
        });
    let status = if rule.enabled { ExpirationStatus::ENABLED } else { ExpirationStatus::DISABLED };
    LifecycleRule {
        id: Some(rule.id),
        status: ExpirationStatus::from_static(status),
        filter: Some(LifecycleRuleFilter { prefix: Some(rule.conditions.prefix), ..Default::default() }),
        expiration: (rule.delete_objects_transition.as_ref().map(days_or_date))
            .map(|(days, date)| LifecycleExpiration { days, date, ..Default::default() }),
        abort_incomplete_multipart_upload: (rule
            .abort_multipart_uploads_transition
            .as_ref()
            .map(days_or_date))
        .map(|(days_after_initiation, _)| AbortIncompleteMultipartUpload { days_after_initiation }),
        transitions: some(transitions.collect()),
        prefix: None,
        noncurrent_version_expiration: None,
        noncurrent_version_transitions: None,
    }
}
