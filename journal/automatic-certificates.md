# Automatic certificates

## The problem

A model trial of a ticketing company's platform team loaded 1,800 certificates from a folder without trouble. But nothing issued them, renewed them or spread them to 300 nodes, and nothing warned of one that was running out.
Each new tenant's domain needed certbot, and a copy to every machine.

## What was chosen

`instant-acme` speaks the protocol. `rustls-acme` would have done more, but keeps its state and answers its challenges in one process. None of the rival ways below was built, so they have no measurements.

| Question | Chosen | Passed over, and why |
| --- | --- | --- |
| Who orders? | The serving node with the first name | An object, as the study proposed. It would be fenced and backed up, but needs a group and a namespace that belong to no tenant. A second renewer costs only a second order, so no fence is needed |
| | | The leader. Coordinators would need the setting and a way out to the internet, and a slow authority would share their process |
| When? | When a grant or a route names a host | At the first handshake, as Caddy can. That buyer waits for seconds, and under a wildcard grant any client could cause orders |
| Which challenge? | HTTP | DNS would allow wildcards, but needs a client for each provider. TLS-ALPN can't pass a balancer that ends TLS |
| How does any node answer it? | The renewer tells every node first | Answering every token with the account's thumbprint needs no state. But it would take the path from a tenant's origin, which may be renewing its own certificate there |
| | | Asking the renewer or the bucket at each such request. Then any client can cause work before the door has admitted it |
| How do certificates spread? | The same news, and a listing at a node's start, at each incarnation and every 5 to 10 minutes | A listing every 10 s would be 60 requests a second on 300 nodes with 1,800 hosts. The catalog would put 3 KB a host into every snapshot |

Each file is written once, under a name that sorts by the certificate's start. With one name for a host, a paused renewer's late put could bring an old certificate back.
A node drops nothing for being absent from a listing, so a store that comes back empty doesn't take HTTPS down.

## Keeping within the authority's limits

All tenants share one account, so one tenant's mistakes must not stop another's renewals.

- Doubling a pause from one minute gives tries at 0, 1, 3, 7, 15 and 31 minutes. That is six failures in an hour, and Let's Encrypt allows five. So each pause is four times the last.
- A pause that stopped at an hour would let 100 hosts with no DNS use all of the 300 orders allowed in three hours. It stops at a day, except for a host whose certificate is in date.
- A day is too long for an operator who has just mended DNS. Granting the host again ends the pause, which needed no new command.
- A tenant with a wildcard can route any number of hosts, so 100 count.

Those limits are from memory of Let's Encrypt's documents, which we could not reach. Only Pebble 2.4 has been tried.

## What a tester found

A model tester took 301 hosts through the renewer's kill, a 10 s pause of the store and a loss of power. There were 301 orders in 80 s, and every node served every host. It found four faults, all now fixed.

| Fault | Fix |
| --- | --- |
| A node that was cut from the renewer alone missed the news, and refused the new host until its next listing | The renewer tells it that it has missed something, until that arrives |
| Orders went in batches of 8, by name. One tenant's 40 silent hosts delayed another's by 85 s | A pool of 16, of which a tenant has 2 |
| The limit of 100 counted present routes. A tenant that replaced its routes placed 180 orders in 45 s | It counts the hosts that have certificates or failures |
| An account that the authority had forgotten failed every order for good | It is deleted on that error |

In one run of two, orders stopped at 275 of 301 for over 60 s. The logs were not kept, and we don't know why.

## What is left

Pauses are kept in memory, so a new renewer tries every failing host once. The authority's own advice on when to renew (ARI) is not read, so a certificate that it revokes early is not replaced.
