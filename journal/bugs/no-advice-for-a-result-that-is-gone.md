# The retry of an export whose result was gone failed for good, without advice

Bug 728, found by an independent model tester who followed the manual as a user.

**How it showed.** Every retry exited with 1, and the manual said to repeat it.

**Cause.** A retry always gets the same job, whose result had been replaced or had expired.

**Fix.** The message says to use a new request id, and that this repeats any save.

**Test.** `an_export_whose_result_is_gone_can_be_finished` in `tools/reproductions`.

**Cost.** None. The result is still not computed again under the same id.
