# A trial was forced because its process was slow to answer a look

**Found by** the full test run on 4d06d312, in `objects::work::a_move_out_of_a_process_with_a_backlog_cuts_no_work`, on four idle cores.

**How it showed.** One object's work was logged as cut, with `work=Background calls=0`, 8.3 s after its shard had moved. A trial is meant to cut no promised work.

**Cause.** A look is answered after two timers, and a process with a backlog runs no timer until it has run all that is ready. A trial whose first look had no answer in 8 s took the process for stuck, and went on as a forced hand-over.
The log says `Background` of an instance that nobody has looked at, which hid this. With a line for each cut, on starved cores, ten of fifteen had had no look answered.
We can't show that the run on idle cores was of this kind. Its time fits.

**Fix.** The trial is called off if the process has answered anything since it began. One that answers nothing is forced, as before.

**Cost.** Such an object stays on its old node for at least 24 s more.

**Test.** `a_trial_whose_look_is_never_answered_is_called_off_if_its_process_answers_others`, on the hand-over's decisions alone.

## A second cause

The next full run failed the same test, on cores that another cluster may have shared. Eight copies at once, each on four cores of its own, slow each other, and that repeats it: 4d06d312 failed 16 runs of 24, and 6d8b2ac9 failed 12. Five of those 12 logged a cut, and in seven the objects had not all left in 90 s.

**Cause.** In all five cuts that we then traced, the object's payments had ended, but a call that one of them had made was still open. A call stays open until its callee's last word, which waits in the callee's backlog, and workerd keeps the caller alive for that.
So it passed for background work. Its 0.4 s grow only with the backlog of its own process. No payment is lost by such a cut, but the object's sockets close, and the log is wrong. The ticket shop logs the same on full machines, and we guess that this is why.

**Fix.** A trial that waits for work also waits for the calls which that work has made, if they are under 30 s old.

**Test.** `a_long_trial_waits_for_the_last_word_of_a_callee_but_for_no_later_or_endless_call`, on the decisions alone.

**What is left.** With eight copies at once, a debug build with this fix failed 7 runs of 32: three with a cut, and four by the 90 s. The builds above were optimised, so the counts don't compare well.

- The one cut that we traced was of the callee, with no call open.
- The others stay because a hold of 8 s is too short. Their calls took 3 to 5 s of it, and then their payments waited as long in the callee's process. After each such hold an object serves for 24 s.
- Some objects had eight calls in flight for the whole 8 s, so [pacing](../pacing-a-process.md) had let in far too many. We don't know how.

So this test can still fail on a slow machine. We didn't change it.

**Wrong guesses.** We took the second cause for a last write on its way to the store, and waited for the gate before each cut. It changed nothing, since the gate is outside workerd. Then we took it for payments that had outlived their 30 s, but no call was that old.
