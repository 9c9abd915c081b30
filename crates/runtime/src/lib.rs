//! Runs tenants' code in stock workerd processes.
//!
//! A process runs one version of one function. It has no network, only unix sockets to its node,
//! so the node knows who is asking from the socket alone, and can hold back everything that an
//! object says until the object's writes are saved.
//!
//! [`Runtimes`] is the way in. It keeps a pool of processes for stateless work, and starts the
//! processes in which objects live. What a process asks of its node goes to a [`Backend`].

mod backend;
mod check;
pub mod config;
mod connections;
mod early;
mod egress;
mod error;
mod events;
mod fairness;
mod gate;
mod launcher;
mod life;
mod options;
mod orders;
mod output;
mod pipe;
mod pool;
mod probe;
mod process;
mod program;
mod relay;
mod runtimes;
mod sandbox;
mod sockets;
mod starts;
mod supervisor;
mod tail;
mod tools;
mod versions;
mod watchdog;

pub use backend::{Backend, Origin};
pub use check::{Entrypoint, Exports};
pub use egress::ClusterHosts;
pub use error::RunError;
pub use events::{Batch, Format, QueueMessage, QueueOutcome, Retry, ScheduledOutcome};
pub use gate::{Closed, Gate, Gated};
pub use life::{EventCount, Exit, ProcessId};
pub use options::Options;
pub use orders::Order;
pub use pool::Lease;
pub use process::{ObjectHost, Process};
pub use relay::CfBlob;
pub use runtimes::{Runtimes, StartError};
pub use tail::Tail;
pub use tools::{InstallError, Tools, WORKERD_VERSION, WRANGLER_VERSION, quiet_wrangler};
pub use versions::{Neighbours, VersionError, Versions};

pub type Request = http::Request<axum::body::Body>;
pub type Response = http::Response<axum::body::Body>;
