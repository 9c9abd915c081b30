# A cut request body was read as whole, or never ended

**Found by** model testers of the call path: a client's upload that broke off replaced a confirmed KV or R2 value, or hung in a second object until
1,100 such calls had locked it. A later model tester showed the same with an outside server and a `ctx.exports` entrypoint as the reader.

## Cause

It is workerd's. A `fetch` pumps its body into a pipe. If the source fails, the pump only drops the pipe, and a dropped pipe of unknown length is a clean end.
Over Cap'n Proto that becomes a real `end` call. With a known length the sender notices, swallows the error, and sends nothing: it holds the body only as
a pipelined capability, whose release is no message. So the node has nothing to see in either case.

We ran 11 sources against 8 readers, from a handler and from an object. Stock workerd reads a client's cut upload as an error. But it too reads a failed
`ReadableStream`, a failed response and a failed RPC stream as whole, even on its own network. In a cluster a move or a death makes such failures routine.
KV, the cache, RPC arguments and responses to clients were already right.

## Fix

The one thing that reaches a reader as an error is the cancelling of its request. `glue/calls/bodies.js` wraps the global `fetch` and that of every stub.
It copies a stream body through a pipe of its own, and aborts the `fetch` if *reading* fails. A failed *write* only means that the receiver has answered early.

[piping-between-calls.md](../piping-between-calls.md) had turned such a pipe down for two reasons:

- **It loses the length,** which R2 needs. The length can be read through the symbol that `console.log` uses.
- **A `Request`'s string body looks like a stream,** and a redirect must be able to send it again. workerd doesn't say which it is. A body that may be
  one, up to 128 KiB, is sent as it is while the glue reads a clone. Its length is known, so the reader can't be fooled, and only needs to be told.

The signal of a request that a handler was given must not be followed without `request_signal_passthrough`, and nothing says which signal that is. It is known by its reason.

## The sender that goes first

We then attacked the fix, and found a hole. If the receiver answers before it has read the body, and the sender returns that answer, workerd goes on relaying it after the
sender's object has been reset. The copy dies with the object, nothing is left to cancel, and the body ends cleanly.

- On a stub, such an answer now passes through a pipe, which dies with the sender too.
- For a server outside that wasn't enough. Once it has an answer's head, workerd writes the last chunk even when it is cancelled, on stock workerd too. So the glue ends a body
  of unknown length with a random word, which the node requires and takes off (`streams/src/vouched.rs`).

The copy also means that workerd no longer joins a response to a request on one connection. So the order behind the empty body in that older file can't arise
between fetches, and no test forces it.

## What the fix broke

A model tester compared it with 0.2.1, and found:

- `encodeResponseBody` was lost, since a `Request` doesn't pass it on. It is now given again.
- A clone of a program's own stream loses its `expectedLength`. That shows it to be no string, so it now takes the pipe.
- Piping 400 MB between two outside servers broke a CPU limit of 1 s, and a large `Request` couldn't follow their redirects. A body of known length for a server outside
  needs no help, and is now left alone. Others are read 64 KiB at a time.

## Cost

- Each chunk of a streamed request body passes through JavaScript, unless it has a known length and goes outside.
- A `Request` of up to 128 KiB that may follow redirects is held in memory until its stub has read it.
- A larger one is [read twice](large-request-not-redirected.md) if it is a buffer.
- An answer that comes before a stub's body has ended has headers that can be changed.
- A service-worker script with no stubs now gets this part of the glue on its first line.

## Tests

`calls::ends::an_upload_arrives_whole_with_its_length_or_fails_if_its_client_breaks_off`, `a_body_whose_source_fails_fails_its_reader_and_its_sender` and
`a_body_whose_source_fails_is_not_ended_for_a_server_outside`, and `a_body_fails_if_its_sender_is_reset_while_the_answer_is_being_relayed`. A cancelled call also gives back its place among its tenant's calls on service bindings.
The differential case `pipedSourceThatBreaks` had passed because both sides were wrong alike. It now records the difference.
