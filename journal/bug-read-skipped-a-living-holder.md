# A read skips a living holder that is shown as down

Bug 174, found by [the history checker](promise-checks.md) with seed 270705. It is open, and 0.2.0 has it too.

**How it shows.** A leader was cut off from two workers for 3.3 s, and declared them dead. A second after the cut had healed, that leader was killed, and
`SELECT * FROM ledger` exited with 1: "no replica of file … could be read". One of the two was alive, had the file, and could be reached by the client. That breaks promise 4.1.

**Cause.** A client's data calls to a worker that the leader shows as down fail without being sent. A scan in the client then gives up at once, whereas
an export waits for the next renewal of its lease and tries again.

**Why it is open.** No fix has been tried yet. The client could try such holders last, with a timeout.

**Test.** `a_read_tries_a_living_holder_that_is_shown_as_down` in `tools/reproductions/history_cases.py` is expected to fail.
