# What a stub is, and how the node reaches into an object

## The stub

A native stub would start the object in the calling process, and the debug port's stub can't be serialized. Real applications
pass stubs in calls and return them.

| Option | Result |
| --- | --- |
| The debug port's own stub, with `id` and `name` added | Can't be passed on, as [a trial](relaying-calls.md) showed |
| A `Proxy` over `RpcTarget.prototype` (c7f8b61) | Can be an argument. Returned from a method, it can't be pipelined on, because workerd asks whether the value *is* an `RpcTarget` |
| A real `RpcTarget` with a `Proxy` in its prototype chain (to 2ab30f2) | Arguments, results and pipelining work. But it arrives as an RPC stub: it dies with its sender, and can't open a WebSocket |
| A native stub for a proxy entrypoint, with that `Proxy` as its prototype | Chosen. The holder's calls go straight to the node, and workerd serializes it as it does any stub |

## Passing stubs by address

workerd writes a stub as a token, in a list beside V8's bytes. The token is encrypted with a key that each process draws at start
(`channel-token.c++`), so no other process can open it. We looked in the source for a way round that:

| Idea | Why not |
| --- | --- |
| Give all of a tenant's processes one key | Only cluster mode takes a key, and that takes over the objects too |
| Choose the key through the random source, or find it in memory | It would weaken all of the process's randomness, or depend on the heap's layout |
| A serializable wrapped binding, whose receiver runs our code | One can only come from the config or from deserializing, so `get` can't make it |
| Keep the `RpcTarget`, and have the node serve it | The receiver still disposes of it when the call ends, and it still has no WebSockets |
| Turn it into a stub on the way | The type is inside V8's bytes, which the node would have to parse |

But a process will open its own token, and will make one for any of its entrypoints with any props. So the node uses each process
as the oracle for its own key. It hands a token back to the sender in a call, and is told the target. It checks that as it would an
address, and sends that instead. The receiver's node signs it, and has its process make a stub for the proxy entrypoint with the signed
address in its props. The frame is patched with one far pointer into a new segment, so V8's bytes are still never read.

An entrypoint from `ctx.exports` is asked the same way, through a method that is added when the first one is passed. Its props travel
as the bytes that V8 wrote, so dates and maps survive. The answer is left in the isolate and not returned, or any holder of a stub could read its props.

Making the native stub costs 3.3–3.8 µs in a loop of 100,000.

Two things were harder than expected. workerd won't follow a method path through a remote property, so the proxy wraps each in a
function. And the glue's entrypoints showed in `ctx.exports`. A setter on `Object.prototype` didn't catch them. A getter on an
export does run just after that object is made, but the earliest that it can act on it once it is filled is a microtask in the first request.

## Order across kinds

A stub's first `fetch` could overtake an RPC, because they take different connections. When we wrote the case, stock workerd failed it:
`rpc, fetch` arrives as `fetch, rpc` from a handler, and longer mixes are reordered from an object too. It keeps order only within a
kind. We keep it across kinds anyway, since code that relies on it would otherwise fail only now and then.

Sequence numbers would be the plain way, but the glue sees a method being *read*, and can't know how often it is called. So it
numbers runs of calls, and ends each run with a marked call. Only a stub that changes kind pays for one.

The first version marked only the change of connection. From inside an object an RPC then overtook a `fetch` on the *same*
connection, so now each `fetch` is a run of its own. The second had each run wait for the one before it alone. The audit broke that: when a
`fetch` was lost on its way to the node during a failover, the calls after it overtook those held before it. A call now waits for
every unstarted call of its stub. It broke the third too, by pausing one connection for longer than a run is waited for: the late call
then ran last. The node now remembers for an hour that it gave up, and fails such a call.

## `durableObjectReset` through a passed stub

The proxy rethrows in JavaScript. workerd makes that flag from a `broken.` prefix in its own description of an error, and a thrown
error's description always starts with `jsg.`, so we had written it off. From compatibility date 2026-04-21 an error's own properties
travel too, but turning that on for older code would change what its other errors look like. The way in is that workerd *assigns*
`remote` to the caller's copy, and the proxy is always in the caller's isolate. So `Error.prototype` has a setter, which knows
such an error by [a mark on its message](bugs/reset-flag-on-wrong-error.md).

## What stays different

| Difference | Why |
| --- | --- |
| A stub works on after its object is reset | workerd's stub holds one instance. Ours holds an address, and breaking it would mean watching every call's result, which stops pipelining, or keeping state in the node for stubs whose end it never sees |
| A class from `ctx.exports` can't be passed | Its token has no methods to ask it by, and a facet must run in the process that holds it |
| No props or `request.cf` through assets | The asset router speaks HTTP, and props can only be given over the debug port. It would take an HTTP client over Cap'n Proto in the node |

A stub and its proxy first had the same number, so that calls through both stood in one queue. But each has a route of its own. When the
proxy was used inside the stub's own process, 15 s after its last use, the node gave up on all earlier lanes of that number, among them the
stub's open one, whose RPCs then failed for as long as it was kept. One route for both would need a table of all live stubs. They now have two numbers, and no
order between them, as with a stub that is passed to another process.

Lanes were first counted from 1. But workerd replaces an isolate that runs out of memory without closing its process's gateway, so the node
took the new isolate's lanes for old ones that it had given up on. They now follow the clock. A random start would have left half of
them below the old ones, and a name for the isolate in each address would have needed a table of isolates in the node.

## Connections made inside objects

A debug-port connection closes only with its request or object, or when it is collected. With one for each stub, 12,000 calls broke
a process in a trial. The next trial cached one for each pair of objects, which still grows with the number of callees.

Because the switch tells calls apart, one connection can serve all of an object's stubs. The glue finds it by a tag that it keeps in
the object's WebSocket event timeout, the only setting we know of that reads the *running* object. It tags only objects that
`fetch` from a stub. In the test, 12,000 calls leave the count of descriptors where it was.

## Orders

The node must wake and abort objects of any class. RPC doesn't reach a class that doesn't extend `DurableObject`, so orders come
as a `fetch`. Subclassing would miss a `fetch` that is an instance field, and would show in `constructor`. But workerd reads an
instance's handlers once, right after construction. A getter that answers that one read and removes itself leaves no trace.

## Service-worker scripts

They can't load extension modules, so wrapped bindings fail at start. The same source files are joined into a prelude on the
script's first line. That rules out `node:crypto`, which is why the glue has its own SHA-256 for signing jurisdiction ids.

## A wrong guess

The binding that installs the glue was first named `__proto__`, in the hope that assigning it would leave `env` alone. workerd
defines the property instead. It now borrows the name of a later binding, which replaces it.
