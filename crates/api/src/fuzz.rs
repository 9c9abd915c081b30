//! Targets for `cargo xtask fuzz`.

use leasehold_model::{
    Env, FunctionId, TenantId,
    catalog::{Catalog, Edit, Function, respelt},
    record::{Record, wrap},
};
use serde::Deserialize;
use serde_json::value::RawValue;

use crate::{
    change::Draft,
    envelope::Form,
    functions::{
        bindings,
        classes::{Editor, Exports, Migrations},
    },
    history::History,
    routes,
    service::Offers,
    source_maps::SourceMaps,
};

/// The parts of an upload's metadata that are more than plain fields.
pub fn metadata(offers: Offers, input: &[u8]) {
    #[derive(Default, Deserialize)]
    #[serde(default)]
    struct Metadata {
        bindings: Vec<Box<RawValue>>,
        migrations: Option<Migrations>,
        exports: Exports,
    }
    let Ok(metadata) = serde_json::from_slice::<Metadata>(input) else { return };
    let _ = bindings::parse_all(offers, metadata.bindings, &mut Form(Vec::new()));
    let (env, function) = (Env::system(), Function::new(FunctionId([1; 16]), TenantId([1; 16]), "f"));
    let mut draft = Draft::new(Catalog::default(), function.tenant, 0);
    draft.push(Edit::PutFunction(function.clone()));
    let mut classes = Editor::new(&env, &mut draft, &function);
    if metadata
        .migrations
        .is_none_or(|migrations| classes.migrate(&migrations, &mut History::default()).is_ok())
    {
        let _ = classes.reconcile(&metadata.exports);
    }
}

pub fn route(input: &[u8]) {
    let pattern = String::from_utf8_lossy(input);
    if let Ok(route) = routes::parse(&pattern, "localhost", FunctionId([1; 16]), false) {
        assert!(route.host.is_ascii() && respelt(&route.path) == route.path, "{route}");
    }
}

pub fn history(input: &[u8]) {
    if let Ok(history) = History::decode(&wrap(History::MAGIC, input)) {
        history.deployed().count();
    }
}

pub fn source_maps(input: &[u8]) {
    if let Ok(maps) = SourceMaps::decode(&wrap(SourceMaps::MAGIC, input)) {
        maps.apply(&mut ["at f (my app.js:2:9)".into(), String::from_utf8_lossy(input).into()]);
    }
}
