# A twin attempt commits after another has exited with 1

Bug 1287, found by an independent model tester of the last fixes.

**How it showed.** In 94 of 835 races, the twin committed after Ctrl-C or `job cancel`. A rerun under a new id then changed the table twice.

**Cause.** `Claims::give_up` revoked only listed attempts, so a twin that had not claimed the id yet looked like a later retry. So did the twin
of a statement that is one job, which never claims.

**Fix.** The catalog keeps when each of the last 1,024 ids was given up or cancelled, as the leader's term and its monotonic clock. An attempt asks
for that clock and subtracts its process's age. Its claim, or its only job, is refused if that is earlier. The check can only refuse, and
a delay makes the attempt look younger, so it never gets a retry refused.

| Considered | Why not |
|---|---|
| The clients' own clocks | They need not agree, so a retry from another machine could be refused |
| The age in `Begin`, as the tester suggested | A `Begin` that is held up in the network looks young |
| The log position at the attempt's first request | The twin had sent none yet |
| The kernel's age of the process, always | `first \|\| exec retry` gives the retry the shell's age. So it counts only for a process that has had no child |
| The time at the start of `main`, always | The tester's twin is stopped before that |

**Test.** The cases of this number in `tools/reproductions/twins.py` and `timed.py`.

**Cost.** Two more round trips for a statement with a request id, and a log entry for each that fails. A launcher that forks before a failure, runs no child,
and execs the retry afterwards gets exit code 1 once ([bug 1345](retry-forked-before-the-failure.md)). A twin that is launched within one request's delay of the failure still counts as a retry, as does
one that is launched after it. [Bug 1340](twin-under-the-next-leader.md) is what else is left.
