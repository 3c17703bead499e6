# `table put` refused a struct of 200 fields

Bug 796, found by an independent model tester of file formats.

**How it showed.** It asked for more memory, which changed nothing.

**Cause.** The reader got memory for each column, and needs it for each leaf.

**Fix.** The client's uploads, reads and rewrites count leaves.

**Test.** `a_wide_struct_can_be_put` in `tools/reproductions/files.py`.

**Cost.** The client may use more memory for such tables.
