//! Tests on real processes and MinIO. They share one binary, since linking is slow.

mod apps;
mod bad_input;
mod calls;
mod data;
mod deploys;
mod differential;
mod faults;
mod ingress;
mod isolation;
mod location;
mod monitoring;
mod objects;
mod placement;
mod services;
mod settings;
mod tenants;
mod tickets;
mod wrangler;
