# `SELECT *` dropped a late key `"log.level"`

Bug 774, found by an independent model tester of file formats.

**How it showed.** The value was missing, with exit 0.

**Cause.** The listed field of `log` counted as an allowed key of a row.

**Fix.** Only top-level columns do.

**Test.** `a_late_key_with_a_dot_is_not_dropped` in `tools/reproductions/files.py`.

**Cost.** None.
