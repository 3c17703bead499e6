# Ctrl-\\ at the prompt ended the shell

Bug 1400, found by an independent model tester of the clients, as a lead. [The shell's own reader of the terminal](../shell-keyboard.md) caused it.

**How it showed.** The shell ended, and its temporary tables were gone. 0.3.0 only dropped the line.

**Cause.** The editor used to turn off all signal keys, and the reader turned off only Ctrl-C.

**Fix.** The key arrives as a byte, and acts as Ctrl-C. On a dumb terminal it still sends SIGQUIT, as in 0.3.0.

**Test.** `ctrl_backslash_acts_as_ctrl_c` in `tools/reproductions/job_control.py`.

**Cost.** During a statement it now cancels that statement, where 0.3.0 ended the shell.
