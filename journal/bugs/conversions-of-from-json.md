# `from_json` gave NULL where Spark converts

Bug 669, found by an independent model tester of values and functions.

**How it showed.** Seconds as a TIMESTAMP, one object as an array, and "1,234.50" as a decimal were NULL.

**Cause.** It had rules of its own.

**Fix.** It has those three of Spark's.

**Test.** `meanings` in `crates/programs/cli/tests/slt`.

**Cost.** As in Spark, an element that does not fit makes its whole array or map NULL.
