# An object with 2,000 facets could not be imported or reverted

**Found by.** A model tester of the operator's tools.

**How it showed.** Both commands failed every time with a URL error, and a revert of the class could never finish.

**Cause.** The list of files travelled in the query string, and a URL ends at 64 KiB.

**Fix.** The list is the first part of the body.

**Test.** `data::files::an_object_with_thousands_of_facets_is_imported`.

**Cost.** The protocol changed, so `import` is refused while its nodes and the command are of different releases.

**Wrong guesses and what is left.** Keeping the old field, empty, beside the new one would have made a node of 0.2.1 empty the object. The field is gone, so that such a node refuses.
