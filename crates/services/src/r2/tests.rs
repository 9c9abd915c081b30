use leasehold_model::{
    catalog::{Detail, Edit, Namespace},
    service::ResourceDetail,
};

use super::{
    Fault,
    calls::{AddPart, Begin, Complete, Part, UploadKey},
    head::{Field, Head, HttpFields, Metadata},
};
use crate::{
    table::{Content, Entry, Files, Partition, Query, Refusal, Scan, Write},
    testing::{Driven, NAMESPACE, TENANT},
};

fn bucket() -> Edit {
    let (id, tenant) = (NAMESPACE, TENANT);
    Edit::PutNamespace(Namespace {
        id,
        tenant,
        name: "files".into(),
        created_ms: 0,
        detail: Detail::Resource(ResourceDetail::new(super::service::BUCKETS.kind)),
    })
}

fn begin(partition: &mut Driven<Partition>) -> UploadKey {
    let id = partition.call(Begin { key: "film".into(), metadata: Metadata::default() }).unwrap();
    UploadKey { key: "film".into(), id }
}

fn add(partition: &mut Driven<Partition>, upload: &UploadKey, part: u32) -> (Part, Files) {
    let (part, files) = (Part { part, etag: "00".into() }, partition.reserve(5 << 20));
    partition.call(AddPart { upload: upload.clone(), part: part.clone(), files }).unwrap();
    (part, files)
}

#[test]
fn completing_an_upload_frees_only_the_parts_left_out() {
    let mut partition = Driven::new();
    partition.edit(bucket());
    let upload = begin(&mut partition);
    let [replaced, first, left_out, last] = [1, 1, 2, 3].map(|part| add(&mut partition, &upload, part));
    assert_eq!(partition.call(Complete { upload, parts: vec![first.0, last.0] }).unwrap().size, 10 << 20);
    partition.pass(60_000);
    assert_eq!(partition.swept(), [replaced.1, left_out.1]);
}

#[test]
fn an_upload_is_dropped_after_seven_days() {
    let mut partition = Driven::new();
    partition.edit(bucket());
    let upload = begin(&mut partition);
    let (part, files) = add(&mut partition, &upload, 1);
    partition.pass(7 * 86_400_000 - 1);
    assert_eq!(partition.count("parts"), 1);
    partition.pass(1 + 60_000);
    assert_eq!(partition.swept(), [files]);
    assert_eq!(partition.call(Complete { upload, parts: vec![part] }), Err(Fault::NoSuchUpload));
}

#[test]
fn a_closed_partition_takes_no_key_through_a_failover_until_its_tenant_moves_on() {
    let mut partition = Driven::new();
    partition.edit(bucket());
    let upload = begin(&mut partition);
    let complete = Complete { parts: vec![add(&mut partition, &upload, 1).0], upload };
    let revision = partition.turn(|_, turn| Ok(turn.catalog.revision(TENANT)));
    // The second is a late call from an earlier deletion.
    for revision in [revision, revision - 1] {
        assert_eq!(
            partition.call(Scan(Query { limit: 1, close_at: Some(revision), ..Query::default() })),
            []
        );
    }
    partition.fail_over();
    assert_eq!(partition.call(complete.clone()), Err(Refusal::Closed { revision }.into()));
    // As a revert puts a key back.
    let entry = Entry {
        head: "head".into(),
        expires_ms: None,
        ttl_ms: None,
        content: Content::Inline("body".into()),
    };
    assert_eq!(partition.call(Write(vec![("old".into(), Some(entry))])), Err(Refusal::Closed { revision }));

    partition.edit(bucket());
    partition.call(complete.clone()).unwrap();
    assert_eq!(partition.call(Scan(Query { limit: 9, ..Query::default() })).len(), 1);
    partition.edit(Edit::DeleteNamespace(NAMESPACE));
    assert_eq!(partition.call(complete), Err(Refusal::Deleted.into()));
}

#[test]
fn a_stored_head_still_reads() {
    let metadata = Metadata {
        http_fields: HttpFields {
            cache_expiry: Some(4),
            text: [("contentType".into(), "text/plain".into())].into(),
        },
        custom_fields: vec![Field { k: "k".into(), v: "v".into() }],
        storage_class: "Standard".into(),
    };
    let checksums = [("0".into(), "ab".into())].into();
    let head = Head {
        version: "1".into(),
        size: 2,
        etag: "ab".into(),
        uploaded: 3,
        checksums,
        metadata,
        ..Head::default()
    };
    assert_eq!(Head::decode(include_bytes!("../../golden/r2-head.cbor")), Ok(head));
}

#[test]
fn a_head_with_any_byte_changed_is_refused_or_can_be_stored_again() {
    let golden = include_bytes!("../../golden/r2-head.cbor");
    for (at, byte) in (0..golden.len()).flat_map(|at| (0..=u8::MAX).map(move |byte| (at, byte))) {
        let mut bytes = golden.to_vec();
        bytes[at] = byte;
        match Head::decode(&bytes) {
            Ok(head) => assert_eq!(Head::decode(&head.encode()), Ok(head), "{byte} at {at}"),
            Err(fault) => assert_eq!(fault, Fault::Internal),
        }
    }
}
