# A join that used a dimension's TIMESTAMPTZ failed outside UTC

Bug 115 of the audit of `bdc434ae`.

**How it showed.** A join on `valid_from <= scanned_at` failed with an internal error about a declared type.

**Cause.** The column was moved to the session's zone on its way into the dimension, but was declared with the type that it has in the table.

**Fix.** A bare column goes into the dimension as it is stored. Whatever reads it moves it to the zone, as with a column of a scan.

**Test.** `dates` in `crates/programs/cli/tests/slt`.

**Cost.** None.
