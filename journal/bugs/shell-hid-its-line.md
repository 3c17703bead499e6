# After Ctrl-Z and `fg`, Enter ran a line that the shell did not show

Bug 1367, found by an independent model tester of the clients. [The shell's own reader of the terminal](../shell-keyboard.md) caused it.

**How it showed.** The screen had an empty line, and Enter ran the DELETE that had been typed before Ctrl-Z.

**Cause.** The editor reads a pseudoterminal, so it no longer learnt of the stop.

**Fix.** Whenever the shell returns to the foreground, the editor gets keys that only make it draw its prompt and line again.

**What was rejected.** Dropping the input, as Ctrl-C does, could cut a statement that is typed just after `fg`, whose rest would then run.
The first fix sent Ctrl-L for an unfinished line. That clears the screen, becomes text inside a paste, and left an empty prompt undrawn.
A key bound to rustyline's `Repaint` needs more dependencies.

**Test.** `the_pending_line_is_shown_after_ctrl_z_and_fg` in `tools/reproductions/job_control.py`.

**Cost.** The keys depend on rustyline's bindings. Nothing is drawn directly after Ctrl-V, which would make text of them.
