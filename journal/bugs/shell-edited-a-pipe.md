# The shell changed the strings of a piped script

Bug 865, found by an independent model tester of the clients and connectors.

**How it showed.** A string with CR LF was stored with LF alone.

**Cause.** A pipe was read through the line editor, which drops such a CR and applies backspaces.

**Fix.** Only a terminal is read through the editor.

**Test.** `the_shell_runs_its_standard_input_unchanged` in `tools/reproductions/connectors.py`.

**Cost.** None.
