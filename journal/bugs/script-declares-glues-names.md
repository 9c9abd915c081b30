# A service-worker script that declared `var fetch` no longer started

**Found by.** A model tester of the fix for cut bodies, which caused it.

**How it showed.** Scripts with a top-level `var fetch`, `const Cloudflare` or `class Proxy` were refused at deploy. Release 0.2.1 ran them.

**Cause.** That fix put glue in front of every such script, where the script's hoisted declarations hide the built-ins.

**Fix.** The glue takes those names from the global object, and looks for `fetch` at the far end of its chain of prototypes.

**Test.** `calls::ends::a_service_worker_script_may_declare_names_that_the_glue_uses`.

**That fixed only the names that were tried.** The next tester broke it with `var Request = { retries: 3 }`, after which every `fetch` threw, and with the usual polyfill of `TextEncoder`.
workerd's globals are inherited, so a hoisted `var` hides the property as well as the name. And `const Map` had never worked beside a stub. Now every capitalised word in the glue is a parameter of the function
around it, and `glue/shield.js` puts the inherited values back on the global object while that function runs. Test: `calls::scripts::a_script_may_declare_the_name_of_any_built_in`.

**The language's own globals.** A top-level `function Map() {}` replaces the real one before any glue can run, and no syntax leads back to it. So a script with such a line is put in a block, where the declaration takes effect only
after the glue has run. In strict code that takes its functions off the global object, which is why other scripts are left alone. Test: `calls::scripts::a_script_may_declare_a_function_named_map`.

**Left.** The script is not parsed, so the declaration must begin a line.

**Cost.** None. A script that declares `function Cloudflare` hides the compatibility flags from the glue, which then takes them for off. Beside a stub it was refused at deploy, until the last of those reads allowed for that.
