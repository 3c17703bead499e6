# A read skipped a living holder that was shown as down

Bug 174, found by [the history checker](../promise-checks.md) with seed 270705. 0.2.0 has it too.

**How it showed.** A leader was cut off from two workers for 3.3 s, and declared them dead. A second after the cut had healed, that leader was killed, and
`SELECT * FROM ledger` exited with 1: "no replica of file … could be read". One of the two was alive, had the file, and could be reached by the client. That breaks promise 4.1.

**Cause.** A client's data calls to a worker that the leader shows as down fail without being sent. A scan in the client then gave up at once, whereas
an export waits for the next renewal of its lease and tries again.

**Fix.** When no other worker serves a range, the client asks the file's holders that are shown as down, through a dialer that ignores deaths. They have 2 s to answer
an empty read, and the range is read only from one that has. A file never changes, so any replica of it will do. A job's tasks do the same
since the fix of [bug 231](leader-cut-off-from-the-holders.md).

The first fix read from one such holder at a time, and asked only those that the file had when its table was opened. So a read still failed if two holders had different bad pages,
or if the file had moved to workers that were shown as down. The client now asks every worker that is shown as down, known holders first. It reads from all that have answered
together, and adds the live holders once that has failed, so it is enough that each page is intact on one of them.

It also gave up a holder that closed the connection instead of answering, as one at its [limit of connections](readers-fail-at-the-connection-limit.md) does. With twelve
clients at once, 15 of 24 queries failed. A client now goes back to such a holder for up to 30 s, as it does to a live one. A task does not, because it is retried.

**Test.** `readers_outlast_a_holder_that_is_at_its_limit_of_connections` in `crates/data/storage/tests/replicas.rs`,
`a_read_tries_a_living_holder_that_is_shown_as_down` in `tools/reproductions/history_cases.py`, `holders_that_are_shown_as_down_make_up_for_each_others_bad_pages` and
`a_reader_follows_replicas_to_workers_that_are_shown_as_down` in `tools/reproductions/saved.py`, and
`workers_that_are_marked_dead_serve_a_moved_file_and_make_up_for_bad_pages` in `crates/data/storage/tests/replicas.rs`.

**Cost.** A read that nobody can serve fails 2 s later if a worker that is shown as down hangs or drops packets, plus 0.1 s for each worker that is shown as down.
It fails 30 s later if such a worker is gone behind a proxy that accepts connections and closes them.
One whose holder hangs just after it has answered waits for the usual timeout of a transfer.
Each range that is read in this way first asks the other workers, and opens new connections. If the file has moved, each range also waits up to 0.1 s for each silent
worker that is shown as down. With 300 of those, a range of a moved file took 19 s, one of a known holder 5 ms, and a failure 32 s.
