# A named `FETCH` failed through Hyperdrive

**Found by** a model that compared the pool's code with Postgres's.

**How it showed.** A prepared `FETCH` gave `0A000` once its cursor had other columns. On a direct connection it ran.

**Cause.** The node compares the columns of every statement that it prepares again. `FETCH` has none of its own: they are its cursor's.

**Fix.** A statement whose first word is `FETCH` is not compared. Nor is an `EXECUTE`, whose columns are another statement's.

**Test.** `a_named_fetch_has_the_columns_of_its_cursor`.
