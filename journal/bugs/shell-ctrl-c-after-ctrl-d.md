# The shell ignored Ctrl-C after Ctrl-D

Bug 1028, found by an independent model tester of the clients.

**How it showed.** With `TERM=dumb`, a DELETE and Ctrl-D were typed ahead. Ctrl-C then cancelled nothing, and the DELETE ran.

**Cause.** The fix of bug 985 reads Ctrl-C as a byte, and its thread ended at the first empty read.

**Fix.** Ctrl-D ends only the segment. The thread reads until the terminal hangs up.

**Test.** `ctrl_c_works_after_ctrl_d_on_a_dumb_terminal` in `tools/reproductions/connectors.py`.

**Cost.** None. Ctrl-C drops the Ctrl-D with the other waiting input.
