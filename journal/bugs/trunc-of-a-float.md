# `trunc` made a FLOAT greater

Bug 674, found by an independent model tester of values and functions.

**How it showed.** 835.5 became 835.50006.

**Cause.** It was scaled in single precision.

**Fix.** It is scaled as a double.

**Test.** `meanings` in `crates/programs/cli/tests/slt`.

**Cost.** None.
