# A crowd was refused for the impatience of the one before it

**Found by** CI: `calls_whose_callers_have_left_are_not_started` failed now and then, and had been given a pause of 6 s between its rounds.

**Cause.** Once four callers have left a busy object's queue, any call that has waited 0.5 s is refused. That lasted until 5 s after the last refusal, even if the queue had
emptied meanwhile, and each refusal began the 5 s again. So a patient crowd that came soon after was mostly refused as overloaded. The size of a batch carried over too.

**Fix.** A call that finds the object with none in flight clears both. The pause is gone from the test.

**Test.** `a_patient_crowd_is_served_whole_just_after_one_that_left`, on paused time. The cluster test passed on the old code in the one run that we gave it without the pause, so it is not the proof.

**Cost.** Impatient crowds that come in separate waves each lose four callers before calls are refused early.
