# `AT TIME ZONE` moved a declared TIMESTAMP twice

Bug 918, found by an independent model tester of the SQL fixes.

**How it showed.** In Oslo, noon UTC `AT TIME ZONE 'Asia/Tokyo'` was 05:00. DuckDB and 0.3.0 give 04:00.

**Cause.** The fix of bug 650 moved the value to the session's zone, and its clock still said that it was local.

**Fix.** For `Clock::Declared`, the operator takes the time that the table has, in UTC.

**Rejected.** Taking the column for an instant would silently reverse `at AT TIME ZONE 'UTC' AT TIME ZONE zone`, which is right in DuckDB and in 0.3.0.

**Test.** `conversions` in `crates/programs/cli/tests/slt`.

**Cost.** A table that is created outside UTC has a zone, so the operator has the other direction there, as in 0.3.0.
