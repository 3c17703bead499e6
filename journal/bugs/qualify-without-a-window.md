# QUALIFY needed a window in its own condition

Bug 640, found by an independent model tester of shuffles.

**How it showed.** `SELECT lag(x) OVER (…) … QUALIFY id > 1` was refused.

**Cause.** DataFusion looks only at the condition.

**Fix.** The binder adds a window of the select list, in a branch that lowering drops.

**Test.** `meanings` in `crates/programs/cli/tests/slt`.

**Cost.** None.
