# One unanswered request held up a process's start

**Found by** a model tester, as a lead.

**How it showed.** A request of the store's probe that got no answer delayed the start until its limit of 30 s.

**Cause.** The probe, and the checks of the bucket's identity after it, were retried but not hedged.

**Fix.** They are hedged like every other request. The probe's copy is a whole race on a fresh key, since a stalled put may hold its key.

**Cost.** A store that needs over a second for a race gets more of them. A put that was given up may leave a file of two bytes under `probes/`.

**Test.** `no_one_request_holds_up_the_probe`.
