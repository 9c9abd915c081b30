//! Puts a cluster under load, records every call and answer, and checks the record.
//!
//! It shares no code with the system that it checks, but for reading its traces, and reaches it only as a buyer, a tenant or an operator can.
//! A [`Load`] paces a [`workload`] through a [`Balancer`]. At the end it reads each object's ledger,
//! tests the object's [`history`] against it, and gives a [`Summary`] that merges with other processes'.

mod account;
pub mod apps;
mod balancer;
mod connections;
pub mod fleet;
pub mod history;
mod linearizable;
mod load;
pub mod population;
mod session;
mod stalls;
mod summary;
pub mod workload;

pub use account::{Account, Operator, Script, api_result};
pub use balancer::Balancer;
pub use load::{Load, Options, Pace, Report};
pub use stalls::Stall;
pub use summary::{ClientTally, Summary, Tallies, Tally};
