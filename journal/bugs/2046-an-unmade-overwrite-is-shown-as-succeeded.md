# An overwrite that was not made was shown as succeeded

Bug 2046, found by an independent model tester who checked a record of requests against the promises.

**How it showed.** An overwrite failed after its job, at its conversion to text or its swap. The job was listed as `succeeded`, and `job wait` exited with 0.

**Cause.** The export to a hidden folder counted as the publication, and the cluster was told before the real swap.

**Fix.** The conversion is a part of staging, and the exchange is the export's own publication. [One publisher](../one-publisher.md) has the design.

**Test.** `an_overwrite_that_is_refused_at_its_swap_is_one_failure_of_its_folder` in `tools/reproductions/overwrites.py`.
