# A passed `Guest` entrypoint answered as `Admin`

**Found by** a model tester of stubs.

**How it showed.** Both exports were Proxies round one class. An object that was given `ctx.exports.Guest({})` reached `Admin`.

**Cause.** To learn what a stub stands for, the glue called a method that it had put on each exported class's prototype. Exports that share a prototype got the first one's name. So would a constructor that returns an instance of another export.

**Fix.** The name is fixed when the stub is made. `ctx.exports.Guest(options)` gives a stub for the glue's own entrypoint, with the name and options as its props, as an object's stub already was. Calls on it go straight to the export.
The glue no longer marks classes, and passing a stub no longer runs its constructor.

| Also weighed | Why not |
| --- | --- |
| Read the name from workerd's token | It is encrypted, with a random IV, so tokens can't even be compared |
| Wrap each export in the entry module | That needs the exports' names before the code has run, and versions don't record them |
| Refuse exports that share a prototype | Tracing libraries make such exports, and a constructor can still return another's instance |

**Cost.** A stub that is passed within its own process, to a facet or another entrypoint, makes one more hop, and carries only `fetch`, `connect` and RPC. Not measured.

**A regression.** A model tester of this fix found that `JSON.stringify` omitted such a stub, that `for in` on it lacked `fetch` and `connect`, and that `ctx.exports.X.fetch` was a new function at each read.
The stub's prototype was a Proxy, which gave a remote `toJSON`, stopped `for in`, and bound each method anew. It is now a plain object before that Proxy, and bound methods are kept. The case is `entrypointAsAValue`.

**Tests.** `wrappedEntrypointsPassedToAnObject` and its neighbours in `differential/objects/wrapped.js`.
