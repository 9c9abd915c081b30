# An operator's week, with only the manual

A model that had read only the README and the manual went through the tasks of an earlier study of moving a shop in, on a release build of 4d06d312.
The cluster was three coordinators and four nodes in two regions, as separate processes with one MinIO, all on four cores of a shared machine. MinIO didn't sync.
Each time is from one run, unless a range is given. Wrangler's times include about 1.1 s for its own start.

**It got through most of the week.** It could not purge with `cf cache purge`, read dead letters, preview a function that has objects, or learn when to add nodes. A Next.js site needed one step that the manual lacked.

| Task | Got through | Small | Large | The manual |
| --- | --- | --- | --- | --- |
| Serve the shop with `leasehold dev` | Yes | 2.8 s, already built | | |
| Kill its owner with the README's script | No | | | Silent: it needed the binary's path |
| Upgrade from 0.5.0 under load | Yes. None of 1,102 writes failed | 10 s, and 60 s until format 5 | | |
| Kill an owner under load | Yes. 7 of 908 writes failed, and no count was wrong | Slowest write 0.7 s | | |
| Add a node, and drain it | Yes | 1.3 and 4.1 s to drain | | |
| Deploy, set a secret, roll back | Yes | 1.2 to 2.3 s each | | |
| Load KV with Wrangler | Yes | 10 keys, 1.1 s | 100,000 keys, 3.8 s | |
| Load D1 with Wrangler | Yes | 10 rows, 1.3 s | 500,000 rows, 8.5 s, and 3.1 s to export | |
| Back up, verify and restore | Yes. The restored bucket was not started | Little changed, 12 s | 289 MB: 13, 1.0 and 3.3 s | Silent on a wait of about 9 s |
| Undo a dropped table in D1 | Yes. The next order after 8 was 9 | | 46 MB, 1.6 s | |
| Undo one in an object | Yes | 8 KB, 0.2 s | 100 MB, 0.4 s | |
| Explain a past 500 | Yes, with its ray, lines and stack | 0.02 s | | |
| Find a past slow request | Only with `observability` on | | | Says so only in a table |
| Tail | Yes. The object kept running, and a request of 2 s showed 2,002 ms | | | |
| Limit a token to one function | Yes. Its two deletions were refused, and `audit` named it | 0.01 s to search | | |
| Rotate the secret under load | Yes. None of 2,875 writes failed | 50 s for three rolls | | |
| Copy R2 in with rclone | Yes | 2,000 files, 7.2 s | 320 MiB, 3.4 s | Gives no settings for rclone |
| Public bucket, CORS, events, lifecycle rule | Yes. The rule was set, but not seen to expire anything | 1.4 to 1.5 s each | | |
| Bill, and cap storage | Yes. A cap of 5 MB refused puts after 10 MB | 0.6 s | | |
| Roll out to 10% | Yes: 24 of 200 requests, and 27 of 200 objects | 1.5 s | | |
| Astro 7.5 with images | Yes | Deploy 1.4 s; a picture 28 to 62 ms | | |
| Next.js with images and revalidation | After creating its KV namespace by hand | Deploy 7.7 s; a picture 41 to 87 ms | | Wrong: it says that the first deploy creates it |
| Resize a photograph | Yes | 640 by 480, 25 to 27 ms | 12 megapixels, 0.5 to 0.6 s; 48, 1.0 to 1.3 s | |
| `cf`: deploy, list, migrate, and `leasehold dev` on its project | Yes. An id from 0.5.0 works without its dashes | 0.8 to 3.7 s | | |
| Ask whether a sale has room | Yes. 900,000 a second got NO ROOM, in `doctor` too | 0.2 s | | |
| Measure one shop's latency, or a backlog | Yes, as metrics | | | `alerts.yml` uses neither |
| Know when to add nodes | Only for an announced sale | | | Silent, and there is no alert |
| Certificates | Yes. `doctor` warned of one with a day left of 90 | ACME from Pebble, 1.9 s | | |
| An admin port with a private authority | Yes, by guessing two variables | | | Was silent, and now names them |
| Move a tenant under load | Yes, there and back. None of 881 writes failed | | About 650 MB: served there after 0.5 and 1.1 s | |
| Export, and import into another tenant: objects | Yes | 8 KB, 9.7 s to export | 101 MB: 10 s and 1.6 s | Silent on the same wait |
| The same, D1 | Yes | | 61 MB: 9.7 s and 0.6 s | |
| The same, R2 | Yes | | 2,001 files: 11 s and 3.9 s | |
| The same, KV | Yes, slowly | 6,000 keys, 2.3 s to import | 100,010 keys: 15 s and **89 s** | |
| Preview a branch | Only for a function without objects | 1.7 s | | |
| Open a private Postgres to Hyperdrive | Yes, with no restart. It logged in, and no function queried it | 0.2 s | | |
| Compress answers | Yes | 158 KB to 17 KB, 4 ms either way | 16.6 MB to 1.8 MB, 0.35 s against 0.24 | |
| Purge the `cache` setting's answers | Yes, with `leasehold purge` | 1.2 s | | |
| Purge with `cf`, or purge the Cache API | **No:** 404 | | | Not listed as missing |
| List objects | Yes | 2 with `cf`, 0.6 s | 4,395 by the API, 0.03 s | |
| Read dead letters | **No.** They can be counted, and `cf queues messages peek` gives 404 | | | Not listed as missing |

The last column is the manual of 4d06d312, which has since been mended in each of those places. `alerts.yml` has not, and the script now looks on the PATH. Not tried: Cloudflare's 41 templates, the study's other libraries, OpenNext with an R2 cache, the release archive, systemd and containers.

## The study's cases

16 of 18 hold. `cache-cannot-be-purged` fails, since a zone's purge is missing. `cf-project-not-deployed` fails because its stand-in for `cf` is not accepted as the package. A project with the real `cf` 1.6 deploys.

## Testing the new parts

| Part | What ran | Found |
| --- | --- | --- |
| Compression | 18 requests for answers of different kinds, and 379 answers through 5 kills | Behind nginx's defaults, an answer that was cut looked whole and was cached. Mended |
| Imports | 11 unusual SQLite files, 84 variants of lists and dumps, and 14 imports with a node killed or paused, 11 of them in mid-import | A table of 101 columns made a whole database unreadable. A damaged value was taken in silence. Both mended |
| Room | Killed nodes, a killed leader, and a region with no node | 20,000 puts through the S3 API turned NO ROOM into room. Mended |
| Images | 67 files, checked against Pillow where they were served, 16 sets of options, and 207 pictures through 5 kills | An animated WebP lost its last delay, which is mended. An animated PNG becomes a still |
| Listing | 1,248 listings while 5,702 objects were made and 1,309 wiped, through 14 kills, pauses, drains and moves | Nothing |

Each mend was tried again, on a debug build. Of the two earlier testers' six finds, five no longer show on 4d06d312. The sixth, a restored alarm that waited for a request, still shows there, and not on that debug build.
