# A trial was forced because its process was slow to answer a look

**Found by** the full test run on 4d06d312, in `objects::work::a_move_out_of_a_process_with_a_backlog_cuts_no_work`, on four idle cores.

**How it showed.** One object's work was logged as cut, with `work=Background calls=0`, 8.3 s after its shard had moved. A trial is meant to cut no promised work.

**Cause.** A look is answered after two timers, and a process with a backlog runs no timer until it has run all that is ready. A trial whose first look had no answer in 8 s took the process for stuck, and went on as a forced hand-over.
The log says `Background` of an instance that nobody has looked at, which hid this. With a line for each cut, on starved cores, ten of fifteen had had no look answered.
We can't show that the run on idle cores was of this kind. Its time fits.

**Fix.** The trial is called off if the process has answered anything since it began. One that answers nothing is forced, as before.

**Cost.** Such an object stays on its old node for at least 24 s more.

**Test.** `a_trial_whose_look_is_never_answered_is_called_off_if_its_process_answers_others`, on the hand-over's decisions alone.

**What is left.** On cores that other work shares, the test on real processes still failed three times in six, though no longer in this way. Once the objects had not all left in 90 s. Twice work was cut over 30 s after the move, and we infer that those payments had outlived the 30 s that `waitUntil` gets.
Two cuts came after ten quick looks had found the object alive, with no call open either way. We don't know what kept it. The ticket shop logs the same on full machines, and it has no `waitUntil`.

**A wrong guess.** We took that for a last write on its way to the store, and waited for the gate before each cut. It changed nothing, and was not kept. The gate is outside workerd, so a save keeps no instance alive.
