# A service-worker script that declared `var fetch` no longer started

**Found by.** A model tester of the fix for cut bodies, which caused it.

**How it showed.** Scripts with a top-level `var fetch`, `const Cloudflare` or `class Proxy` were refused at deploy. Release 0.2.1 ran them.

**Cause.** That fix put glue in front of every such script, where the script's hoisted declarations hide the built-ins.

**Fix.** The glue takes those names from the global object, and looks for `fetch` at the far end of its chain of prototypes.

**Test.** `calls::ends::a_service_worker_script_may_declare_names_that_the_glue_uses`.

**Cost.** None. A script that declares `function Cloudflare` hides the compatibility flags from the glue, which then takes them for off.
