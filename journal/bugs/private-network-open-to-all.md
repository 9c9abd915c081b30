# A private database could only be opened to every tenant

**Found by** reading: the manual admitted it.

**How it showed.** One tenant's Hyperdrive config needed `--allow-outbound`. Every other tenant's code could then connect to that database, and to any port of its machine.

**Cause.** The guard knew addresses, and not who was dialling.

**Fix.** An opening can name a tenant, as `TENANT-ID=CIDR`. The refusal and the manual lead to that form. It takes an id, since a deleted tenant's name can be given out again.

**Rejected.** A grant in the catalog would need no restart, but adds a stored field and a command, and a restore in another network would bring it along. To refuse the bare form would break clusters that mean it, as for a shared proxy.

**Cost.** None. A network that is already open to all stays so until the operator narrows it.

**Test.** `a_private_network_that_is_opened_to_one_tenant_stays_shut_to_another`. Hyperdrive dials through the same guard.
