# Ctrl-C during an overwrite exited with 1, although it had published

Bug 2045, found by an independent model tester who checked a record of requests against the promises.

**How it showed.** Ctrl-C reached a single `INSERT OVERWRITE` of a plain folder while it published. The command said "cancelled" and exited with 1, but the old rows were gone.

**Cause.** Every write to a folder ran as an earlier statement of a script, even the last one. The record of what had been published was cleared after it, and the next step then saw the Ctrl-C.

**Fix.** The last statement of a command runs as that command, with the folder as its output. The same change gives `--report` the statement's job, where it had shown no rows (bug 2637). [One publisher](../one-publisher.md) has the design.

**Test.** `ctrl_c_while_an_overwrite_publishes_does_not_exit_with_1` in `tools/reproductions/overwrites.py`.
