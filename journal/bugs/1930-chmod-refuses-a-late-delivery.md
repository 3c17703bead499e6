# A `chmod` refused a late delivery

Bug 1930, found by model testers of late retries, and left open by four earlier fixes.

**How it showed.** After `chmod` or `chown` of an output or a folder above it, a retry exited with 1, so its job had to run again.

**Cause.** Those change the same time as a move does.

**Fix.** No change time is read any more. [Late deliveries](../late-deliveries.md) has the design.

**Test.** `a_late_delivery_minds_only_its_own_partitions` in `tools/reproductions/late_deliveries.py`.
