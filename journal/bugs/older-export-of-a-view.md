# The retry of 0.3.0's export of a view was told to use a new id

Bug 1082, found by an independent model tester of the operator's tools.

**How it showed.** Following the advice would have appended the rows twice. The fix of 701 caused it.

**Cause.** The output's digest lacks the definitions, and only a job in the cluster led to the older form.

**Fix.** An output also accepts the digest without them.

**Test.** `an_export_of_a_view_can_be_retried_after_the_upgrade` in `tools/reproductions/request_ids.py`.

**Cost.** None.
