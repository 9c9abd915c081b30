# Through Cap'n Web, an object's property read as `undefined`

**Found by** a model tester of libraries, against stock workerd and 0.2.1. [The fix for kept methods](kept-method.md) caused it.

**How it showed.** A client read a getter of an object's stub through Cap'n Web, and got `undefined` with no error. With no library, `env.SERVICE.stub.property.a` threw.

**Cause.** A remote property became a proxy of a plain function. The library knows one by its prototype, and workerd follows a path through a function only by its own properties.

**Fix.** The proxy shows the native prototype, and has every remote name as an own property.

The same tester found two older differences, which are fixed too. `JSON.stringify(stub)` gave `undefined`, since `toJSON` was taken for a remote method. `getByName()` and `idFromName()` with no
argument named the object "undefined", where workerd throws.

**What the fix broke.** Hiding `toJSON` made a remote method of that name uncallable, and the new trap made assigning to a method throw. A model tester found both within minutes. A call of `toJSON` is now remote unless
its one argument is a string, as `JSON.stringify`'s is.

That left `await stub.toJSON("key")` giving `{}`, and once [stubs from `ctx.exports`](passed-entrypoint-becomes-another.md) shared the rule, it was a regression for those. That is still open, and the case `toJsonWithAKey` pins it.
We tried giving the stub's fields with a hidden `then` that made the remote call. A model tester showed that a replacer of `JSON.stringify` then saw a thenable and not the stub. That is the commoner use, so we took it back, and `replacerIsGivenTheStub` guards it.
We also tried reading the caller from a stack trace, in stock workerd. `JSON.stringify` has a frame there, but `Response.json` has none, so it looks just like the program's own call and would send a remote one.

A stub from `ctx.exports` also gave a replacer an empty object in its own place. Its `toJSON` now returns the stub, and `replacerIsGivenAnEntrypoint` checks that.

**Tests.** The cases in `differential/objects/properties.js`.
