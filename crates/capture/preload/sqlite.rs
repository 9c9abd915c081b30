//! Asks SQLite how each transaction ends, through its documented hooks.
//!
//! File calls can't show that. A commit that changes nothing and a rollback both only drop the write lock.
//!
//! SQLite calls back into the file hooks, so nothing here calls it while [`with_files`] runs.

#![allow(unsafe_op_in_unsafe_fn)]

use std::{
    cell::Cell,
    ffi::{CStr, c_char, c_int, c_uint, c_ulong, c_void},
    ptr::null_mut,
    sync::LazyLock,
};

use crate::{
    hooks::with_files,
    sys::{self, ENOENT},
    transactions::Kind,
    wire::{SQLITE_FUNCTIONS, SQLITE_VARIABLE},
};

type Opaque = *mut c_void;
type OnRow = unsafe extern "C" fn(Opaque, c_int, *mut *mut c_char, Opaque) -> c_int;
type OnTrace = unsafe extern "C" fn(c_uint, Opaque, Opaque, Opaque) -> c_int;

const OK: c_int = 0;
const TRACE_STATEMENT: c_uint = 1;
const TRACE_CLOSE: c_uint = 8;

/// In the order of [`SQLITE_FUNCTIONS`].
#[repr(C)]
struct Functions {
    auto_extension: unsafe extern "C" fn(unsafe extern "C" fn(Opaque, Opaque, Opaque) -> c_int) -> c_int,
    cache_flush: unsafe extern "C" fn(Opaque) -> c_int,
    exec: unsafe extern "C" fn(Opaque, *const c_char, Option<OnRow>, Opaque, Opaque) -> c_int,
    rollback_hook: unsafe extern "C" fn(Opaque, Option<unsafe extern "C" fn(Opaque)>, Opaque) -> Opaque,
    set_authorizer: unsafe extern "C" fn(Opaque, Opaque, Opaque) -> c_int,
    total_changes: unsafe extern "C" fn(Opaque) -> i64,
    trace: unsafe extern "C" fn(Opaque, c_uint, Option<OnTrace>, Opaque) -> c_int,
}

static SQLITE: LazyLock<Functions> = LazyLock::new(|| {
    const AT_ENTRY: c_ulong = 9;
    let entry = sys::getauxval(AT_ENTRY) as usize;
    let distances = std::env::var(SQLITE_VARIABLE).unwrap_or_default();
    let found = distances.split(',').filter_map(|it| Some(entry.wrapping_add(it.parse().ok()?)));
    let addresses: [usize; SQLITE_FUNCTIONS.len()] =
        Vec::from_iter(found).try_into().unwrap_or_else(|_| sys::die("finding SQLite", ENOENT));
    // SAFETY: the node read them from this program's symbols, and the signatures are SQLite's public ones.
    let functions: Functions = unsafe { std::mem::transmute(addresses) };
    // SAFETY: SQLite is opening a file, so it is initialized, and holds no mutex that this takes.
    if unsafe { (functions.auto_extension)(connected) } != OK {
        sys::die("extending SQLite", ENOENT);
    }
    functions
});

thread_local! {
    /// The descriptor of the database that SQLite is opening.
    static OPENING: Cell<Option<c_int>> = const { Cell::new(None) };
}

/// What the hooks of one connection share. It is freed when that closes.
struct Watched {
    fd: c_int,
    connection: Opaque,
    changes_before_transaction: Cell<i64>,
}

/// Watches the connection that SQLite is making, whose database has just been given this descriptor.
pub fn watch(fd: c_int) {
    LazyLock::force(&SQLITE);
    OPENING.set(Some(fd));
}

unsafe extern "C" fn connected(connection: Opaque, _error: Opaque, _routines: Opaque) -> c_int {
    let Some(fd) = OPENING.take() else { return OK };
    let watched =
        Box::into_raw(Box::new(Watched { fd, connection, changes_before_transaction: Cell::new(0) })).cast();
    (SQLITE.rollback_hook)(connection, Some(rolled_back), watched);
    (SQLITE.trace)(connection, TRACE_STATEMENT | TRACE_CLOSE, Some(traced), watched)
}

unsafe extern "C" fn rolled_back(watched: Opaque) {
    with_files(|files| files.rolled_back((*watched.cast::<Watched>()).fd));
}

unsafe extern "C" fn traced(event: c_uint, watched: Opaque, _subject: Opaque, text: Opaque) -> c_int {
    if event == TRACE_CLOSE {
        closing(&Box::from_raw(watched.cast()));
        return OK;
    }
    let watched = &*watched.cast::<Watched>();
    // Only workerd may run these.
    let kind = match CStr::from_ptr(text.cast()).to_bytes() {
        b"BEGIN TRANSACTION" => Kind::Turn,
        b"SAVEPOINT _cf_savepoint_0" => Kind::Explicit,
        _ => return OK,
    };
    watched.changes_before_transaction.set((SQLITE.total_changes)(watched.connection));
    with_files(|files| files.opening_transaction(watched.fd, kind));
    OK
}

/// An instance that is reset closes with its transaction open. That is a loss only if there was something in it.
unsafe fn closing(watched: &Watched) {
    let connection = watched.connection;
    (SQLITE.rollback_hook)(connection, None, null_mut());
    (SQLITE.trace)(connection, 0, None, null_mut());
    if with_files(|files| files.is_writing(watched.fd)) && roll_back(watched) != Some(false) {
        with_files(|files| files.rolled_back(watched.fd));
    }
}

/// Says whether that undid any change to rows or to the schema.
unsafe fn roll_back(&Watched { fd, connection, ref changes_before_transaction }: &Watched) -> Option<bool> {
    /// workerd makes its own two tables when they are first used, even to delete a key that isn't there.
    const SCHEMA: &CStr =
        c"PRAGMA schema_version; SELECT -count(*) FROM sqlite_master WHERE name IN ('_cf_KV', '_cf_METADATA')";
    // workerd's refuses any statement that it didn't start itself.
    (SQLITE.set_authorizer)(connection, null_mut(), null_mut());
    // It fails if a statement is still writing, and so has yet to count its rows.
    sum(connection, c"SAVEPOINT leasehold")?;
    // A row that is given the value it had is counted, but leaves no page to write.
    let has_changed_rows = (SQLITE.total_changes)(connection) != changes_before_transaction.get()
        && ((SQLITE.cache_flush)(connection) != OK || with_files(|files| files.has_uncommitted_pages(fd)));
    let schema = sum(connection, SCHEMA)?;
    sum(connection, c"ROLLBACK")?;
    Some(has_changed_rows || sum(connection, SCHEMA)? != schema)
}

/// Runs statements whose rows are each one number.
unsafe fn sum(connection: Opaque, statements: &CStr) -> Option<i64> {
    unsafe extern "C" fn add(sum: Opaque, _: c_int, values: *mut *mut c_char, _: Opaque) -> c_int {
        let number = CStr::from_ptr(*values).to_str().ok().and_then(|text| text.parse::<i64>().ok());
        number.map(|number| *sum.cast::<i64>() += number).is_none().into()
    }
    let mut sum = 0_i64;
    ((SQLITE.exec)(connection, statements.as_ptr(), Some(add), (&raw mut sum).cast(), null_mut()) == OK)
        .then_some(sum)
}
