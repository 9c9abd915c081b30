# A manual for tasks

## The problem

A model reviewer found that the manual read as a list of exceptions, in words that only the code used. A model tester who moved a project in was misled in ten places.
By 2668f2a the README and docs had 52,000 words, with users' and maintainers' pages in one list.

## The decision

A fact is on a user's page if a tenant or an operator acts on it or sees it. The rule that produces it is in `docs/internals/`. Limits and known issues each have one page.
That left about 17,500 words, README included.

| Option | Why it lost |
| --- | --- |
| A page for each of KV, R2, Queues, D1, crons and the cache, as the review proposed | With their limits moved out, most had under 150 words, and they share one table of errors |
| `promises.md` as its first table alone, also proposed | The prose below it holds assumptions. Without them the page would promise more than is true |

## How it was checked

- Each line of the old pages was compared with all the new ones by its runs of three words, and the lines with few matches were read. The first draft had lost facts that still held,
  among them a standby's need for memory, the bucket policy, and what a restore does with shards that its backup lacks. Fine detail, such as the console's tooltips and `doctor`'s thresholds, was left to the programs that show it.
- The main commands for moving in, sales and backups were run on `leasehold dev`. The old example of `sale announce` failed, since its date was over a year away. The first example now uses `--in`.
  With both `LEASEHOLD_CLUSTER` and a tenant's variables set, `sale` acts on the tenant `dev`.
- Not run: the steps for systemd, TLS, regions and recovery, and any export from Cloudflare.

## After moves, routing and saving were rebuilt

Each builder had added their own lines. By 4d06d312 the changelog had 8,700 words, and the known issues were 147 lines under five headings, one of which had 78.

| Check, by a model reader | Found |
| --- | --- |
| Every link and anchor, and each flag, command, metric, path and test's name against the source and `--help` | No broken link, and no name that doesn't exist. Two metrics and one journal entry were not listed |
| The constants of routing, admission, placement and hand-overs against their pages | No number that differed, in a reading and not a test |
| Sentences about mechanisms that had changed | Six: D1 couldn't straggle, workflows ran objects' version, `observability.traces` had no effect, a slow node shed in 2 s, nothing repeated any call, and a release ran beside only the one before it |
| Sentences that share most of their runs of three words with one on another page | Objects' limits, sockets that close, cron's cases and the swaps that go unnoticed each stood twice or more |

So the builders had kept the names and numbers right. What went stale was a sentence on *another* feature's page, which no search for a name finds.

| Decision | Why | What lost |
| --- | --- | --- |
| Figures of earlier releases are in [one entry](earlier-figures.md) | About half of the benchmarks' page measured builds before 0.5.0, under headings that read as current | Measuring them again. The idle machine's time went to the main job, so calls, services and large objects have no current figure |
| Earlier releases keep only their steps and breaking changes, and [their fixes](what-each-release-changed.md) are here | Someone who upgrades needs those, from any release | Deleting the fixes, whose costs are written nowhere else |
| The code's words have a page among the internals | They were over a third of the architecture | Moving each to its crate, as a review proposed. A reader who meets a word doesn't know its crate |
| Known issues are sorted by topic within each kind of harm | A tenant can now skip the store's, and an operator the sockets' | Dropping the small ones. Each is still true |
