# Workflows' ends and dates differed from Cloudflare's manual

**Found by** a model tester of Workflows, against the Workers API page of June 2026. workerd's own engine does as ours did, so the differential suite saw nothing.

| What happened | Now | Test |
| --- | --- | --- |
| A terminated instance had the retention of a success, so a repeated `create` charged again | It has that of an error | `a_terminated_instance_takes_no_event_and_is_kept_as_long_as_one_that_failed` |
| An event to an ended instance was accepted, and never seen | It is refused, also during a rollback | The same |
| `status()` did not say that a rollback had failed | It has `rollback`, once one has ended | `a_status_says_how_a_rollback_ended_and_an_ended_instance_takes_no_event` |
| A pause put off `sleepUntil`, which was saved as a duration. By reading, a fast clock in the process shortened it | The date is saved, and stays | `a_pause_puts_off_a_sleep_but_not_a_date` |
| After 20 crashes an instance failed with no rollback | The rollback is tried, with as many more crashes | `an_instance_whose_runs_keep_breaking_off_is_rolled_back_unless_that_keeps_breaking_off_too` |
| A duration of `"5000"`, and a result with its own `Symbol.toStringTag`, were refused | They are taken | `a_duration_may_be_digits_and_a_result_may_have_a_tag` |
| A name of 64 characters was refused, by the rule for host names | Each kind of resource has its own length | `a_name_may_have_64_characters` |

**Not changed.** The June page says that `status()` gives `running` during a rollback. No later copy of the page could be had. But `@cloudflare/workers-types` has since gained the state `rollingBack`:
4.20260702.1 lacks it, and 5.20270101.1 has it. So it stays, though the tester's script counts it as undocumented. Neither version has the field `rollback`, which we give only after a rollback.

**A suspension fails a step that has no retries,** and must. It ends the tenant's code at once, so the attempt may have had its effect, and a second would break "at most once". Letting attempts finish would let a suspended tenant run for as long as its steps' timeouts say.

**A wrong guess.** The first test for a built-in object was that its constructor is native code. workerd's `URL` is JavaScript, and would have been saved as `{}`. `structuredClone` now judges.
