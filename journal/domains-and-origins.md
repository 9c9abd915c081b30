# Domains, routes and origins

## The problems

In 0.2.1 the first tenant to name a domain got its traffic. A route's function that called `fetch(request)` reached the load balancer,
and so itself, until its tenant's limit on requests stopped it. And routes were lists: each new route was compared with every route on
its host, in the coordinator and again on every node, and a look-up rebuilt its key for each label of the `Host`. One tenant within
its limits could depose the leader, and a stranger could hold a node's threads.

## Grants

Every process replays the coordinator's log and repeats its checks, and a 0.2.1 process refuses an edit that it doesn't know. That
ruled out two designs before they were built: a new kind of edit, and checking grants inside the catalog, where a new node would
refuse a route that an old leader had accepted. So grants are an optional field of the tenant, and the API checks them. The
tenant's revision makes that check hold at commit.

A tenant without the field is granted the hosts of its routes, and the first deletion of a route writes them down. Nothing has to
run at the upgrade. An old coordinator drops the field when it writes the log, so `domain grant` reads its change back and fails if
it is gone. Grants use the patterns of routes, and not zones: widening a claim on `a.example.com` to its zone would have given away
hosts that other tenants hold.

`leasehold deploy` creates the namespaces that a config names, but grants no domains. The project's build holds that token.

For the same reason a route with no scheme conflicts with another Worker's route for one scheme. Under an old coordinator every route
loses its scheme, and allowing the pair would let one Worker's route silently replace another's.

## Getting past a route

Cloudflare sends a `fetch` within a zone to what lies behind the routes. One way to copy that is a header that tells ingress to skip
routes, but a client that forged or replayed it would skip a function that checks logins. Instead the sender's node decides, and the
request never goes to the balancer. It doesn't know which visitor a `fetch` belongs to, so "the same zone" means that the function has
a route or custom domain in it.

For the same lack, the loop count travels only in headers that the function passes on. Charging a fresh request the lowest count in
flight for its function was considered and dropped: under steady traffic, a function that calls itself once would count down to zero.

## Cost

Routes are now indexed by domain, host pattern and path. A claim asks about one route for each host pattern, and the longest prefix
is found by stepping back through a sorted map. A fuzz target compares both with a search through all routes. Hosts longer than DNS
allows are refused.

One tenant put 1,000 routes on one 251-byte host, ten times. This was one run of each on a loaded machine, with 0.2.1 built for
release and the new code built for tests:

| | Each 1,000 routes | A neighbour's slowest call to an object | The leader |
| --- | --- | --- | --- |
| 0.2.1 | 0.7 to 16.3 s | 6.98 s | Resigned 4 times |
| Indexed | 0.2 to 0.4 s | 0.07 s | Stayed |

## A wrong guess

The header that picks a version passed its unit test and failed on a cluster. The API dropped versions with no share before they
reached the catalog, and those are the ones that a smoke test asks for.

The main change is 4b6602d.
