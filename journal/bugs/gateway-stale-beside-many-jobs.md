# The gateway reported no leader beside many running jobs

Bug 872, found by an independent model tester of release 0.3.0.

**How it showed.** With over about 170 running jobs, `/readyz` failed every few seconds.

**Cause.** The poller watched each job, which the leader holds for 200 ms, and counted only a whole round as an answer.

**Fix.** It asks for reports without waiting, and each report of a running job counts as an answer.

**Test.** `the_gateway_stays_ready_beside_many_running_jobs` in `tools/reproductions/monitoring.py`.

**Cost.** The leader builds a report of each running job about once a second. The wait had limited that to 40 reports a second.
