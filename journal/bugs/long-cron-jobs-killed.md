# Hourly and daily cron jobs were killed after 30 s of CPU time

**Found by** a model that tried field reports.

**How it showed.** A daily job that needed 50 s never finished, and its first half ran again at each retry.

**Cause.** A cron run had a request's limit. Cloudflare gives 15 minutes to a schedule whose interval is an hour or more.

**Fix.** A run has a process to itself, so that process gets the longer limit if the schedule's first field is one minute. Functions that the job calls keep their own.
A `limits.cpu_ms` under 30 s, or a tenant's limit under its default, was set as a guard and still holds. We don't know what Cloudflare does with the first.

**Test.** `a_cron_job_that_comes_hourly_or_less_often_has_15_minutes_unless_a_limit_was_lowered` checks the limit that the process is given, since a real run takes over 30 s of a core.
