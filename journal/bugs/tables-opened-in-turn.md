# A DELETE judged new rows by an older state of another table

Bug 601, found by an independent model tester of recorded histories.

**How it showed.** `DELETE FROM scans WHERE id NOT IN (SELECT id FROM parcels)` deleted scans whose parcels had been confirmed first.

**Cause.** Tables were opened one after another, the target last, and the commit checks only the target.

**Fix.** All cluster tables are opened in the states of one `Resolve` reply. A lake target is listed first, and the names are then resolved again. See [resolving tables](../resolving-tables.md).

**Test.** The cases of this bug in `tools/reproductions/table_names.py`. The order for a lake target has no test of its own.

**Cost.** A change of a lake table resolves its names twice.
