# A dead connection delayed a statement by five minutes

Bug 831, found by an independent model tester of large clusters and network faults.

**How it showed.** After a firewall forgot a gateway's connections to one worker, an INSERT of one row waited 300 s.

**Cause.** A ping on a new connection counted as progress of the dead one.

**Fix.** After each ping that succeeds, the watchdog asks the kernel whether this connection has had unanswered packets for 15 s. If so it fails as a broken connection, which a call repeats on a new one. Data connections have keepalives, so that one which only waits has packets to lose.

**Test.** `an_insert_does_not_wait_minutes_on_a_dead_connection` in `tools/reproductions/limits.py`.

**Cost.** Each idle data connection sends a packet every 15 s.

**What failed.** `TCP_USER_TIMEOUT` was ruled out from the kernel's rules: it also ends a connection whose window stays shut, as it does for minutes behind a slow reader.
