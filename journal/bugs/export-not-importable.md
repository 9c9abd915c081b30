# An export could not be imported again

**Found by.** A model tester of release 0.2.1, of the operator's tools.

**How it showed.** One object whose table used `floor()` in a `CHECK`, or had a row let in by `ignore_check_constraints`, made `import` refuse the whole class.

**Cause.** `PRAGMA quick_check` evaluates the schema, and our SQLite has no mathematical functions.

**Fix.** The check ignores `CHECK`s, and runs on a connection of its own that has stand-ins for those functions. No row is written through that connection.

**Test.** `data::files::any_schema_that_workerd_took_is_imported_again`.

**Cost.** None.

**Wrong guesses and what is left.** The first fix built SQLite with the functions, through `.cargo/config.toml`. It passed, but `cargo install --git` doesn't read that file, so users' builds would have kept the bug. A generated `NOT NULL` column whose value turns on `case_sensitive_like`, or on a function's real value, could still be refused, with its cause.
