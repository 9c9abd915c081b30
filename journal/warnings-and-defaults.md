# Which of the manual's warnings hide an unsafe default

A model reader of 0.4.0's manual listed its warnings, and the risks that it admits. We asked of each whether a cluster with default settings leaks or loses data. This was reading, and no test was run for it.

## Changed

| Warning | Now |
| --- | --- |
| A private database that is opened for one tenant is open to all | A network can be opened to one tenant |
| Connections that ask for no function have no limit | [They give way](bugs/stray-connections-fill-a-node.md) |
| Restart a process that met an old copy of the bucket first | [It waits for an objection](swapped-stores.md) |

## Safe unless someone chooses otherwise

| Warning | The default |
| --- | --- |
| `--sslmode require` skips the certificate's check | The certificate and its name are checked. Cloudflare checks under `require` too. Ours stays, since a tenant has no other way to use a private authority |
| The mail port believes any sender, and a relay has no quota | There is no mail port and no relay |
| A model server's cache can leak prompts by its timing | There is no model server |
| The admin port is plain HTTP, and a proxy's headers can be forged | It is on loopback, and no proxy is trusted |
| `revert`, `tenant delete`, `declare-dead` and `accept-loss` destroy data, mostly with no question | Each does what it is named for, to a target that must be typed. A question would break the scripts that follow 0.4.0's manual |
| A restored cluster runs its alarms and crons at once | That is what a restore after a disaster is for |
| The way back from an upgrade closes after 60 s | No data is lost by that |

## Beyond what the cluster can see

| Warning | Why |
| --- | --- |
| MinIO can lose writes with its power, a bucket may be replicated, and a lifecycle rule may delete files | The store answers alike until the loss. The loss itself is then reported as damage |
| A restore revives a tenant that was deleted after the last backup | [No record of it need survive](bugs/restore-revives-tokens.md) |
| A build runs as whoever deploys, and Wrangler's token goes to Cloudflare unless it is told our address | Both happen on the user's machine |
| An error can quote a secret that the code has encoded | It goes only to one who can deploy code that reads the secret |
| The operator's own public addresses are open to tenants | They are as open to everyone, and the cluster's own are refused |

## Defences that are missing

Nothing leaks by these until something else has been broken into, and each would be a new feature: rotating the secret, encrypting data at rest, a virtual machine for each tenant, and limits on outbound traffic.
