# What Cloudflare's edge does, and workerd doesn't

Stock workerd is our oracle, but code is written for workerd behind Cloudflare's edge. Where the two differ, we follow the edge.

## Content codings

We suspected that Leasehold gzipped hono's `compress()` twice. It does, and so does stock workerd (`answerEncodedTwice`): the runtime
encodes whatever has a `Content-Encoding`, unless the response says `encodeBody: "manual"`. [Hono's page](https://hono.dev/middleware/builtin/compress)
says not to use it on Workers, and [a project that did](https://github.com/oomol-lab/open-connector/pull/193) saw the same in
production. A node can't undo it, since a `.gz` file that is sent with gzip looks just the same.

The real fault was the opposite one: a client got a coding that it hadn't asked for. Cloudflare's page on `fetch` says that it recodes
such a response, and Miniflare's entry worker does so too. We decode it. Two more things that the edge does were left out:

- Setting `Accept-Encoding: br, gzip` on every request. Code that picks a coding would then make the node decode for plain clients.
- Compressing responses unasked. It changes no answer, and would spend the node's cores, outside any tenant's limits.

## `request.cf`

Cloudflare's globe template ignores a visitor with no latitude, and its types promise `tlsClientAuth` and `botManagement` without a
`?`. So every usual field is present, at about 1 KB a request. An unknown place is 0° 0° in the country `XX`. Miniflare's way, a
real city, would make code that applies a country's rules apply the wrong ones. A proxy's location headers need a setting of their
own, since a trusted proxy that doesn't set them passes a client's on.

With that fixed, the globe still showed nobody. Its client uses `wss:` on any host but `localhost`, and we had tried a subdomain.

## `waitUntil`

workerd doesn't say when background work has ended, and on SIGTERM it left within 20 ms with such work pending.

| Option | Problem |
| --- | --- |
| Keep every process for 30 s after its last response | At 200 cold requests a second, that is 6,000 processes that can't be evicted |
| Look at the code for the word, escaped letters and calls of computed methods (until 0.2.0) | A guess, wrong both ways. `Reflect.get(ctx, name)` and `navigator.sendBeacon` lost their work, and every framework that only mentions the word held its process for 30 s |
| Wrap every kind of handler, to get at its `ctx` | It changes what the code exports, and costs every request |
| Ask each process after every request | In a long tail of cold functions, that doubles the requests |
| **Count in the glue, and ask when the process is wanted gone** | One request of our own as a process starts |

We had dismissed counting because the prototype of `ctx` isn't global. But any request gives a `ctx`, so the node sends one of its
own first, to an entrypoint of the glue behind a second socket. The other ways in are `ExtendableEvent`, the internal module behind
`cloudflare:workers`, and `sendBeacon`; we found them by reading workerd's callers of `addWaitUntil`.

Asking is not enough for the watchdog, which gives each background task a limit of its own, and needs to know just when the process is too
busy to answer. Taking every request for a possible task would have stretched a limit of 50 ms to a second. So the glue also tells the
node, once, of its first call.

Every doubt falls on the side of keeping the process for its 30 s: a promise that never settles, a beacon, an isolate that workerd has
replaced, or no answer. A replaced isolate can't tell the watchdog of its first `ctx.waitUntil` either, so if the
earlier isolate made no such call, that process's tasks share one limit.
