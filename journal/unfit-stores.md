# Stores that are set up to lose data, or to grow for ever

## The problem

A model that checked the product against public reports found two settings that fail no request, and that nothing checked.

- MinIO doesn't sync by default, so a loss of power can take confirmed writes. Only the manual said so.
- A bucket with versioning keeps every deleted slot. On MinIO, an hour's worth tripled the store's CPU time for a write, in one run.

## What can be seen

We read MinIO's source of 2026-02, and tried its release of 2025-01.

| Question | Finding |
| --- | --- |
| Does S3 show `MINIO_FS_OSYNC`? | No. It is read from the environment once, and used only in the storage layer |
| Does anything? | `GET /minio/admin/v3/info` lists every `MINIO_*` variable of each server, in plain JSON, with an ordinary signature. It needs `admin:ServerInfo`, which the root keys have and the manual's policy lacks. It took 3 ms |
| `x-amz-delete-marker` on a delete | Only with versioning on, and only if the file existed |
| The same on a get of the deleted file | With versioning on or suspended. In both, the file's folder stays on the disk. It needs no further permission |

So a process puts a file, deletes it and asks for it, beside its test of conditional puts. If the answer's `Server` is MinIO, it asks for the variables. Ceph and Amazon were not tried.

## What is done about it

A refusal at every start would turn an upgrade, or a restart of MinIO without the setting, into an outage. So only a bucket that no cluster has used is refused. For any other, `doctor` fails and each process logs it.

A MinIO with `MINIO_FS_OSYNC=off` written out is taken at its word, so no option of ours is needed for benchmarks. One at a loopback address is taken for a trial, since the manual keeps MinIO off the nodes. That leaves a lone machine in real use with only a warning.

| Option for versioning | Why not |
| --- | --- |
| Delete each version by its id | It needs a listing of versions and two more permissions, and fails under Object Lock. To delete only the newest would bring an overwritten file back. It also undoes what the operator turned versioning on for |
| Accept it with a lifecycle rule | A rule acts after a day, which is 17 million slots for a busy node. It is accepted on Amazon, as the manual always has |

None of this makes a cluster that already runs on such a store safe or cheap.

## A check that failed open

On a starved machine, a node once started on a versioned bucket with no word. One of the check's three requests had failed, which we infer from its giving no warning of any kind, and a check with no answer finds no hazard. It now has four tries.
A store that fails all four, and still passes the probe of its conditions, is used unchecked.
