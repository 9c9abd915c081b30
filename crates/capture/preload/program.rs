//! The functions of workerd's that this library calls. The program names them, but doesn't export them.

use std::{
    ffi::{c_char, c_int, c_uint, c_ulong, c_void},
    sync::{LazyLock, atomic::AtomicUsize},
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
    isolate: extern "C" fn() -> Opaque,
    heap_statistics: unsafe extern "C" fn(Opaque, &mut HeapStatistics),
}

/// V8's, with room for more fields than it has.
#[repr(C)]
#[derive(Default)]
struct HeapStatistics {
    totals: [u64; 4],
    used_bytes: u64,
    others: [u64; 2],
    external_bytes: u64,
    rest: [u64; 24],
}

unsafe extern "C" {
    fn __tls_get_addr(module_and_offset: &[usize; 2]) -> *mut usize;
}

fn numbers() -> Vec<usize> {
    let given = std::env::var(FUNCTIONS_VARIABLE).unwrap_or_default();
    let numbers = Vec::from_iter(given.split(',').filter_map(|it| it.parse().ok()));
    if numbers.len() <= FUNCTIONS.len() {
        sys::die("finding workerd's functions", ENOENT);
    }
    numbers
}

pub static PROGRAM: LazyLock<Functions> = LazyLock::new(|| {
    const AT_ENTRY: c_ulong = 9;
    let (entry, distances) = (sys::getauxval(AT_ENTRY) as usize, numbers());
    let addresses: [usize; FUNCTIONS.len()] = std::array::from_fn(|at| entry.wrapping_add(distances[at]));
    // SAFETY: the node read them from this program's symbols. The signatures are SQLite's and V8's public ones, and
    // those of two static members of `IoContext` that take nothing, and return a `bool` and a reference.
    unsafe { std::mem::transmute(addresses) }
});

/// The address of workerd's record of one instance or request. A later one may be given the same.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
#[repr(transparent)]
pub struct Context(usize);

impl Context {
    pub fn at(address: usize) -> Self {
        Self(address)
    }

    /// That of the JavaScript that is running, if any is.
    pub fn running() -> Option<Self> {
        // SAFETY: it throws only if there is none.
        (PROGRAM.has_context)().then(|| unsafe { (PROGRAM.context)() })
    }
}

/// Where workerd keeps the address of this thread's running context, or 0. Unlike [`Context::running`], a signal's handler can use it.
pub fn running_context() -> &'static AtomicUsize {
    const THE_PROGRAM: usize = 1;
    // SAFETY: the variable is a pointer that only this thread writes, and the thread lasts as long as the process.
    unsafe { AtomicUsize::from_ptr(__tls_get_addr(&[THE_PROGRAM, numbers()[FUNCTIONS.len()]])) }
}

/// What counts toward the limit of the isolate that is running, or 0 if none is.
pub fn heap_bytes() -> u64 {
    let (isolate, mut heap) = ((PROGRAM.isolate)(), HeapStatistics::default());
    if !isolate.is_null() {
        // SAFETY: this thread has entered the isolate, and so has its lock. The call moves no object.
        unsafe { (PROGRAM.heap_statistics)(isolate, &mut heap) };
    }
    heap.used_bytes + heap.external_bytes
}
