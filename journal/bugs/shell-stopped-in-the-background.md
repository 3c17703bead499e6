# A statement of the shell stood still after Ctrl-Z and `bg`

Bug 1366, found by an independent model tester of the clients. [The shell's own reader of the terminal](../shell-keyboard.md) caused it.

**How it showed.** No result came until `fg`.

**Cause.** The shell set the terminal's mode from the background, for which the kernel stops the whole process group.

**Fix.** It sets the mode and draws a prompt only in the foreground. Its reader blocks SIGTTIN, since Ctrl-Z could come between a check and a read.

**Test.** `a_statement_goes_on_after_ctrl_z_and_bg` in `tools/reproductions/job_control.py`.

**Cost.** In the background it polls every 50 ms, since `fg` sends a running job no signal. `jobs` shows a shell that waits for `fg` as running.
