//! The functions of workerd's that this library calls. The program names them, but doesn't export them.

use std::{
    ffi::{c_char, c_int, c_uint, c_ulong, c_void},
    sync::LazyLock,
};

use crate::{
    sys::{self, ENOENT},
    wire::{FUNCTIONS, FUNCTIONS_VARIABLE},
};

pub type Opaque = *mut c_void;
type OnRow = unsafe extern "C" fn(Opaque, c_int, *mut *mut c_char, Opaque) -> c_int;
type OnTrace = unsafe extern "C" fn(c_uint, Opaque, Opaque, Opaque) -> c_int;

/// In the order of [`FUNCTIONS`].
#[repr(C)]
pub struct Functions {
    pub auto_extension: unsafe extern "C" fn(unsafe extern "C" fn(Opaque, Opaque, Opaque) -> c_int) -> c_int,
    pub config: unsafe extern "C" fn(c_int, ...) -> c_int,
    pub cache_flush: unsafe extern "C" fn(Opaque) -> c_int,
    pub exec: unsafe extern "C" fn(Opaque, *const c_char, Option<OnRow>, Opaque, Opaque) -> c_int,
    pub rollback_hook: unsafe extern "C" fn(Opaque, Option<unsafe extern "C" fn(Opaque)>, Opaque) -> Opaque,
    pub set_authorizer: unsafe extern "C" fn(Opaque, Opaque, Opaque) -> c_int,
    pub total_changes: unsafe extern "C" fn(Opaque) -> i64,
    pub trace: unsafe extern "C" fn(Opaque, c_uint, Option<OnTrace>, Opaque) -> c_int,
    has_context: extern "C" fn() -> bool,
    context: unsafe extern "C" fn() -> Context,
}

pub static PROGRAM: LazyLock<Functions> = LazyLock::new(|| {
    const AT_ENTRY: c_ulong = 9;
    let entry = sys::getauxval(AT_ENTRY) as usize;
    let distances = std::env::var(FUNCTIONS_VARIABLE).unwrap_or_default();
    let found = distances.split(',').filter_map(|it| Some(entry.wrapping_add(it.parse().ok()?)));
    let addresses: [usize; FUNCTIONS.len()] =
        Vec::from_iter(found).try_into().unwrap_or_else(|_| sys::die("finding workerd's functions", ENOENT));
    // SAFETY: the node read them from this program's symbols. The signatures are SQLite's public ones, and
    // those of two static members of `IoContext` that take nothing, and return a `bool` and a reference.
    unsafe { std::mem::transmute(addresses) }
});

/// The address of workerd's record of one instance or request. A later one may be given the same.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
#[repr(transparent)]
pub struct Context(usize);

impl Context {
    /// That of the JavaScript that is running, if any is.
    pub fn running() -> Option<Self> {
        // SAFETY: it throws only if there is none.
        (PROGRAM.has_context)().then(|| unsafe { (PROGRAM.context)() })
    }
}
