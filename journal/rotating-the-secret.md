# Rotating the cluster's secret

## The problem

One secret gave the peers' TLS key, the operator's and the metrics token, and the key of all that is encrypted: code with its secrets, certificates, S3 secrets, Hyperdrive's passwords and clients' tickets.
It could not be changed, so whoever had once read it kept the operator's token for good.

## The ways

Only the last was built, so there are no figures to compare.

| Way | Outcome |
| --- | --- |
| Encrypt everything again, and then drop the old key | Backups share files because a key never gets a second content, and `identity` is each process's first anchor and the cluster's fingerprint. It would also need a walk for each kind of file, and does nothing for copies that exist |
| Wrap one lasting key in each secret | Whoever had the old secret could read all that is stored later too |
| Have the operator keep every old secret in a list | To trim that list would lose code, with no warning until a process starts it |
| Hand the new secret out through the cluster, with no restart | It would travel under the secret that has leaked |
| Two rolls | A process that has only the new secret would meet some that still show the old one. Each would need two certificates, and each ticket two seals |
| **Three rolls, and a keyring in which each secret opens the data keys of those before it** | Chosen. No message changes, and no stored file. A start costs two more gets, and two for each rotation |

## What could go wrong

| Danger | What is done |
| --- | --- |
| A machine with the old secret alone comes back, and leads a cluster that can't talk to it | The new secret's file is put before anything is encrypted with it, and such a process then refuses to start |
| Machines are given different new secrets | The first is offered by a conditional put, and the rest are refused in the first roll, where nothing depends on them yet |
| The first roll is skipped | A secret that was never offered is refused as a process's own |
| The old secret forges a deploy grant, since its key still opens stored data | Tickets are opened only with the secrets that a process was given |
| The keyring is lost after the old secret was thrown away | Each secret's file is there twice, and in every backup |
| A backup from before needs a secret that nobody has | `restore` and `verify` take the keyring from the newest backup in its place |
| Release 0.3.0 knows of no keyring | A rotation begins only in format 3 |

A seeded test starts processes with any of nine settings in any order, and each that is let in must open all that any before it sealed.

## What it does not do

- Whoever has the old secret and can read the bucket still reads what was encrypted before, and may have read it already. So after a leak, the store's keys and tenants' own secrets must change too.
- Nothing checks that a roll has reached every process. One that is two steps behind can't talk to the others, which is a cut like any other. A process that starts among such peers doesn't become ready.
  A model tester took one node through two steps first. No write was lost, but the others could then restart only with both secrets, which their refusal now says.
- A false "not found" at its start could let in a process that has only the old secret. Reading six times, as for a file that a record names, would add 250 ms to every start.
