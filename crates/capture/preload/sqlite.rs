//! Asks SQLite how each transaction ends, through its documented hooks.
//!
//! File calls can't show that. A commit that changes nothing and a rollback both only drop the write lock.
//!
//! SQLite calls back into the file hooks, so nothing here calls it while [`with_files`] runs.

#![allow(unsafe_op_in_unsafe_fn)]

use std::{
    cell::Cell,
    ffi::{CStr, c_char, c_int, c_uint},
    ptr::null_mut,
    sync::Once,
};

use crate::{
    hooks::with_files,
    program::{Opaque, PROGRAM},
    sys::{self, ENOENT},
    transactions::Kind,
};

const OK: c_int = 0;
const TRACE_STATEMENT: c_uint = 1;
const TRACE_CLOSE: c_uint = 8;
const CONFIG_PAGE_CACHE: c_int = 7;
const CONFIG_LOOKASIDE: c_int = 13;
const LOOKASIDE_SLOT_BYTES: c_int = 1200;
/// A quarter of SQLite's default. With none, a busy object's statements take a seventh longer.
const LOOKASIDE_SLOTS: c_int = 10;

thread_local! {
    /// The descriptor of the database that SQLite is opening.
    static OPENING: Cell<Option<c_int>> = const { Cell::new(None) };
    /// How often an instance has aborted facets. Its JavaScript was running then, so every other turn had ended.
    static ABORTS: Cell<u64> = const { Cell::new(0) };
}

/// What the hooks of one connection share. It is freed when that closes.
struct Watched {
    fd: c_int,
    connection: Opaque,
    changes_before_transaction: Cell<i64>,
    aborts_before_last_statement: Cell<u64>,
}

#[used]
#[unsafe(link_section = ".init_array")]
static BEFORE_MAIN: extern "C" fn() = allocate_on_demand;

/// SQLite would set aside and touch 128 KB for each database, which is half of all that a small object takes.
extern "C" fn allocate_on_demand() {
    // SAFETY: nothing has used SQLite yet, and these are the two options' arguments.
    unsafe {
        (PROGRAM.config)(CONFIG_PAGE_CACHE, null_mut::<u8>(), 0, 0);
        (PROGRAM.config)(CONFIG_LOOKASIDE, LOOKASIDE_SLOT_BYTES, LOOKASIDE_SLOTS);
    }
}

pub fn count_abort() {
    ABORTS.set(ABORTS.get() + 1);
}

/// Watches the connection that SQLite is making, whose database has just been given this descriptor.
pub fn watch(fd: c_int) {
    static EXTENDED: Once = Once::new();
    EXTENDED.call_once(|| {
        // SAFETY: SQLite is opening a file, so it is initialized, and holds no mutex that this takes.
        if unsafe { (PROGRAM.auto_extension)(connected) } != OK {
            sys::die("extending SQLite", ENOENT);
        }
    });
    OPENING.set(Some(fd));
}

unsafe extern "C" fn connected(connection: Opaque, _error: Opaque, _routines: Opaque) -> c_int {
    let Some(fd) = OPENING.take() else { return OK };
    let watched = Watched {
        fd,
        connection,
        changes_before_transaction: Cell::new(0),
        aborts_before_last_statement: Cell::new(0),
    };
    let watched = Box::into_raw(Box::new(watched)).cast();
    (PROGRAM.rollback_hook)(connection, Some(rolled_back), watched);
    (PROGRAM.trace)(connection, TRACE_STATEMENT | TRACE_CLOSE, Some(traced), watched)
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
    watched.aborts_before_last_statement.set(ABORTS.get());
    // Only workerd may run these.
    let kind = match CStr::from_ptr(text.cast()).to_bytes() {
        b"BEGIN TRANSACTION" => Kind::Turn,
        b"SAVEPOINT _cf_savepoint_0" => Kind::Explicit,
        b"RELEASE _cf_savepoint_0" => {
            with_files(|files| files.closing_explicit_transaction(watched.fd));
            return OK;
        }
        _ => return OK,
    };
    watched.changes_before_transaction.set((PROGRAM.total_changes)(watched.connection));
    with_files(|files| files.opening_transaction(watched.fd, kind));
    OK
}

/// An instance that is reset closes with its transaction open. That is a loss only if there was something in it.
unsafe fn closing(watched: &Watched) {
    let connection = watched.connection;
    (PROGRAM.rollback_hook)(connection, None, null_mut());
    (PROGRAM.trace)(connection, 0, None, null_mut());
    if !with_files(|files| files.is_writing(watched.fd)) {
        return;
    }
    // workerd's refuses any statement that it didn't start itself.
    (PROGRAM.set_authorizer)(connection, null_mut(), null_mut());
    let has_ended = watched.aborts_before_last_statement.get() != ABORTS.get();
    if has_ended
        && with_files(|files| files.is_worth_finishing(watched.fd))
        && sum(connection, c"COMMIT").is_some()
    {
        return;
    }
    if roll_back(watched) != Some(false) {
        with_files(|files| files.rolled_back(watched.fd));
    }
}

/// Says whether that undid any change to rows or to the schema.
unsafe fn roll_back(
    &Watched { fd, connection, ref changes_before_transaction, .. }: &Watched,
) -> Option<bool> {
    /// workerd makes its own two tables when they are first used, even to delete a key that isn't there.
    const SCHEMA: &CStr =
        c"PRAGMA schema_version; SELECT -count(*) FROM sqlite_master WHERE name IN ('_cf_KV', '_cf_METADATA')";
    // It fails if a statement is still writing, and so has yet to count its rows.
    sum(connection, c"SAVEPOINT leasehold")?;
    // A row that is given the value it had is counted, but leaves no page to write.
    let has_changed_rows = (PROGRAM.total_changes)(connection) != changes_before_transaction.get()
        && ((PROGRAM.cache_flush)(connection) != OK || with_files(|files| files.has_uncommitted_pages(fd)));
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
    ((PROGRAM.exec)(connection, statements.as_ptr(), Some(add), (&raw mut sum).cast(), null_mut()) == OK)
        .then_some(sum)
}
