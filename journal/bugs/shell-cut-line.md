# The shell ran a line that a dumb terminal had cut

Bug 1020, found by the model that fixed bug 986.

**How it showed.** With `TERM=dumb`, a DELETE lost a WHERE that came after the first 4,095 bytes of its line.

**Cause.** In canonical mode the kernel drops the rest of a long line, and keeps its line feed.

**Fix.** A line of the greatest length is taken as cut. The shell says so, and ignores its input until Ctrl-C, since the lost part may have opened a quote.

**Test.** `the_shell_applies_corrections_that_are_typed_ahead` in `tools/reproductions/connectors.py`.

**Cost.** A whole line of exactly 4,095 bytes is refused too.
