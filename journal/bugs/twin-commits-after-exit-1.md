# A twin attempt commits after another has exited with 1

Bug 1287, found by an independent model tester of the last fixes.

**How it showed.** In 94 of 835 races, the twin committed after Ctrl-C or `job cancel`. A rerun under a new id then changed the table twice.

**Cause.** `Claims::give_up` revokes only listed attempts, so a twin that has not claimed the id yet looks like a later retry.

**Fix.** None has been tried yet. The tester suggests this: keep the time of the give-up, and let `Begin` carry its process's age.

**Test.** `a_paused_twin_does_not_commit_after_exit_1` in `tools/reproductions/timed.py`. It is expected to fail.

**Cost.** None so far.
