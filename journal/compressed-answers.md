# Compressing answers without holding them back

An answer of 144 KB of JSON went out whole to a client that accepted gzip. Cloudflare compresses at its edge, so code that comes from there never does it itself.

## How it could break a promise

It runs at the door, on bytes that have passed the gate. A body that is cut must not look whole, so the trailer is written only after the source's own end.
The remembered blocks could give one client another's bytes, so a hit needs the same tenant and equal bytes, and not just an equal hash.

## Options

| | |
| --- | --- |
| An encoder for each answer, as `tower-http` has | Each open stream keeps a compressor of some 300 KB, and a tenant may hold 42,000 connections on a node. Not built |
| Waiting for the first 4 KiB, to see whether a body is short | It delays the head of a streamed page. Not built |
| Brotli or zstd too | Every client that has those has gzip. Not built |
| **Deflate blocks that refer to nothing before them** | One compressor for each thread. A piece under 1 KiB is only framed, and a repeated one is looked up |

Blocks that stand alone compress a slow stream of small chunks badly or not at all. That is the price of holding nothing back.

The main job's answers are short, and cost one look at their length. A cached seat map that 50,000 clients poll each second would have cost 13 cores, at the 260 µs below. So pieces of an answer
with an `ETag`, or from the cache, are remembered. Nothing is compressed while work waits for the node's cores, so a full node serves as many requests as before.

## Measured

The node's CPU for each request in µs, with and without `Accept-Encoding: gzip` in turn, three times. One client, and a development build on a busy machine.

| JSON | Sent | zlib's level 6 would send | Without | With |
| --- | --- | --- | --- | --- |
| 174 bytes | As it is | | 333, 367, 343 | 390, 340, 350 |
| 7 KB | 1,110 | 983 | 405, 485, 505 | 575, 590, 500 |
| 45 KB | 6,614 | 5,838 | 440, 407, 407 | 667, 700, 660 |
| The same, with an `ETag` | 6,614 | | 387, 407, 453 | 407, 453, 473 |
| 4.7 MB | 662,052 | 568,086 | 2,667, 2,000, 2,667 | 25,000, 22,333, 28,667 |

A page's four chunks, written 300 ms apart, could be read at 0, 0.3, 0.61 and 0.9 s. Only level 2 was tried.

## What failed

The first form decoded Brotli for a client that refused it, and then compressed that again. The differential suite's `answerBrotliUnasked` caught it. An answer that came with a coding now never gets another.
