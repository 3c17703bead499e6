# The advice to start an empty worker did not end the wait

Bug 808, found by an independent model tester of membership.

**How it showed.** With two of five members down and a third rebooted, one empty worker changed nothing.

**Cause.** Its answer counted only if every other member answered too.

**Fix.** The error and the manual name the steps that work, and their risks. Counting one empty worker would be unsafe, as bug 800
shows.

**Test.** `one_empty_worker_ends_the_wait_of_a_rebooted_member_among_five` in `tools/reproductions/old_disks.py`.

**Cost.** None.
