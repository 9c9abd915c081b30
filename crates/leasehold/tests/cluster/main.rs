//! Tests on real processes and MinIO. They share one binary, since linking is slow.

mod apps;
mod bad_input;
mod bindings;
mod calls;
mod code;
mod conformance;
mod data;
mod deploys;
mod differential;
mod express;
mod faults;
mod identity;
mod ingress;
mod isolation;
mod location;
mod monitoring;
mod objects;
mod open_bugs;
mod placement;
mod reports;
mod services;
mod settings;
mod surroundings;
mod tenants;
mod tickets;
mod wrangler;
