//! Runs one object by hand: the test sets the clock and the catalog, and takes the jobs.

use std::fs::File;

use leasehold_model::{
    Env, Format, FunctionId, GroupId, Kind, NamespaceId, ObjectId, ObjectKey, TenantId, VersionId,
    catalog::{Catalog, Edit, Function, Tenant, Transaction},
};
use leasehold_native::{Call, Database, Moment, Object, Result, Turn};

pub const TENANT: TenantId = TenantId([1; 16]);
pub const NAMESPACE: NamespaceId = NamespaceId([2; 16]);
/// A schedule's namespace is its function's id.
pub const FUNCTION: FunctionId = FunctionId(NAMESPACE.0);
/// Friday 1 January 2027, 00:00 UTC.
pub const START_MS: u64 = 1_798_761_600_000;

pub struct Driven<O: Object> {
    pub now_ms: u64,
    pub wake_ms: Option<u64>,
    pub env: Env,
    pub format: Format,
    catalog: Catalog,
    jobs: Vec<O::Job>,
    kind: Kind,
    copy: File,
    database: Database<O>,
}

pub fn function() -> Function {
    Function { deployment: vec![(VersionId([3; 16]), 100.0)], ..Function::new(FUNCTION, TENANT, "shop") }
}

fn open<O: Object>(copy: &File, kind: Kind) -> Database<O> {
    let key = ObjectKey { kind, namespace: NAMESPACE, id: ObjectId([0; 32]) };
    Database::open(key, copy.try_clone().unwrap()).unwrap()
}

impl<O: Object> Driven<O> {
    pub fn new() -> Self {
        Self::of_kind(O::kinds()[0])
    }

    pub fn of_kind(kind: Kind) -> Self {
        let copy = tempfile::tempfile().unwrap();
        let (env, catalog, database) = (Env::system(), Catalog::default(), open(&copy, kind));
        let mut driven = Self {
            now_ms: START_MS,
            wake_ms: None,
            env,
            format: Format::NEWEST,
            catalog,
            jobs: Vec::new(),
            kind,
            copy,
            database,
        };
        driven.edit(Edit::PutTenant(Tenant::new(TENANT, "acme", GroupId(0))));
        driven.edit(Edit::PutFunction(function()));
        driven
    }

    /// Changes the catalog, and wakes the object as its node would.
    pub fn edit(&mut self, edit: Edit) {
        let revision = self.catalog.revision(TENANT);
        self.catalog.commit(&Transaction { tenant: TENANT, revision, edits: vec![edit] }).unwrap();
        self.turn(|_, _| Ok(()));
    }

    pub fn turn<T>(&mut self, calls: impl FnOnce(&mut O, &Turn) -> Result<T>) -> T {
        let moment =
            Moment { now_ms: self.now_ms, catalog: &self.catalog, format: self.format, env: &self.env };
        let (value, effects) = self.database.turn(moment, calls).unwrap();
        self.wake_ms = effects.wake_ms;
        self.jobs.extend(effects.jobs);
        value
    }

    /// The call and its reply both go through their encoding, as between nodes.
    pub fn call<C: Call<Object = O>>(&mut self, call: C) -> C::Reply {
        use leasehold_native::cbor::{decode, encode};
        let call: C = decode(&encode(&call)).unwrap();
        decode(&encode(&self.turn(|object, turn| call.run(object, turn)))).unwrap()
    }

    /// Lets time pass. The object gets a turn only when it has asked for one.
    pub fn pass(&mut self, time_ms: u64) {
        let end_ms = self.now_ms + time_ms;
        while let Some(wake_ms) = self.wake_ms.filter(|wake_ms| *wake_ms <= end_ms) {
            self.now_ms = self.now_ms.max(wake_ms);
            self.turn(|_, _| Ok(()));
        }
        self.now_ms = end_ms;
    }

    pub fn jobs(&mut self) -> Vec<O::Job> {
        std::mem::take(&mut self.jobs)
    }

    /// Opens the object anew from what it committed, as its next owner would.
    pub fn fail_over(&mut self) {
        self.database = open(&self.copy, self.kind);
        self.turn(|_, _| Ok(()));
    }

    pub fn count(&mut self, table: &str) -> u64 {
        self.turn(|_, turn| turn.value(&format!("SELECT count(*) FROM {table}"), [])).unwrap()
    }
}
