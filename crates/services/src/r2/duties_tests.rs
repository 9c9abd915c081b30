use leasehold_model::{
    Env, NamespaceId,
    catalog::{Detail, Edit, Namespace},
};
use serde_json::{Value, json};

use super::{
    Batch,
    calls::{Begin, Put},
    head::{Head, INFREQUENT},
    notifications::{Action, Rule, Wanted},
    service::BUCKETS,
    settings::BucketSettings,
    times::{MOST_REST_MS, RESEND_MS},
};
use crate::{
    table::{Content, Get, Job, Partition, Query, Scan, Write},
    testing::{Driven, NAMESPACE, TENANT},
};

const DAY_MS: u64 = 86_400_000;

fn after_days(days: u64) -> Value {
    json!({ "condition": { "type": "Age", "maxAge": days * 86_400 } })
}

fn rule(prefix: &str, action: &str, step: Value) -> Value {
    json!({ "id": prefix, "enabled": true, "conditions": { "prefix": prefix }, action: step })
}

fn expiry(prefix: &str, days: u64) -> Value {
    rule(prefix, "deleteObjectsTransition", after_days(days))
}

fn notify(queue: u8, suffix: &str, actions: &[Action]) -> Rule {
    let wanted = Wanted { actions: actions.into(), suffix: suffix.into(), ..Wanted::default() };
    Rule { id: String::new(), created_ms: 0, queue: NamespaceId([queue; 16]), wanted }
}

impl Driven<Partition> {
    fn set_rules(&mut self, lifecycle: Value, notifications: Vec<Rule>) {
        let lifecycle = serde_json::from_value(lifecycle).unwrap();
        let detail =
            Detail::Resource(BucketSettings { lifecycle, notifications, ..Default::default() }.detail());
        let name = "files".into();
        self.edit(Edit::PutNamespace(Namespace {
            id: NAMESPACE,
            tenant: TENANT,
            name,
            created_ms: 0,
            detail,
        }));
    }

    fn put(&mut self, key: &str) {
        let (head, content) = (Head::default(), Content::Inline("body".into()));
        self.call(Put { key: key.into(), head, content, only_if: None, source: None }).unwrap();
    }

    fn keys(&mut self) -> Vec<String> {
        self.call(Scan(Query { limit: 9999, ..Query::default() })).into_iter().map(|item| item.name).collect()
    }

    fn batches(&mut self) -> Vec<Batch> {
        self.jobs()
            .into_iter()
            .filter_map(|job| if let Job::Notify(batch) = job { Some(batch) } else { None })
            .collect()
    }
}

fn told(batch: &Batch) -> Vec<String> {
    let messages = batch.messages.iter().map(|text| serde_json::from_str::<Value>(text).unwrap());
    messages.map(|it| format!("{} {}", it["action"], it["object"]["key"]).replace('"', "")).collect()
}

#[test]
fn an_object_goes_at_its_own_age_and_only_under_its_rules_prefix() {
    let mut partition = Driven::<Partition>::of_kind(BUCKETS.kind);
    let mut disabled = expiry("", 1);
    disabled["enabled"] = false.into();
    partition.set_rules(json!([expiry("tmp/", 3), expiry("tmp/soon/", 1), disabled]), vec![]);
    ["kept", "tmp", "tmp/again", "tmp/old", "tmp/soon/a"].into_iter().for_each(|key| partition.put(key));
    partition.pass(DAY_MS - 1);
    assert_eq!(partition.keys().len(), 5);
    partition.put("tmp/again");
    partition.fail_over();
    partition.pass(2 * DAY_MS + 5000);
    assert_eq!(partition.keys(), ["kept", "tmp", "tmp/again"]);
    partition.pass(DAY_MS);
    assert_eq!((partition.keys(), partition.wake_ms), (vec!["kept".into(), "tmp".into()], None));
}

#[tokio::test]
async fn a_clock_that_is_behind_makes_no_object_old() {
    let (mut partition, right) = (Driven::<Partition>::of_kind(BUCKETS.kind), Env::system());
    partition.env = right.witnessed_by(|| async { Some(Env::system().wall_ms()) });
    partition.now_ms = right.wall_ms() - 2 * DAY_MS;
    partition.set_rules(json!([expiry("", 1)]), vec![]);
    partition.put("new");
    (partition.now_ms, partition.env) = (right.wall_ms(), right);
    partition.fail_over();
    partition.pass(DAY_MS - 60_000);
    assert_eq!(partition.keys(), ["new"]);
    partition.pass(120_000);
    assert_eq!(partition.keys(), [""; 0]);
}

#[test]
fn a_new_rule_reaches_old_objects_through_a_failover_and_a_removed_one_reaches_none() {
    let mut partition = Driven::<Partition>::of_kind(BUCKETS.kind);
    partition.set_rules(json!([expiry("", 1)]), vec![]);
    partition.pass(1000);
    partition.set_rules(json!([]), vec![]);
    (0..1200).for_each(|number| partition.put(&number.to_string()));
    partition.pass(2 * DAY_MS);
    assert_eq!(partition.keys().len(), 1200);
    partition.set_rules(json!([expiry("", 1)]), vec![]);
    assert_eq!(partition.keys().len(), 700, "a turn takes one batch");
    partition.fail_over();
    partition.pass(1000);
    assert_eq!(partition.keys(), [""; 0]);
}

#[test]
fn rules_end_uploads_change_classes_and_keep_dates() {
    let mut partition = Driven::<Partition>::of_kind(BUCKETS.kind);
    let mut colder = after_days(2);
    colder["storageClass"] = INFREQUENT.into();
    let date = json!({ "condition": { "type": "Date", "date": "2027-01-05T00:00:00Z" } });
    let rules = [
        rule("a", "abortMultipartUploadsTransition", after_days(1)),
        rule("b", "storageClassTransitions", json!([colder])),
        rule("", "deleteObjectsTransition", date),
    ];
    partition.set_rules(json!(rules), vec![]);
    partition.pass(1000);
    for key in ["a", "b"] {
        partition.call(Begin { key: key.into(), metadata: Default::default() }).unwrap();
        partition.put(key);
    }
    let mut state_after = |time_ms| {
        partition.pass(time_ms);
        let head =
            partition.call(Get { key: "b".into(), content: false }).map(|it| Head::decode(&it.head).unwrap());
        (partition.count("uploads"), head.map(|head| head.metadata.storage_class == INFREQUENT))
    };
    assert_eq!(state_after(DAY_MS - 1), (2, Some(false)));
    assert_eq!(state_after(MOST_REST_MS), (1, Some(false)));
    assert_eq!(state_after(2 * DAY_MS), (1, Some(true)));
    assert_eq!(state_after(DAY_MS), (1, None));
}

#[test]
fn an_event_is_sent_until_its_queue_confirms_it_and_a_silent_queue_holds_up_no_other() {
    let mut partition = Driven::<Partition>::of_kind(BUCKETS.kind);
    let deletions = [Action::DeleteObject, Action::LifecycleDeletion];
    partition.set_rules(
        json!([expiry("", 1)]),
        vec![notify(7, ".pdf", &[Action::PutObject]), notify(8, "", &deletions)],
    );
    ["a.pdf", "b.txt", "c.pdf"].into_iter().for_each(|key| partition.put(key));
    let [lost] = &partition.batches()[..] else { panic!("one batch at a time") };
    assert_eq!(told(lost), ["PutObject a.pdf"]);

    partition.call(Write(vec![("b.txt".into(), None), ("missing".into(), None)])).unwrap();
    let other = partition.batches().remove(0);
    assert_eq!(told(&other), ["DeleteObject b.txt"]);
    partition.call(other.sent);

    partition.fail_over();
    partition.pass(RESEND_MS);
    let mut again = partition.batches();
    assert_eq!(Vec::from_iter(again.iter().map(told)), [["PutObject a.pdf", "PutObject c.pdf"]; 2]);
    partition.call(again.remove(0).sent);
    partition.put("d.pdf");
    // A late confirmation must not take the new event with it.
    partition.call(again.remove(0).sent);
    assert_eq!(partition.count("events"), 1);
    let last = partition.batches().remove(0);
    partition.call(last.sent);

    partition.pass(DAY_MS);
    assert_eq!(told(&partition.batches()[0]), ["LifecycleDeletion a.pdf", "LifecycleDeletion c.pdf"]);
}
