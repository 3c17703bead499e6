# An arrow cut a nested time to milliseconds

Bug 671, found by an independent model tester of values and functions.

**How it showed.** `payload ->> 'seen'` was equal for two times that differ in microseconds.

**Cause.** The struct was first written by Spark's `to_json`.

**Fix.** Its times are cast to strings first.

**Test.** `meanings` in `crates/programs/cli/tests/slt`.

**Cost.** None.
