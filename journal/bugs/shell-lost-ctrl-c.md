# The shell went on after Ctrl-C

Bug 900, found by an independent model tester of the clients and connectors.

**How it showed.** A piped script reached a `DROP TABLE` 30 statements after the press.

**Cause.** The shell learned of a press only from a statement's exit code, and a statement that has done its work exits with 0.

**Fix.** The signal handler sets a flag. The shell reads it after it has started a statement's process, and before it sends the SQL, so each press reaches one of the two. Ctrl-C also ends a shell that waits on a pipe.

**Test.** `ctrl_c_stops_the_shells_later_statements` and `the_shell_keeps_a_long_paste_and_drops_pending_lines_at_ctrl_c` in `tools/reproductions/connectors.py`.

**Cost.** The dependency signal-hook.

**Also considered.** The count in `Interrupts` is updated by a task, so the next statement could start before it changes.
