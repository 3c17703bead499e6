# `sequence` took 24 hours for elapsed time

Bug 666, found by an independent model tester of values and functions.

**How it showed.** Its values were an hour late after the clocks changed.

**Cause.** The step's hours were not carried to days.

**Fix.** They are, as in Spark.

**Test.** `meanings` in `crates/programs/cli/tests/slt`.

**Cost.** None.
