//! A backup must stay readable for as long as it is kept.

use leasehold_coordinator::Seed;
use leasehold_model::{
    GroupId, TenantId,
    catalog::{Edit, Tenant},
    record::Record,
};
use serde_json::json;

use crate::repository::{Backup, Index, Kept, Unfinished};

fn files() -> Index {
    [("code/a".into(), Kept { run: 6, size: 1000, checksum: u64::MAX })].into()
}

fn seed() -> Seed {
    let mut seed = Seed { homes: [(GroupId(0), "west".into())].into(), ..Seed::default() };
    seed.catalog.apply(Edit::PutTenant(Tenant::new(TenantId([2; 16]), "shop", GroupId(0))));
    let estate = json!({ "incarnation": "0101010101010101", "number": 3, "bucket": null });
    seed.sources = serde_json::from_value(json!([[[0, 256], estate]])).unwrap();
    seed
}

#[test]
fn the_golden_records_still_read() {
    let backup = Backup::decode(include_bytes!("../golden/backup")).unwrap();
    assert_eq!((backup.number, backup.started_ms, &backup.problems[..]), (7, 5, &["a flaw".to_owned()][..]));
    assert_eq!(format!("{:?}", (backup.seed, backup.files)), format!("{:?}", (seed(), files())));
    let Unfinished(unfinished) = Unfinished::decode(include_bytes!("../golden/unfinished")).unwrap();
    assert_eq!(format!("{unfinished:?}"), format!("{:?}", files()));
}
