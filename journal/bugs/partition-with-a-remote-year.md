# A Delta partition of a year after 9999 could not be read

Bug 431, found while checking the fixes for 0.2.1.

**How it showed.** Spark logs such a partition as `+10000-01-01`, and one before the year 0 as `-0001-11-28`. A query that used the column failed.

**Cause.** Partition values were parsed as the fields of CSV are, whose years have four digits.

**Fix.** A partition's date or timestamp may have a year with a sign. It is parsed in the same year of another cycle of 400 years, and moved back.

**Test.** `a_delta_partition_may_have_a_year_with_a_sign` in `crates/programs/cli/tests/storage/lake_cases.py`.

**Cost.** None. A worker of 0.2.0 still fails.
