# A printed result stayed for ten minutes after an election

Bug 849, found by an independent model tester of shuffles and memory.

**How it showed.** If the leader restarted just before a client printed its last rows, three replicas of the result stayed.

**Cause.** The client gave up on its release sooner than an election ends.

**Fix.** It tries for 15 s.

**Test.** `a_printed_result_is_removed_although_the_leader_restarted` in `tools/reproductions/limits.py`.

**Cost.** A client whose cluster has no leader exits up to 15 s later.
