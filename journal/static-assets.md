# Static assets: in the node, and in packs

## The problem

A site may have 100,000 files, most of them small, and most requests to it should not start a runtime process.

## Where the rules run

Cloudflare's asset and router workers ship inside Miniflare, and could run in workerd as they are. That would cost a process, at
about 9 MB and 40 ms, for every site, even one with no code. So the rules are in Rust, in the node. The behaviour was read from
those workers. Their four branching HTML modes became one table of steps.

To check the rewrite, one script asked Miniflare (as shipped with Wrangler 4.86) and a cluster for the same paths: 4 HTML modes,
3 not-found modes, and 248 paths with and without `Sec-Fetch-Mode: navigate`, over a site with redirects, header rules and
clashing names such as `both.html` and `both/index.html`. Status, location, body and two headers agreed in all 5,952 cases. The
script was not kept; `crates/assets/src/tests.rs` pins the main cases. `base_path` and `run_worker_first` were not in that run.

Known differences: `If-None-Match` may hold a list here, `_headers` can't set `Content-Length` or `Transfer-Encoding`, and a
`_redirects` target that starts with `//` stays on this host.

## How files are stored

| Option | Puts for 20,000 small files | Clean-up |
| --- | --- | --- |
| A key per content hash | 20,000, by arithmetic; not built | A key can come back into use while it is being deleted |
| **A pack per upload request** | 82, counted | Names are never reused, and a manifest says which packs it needs |

Wrangler's hashes are not checked, so they are trusted only within one function. Packs hold 500 files or 4 MiB, because one live
file keeps its whole pack. Wrangler took 18.8 s to send those 20,000 files, on a machine at a load average of 116.

An upload keeps no state in a node, so each of its requests can reach a different one. A receipt's name holds its count of files,
which lets all but the last requests see from one listing that the upload is not yet complete.

## A page's first load

`cargo xtask bench features` showed a node's first request for a 2 KiB asset at 2.5 ms against the peer's 0.33, which has its files on
disk. Each file was a read of the bucket, and on S3 a page of a hundred files would pay for a hundred. Now a miss reads the small files
that start in the same 256 KiB of the pack, and keeps that stretch for 10 s. Only files that are asked for enter the lasting cache.
Caching whole stretches for good was rejected: a pack is in the order of its hashes, so a large site's neighbours are strangers.
