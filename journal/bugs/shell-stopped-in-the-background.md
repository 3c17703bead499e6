# A statement of the shell stood still after Ctrl-Z and `bg`

Bug 1366, found by an independent model tester of the clients. [The shell's own reader of the terminal](../shell-keyboard.md) caused it.

**How it showed.** No result came until `fg`.

**Cause.** The shell set the terminal's mode from the background, for which the kernel stops the whole process group.

**Fix.** It sets the mode and reads only in the foreground.

**Test.** `a_stopped_shell_goes_on_in_the_background_and_shows_its_line_in_the_foreground` in `tools/reproductions/connectors.py`.

**Cost.** In the background it polls every 50 ms, since `fg` sends a running job no signal.
