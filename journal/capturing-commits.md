# Capturing commits from stock workerd

## The problem

The gate needs to know, when it reads a reply, every commit that the reply can depend on. workerd offers no hook for that. Trials before
the first commit, which are not kept, had chosen a preloaded library over tailing log files: 5,670 writes/s on ext4
against 1,426, and tailing had lost commits. They left four things open: operations that span several records, unbounded
buffering, a wake-up for commits with no output, and the cost of a *new* object, which is what most writes of an on-sale make.

I began with `strace` of stock workerd opening a new object and writing once. It creates four files, syncs ten times or so, and
makes about 80 system calls, not counting locks.

## Decisions

**Every database descriptor is virtual,** not only the log's. The trial library kept one real descriptor an object, and workerd exits
when it runs out. Now real files sit behind a cache of 512 descriptors, and `fstat`, locks and syncs cost no system call. A new
database stays in memory until it passes 64 KiB or is closed. workerd's own `metadata.sqlite` stays in memory for good.

**A blank database is no database.** SQLite writes page 1 as soon as it opens a missing file. Publishing that, as the trial library
did, would make every read of a missing cart wait for a put, and would keep deleted carts in the bucket for ever. The page is
held back until the first real commit.

**Whole operations end at the event loop's next poll.** `deleteAll()` is close, unlink, create, and perhaps a commit. Options:

| Where such an operation ends | Why not |
| --- | --- |
| At the object's next commit | There may be none |
| When the node next reads output | The output may be older than the operation, and catch it half done |
| At the process's next socket write | Five more functions to replace, on the busiest path, and an alarm may write to no socket |
| **At the next `epoll_wait`, or the next commit if sooner** | Chosen. Its price is that a reply can come before the mark, so the gate waits for the mark |

The same hook rings the doorbell, and only if the node has asked. The node asks at most every 4 ms, since under load the gates
drain the ring anyway.

**A wrong guess: that a poll means the loop has nothing queued.** The test that `deleteAll()` and a `put` are one commit failed in
4 runs of 40 on a busy machine, and in 1 of 60 with the first release. Under `strace`, polls with a timeout of zero followed the slow
turn. We infer that workerd polls before the queued commit, and the library marked the deletion as whole. Settling only at idle polls
would hold up all of a saturated process's output after any `deleteAll()`. So the library notes SQLite's write lock, and a busy
poll passes over an object that holds it. An idle poll never does, nor one 2 s later, since the transaction may be awaiting a request
that the gate is holding for this very mark. That was not enough for removals: see [the bug](bugs/deletion-saved-without-its-turn.md).

**The library reads the alarm's time,** not the node. The node sees only changed pages, and finding `_cf_METADATA` means walking
the schema's b-tree. The library has all the pages at the moment of the commit.

**No `fallocate`.** Writing the pages that extend the file first meets a full disk just as early, before anything is overwritten.

**A wrong guess: that a database has one connection at a time.** The first version refused a second opening. But a broken
instance keeps its database open for as long as a stream or a stub refers to it, and its successor starts meanwhile. SQLite met the
refusal by opening the file read-only, and the object answered `SQLITE_READONLY` for as long as it stayed busy. 300 random steps had
not found this, since none held a reference across a reset. The full-disk fault test did. Now the latest connection replaces any
earlier one, which can only close, and SQLite's read-only opening is refused.

## Measurements

One workerd process made new objects in a loop, each with one `put` and one `setAlarm`, called in-process, on ext4. The figures
are that process's CPU time for each object, from `/proc`. The machine was shared and busy (load average 7 to 21 on 32 cores),
and the driver was a throwaway script, so take the ratios and not the digits.

| 4,000 objects, as fast as possible, two runs | User, µs | System, µs | Wall, µs |
| --- | --- | --- | --- |
| Stock | 2,263; 1,470 | 2,053; 2,088 | 9,366; 5,612 |
| With the library | 523; 550 | 193; 380 | 712; 927 |

`perf` put 1.4–2.2% of the time in the library itself, so little is left to win there.

**What I didn't expect:** the top entry was SQLite's `unixOpen`, at 16–22%. SQLite keeps a list of the inodes that it has open,
and opening another database searches it. An instance lives for 10 s after its last call, so the cost grows with the rate:

| New objects a second, steady, two runs | Open at once | User, µs | System, µs |
| --- | --- | --- | --- |
| 100 | 1,000 | 810; 610 | 190; 210 |
| 300 | 3,000 | 913; 820 | 193; 210 |
| 700 (with the block pool below) | 7,000 | 1,151; 1,053 | 161; 176 |

Reporting one inode for all databases would shorten the list, but SQLite would then share their locks and log indexes. So the
node starts another process once each has 1,000 instances. A process costs 9 MB, and those instances cost 283 MB.

**Tried and dropped:** a pool of blocks for the log's index, in place of one `mmap` an object. System time at 100 a second fell
from 190–210 µs to 110–150, and at 300 from 193–210 to 160–183, but total time was within the noise (780–840 against 820–1,000 at
100; 1,203–1,383 under `perf` against 1,030–1,107 at 300). It needed 60 lines of `unsafe` and a replaced `munmap`. It was never
committed.

## Checking what is read

A page that the disk altered was served until it was next written, when the difference no longer fitted the node's hash. A cloned
facet was worse: the copy was published as new pages, so the damage was saved. Three ways to close it, of which only the last was built:

| Option | Why not |
| --- | --- |
| The library keeps a hash of each page that it writes | It never sees a restore, nor a database that slept. It would need the node's hashes handed in |
| The library publishes each page's hash | The node's hashes are XXH3, and the library is built by rustc alone. A second XXH3, or a second table of hashes |
| **The library publishes the page** | Chosen. It costs a 4 KiB copy for each miss of SQLite's own cache, and a large scan passes through the ring |

The check is late, since workerd has already used the page. That is enough: the record precedes any output or commit that depends
on it, and a breach closes the gates. While edits await their commit, the disk is rightly ahead of storage, so the check joins the
change as an edit and is made in order.

Reading workerd's `server.c++` showed three ways past SQLite: the facets' index, the source of a clone, and a facet whose missing
file is taken for an empty one. Each now reports what it saw. My first version compared lengths exactly, which would have barred
every imported object with facets, since workerd doesn't pad that index. I found it by reading `import`, not by a test.

In `native` the same reading found that a copy cut short reached SQLite as a short read, which it fills with zeros.

## Ninety milliseconds that the library cost every process

A profile of a failover put 21% of all CPU in `libgcc_s`, evenly, at about 27 samples of 3.3 ms in each object process.
workerd doesn't link libgcc, but has a weak reference to `__register_frame_info`. Rust's standard library brings libgcc in, the
reference resolves, and workerd registers its 127,000 unwind entries. The first stack trace then sorts them, and ignores the sorted
index that the binary already has. The library now defines that function as doing nothing. The measurements above missed it because
they divided by thousands of objects.

## What a second reading found

The library was read again, twice, against the promises. Each fault below had a failing test before its fix. All lay where something that we
had checked once could fail later, or where one call of workerd's is several of the kernel's.

| Fault | Why we had missed it | Fix |
| --- | --- | --- |
| With `capture.so` emptied, later processes ran without it, and **confirmed writes that nothing saved** | The loader ignores a library that it can't load, and the probe ran only at start-up | 267ba47: each process must mark its ring. 2a24d57: the file is compared before each start |
| With no room or no descriptors, `deleteAll()` was **saved without the writes that followed it** | The removal of a file can't be undone, and the next poll committed it | 66530b5, 633d581: the process ends |
| A facet whose file was lost was cloned empty | `faccessat` wasn't hooked | 8810913 |

A fuzz of 2,500 steps over nested facets, savepoints and cursors found nothing, and was not kept.

## Output that is ahead of its commit

We had assumed that workerd's own output gate covers all output. It doesn't cover the chunks of a pipe: `pipeTo` takes the gate's
lock once, as it starts (`streams/internal.c++`). A chunk that follows a `put` is sent in the same turn, and the commit comes in the next.

| Option | Why not |
| --- | --- |
| Replace `pipeTo` and `pipeThrough` in the glue | It closes the paths that we know of, and changes how users' streams behave |
| Announce every transaction as it begins | A busy object's replies would wait for the commit after theirs |
| **Stand in for `write`, `writev` and `send`, and announce the transactions that are open then** | Chosen, and the only one built. Output that honours workerd's gate costs one thread-local read |

The hold has records of its own, and doesn't end at the next commit, since that may be another facet's. What remains: an object
that calls `ctx.abort()` after such a chunk and before the next turn rolls the write back, and the chunk still leaves. The library
couldn't tell that from the rollback of a `storage.transaction()`, after which output is allowed. It now [asks SQLite](bugs/idle-write-taken-for-lost.md).

## Not done

The library has system call numbers and a `stat` layout for aarch64, but has only run on x86-64. The start-up check would refuse
to serve if it didn't work there.

## Scratch files on a disk that lies

The node checks every page of a database that is read, but never sees SQLite's temporary files, a transaction's frames past 4 MiB, or
the bytes between a facet and its clone. With one bit flipped in every 64 KiB of a sort's file, a query returned 296 altered rows of
20,000 and no error.

| Option | Why not |
| --- | --- |
| Keep them in memory | A sort may take 2 GiB, and a transaction has no bound |
| Publish them on the ring, as pages are | Every byte would cross to the node twice more, and the node would keep state for files that it has no use for |
| **A 64-bit checksum for each 4 KiB, in the process** | Chosen, and the only one built. It takes 0.2% of the file's size in memory |

The library has no dependencies, so the checksum is its own: two multiplications for each word, in eight lanes. It guards against a
disk and not against a tenant, who could only harm itself. We expected to have to refuse `mmap`, which SQLite's sorter can use; a trace
showed that workerd's build reads with `pread`, and the test would fail if that changed. A mismatch ends the process rather than fail
the statement, since code can catch an error and go on with a transaction that is half read.
