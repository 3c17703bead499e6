# The shell dropped lines that were typed during a statement

Bug 851, found by an independent model tester of the clients and connectors.

**How it showed.** `DELETE FROM scans` and `WHERE x = 1`, typed on two lines before the prompt was back, deleted every row.

**Cause.** rustyline reads all pending input, returns one line, and drops the rest unless it has the feature `buffer-redux`.

**Fix.** The shell uses that feature. While a statement runs, it also keeps the terminal in non-canonical mode with bracketed paste. Otherwise the kernel cuts a line at 4,095 bytes, and a pasted tab asks for a completion.

**Test.** `the_shell_keeps_the_lines_that_are_typed_while_a_statement_runs` and `the_shell_keeps_a_long_paste_and_drops_pending_lines_at_ctrl_c` in `tools/reproductions/connectors.py`.

**Cost.** One small dependency. Text that is typed ahead is shown only when the prompt is back.

**Also considered.** The feature alone would have let buffered statements run after Ctrl-C, which clears only the kernel's queue. So Ctrl-C also replaces the editor.
