# A field that nothing reads is a warning

Release 0.3.0 warned of five settings from a list. A model tester who moved real projects in found four more that were accepted in silence.

| Option | Result |
| --- | --- |
| A longer list | It misses the next field. Not built |
| Refuse unknown fields, as bindings do | A new Wrangler could not deploy at all: 4.177 sends `package_dependencies` and `code_update_strategy` unasked. Not built |
| A schema of known paths | It can drift from the types that do the reading. Not built |
| **Ask serde what it skipped** (`serde_ignored`, in `api/src/warnings.rs`) | Every JSON body of the control API is covered, at any depth. The list is now of what is harmless, so a mistake is a warning too many |

A field that is null, false, empty or `enabled: false` asks for nothing. `#[serde(flatten)]` and `Value` hide fields from this, so migrations and `observability` became plain structs.
The data APIs of KV, R2 and D1 read their own bodies, and are not covered.

## What Wrangler hides

We read 4.86 and 4.177 for anything that they print of the answers after an upload, and found nothing. `preview_urls` is only in those requests, and so is `code_update_strategy` after a first deploy.
Such warnings are kept with the version, where a tail and `leasehold deploy` find them. Refusing the request would have failed a deploy that already serves.

We first warned of source maps too. Our own test on 4.177 showed that it sends them whenever `observability` is on, so a plain project would have been warned of what it never asked for.

`wrangler d1 info` takes any refusal of its GraphQL query for no rows, and prints their sums as 0. An answer that isn't JSON would fail the whole command. So we answer with two rows, of plus and minus infinity, and it prints NaN.

## Rule files

Public reports show Cloudflare refusing a deploy, with code 100324, both past its limits and for a malformed line. We refuse the first. The second is a warning with its line, since such files deployed on 0.3.0.
Stored manifests are parsed as before, so a version that was past a limit still serves. Trying them as other programs would save them found no silent misreading of either file, or of a SQL dump.
