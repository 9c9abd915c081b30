# Outbound traffic from a process with no network

## The problem

All that an object sends must wait for its gate, and no tenant may reach a private address. Both are easy if the node
makes every connection. `fetch` and plain `connect()` reach it through an `external` service. But workerd does TLS for
sockets only on a `network` service: over an `external` one, `secureTransport: "on"` and `startTls()` fail. Database
drivers need both.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| `internetProxy` | Its schema says that raw sockets are unaffected. |
| A `network` service, with DNS and TCP caught inside the namespace | Any port may be dialled, which takes nftables or a TCP stack of our own, and doesn't work unsandboxed. |
| A preloaded library that replaces `getaddrinfo` and `connect` | Exact behaviour, but unsafe code in every process, tied to how this build opens sockets. |
| **Replace `connect` in JavaScript; the node does the TLS** | `cloudflare:sockets` and `node:net` both call one method of one internal object. |

A `CONNECT` carries nothing but a host name, so the name says what is wanted. `startTls()` must return a new socket at
once, which is a second tunnel that takes over the first one's connection.

The hard part is the first tunnel's end. The node must not pass it on as a FIN if an upgrade follows. Waiting two
seconds to see would have been simple, but `node:net` opens *every* socket as upgradable, so each `end()` would have been
late. A third, empty tunnel announces the upgrade instead.

## The cluster's own addresses

A node knows the other nodes from the map, but not a standby coordinator. So each coordinator leaves its host's name in the bucket. Listing those
on a timer would cost 1,000 idle nodes a steady load, so a node lists them only while its functions dial out, at most every 10 s.

A self-hosted store is refused by address and by name. A rented one can't be: its addresses rotate, and serve tenants' own buckets, so a refusal
would break honest code at random and stop no attacker. Its requests need keys in any case.

## Saying why a `fetch` failed

Stock workerd says `Network connection failed:` and the cause, for a lookup or a handshake. All that the node can do to a request is answer or close it.

| Option | Why not |
| --- | --- |
| A malformed answer | Seven were tried. workerd's error never quotes it. |
| A marked answer, which glue turns into an error | Code that took `fetch` before the glue ran would get it as a response. |
| A worker of ours as the outbound | An isolate more in every process. |
| **Close, and let glue ask why** | It costs only failures. It goes by host, so it misses a failure after a redirect. |

Sockets need nothing: stock workerd gives one text for a refusal, a lookup and a handshake.

## What failed

- The glue was first loaded by a wrapped binding named `__proto__`, which I expected to vanish. It showed up in `env`,
  and service-worker scripts can't load it at all. It is now an `import` appended to the main module.
- That broke every project whose main module lies in a folder: the older module loader took `leasehold:sockets` for a
  relative path. Only a few schemes are absolute there, so it is named `workerd:…`.
- A refused dial ended the first tunnel before the upgrade had arrived, which then waited a minute for it.
- One run in nine of the comparison with stock workerd lost a redirected `PUT`. workerd closes a connection at once if it
  has answered without reading the body, and hyper reports the failed write ahead of the answer that it could still
  read. The same fault gave visitors a 502 when a function refused an upload; a test with 1,600 such uploads failed
  within 0.2 s. Now a failed write is ignored, and the rest of a dropped body is read.
- 100 slowly read TLS sockets lost 13,760 bytes and ended cleanly, when their server closed with no `close_notify`. Tokio's `copy` reads ahead while a write waits,
  and drops what it holds if that read fails. `pipe.rs` writes all that it has before it reads again (e5765f6).
- One run in 240 of that comparison, on an overbooked machine, lost a plain `GET`: the server closed a connection that was being reused. The redirected `PUT` above
  is the likely cause, and we did not show it. Sending the request again would break "at most once", so it is left.
