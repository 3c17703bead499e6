# A twin that first reaches the next leader commits after exit 1

Bug 1340, found by the model that fixed [bug 1287](twin-commits-after-exit-1.md), of which it is the rest. **It was closed by [one outcome for each request id](../one-outcome.md).** The rest of this page describes 0.3.1.

**How it shows.** One attempt is paused before its first request. Another exits with 1, and the leader is then killed. The paused one goes on, and commits.

**Cause.** The failure is timed by one leader and the launch by the next. Their clocks cannot be compared, so the later term counts as later.

**Why it is left.** Refusing every attempt that is older than its leader's term would refuse an ordinary retry that waits for an election.
Each worker could note when it applied the failure, but one that lags or replays its log would note too late a time, and refuse retries too.
A clock that passes from leader to leader is a change of consensus, which was too risky just before a release.

**Test.** `a_twin_that_first_reaches_the_next_leader_does_not_commit_after_exit_1` in `tools/reproductions/twins.py`, which is expected to fail.
