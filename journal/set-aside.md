# Work that was set aside

## What it is

After 2a23c7f came 30,000 lines of features, speed work and a few fixes, which CI refused: `shards_that_leave_ahead_cut_no_chain_of_calls` cut six chains. That tree was decb49e.
Its own commits are gone. The whole tree is in our history as one commit, 7a90ffb, merged with `-s ours`, so `git diff 2a23c7f 7a90ffb` shows it, with its journal.

It has restores to a past moment, R2's S3 API, stored logs, usage and quotas, scoped tokens, rotation of the secret, automatic certificates, Secrets Store, Worker Loader, dispatch namespaces, previews and `tenant move`.
**It writes its new files under format 3,** which now means 2a23c7f. Whatever is taken from it needs a later format. Its restore to a past moment answers wrongly once the store has lost two matching files.

## The options

| Option | Verdict |
| --- | --- |
| Mend the one test, and land it all | Eleven model testers had just written 91 failing cases against the code beneath it, and much of it had met no tester |
| Drop it | It has fixes for a loss and two wrong answers |
| **Take only the fixes, each as if it were new** | Chosen |

## Its fixes

| Fix | Outcome |
| --- | --- |
| A call that may have run is never said not to have | Taken, and [written once for every service](bugs/workflow-created-though-refused.md) |
| Calls are paced for each process | Taken into [the new hand-over](awaited-calls.md) |
| A process that has been out of touch waits for an objection | [Taken](bugs/first-to-meet-a-copy.md), and [mended for a very slow store](bugs/no-leader-on-a-very-slow-store.md) |
| Shards leave ahead of their group | Not taken. It is what cut those chains. A group now leaves only once all its objects rest. `a_drain_cuts_no_chain_through_objects_that_only_pass_calls_on` has the same chains |
