# Starting and confining workerd

## The problem

Tenants' code needs a wall behind V8, on machines that have no bubblewrap and give the node no privilege. At 30,000
functions a node starts processes all day, so the wall must also be cheap to build, from a node that holds gigabytes.

## How to get into the namespaces

| Option | For | Against |
| --- | --- | --- |
| `bwrap` or `unshare` | Known to work, under 10 ms | Users don't have the first. The second builds no file view or filter. |
| `Command::pre_exec` | Little code | It forks, which copies the node's page tables and makes all its pages copy-on-write, at each start. A new process namespace needs a second fork. |
| Run our own binary again as a launcher | The set-up is ordinary Rust | A second exec, and every program that links the crate, tests included, needs the hook. |
| **`clone` with shared memory**, as `posix_spawn` does | One process, no copy; workerd is the node's direct child, so its pidfd is the proof that it has gone | The child may not allocate, so every path is prepared before. |

The first version used `pre_exec`, with no sandbox (83f4f18); the last replaced it in 291cc0e. I chose by these
arguments and did not time the two against each other.

I first planned `CLONE_VFORK`. But a blocked parent can't write the child's user map, and a child may map only its own
id, which under a root node leaves it root on the host. So the child waits on a socket instead. It builds its view as
root, since only root can reach root's own cache folder, and then becomes 65534. The price is that restored databases must take
the owner of their folder.

`PR_SET_PDEATHSIG` fires when the parent *thread* ends, and tokio ends idle threads. Children are therefore started by
eight threads that never end. A change of user clears the setting, so it comes after that.

The system-call list began as an `strace -f` of workerd under requests, exceptions and a memory hog. Unlisted calls get
`ENOSYS`, not a kill: glibc and kj fall back from newer calls by that error, and a kill would turn a rare path into an outage.

## The cost of a start

CPU time from exec to the first response, for a one-line function on stock workerd. Median and range of 11, taken in
turn on a 32-core machine at load 130, so the differences mean more than the values.

| Config | CPU ms | Private MB |
| --- | --- | --- |
| Cap'n Proto text | 53.5 (43.8–62.3) | 8.8 |
| Binary | 45.8 (38.9–55.5) | 8.2 |
| Binary, with `GLIBC_TUNABLES=glibc.pthread.rseq=0` | **35.5** (27.5–39.9) | 8.3 |

The last row was luck: the trace showed two `execve` calls. workerd sets that variable and starts over, unless it is set.

A later profile of starts put 60% of the CPU in the kernel and 8% in building the sandbox, against 21% in workerd's own code. About a fifth
was mapping and unmapping the 150 MB program, a page at a time. That depends on how the file came into the kernel's cache. Median of 40
starts each, in turn, on a busy machine with ext4:

| The program was | CPU ms, from exec to exit |
| --- | --- |
| Faulted in by its own processes, as after a boot | 42.0 |
| Unpacked by npm | 38.3 |
| Read from start to end | 30.8 |
| Copied with `cp` | 28.5 |
| **Mapped with `MADV_HUGEPAGE` and populated** | 27.2 |

So a node does the last at start, and an install drops what npm left in the cache. A node doesn't drop it itself, since other nodes on the machine
may be using it; a program unpacked from an archive gains only after the next boot. A copy for each node would cost 150 MB each.

The trace also showed the allocator sleeping for 3 ms to time the processor's clock, and missing the list of processors in the sandbox. It is now
given both. Spare processes that wait for their configuration would hide perhaps a third of a start's latency, but none of its CPU, and
were not built. Nor was forking from a loaded process, which would give all tenants one address layout.

A binary config also needs no escaping, so tenants' text can't become structure. The `capnp` crate wants a schema
compiler at build time, and Debian's rejects this schema. The encoder is therefore 100 lines of our own, and the
field positions came from the compiler's output for a copy with the two offending lines changed.

## Experimental flags

The call path needs `--experimental`, which also lets a *tenant* turn on flags such as `unsafe_module`. A list of them
would rot with each new workerd. A deploy instead starts an empty worker with the tenant's flags and without that
option, and remembers the flags that passed.
