# Two exported objects shared their facets

**Found by.** A model tester of release 0.2.1, following leads from the code.

**How it showed.** Objects exported as `cart.alice` and `cart.bob` both succeeded. Importing the second gave Bob's object Alice's facet.

**Cause.** Facets' files are named after the file less its ending.

**Fix.** `export` refuses a name that an existing index of facets would claim, and refuses to write an index that would claim an existing file.

**Test.** `data::files::two_objects_are_never_exported_to_names_that_share_facets`.

**Cost.** Such names must be changed. Objects with no facets are exported as before.

**Wrong guesses and what is left.** Naming facets after the whole file name would be simpler, but exports of 0.2.1 such as `cart.db` would then import without theirs, silently. Files that are moved together by hand can still collide.
