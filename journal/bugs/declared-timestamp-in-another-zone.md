# A TIMESTAMP column stored each client's local time

Bug 650, found by an independent model tester of changes to tables.

**How it showed.** Two clients in different zones inserted one instant, and stored two values.

**Cause.** A table that is created in UTC stores no zone, and was read and written as local time.

**Fix.** A column that is declared as TIMESTAMP has instants in UTC, for scans and for every write.

**Rejected.** The first fix dropped the zone in each cast to the column. VALUES and changes cast twice, so it moved the time twice.

**Test.** `conversions` in `crates/programs/cli/tests/slt`.

**Cost.** Outside UTC, such a column is now shown in the session's zone.
