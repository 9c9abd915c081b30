//! Rules that delete a bucket's objects or unfinished uploads at an age or a date. [`super::aging`] carries them out.

use std::collections::BTreeSet;

use axum::{Router, routing::get};
use leasehold_api::{
    Api,
    service::{ApiError, Call, Json, Result, ensure, ok},
};
use leasehold_model::TenantId;
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::{KEY_BYTES, head::INFREQUENT, service::BUCKETS, settings::BucketSettings, times::UPLOAD_LIFE_MS};

/// In the form of Cloudflare's API. A field that was ignored might have spared some objects, so none is.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub(super) struct Rule {
    pub id: String,
    pub enabled: bool,
    pub conditions: Conditions,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub delete_objects_transition: Option<Step>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub abort_multipart_uploads_transition: Option<Step>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub storage_class_transitions: Vec<Step>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct Conditions {
    pub prefix: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub(super) struct Step {
    pub condition: When,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub storage_class: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "type", deny_unknown_fields)]
pub(super) enum When {
    Age {
        #[serde(rename = "maxAge")]
        seconds: u64,
    },
    Date {
        #[serde(rename = "date", with = "date")]
        ms: u64,
    },
}

mod date {
    use serde::{Deserialize, Deserializer, Serializer, de::Error};

    pub fn serialize<S: Serializer>(ms: &u64, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&leasehold_api::service::time(*ms))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
        let time: jiff::Timestamp = String::deserialize(deserializer)?.parse().map_err(D::Error::custom)?;
        time.as_millisecond().try_into().map_err(|_| D::Error::custom("a date must be after 1970"))
    }
}

impl When {
    /// For something that was made at `made_ms`.
    pub fn due_ms(self, made_ms: u64) -> u64 {
        match self {
            Self::Age { seconds } => made_ms.saturating_add(seconds.saturating_mul(1000)),
            Self::Date { ms } => ms,
        }
    }
}

impl Rule {
    pub fn steps_for_objects(&self) -> impl Iterator<Item = &Step> {
        self.delete_objects_transition.iter().chain(&self.storage_class_transitions)
    }

    pub fn steps(&self) -> impl Iterator<Item = &Step> {
        self.steps_for_objects().chain(&self.abort_multipart_uploads_transition)
    }

    fn check(&self) -> std::result::Result<(), &'static str> {
        let check = |holds: bool, why| holds.then_some(()).ok_or(why);
        check((1..=255).contains(&self.id.len()), "its name must have 1 to 255 bytes")?;
        check(self.conditions.prefix.len() <= KEY_BYTES, "its prefix is longer than any key")?;
        check(self.steps().next().is_some(), "it does nothing")?;
        // 1,000 years, so that every time that follows from it can be stored.
        let is_in_reach = |step: &Step| !matches!(step.condition, When::Age { seconds: 31_557_600_000.. });
        check(self.steps().all(is_in_reach), "an age must be under 1,000 years")?;
        let deletions = self.delete_objects_transition.iter().chain(&self.abort_multipart_uploads_transition);
        for step in deletions {
            check(step.condition != When::Age { seconds: 0 }, "it would delete everything as it arrives")?;
            check(step.storage_class.is_none(), "a deletion has no storage class")?;
        }
        let is_in_time =
            |step: &Step| matches!(step.condition, When::Age { seconds } if seconds * 1000 <= UPLOAD_LIFE_MS);
        check(
            self.abort_multipart_uploads_transition.iter().all(is_in_time),
            "every multipart upload ends after 7 days, and a rule can only make that sooner",
        )?;
        let is_offered = |step: &Step| step.storage_class.as_deref() == Some(INFREQUENT);
        check(
            self.storage_class_transitions.iter().all(is_offered),
            "objects can move only to Infrequent Access",
        )
    }
}

pub(super) async fn replace(api: &Api, tenant: TenantId, bucket: &str, rules: Vec<Rule>) -> Result<()> {
    let mut names = BTreeSet::new();
    for rule in &rules {
        let invalid =
            |why| ApiError::invalid(format!("the lifecycle rule {:?} is not valid: {why}", rule.id));
        rule.check().map_err(invalid)?;
        ensure(names.insert(&rule.id), || invalid("another has that name"))?;
    }
    let change = BucketSettings::change(api, tenant, bucket, |settings, _| {
        settings.lifecycle.clone_from(&rules);
        Ok(())
    });
    change.await
}

pub(super) fn routes() -> Router<Api> {
    #[derive(Deserialize)]
    struct Rules {
        rules: Vec<Rule>,
    }
    let show =
        async |call: Call| ok(json!({ "rules": BucketSettings::of(&*call.resource(&BUCKETS)?).lifecycle }));
    let set = async |call: Call, Json(Rules { rules })| {
        ok(replace(&call, call.tenant.id, call.param("resource"), rules).await?)
    };
    Router::new().route("/r2/buckets/{resource}/lifecycle", get(show).put(set))
}
