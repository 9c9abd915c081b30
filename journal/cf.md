# Projects for `cf`

**The problem.** A model tester who moved a shop in found that version 2 of Cloudflare's Vite plugin reads only `cloudflare.config.ts`, and is deployed by `cf`. `leasehold deploy` and `dev` refused such a folder,
`cf` could not list the versions to roll back to, and `cf d1 migrations apply` took 2 of 60 of our ids.

**What we did.** We ran `cf` 1.6 through a logging proxy. Its deploy is Wrangler's, request for request, and it writes the same report, so `leasehold deploy` only had to choose the program. Three routes were missing.

| Choice | Why |
| --- | --- |
| A folder with both configs is Wrangler's | It deployed that way in 0.5. Naming `cloudflare.config.ts` chooses `cf` |
| We install no `cf` | The config imports `cf/config`, so the project has its own, and `cf` hands over to that one anyway |
| `--quiet` | On a terminal, it looks for updates unless it is quiet or takes itself to be in CI. Setting `CI` would change users' builds |
| New ids of all resources are UUIDs of version 4 | One line, where a rule for D1 alone needs a field in every service |
| Old ids are unchanged | We expected to need an alias for them. But `cf` also takes any 32 hex digits, and the API has always ignored dashes |

**Wrong guess.** The test first ran `cf` with `--quiet` too, and got nothing: that hides results as well.

**Not done.** `cf workers versions delete` and `profile`, listing and exporting objects, and a script in service-worker form among a version's modules. `leasehold dev` with `cf` shares the code of `deploy`, and has no test of its own.
The case `cf-project-not-deployed` has a stand-in whose script is not where the real package's is, so it still fails. The project's test runs the real one.
