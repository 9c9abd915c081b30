# A host for each version

## The problem

Five of 54 open-source projects set `preview_urls`, and got a warning. A node routes by the catalog alone, which named only the deployed versions. The rest are in a file that only the API reads.

## Options

We built only the last.

| Option | Why it lost |
| --- | --- |
| Read the function's history when a preview is asked for | Any client could make a node read the control bucket, and routing would need the store |
| Put every function's versions in the catalog | Up to 40 ids for each of 30,000 functions, on every node, for a feature that few turn on |
| **List them only for functions with previews on** | Chosen. The list is made where the history is written, so a version leaves it in the change that lets its code be deleted |

## Two choices for safety

- **Off unless the config asks.** Cloudflare's default follows `workers_dev`. But we promise that no request reaches old code after a deploy, and a project that was deployed under that promise must not have its old versions opened by an upgrade.
- **None for a function with classes,** as at Cloudflare. We could have let a preview call the deployed objects, as a version at 0% does. But a project that relies on Cloudflare's rule would then expose old handlers to its live objects.

An alias ends when its version is no longer kept, after 20 more uploads.
