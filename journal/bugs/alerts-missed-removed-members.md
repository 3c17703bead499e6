# No example alert fired for members that died for good

Bug 873, found by an independent model tester of release 0.3.0.

**How it showed.** Two of five members died, the cluster shrank to three, and nobody was told.

**Cause.** The rules waited longer than the leader waits before it removes a member, which ends the member's series.

**Fix.** `TidewaterMajorityAtRisk` waits 30 s. `TidewaterWorkerRemoved` fires for 12 hours for a member that was down when its series ended.

**Test.** `the_example_alerts_notice_two_dead_members_of_five` in `tools/reproductions/monitoring.py`.

**Cost.** None.

**Also considered.** An alert on the number of members would also fire after each planned drain.
