# The shell exited with 1 although its statement had written

Bug 867, found by an independent model tester of the clients and connectors.

**How it showed.** `tidewater shell < insert.sql` lost its leader, inserted the row, and exited with 1, where `run` exits with 4.

**Cause.** Every failure of a statement's process became a data error.

**Fix.** The shell exits with that process's code, and with 4 if the process was killed.

**Test.** `the_shell_exits_with_4_if_a_write_may_have_been_made` in `tools/reproductions/connectors.py`.

**Cost.** Scripts now also see the codes 2, 3 and 4.
