# An export waited twice for a lost majority

Bug 1423, found by the history checker, with five writers and new seeds.

**How it showed.** Once in 60 runs, the majority was paused just after a job had succeeded. The export ended well, but the command was still waiting after 28 s, with a leader timeout of 20 s.

**Cause.** Traced in the code, since the client keeps no log. The export can use most of the timeout on holders that are paused. The report of its success then waited for a whole timeout of its own.

**Fix.** That report counts the time for which the leader has already been silent.

**Test.** `a_success_does_not_wait_a_second_time_for_a_cluster_that_is_gone` in `crates/programs/client/src/tracker.rs`.

**Cost.** If the majority returns just after that, the statement is shown as unknown, as after any longer outage.
