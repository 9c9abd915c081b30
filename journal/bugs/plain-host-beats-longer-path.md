# A plain host beat a longer path

## How it showed

Found by a model tester who followed up leads. With the routes `shop.example/*` and `*shop.example/api/*`, a request for
`shop.example/api/x` went to the first. The manual says that the longest path wins.

## Cause

Routes on one domain were ranked by host before path.

## Fix

The path now comes first, and a plain host only breaks a tie. Cloudflare's order was checked in `routeSpecificity` of the
Miniflare that Wrangler 4.86 ships: it scores `*shop.example` like `shop.example`, and then compares paths. It was not checked
against Cloudflare's live service.

`route-path-never-matches` was fixed earlier. Its case now stops early because it grants no domain, and
`a_route_takes_only_its_scheme_and_every_spelling_of_its_path` covers it.

## Test

`catalog::tests::on_one_domain_a_longer_path_beats_a_plain_host`.

## Cost, and what is left

A tenant with such a pair of routes sees those requests move to the other Worker at the upgrade.
