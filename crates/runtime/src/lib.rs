//! Runs tenants' code in stock workerd processes.
//!
//! A process runs one version of one function. It has no network, only unix sockets to its node,
//! so the node knows who is asking from the socket alone, and can hold back everything that an
//! object says until the object's writes are saved.
//!
//! [`Runtimes`] is the way in. It keeps one pool of processes, for stateless work and for
//! objects. What a process asks of its node goes to a [`Backend`].

mod agent;
mod backend;
mod buffers;
mod check;
mod connections;
mod debug_port;
mod error;
mod events;
mod fairness;
mod farewell;
mod gate;
mod gradual;
mod launcher;
mod life;
mod meter;
mod nesting;
mod options;
mod orders;
mod output;
mod pool;
mod probe;
mod process;
mod relay;
mod runtimes;
mod sockets;
mod starts;
mod supervisor;
mod surroundings;
mod tail;
mod versions;
mod visitors;
mod watchdog;

pub use agent::{Agent, Awaiting, Calling};
pub use backend::{Backend, Requester};
pub use buffers::{Allowance, Buffers, Download};
pub use check::{Entrypoint, Exports};
pub use debug_port::DebugPort;
pub use error::RunError;
pub use events::{Batch, Format, QueueMessage, QueueOutcome, Retry, ScheduledOutcome};
pub use farewell::Leave;
pub use gate::{Ahead, Closed, Gate, Gated, Origin, Unsaved};
pub use gradual::{VERSION_HEADERS, choose_version};
pub use leasehold_outbound::{
    ClusterHosts, Line, MOST_FUNCTIONS, Outside, Way, count_hop, hops_left, mark_depth, marked_depth,
};
pub use leasehold_workerd::{InstallError, Tools, WORKERD_VERSION, WRANGLER_VERSION, config, quiet_wrangler};
pub use life::{EventCount, Exit, ProcessId};
pub use meter::{Meter, ProcessUse};
pub use nesting::Hop;
pub use options::Options;
pub use orders::{Answer, ListedSocket, Look, Order, SocketList, Stopped};
pub use output::{Cause, Collector, Event, Point, Report};
pub use pool::{Booking, Claim, Expected, FILLED, HostStart, Mark, Purpose, Runner, Seat, Strain};
pub use process::{ObjectHost, Process};
pub use relay::CfBlob;
pub use runtimes::{Runtimes, StartError};
pub use sockets::Incoming;
pub use surroundings::Surroundings;
pub use tail::Tail;
pub use versions::{Neighbours, VersionError, Versions};
pub use visitors::{TICKET_HEADER, Ticket, Visitor};

pub type Request = http::Request<axum::body::Body>;
pub type Response = http::Response<axum::body::Body>;
