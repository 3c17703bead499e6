# PIVOT missed the values of a FLOAT column

Bug 661, found by an independent model tester of query plans.

**How it showed.** `FOR rate IN (0.1)` matched no row.

**Cause.** The comparison widened the column.

**Fix.** A listed value is cast to a float or string key's type.

**Test.** `meanings` in `crates/programs/cli/tests/slt`.

**Cost.** None.
