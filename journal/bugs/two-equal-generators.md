# Two equal generators were one

Bug 635, found by an independent model tester of values and functions.

**How it showed.** `explode(items) AS a, explode(items) AS b` paired each item only with itself.

**Cause.** They were counted after DataFusion had merged them.

**Fix.** The binder counts them as they are written.

**Test.** `meanings` in `crates/programs/cli/tests/slt`.

**Cost.** None.
