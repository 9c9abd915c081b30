# Trying to break access, pacing, trust, certificates and history

A model tester that wrote none of these ran each as it first worked, through the API and the port of functions. The scripts were throwaway ones, and are not in the repository.

Each cluster had two or three nodes and MinIO, with every process in a network namespace, all on four cores of a machine whose load average was 20 to 190. Most programs were debug builds.
So a time here means something only beside its control.

## Tokens and the audit record

| Tried | Result |
| --- | --- |
| Reading each open route and each kind of binding for a way out of one function | [Two ways, and a write by a read-only token](bugs/function-token-reaches-further.md) |
| Changes that are asked for oddly, or cut short | [Four gaps in the record](bugs/audit-record-misses-changes.md) |
| 348 revocations of operators' and tenants' tokens, through 19 kills and cuts | None of 79,867 later requests was accepted |
| KV writes through the API meanwhile | All 5,180 stored keys were in the record |
| Nine S3 requests each with a read-only key, a function's, another tenant's and an operator's; six revocations with the node cut off | Only the read-only key's reads passed |

The faults found nothing. Every find came from asking what else a version reaches, and what a check takes as its "before".

## Pacing a process

Calls were RPCs, fetches and streams in bursts on one stub, and went from object to object, through a service binding and through callbacks. Through deploys, drains, kills, pauses and cuts,
none ran twice, out of order or after `.overloaded`, and none was lost.

The first pace starved any object that reached 8 calls. With 90 clients on 16 objects and no fault, the longest wait was 15.9 s, against 3.1 s without the pace. Its median was better, 1.8 s against 2.9, which hid that.
It first showed as slow drains, and we blamed the move until a run with no fault did the same. [It was fixed](pacing-a-process.md) before it landed.

## An old copy of the bucket

The owner was paused or cut off, the bucket copied, and the owner replaced. The address then led to the copy for 10 s from the moment that the owner came back, mostly with no way to its peers.

| Away for | Without trust | With it |
| --- | --- | --- |
| 8.5 to 14 s; alone, with the leader, or beside a new coordinator | 4 confirmed writes lost, in one run | None lost in 7 runs, and every node served within 3 s of the original's return |
| 5.5 to 6.3 s, so that it keeps its trust; alone and cut from its peers | The whole cluster stalled until that node was restarted, in one run | The whole cluster stalled in 3 runs of 4 |

## Certificates

With Pebble, 301 hosts got certificates on every node in three runs, through the renewer's death and a 10 s pause of the store, with 301 to 309 orders. A loss of power caused no further order.
A fourth run stopped at 275 orders, and its logs were not kept. We don't know whether Pebble or the node hung.

| Tried | As it first was |
| --- | --- |
| A node is cut from the renewer alone while a certificate is issued | It still refused that host 20 s after the cut had ended, twice of two |
| One tenant routes 40 hosts whose port 80 hangs | Another's new host took 85 s, against 3 |
| A tenant replaces its 60 routes again and again | 180 orders in 45 s, past its limit of 100 |
| The authority forgets the account | Every order failed, after a restart too |

## History

| Tried | Result |
| --- | --- |
| 927 restores of D1 databases and of objects with facets, alarms and `deleteAll()`, to bookmarks, undos and times, through 22 faults that included losses of power | Each gave the right state, and each that failed left the old or the new one. One of 185 times gave an earlier state, within the stated 4 s |
| 15,959 rows confirmed while their database was being restored | Each was in exactly one undo's state, or in the last |
| Deleting a database and a tenant, and killing a node | Their bytes had left the bucket after 25 and 55 s |
| Restores among drains | 9 were refused for a gap that the next try didn't find. Of 46 in calm, none was |

## Not tried

Regions, scribes, a roll from 0.3.0, wrong clocks, history that has expired, a real authority, and the console in a browser.

## An operator's day

A second model tester followed the manual on development builds, as each mechanism first worked. It used Wrangler, the command line, Chromium and Pebble. No write was lost, and no tenant reached another.
The last column has what was seen then, and some of it has been mended since.

| Tried | Held | Found |
| --- | --- | --- |
| 22 ways to fail, in the logs | Each 500 had its cause | Work after the answer had no ray, unhandled rejections had no entry, and a millisecond's entries had no order |
| Tokens, the audit record and the console | Each limit and revocation | A read-only operator couldn't view a tenant's limits. The console told a function's token that the node didn't answer |
| Seven moves between regions, with a deploy, kills and a cut | All 2,609 confirmed payments, each through two more objects. History and R2 | Nothing |
| 3,000 clients on a node with one core | It kept its lease, and another tenant waited 0.3 s | Nothing |
| Certificates, with a cut, a forgotten account and a dead renewer | Each recovered, the second after 61 s | Nothing |
| Rotating the secret under load | No call failed, and an earlier backup opened with the new secret | One node that takes the second roll early retires the old secret for all, and the messages named the wrong remedy |
| Private networks | A grant reached one tenant, and ended with `revoke` or the tenant | Nothing |
| Usage and quotas, through a roll | Requests and egress were exact, and large writes were refused | A row had no tenant. Over quota, `storage.delete()` failed on an object that had used only SQL |

## Platforms' bindings

Another model tester, who wrote none of these, tried each once on `leasehold dev` with three nodes, just before it landed. Nothing was found.

| Tried | Result |
| --- | --- |
| Loaded code that looks for its parent's secrets, the tenant's cache, the glue and the node's admin port | It reached none |
| Loaded code that loops, or fills its heap | It ended after 1.3 and 0.3 s, and the function served again |
| Reaching a dispatched script from another namespace, by a host, by a service binding, or with a token for a function of its name | Each was refused |
| Six uploads of a dispatched script | Every node gave the new code at once |
| 427 changes to a stored secret, while one node was paused for 8 s and another killed | None of 6,403 reads was older than a confirmed change |
| Binding that secret from another tenant, and another secret with a function's token | Both were refused |

Not tried: loaded facets, and the refusal of Python.
