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
