# An interrupted import left tenants' data in the temporary folder

**Found by.** A model tester of release 0.2.1, of the operator's tools.

**How it showed.** After Ctrl-C, the checked copy of the database stayed on the disk.

**Cause.** A signal ends the process without running destructors.

**Fix.** `import`, `export` and `revert` work in one scratch folder, which a signal renames and removes before the command exits with 1.

**Test.** `data::files::an_interrupted_import_leaves_no_copy`.

**Cost.** None. SIGKILL still leaves it.
