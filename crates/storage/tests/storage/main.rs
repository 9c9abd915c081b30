//! Storage through its public interface, on paused time and a store in memory.

mod absence;
mod archive;
mod bounds;
mod damage;
mod gates;
mod handover;
mod history;
mod jurisdictions;
mod losses;
mod lost_region;
mod model;
mod narrow_link;
mod objects;
mod older_copy;
mod on_demand;
mod retiring;
mod returned;
mod scribes;
mod sheets;
mod stragglers;
mod world;
mod wound_back;
