# Dead idle connections made a client report that there was no leader

Bug 840, found by an independent model tester of large clusters and network faults.

**How it showed.** A gateway's query failed while all workers were up.

**Cause.** Each of up to 48 idle connections was preferred to a new one, and took 15 s to fail.

**Fix.** A failure discards all idle connections to that address.

**Test.** `a_gateway_finds_the_leader_after_its_idle_connections_have_died` in `tools/reproductions/limits.py`.

**Cost.** A busy client dials again after one failure.
