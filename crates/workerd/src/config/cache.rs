//! Puts `glue/calls/cache.js` into the processes of a version whose config has `cache`.

use leasehold_model::version::Version;
use serde_json::json;

use super::{CACHE, Config, Extension, Source, Target, Value, Worker, channel_service};

const GLUE: &str = "leasehold:purging";
/// Internal modules are closed to the entry module.
const OFFER: &str = "leasehold:cache";

/// It must follow the call path's wiring, which adds the entry module. A service-worker script has no `ctx`.
pub(super) fn wire(worker: &mut Worker, config: &mut Config, version: &Version) {
    let (Source::Modules(modules), Some(cache)) = (&mut worker.source, &version.cache) else { return };
    let offer = format!("import {{ offerCache }} from '{OFFER}'; offerCache(main);");
    modules[0].content = [offer.as_bytes(), &modules[0].content].concat().into();
    config.extensions.extend([
        Extension {
            name: "leasehold:inner".into(),
            internal: true,
            source: include_str!("../../glue/calls/inner.js").into(),
        },
        Extension {
            name: GLUE.into(),
            internal: true,
            source: include_str!("../../glue/calls/cache.js").into(),
        },
        Extension {
            name: OFFER.into(),
            internal: false,
            source: format!("export {{ offerCache }} from '{GLUE}';").into(),
        },
    ]);
    let entrypoints = json!({ "named": cache.entrypoints, "others": cache.is_on }).to_string();
    let inner = vec![
        ("node".into(), Value::Service(Target::service(&channel_service(CACHE)))),
        ("entrypoints".into(), Value::Json(entrypoints)),
    ];
    let connect = Value::Wrapped { module: GLUE.into(), entrypoint: Some("connect".into()), inner };
    super::calls::run_for_effect(worker, version, connect);
}
