# The shell ignored corrections on a dumb terminal

Bug 986, found by an independent model tester of the clients.

**How it showed.** With `TERM=dumb`, Backspace did nothing in text that was typed during a statement. An erased `--` then hid a DELETE's WHERE.

**Cause.** [The fix for type-ahead](shell-type-ahead.md) turned off the kernel's editing, and the editor does none on such a terminal.

**Fix.** A dumb terminal [stays in canonical mode](../shell-keyboard.md).

**Test.** `the_shell_applies_corrections_that_are_typed_ahead` in `tools/reproductions/connectors.py`.

**Cost.** None.
