# A KV key expires up to 1 s early

**Found by** a model tester of the storage services, on 2a23c7f.

**How it showed.** A key with `expirationTtl: 60` was gone after 59.2 s.

**Cause.** `Put::check` rounded the time down to a second before it added the TTL.

**Fix.** It rounds up. Keeping the milliseconds was the other way, but a key would then end at another time than its listing shows.

**Cost.** A key lasts up to 1 s longer than its TTL.

**Test.** `a_key_has_the_last_second_of_its_ttl`.
