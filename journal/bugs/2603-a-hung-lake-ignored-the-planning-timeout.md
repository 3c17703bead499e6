# A statement on a hung mount ignored the planning timeout

Bug 2603, found by an independent model tester of faults.

**How it showed.** A SELECT exited with 3, but every change, listing and export on that mount waited for ever. A `--report` there also ignored Ctrl-C.

**Cause.** Only the planner process had the limit, and the client opens lake tables, catalogs and outputs itself.

**Fix.** Each such look runs on a thread of its own, which is left behind after the planning timeout. The runtime's blocking threads are limited in number, so a gateway would have run out of those. A report is given 20 s. With a request id the exit code is 4, since the table may have the receipt.

One limit around all of binding was rejected: it would count the waits for a leader, and so turn an unknown outcome into a refusal. A mount that hangs later, during the write, the commit or VACUUM's listing, still holds the client.

**Test.** `a_statement_on_a_hung_mount_ends_at_its_planning_timeout` in `tools/reproductions/planning_timeouts.py`.

**Cost.** One thread for each look, which a gateway keeps while the mount hangs. A report to a pipe needs its reader within 20 s.
