# A saved sum rounded the numbers beside it

Bug 943, found by an independent model tester, as a lead.

**How it showed.** With a saved `sum` of 3, `n > 2.6` was false.

**Cause.** The table had a true DECIMAL(38, 0), which leaves no places for a common type.

**Fix.** A result records a sum's nominal type as a declared type, in tables and in files.

**Test.** `conversions` in `crates/programs/cli/tests/slt`.

**Cost.** Sums that 0.3.0 saved, and those in lake tables, are true decimals.
