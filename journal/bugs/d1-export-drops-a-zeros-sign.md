# A D1 export turned -0.0 into 0.0

**Found by** a model tester.

**How it showed.** A negative zero was a positive one after an export and an import.

**Cause.** The export had SQLite's `quote` write every number, and that drops the sign.

**Fix.** A real zero is read as a number, and its literal is written by the export.

**Test.** `services::d1_files::an_export_keeps_the_sign_of_a_zero`.
