# A partition in the year 10000 made a Delta table unreadable

Bug 288, found while checking the fixes for 0.2.1.

**How it showed.** A row whose partition column was `DATE '9999-12-31' + 1` was committed with exit code 0. Every query that used that column then failed, with
"its partition value "+10000-01-01" is not of type Date32".

**Cause.** The protocol's form of a date has no sign, and the writer did not check for one.

**Fix.** The commit is refused, as one with an empty string in a partition column is.

**Test.** `a_partition_of_a_remote_year_leaves_a_delta_table_readable` in `crates/programs/cli/tests/storage/publishing.rs`.

**Cost.** None.
