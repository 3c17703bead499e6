# `timestampdiff` dropped the offsets of strings

Bug 649, found by an independent model tester of values and functions.

**How it showed.** A flight of 8 hours took 2.

**Cause.** Its definition cast a string straight to TIMESTAMP_NTZ.

**Fix.** The string first gets its implicit cast to TIMESTAMP.

**Test.** `conversions` in `crates/programs/cli/tests/slt`.

**Cost.** None.
