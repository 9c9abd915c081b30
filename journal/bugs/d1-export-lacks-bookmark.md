# A finished D1 export had no bookmark

**Found by** a model that tried field reports.

**How it showed.** Cloudflare's example of a backup throws unless the first answer has `at_bookmark`. Any export that ended within 25 s had none.

**Cause.** The bookmark was taken for a sign that the job still runs. On Cloudflare it names the job.

**Fix.** Every answer about an import or an export that this client began has it. The same example then reads `signed_url` and `filename` one level above where Wrangler does, so they are in both places.

**Test.** `a_job_that_has_ended_can_be_polled_by_its_bookmark`.
