# A read skipped a living holder that was shown as down

Bug 174, found by [the history checker](promise-checks.md) with seed 270705. 0.2.0 has it too.

**How it showed.** A leader was cut off from two workers for 3.3 s, and declared them dead. A second after the cut had healed, that leader was killed, and
`SELECT * FROM ledger` exited with 1: "no replica of file … could be read". One of the two was alive, had the file, and could be reached by the client. That breaks promise 4.1.

**Cause.** A client's data calls to a worker that the leader shows as down fail without being sent. A scan in the client then gave up at once, whereas
an export waits for the next renewal of its lease and tries again.

**Fix.** When no other worker serves a range, the client asks the file's holders that are shown as down, through a dialer that ignores deaths. They have 2 s to answer
an empty read, and the range is read only from one that has. A file never changes, so any replica of it will do. Workers are unchanged: a job's tasks still do not read
from a worker that is shown as down.

**Test.** `a_read_tries_a_living_holder_that_is_shown_as_down` in `tools/reproductions/history_cases.py`.

**Cost.** A read whose holders hang, or drop packets, fails 2 s later. One whose holder hangs just after it has answered waits for the usual timeout of a transfer.
Each range that is read in this way first asks the other workers, and opens new connections.
