//! Storage through its public interface, on paused time and a store in memory.

mod absence;
mod archive;
mod bounds;
mod damage;
mod gates;
mod handover;
mod jurisdictions;
mod model;
mod objects;
mod on_demand;
mod scribes;
mod world;
