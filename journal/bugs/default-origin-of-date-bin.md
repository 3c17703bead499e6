# Weekly bins started on Thursdays

Bug 664, found by an independent model tester of values and functions.

**How it showed.** `date_bin` disagreed with DuckDB's `time_bucket`.

**Cause.** It had DataFusion's origin, 1970-01-01.

**Fix.** It has DuckDB's.

**Test.** `meanings` in `crates/programs/cli/tests/slt`.

**Cost.** None.
