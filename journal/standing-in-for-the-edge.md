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
| Report the first call from glue | The prototype of `ctx` isn't global, so every kind of handler would need a wrapper. Not built |
| **Look at the code** | A guess |

The guess was the word alone, which an obfuscator defeats. It now takes in escaped letters and calls of computed methods too. Code
that looks the method up by a computed name, and calls it in a later statement, can still lose its work if its process is stopped
within those 30 s. The larger hole was elsewhere: a draining node left without waiting for anyone's background work.
