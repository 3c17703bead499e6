# A cast of `doc -> key` saw its quotes

Bug 672, found by an independent model tester of values and functions.

**How it showed.** TRY_CAST gave NULL for every JSON string.

**Cause.** The result was a plain string.

**Fix.** It is marked as JSON, whose cast reads the content.

**Test.** `meanings` in `crates/programs/cli/tests/slt`.

**Cost.** None. At first the mark was lost in a CASE, an aggregate or a union, which now pass it on.
