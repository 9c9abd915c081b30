# Piping one call's body into another

## The problem

`b.fetch(url, { body: (await a.fetch(url)).body })` hung inside an object. workerd shortens the path of a piped stream: it asks the sink for a
substream, and from then on forwards each of the source's calls to that. When source and sink are on one connection, each becomes a tail call, whose
answer says "take it from that other question". The switch keeps each call's questions on a line of their own, so it ended the line.

## Options

| Option | Result |
| --- | --- |
| A new connection for a `fetch` with a stream as its body (5889432) | Worked in handlers. An object's connections close only when they are collected, so it can't have one for each call. It also missed a body inside a `Request` |
| Put an identity stream in between | It loses the length, and a `Request`'s body can't be told from a string's, which a redirect must be able to send again. [Built later](bugs/cut-bodies.md), for another reason |
| Let the switch serve substreams itself | Not built. Every proxied response asks for one, so paths that work would change |
| **Let the switch carry the tail calls** (`switch/bridge.rs`) | Chosen. It does nothing on a connection that has had none |

A tail call on a stream goes to the sink as a plain call, and its answer goes to the source. That is enough for writes. But a source that is itself a
pipe asks for a substream too, and the sink must call its callback, which belongs to another line. The bridge exports that in the process's name, under
the same id with one bit set. Flipping that bit in every id of a message to the process gives the matching message from it, so the two lines' own ledgers
do the bookkeeping.

## Wrong guesses

- **A substream need never be handed over,** since its asker only pipelines on it. All bytes arrived, but through two echoes the end never did. A
  stream of unknown length ends when its callback is released, and each process on the way holds that until its call is answered. Handing it
  over at once would let direct writes overtake those still inside the process. So it is handed over just after its `end` has passed.
- **A callback only travels away from the process.** A sink that echoes passes it back, under an id that the process never exported. The bridge
  counts the references on both sides.
- **A process always passes a substream request on as a tail call.** Now and then it makes a plain one, probably while the sink is still a promise. The callback then
  belonged to another line and became null, and the sink read **an empty body with no error**. One run of the suite showed it. With new objects for each request, three pipes at once through
  `via-stream, via-echo, digest` on a busy machine, 4 requests of 139 had an empty pipe, and each matched one such call. The bridge now lends that callback too, and keeps the answer from the process
  until the end has passed. Then 169 requests on two contended cores made 30 such calls, and all were whole. No test forces that order.

The cases are in `differential/objects/pipes.js`. Each runs in an object, six times on its one connection, and in a handler.
