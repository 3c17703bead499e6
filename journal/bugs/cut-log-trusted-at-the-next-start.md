# A log that was cut at its damage was trusted at the next start

Bug 801, found by an independent model tester of membership.

**How it showed.** A second start with `--trust-disk` voted with the shortened log, and a confirmed save was lost.

**Cause.** The first start cut the log, and nothing recorded that.

**Fix.** The file `log/cut` is made durable before the cut, and removed after the first write with which the worker has caught up.
While it exists, `--trust-disk` is ignored, and `recover` counts the log as damaged.

**Test.** `a_log_that_was_cut_at_its_damage_is_not_trusted_at_the_next_start` in `tools/reproductions/old_disks.py`.

**Cost.** One empty file.

**Rejected.** The copy in `quarantine/` shows the same, but operators are told to remove it.
