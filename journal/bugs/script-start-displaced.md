# A service-worker script lost its shebang and its strictness

**Found by** reading the code that puts glue in front of such a script. One that began with `#!` was refused with a syntax error. One with a comment
before `"use strict"` ran in sloppy mode, and `'use strict'.length` made one strict. The check at a deploy ran every script in sloppy mode.

**Cause.** Both mean something only at the very start of a script. The glue repeated the directive if the text began with it, and the check had a second copy of the code that didn't.

**Fix.** `workerd/src/config/script.rs` turns a shebang into a comment, and reads the opening comments and strings as the language does. The check uses it too.

**Cost.** A strict script that worked only because it ran in sloppy mode now throws, as it does on stock workerd.

**Test.** `calls::scripts::a_script_keeps_its_shebang_its_strictness_and_its_line_numbers`, and the unit test beside the code.
