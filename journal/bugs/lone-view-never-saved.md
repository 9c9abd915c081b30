# A view in an empty database was never saved

**Found by** a model tester of the gate, with no fault.

**How it showed.** The first write of an object, a facet or a D1 database was `CREATE VIEW`. It was confirmed, and after 14 idle seconds or a restart the view was gone, 6 times of 6.

**Cause.** The library keeps back the single page that SQLite makes on opening a missing file, so that reading stores nothing. It took any commit that left one page for that. A view is only a row of the schema, on that page.

**Fix.** A database is blank only while its schema version is zero too.

**Test.** `a_database_that_has_only_a_view_is_saved`.

**Cost.** A table that is made and dropped in an object's first turn may store one page.
