# Behind a balancer, all clients silently had its address

**Found by** a model that listed the documented risks which plain use meets.

**How it showed.** Until `trusted-proxy` was set, `CF-Connecting-IP` was the balancer's. A limit by address then counted everyone together, and an allow list for the private network let everyone in. Every request succeeded, so nothing led the operator to the setting.

**Fix.** A node with no `trusted-proxy` refuses a request that comes from a private address and names a client. The first request through a new balancer says what to set. No forwarding header is believed that wasn't before.

| Option | Verdict |
| --- | --- |
| Trust private addresses by default | Any machine on that network could choose its address |
| Leave `CF-Connecting-IP` out | Programs would key on `null`, as silently |
| Only warn | The wrong answers go on until somebody reads the log |
| Refuse such headers from any address | Visitors behind their own proxies send them |
| **Refuse them from private addresses, while no proxy is listed** | Built. Functions' own requests and `leasehold dev` are spared |

**Cost.** An installation that ran behind a balancer without the setting must add it before it upgrades.

**Left.** A balancer with a public address, or one that is missing from a list that has others, is only counted. One that passes TCP on from its own address can't be seen.

**Tests.** `a_balancer_that_is_not_listed_is_refused`, `a_private_proxy_is_refused_until_the_node_has_been_told_of_its_proxies`.
