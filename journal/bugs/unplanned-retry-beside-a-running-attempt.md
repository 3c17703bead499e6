# A retry that could not be planned exited with 2 while the first attempt went on

Bug 994, found by an independent model tester of recorded histories.

**How it showed.** Its source had been renamed. The first attempt then committed.

**Cause.** Only a failure of another kind gave up the claim.

**Fix.** A retry that fails in planning gives it up too, if the claim is for the same text.

**Test.** `a_retry_whose_input_is_gone_does_not_exit_with_2_while_the_first_attempt_runs` in `tools/reproductions/request_ids.py`.

**Cost.** None.
