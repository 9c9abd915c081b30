# `cacheKey: false` served one URL's page for all, and an empty CDN header let `private` be kept

**Found by.** A model tester of clients and connectors, attacking [the last fix to the cache](cache-serves-private-responses.md), which caused both.

**How it showed.** With `cf: { cacheKey: isShared && key }`, a match for Bob's page gave Ann's. With `CDN-Cache-Control` empty or `undefined`, as an unset variable
makes it, a response with `Cache-Control: private` was kept. Release 0.2.1 did neither.

**Cause.** A key that was no string became its JSON text, and took the URL's place. A header for CDNs outranked `Cache-Control` by being there at all.

**Fix.** Only a sound string replaces the URL. Anything else is joined to it, so that it can split entries but never merge them. A header for CDNs counts only if it has
a directive that decides whether to keep a response.

**Test.** The differential cases `cacheKeysThatAreNoStringsLeaveUrlsApart` and `cachePassesOverHeadersForCdnsThatSayNothing`.

**Cost.** A number as a key no longer shares an entry between URLs.

**Wrong guesses.** This is the third version. The first fell back on the URL for an odd key, and so merged keys. The second trusted the key, and so merged URLs. Both chose one
of two meanings, where keeping both can only cause a miss.
