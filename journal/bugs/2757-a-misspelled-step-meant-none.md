# A misspelled `UNDONE_STEPS` meant none

Bug 2757, found by an independent model tester of lake tables and the examples.

**How it showed.** After a RESTORE, `refund,merge` skipped both steps with exit 0, for good. No release had this.

**Cause.** Any text without a step's word counted as a no.

**Fix.** Only the three documented values are accepted.

**Test.** `a_night_refuses_undone_steps_that_it_does_not_know` in `tools/reproductions/example_pipeline.py`.

**Cost.** None.
