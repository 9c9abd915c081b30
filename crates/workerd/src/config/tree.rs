//! The part of workerd's configuration that we use, as plain values.

use bytes::Bytes;
use leasehold_model::version::Module;

/// It holds secrets, so it has no `Debug`.
#[derive(Default)]
pub struct Config {
    pub services: Vec<(String, Service)>,
    /// The name of a unix socket in the process's folder, and what answers HTTP on it.
    pub sockets: Vec<(String, Target)>,
    pub extensions: Vec<Extension>,
    /// Where spans go, and the share of invocations that have any.
    pub tracing: Option<(Target, f64)>,
}

pub enum Service {
    Worker(Box<Worker>),
    External(External),
    /// A folder for objects' databases.
    Disk(String),
    /// A network on which nothing can be reached.
    NoNetwork,
}

/// An HTTP server, to which requests go with their whole URL.
#[derive(Default)]
pub struct External {
    pub address: String,
    /// Set on every request, whatever the code put there.
    pub headers: Vec<(String, String)>,
    /// The host whose `CONNECT` opens a Cap'n Proto connection, for RPC.
    pub capnp_connect_host: Option<String>,
    /// Whether a request's `cf` goes with it, in a header.
    pub sends_cf: bool,
}

pub struct Worker {
    pub source: Source,
    pub compatibility_date: String,
    pub flags: Vec<String>,
    pub bindings: Vec<(String, Value)>,
    pub namespaces: Vec<Namespace>,
    pub storage: Storage,
    /// Where `fetch` and `connect` go. By default, nowhere.
    pub outbound: Option<Target>,
    pub cache: Option<Target>,
    pub tails: Vec<Target>,
    /// Zero for no limit.
    pub memory_mb: u32,
    /// Whether it can start further isolates, which have none of the glue.
    pub loads_code: bool,
}

impl Worker {
    /// Turns on a feature that the glue needs, and that is the default from `date` on.
    pub(super) fn require_flag(&mut self, feature: &str, date: &str) {
        let flags = ["enable", "disable"].map(|verb| format!("{verb}_{feature}"));
        self.flags.retain(|flag| !flags.contains(flag));
        if self.compatibility_date.as_str() < date {
            self.flags.push(flags[0].clone());
        }
    }

    pub fn new(source: Source, compatibility_date: &str) -> Self {
        Self {
            source,
            compatibility_date: compatibility_date.to_owned(),
            flags: Vec::new(),
            bindings: Vec::new(),
            namespaces: Vec::new(),
            storage: Storage::None,
            outbound: None,
            cache: None,
            tails: Vec::new(),
            memory_mb: 0,
            loads_code: false,
        }
    }
}

pub enum Source {
    /// The first module is the main one.
    Modules(Vec<Module>),
    ServiceWorker(String),
}

/// Where a worker's objects keep their data.
pub enum Storage {
    None,
    Memory,
    /// The name of a [`Service::Disk`].
    Disk(String),
}

pub struct Namespace {
    pub class: String,
    pub unique_key: String,
    pub sql: bool,
}

/// What a binding holds.
pub enum Value {
    Text(String),
    Json(String),
    Data(Bytes),
    Wasm(Bytes),
    Service(Target),
    Kv(Target),
    R2(Target),
    Queue(Target),
    Hyperdrive {
        node: Target,
        scheme: &'static str,
        /// Stands in for the user, the password and the database.
        key: String,
    },
    /// A class of this worker, or of the named service.
    Namespace {
        class: String,
        service: Option<String>,
    },
    /// What a function of an internal module makes of the inner bindings, which only it sees.
    Wrapped {
        module: String,
        entrypoint: Option<String>,
        inner: Vec<(String, Value)>,
    },
    DebugPort,
    Loader {
        /// For each Worker that it loads.
        memory_mb: u32,
    },
}

#[derive(Clone, Default)]
pub struct Target {
    pub service: String,
    pub entrypoint: Option<String>,
    /// JSON text.
    pub props: Option<String>,
}

impl Target {
    pub fn service(name: &str) -> Self {
        Self { service: name.to_owned(), ..Self::default() }
    }

    pub fn entrypoint(service: &str, entrypoint: &str) -> Self {
        Self { entrypoint: Some(entrypoint.to_owned()), ..Self::service(service) }
    }
}

/// An ES module that every worker in the process can use.
pub struct Extension {
    /// A URL, such as `leasehold:sockets`.
    pub name: String,
    /// True if only other extensions and wrapped bindings may import it.
    pub internal: bool,
    pub source: Bytes,
}
