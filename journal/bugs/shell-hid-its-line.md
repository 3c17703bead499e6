# After Ctrl-Z and `fg`, Enter ran a line that the shell did not show

Bug 1367, found by an independent model tester of the clients. [The shell's own reader of the terminal](../shell-keyboard.md) caused it.

**How it showed.** The screen had an empty line, and Enter ran the DELETE that had been typed before Ctrl-Z.

**Cause.** The editor reads a pseudoterminal, so it no longer learnt of the stop.

**Fix.** If a line is unfinished when the shell returns to the foreground, the editor gets Ctrl-L.

**What was rejected.** Dropping the input, as Ctrl-C does, could cut a statement that is typed just after `fg`, whose rest would then run.

**Test.** `a_stopped_shell_goes_on_in_the_background_and_shows_its_line_in_the_foreground` in `tools/reproductions/connectors.py`.

**Cost.** The screen is then cleared.
