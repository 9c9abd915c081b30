# An import replaced a database with one that workerd can't open

**Found by** a model tester who ran a cluster as an operator would.

**How it showed.** `import --replace` took a sound file with one table of 101 columns. Every query then failed, even `SELECT 1` and `DROP TABLE`, with an error that named no cause.

**Cause.** The file was checked under SQLite's default limits. workerd has lower ones, and SQLite reads the whole schema before any statement.

**Fix.** The import reads the schema under the five limits of workerd's `sqlite-policy.h` that the parser applies, and refuses the file with SQLite's message.

**Left.** A virtual table of a module that workerd lacks, such as FTS4, is still imported, and can be neither read nor dropped. The other tables work, so refusing it would break imports that serve today.

**Test.** `a_schema_is_refused_just_past_each_limit`.
