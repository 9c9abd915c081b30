//! Picks the requests that are traced, once it is known how they went.
//!
//! One is picked at random from each *stratum*: the reads or the writes with one outcome, whose times are within a factor
//! of two. It stands for all of them. So rare slow requests are all traced, and the cost doesn't grow with the load.

use std::{collections::BTreeMap, mem};

use leasehold_model::{FunctionId, TenantId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::Timer;

/// Quicker requests share a stratum, and so do slower ones.
const STRATIFIED_MICROS: std::ops::RangeInclusive<u32> = 1 << 11..=1 << 23;

static STRATA: Mutex<BTreeMap<(bool, Outcome, u32), Sampled>> = Mutex::new(BTreeMap::new());

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Outcome {
    Ok,
    Shed,
    /// Its client left before it was answered.
    Abandoned,
    #[serde(other)]
    Error,
}

#[derive(Clone, Copy)]
pub struct Request {
    pub ray: u64,
    pub tenant: TenantId,
    pub function: Option<FunctionId>,
    /// Whether its method says that it changes something.
    pub is_write: bool,
    pub outcome: Outcome,
}

pub struct Sampled {
    pub request: Request,
    pub(crate) timer: Timer,
    pub(crate) weight: u32,
}

/// Ends an entry's leg, and gives its request a chance to be traced.
pub fn sample(timer: &Timer, request: Request) {
    timer.end();
    let micros = timer.0.course.lock().ended.unwrap_or_default();
    let size = micros.clamp(*STRATIFIED_MICROS.start(), *STRATIFIED_MICROS.end()).ilog2();
    let mut strata = STRATA.lock();
    let fresh = || Sampled { request, timer: timer.clone(), weight: 0 };
    let picked = strata.entry((request.is_write, request.outcome, size)).or_insert_with(fresh);
    picked.weight = picked.weight.saturating_add(1);
    if rand::random_ratio(1, picked.weight) {
        (picked.request, picked.timer) = (request, timer.clone());
    }
}

/// Those picked since the last call.
pub fn take_sample() -> Vec<Sampled> {
    mem::take(&mut *STRATA.lock()).into_values().collect()
}
