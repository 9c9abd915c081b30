//! The check at start-up that a write in workerd reaches the node.
//!
//! If the library failed to load, say from a folder mounted `noexec`, or missed the calls of another
//! version of workerd, the node could save no object's writes.

use std::{collections::BTreeMap, error::Error, sync::Arc, time::Duration};

use futures::{FutureExt, future::BoxFuture};
use leasehold_capture::{Event, Malformed, Ring};
use leasehold_model::{
    FunctionId, GroupId, Kind, NamespaceId, ObjectKey, TenantId, VersionId,
    catalog::Tenant,
    version::{Class, Code, Module, ModuleKind, Version},
};
use leasehold_runtime::{Closed, Gate, Order};

use crate::hosts::Hosts;

const LIMIT: Duration = Duration::from_secs(60);
/// workerd accepts only ids that are signed for their namespace. This one is, for namespace zero.
const OBJECT: &str = "000000000000000000000000000000000beb9a78941569831e2bf13897e30f86";
const ALARM_MS: u64 = 4_000_000_000_000;

struct Shut;

impl Gate for Shut {
    fn pass(&self) -> BoxFuture<'static, Result<(), Closed>> {
        std::future::ready(Err(Closed)).boxed()
    }
}

pub async fn check(hosts: &Hosts) -> Result<(), Box<dyn Error + Send + Sync>> {
    let key = ObjectKey { kind: Kind::Durable, namespace: NamespaceId([0; 16]), id: OBJECT.parse()? };
    let tenant = Arc::new(Tenant::new(TenantId([0; 16]), "leasehold", GroupId(0)));
    let version = version(&tenant, key.namespace);
    let folder = hosts.folder(&version)?;
    let (mut ring, _doorbell, descriptors) = Ring::new()?;
    let settings = hosts.settings(folder.path(), descriptors, Arc::new(Shut));
    let process = hosts.runtimes.spawn(&tenant, version.into(), settings).await?;
    for order in [Order::Grant { key, name: None }, Order::Wake(key)] {
        tokio::time::timeout(LIMIT, process.order(&[order]))
            .await??
            .into_iter()
            .collect::<Result<(), _>>()?;
    }

    let (mut alarm, mut committed) = (None, None);
    ring.drain(|record| {
        let known = folder.namespaces_by_inode.contains_key(&record.folder) && record.object == key.id;
        match record.event {
            Event::Alarm(at_ms) if known => alarm = at_ms,
            Event::Commit => committed = alarm,
            _ => {}
        }
        Ok::<_, Malformed>(())
    })?;
    if committed != Some(ALARM_MS) {
        let library = hosts.library.display();
        return Err(format!("workerd must be the pinned version, and able to load {library}").into());
    }
    Ok(())
}

fn version(tenant: &Tenant, namespace: NamespaceId) -> Version {
    let code = format!(
        "export class Probe {{ constructor(ctx) {{ ctx.storage.setAlarm({ALARM_MS}); }} alarm() {{}} }}"
    );
    Version {
        id: VersionId([0; 16]),
        tenant: tenant.id,
        function: FunctionId([0; 16]),
        function_name: "probe".into(),
        created_ms: 0,
        tag: String::new(),
        code: Code::Modules(vec![Module {
            name: "probe.js".into(),
            kind: ModuleKind::EsModule,
            content: code.into(),
        }]),
        compatibility_date: "2026-12-01".into(),
        compatibility_flags: Vec::new(),
        bindings: BTreeMap::new(),
        classes: BTreeMap::from([("Probe".into(), Class { namespace, sql: true })]),
        assets: None,
        cpu_ms: None,
        bucket_names: Default::default(),
        cache: None,
    }
}

#[cfg(test)]
mod tests {
    use leasehold_bucket::Bucket;
    use leasehold_peer::Secret;
    use leasehold_runtime::{Options, Runtimes, Tools, Versions};

    use super::*;

    #[tokio::test]
    async fn passes_only_with_the_library_loaded() {
        let dir = tempfile::tempdir().unwrap();
        let workerd = Tools::new(Tools::default_cache()).workerd().await.unwrap();
        let versions = Versions::new(Bucket::in_memory(), &Secret::generate().parse().unwrap());
        let (runtimes, _) =
            Runtimes::start(Options::new(workerd, dir.path().join("run")), versions, Default::default())
                .await
                .unwrap();
        let hosts = Hosts::prepare(&dir.path().join("objects"), runtimes).unwrap();
        check(&hosts).await.unwrap();

        std::fs::write(&hosts.library, "not a library").unwrap();
        assert!(check(&hosts).await.unwrap_err().to_string().contains("able to load"));
    }
}
